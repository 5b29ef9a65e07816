//! Loads the log of five replicas and twelve archives as a halftime of 100 cells does, without any delivery.
//!
//! `cargo bench -p xorcast --bench commit_load [-- EXECUTABLE]` needs Linux. It enrols `PHONE_COUNT` phones (default
//! 100,000), reports placements until the leader saves a snapshot, and starts the burst at that moment. Each request is
//! closed as soon as it is accepted. The data directories are in `TMPDIR`.

#[allow(dead_code)]
#[path = "../tests/coordinator/scripted_phone.rs"]
mod scripted_phone;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use scripted_phone::ScriptedPhone;
use tokio::task::JoinSet;
use tokio::time::sleep;
use xorcast_cluster::ClusterSetup;
use xorcast_config::ServerRole;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, NodeId};
use xorcast_net::{Scope, build_https_client};
use xorcast_proto::{
    CellId, ContentId, CoordinatorMessage, Holding, PhoneId, PhoneMessage, PhoneStatus, RequestSerial, VenueParameters,
};

const REPLICA_COUNT: usize = 5;
const CELL_COUNT: u32 = 100;
const CLIP_COUNT: u32 = 600;
const REQUESTERS_PER_CELL: u64 = 10;
/// All requesters together make 625 requests a second.
const REQUEST_INTERVAL: Duration = Duration::from_millis(1600);
const CONCURRENT_PHONE_COUNT: usize = 2000;

/// Cumulative values by name.
type Sample = BTreeMap<String, f64>;

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    // `cargo test --all-targets` also runs this program, without `--bench`.
    if !std::env::args().any(|argument| argument == "--bench") {
        println!("skipped: the load test runs only under `cargo bench`");
        return Ok(());
    }
    let executable = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let phone_count = std::env::var("PHONE_COUNT").map_or(Ok(100_000), |text| text.parse())?;
    let venue = VenueParameters { cell_count: CELL_COUNT, origin_mbit_s: 10_000.0, ..VenueParameters::reference(1000) };
    let options = ClusterOptions::new(executable.as_deref().unwrap_or(env!("CARGO_BIN_EXE_xorcast")), venue);
    let options = ClusterOptions { coordinator_count: REPLICA_COUNT, origin_count: 12, ..options };
    let cluster = LocalCluster::start(ClusterOptions { work_directory: std::env::temp_dir(), ..options }).await?;
    publish_catalog(&cluster).await?;
    let phones = stream::iter(0..phone_count).map(|id| tokio::spawn(enrol_phone(cluster.setup.clone(), id)));
    phones.buffer_unordered(CONCURRENT_PHONE_COUNT).map(|result| result?).try_collect::<()>().await?;
    cluster.operator.start_match().await?;

    let (mut requesters, mut tasks) = (Vec::new(), JoinSet::new());
    for id in 0..u64::from(CELL_COUNT) * REQUESTERS_PER_CELL {
        requesters.push(connect_requester(&cluster.setup, id).await?);
    }
    let leader = cluster.operator.find_leader().await.context("there is no leader")?;
    println!("replica {leader} leads");
    let snapshot_path = cluster.get_data_directory(NodeId::Coordinator(leader)).join("snapshot");
    let get_snapshot_time = || snapshot_path.metadata().and_then(|metadata| metadata.modified()).ok();
    let initial_time = get_snapshot_time();
    for id in phone_count - 200..phone_count {
        tasks.spawn(repeat_reports(cluster.setup.clone(), id));
    }
    while get_snapshot_time() == initial_time {
        sleep(Duration::from_millis(100)).await;
    }
    tasks.shutdown().await;
    println!("snapshot: {} MB", snapshot_path.metadata()?.len() / 1_000_000);

    requesters.into_iter().for_each(|phone| _ = tasks.spawn(repeat_requests(phone)));
    measure_interval(&cluster, "0 to 10 s", Duration::from_secs(10)).await?;
    measure_interval(&cluster, "10 to 30 s", Duration::from_secs(20)).await?;
    tasks.try_join_next().transpose()?.transpose().map(drop)
}

