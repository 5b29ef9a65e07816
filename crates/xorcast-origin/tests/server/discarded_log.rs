//! The files that a restore has dropped from the catalog stay for as long as the discarded log.

use std::time::Duration;

use crate::cluster::{Cluster, wait_until};

/// Covers several passes of the garbage collector.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

#[tokio::test]
async fn no_clip_is_deleted_until_the_discarded_log_is() {
    let mut cluster = Cluster::start(1).await;
    let (restored, later) = (cluster.upload_clip(10).await, cluster.upload_clip(1000).await);
    cluster.stop_origin(0).await;
    let log_path = cluster.get_path(0, "archive/abandoned-0000000000000001-1.redb");
    std::fs::write(&log_path, "").unwrap();
    cluster.set_catalog(&[&restored]);
    cluster.retention = Duration::ZERO;
    cluster.start_origin(0).await;

    tokio::time::sleep(OBSERVATION_TIME).await;
    cluster.assert_pieces_are_served(0, &later, &[0]).await;
    std::fs::remove_file(log_path).unwrap();
    wait_until(async || !cluster.get_clip_path(0, &later).exists()).await;
    cluster.assert_pieces_are_served(0, &restored, &[0]).await;
}
