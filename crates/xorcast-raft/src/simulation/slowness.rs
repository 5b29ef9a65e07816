//! Slow disks, slow links and backlogs. The cluster commits while they last, and is fast again when they have ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::{Instant, sleep};

use super::cluster::{Cluster, FIRST_BULK_WRITE, Server, spawn_task};
use super::{enable_tracing, run_in_virtual_time, select_seeds};
use crate::Obstacle;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// From the end of every fault until all replicas confirm writes.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The same while disks or links stay slow.
const SLOW_RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// The number of placement reports that a replica proposes at once, and the interval of their repetitions.
const REPORT_COUNT: u64 = 512;
const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(2);

fn check_seeds<F: Future<Output = Result<(), String>> + Send>(seed_count: u64, run: impl Fn(Rng) -> F + Sync) {
    enable_tracing();
    let check_seed = |seed| run_in_virtual_time(seed, run(Rng::with_seed(seed))).err();
    let errors: Vec<_> = select_seeds(0..seed_count).into_par_iter().filter_map(check_seed).collect();
    assert!(errors.is_empty(), "{} seeds fail:\n{}", errors.len(), errors.join("\n"));
}

async fn start_cluster(replica_count: usize) -> Result<Arc<Cluster>, String> {
    let cluster = Cluster::new(replica_count, 2, None);
    cluster.list_servers().into_iter().for_each(|server| cluster.start_server(server));
    let observed_cluster = cluster.clone();
    // As the coordinator does. Its own heartbeats need no disk, and no link is cut here.
    spawn_task(async move {
        loop {
            sleep(POLL_INTERVAL).await;
            let processes = observed_cluster.list_replicas();
            processes.iter().for_each(|process| process.node.update_heartbeats(2 * processes.len() > replica_count));
        }
    });
    wait_for_confirmations(&cluster, "the start", RECOVERY_TIMEOUT).await?;
    // Only archives with a log replace an absent replica.
    let is_filled = |index| cluster.access_origin_disk(index, |log| log.status.position.is_some());
    wait_until(&cluster, "filling the archives", RECOVERY_TIMEOUT, || (0..cluster.origin_count).all(is_filled)).await?;
    Ok(cluster)
}

fn stop_cluster(cluster: &Cluster) {
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
}

fn set_sync_delay(cluster: &Cluster, server: Server, delay: Duration) {
    match server {
        Server::Replica(index) => *cluster.lock_state().replica_disks[index].1.lock() = delay,
        Server::Origin(index) => *cluster.lock_state().origin_disks[index].1.lock() = delay,
    }
}

fn find_leader(cluster: &Cluster) -> Option<Server> {
    cluster.list_replicas().iter().find_map(|process| process.node.find_working_leader()).map(Server::Replica)
}

async fn wait_until(
    cluster: &Cluster,
    description: &str,
    timeout: Duration,
    condition: impl Fn() -> bool,
) -> Result<(), String> {
    let deadline = Instant::now() + timeout;
    while cluster.lock_state().error.is_none() && !condition() {
        if Instant::now() > deadline {
            let processes = cluster.list_replicas();
            let states = processes.iter().map(|own| (own.node.get_status().term, own.node.list_obstacles()));
            return Err(format!(
                "{description} takes over {timeout:?}; terms and obstacles: {:?}",
                Vec::from_iter(states)
            ));
        }
        sleep(POLL_INTERVAL).await;
    }
    cluster.lock_state().error.clone().map_or(Ok(()), Err)
}

/// Waits until every running replica has confirmed a new write.
async fn wait_for_confirmations(cluster: &Cluster, event: &str, timeout: Duration) -> Result<(), String> {
    let last_write = cluster.lock_state().last_write;
    let has_confirmed = || cluster.count_confirming_replicas(last_write) == cluster.list_replicas().len();
    wait_until(cluster, &format!("a confirmation after {event}"), timeout, has_confirmed).await
}

