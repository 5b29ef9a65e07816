//! No acknowledged placement report is lost, whatever happens to a replica's process, links or disk.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use xorcast_api::{ApiClient, ApiError};
use xorcast_cluster::{ClusterSetup, reserve_loopback_address};
use xorcast_coordinator::{Coordinator, CoordinatorOptions};
use xorcast_harness::{LocalCluster, NodeId, ProcessKind, wait_until};
use xorcast_net::Scope;
use xorcast_proto::{CellId, Holding, PhoneId, ReplicaIndex};
use xorcast_workload::PartitionDirection;

use crate::scripted_phone::{ScriptedPhone, list_holdings};
use crate::{EXECUTABLE, TIMEOUT, connect_to_replica, find_leader, start_cluster};

/// Several election timeouts: the time for which something that must not happen is awaited.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
const PHONE: PhoneId = PhoneId(1);

/// Enrols `phone`, reports its whole assignment, and returns the acknowledged holdings.
async fn place_phone(setup: &ClusterSetup, replica: usize, phone: PhoneId) -> Result<Vec<Holding>> {
    let mut connection = ScriptedPhone::connect(setup, replica, phone).await?;
    let mut holdings = list_holdings(&connection.request_assignment(CellId(0)).await?);
    holdings.sort_by_key(|holding| holding.content);
    assert!(!holdings.is_empty());
    connection.report_placement(1, holdings.clone()).await.map(|()| holdings)
}

/// Sends up to `report_count` reports of about `padding_bytes` each, and returns how many were acknowledged.
async fn send_reports(mut connection: ScriptedPhone, report_count: u64, padding_bytes: usize) -> u64 {
    let Ok(assignment) = connection.request_assignment(CellId(0)).await else { return 0 };
    for sequence in 1..=report_count {
        let holding = Holding { prefix_length: sequence as u32, ..list_holdings(&assignment).swap_remove(0) };
        let padding = std::iter::repeat_n(Holding::default(), padding_bytes / 3);
        if connection.report_placement(sequence, padding.chain([holding]).collect()).await.is_err() {
            return sequence - 1;
        }
    }
    report_count
}

async fn get_holdings(api: &ApiClient, phone: PhoneId) -> Result<Vec<Holding>> {
    Ok(api.get_phone_placement(phone).await?.context("the phone is not enrolled")?.holdings)
}

async fn count_recorded_reports(api: &ApiClient, phone: PhoneId) -> Result<u64> {
    Ok(get_holdings(api, phone).await?[0].prefix_length.into())
}

fn read_files(directory: &Path) -> Result<Vec<(Vec<u8>, PathBuf)>> {
    let paths = std::fs::read_dir(directory)?.map(|entry| entry.unwrap().path());
    paths.map(|path| Ok((std::fs::read(&path)?, path))).collect()
}

async fn kill_replicas(cluster: &mut LocalCluster, replicas: impl IntoIterator<Item = usize> + Clone) {
    replicas.clone().into_iter().for_each(|replica| cluster.pause_node(NodeId::Coordinator(replica)));
    for replica in replicas {
        cluster.kill_node(NodeId::Coordinator(replica)).await;
    }
}

async fn start_replicas(cluster: &mut LocalCluster, replicas: impl IntoIterator<Item = usize>) -> Result<()> {
    for replica in replicas {
        cluster.recover_node(NodeId::Coordinator(replica)).await?;
    }
    Ok(())
}

async fn recover_cluster(cluster: &mut LocalCluster, is_wiped: bool) -> Result<()> {
    cluster.recover_nodes(ProcessKind::Coordinator, is_wiped).await?;
    cluster.wait_for_replicas().await
}

#[tokio::test]
async fn any_majority_has_every_acknowledged_report_after_sigkill_of_all_replicas() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let mut acknowledged_counts = BTreeMap::new();
    for absent_replica in 0..3 {
        let mut reporters = JoinSet::new();
        for index in 0..12 {
            let phone = PhoneId((100 * absent_replica + index) as u64);
            let connection = ScriptedPhone::connect(&cluster.setup, index % 3, phone).await?;
            reporters.spawn(async move { (phone, send_reports(connection, 60_000, 0).await) });
            let has_reported = || async { Ok(!get_holdings(&cluster.operator.api, phone).await?.is_empty()) };
            wait_until("a report", TIMEOUT, has_reported).await?;
        }
        kill_replicas(&mut cluster, 0..3).await;
        acknowledged_counts.extend(reporters.join_all().await);

        start_replicas(&mut cluster, (0..3).filter(|&replica| replica != absent_replica)).await?;
        for (&phone, &acknowledged_count) in &acknowledged_counts {
            let recorded_count = count_recorded_reports(&cluster.operator.api, phone).await?;
            assert!([acknowledged_count, acknowledged_count + 1].contains(&recorded_count), "phone {phone}");
        }
        recover_cluster(&mut cluster, false).await?;
    }
    Ok(())
}

