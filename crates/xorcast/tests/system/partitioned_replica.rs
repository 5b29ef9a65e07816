//! What the operator sees while a replica is partitioned from the others.

use std::time::Duration;

use anyhow::Result;
use tokio::process::Command;
use xorcast_api::Phase;
use xorcast_harness::{ClusterOptions, LocalCluster, wait_until};
use xorcast_proto::{ReplicaIndex, VenueParameters};
use xorcast_workload::PartitionDirection;

use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn dashboard_and_status_show_the_view_of_the_majority() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 3, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let options = ClusterOptions { enable_partitions: true, ..ClusterOptions::new(XORCAST, venue) };
    let cluster = LocalCluster::start(options).await?;
    let token = cluster.setup.issue_token(xorcast_net::Scope::Viewer);
    let viewer = xorcast_api::ApiClient::for_cluster(&cluster.setup.config, &token)?;
    cluster.partition_replica(0, PartitionDirection::Both)?;
    cluster.operator.api.set_phase(Phase::Closed).await?;

    wait_until("the page of the majority", TIMEOUT, || async {
        let page = viewer.get_dashboard_page().await?;
        Ok(page.contains("phase: closed") && page.contains("Replica 0 is down") && !page.contains("has no majority"))
    })
    .await?;
    assert_eq!(viewer.get_replica_status(ReplicaIndex(0)).await?.phase, Phase::Placement);

    wait_until("the problem in `xorcast status`", TIMEOUT, || async {
        let output = Command::new(XORCAST).args(["status", "--config"]).arg(cluster.get_config_path()).output().await?;
        let text = String::from_utf8(output.stdout)?;
        let problems = Vec::from_iter(text.lines().filter(|line| line.starts_with("Problem: Replica")));
        Ok(output.status.success() && problems == ["Problem: Replica 0 is down or cut off."])
    })
    .await
}
