//! Expiries that a phone applies itself (journal/bugs/offline-expiry-conditions.md).

use tokio::sync::watch;
use xorcast_harness::{NodeId, wait_until};
use xorcast_net::get_timestamp;
use xorcast_phone::{Phone, PhoneOptions};

use super::current_version::start_proxy;
use super::*;

const CLIP_ID: &str = "licensed";

/// Publishes a clip of 600 s, or updates its details. Returns whether the command has succeeded.
async fn publish_clip(cluster: &LocalCluster, clip_id: &str, expires_at: &str) -> Result<bool> {
    std::fs::write(cluster.get_directory().join(clip_id), generate_clip("", clip_id.len() as u64).content)?;
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(["clip", "publish", clip_id, "--duration", "600", "--expires-at", expires_at]);
    Ok(command.current_dir(cluster.get_directory()).output().await?.status.success())
}

/// The origin needs 60 s for a clip, so a play stays open.
async fn start_venue() -> Result<LocalCluster> {
    let venue = VenueParameters {
        cell_count: 1,
        origin_mbit_s: 0.4,
        deadline_s: 10.0,
        tolerated_cell_outages: 0,
        tolerated_moving_share: 0.0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    assert!(publish_clip(&cluster, CLIP_ID, "none").await?);
    Ok(cluster)
}

async fn wait_for_whole_clip(phone: &Phone) -> Result<()> {
    let is_stored = async || Ok(phone.get_catalog().find_clip(CLIP_ID).is_some_and(|clip| clip.cached_share == 1.0));
    wait_until("the fill", TIMEOUT, is_stored).await
}

async fn start_filled_phone(options: PhoneOptions) -> Result<Phone> {
    let phone = Phone::start(options).await?;
    phone.set_fill_allowed(true);
    wait_for_whole_clip(&phone).await?;
    Ok(phone)
}

/// Returns when the phone knows that the clip expires within 5 s.
async fn schedule_expiry(cluster: &LocalCluster, phone: &Phone) -> Result<()> {
    let set_expiry = async || {
        let time = xorcast_api::ClipTime(Some(get_timestamp() + Duration::from_secs(5)));
        publish_clip(cluster, CLIP_ID, &time.to_string()).await
    };
    wait_until("the update", TIMEOUT, set_expiry).await?;
    let is_known =
        async || Ok(phone.get_catalog().find_clip(CLIP_ID).is_none_or(|clip| clip.expires_at_unix_s.is_some()));
    wait_until("the new listing", TIMEOUT, is_known).await
}

async fn wait_for_deletion(cluster: &LocalCluster, phone: &Phone) -> Result<()> {
    let is_deleted = async || {
        let is_evicted = count_disk_bytes(cluster).is_ok_and(|byte_count| byte_count < CLIP_BYTES as u64);
        Ok(is_evicted && phone.get_catalog().find_clip(CLIP_ID).is_none())
    };
    wait_until("the deletion", TIMEOUT, is_deleted).await
}

#[tokio::test]
async fn phone_that_reaches_a_minority_deletes_an_expired_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_venue().await?;
    let phone = start_filled_phone(cluster.build_app_options(PHONE, 40_000_000)).await?;
    schedule_expiry(&cluster, &phone).await?;
    for index in [0, 1] {
        cluster.kill_node(NodeId::Coordinator(index)).await;
    }
    wait_for_deletion(&cluster, &phone).await?;
    // The remaining replica still lists the clip, and must not bring it back.
    let mut events = phone.get_catalog().subscribe();
    assert!(!phone.get_catalog().wait_until_synchronized(Duration::from_secs(3)).await);
    assert!(tokio::time::timeout(Duration::ZERO, events.wait_for_event()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn offline_phone_with_a_paused_play_deletes_an_expired_clip_and_stores_it_again_after_an_extension() -> Result<()>
{
    let _permit = acquire_cluster_permit().await;
    let cluster = start_venue().await?;
    let mut options = cluster.build_app_options(PHONE, 40_000_000);
    let is_link_up = watch::Sender::new(true);
    for replica in &mut options.cluster.coordinators {
        replica.phone_address = start_proxy(replica.phone_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = start_filled_phone(options.clone()).await?;
    phone.set_fill_allowed(false);
    assert!(publish_clip(&cluster, "other", "none").await?);
    cluster.operator.wait_for_allocation().await?;
    let stream = phone.play_clip("other", false).wait_for_stream().await?;
    stream.pause();
    schedule_expiry(&cluster, &phone).await?;
    is_link_up.send_replace(false);
    wait_until("the disconnection", TIMEOUT, async || Ok(phone.get_status().connected_replica_count == 0)).await?;
    assert!(publish_clip(&cluster, CLIP_ID, "none").await?);
    wait_for_deletion(&cluster, &phone).await?;
    assert!(stream.get_progress() < 1.0, "the play has ended");

    is_link_up.send_replace(true);
    phone.update_credentials(options.cluster, options.token)?;
    phone.set_fill_allowed(true);
    wait_for_whole_clip(&phone).await
}