/// Repeats each report until it has a response, as a replica does. Returns the reports without one.
fn spawn_reports(cluster: &Arc<Cluster>, index: usize) -> Arc<Mutex<BTreeSet<u64>>> {
    let reports = Arc::new(Mutex::new(BTreeSet::from_iter(FIRST_BULK_WRITE..FIRST_BULK_WRITE + REPORT_COUNT)));
    let cluster = cluster.clone();
    let pending_reports = reports.clone();
    spawn_task(async move {
        while !pending_reports.lock().is_empty() {
            if let Some(process) = cluster.get_replica(index) {
                let repeated_reports = pending_reports.lock().clone();
                for report in repeated_reports {
                    let pending_reports = pending_reports.clone();
                    process.proposer.submit_command(&report, move |response| {
                        if response.is_some() {
                            pending_reports.lock().remove(&report);
                        }
                    });
                }
            }
            sleep(REPORT_RETRY_INTERVAL).await;
        }
    });
    reports
}

#[test]
fn leader_is_elected_within_10_s_while_each_sync_takes_400_ms() {
    check_seeds(8, async |mut random| {
        let cluster = start_cluster(random.choice([3, 5]).unwrap()).await?;
        let leader = find_leader(&cluster).ok_or("no leader")?;
        cluster
            .list_servers()
            .into_iter()
            .for_each(|server| set_sync_delay(&cluster, server, Duration::from_millis(400)));
        sleep(Duration::from_millis(random.u64(..3000))).await;
        cluster.crash_server(leader);
        let restart = async {
            sleep(Duration::from_millis(random.u64(..3000))).await;
            cluster.start_server(leader);
        };
        let (result, ()) =
            tokio::join!(wait_for_confirmations(&cluster, "the crash", Duration::from_secs(10)), restart);
        stop_cluster(&cluster);
        result
    });
}

#[test]
fn backlog_of_reports_drains_and_delays_no_other_write() {
    check_seeds(2, async |mut random| {
        let cluster = start_cluster(3).await?;
        cluster.lock_state().link_delay = Duration::from_millis(100);
        let index = random.usize(..3);
        let reports = spawn_reports(&cluster, index);
        let proposer = cluster.get_replica(index).unwrap().proposer;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !reports.lock().is_empty() {
            let start = Instant::now();
            // Two batches of three round trips each.
            if proposer.commit_command(&0).await.is_none() || start.elapsed() > Duration::from_millis(1500) {
                return Err(format!("a write has failed or has taken {:?}", start.elapsed()));
            } else if start > deadline {
                return Err(format!("{} reports remain", reports.lock().len()));
            }
        }
        stop_cluster(&cluster);
        Ok(())
    });
}

#[test]
fn repeated_write_commits_between_batches_that_outlast_its_wait() {
    check_seeds(1, async |_| {
        let cluster = start_cluster(3).await?;
        cluster.list_servers().into_iter().for_each(|server| set_sync_delay(&cluster, server, Duration::from_secs(4)));
        spawn_reports(&cluster, 0);
        sleep(Duration::from_secs(10)).await;
        wait_for_confirmations(&cluster, "the backlog", Duration::from_secs(60)).await?;
        stop_cluster(&cluster);
        Ok(())
    });
}

/// Replica 2 stays down, so the others need each other. Replica 1 is below its log floor until it has a leader.
#[test]
fn replica_below_its_log_floor_does_not_restart_during_a_slow_election() {
    check_seeds(4, async |_| {
        let cluster = start_cluster(3).await?;
        cluster.crash_server(Server::Replica(1));
        sleep(Duration::from_secs(3)).await;
        wait_for_confirmations(&cluster, "the crash", RECOVERY_TIMEOUT).await?;
        cluster.list_servers().into_iter().for_each(|server| cluster.reboot_host(server));
        let servers = cluster.list_servers().into_iter().filter(|&server| server != Server::Replica(2));
        for server in servers {
            set_sync_delay(&cluster, server, Duration::from_secs(4));
            cluster.start_server(server);
        }
        wait_for_confirmations(&cluster, "the power failure", SLOW_RECOVERY_TIMEOUT).await?;
        stop_cluster(&cluster);
        Ok(())
    });
}

/// See journal/bugs/slower-replica-links-refuse-requests.md.
#[test]
fn cluster_commits_again_after_round_trips_above_the_lease() {
    check_seeds(4, async |mut random| {
        let cluster = start_cluster(3).await?;
        cluster.lock_state().link_delay = Duration::from_millis(random.u64(300..600));
        sleep(Duration::from_secs(random.u64(10..60))).await;
        cluster.lock_state().link_delay = Duration::ZERO;
        wait_for_confirmations(&cluster, "the slow links", RECOVERY_TIMEOUT).await?;
        stop_cluster(&cluster);
        Ok(())
    });
}