async fn publish_catalog(cluster: &LocalCluster) -> Result<()> {
    let upload_clip = |index: u32| {
        let content = index.to_le_bytes().repeat(500).into();
        cluster.operator.upload_clip(ClipContent { clip_id: index.to_string(), content, forecast_weight: 1.0 })
    };
    let publications: Vec<_> = stream::iter(0..CLIP_COUNT).map(upload_clip).buffered(8).try_collect().await?;
    cluster.operator.api.publish_clips(&publications).await?;
    cluster.operator.wait_for_allocation().await
}

fn get_cell(id: u64) -> CellId {
    CellId((id % u64::from(CELL_COUNT)) as u32)
}

fn create_holding(index: u32) -> Holding {
    Holding { content: ContentId(index), prefix_length: 1, retracted: Vec::new() }
}

/// A record of the last clip is as large as one of all clips.
async fn enrol_phone(setup: Arc<ClusterSetup>, id: u64) -> Result<()> {
    let mut phone = ScriptedPhone::connect(&setup, id as usize % REPLICA_COUNT, PhoneId(id)).await?;
    let enrolment = PhoneMessage::Enrol { ticket_cell: get_cell(id), quota_bytes: 0, options: Default::default() };
    phone.writer.send(&enrolment).await?;
    while !matches!(phone.receive_message().await?, CoordinatorMessage::Assignment(_)) {}
    phone.report_placement(1, vec![create_holding(CLIP_COUNT - 1)]).await
}

async fn repeat_reports(setup: Arc<ClusterSetup>, id: u64) -> Result<()> {
    let mut phone = ScriptedPhone::connect(&setup, id as usize % REPLICA_COUNT, PhoneId(id)).await?;
    for sequence in 2..10_000 {
        let holdings = (0..4 * CLIP_COUNT).map(|index| create_holding(index % CLIP_COUNT));
        phone.report_placement(sequence, holdings.collect()).await?;
    }
    Ok(())
}

async fn connect_requester(setup: &ClusterSetup, id: u64) -> Result<(ScriptedPhone, CellId)> {
    let planner = xorcast_control::list_successors(get_cell(id), REPLICA_COUNT as u8).next().context("no replica")?;
    Ok((ScriptedPhone::connect(setup, planner.0.into(), PhoneId(id)).await?, get_cell(id)))
}

async fn repeat_requests((mut phone, cell): (ScriptedPhone, CellId)) -> Result<()> {
    let status = PhoneMessage::Status(PhoneStatus {
        cell,
        has_radio: false,
        is_sharing: false,
        downlink_bytes_per_second: Some(10_000_000),
        round_trip_ms: None,
        channel: None,
        planner: None,
        decode_mb_s: 300,
        offers: Vec::new(),
    });
    phone.writer.send(&status).await?;
    let mut next_request_at = tokio::time::Instant::now() + REQUEST_INTERVAL.mul_f64(fastrand::f64());
    for serial in (1..1000).map(RequestSerial) {
        tokio::time::sleep_until(next_request_at).await;
        next_request_at += REQUEST_INTERVAL;
        let request = PhoneMessage::Request {
            serial,
            clip_id: fastrand::u32(..CLIP_COUNT).to_string(),
            allows_low_rendition: false,
            age: Duration::ZERO,
            intact_pieces: None,
            play: None,
        };
        phone.writer.send(&request).await?;
        loop {
            match phone.receive_message().await? {
                CoordinatorMessage::Accepted(_) | CoordinatorMessage::Refused { .. } => break,
                CoordinatorMessage::Announce { .. } | CoordinatorMessage::Probe => phone.writer.send(&status).await?,
                _ => {}
            }
        }
        phone.writer.send(&PhoneMessage::Close { serial }).await?;
    }
    Ok(())
}