/// Replicas 0 and 1 commit a report that replica 2 lacks. Then replica 1 loses it, and starts with replica 2 alone.
/// They must wait while the origin is down, and its archive then replaces the answer of replica 0.
async fn check_replica_with_lost_writes(has_old_copy: bool) -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let directory = cluster.get_data_directory(NodeId::Coordinator(1));
    kill_replicas(&mut cluster, [1, 2]).await;
    let old_files = read_files(&directory)?;
    start_replicas(&mut cluster, [1]).await?;
    let expected = place_phone(&cluster.setup, 0, PHONE).await?;

    kill_replicas(&mut cluster, [0, 1]).await;
    cluster.kill_node(NodeId::Origin(0)).await;
    for (bytes, path) in old_files {
        if has_old_copy { std::fs::write(path, bytes) } else { std::fs::remove_file(path) }?;
    }
    start_replicas(&mut cluster, [1, 2]).await?;
    sleep(OBSERVATION_TIME).await;
    for replica in [1, 2] {
        assert!(!cluster.operator.api.get_replica_status(ReplicaIndex(replica)).await?.is_ready);
    }

    cluster.recover_node(NodeId::Origin(0)).await?;
    assert_eq!(get_holdings(&connect_to_replica(&cluster, 2)?, PHONE).await?, expected);
    recover_cluster(&mut cluster, false).await?;
    kill_replicas(&mut cluster, [0]).await;
    assert_eq!(get_holdings(&connect_to_replica(&cluster, 1)?, PHONE).await?, expected);
    Ok(())
}

#[tokio::test]
async fn replica_with_an_empty_disk_does_not_elect_a_lagging_replica() -> Result<()> {
    check_replica_with_lost_writes(false).await
}

#[tokio::test]
async fn replica_with_an_old_disk_does_not_elect_a_lagging_replica() -> Result<()> {
    check_replica_with_lost_writes(true).await
}

#[tokio::test]
async fn wiped_majority_starts_no_second_cluster_and_recovers_from_the_survivor() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let expected = place_phone(&cluster.setup, 2, PHONE).await?;
    cluster.pause_node(NodeId::Coordinator(2));
    kill_replicas(&mut cluster, [0, 1]).await;
    for replica in [0, 1] {
        std::fs::remove_dir_all(cluster.get_data_directory(NodeId::Coordinator(replica)))?;
    }
    start_replicas(&mut cluster, [0, 1]).await?;
    sleep(OBSERVATION_TIME).await;
    assert_eq!(cluster.operator.api.get_replica_status(ReplicaIndex(0)).await?.leader, None);

    recover_cluster(&mut cluster, false).await?;
    assert_eq!(get_holdings(&connect_to_replica(&cluster, 0)?, PHONE).await?, expected);
    Ok(())
}

#[tokio::test]
async fn wiped_leader_catches_up_from_a_snapshot_of_a_compacted_log() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    assert_eq!(send_reports(ScriptedPhone::connect(&cluster.setup, 0, PHONE).await?, 500, 55_000).await, 500);
    let snapshot_paths =
        [0, 1, 2].map(|replica| cluster.get_data_directory(NodeId::Coordinator(replica)).join("snapshot"));
    wait_until("snapshots", TIMEOUT, || async { Ok(snapshot_paths.iter().all(|path| path.exists())) }).await?;

    let leader = find_leader(&cluster).await?;
    kill_replicas(&mut cluster, [leader]).await;
    recover_cluster(&mut cluster, true).await?;
    let log_path = snapshot_paths[leader].with_file_name("log.redb");
    let log_bytes = std::fs::metadata(log_path)?.blocks() * 512;
    assert!(log_bytes < 500 * 55_000, "the replica received the whole log: {log_bytes} bytes");

    // From here on, the data exists only on the disk of the replica that was wiped.
    kill_replicas(&mut cluster, 0..3).await;
    start_replicas(&mut cluster, [leader]).await?;
    recover_cluster(&mut cluster, true).await?;
    assert_eq!(count_recorded_reports(&cluster.operator.api, PHONE).await?, 500);
    Ok(())
}

