//! Each MP4 layout plays in both players while it arrives by XOR.

use std::path::PathBuf;
use std::time::{Instant, SystemTime};

use futures_util::future::try_join_all;
use xorcast_phone::SourceBytes;

use super::*;

/// Each layout's name, and its options for ffmpeg after the video input.
const LAYOUTS: [(&str, &str); 5] = [
    ("moov-first", "-movflags +faststart"),
    ("moov-last", ""),
    ("fragmented", "-movflags +frag_keyframe+empty_moov+default_base_moof -min_frag_duration 4000000"),
    ("variable-rate", "-movflags +faststart -x264-params zones=100,300,b=3/500,900,b=0.4"),
    ("audio", "-f lavfi -i sine -shortest -c:a aac -b:a 32k"),
];

/// One clip in one player.
#[derive(Debug)]
struct Playback {
    first_frame_time: Duration,
    download_time: Duration,
    /// The playback times of the stalls, in seconds.
    stalls: Vec<f64>,
    sources: SourceBytes,
}

/// Requests a clip, and plays it in `browser`, or else in ffmpeg.
async fn play_clip(phone: &Phone, path: PathBuf, browser: Option<&Browser>) -> Result<Playback> {
    let name = path.file_stem().and_then(|name| name.to_str()).context("no name")?;
    let requested_at = Instant::now();
    let stream = phone.request_clip(name).wait_for_stream().await.context(name.to_owned())?;
    let download = async { Ok((stream.wait_for_clip().await?.source_bytes, requested_at.elapsed())) };
    let play = async {
        let Some(browser) = browser else {
            let video = decode_video(&stream.url).await?;
            assert_eq!(video.frame_hashes.len() as u32, DURATION_S * FRAME_RATE);
            assert!(video.frame_hashes == decode_video(&path.to_string_lossy()).await?.frame_hashes, "{name}");
            return anyhow::Ok((video.first_frame_at - requested_at, video.stalls));
        };
        let requested_unix_time = SystemTime::UNIX_EPOCH.elapsed()? - requested_at.elapsed();
        let script = format!("void (window['{name}'] = playVideo(video => video.src = '{}'))", stream.url);
        browser.evaluate_expression(&script).await?;
        tokio::time::sleep(Duration::from_secs(DURATION_S.into())).await;
        let mut report = browser.evaluate_expression(&format!("window['{name}']")).await?;
        assert!(report["endTime"].as_f64().unwrap() >= f64::from(DURATION_S) - 0.1, "{name}: {report}");
        let first_frame_time =
            Duration::from_millis(report["firstFrameUnixMs"].as_u64().unwrap()) - requested_unix_time;
        Ok((first_frame_time, serde_json::from_value(report["stalls"].take())?))
    };
    let ((sources, download_time), (first_frame_time, stalls)) = tokio::try_join!(download, play)?;
    let playback = Playback { first_frame_time, download_time, stalls, sources };
    println!("{name}: {playback:.2?}");
    Ok(playback)
}

/// Half of the clips play in each player. Prints the first-frame times.
async fn play_layouts(cell: Cell, layouts: &[(&str, &str)]) -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = cell.start_cluster().await?;
    let directory = cluster.get_directory();
    let names: Vec<_> = ["ffmpeg", "chromium"]
        .iter()
        .flat_map(|player| layouts.iter().map(move |(layout, options)| (format!("{player}-{layout}"), options)))
        .collect();
    let encodings = names.iter().enumerate().map(async |(index, (name, options))| {
        encode_video(directory, &format!("clips/{name}.mp4"), index, cell.clip_bytes, DURATION_S, options).await
    });
    try_join_all(encodings).await?;
    let (mut peers, phones) = cell.place_clips(&cluster, names.len()).await?;
    let (_page, browser) = open_page_for_phones(&phones).await?;
    browser.evaluate_expression(PLAY_VIDEO_SCRIPT).await?;

    apply_load(&mut peers, 0..cell.load_clip_count / 2).await?;
    let playbacks = phones.iter().zip(&names).zip(1..).map(async |((phone, (name, _)), position)| {
        tokio::time::sleep(REQUEST_INTERVAL * position).await;
        let path = directory.join(format!("clips/{name}.mp4"));
        play_clip(phone, path, name.starts_with("chromium").then_some(&browser)).await
    });
    let add_load = async {
        tokio::time::sleep(REQUEST_INTERVAL * (names.len() as u32 + 1)).await;
        apply_load(&mut peers, cell.load_clip_count / 2..cell.load_clip_count).await
    };
    let (playbacks, ()) = tokio::try_join!(try_join_all(playbacks), add_load)?;
    for (Playback { first_frame_time, download_time, stalls, sources }, (name, _)) in playbacks.into_iter().zip(&names)
    {
        assert!(stalls.is_empty(), "{name} stalled");
        assert!(first_frame_time < download_time, "{name} did not start before its download ended");
        assert!(sources.xor > sources.plain + sources.origin, "{name} did not come mostly by XOR");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_layout_plays_without_a_stall_in_a_loaded_cell() -> Result<()> {
    let cell =
        Cell { clip_bytes: 8_000_000, stored_share: 0.25, video_count: 10, load_clip_count: 10, backlog_s: 13.5 };
    play_layouts(cell, &LAYOUTS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn full_size_clip_plays_without_a_stall_in_a_loaded_cell() -> Result<()> {
    let cell = Cell { clip_bytes: 150_000_000, stored_share: 0.5, video_count: 2, load_clip_count: 4, backlog_s: 11.0 };
    play_layouts(cell, &LAYOUTS[1..2]).await
}
