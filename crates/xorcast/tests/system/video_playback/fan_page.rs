//! The example page in Chromium.

use std::time::Instant;

use super::*;

const TITLE: &str = "<b>Goal</b> & 進球";
const CLIP_BYTES: u64 = 3_000_000;

async fn publish_video(directory: &Path, clip_id: &str, seed: usize) -> Result<()> {
    let [original, low] = ["mp4", "low.mp4"].map(|extension| format!("videos/{clip_id}.{extension}"));
    encode_video(directory, &original, seed, CLIP_BYTES, DURATION_S, "").await?;
    encode_video(directory, &low, seed, CLIP_BYTES / 16, DURATION_S, "").await?;
    run_program(directory, "ffmpeg", &format!("-i {original} -frames:v 1 videos/{clip_id}.jpg")).await?;
    let mut command = Command::new(XORCAST);
    command.args(["clip", "publish", &original, "--weight", "1", "--title", TITLE, "--low-rendition", &low]);
    let output = command.args(["--poster", &format!("videos/{clip_id}.jpg")]).current_dir(directory).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn wait_for_condition(browser: &Browser, condition: &str) -> Result<()> {
    let script =
        format!("(async () => {{ while (!({condition})) await new Promise(resolve => setTimeout(resolve, 5)) }})()");
    browser.evaluate_expression(&script).await.with_context(|| condition.to_owned()).map(drop)
}

async fn wait_for_posters(browser: &Browser, poster_count: usize) -> Result<()> {
    wait_for_condition(
        browser,
        &format!("[...document.images].filter(image => image.naturalWidth).length == {poster_count}"),
    )
    .await
}

/// Returns the status line once the clip plays or has failed.
async fn tap_clip(browser: &Browser, clip_id: &str) -> Result<String> {
    let status = "document.getElementById('status').textContent";
    let previous_status = browser.evaluate_expression(status).await?;
    browser.tap_element(&format!("[data-clip-id={clip_id}]")).await?;
    wait_for_condition(browser, &format!("!{status}.endsWith('requested') && {status} != {previous_status}")).await?;
    Ok(browser.evaluate_expression(status).await?.as_str().context("no status")?.to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn page_lists_plays_seeks_shows_a_highlight_and_falls_back_to_the_low_rendition() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cell = Cell { clip_bytes: CLIP_BYTES, stored_share: 0.5, video_count: 2, load_clip_count: 4, backlog_s: 8.0 };
    let cluster = cell.start_cluster().await?;
    let directory = cluster.get_directory();
    tokio::try_join!(publish_video(directory, "goal", 0), publish_video(directory, "save", 1))?;
    std::fs::create_dir(directory.join("clips"))?;
    let (mut peers, phones) = cell.place_clips(&cluster, 1).await?;
    let (page, browser) = (FanPage::start(&phones[0]).await?, Browser::start(400).await?);

    apply_load(&mut peers, 0..cell.load_clip_count).await?;
    let opened_at = Instant::now();
    browser.open_url(&page.url).await?;
    wait_for_posters(&browser, 2).await?;
    println!("the feed had its posters after {:.2?}", opened_at.elapsed());
    let status = tap_clip(&browser, "goal").await?;
    println!("{status}");
    assert!(status.starts_with(&format!("{TITLE}: started in ")) && status.ends_with("original rendition"), "{status}");
    browser.evaluate_expression("(window.video = document.querySelector('video')).currentTime = 40").await?;
    wait_for_condition(&browser, "!video.seeking && video.currentTime > 40.5").await?;
    wait_for_condition(&browser, "document.getElementById('sources').textContent.includes('from XORs')").await?;

    publish_video(directory, "highlight", 2).await?;
    wait_for_posters(&browser, 3).await?;

    // No cache holds the highlight, and the origin can serve only the low rendition in time.
    let status = tap_clip(&browser, "highlight").await?;
    println!("{status}");
    assert!(status.ends_with("low rendition"), "{status}");
    let result = phones[0].request_clip("highlight").wait_for_acceptance().await;
    assert!(matches!(result, Err(xorcast_phone::RequestError::Refused { .. })), "{result:?}");
    Ok(())
}
