//! The requests and the delays of confirmations in a cluster without faults.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::cluster::{Cluster, FIRST_ROUTINE_WRITE, Server};
use crate::runtime::AsyncRuntime;

struct Traffic {
    replica_request_count: u64,
    pull_count: u64,
    /// The 90th percentile of the waits of replicas 0 and 1 for the archive. The simulated disks make a few much longer.
    archive_delay: Duration,
}

async fn measure_traffic(first_write: u64) -> Traffic {
    let cluster = Cluster::new(3, 1, None);
    cluster.lock_state().last_write = first_write;
    cluster.list_servers().into_iter().for_each(|server| cluster.start_server(server));
    sleep(Duration::from_secs(10)).await;
    cluster.lock_state().request_counts.clear();
    let (end, mut delays) = (Instant::now() + Duration::from_secs(60), Vec::new());
    while Instant::now() < end {
        sleep(Duration::from_millis(fastrand::u64(..100))).await;
        let (node, start) = (cluster.get_replica(fastrand::usize(..2)).unwrap().node, Instant::now());
        node.wait_for_archive().await;
        delays.push(start.elapsed());
    }
    delays.sort_unstable();
    let mut counts = std::mem::take(&mut cluster.lock_state().request_counts);
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    let pull_count = counts.remove(&Server::Origin(0)).unwrap();
    Traffic { replica_request_count: counts.values().sum(), pull_count, archive_delay: delays[delays.len() * 9 / 10] }
}

#[tokio::test(start_paused = true)]
async fn routine_writes_need_fewer_requests_and_delay_only_their_own_confirmation() {
    fastrand::seed(1);
    let urgent = AsyncRuntime::scope(1, measure_traffic(0)).await;
    let routine = AsyncRuntime::scope(1, measure_traffic(FIRST_ROUTINE_WRITE)).await;
    let counts = [&urgent, &routine].map(|traffic| (traffic.replica_request_count, traffic.pull_count));
    assert!(4 * counts[1].0 < 3 * counts[0].0 && 4 * counts[1].1 < 3 * counts[0].1, "counts={counts:?}");
    assert!(urgent.archive_delay < Duration::from_millis(50), "{:?}", urgent.archive_delay);
    // A phone's placement report counts as unconfirmed after this time.
    assert!(routine.archive_delay < Duration::from_millis(500), "{:?}", routine.archive_delay);
}
