//! Replicas that answer, but have no majority.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_api::ApiClient;
use xorcast_net::Scope;

use crate::cluster::*;

#[tokio::test]
async fn origin_reads_the_catalog_while_the_first_replica_is_partitioned() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(1).await;
    let clip = cluster.upload_clip(1000).await;
    cluster.state.lock().unwrap().is_partitioned[0] = true;
    cluster.set_catalog(&[&clip]);
    cluster.start_origin(1).await;
    cluster.stop_origin(0).await;
    cluster.assert_pieces_are_served(1, &clip, &[0, 50]).await;
}

#[tokio::test]
async fn caller_with_a_short_timeout_reaches_the_majority() {
    let cluster = Cluster::start(1).await;
    cluster.state.lock().unwrap().is_partitioned[0] = true;
    let api = ApiClient::for_cluster(&cluster.setup.config, &cluster.setup.issue_token(Scope::Viewer)).unwrap();
    let read_catalog = async || timeout(Duration::from_secs(1), api.list_origin_clips()).await;
    wait_until(async || matches!(read_catalog().await, Ok(Ok(_)))).await;
}

#[tokio::test]
async fn clip_is_deleted_only_after_a_current_catalog_omits_it() {
    let mut cluster = Cluster::start(1).await;
    let other = cluster.upload_clip(10).await;
    cluster.set_catalog(&[&other]);
    cluster.stop_origin(0).await;
    cluster.retention = Duration::from_secs(1);
    cluster.start_origin(0).await;
    cluster.state.lock().unwrap().is_partitioned.fill(true);
    let (published, abandoned) = (cluster.upload_clip(1000).await, cluster.upload_clip(2000).await);
    cluster.set_catalog(&[&other, &published]);
    // The collector runs every 2 s.
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.get_clip_path(0, &published).exists() && cluster.get_clip_path(0, &abandoned).exists());
    cluster.state.lock().unwrap().is_partitioned.fill(false);
    wait_until(async || !cluster.get_clip_path(0, &abandoned).exists()).await;
    cluster.assert_pieces_are_served(0, &published, &[0, 50]).await;
}

#[tokio::test]
async fn origin_with_a_stale_catalog_is_not_ready_and_still_serves() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(1000).await;
    cluster.state.lock().unwrap().is_partitioned.fill(true);
    wait_until(async || cluster.get_readiness(0).await.is_err_and(|error| error.contains("sent the catalog"))).await;
    cluster.assert_pieces_are_served(0, &clip, &[0]).await;
    cluster.state.lock().unwrap().is_partitioned.fill(false);
    wait_until(async || cluster.get_readiness(0).await.is_ok()).await;
}

/// journal/bugs/isolated-origin-accepts-revoked-token.md
#[tokio::test]
async fn origin_that_reaches_no_replica_gets_revocations_from_another() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(1).await;
    let mut options = cluster.build_options(1);
    let unused_addresses = xorcast_cluster::Topology::allocate_loopback(3, 1, 1).unwrap();
    options.config.coordinators = unused_addresses.coordinators;
    let _origin = xorcast_origin::OriginServer::start(options).unwrap();
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Viewer));
    let client = xorcast_net::build_https_client(config, xorcast_config::ServerRole::Origin, Some(&token)).unwrap();
    let get_status = async || client.get(cluster.format_url(1, "/metrics")).send().await.unwrap().status();
    assert_eq!(get_status().await, 200);
    for policy in cluster.state.lock().unwrap().policies.iter_mut().flatten() {
        policy.revoked_token_ids.push(token.read_unverified_claims().unwrap().id);
    }
    wait_until(async || get_status().await == 401).await;
}