#[tokio::test]
async fn five_replicas_commit_with_a_paused_leader_and_a_wiped_follower() -> Result<()> {
    let mut cluster = start_cluster(5).await?;
    let leader = find_leader(&cluster).await?;
    let (wiped_replica, serving_replica) = ((leader + 1) % 5, (leader + 2) % 5);
    kill_replicas(&mut cluster, [wiped_replica]).await;
    cluster.pause_node(NodeId::Coordinator(leader));
    let expected = place_phone(&cluster.setup, serving_replica, PHONE).await?;
    assert_eq!(get_holdings(&cluster.operator.api, PHONE).await?, expected);

    recover_cluster(&mut cluster, true).await?;
    for replica in [leader, wiped_replica] {
        assert_eq!(get_holdings(&connect_to_replica(&cluster, replica)?, PHONE).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn partitioned_leader_acknowledges_nothing_while_the_others_commit() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let directions = [PartitionDirection::Both, PartitionDirection::Inbound, PartitionDirection::Outbound];
    for (index, direction) in (0..).zip(directions) {
        let (leader, isolated_phone, other_phone) = (find_leader(&cluster).await?, PhoneId(index), PhoneId(10 + index));
        let mut connection = ScriptedPhone::connect(&cluster.setup, leader, isolated_phone).await?;
        let holdings = list_holdings(&connection.request_assignment(CellId(0)).await?)[..1].to_vec();
        cluster.partition_replica(leader, direction)?;
        let mut report = std::pin::pin!(connection.report_placement(1, holdings.clone()));
        let other_holdings = tokio::select! {
            biased;
            result = &mut report => panic!("the partitioned leader answered: {result:?}"),
            result = place_phone(&cluster.setup, (leader + 1) % 3, other_phone) => result?,
        };
        cluster.heal_partitions();
        report.await?;
        let api = connect_to_replica(&cluster, leader)?;
        assert_eq!(get_holdings(&api, isolated_phone).await?, holdings);
        assert_eq!(get_holdings(&api, other_phone).await?, other_holdings);
    }
    Ok(())
}

#[tokio::test]
async fn replica_that_cannot_connect_to_the_leader_alone_still_commits() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    let follower = (leader + 1) % 3;
    kill_replicas(&mut cluster, [follower]).await;
    let mut config = cluster.setup.config.clone();
    config.coordinators[leader].peer_address = reserve_loopback_address()?;
    let coordinator = Coordinator::start(CoordinatorOptions {
        config,
        secrets: cluster.setup.coordinator.clone(),
        replica: ReplicaIndex(follower as u8),
        data_directory: cluster.get_data_directory(NodeId::Coordinator(follower)),
        order_log_path: None,
    })?;
    timeout(TIMEOUT, coordinator.wait_until_ready()).await?;
    let expected = place_phone(&cluster.setup, follower, PHONE).await?;
    assert_eq!(get_holdings(&connect_to_replica(&cluster, leader)?, PHONE).await?, expected);
    Ok(())
}

/// A limit on the file size makes writes fail as they do on a full disk.
#[tokio::test]
async fn full_disks_stop_the_replicas_with_the_cause_and_lose_nothing() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    kill_replicas(&mut cluster, 0..3).await;
    let (mut exits, kill_signal) = (JoinSet::new(), tokio::sync::watch::Sender::new(()));
    for replica in 0..3 {
        let mut command = Command::new("sh");
        command.args(["-c", "trap '' XFSZ; ulimit -f 16384; exec \"$@\"", "sh", EXECUTABLE, "coordinator"]);
        command.arg("--config").arg(cluster.get_config_path()).args(["--index", &replica.to_string()]);
        command.arg("--data-directory").arg(cluster.get_data_directory(NodeId::Coordinator(replica)));
        let mut child = command.kill_on_drop(true).stderr(std::process::Stdio::piped()).spawn()?;
        let (mut stderr, mut kill_signal) = (child.stderr.take().unwrap(), kill_signal.subscribe());
        exits.spawn(async move {
            let mut log = String::new();
            tokio::select! {
                _ = stderr.read_to_string(&mut log) => {}
                _ = kill_signal.changed() => child.start_kill()?,
            }
            anyhow::Ok((child.wait().await?, log))
        });
    }
    cluster.wait_for_replicas().await?;
    // Each replica has a phone, so the writes continue whichever replica stops first.
    let mut reporters = Vec::new();
    for (replica, phone) in (0..3).zip((1..).map(PhoneId)) {
        reporters.push((phone, ScriptedPhone::connect(&cluster.setup, replica, phone).await?));
    }
    let send_all = |(phone, connection)| async move { (phone, send_reports(connection, 1000, 55_000).await) };
    let reporters = JoinSet::from_iter(reporters.into_iter().map(send_all));
    for _ in 0..2 {
        let (status, log) = timeout(TIMEOUT, exits.join_next()).await?.unwrap()??;
        let last_line = log.lines().last().unwrap();
        assert_eq!(status.code(), Some(1));
        assert!(
            ["cannot write", "log.redb", "File too large"].iter().all(|text| last_line.contains(text)),
            "{last_line}"
        );
    }
    // A killed process can close its sockets before it unlocks its database.
    drop(kill_signal);
    timeout(TIMEOUT, exits.join_next()).await?.unwrap()??;
    let acknowledged_counts = reporters.join_all().await;
    assert!(acknowledged_counts.iter().all(|(_, count)| (1..1000).contains(count)), "{acknowledged_counts:?}");

    recover_cluster(&mut cluster, false).await?;
    for (phone, acknowledged_count) in acknowledged_counts {
        assert!(count_recorded_reports(&cluster.operator.api, phone).await? >= acknowledged_count);
    }
    Ok(())
}