#[test]
fn slow_archive_is_named_and_delays_a_recovery_without_one_replica_by_one_sync() {
    check_seeds(2, async |_| {
        let cluster = start_cluster(3).await?;
        cluster.list_servers().into_iter().for_each(|server| cluster.reboot_host(server));
        set_sync_delay(&cluster, Server::Origin(1), Duration::from_secs(5));
        let servers = cluster.list_servers().into_iter().filter(|&server| server != Server::Replica(2));
        servers.for_each(|server| cluster.start_server(server));
        let is_named = || cluster.list_replicas()[0].node.list_obstacles() == [Obstacle::UnsyncedArchive(1)];
        wait_until(&cluster, "the obstacle", RECOVERY_TIMEOUT, is_named).await?;
        wait_for_confirmations(&cluster, "the obstacle", Duration::from_secs(10)).await?;
        stop_cluster(&cluster);
        Ok(())
    });
}

#[test]
fn slow_commits_are_named_only_while_they_last() {
    check_seeds(1, async |_| {
        let cluster = start_cluster(3).await?;
        let count_reports =
            || cluster.list_replicas().iter().filter_map(|own| own.node.find_slow_commit_duration()).count();
        for (delay_ms, expected_count) in [(0, 0), (1500, 3), (0, 0)] {
            cluster
                .list_servers()
                .into_iter()
                .for_each(|own| set_sync_delay(&cluster, own, Duration::from_millis(delay_ms)));
            sleep(Duration::from_secs(20)).await;
            assert_eq!(count_reports(), expected_count, "at {delay_ms} ms");
        }
        stop_cluster(&cluster);
        Ok(())
    });
}

#[test]
fn cluster_commits_under_seeded_slowness_and_is_fast_after_it() {
    check_seeds(24, async |mut random| {
        let cluster = start_cluster(random.choice([3, 3, 5]).unwrap()).await?;
        let servers = cluster.list_servers();
        let leader = find_leader(&cluster).ok_or("no leader")?;
        let sync_delay = Duration::from_millis(random.choice([0, 300, 1000, 1000, 2000]).unwrap());
        let slow_servers =
            random.clone().choose_multiple(servers.clone(), random.choice([1, 2, servers.len()]).unwrap());
        slow_servers.iter().for_each(|&server| set_sync_delay(&cluster, server, sync_delay));
        let link_delay = Duration::from_millis(random.choice([0, 0, 100]).unwrap());
        cluster.lock_state().link_delay = link_delay;
        let reports = random.bool().then(|| spawn_reports(&cluster, random.usize(..3)));
        sleep(Duration::from_millis(random.u64(..3000))).await;

        let absent_server = random.bool().then_some(leader);
        let fault = random.choice(["a crash", "a reboot", "a power failure"]).unwrap();
        match fault {
            "a crash" => cluster.crash_server(leader),
            "a reboot" => cluster.reboot_host(leader),
            _ => servers.iter().for_each(|&server| cluster.reboot_host(server)),
        }
        servers
            .iter()
            .filter(|&&server| Some(server) != absent_server)
            .for_each(|&server| cluster.start_server(server));
        let event = format!(
            "{fault} of {leader:?} without {absent_server:?}, with {sync_delay:?} on {slow_servers:?} and {link_delay:?} on each link"
        );
        match random.u8(..3) {
            0 => sleep(Duration::from_millis(random.u64(..20_000))).await,
            _ => wait_for_confirmations(&cluster, &event, SLOW_RECOVERY_TIMEOUT).await?,
        }

        servers.iter().for_each(|&server| set_sync_delay(&cluster, server, Duration::ZERO));
        cluster.lock_state().link_delay = Duration::ZERO;
        servers.iter().for_each(|&server| cluster.start_server(server));
        wait_for_confirmations(&cluster, &format!("the end of {event}"), RECOVERY_TIMEOUT).await?;
        let is_drained = || reports.as_ref().is_none_or(|reports| reports.lock().is_empty());
        wait_until(&cluster, "the backlog", RECOVERY_TIMEOUT, is_drained).await?;
        stop_cluster(&cluster);
        Ok(())
    });
}
