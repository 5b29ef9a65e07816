//! The dashboard of a cluster of real processes, in headless Chromium.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use xorcast_api::{DASHBOARD_PATH, Phase};
use xorcast_config::ServerRole;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, NodeId, PhoneOptions, PhoneProcess, ProcessKind};
use xorcast_net::{Claims, Scope, Token, build_https_client, build_loopback_client};
use xorcast_proto::{PhoneId, VenueParameters};

use crate::browser::Browser;
use crate::{XORCAST, acquire_cluster_permit};

pub const PHONE_WIDTH: u32 = 360;
const MARKUP_ID: &str = "<b>save & \"rebound\"";

async fn start_cluster() -> Result<LocalCluster> {
    let venue = VenueParameters { cell_count: 3, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await
}

pub fn create_clip(clip_id: &str) -> ClipContent {
    ClipContent {
        clip_id: clip_id.to_owned(),
        content: clip_id.bytes().cycle().take(200_000).collect::<Vec<_>>().into(),
        forecast_weight: 1.0,
    }
}

/// Starts a cluster with two clips and one filled phone, and opens its dashboard through `xorcast dashboard`.
pub async fn open_dashboard() -> Result<(LocalCluster, PhoneProcess, Child, Browser)> {
    let cluster = start_cluster().await?;
    cluster.operator.publish_clips(["goal", MARKUP_ID].map(create_clip)).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PhoneId(1), 30_000_000)).await?;
    phone.wait_for_fill().await?;

    let mut command = Command::new(XORCAST);
    command.args(["dashboard", "--config"]).arg(cluster.get_config_path());
    let mut proxy = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line = BufReader::new(proxy.stdout.take().unwrap()).lines().next_line().await?.context("no output")?;
    let url = line.split(' ').find(|word| word.starts_with("http://")).context("no URL")?;
    assert_eq!(build_loopback_client().get(format!("{url}0")).send().await?.status(), 404);
    let browser = Browser::start(PHONE_WIDTH).await?;
    browser.open_url(url).await?;
    Ok((cluster, phone, proxy, browser))
}

#[tokio::test]
async fn tables_show_the_worst_first_and_their_details_survive_updates() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, mut phone, _proxy, browser) = open_dashboard().await?;
    browser
        .wait_for_texts(&[
            "No cell is ready",
            "xorcast readiness",
            "Cells ready",
            "0 of 3",
            "1 of 1 enrolled",
            "Cell 0",
            "Played",
        ])
        .await?;

    cluster.operator.start_match().await?;
    phone.request_clip("goal").await?;
    cluster.operator.api.set_phase(Phase::Closed).await?;
    phone.request_clip(MARKUP_ID).await?;
    let figures = ["Played", "50.0%", "1 of 2 requests", "Startup p50", " s", "Origin load", "of the 200 Mbit/s cap"];
    let cells = ["Cells, worst first", "Cell 0", "closed", "Cell 1"];
    let tables =
        [&cells[..], &["Most requested", MARKUP_ID, "closed", "goal", "Most refused", MARKUP_ID, "closed"]].concat();
    let alert = ["Refused in this match: 50.0%", "the match is closed", "xorcast phase live"];
    browser
        .wait_for_texts(
            &[&alert[..], &figures, &tables, &["20 s deadline", "leader ·", "serves under the cap"]].concat(),
        )
        .await?;
    let text = browser.read_text().await?;
    assert!(!text.contains("Cells ready") && !text.contains("Refused: "), "{text}");

    // The three links to the dashboard's pages precede the first row.
    browser.press_keys("\u{e004}\u{e004}\u{e004}\u{e004}\u{e007}").await?;
    let details = ["Cell 0", "Refused: the match is closed", "of 1 phones", "Cell 1"];
    browser.wait_for_texts(&details).await?;
    phone.request_clip("goal").await?;
    browser.wait_for_texts(&[&["1 of 3 requests"], &details[..]].concat()).await?;
    assert_eq!(browser.evaluate_expression("document.activeElement.innerText").await?, "Cell 0");

    browser.tap_element("#requested-clips summary").await?;
    let details = [&details[..], &["goal", "Expected share", MARKUP_ID]].concat();
    browser.wait_for_texts(&details).await?;
    let url = browser.evaluate_expression("location.href").await?;
    browser.open_url(url.as_str().unwrap()).await?;
    browser.wait_for_texts(&details).await?;

    let smallest_text = "Math.min(...[...document.querySelectorAll('svg text')]\
        .map(text => parseFloat(getComputedStyle(text).fontSize) * Math.hypot(text.getScreenCTM().a, text.getScreenCTM().b)))";
    assert!(browser.evaluate_expression(smallest_text).await?.as_f64().unwrap() >= 11.0);
    assert_eq!(browser.evaluate_expression("document.documentElement.scrollWidth").await?, PHONE_WIDTH);
    browser.check_console().await
}

