//! An invalid write is refused before it reaches the replicated log or the audit log.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use xorcast_api::{BatchPart, ClipDetails, ClipUpdate, LowRendition, Publication, Subtitles};
use xorcast_cluster::ClusterSetup;
use xorcast_config::ServerRole;
use xorcast_harness::NodeId;
use xorcast_net::{Scope, build_https_client};
use xorcast_proto::{Manifest, MediaType, Playback, Segment, Signed};

use crate::scripted_phone::create_publication;
use crate::{CLIP_COUNT, start_cluster};

const LARGE_TEXT_BYTES: usize = 5_000_000;

#[tokio::test]
async fn oversized_values_reach_no_log_and_no_response() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (setup, text) = (&cluster.setup, "marker".repeat(LARGE_TEXT_BYTES / 6));
    let client = build_https_client(&setup.config, ServerRole::Coordinator, Some(&setup.issue_token(Scope::Operator)))?;
    let mut titled = create_publication(setup, 0);
    titled.details.title = Some(text.clone());
    let seat_rows: String = (0..100_000).map(|index| format!("marker{index},0\n")).collect();
    let update = json!({"clip_id": "marker", "version": 1});
    for (method, path, body, expected_status) in [
        ("POST", "/v1/takedowns", json!(vec!["marker"; 500_000]).to_string(), 422),
        ("POST", "/v1/takedowns", json!([text]).to_string(), 422),
        (
            "PATCH",
            "/v1/forecast",
            json!(vec![json!({"clip_id": "marker", "forecast_weight": 1}); 200_000]).to_string(),
            422,
        ),
        ("PATCH", "/v1/forecast", json!([{"clip_id": text, "forecast_weight": 1}]).to_string(), 422),
        ("PATCH", "/v1/clips", json!(vec![update; 200_000]).to_string(), 422),
        ("PATCH", "/v1/clips", json!([{"clip_id": "0", "version": 1, "details": {"title": text}}]).to_string(), 422),
        ("POST", "/v1/clips", json!([titled]).to_string(), 422),
        (
            "POST",
            "/v1/clips",
            json!([Publication { clip_id: text.clone(), ..create_publication(setup, 0) }]).to_string(),
            422,
        ),
        ("PUT", "/v1/seats", format!("seat,cell\n{seat_rows}A,0\nA,1\n"), 422),
        ("PUT", "/v1/seats", format!("seat,cell\nA,{text}\n"), 422),
        (
            "POST",
            "/v1/tokens",
            json!({"scope": "phone", "lifetime_s": 9, "phone_id": 1, "seat": &text[..1 << 20]}).to_string(),
            422,
        ),
    ] {
        let request = client.request(method.parse()?, setup.config.coordinators[0].api_address.format_url(path));
        let response = request.header("content-type", "application/json").body(body).send().await?;
        let (status, message) = (response.status(), response.text().await?);
        assert!(status == expected_status && message.len() < 10_000, "{path}: {status}, {} bytes", message.len());
    }
    assert_eq!(cluster.operator.api.list_clips().await?.len(), CLIP_COUNT);
    let directory = cluster.get_data_directory(NodeId::Coordinator(0));
    for path in [directory.join("log.redb"), directory.with_extension("log")] {
        assert!(!std::fs::read(&path)?.windows(6).any(|window| window == b"marker"), "{path:?}");
    }
    cluster.operator.api.take_down_clips(&["0".into()]).await?;
    Ok(())
}

#[tokio::test]
async fn subtitles_above_the_total_limit_reach_no_log() -> Result<()> {
    let cluster = start_cluster(1).await?;
    // Each clip has 960,000 bytes of subtitles, and 20 clips are within the limit.
    let send_part = async |part_index, clip_indexes: std::ops::Range<usize>, word: &str| {
        let create_file =
            |letter| Subtitles { language: format!("a{letter}"), text: format!("WEBVTT{}", word.repeat(9999)) };
        let details = ClipDetails { subtitles: Some(('a'..='p').map(create_file).collect()), ..Default::default() };
        let create_update = |index: usize| ClipUpdate {
            clip_id: index.to_string(),
            version: 1,
            manifest: None,
            details: details.clone(),
        };
        let part = BatchPart { batch_id: 1, part_index, is_last: false };
        cluster.operator.api.update_part(part, &Vec::from_iter(clip_indexes.map(create_update))).await
    };
    send_part(0, 0..1, "stored").await?;
    let error = send_part(1, 1..21, "marker").await.unwrap_err().to_string();
    assert!(error.contains("status 422") && error.contains("would have 20160000 bytes"), "{error}");
    let log = std::fs::read(cluster.get_data_directory(NodeId::Coordinator(0)).join("log.redb"))?;
    assert!(!log.windows(6).any(|window| window == b"marker"));
    Ok(())
}

#[tokio::test]
async fn manifest_is_not_published_while_no_origin_answers() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    cluster.kill_node(NodeId::Origin(0)).await;
    let api = cluster.operator.api.clone().with_retry_timeout(Duration::ZERO);
    let error = api.publish_clips(&[create_publication(&cluster.setup, CLIP_COUNT)]).await.unwrap_err();
    assert!(error.to_string().contains("no origin has confirmed a copy"), "{error}");
    assert_eq!(cluster.operator.api.list_clips().await?.len(), CLIP_COUNT);
    Ok(())
}

fn create_manifest(setup: &ClusterSetup, duration: Duration, last_start_time: Duration) -> Signed<Manifest> {
    let mut manifest = create_publication(setup, 0).manifest.payload;
    let segments = [(1, Duration::ZERO), (manifest.source_piece_count - 1, last_start_time)]
        .map(|(source_piece_count, start_time)| Segment { source_piece_count, start_time });
    let extents = std::iter::once(0..manifest.size_bytes).collect();
    manifest.playback = Some(Playback { duration, extents, segments: segments.into_iter().collect() });
    manifest.stripe_hashes = manifest.stripe_hashes.repeat(2);
    setup.origin.signing_key.sign(manifest)
}

#[tokio::test]
async fn playback_times_are_bounded_and_equal_in_both_renditions() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (setup, api) = (&cluster.setup, &cluster.operator.api);
    for (duration_s, start_time_s, low_duration_s, expected_error) in [
        (u64::MAX, 1, 30, Some("playback time")),
        (30, u64::MAX, 30, Some("playback time")),
        (30, 1, u64::MAX, Some("playback time")),
        (30, 1, 10, Some("the low rendition lasts 10.0 s")),
        (30, 1, 31, None),
    ] {
        let [duration, start_time, low_duration] = [duration_s, start_time_s, low_duration_s].map(Duration::from_secs);
        let mut publication =
            Publication { manifest: create_manifest(setup, duration, start_time), ..create_publication(setup, 0) };
        let mut manifest = create_manifest(setup, low_duration, Duration::from_secs(1));
        // Only a valid write reaches the check of its files.
        for signed in [&mut publication.manifest, &mut manifest].into_iter().filter(|_| expected_error.is_none()) {
            let content = vec![7; signed.payload.size_bytes as usize].into();
            *signed = cluster.operator.upload_file("0", content, signed.payload.playback.clone()).await?;
        }
        publication.details.low_rendition = Some(LowRendition { manifest, media_type: MediaType::Mp4 });
        match (api.publish_clips(&[publication]).await, expected_error) {
            (Err(error), Some(expected)) if error.to_string().contains(expected) => {}
            (Ok(clips), None) => assert_eq!((clips[0].version, clips[0].duration_s), (2, Some(30.0))),
            (result, _) => panic!("expected {expected_error:?}, got {result:?}"),
        }
    }
    Ok(())
}
