//! Offline plays of the library: where their bytes come from, and when an origin refuses them.

use xorcast_api::{Phase, Publication};
use xorcast_harness::{NodeId, ProcessKind, wait_until};
use xorcast_net::build_loopback_client;
use xorcast_phone::{Clip, OfflineRefusal, Phone, RefusalReason, RequestError, damage_cache};
use xorcast_proto::Playback;

use super::*;

/// Publishes the clip `0` in five segments. A player reads its last bytes first, as those of an MP4 file's index.
async fn publish_reordered_clip(cluster: &LocalCluster) -> Result<()> {
    let (size_bytes, duration) = (CLIP_BYTES as u64, Duration::from_secs(60));
    let playback = Playback {
        extents: vec![size_bytes - 7001..size_bytes, 0..size_bytes - 7001],
        ..Playback::at_constant_rate(cluster.setup.config.venue.geometry, size_bytes, duration)
    };
    let manifest = cluster.operator.upload_file("0", generate_clip("0", 0).content, Some(playback)).await?;
    let (clip_id, details, expected_version) = ("0".to_owned(), Default::default(), Default::default());
    let publication = Publication { clip_id, manifest, forecast_weight: Some(1.0), details, expected_version };
    cluster.operator.api.publish_clips(&[publication]).await?;
    cluster.operator.wait_for_allocation().await
}

async fn start_filled_phone(cluster: &LocalCluster, quota_bytes: u64) -> Result<Phone> {
    let phone = Phone::start(cluster.build_app_options(PHONE, quota_bytes)).await?;
    phone.set_fill_allowed(true);
    tokio::time::timeout(TIMEOUT, phone.watch_status().wait_for(|status| status.fill.is_complete)).await??;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    phone.set_fill_allowed(false);
    Ok(phone)
}

/// Checks the bytes at the stream's URL.
async fn play_offline_clip(phone: &Phone) -> Result<Clip> {
    let stream = phone.play_offline_clip("0", false).wait_for_stream().await?;
    assert!(stream.confirmation.is_some());
    assert!(build_loopback_client().get(&stream.url).send().await?.bytes().await? == generate_clip("0", 0).content);
    Ok(stream.wait_for_clip().await?)
}

async fn kill_nodes(cluster: &mut LocalCluster, kind: ProcessKind) {
    for node in cluster.list_nodes(kind) {
        cluster.kill_node(node).await;
    }
}

async fn is_incomplete(phone: &Phone) -> bool {
    let result = phone.play_offline_clip("0", false).wait_for_acceptance().await;
    matches!(result, Err(RequestError::Offline(OfflineRefusal::Incomplete { .. })))
}

#[tokio::test]
async fn origin_sends_only_the_missing_pieces_and_only_outside_a_match() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(0).await?;
    publish_reordered_clip(&cluster).await?;
    let phone = start_filled_phone(&cluster, 1_200_000).await?;
    let cached_bytes = phone.get_status().fill.stored_bytes;
    assert!(cached_bytes > 1_000_000, "the cache has {cached_bytes} bytes");
    assert_eq!(play_offline_clip(&phone).await?.source_bytes.cache, cached_bytes);

    cluster.operator.start_match().await?;
    wait_until("the origin's refusal", TIMEOUT, async || Ok(is_incomplete(&phone).await)).await?;
    cluster.operator.api.set_phase(Phase::Closed).await?;
    wait_until("the origin's permission", TIMEOUT, async || Ok(!is_incomplete(&phone).await)).await?;
    let refusal = phone.play_clip("0", false).wait_for_acceptance().await.unwrap_err();
    assert!(matches!(refusal, RequestError::Refused { reason: RefusalReason::Closed, .. }), "{refusal}");

    kill_nodes(&mut cluster, ProcessKind::Coordinator).await;
    // This takes the 3 s after which the origin has no majority either.
    let refusal = phone.request_clip("0").wait_for_acceptance().await.unwrap_err();
    assert!(matches!(refusal, RequestError::Refused { reason: RefusalReason::Unavailable, .. }), "{refusal}");
    let clip = play_offline_clip(&phone).await?;
    assert!(clip.source_bytes.origin >= CLIP_BYTES as u64 - cached_bytes, "{:?}", clip.source_bytes);

    kill_nodes(&mut cluster, ProcessKind::Origin).await;
    assert_eq!(play_offline_clip(&phone).await?.source_bytes.origin, 0, "the app holds a completed copy");
    drop(clip);
    wait_until("the release of the copy", TIMEOUT, async || Ok(is_incomplete(&phone).await)).await?;
    Ok(phone.stop().await?)
}

#[tokio::test]
async fn cached_clip_plays_without_an_origin_during_a_match_until_its_pieces_are_damaged() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(0).await?;
    publish_reordered_clip(&cluster).await?;
    let phone = start_filled_phone(&cluster, 10_000_000).await?;
    cluster.operator.start_match().await?;
    cluster.pause_node(NodeId::Origin(0));
    assert_eq!(play_offline_clip(&phone).await?.source_bytes.origin, 0);

    cluster.recover_node(NodeId::Origin(0)).await?;
    damage_cache(&cluster.phone_launcher.get_data_directory(PHONE), 0.5, 1)?;
    wait_until("the refusal", TIMEOUT, async || Ok(is_incomplete(&phone).await)).await?;
    cluster.operator.api.set_phase(Phase::Closed).await?;
    wait_until("the origin's permission", TIMEOUT, async || Ok(!is_incomplete(&phone).await)).await?;
    assert!(play_offline_clip(&phone).await?.source_bytes.origin > 0);

    cluster.pause_node(NodeId::Origin(0));
    let request = phone.play_offline_clip("0", false);
    phone.stop().await?;
    assert!(matches!(request.wait_for_clip().await, Err(RequestError::Stopped)));
    Ok(())
}