#[tokio::test]
async fn failures_raise_alerts_with_remedies_and_totals_survive_them() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, mut phone, mut proxy, browser) = open_dashboard().await?;
    cluster.operator.start_match().await?;
    phone.request_clip("goal").await?;
    let totals = "1 of 1 requests";
    browser.wait_for_texts(&["updated ", "phase: live", "No alerts", totals]).await?;

    for node in [NodeId::Radio(0), NodeId::Origin(0), NodeId::Coordinator(0)] {
        cluster.kill_node(node).await;
    }
    browser.wait_for_texts(&["No phone has a radio link in cell 0", "xorcast radio", totals, "no radio"]).await?;
    browser.wait_for_texts(&["Replica 0 is down", "xorcast coordinator --index 0", totals]).await?;
    browser.wait_for_texts(&["Origin 0 is down", "xorcast origin --index 0", totals]).await?;
    browser.check_console().await?;

    cluster.kill_node(NodeId::Coordinator(1)).await;
    browser.wait_for_texts(&["served by replica 2", "has no majority", "Replica 1 is down", totals]).await?;
    assert!(!browser.read_text().await?.contains("out of date"));

    cluster.kill_node(NodeId::Coordinator(2)).await;
    browser.wait_for_texts(&["out of date. Last update", "no coordinator replica answered", totals]).await?;
    std::fs::remove_dir_all(cluster.get_data_directory(NodeId::Coordinator(0)))?;
    cluster.recover_node(NodeId::Coordinator(0)).await?;
    browser.wait_for_texts(&["out of date", "cannot vote: waiting for replica 1", "Start replica 1", totals]).await?;

    for kind in [ProcessKind::Coordinator, ProcessKind::Origin, ProcessKind::Radio] {
        cluster.recover_nodes(kind, false).await?;
    }
    browser.wait_for_texts(&["No alerts", totals]).await?;
    assert!(!browser.read_text().await?.contains("out of date"));

    proxy.kill().await?;
    browser.wait_for_texts(&["out of date", "The server does not answer", totals]).await
}

pub fn issue_token(cluster: &LocalCluster, scope: Scope) -> Token {
    Token::issue(Claims::new(scope, Duration::from_secs(3600)), &cluster.setup.coordinator.token_key)
}

#[tokio::test]
async fn basic_authentication_opens_only_the_dashboard_and_only_to_viewers() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster().await?;
    let client = build_https_client(&cluster.setup.config, ServerRole::Coordinator, None)?;
    let build_request = |path| client.get(cluster.setup.config.coordinators[0].api_address.format_url(path));
    let challenge = build_request(DASHBOARD_PATH).send().await?;
    assert_eq!(challenge.status(), 401);
    assert!(challenge.headers().get_all("www-authenticate").iter().any(|value| value.as_bytes().starts_with(b"Basic")));

    let [viewer, phone] = [Scope::Viewer, Scope::Phone(PhoneId(1))].map(|scope| issue_token(&cluster, scope));
    for (path, password, expected_status) in [
        (DASHBOARD_PATH, viewer.as_str(), 200),
        (DASHBOARD_PATH, phone.as_str(), 403),
        (DASHBOARD_PATH, "wrong", 401),
        ("/v1/status", viewer.as_str(), 401),
    ] {
        assert_eq!(build_request(path).basic_auth("any", Some(password)).send().await?.status(), expected_status);
    }
    Ok(())
}
