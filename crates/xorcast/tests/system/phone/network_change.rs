//! A phone process whose interface is replaced during a download. Requires iproute2.

#[path = "../../../../xorcast-radio/tests/radio/isolation.rs"]
pub mod isolation;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::ensure;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use xorcast_config::{CONFIG_FILE, ClusterConfig};
use xorcast_harness::wait_until;
use xorcast_net::ConfigFile;
use xorcast_phone::console::Event;

use super::*;

const MULTICAST_OPTION: &str = "--multicast-group 239.255.0.1:7500";

/// A network namespace. Dropping it removes its interfaces.
struct Host {
    namespace: String,
    directory: PathBuf,
}

impl Host {
    async fn create(name: &str, directory: &Path) -> Result<Self> {
        let host = Self { namespace: format!("xorcast-{}-{name}", std::process::id()), directory: directory.into() };
        ensure!(Command::new("ip").args(["netns", "add", &host.namespace]).status().await?.success());
        host.run_script("ip link set lo up").await?;
        Ok(host)
    }

    /// In `script`, `$0` is the `xorcast` executable.
    fn build_command(&self, script: &str) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.namespace, "sh", "-ec", script, XORCAST]);
        command.current_dir(&self.directory).env("no_proxy", "*").kill_on_drop(true);
        command
    }

    async fn run_script(&self, script: &str) -> Result<Vec<u8>> {
        let output = self.build_command(script).output().await?;
        ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    /// Connects the host to the venue's bridge as `192.0.2.{number}`.
    async fn add_interface(&self, venue: &Host, number: u8) -> Result<()> {
        let link = format!("port{number} up master bridge0 type veth peer name wlan{number} netns {}", self.namespace);
        venue.run_script(&format!("ip link add {link}")).await?;
        let address = format!("ip address add 192.0.2.{number}/24 dev wlan{number}; ip link set wlan{number} up");
        self.run_script(&format!("{address}; ip route add default dev wlan{number}")).await.map(drop)
    }

    async fn start_phone(&self, id: u8, options: &str) -> Result<Phone> {
        let script = format!("exec $0 phone --log error --token-file {id}.token --data-directory {id} {options}");
        let mut process = self.build_command(&script).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let lines = BufReader::new(process.stdout.take().context("no pipe")?).lines();
        Ok(Phone { process, lines })
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        _ = std::process::Command::new("ip").args(["netns", "delete", &self.namespace]).status();
    }
}

