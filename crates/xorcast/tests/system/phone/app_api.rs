//! The library as an app embeds it.

use anyhow::Result;
use xorcast_harness::LocalCluster;
use xorcast_net::build_loopback_client;
use xorcast_phone::{CellId, FillError, Phone, PhoneOptions, RadioBackEnd, RequestError, Status};

use super::*;

fn build_options(cluster: &LocalCluster, quota_bytes: u64) -> PhoneOptions {
    cluster.build_app_options(PHONE, quota_bytes)
}

async fn wait_for_status(phone: &Phone, predicate: impl FnMut(&Status) -> bool) -> Result<Status> {
    Ok(tokio::time::timeout(TIMEOUT, phone.watch_status().wait_for(predicate)).await??.clone())
}

#[tokio::test]
async fn fill_respects_the_permission_the_free_space_and_the_quota() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(3).await?;
    let phone = Phone::start(PhoneOptions { min_free_bytes: u64::MAX, ..build_options(&cluster, 7_000_000) }).await?;
    phone.set_fill_allowed(true);
    let status = wait_for_status(&phone, |status| status.fill_error.is_some()).await?;
    assert!(matches!(status.fill_error, Some(FillError::DiskFull(_))), "{status:?}");
    phone.stop().await?;

    let phone = Phone::start(build_options(&cluster, 7_000_000)).await?;
    wait_for_status(&phone, |status| status.fill.target_bytes > 0).await?;
    phone.fetch_clip("0", TIMEOUT).await?;
    assert_eq!(phone.get_status().fill.stored_bytes, 0);
    phone.set_fill_allowed(true);
    for quota_bytes in [7_000_000, 1_000_000, 4_000_000, 5000] {
        phone.set_quota(quota_bytes);
        let stored_bytes = wait_for_status(&phone, |status| status.fill.is_complete).await?.fill.stored_bytes;
        assert!(stored_bytes + 6000 > quota_bytes * 99 / 100, "{stored_bytes} of {quota_bytes}");
        assert!(count_disk_bytes(&cluster)? <= quota_bytes);
        assert_eq!(count_recorded_bytes(&cluster).await?, stored_bytes);
    }
    Ok(())
}

#[tokio::test]
async fn range_requests_reuse_the_download_and_are_never_stale() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let phone = Phone::start(PhoneOptions { radio: RadioBackEnd::None, ..build_options(&cluster, 0) }).await?;
    cluster.operator.start_match().await?;
    let clip = phone.fetch_clip("0", TIMEOUT).await?;
    assert!(clip.source_bytes.origin >= CLIP_BYTES as u64);
    assert_eq!(phone.request_clip("0").wait_for_clip().await?.source_bytes.origin, 0);

    let (client, current_url) = (build_loopback_client(), format!("{}/clips/0", phone.get_gateway_url()));
    let get_range = async |url: &str| client.get(url).header("range", "bytes=1000-1999").send().await;
    let [first, second] = [0, 1].map(|seed| generate_clip("0", seed));
    for _ in 0..30 {
        assert_eq!(get_range(&current_url).await?.bytes().await?, first.content[1000..2000]);
    }
    cluster.operator.api.publish_clips(&[cluster.operator.upload_clip(second.clone()).await?]).await?;
    assert_eq!(get_range(&current_url).await?.bytes().await?, second.content[1000..2000]);
    assert_eq!(get_range(&clip.url).await?.bytes().await?, first.content[1000..2000]);
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    assert_eq!(get_range(&current_url).await?.status(), 404);
    Ok(())
}

/// Each download takes over 4 s, so it is still open when the change is committed.
#[tokio::test]
async fn read_after_a_change_never_joins_the_download_of_the_old_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters {
        cell_count: 1,
        tolerated_cell_outages: 0,
        origin_mbit_s: 6.0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    cluster.operator.publish_clips([generate_clip("0", 0), generate_clip("1", 1)]).await?;
    let phone = Phone::start(PhoneOptions { radio: RadioBackEnd::None, ..build_options(&cluster, 0) }).await?;
    cluster.operator.start_match().await?;
    let (client, url) = (build_loopback_client(), format!("{}/clips/0", phone.get_gateway_url()));
    let api = &cluster.operator.api;
    let replacement = cluster.operator.upload_clip(generate_clip("0", 2)).await?;

    let first = client.get(&url).send().await?.error_for_status()?;
    assert_eq!(client.get(&url).send().await?.headers()["xorcast-version"], "1");
    api.publish_clips(&[replacement]).await?;
    let (head, second) = tokio::try_join!(client.head(&url).send(), client.get(&url).send())?;
    assert_eq!(head.headers()["xorcast-version"], "2");
    assert_eq!(second.error_for_status_ref()?.headers()["xorcast-version"], "2");
    api.take_down_clips(&["0".to_owned()]).await?;
    let (head, third) = tokio::try_join!(client.head(&url).send(), client.get(&url).send())?;
    assert_eq!([head.status(), third.status()], [404, 404]);
    assert!(first.bytes().await? == generate_clip("0", 0).content);
    Ok(())
}

