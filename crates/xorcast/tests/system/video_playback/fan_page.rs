//! The example page in Chromium.

use std::time::Instant;

use xorcast_harness::ProcessKind;

use super::*;

const TITLE: &str = "<b>Goal</b> & 進球";
const CLIP_BYTES: u64 = 3_000_000;
const VIDEO: &str = "document.querySelector('video')";
const STATUS: &str = "document.getElementById('status').textContent";

async fn publish_video(directory: &Path, clip_id: &str, seed: usize, size_bytes: u64) -> Result<()> {
    let [original, low] = ["mp4", "low.mp4"].map(|extension| format!("videos/{clip_id}.{extension}"));
    encode_video(directory, &original, seed, size_bytes, DURATION_S, "").await?;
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

/// Returns the status line once the clip plays.
async fn play_clip(browser: &Browser, clip_id: &str) -> Result<String> {
    browser.tap_element(&format!("[data-clip-id={clip_id}]")).await?;
    wait_for_condition(browser, &format!("{VIDEO}.currentTime > 0 && {STATUS}.startsWith('Started')")).await?;
    Ok(browser.evaluate_expression(STATUS).await?.as_str().context("no status")?.to_owned())
}

/// A venue whose origin alone serves a phone without a cache at `origin_mbit_s`.
async fn start_origin_venue(origin_mbit_s: f64) -> Result<(LocalCluster, Phone)> {
    let venue = VenueParameters {
        cell_count: 1,
        origin_mbit_s,
        tolerated_cell_outages: 0,
        tolerated_moving_share: 0.0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    let phone = Phone::start(cluster.build_app_options(PhoneId(1), 0)).await?;
    cluster.operator.start_match().await?;
    Ok((cluster, phone))
}

#[tokio::test(flavor = "multi_thread")]
async fn page_lists_plays_seeks_shows_a_highlight_and_falls_back_to_the_low_rendition() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cell = Cell { clip_bytes: CLIP_BYTES, stored_share: 0.5, video_count: 2, load_clip_count: 4, backlog_s: 8.0 };
    let cluster = cell.start_cluster().await?;
    let directory = cluster.get_directory();
    tokio::try_join!(publish_video(directory, "goal", 0, CLIP_BYTES), publish_video(directory, "save", 1, CLIP_BYTES))?;
    std::fs::create_dir(directory.join("clips"))?;
    let (mut peers, phones) = cell.place_clips(&cluster, 1).await?;
    let (page, browser) = (FanPage::start(&phones[0]).await?, Browser::start(400).await?);

    apply_load(&mut peers, 0..cell.load_clip_count).await?;
    let opened_at = Instant::now();
    browser.open_url(&page.url).await?;
    wait_for_posters(&browser, 2).await?;
    println!("the feed had its posters after {:.2?}", opened_at.elapsed());
    let status = play_clip(&browser, "goal").await?;
    println!("{status}");
    assert!(status.ends_with("original quality"), "{status}");
    assert_eq!(browser.evaluate_expression("document.getElementById('title').textContent").await?, TITLE);
    browser.evaluate_expression("(window.video = document.querySelector('video')).currentTime = 40").await?;
    wait_for_condition(&browser, "!video.seeking && video.currentTime > 40.5").await?;
    wait_for_condition(&browser, "document.getElementById('sources').textContent.includes('from XORs')").await?;

    publish_video(directory, "highlight", 2, 4 * CLIP_BYTES).await?;
    wait_for_posters(&browser, 3).await?;

    // No cache holds the highlight, and the origin can serve only the low rendition in time.
    let status = play_clip(&browser, "highlight").await?;
    println!("{status}");
    assert!(status.ends_with("low quality"), "{status}");
    let result = phones[0].request_clip("highlight").wait_for_acceptance().await;
    assert!(matches!(result, Err(xorcast_phone::RequestError::Refused { .. })), "{result:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn https_page_plays_eight_pinned_streams_and_its_feed_follows_the_catalog() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, phone) = start_origin_venue(200.0).await?;
    let directory = cluster.get_directory();
    for index in 0..9 {
        encode_video(directory, &format!("clips/clip-{index}.mp4"), index, 50_000, 4, "").await?;
    }
    let posters = "-i clips/clip-0.mp4 -frames:v 1 clips/clip-8.png -frames:v 1 -s 32x18 other.png";
    run_program(directory, "ffmpeg", posters).await?;
    run_program(directory, XORCAST, "clip publish clips --poster clips --no-generate").await?;
    let page = FanPage::start_https(&phone, &cluster.setup.radio.tls).await?;
    let browser = Browser::start_with_size(320, 568).await?;
    browser.open_url(&page.url).await?;
    wait_for_posters(&browser, 1).await?;

    let open_streams = format!(
        "(async () => {{
          window.streams = [];
          for (let index = 0; index < 8; index++) {{
            const reader = (await fetch('{}/streams/clip-' + index)).body.getReader();
            const line = new TextDecoder().decode((await reader.read()).value).split('\\n')[0];
            streams.push({{ reader, url: JSON.parse(line).url }});
          }}
        }})()",
        phone.get_gateway_url()
    );
    browser.evaluate_expression(&open_streams).await?;
    play_clip(&browser, "clip-8").await?;
    run_program(directory, XORCAST, "clip take-down clip-0").await?;
    wait_for_condition(&browser, "!document.querySelector('[data-clip-id=clip-0]')").await?;
    let load_videos = "Promise.all(streams.map(({ url }) => new Promise((oncanplay, onerror) => \
        Object.assign(document.createElement('video'), { oncanplay, onerror, preload: 'auto', src: url })))).then(() => 0)";
    browser.evaluate_expression(load_videos).await?;

    // Each card that the keyboard reaches is completely visible below the player.
    let player_bottom = "document.getElementById('player').getBoundingClientRect().bottom";
    assert!(browser.evaluate_expression(player_bottom).await?.as_f64().unwrap() < 0.42 * 568.0);
    for _ in 0..7 {
        browser.press_keys("\u{e004}").await?;
        let bounds = "document.activeElement.getBoundingClientRect()";
        wait_for_condition(&browser, &format!("{bounds}.top >= {player_bottom} && {bounds}.bottom <= 569")).await?;
    }
    let describe_focus = "[document.activeElement.dataset.clipId, document.activeElement.getBoundingClientRect().top]";
    let focus = browser.evaluate_expression(describe_focus).await?;
    assert_eq!(focus[0], "clip-1");
    run_program(directory, XORCAST, "clip publish clips/clip-0.mp4 --id z-highlight --no-generate").await?;
    wait_for_condition(&browser, "document.querySelector('#feed button').textContent.startsWith('Newz-highlight')")
        .await?;
    assert_eq!(browser.evaluate_expression(describe_focus).await?, focus);
    browser.tap_element("#show-new").await?;
    wait_for_condition(&browser, "document.getElementById('show-new').hidden").await?;
    run_program(directory, XORCAST, "clip update clip-8 --poster other.png").await?;
    wait_for_condition(&browser, "document.images[0].naturalWidth == 32").await
}

