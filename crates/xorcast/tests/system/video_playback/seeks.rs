//! Chromium jumps ahead in clips that are still arriving. The page reports each jump but those in MP4 files.

use std::time::SystemTime;

use futures_util::future::try_join_all;

use super::*;

/// Defines `seekVideo(url, position)`, which jumps soon after the start, and resolves 6 s of playback later.
const SEEK_VIDEO_SCRIPT: &str = "window.seekVideo = (src, position) => new Promise((resolve, reject) => {
  const video = Object.assign(document.createElement('video'), {muted: true, autoplay: true, style: 'height: 20px', src});
  const report = {waitMs: null, resumedUnixMs: null, stalls: []};
  const seek = () => {
    const seekedAt = performance.now();
    video.currentTime = position;
    if (!src.endsWith('.mp4')) fetch(`${src}?position_s=${position}`, {method: 'POST'});
    video.addEventListener('playing', () => report.waitMs ??= performance.now() - seekedAt);
    video.addEventListener('playing', () => report.resumedUnixMs ??= Date.now());
    video.addEventListener('waiting', () => report.waitMs && report.stalls.push(video.currentTime));
    video.addEventListener('timeupdate', () => video.currentTime > position + 6 && resolve(report));
  };
  video.addEventListener('playing', () => setTimeout(seek, 500), {once: true});
  video.addEventListener('error', () => reject(new Error(video.error.message)));
  document.body.prepend(video);
}), 0";

/// The end of a video's path, its options for ffmpeg, and the position of its jump in seconds.
type Video = (&'static str, &'static str, f64);

/// The player's range requests are all that the phone learns.
#[tokio::test(flavor = "multi_thread")]
async fn playback_continues_after_a_seek_before_the_download_ends() -> Result<()> {
    seek_videos(&[
        (".mp4", "-movflags +faststart", 21.0),
        (".mp4", "", 37.9),
        (".mp4", "-f lavfi -i sine -shortest", 12.5),
    ])
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn playback_continues_after_a_reported_seek_before_the_download_ends() -> Result<()> {
    seek_videos(&[("/index.m3u8", "-hls_time 2 -hls_playlist_type vod", 30.5), (".mkv", "", 37.9)]).await
}

async fn seek_videos(videos: &[Video]) -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cell = Cell {
        clip_bytes: 8_000_000,
        stored_share: 0.25,
        video_count: videos.len(),
        load_clip_count: 20 - videos.len(),
        backlog_s: 13.5,
    };
    let cluster = cell.start_cluster().await?;
    let encodings = videos.iter().enumerate().map(async |(index, (suffix, options, _))| {
        let path = format!("clips/video-{index}{suffix}");
        encode_video(cluster.get_directory(), &path, index, cell.clip_bytes, DURATION_S, options).await
    });
    try_join_all(encodings).await?;
    let (mut peers, phones) = cell.place_clips(&cluster, videos.len()).await?;
    let (_page, browser) = open_page_for_phones(&phones).await?;
    browser.evaluate_expression(SEEK_VIDEO_SCRIPT).await?;

    apply_load(&mut peers, 0..cell.load_clip_count).await?;
    let mut downloads = Vec::new();
    for (index, (phone, (.., position_s))) in phones.iter().zip(videos).enumerate() {
        let stream = phone.request_clip(&format!("video-{index}")).wait_for_stream().await?;
        let script = format!("void (window.seek{index} = seekVideo('{}', {position_s}))", stream.url);
        browser.evaluate_expression(&script).await?;
        downloads.push(tokio::spawn(async move { (stream.wait_for_clip().await, SystemTime::UNIX_EPOCH.elapsed()) }));
    }
    for (index, download) in downloads.into_iter().enumerate() {
        let report = browser.evaluate_expression(&format!("window.seek{index}")).await?;
        let (clip, completed_at) = download.await?;
        let lead_ms = completed_at?.as_millis() as i64 - report["resumedUnixMs"].as_i64().unwrap();
        println!("video-{index}: {report}, {lead_ms} ms before the end of the download");
        assert!(lead_ms > 0, "video-{index} waited for its download");
        assert_eq!(report["stalls"], serde_json::json!([]), "video-{index}");
        let content = clip?.read_bytes(0, usize::MAX)?;
        // An HLS clip is an archive of its directory, and equals no single file.
        if let (suffix @ (".mp4" | ".mkv"), ..) = videos[index] {
            assert!(content == std::fs::read(cluster.get_directory().join(format!("clips/video-{index}{suffix}")))?);
        }
    }
    Ok(())
}
