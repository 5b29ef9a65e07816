//! Coordinator processes with scripted phones: the HTTP API, phone connections, and recovery from faults.

mod catalog_feed;
mod confirmation;
mod delayed_writes;
mod http_api;
mod intercepting_proxy;
mod phone_connections;
mod recovery;
mod repeated_writes;
mod scripted_phone;
mod slow_transfers;
mod write_access;
mod write_limits;

use std::time::Duration;

use anyhow::Result;
use xorcast_api::ApiClient;
use xorcast_harness::{ClusterOptions, LocalCluster};
use xorcast_net::Scope;
use xorcast_proto::VenueParameters;

/// Limit on every wait for something that must happen.
const TIMEOUT: Duration = Duration::from_secs(60);
const EXECUTABLE: &str = env!("CARGO_BIN_EXE_xorcast");
const CLIP_COUNT: usize = 40;

/// Starts a cluster whose catalog is published and allocated.
async fn start_cluster(coordinator_count: usize) -> Result<LocalCluster> {
    let venue = VenueParameters {
        cell_count: 3,
        phones_per_cell: 50,
        tolerated_cell_outages: 0,
        ..VenueParameters::reference(50)
    };
    let options =
        ClusterOptions { coordinator_count, enable_partitions: true, ..ClusterOptions::new(EXECUTABLE, venue) };
    let cluster = LocalCluster::start(options).await?;
    scripted_phone::publish_catalog(&cluster, CLIP_COUNT).await?;
    Ok(cluster)
}

/// Returns an operator's client that does not fail over.
fn connect_to_replica(cluster: &LocalCluster, replica: usize) -> Result<ApiClient> {
    let mut config = cluster.setup.config.clone();
    config.coordinators = vec![config.coordinators.swap_remove(replica)];
    Ok(ApiClient::for_cluster(&config, &cluster.setup.issue_token(Scope::Operator))?.with_retry_timeout(TIMEOUT))
}

async fn find_leader(cluster: &LocalCluster) -> Result<usize> {
    let search = async {
        loop {
            if let Some(leader) = cluster.operator.find_leader().await {
                return leader;
            }
        }
    };
    Ok(tokio::time::timeout(TIMEOUT, search).await?)
}