#[tokio::test(flavor = "multi_thread")]
async fn page_explains_each_failure_and_recovers_by_itself() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, phone) = start_origin_venue(2.0).await?;
    let directory = &cluster.get_directory().to_owned();
    encode_video(directory, "clips/goal.mp4", 0, 1_500_000, 8, "").await?;
    encode_video(directory, "clips/save.mp4", 1, 100_000, 8, "").await?;
    run_program(directory, "ffmpeg", "-i clips/save.mp4 -t 1 -c:v mpeg2video clips/unsupported.mp4").await?;
    run_program(directory, XORCAST, "clip publish clips --no-generate").await?;
    let page = FanPage::start(&phone).await?;
    let browser = open_page(&page).await?;
    browser.wait_for_texts(&["unsupported"]).await?;
    browser.tap_element("[data-clip-id=unsupported]").await?;
    browser.wait_for_texts(&["This phone cannot play this clip."]).await?;

    // The servers stop during a download, and then before a request.
    let servers = [ProcessKind::Origin, ProcessKind::Coordinator].map(|kind| cluster.list_nodes(kind)).concat();
    play_clip(&browser, "goal").await?;
    servers.iter().for_each(|&server| cluster.pause_node(server));
    browser.wait_for_texts(&["The network is slow."]).await?;
    browser.tap_element("[data-clip-id=save]").await?;
    browser.wait_for_texts(&["The stadium's network does not answer. Trying again"]).await?;
    for server in servers {
        cluster.recover_node(server).await?;
    }
    browser.wait_for_texts(&["save", "Started in"]).await?;

    run_program(directory, XORCAST, "phase closed").await?;
    browser.tap_element("[data-clip-id=goal]").await?;
    browser.wait_for_texts(&["The match is over"]).await?;
    phone.stop().await?;
    browser.tap_element("[data-clip-id=save]").await?;
    browser.wait_for_texts(&["The connection was lost. Trying again", "The clips cannot be updated."]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn page_changes_the_consent_and_shows_takedowns_and_a_closed_venue() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, phone) = start_origin_venue(200.0).await?;
    let directory = cluster.get_directory();
    for (seed, name) in ["goal", "save", "foul"].into_iter().enumerate() {
        encode_video(directory, &format!("clips/{name}.mp4"), seed, 100_000, 8, "").await?;
    }
    run_program(directory, XORCAST, "clip publish clips --no-generate").await?;
    run_program(directory, XORCAST, "clip update save --title <i>Save</i>").await?;
    let post_consent = async |query: &str| {
        let url = format!("{}/consent?{query}", phone.get_gateway_url());
        anyhow::Ok(xorcast_net::build_loopback_client().post(url).send().await?.status())
    };
    assert_eq!(post_consent("has_consent=true").await?, 403);
    let page = FanPage::start(&phone).await?;
    assert_eq!(post_consent("has_consent=yes").await?, 400);
    let browser = open_page(&page).await?;
    browser.wait_for_texts(&["<i>Save</i>", "Off · 0 kB uploaded"]).await?;
    for (has_consent, expected_text) in [(true, "On · 0 kB"), (false, "Off · 0 kB")] {
        browser.tap_element("#sharing-switch").await?;
        browser.wait_for_texts(&[expected_text]).await?;
        assert_eq!(phone.get_status().has_consent, has_consent);
    }
    phone.set_consent(true).await?;
    wait_for_condition(&browser, "document.getElementById('sharing-switch').checked").await?;

    play_clip(&browser, "goal").await?;
    // The notice disappears by itself, so the page keeps its text for the test.
    let record_notice = "new MutationObserver(([change]) => window.notice ??= change.addedNodes[0].data)\
        .observe(document.getElementById('removal'), { childList: true })";
    browser.evaluate_expression(record_notice).await?;
    run_program(directory, XORCAST, "clip take-down goal save").await?;
    browser.wait_for_texts(&["goal", "This clip has been taken down.", "foul"]).await?;
    assert_eq!(browser.evaluate_expression(&format!("{VIDEO}.hasAttribute('src')")).await?, false);
    wait_for_condition(&browser, "window.notice == '“<i>Save</i>” has been taken down.'").await?;

    run_program(directory, XORCAST, "phase closed").await?;
    browser.wait_for_texts(&["The stadium is closed."]).await?;
    run_program(directory, XORCAST, "phase live").await?;
    wait_for_condition(&browser, "document.getElementById('closed').hidden").await
}