#[tokio::test]
async fn take_down_deletes_a_completed_clip_that_was_never_cached() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let phone = Phone::start(build_options(&cluster, 0)).await?;
    cluster.operator.start_match().await?;
    // Without a `Clip`, a version's URL works only while the phone keeps its own copy.
    let removed_url = phone.fetch_clip("0", TIMEOUT).await?.url;
    let retained_url = phone.fetch_clip("1", TIMEOUT).await?.url;
    let client = build_loopback_client();
    assert_eq!(client.head(&removed_url).send().await?.status(), 200);

    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    let started_at = std::time::Instant::now();
    while client.head(&removed_url).send().await?.status() != 404 {
        assert!(started_at.elapsed() < TIMEOUT, "the phone still has the clip");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(client.head(&retained_url).send().await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn phone_connects_only_to_the_replicas_of_its_current_cell() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 5, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let options =
        ClusterOptions { coordinator_count: 5, replicas_per_phone: Some(2), ..ClusterOptions::new(XORCAST, venue) };
    let cluster = LocalCluster::start(options).await?;
    cluster.operator.publish_clips([generate_clip("0", 0)]).await?;
    let (phone, mut radios) = (Phone::start(build_options(&cluster, 0)).await?, cluster.connect_radios().await?);
    // Consecutive cells of this list have no replica in common.
    for cell in [0, 2, 4, 2, 0].map(|cell| Some(CellId(cell))) {
        radios.set_phone_cells(&[(PHONE, cell)]).await?;
        wait_for_status(&phone, |status| status.radio_cell == cell).await?;
        phone.fetch_clip("0", TIMEOUT).await?;
        wait_for_status(&phone, |status| status.connected_replica_count == 2).await?;
    }
    Ok(())
}

#[tokio::test]
async fn phone_whose_two_replicas_are_down_is_served_by_a_third() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let options =
        ClusterOptions { coordinator_count: 5, replicas_per_phone: Some(2), ..ClusterOptions::new(XORCAST, venue) };
    let mut cluster = LocalCluster::start(options).await?;
    cluster.operator.publish_clips([generate_clip("0", 0)]).await?;
    let phone = Phone::start(PhoneOptions { radio: RadioBackEnd::None, ..build_options(&cluster, 0) }).await?;
    phone.fetch_clip("0", TIMEOUT).await?;
    for replica in Vec::from_iter(cluster.setup.config.list_phone_replicas(CellId(0))) {
        cluster.kill_node(xorcast_harness::NodeId::Coordinator(replica.0.into())).await;
    }
    phone.fetch_clip("0", TIMEOUT).await?;
    Ok(())
}

/// journal/bugs/abandoned-requests-appear-nowhere.md
#[tokio::test]
async fn status_counts_an_abandoned_request_with_its_wait() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(1).await?;
    let phone = Phone::start(build_options(&cluster, 0)).await?;
    wait_for_status(&phone, |status| status.connected_replica_count == 3).await?;
    cluster.pause_node(xorcast_harness::NodeId::Origin(0));
    let request = phone.request_clip("0");
    request.wait_for_acceptance().await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    request.cancel();
    xorcast_harness::wait_until("the report", TIMEOUT, async || {
        let status = cluster.operator.api.get_replica_status(xorcast_proto::ReplicaIndex(0)).await?;
        Ok(status.abandoned_request_count == 1 && status.abandoned_waits_s >= Some([1.0; 2]))
    })
    .await
}

#[tokio::test]
async fn revoked_token_ends_accepted_and_new_requests() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(1).await?;
    let options = build_options(&cluster, 0);
    let token_id = options.token.read_unverified_claims()?.id;
    let phone = Phone::start(options).await?;
    wait_for_status(&phone, |status| status.connected_replica_count == 3).await?;
    cluster.pause_node(xorcast_harness::NodeId::Origin(0));
    let request = phone.request_clip("0");
    request.wait_for_acceptance().await?;
    cluster.operator.api.revoke_token(token_id).await?;
    let result = tokio::time::timeout(TIMEOUT, request.wait_for_clip()).await?;
    assert!(matches!(result, Err(RequestError::Unauthorized(_))), "{result:?}");
    assert!(matches!(phone.request_clip("0").wait_for_clip().await, Err(RequestError::Unauthorized(_))));
    Ok(())
}
