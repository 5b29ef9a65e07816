//! A directory of HLS files, published as it is.

use std::path::PathBuf;
use std::time::Instant;

use super::*;

const HLS_DURATION_S: u32 = 8;

/// Installs the example page's development packages if they are missing.
async fn read_hls_script() -> Result<String> {
    let directory = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../examples/fan-page");
    let path = directory.join("node_modules/hls.js/dist/hls.min.js");
    if !path.exists() {
        run_program(&directory, "npm", "install --no-audit --no-fund").await?;
    }
    Ok(std::fs::read_to_string(path)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn hls_directory_plays_in_a_quiet_cell_and_converts_to_one_mp4() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cell = Cell { clip_bytes: 1_000_000, stored_share: 0.5, video_count: 2, load_clip_count: 4, backlog_s: 1.0 };
    let cluster = cell.start_cluster().await?;
    let directory = cluster.get_directory();
    let playlists = ["ts/index.m3u8", "fmp4/index.m3u8"];
    for (playlist, segment_type) in playlists.iter().zip(["mpegts", "fmp4"]) {
        let options = format!("-f lavfi -i sine -shortest -hls_playlist_type vod -hls_segment_type {segment_type}");
        encode_video(directory, &format!("clips/{playlist}"), 0, cell.clip_bytes, HLS_DURATION_S, &options).await?;
    }
    let (_peers, phones) = cell.place_clips(&cluster, 2).await?;
    let page = FanPage::start(&phones[1]).await?;
    let browser = open_page(&page).await?;
    let hls_script = serde_json::to_string(&read_hls_script().await?)?;
    browser.evaluate_expression(&format!("window.eval({hls_script}), {PLAY_VIDEO_SCRIPT}")).await?;

    for (index, playlist) in playlists.iter().enumerate() {
        let [ffmpeg_url, page_url] =
            [0, 1].map(|phone| format!("{}/clips/{playlist}", phones[phone].get_gateway_url()));
        let (requested_at, video) = (Instant::now(), decode_video(&ffmpeg_url).await?);
        println!("{playlist}: ffmpeg's first frame after {:.2?}", video.first_frame_at - requested_at);
        assert_eq!(video.frame_hashes.len() as u32, HLS_DURATION_S * FRAME_RATE);
        run_program(directory, "ffmpeg", &format!("-i clips/{playlist} -c copy -movflags +faststart {index}.mp4"))
            .await?;
        let converted = decode_video(&format!("{}/{index}.mp4", directory.display())).await?;
        assert!(video.frame_hashes == converted.frame_hashes, "{playlist}");

        let attach = format!("const hls = new Hls(); hls.loadSource('{page_url}'); hls.attachMedia(video)");
        let report = browser.evaluate_expression(&format!("playVideo(video => {{ {attach} }})")).await?;
        assert!(report["endTime"].as_f64().unwrap() >= f64::from(HLS_DURATION_S) - 0.1, "{playlist}: {report}");
    }
    Ok(())
}
