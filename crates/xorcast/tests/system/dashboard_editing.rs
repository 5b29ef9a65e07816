//! The dashboard's editor page and its page of matches, in headless Chromium.

use anyhow::{Result, ensure};
use reqwest::Method;
use tokio::process::Command;
use xorcast_api::{DASHBOARD_PATH, Phase};
use xorcast_config::ServerRole;
use xorcast_harness::{NodeId, ProcessKind};
use xorcast_net::{Scope, build_https_client, build_loopback_client};

use crate::acquire_cluster_permit;
use crate::browser::Browser;
use crate::dashboard::{PHONE_WIDTH, issue_token, open_dashboard};

const TITLE: &str = "<img src=x> 1:0 & 進球";
const CLIP_ID: &str = "a/b %2F?#";
const ENTER_KEY: &str = "\u{e007}";

/// Presses the button that `selector` names, and confirms the question.
async fn confirm_action(browser: &Browser, selector: &str, question: &str) -> Result<()> {
    browser.click_element(selector).await?;
    browser.wait_for_texts(&[question]).await?;
    browser.click_element("#confirm").await
}

#[tokio::test]
async fn staff_edit_clips_and_the_phase_and_compare_matches() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, mut phone, _proxy, browser) = open_dashboard().await?;
    let (api, video_path) = (cluster.operator.api.clone(), cluster.get_directory().join("header.mp4"));
    let arguments = "-v error -f lavfi -i testsrc2=duration=2:size=160x90 -pix_fmt yuv420p -movflags +faststart";
    ensure!(Command::new("ffmpeg").args(arguments.split(' ')).arg(&video_path).status().await?.success());
    let (video, truncated_path) = (std::fs::read(&video_path)?, video_path.with_file_name("truncated.mp4"));
    std::fs::write(&truncated_path, &video[..video.len() / 2])?;
    let [viewer, editor, operator] =
        [Scope::Viewer, Scope::Editor, Scope::Operator].map(|scope| issue_token(&cluster, scope).as_str().to_owned());
    let proxy_url = browser.evaluate_expression("location.href").await?.as_str().unwrap().to_owned();
    let replica_url = cluster.setup.config.coordinators[1].api_address.format_url(DASHBOARD_PATH);

    // Another site can make a browser send cached Basic credentials, or a preflight. The proxy holds an operator's token.
    let https_client = build_https_client(&cluster.setup.config, ServerRole::Coordinator, None)?;
    for (client, url) in [(build_loopback_client(), &proxy_url), (https_client, &replica_url)] {
        let build_request = |method| client.request(method, format!("{url}/api/phase")).json("closed");
        assert_eq!(build_request(Method::PUT).basic_auth("any", Some(&operator)).send().await?.status(), 401);
        assert_eq!(build_request(Method::PUT).bearer_auth(&editor).send().await?.status(), 403);
        let preflight = build_request(Method::OPTIONS).header("origin", "https://other.example").send().await?;
        assert!(!preflight.status().is_success() && !preflight.headers().contains_key("access-control-allow-origin"));
        assert_eq!(client.get(url).bearer_auth(&viewer).send().await?.headers()["x-frame-options"], "DENY");
    }
    assert_eq!(api.get_status().await?.phase, Phase::Placement);

    browser.click_element("nav a[href$=edit]").await?;
    browser.enter_text("#token", &format!("{viewer}{ENTER_KEY}")).await?;
    browser.wait_for_texts(&["Cannot sign in", "expected an editor or operator token"]).await?;
    browser.enter_text("#token", &format!("{editor}{ENTER_KEY}")).await?;
    browser.wait_for_texts(&["needs an operator token", "goal", "2 of 2 clips"]).await?;
    browser.enter_text("#file", truncated_path.to_str().unwrap()).await?;
    browser.enter_text("[name=title]", &format!("{TITLE}{ENTER_KEY}")).await?;
    browser.wait_for_texts(&["Cannot publish “truncated.mp4”", "is truncated"]).await?;
    browser.enter_text("#file", video_path.to_str().unwrap()).await?;
    browser.enter_text("#clip-id", &format!("{CLIP_ID}{ENTER_KEY}")).await?;
    browser.wait_for_texts(&[&format!("Published “{TITLE}” as version 1"), TITLE, CLIP_ID, "3 of 3 clips"]).await?;
    let clip = api.list_clips().await?.into_iter().find(|clip| clip.clip_id == CLIP_ID).unwrap();
    assert_eq!((clip.title.as_deref(), clip.size_bytes, clip.duration_s), (Some(TITLE), video.len() as u64, Some(2.0)));
    assert_eq!(browser.evaluate_expression("document.documentElement.scrollWidth").await?, PHONE_WIDTH);

    browser.open_url(&format!("{}?view=edit", replica_url.replace("://", &format!("://any:{viewer}@")))).await?;
    browser.enter_text("#token", &format!("{operator}{ENTER_KEY}")).await?;
    browser.wait_for_texts(&["3 of 3 clips"]).await?;
    browser.enter_text("#file", video_path.to_str().unwrap()).await?;
    browser.click_element("#publication button").await?;
    browser.wait_for_texts(&["Published “header”", "4 of 4 clips"]).await?;
    confirm_action(&browser, ".take-down", "Take down “header”?").await?;
    browser.wait_for_texts(&["Took down “header”", "3 of 3 clips"]).await?;
    browser.enter_text("#filter", "GOAL").await?;
    browser.click_element(".retitle").await?;
    browser.enter_text("#answer", &format!("<b>Winner</b>{ENTER_KEY}")).await?;
    browser.wait_for_texts(&["Retitled “goal”", "<b>Winner</b>\ngoal"]).await?;
    confirm_action(&browser, "[value=live]", "Change the phase to live?").await?;
    browser.wait_for_texts(&["The phase is live"]).await?;

    cluster.operator.start_match().await?;
    phone.request_clip("goal").await?;
    browser.open_url(&proxy_url).await?;
    browser.wait_for_texts(&["1 of 1 requests", "Most requested clips", "<b>Winner</b>"]).await?;
    for phase in [Phase::Placement, Phase::Live, Phase::Closed] {
        api.set_phase(phase).await?;
    }
    phone.request_clip("goal").await?;
    browser.wait_for_texts(&["Refused in this match"]).await?;
    let figures = api.list_match_figures().await?;
    for index in 0..3 {
        cluster.kill_node(NodeId::Coordinator(index)).await;
    }
    cluster.recover_nodes(ProcessKind::Coordinator, false).await?;
    assert_eq!(api.list_match_figures().await?, figures);
    browser.open_url(&format!("{proxy_url}?view=matches")).await?;
    let comparison =
        ["Match 2, compared with match 1", "Played\t0.0%\t100.0%\t−100.0 pt", "of match 1", "<b>Winner</b>"];
    browser.wait_for_texts(&comparison).await?;
    assert_eq!(browser.evaluate_expression("document.documentElement.scrollWidth").await?, PHONE_WIDTH);
    Ok(())
}
