//! The dashboard of a cluster of real processes, in headless Chromium.

use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use xorcast_api::DASHBOARD_PATH;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, NodeId, PhoneOptions, wait_until};
use xorcast_net::{Claims, Scope, ServerRole, Token, build_https_client, build_loopback_client};
use xorcast_proto::{PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(90);

async fn start_cluster() -> Result<LocalCluster> {
    let venue = VenueParameters { cell_count: 3, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await
}

/// Returns the document as Chromium has parsed it. Fails on any console message, such as a blocked resource.
async fn load_in_browser(url: &str) -> Result<String> {
    let profile_directory = tempfile::tempdir()?;
    let mut command = Command::new("chromium");
    command.args([
        "--headless",
        "--dump-dom",
        "--enable-logging=stderr",
        "--no-proxy-server",
        "--disable-background-networking",
    ]);
    command.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    command.arg(format!("--user-data-dir={}", profile_directory.path().display()));
    // Chromium's sandbox does not support the root user.
    command.args((profile_directory.path().metadata()?.uid() == 0).then_some("--no-sandbox"));
    let output = tokio::time::timeout(TIMEOUT, command.arg(url).kill_on_drop(true).output()).await?;
    let output = output.context("cannot run chromium; .ci/run installs it")?;
    let log = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() && !log.contains(":CONSOLE"), "chromium reported: {log}");
    Ok(String::from_utf8(output.stdout)?)
}

async fn wait_for_page(url: &str, expected_texts: &[&str]) -> Result<()> {
    wait_until("the dashboard", TIMEOUT, async || {
        let document = load_in_browser(url).await?;
        let missing_text = expected_texts.iter().find(|text| !document.contains(*text));
        ensure!(missing_text.is_none(), "the page lacks {missing_text:?}: {document}");
        Ok(true)
    })
    .await
}

#[tokio::test]
async fn browser_shows_a_served_request_and_survives_failed_replicas() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster().await?;
    let clip = ClipContent { clip_id: "goal".to_owned(), content: vec![7; 200_000].into(), forecast_weight: 1.0 };
    cluster.operator.publish_clips([clip]).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PhoneId(1), 30_000_000)).await?;
    phone.wait_for_fill().await?;
    cluster.operator.start_match().await?;
    phone.request_clip("goal").await?;

    let mut command = Command::new(XORCAST);
    command.args(["dashboard", "--config"]).arg(cluster.get_config_path());
    let mut proxy = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line = BufReader::new(proxy.stdout.take().unwrap()).lines().next_line().await?.context("no output")?;
    let url = line.split(' ').find(|word| word.starts_with("http://")).context("no URL")?;
    assert_eq!(build_loopback_client().get(format!("{url}0")).send().await?.status(), 404);

    let served_texts = ["1 of 1 requests", "Cell 0: 100.0% served", "20 s deadline", "cap: 200 Mbit/s", "phase: live"];
    wait_for_page(url, &[&served_texts[..], &["100.0% of 1<progress", "serves under the cap", "leader ·"]].concat())
        .await?;

    // Cell 0's counters are on replica 0, so the others must have sampled them before it fails.
    let last_replica_url = cluster.setup.config.coordinators[2].api_address.format_url(DASHBOARD_PATH);
    let client = build_https_client(
        &cluster.setup.config,
        ServerRole::Coordinator,
        Some(&issue_token(&cluster, Scope::Viewer)),
    )?;
    wait_until("a sample", TIMEOUT, async || {
        Ok(client.get(&last_replica_url).send().await?.text().await?.contains(served_texts[0]))
    })
    .await?;
    cluster.kill_node(NodeId::Coordinator(0)).await;
    cluster.kill_node(NodeId::Coordinator(1)).await;
    wait_for_page(url, &["Replica 0</th><td>unreachable", "served by replica 2", served_texts[0]]).await?;

    cluster.kill_node(NodeId::Coordinator(2)).await;
    wait_for_page(url, &["no coordinator replica answered", "http-equiv=\"refresh\""]).await
}

fn issue_token(cluster: &LocalCluster, scope: Scope) -> Token {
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