fn find_process(cluster: &LocalCluster, replica: usize) -> Option<PathBuf> {
    let directory = cluster.get_data_directory(NodeId::Coordinator(replica));
    let has_directory = |path: &PathBuf| {
        std::fs::read_to_string(path.join("cmdline")).is_ok_and(|text| text.contains(&*directory.to_string_lossy()))
    };
    std::fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.path()).find(has_directory)
}

/// Has the replica's metrics, its memory, and the CPU seconds of its threads by name.
async fn take_sample(cluster: &LocalCluster, replica: usize) -> Result<Sample> {
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Viewer));
    let client = build_https_client(config, ServerRole::Coordinator, Some(&token))?;
    let text = client.get(config.coordinators[replica].api_address.format_url("/metrics")).send().await?.text().await?;
    let process = find_process(cluster, replica).context("the replica has no process")?;
    let status = std::fs::read_to_string(process.join("status"))?;
    let series = text.lines().filter_map(|line| line.strip_prefix("xorcast_")?.rsplit_once(' '));
    let fields = status.lines().filter_map(|line| line.strip_suffix(" kB")?.split_once(':'));
    let parse_value = |(name, value): (&str, &str)| Some((name.to_owned(), value.trim().parse().ok()?));
    let mut sample: Sample = series.chain(fields).filter_map(parse_value).collect();
    for task in std::fs::read_dir(process.join("task"))?.flatten() {
        let [name, times] = ["comm", "schedstat"].map(|file| std::fs::read_to_string(task.path().join(file)));
        let (Ok(name), Ok(times)) = (name, times) else { continue };
        let cpu_ns: f64 = times.split(' ').next().unwrap_or_default().parse()?;
        sample.insert(format!("thread {} {}", name.trim(), task.file_name().display()), cpu_ns / 1e9);
    }
    Ok(sample)
}

async fn take_samples(cluster: &LocalCluster) -> Result<Vec<Sample>> {
    futures_util::future::try_join_all((0..REPLICA_COUNT).map(|replica| take_sample(cluster, replica))).await
}

/// In a network namespace of its own, all of it is the cluster's traffic.
fn count_loopback_bytes() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/net/dev")?;
    let counters = text.lines().find_map(|line| line.trim().strip_prefix("lo:")).context("no loopback interface")?;
    Ok(counters.split_whitespace().next().unwrap_or_default().parse()?)
}

async fn measure_interval(cluster: &LocalCluster, description: &str, duration: Duration) -> Result<()> {
    let (initial_bytes, start_time) = (count_loopback_bytes()?, Instant::now());
    let first_samples = take_samples(cluster).await?;
    sleep(duration).await;
    let (last_samples, duration_s) = (take_samples(cluster).await?, start_time.elapsed().as_secs_f64());
    println!("{description}: {:.1} MB/s on loopback", (count_loopback_bytes()? - initial_bytes) / 1e6 / duration_s);
    for (replica, (first, last)) in first_samples.iter().zip(&last_samples).enumerate() {
        let get_rate = |prefix: &str| {
            let series = last.iter().filter(|(name, _)| name.starts_with(prefix));
            series.map(|(name, value)| value - first.get(name).unwrap_or(&0.0)).sum::<f64>() / duration_s
        };
        let thread_times = ["raft ", "raft-worker", "raft-log", "api", "replica", "planner"]
            .map(|name| format!("{} {:.0}", name.trim(), 1e3 * get_rate(&format!("thread {name}"))));
        println!(
            "  replica {replica}: commit {:.1} ms; {:.0} accepted/s; {:.0} entries/s; {:.0} MB, peak {:.0}; CPU ms/s: {}",
            1e3 * get_rate("commit_seconds_sum") / get_rate("commit_seconds_count"),
            get_rate("planner_decisions_total{decision=\"accepted"),
            get_rate("raft_applied_index"),
            last["VmRSS"] / 1e3,
            last["VmHWM"] / 1e3,
            thread_times.join(", "),
        );
    }
    Ok(())
}