struct Phone {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Phone {
    async fn wait_for_event(&mut self, is_expected: impl Fn(&Event) -> bool) -> Result<Event> {
        loop {
            let line = tokio::time::timeout(TIMEOUT, self.lines.next_line()).await??.context("the phone has exited")?;
            let event = serde_json::from_str(&line)?;
            if is_expected(&event) {
                return Ok(event);
            }
            ensure!(!matches!(event, Event::Refused { .. } | Event::Failed { .. } | Event::Completed { .. }), "{line}");
        }
    }
}

#[tokio::test]
async fn download_survives_a_change_of_interface() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    if isolation::run_in_namespaces() {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let (venue, device) =
        (Host::create("venue", directory.path()).await?, Host::create("device", directory.path()).await?);
    venue.run_script("ip link add bridge0 up address 02:00:00:00:00:01 type bridge mcast_snooping 0").await?;
    venue.run_script("ip address add 192.0.2.1/24 dev bridge0; ip route add default dev bridge0").await?;
    let hosts = "--coordinators 192.0.2.1 --origins 192.0.2.1";
    venue
        .run_script(&format!("$0 init --cells 1 --phones-per-cell 2 --typical-clip-bytes {CLIP_BYTES} {hosts}"))
        .await?;
    let config_path = directory.path().join(CONFIG_FILE);
    let mut config = ClusterConfig::load(&config_path)?;
    (config.venue.bus_mbit_s, config.venue.origin_mbit_s) = (7.0, 7.0);
    config.save(&config_path)?;
    let start_server = |kind| venue.build_command(&format!("exec $0 {kind} --index 0 --log error")).spawn();
    let _servers = [start_server("coordinator")?, start_server("origin")?];
    let content = generate_clip("goal", 0).content;
    std::fs::write(directory.path().join("goal"), &content)?;
    wait_until("the publication", TIMEOUT, async || venue.run_script("$0 clip publish goal").await.map(|_| true))
        .await?;
    venue.run_script("for id in 1 2 4; do $0 token issue phone --phone-id $id > $id.token; done").await?;
    let mut sharer = venue.start_phone(1, &format!("--consent true {MULTICAST_OPTION}")).await?;
    sharer
        .wait_for_event(|event| matches!(event, Event::FillProgress { is_complete: true, stored_bytes: 1.., .. }))
        .await?;
    venue.run_script("$0 phase live").await?;

    for (number, has_radio) in [(2, true), (4, false)] {
        let options = format!("--quota-bytes 0 {}", if has_radio { MULTICAST_OPTION } else { "--no-radio" });
        let mut phone = device.start_phone(number, &options).await?;
        phone.wait_for_event(|event| matches!(event, Event::Ready { .. })).await?;
        device.add_interface(&venue, number).await?;
        phone.wait_for_event(|event| *event == Event::Connectivity { replica_count: 1, has_radio }).await?;
        // The planner must have heard of the phone and the phase.
        tokio::time::sleep(Duration::from_secs(1)).await;

        let (requested_at, command) = (Instant::now(), r#"{"command": "request", "tag": 1, "clip_id": "goal"}"#);
        phone.process.stdin.as_mut().context("no pipe")?.write_all(format!("{command}\n").as_bytes()).await?;
        phone.wait_for_event(|event| matches!(event, Event::Accepted { .. })).await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        device.run_script(&format!("ip link delete wlan{number}")).await?;
        if has_radio {
            phone.wait_for_event(|event| matches!(event, Event::Connectivity { has_radio: false, .. })).await?;
        }
        device.add_interface(&venue, number + 1).await?;
        let event = phone.wait_for_event(|event| matches!(event, Event::Completed { .. })).await?;
        println!("has_radio {has_radio}: after {:.2?}, {event:?}", requested_at.elapsed());
        let Event::Completed { url, sources, .. } = event else { unreachable!() };
        assert!(requested_at.elapsed() < config.venue.get_deadline());
        assert_eq!(sources.plain > CLIP_BYTES as u64 / 4, has_radio, "{sources:?}");
        assert!(device.run_script(&format!("curl --fail --silent {url}")).await? == content);
        device.run_script(&format!("ip link delete wlan{}", number + 1)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn each_change_of_the_route_is_found_without_an_open_request() -> Result<()> {
    const CHANGE_COUNT: u32 = 8;
    if isolation::run_in_namespaces() {
        return Ok(());
    }
    let set_source_address = async |number: u32| {
        let route = format!("ip route replace 192.0.2.1 dev lo src 198.51.100.{number}");
        let script = format!("ip link set lo up; ip address add 198.51.100.{number}/32 dev lo; {route}");
        ensure!(Command::new("sh").args(["-ec", &script]).status().await?.success());
        Ok(())
    };
    set_source_address(100).await?;
    let (server, changes) = ("192.0.2.1:7400".parse::<std::net::SocketAddr>()?.into(), tokio::sync::Notify::new());
    let change_routes = async {
        let mut total_delay = Duration::ZERO;
        // The monitor must have read the first route.
        tokio::time::sleep(Duration::from_millis(100)).await;
        for number in 1..=CHANGE_COUNT {
            set_source_address(number).await?;
            let changed_at = Instant::now();
            tokio::time::timeout(TIMEOUT, changes.notified()).await?;
            total_delay += changed_at.elapsed();
        }
        assert!(total_delay / CHANGE_COUNT < Duration::from_secs(1), "{total_delay:?} in total");
        Ok(())
    };
    tokio::select! {
        biased;
        () = xorcast_net::watch_route(&server, || changes.notify_one()) => unreachable!("the server is on loopback"),
        result = change_routes => result,
    }
}