#[tokio::test]
async fn replica_that_restarts_without_a_majority_rejects_a_revoked_token() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let token = cluster.setup.issue_token(Scope::Operator);
    connect_to_replica(&cluster, 0)?.revoke_token(token.read_unverified_claims()?.id).await?;
    kill_replicas(&mut cluster, 0..3).await;
    start_replicas(&mut cluster, [0]).await?;

    let api = ApiClient::for_cluster(&cluster.setup.config, &token)?;
    let get_status = || api.get_replica_status(ReplicaIndex(0));
    wait_until("an answer", TIMEOUT, || async { Ok(!matches!(get_status().await, Err(ApiError::Unavailable { .. }))) })
        .await?;
    let error = get_status().await.err().context("the replica accepts the revoked token")?;
    assert!(error.to_string().contains("revoked"), "{error}");
    Ok(())
}

#[tokio::test]
async fn clean_shutdown_hands_over_the_cells_and_the_leadership_before_the_exit() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    let api = cluster.operator.api.clone();
    let get_status = |offset| api.get_replica_status(ReplicaIndex(((leader + offset) % 3) as u8));
    wait_until("a planned cell", TIMEOUT, || async { Ok(!get_status(0).await?.planned_cells.is_empty()) }).await?;

    cluster.stop_node(NodeId::Coordinator(leader)).await;
    let mut planned_cells = std::collections::BTreeSet::new();
    for status in [get_status(1).await?, get_status(2).await?] {
        assert_ne!(status.leader, Some(ReplicaIndex(leader as u8)));
        planned_cells.extend(status.planned_cells);
    }
    assert_eq!(planned_cells, [0, 1, 2].map(CellId).into());
    Ok(())
}

#[tokio::test]
async fn random_faults_of_one_replica_at_a_time_lose_no_report() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let mut random = fastrand::Rng::with_seed(1);
    let (mut reporters, mut old_copies) = (JoinSet::new(), BTreeMap::new());
    for step in 0..12 {
        let phone = PhoneId(step);
        let mut connection = ScriptedPhone::connect(&cluster.setup, random.usize(..3), phone).await?;
        connection.request_assignment(CellId(0)).await?;
        reporters.spawn(async move { (phone, send_reports(connection, 60_000, 20_000).await) });
        sleep(Duration::from_millis(random.u64(..300))).await;

        let replica = if random.bool() { find_leader(&cluster).await? } else { random.usize(..3) };
        let (node, fault) =
            (NodeId::Coordinator(replica), random.choice(["pause", "stop", "kill", "wipe", "roll back"]).unwrap());
        match fault {
            "pause" => cluster.pause_node(node),
            "stop" => cluster.stop_node(node).await,
            _ => cluster.kill_node(node).await,
        }
        if fault == "roll back" {
            let old_files = old_copies.insert(replica, read_files(&cluster.get_data_directory(node))?);
            std::fs::remove_dir_all(cluster.get_data_directory(node))?;
            std::fs::create_dir(cluster.get_data_directory(node))?;
            old_files.into_iter().flatten().try_for_each(|(bytes, path)| std::fs::write(path, bytes))?;
        }
        sleep(Duration::from_millis(random.choice([0, 100, 1000]).unwrap())).await;
        recover_cluster(&mut cluster, fault == "wipe").await.with_context(|| format!("step {step}: {fault} {node}"))?;
    }
    kill_replicas(&mut cluster, 0..3).await;
    recover_cluster(&mut cluster, false).await?;
    let acknowledged_counts: Vec<_> = reporters.join_all().await.into_iter().filter(|&(_, count)| count > 0).collect();
    assert!(!acknowledged_counts.is_empty());
    for (phone, acknowledged_count) in acknowledged_counts {
        assert!(count_recorded_reports(&cluster.operator.api, phone).await? >= acknowledged_count, "phone {phone}");
    }
    Ok(())
}
