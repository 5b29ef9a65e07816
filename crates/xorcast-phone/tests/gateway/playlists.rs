//! The playlists of MPEG-TS clips.

use super::*;

const KEY_FRAME_INTERVALS: [&str; 3] = ["1.000000,", "4.000000,", "2.000000,"];

/// The video lasts 7 s, and has [`KEY_FRAME_INTERVALS`].
fn encode_transport_stream() -> Vec<u8> {
    encode_with_options("-force_key_frames 1,5")
}

fn encode_with_options(options: &str) -> Vec<u8> {
    let arguments =
        format!("-v error -f lavfi -i testsrc2=d=7:s=160x90 -c:v libx264 {options} -sc_threshold 0 -f mpegts -");
    let output = std::process::Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Unless `is_complete`, the download stays open after the first half of `content`.
async fn fetch_playlist(content: &[u8], duration_s: u64, is_complete: bool) -> String {
    let geometry = Geometry::for_clip_size(CLIP_BYTES as u64);
    let playback = Playback::at_constant_rate(geometry, content.len() as u64, Duration::from_secs(duration_s));
    fetch_playlist_with_playback(content, playback, is_complete, &[]).await
}

async fn fetch_playlist_with_playback(
    content: &[u8],
    playback: Playback,
    is_complete: bool,
    headers: &[(&str, &str)],
) -> String {
    let ((gateway, _), size_bytes) = (start_gateway(), content.len() as u64);
    let geometry = Geometry::for_clip_size(CLIP_BYTES as u64);
    let payload = build_manifest(content, geometry, Some(playback)).unwrap();
    let manifest = Arc::new(Signed::new(payload, Default::default()));
    let clip = ClipVersion { size_bytes, media_type: xorcast_proto::MediaType::MpegTs, ..build_clip().clip };
    let buffer = Arc::new(MemoryBuffer::default());
    let stream_bytes = if is_complete { size_bytes } else { size_bytes / 2 };
    buffer.write_at(0, &content[..stream_bytes as usize]).unwrap();
    let (publisher, request) = RequestPublisher::new(gateway.get_registry().clone(), RequestSerial(0), None);
    let accepted = AcceptedClip { clip, rendition: Rendition::Original, manifest, buffer: buffer.clone() };
    publisher.publish_event(RequestEvent::Accepted(accepted));
    publisher.publish_event(RequestEvent::Readable { stream_bytes });
    let stream = request.wait_for_stream().await.unwrap();
    if is_complete {
        publisher.publish_event(RequestEvent::Completed(CompletedClip {
            clip,
            buffer,
            source_bytes: SourceBytes::default(),
        }));
    }
    let response = send_request(Method::GET, &stream.url.replace("clip.ts", "xorcast.m3u8"), headers).await;
    response.error_for_status().unwrap().text().await.unwrap()
}

fn list_durations(playlist: &str) -> Vec<&str> {
    playlist.lines().filter_map(|line| line.strip_prefix("#EXTINF:")).collect()
}

#[tokio::test]
async fn playlist_of_concatenated_recordings_marks_the_discontinuity() {
    let playlist = fetch_playlist(&encode_transport_stream().repeat(2), 14, true).await;
    let parts = Vec::from_iter(playlist.split("#EXT-X-DISCONTINUITY\n").map(list_durations));
    assert_eq!(parts, [KEY_FRAME_INTERVALS; 2]);
}

#[tokio::test]
async fn playlist_of_an_open_download_has_ranges_that_start_at_key_frames() {
    let playlist = fetch_playlist(&encode_transport_stream(), 7, false).await;
    assert_eq!(
        list_durations(&playlist)[0],
        KEY_FRAME_INTERVALS[0],
        "known bug: the playlist of an open download is an estimate"
    );
}

#[tokio::test]
async fn playlist_has_the_key_frames_of_a_file_without_random_access_indicators() {
    let mut content = encode_transport_stream();
    for packet in content.chunks_mut(188).filter(|packet| packet[3] & 0x20 != 0 && packet[4] > 0) {
        packet[5] &= !0x40;
    }
    let playlist = fetch_playlist(&content, 7, true).await;
    assert_eq!(
        list_durations(&playlist),
        KEY_FRAME_INTERVALS,
        "known bug: key frames without the random access indicator are not found"
    );
}

#[tokio::test]
async fn playlist_of_an_open_download_has_the_key_frames_and_discontinuities_of_its_missing_part() {
    let (content, geometry) = (encode_transport_stream().repeat(3), Geometry::for_clip_size(CLIP_BYTES as u64));
    let media = xorcast_media::probe_media(&mut std::io::Cursor::new(&content), None, geometry).unwrap();
    let playback = media.playback.unwrap();
    let playlist = fetch_playlist_with_playback(&content, playback.clone(), false, &[]).await;
    assert_eq!(playlist, fetch_playlist(&content, 21, true).await);

    // A video element gets ranges with the bytes of 0.5 s, so that it starts early.
    let playlist = fetch_playlist_with_playback(&content, playback, false, &[("sec-fetch-dest", "video")]).await;
    let expected = [("0.999999,", 1), ("3.999993,", 7), ("1.999997,", 3)]
        .map(|(first, further_count)| [vec![first], vec!["0.000001,"; further_count]].concat());
    assert_eq!(
        Vec::from_iter(playlist.split("#EXT-X-DISCONTINUITY\n").map(list_durations)),
        vec![expected.concat(); 3]
    );
    assert_eq!(list_range_sizes(&playlist).iter().sum::<usize>(), content.len());
}

/// Also asserts that each range starts at the end of the previous one.
fn list_range_sizes(playlist: &str) -> Vec<usize> {
    let mut sizes = Vec::new();
    for (size, offset) in playlist.lines().filter_map(|line| line.strip_prefix("#EXT-X-BYTERANGE:")?.split_once('@')) {
        assert_eq!(offset.parse(), Ok(sizes.iter().sum::<usize>()));
        sizes.push(size.parse().unwrap());
    }
    sizes
}

#[tokio::test]
async fn video_element_gets_small_ranges_of_a_complete_clip_with_rare_key_frames() {
    let null_packet = [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat();
    let content = [encode_transport_stream(), null_packet.repeat(25_000)].concat();
    let geometry = Geometry::for_clip_size(CLIP_BYTES as u64);
    let playback = Playback::at_constant_rate(geometry, content.len() as u64, Duration::from_secs(7));
    let playlist = fetch_playlist_with_playback(&content, playback, true, &[("sec-fetch-dest", "video")]).await;
    assert_eq!(list_durations(&playlist), ["1.000000,", "4.000000,", "1.999998,", "0.000001,", "0.000001,"]);
    assert_eq!(list_range_sizes(&playlist).iter().sum::<usize>(), content.len());
}

#[tokio::test]
#[should_panic(expected = "known bug: a manifest of an earlier release has no seek points")]
async fn playlist_of_an_open_download_is_exact_for_a_clip_of_an_earlier_release() {
    let playlist = fetch_playlist(&encode_transport_stream(), 7, false).await;
    assert_eq!(
        list_durations(&playlist),
        KEY_FRAME_INTERVALS,
        "known bug: a manifest of an earlier release has no seek points"
    );
}

/// Returns the durations of over 1 s in the playlist of a clip with a recovery point every 2 s, and one IDR frame.
async fn list_open_gop_durations_s(is_complete: bool, headers: &[(&str, &str)]) -> Vec<f64> {
    let content = encode_with_options("-g 50 -x264-params open-gop=1");
    let geometry = Geometry::for_clip_size(CLIP_BYTES as u64);
    let media = xorcast_media::probe_media(&mut std::io::Cursor::new(&content), None, geometry).unwrap();
    let playlist = fetch_playlist_with_playback(&content, media.playback.unwrap(), is_complete, headers).await;
    assert_eq!(list_range_sizes(&playlist).iter().sum::<usize>(), content.len());
    let parse_duration = |text: &str| text.trim_end_matches(',').parse::<f64>().unwrap().round();
    list_durations(&playlist).into_iter().map(parse_duration).filter(|&duration_s| duration_s > 1.0).collect()
}

#[tokio::test]
async fn video_element_seeks_only_to_idr_frames() {
    for is_complete in [false, true] {
        assert_eq!(list_open_gop_durations_s(is_complete, &[("sec-fetch-dest", "video")]).await, [7.0]);
        assert_eq!(list_open_gop_durations_s(is_complete, &[]).await, [2.0; 3]);
    }
}

/// journal/bugs/open-gop-seek-hangs.md
#[tokio::test]
#[should_panic(expected = "known bug: hls.js seeks to a frame that is not IDR")]
async fn script_player_seeks_only_to_idr_frames() {
    let durations_s = list_open_gop_durations_s(true, &[("sec-fetch-dest", "empty")]).await;
    assert_eq!(durations_s, [7.0], "known bug: hls.js seeks to a frame that is not IDR");
}

/// No playlist of the open download is exact for both (journal/bugs/earlier-transport-stream-estimate.md).
#[tokio::test]
async fn clips_with_the_same_downloaded_prefix_can_need_different_playlists() {
    let mut clips =
        [5, 6].map(|time_s| encode_with_options(&format!("-preset ultrafast -qp 30 -force_key_frames 1,{time_s}")));
    let size_bytes = clips[0].len().max(clips[1].len());
    let null_packet = [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat();
    clips.iter_mut().for_each(|clip| clip.extend(null_packet.repeat((size_bytes - clip.len()) / 188)));
    assert!(clips[0].starts_with(&clips[1][..size_bytes / 2]));
    assert_eq!(fetch_playlist(&clips[0], 7, false).await, fetch_playlist(&clips[1], 7, false).await);
    assert_ne!(fetch_playlist(&clips[0], 7, true).await, fetch_playlist(&clips[1], 7, true).await);
}

/// journal/bugs/repaired-playlist-has-holes.md
#[tokio::test]
async fn playlist_of_a_damaged_copy_waits_for_the_whole_replacement() {
    let null_packet = [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat();
    let (content, (gateway, _)) = ([encode_transport_stream(), null_packet.repeat(2000)].concat(), start_gateway());
    let (size_bytes, duration) = (content.len() as u64, Duration::from_secs(7));
    let clip = ClipVersion { size_bytes, media_type: xorcast_proto::MediaType::MpegTs, ..build_clip().clip };
    let complete_clip = |buffer| CompletedClip { clip, buffer, source_bytes: SourceBytes::default() };
    let (damaged_buffer, new_buffer) = (Arc::new(MemoryBuffer::default()), Arc::new(MemoryBuffer::default()));
    // A read of the last byte fails.
    damaged_buffer.write_at(0, &content[..content.len() - 1]).unwrap();
    let damaged_clip =
        gateway.get_registry().register_clip(complete_clip(damaged_buffer), Rendition::Original, Some(duration));

    // The open download has all bytes from `tail_offset`, which precedes the read that fails.
    let (geometry, tail_offset) = (Geometry::for_clip_size(CLIP_BYTES as u64), size_bytes / 2);
    let playback = Playback::at_constant_rate(geometry, size_bytes, duration);
    let payload = build_manifest(&content, geometry, Some(playback)).unwrap();
    let manifest = Arc::new(Signed::new(payload, Default::default()));
    new_buffer.write_at(tail_offset, &content[tail_offset as usize..]).unwrap();
    let (publisher, _request) = RequestPublisher::new(gateway.get_registry().clone(), RequestSerial(0), None);
    let accepted = AcceptedClip { clip, rendition: Rendition::Original, manifest, buffer: new_buffer.clone() };
    publisher.publish_event(RequestEvent::Accepted(accepted));
    publisher
        .publish_event(RequestEvent::ReadableRanges { stream_ranges: Vec::from_iter(Some(tail_offset..size_bytes)) });

    let url = damaged_clip.url.replace("clip.ts", "xorcast.m3u8");
    let mut response = std::pin::pin!(send_request(Method::GET, &url, &[]));
    if let Ok(response) = tokio::time::timeout(Duration::from_millis(500), &mut response).await {
        panic!("the playlist precedes the clip's first bytes: {:?}", response.text().await);
    }
    new_buffer.write_at(0, &content).unwrap();
    publisher.publish_event(RequestEvent::Completed(complete_clip(new_buffer)));
    assert_eq!(list_durations(&response.await.text().await.unwrap()), KEY_FRAME_INTERVALS);
}
