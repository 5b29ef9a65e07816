//! Clips with a `Playback`.

use std::fs;
use std::time::Duration;

use xorcast_coding::{build_manifest, hash_bytes};
use xorcast_net::Scope;
use xorcast_origin_client::ClipContent;
use xorcast_origin_client::protocol::{PLAYBACK_HEADER, format_clip_path};
use xorcast_proto::{FetchRejection, Geometry, PieceIndex, Playback, Segment, VenueParameters};

use crate::cluster::*;

/// Returns the playback of a 30 s file whose index is at its end.
fn create_playback(geometry: Geometry, size_bytes: u64) -> Option<Playback> {
    let extents = vec![0..40, size_bytes - 999..size_bytes, 40..size_bytes - 999];
    let count_needed_bytes = |time: Duration| size_bytes * time.as_millis() as u64 / 30_000;
    Some(Playback::new(geometry, Duration::from_secs(30), extents, count_needed_bytes))
}

#[tokio::test]
async fn every_piece_is_fetched_and_filled() {
    let cluster = Cluster::start(1).await;
    let mut client = cluster.create_fill_client();
    for size_bytes in [1200, 100_001] {
        let playback = create_playback(GEOMETRY, size_bytes);
        let clip = cluster.upload_playable_clip(size_bytes as usize, playback.clone()).await;
        cluster.add_to_catalog(&clip);
        assert_eq!(clip.manifest, build_manifest(&clip.content, GEOMETRY, playback).unwrap());
        let pieces = Vec::from_iter((0..clip.manifest.code_piece_count as PieceIndex).rev());
        cluster.assert_pieces_are_served(0, &clip, &pieces[..20]).await;
        assert!(client.download_pieces(&clip.hash, &pieces, None).await.unwrap() == clip.encode_pieces(&pieces));
        cluster.assert_pieces_are_served(0, &clip, &pieces).await;
    }
}

/// The large segments exceed one group of stripes.
#[tokio::test]
async fn large_file_is_uploaded_copied_and_downloaded_unchanged() {
    let (geometry, size_bytes) = (Geometry { symbol_bytes: 1344, stripe_count: 23 }, 50_000_001);
    let mut cluster = Cluster::start_venue(VenueParameters { geometry, ..VenueParameters::reference(1) }, 2).await;
    cluster.stop_origin(1).await;
    let clip = cluster.upload_playable_clip(size_bytes as usize, create_playback(geometry, size_bytes)).await;
    cluster.set_catalog(&[&clip]);
    cluster.start_origin(1).await;
    wait_until(async || cluster.get_clip_path(1, &clip).exists()).await;
    cluster.stop_origin(0).await;
    cluster.assert_pieces_are_served(1, &clip, &Vec::from_iter((0..4000).step_by(7))).await;

    let (publisher, path) = (cluster.create_publisher(), cluster.get_path(0, "download"));
    publisher.download_clip(&clip.to_catalog_entry(), &path).await.unwrap();
    assert!(fs::read(&path).unwrap() == clip.content);
    let signed = publisher.upload_clip(&ClipContent::File(path), None).await.unwrap();
    assert_eq!(signed.payload, build_manifest(&clip.content, geometry, None).unwrap());
}

#[tokio::test]
async fn first_segment_is_served_without_reading_the_others() {
    let mut cluster = Cluster::start(1).await;
    let clip = cluster.upload_playable_clip(100_000, create_playback(GEOMETRY, 100_000)).await;
    cluster.stop_origin(0).await;
    let mut content = fs::read(cluster.get_clip_path(0, &clip)).unwrap();
    content[99_000] ^= 1;
    fs::write(cluster.get_clip_path(0, &clip), content).unwrap();
    cluster.start_origin(0).await;
    let map = clip.manifest.build_piece_map();
    cluster.assert_pieces_are_served(0, &clip, &Vec::from_iter((0..30).map(|piece| map.get_piece(0, piece)))).await;
    let last_piece = map.get_piece(map.segment_count() - 1, 0);
    assert_eq!(cluster.fetch_pieces(0, &clip, &[last_piece]).await, Err(FetchRejection::Unavailable));
}

#[tokio::test]
async fn stored_bytes_of_segments_match_format_version_2() {
    let cluster = Cluster::start(1).await;
    let segments = [0, 1].map(|start_s| Segment { source_piece_count: 1, start_time: Duration::from_secs(start_s) });
    let (duration, extents) = (Duration::from_secs(2), vec![100..600, 0..100]);
    let playback = Playback { duration, extents, segments: segments.into_iter().collect() };
    let clip = cluster.upload_playable_clip(600, Some(playback)).await;
    let counts = [0xd8, 0x04, 0x80, 0x01, 3, 2, 64, 6];
    let playback = [2, 0, 2, 100, 0xd8, 0x04, 0, 100, 2, 1, 0, 0, 1, 1, 0];
    let (clip_hash, stripe_hashes) = (&clip.manifest.clip_hash[..], clip.manifest.stripe_hashes.as_flattened());
    let header = [&[247, 0, 0, 0], clip_hash, &counts, stripe_hashes, &playback].concat();
    let expected = [&header, &clip.content[100..], &clip.content[..100], &[0; 168]].concat();
    assert_eq!(fs::read(cluster.get_clip_path(0, &clip)).unwrap(), expected);
}

#[tokio::test]
async fn invalid_playback_is_refused() {
    let cluster = Cluster::start(1).await;
    let (content, playback) = (bytes::Bytes::from("clip").into(), create_playback(GEOMETRY, 2000));
    let error = cluster.create_publisher().upload_clip(&content, playback.as_ref()).await.unwrap_err().to_string();
    assert!(error.ends_with("ranges that partition its 4 bytes"), "{error}");
    let url = cluster.format_url(0, &format_clip_path(&hash_bytes(b"clip")));
    let request = cluster.create_http_client(Scope::Editor).put(url).header(PLAYBACK_HEADER, "{").body("clip");
    assert_eq!(request.send().await.unwrap().status(), 400);
    assert_eq!(fs::read_dir(cluster.get_path(0, "clips")).unwrap().count(), 0);
}