#[tokio::test(flavor = "multi_thread")]
async fn next_button_plays_each_container_to_its_end() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, phone) = start_origin_venue(200.0).await?;
    let directory = cluster.get_directory();
    for (seed, name) in ["a.mkv", "b.ts", "c/index.m3u8"].into_iter().enumerate() {
        encode_video(directory, &format!("clips/{name}"), seed, 200_000, 2, "").await?;
    }
    run_program(directory, XORCAST, "clip publish clips --no-generate").await?;
    let page = FanPage::start(&phone).await?;
    let browser = open_page(&page).await?;
    wait_for_condition(&browser, "document.querySelectorAll('#feed button').length == 3").await?;
    for (selector, clip_id) in [("#feed button", "c"), ("#next", "b"), ("#next", "a")] {
        browser.tap_element(selector).await?;
        browser.wait_for_texts(&[&format!("{clip_id}\n"), "Started in"]).await?;
        wait_for_condition(&browser, &format!("{VIDEO}.ended && {VIDEO}.currentTime > 1.8")).await?;
        assert_eq!(browser.evaluate_expression("document.getElementById('title').textContent").await?, clip_id);
    }
    browser.check_console().await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark that needs idle cores: a fan watches a feed in a loaded cell for two minutes"]
async fn feed_plays_without_a_stall() -> Result<()> {
    let watch_times_s = [3, 12, 2, DURATION_S - 1, 5, 25];
    let video_count = watch_times_s.len();
    let cell = Cell { clip_bytes: CLIP_BYTES, stored_share: 0.3, video_count, load_clip_count: 12, backlog_s: 20.0 };
    let cluster = cell.start_cluster().await?;
    for index in 0..video_count {
        publish_video(cluster.get_directory(), &format!("video-{index}"), index, CLIP_BYTES).await?;
    }
    std::fs::create_dir(cluster.get_directory().join("clips"))?;
    let (mut peers, phones) = cell.place_clips(&cluster, 1).await?;
    let page = FanPage::start(&phones[0]).await?;
    let browser = open_page(&page).await?;
    wait_for_condition(&browser, "document.querySelector('[data-clip-id=video-0]')").await?;
    let count_stalls = format!(
        "(window.video = {VIDEO}, window.stallCount = 0, video.onwaiting = () => stallCount += video.currentTime > 0, 0)"
    );
    browser.evaluate_expression(&count_stalls).await?;
    for (index, watch_time_s) in watch_times_s.into_iter().enumerate() {
        apply_load(&mut peers, 2 * index..2 * index + 2).await?;
        browser.evaluate_expression(&format!("document.querySelector('[data-clip-id=video-{index}]').click()")).await?;
        wait_for_condition(&browser, &format!("video.currentTime > 0.5 && {STATUS}.startsWith('Started')")).await?;
        println!("{}", browser.evaluate_expression(STATUS).await?);
        if index == video_count - 1 {
            browser.evaluate_expression("video.pause()").await?;
            tokio::time::sleep(Duration::from_secs(8)).await;
            browser.evaluate_expression("video.play()").await?;
        }
        for time_s in 1..=watch_time_s {
            wait_for_condition(&browser, &format!("video.currentTime >= {time_s}")).await?;
        }
        println!("{}", browser.evaluate_expression("document.getElementById('sources').textContent").await?);
    }
    assert_eq!(browser.evaluate_expression("stallCount").await?, 0);
    browser.check_console().await
}
