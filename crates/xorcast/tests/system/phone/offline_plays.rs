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
    start_and_fill_phone(cluster.build_app_options(PHONE, quota_bytes)).await
}

async fn start_and_fill_phone(options: xorcast_phone::PhoneOptions) -> Result<Phone> {
    let phone = Phone::start(options).await?;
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

/// See journal/bugs/offline-play-decision-is-late.md. A unit test checks the limit of 3 s in virtual time.
#[tokio::test]
async fn hung_origins_delay_no_decision_and_a_late_manifest_starts_the_next_play() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let mut cluster =
        LocalCluster::start(ClusterOptions { origin_count: 2, ..ClusterOptions::new(XORCAST, venue) }).await?;
    publish_reordered_clip(&cluster).await?;
    let origins = cluster.list_nodes(ProcessKind::Origin);
    // The token selects the first origin, so with one token for all phones, that origin hangs once.
    let options = cluster.build_app_options(PHONE, 0);
    for &origin in &origins {
        // A loaded machine can spoil an attempt. Each has a new phone, which has no late manifest of an earlier one.
        let mut errors = Vec::new();
        loop {
            let phone = start_and_fill_phone(options.clone()).await?;
            cluster.pause_node(origin);
            let result = phone.play_offline_clip("0", false).wait_for_acceptance().await.map(drop);
            cluster.recover_node(origin).await?;
            phone.stop().await?;
            let Err(error) = result else { break };
            errors.push(error);
            anyhow::ensure!(errors.len() < 3, "no first play is accepted beside a hung origin: {errors:?}");
        }
    }

    let phone = start_filled_phone(&cluster, 0).await?;
    origins.iter().for_each(|&origin| cluster.pause_node(origin));
    assert!(tokio::time::timeout(TIMEOUT, is_incomplete(&phone)).await?);
    // Each manifest arrives after the refusal of its play, and no origin answers during a decision.
    for _ in 0..5 {
        cluster.recover_nodes(ProcessKind::Origin, false).await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        origins.iter().for_each(|&origin| cluster.pause_node(origin));
        if let Ok(stream) = phone.play_offline_clip("0", false).wait_for_stream().await {
            cluster.recover_nodes(ProcessKind::Origin, false).await?;
            stream.wait_for_clip().await?;
            return Ok(phone.stop().await?);
        }
    }
    anyhow::bail!("no play has used a late manifest");
}

/// See journal/bugs/offline-play-keeps-watched-clips.md. It requires `unshare` from util-linux.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn offline_play_and_fill_take_the_space_of_watched_clips() -> Result<()> {
    use tokio::io::AsyncReadExt;

    /// Smaller clips stay on the heap. The clip `4` has three times this size, and the four others leave less than that.
    const SIZE_BYTES: usize = 6_000_000;
    let _permit = acquire_cluster_permit().await;
    let (cluster, mount_point) = (start_cluster(0).await?, tempfile::tempdir()?);
    let build_clip = |index: u8| ClipContent {
        clip_id: index.to_string(),
        content: vec![index; if index == 4 { 3 * SIZE_BYTES } else { SIZE_BYTES }].into(),
        forecast_weight: 1.0,
    };
    cluster.operator.publish_clips((0..5).map(build_clip)).await?;
    let script = format!(r#"mount -t tmpfs -o size={} tmpfs "$0"; cd "$0"; echo; exec cat"#, SIZE_BYTES * 141 / 10);
    let mut holder = tokio::process::Command::new("unshare")
        .args(["--user", "--map-root-user", "--mount", "sh", "-ec", &script])
        .arg(mount_point.path())
        .stdin(std::process::Stdio::piped())
        .stdout(std::process::Stdio::piped())
        .spawn()?;
    holder.stdout.as_mut().context("no output")?.read_exact(&mut [0]).await?;
    let data_directory = format!("/proc/{}/cwd", holder.id().context("no process")?).into();
    let (options, min_free_bytes) = (cluster.build_app_options(PHONE, 100_000_000), 3 * SIZE_BYTES as u64);
    let phone = Phone::start(xorcast_phone::PhoneOptions { data_directory, min_free_bytes, ..options }).await?;
    // Without consent, the phone withdraws no copy for the next download, so the copies fill the disk.
    phone.set_fill_allowed(true);
    let wait_for_fill = async |size_factor: usize| {
        let is_filled = |status: &xorcast_phone::Status| {
            status.fill.is_complete && status.fill.stored_bytes >= (size_factor * SIZE_BYTES) as u64
        };
        tokio::time::timeout(TIMEOUT, phone.watch_status().wait_for(is_filled)).await.map(drop)
    };
    let watch_clips = async || {
        for clip_id in ["0", "1", "2", "3"] {
            phone.fetch_clip(clip_id, TIMEOUT).await?;
        }
        anyhow::Ok(())
    };
    wait_for_fill(7).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);

    watch_clips().await?;
    assert_eq!(phone.play_offline_clip("4", false).wait_for_clip().await?.source_bytes.origin, 0);
    watch_clips().await?;
    cluster.operator.publish_clips([build_clip(5)]).await?;
    wait_for_fill(8).await?;
    Ok(phone.stop().await?)
}
