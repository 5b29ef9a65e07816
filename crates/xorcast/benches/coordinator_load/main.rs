//! Loads three coordinator processes of 4 cores each with the reference venue, over TLS on loopback.
//!
//! `cargo bench -p xorcast --bench coordinator_load [-- restart | failover]` needs Linux, 16 cores and a
//! limit of 20,000 open files. The placement always runs first. The data directories are in `TMPDIR`.

#[path = "../../tests/coordinator/scripted_phone.rs"]
mod scripted_phone;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use scripted_phone::{ScriptedPhone, list_holdings, publish_catalog};
use tokio::task::JoinSet;
use xorcast_cluster::ClusterSetup;
use xorcast_harness::{ClusterOptions, LocalCluster, NodeId, ProcessKind};
use xorcast_proto::{CellId, PhoneId, VenueParameters};

const CLIP_COUNT: usize = 600;
const PHONES_PER_CELL: u64 = 1000;
const PHONE_COUNT: u64 = 40 * PHONES_PER_CELL;
const CONCURRENT_PHONE_COUNT: usize = 4000;
const HOLDINGS_PER_REPORT: usize = 30;

#[tokio::main(worker_threads = 6)]
async fn main() -> Result<()> {
    // `cargo test --all-targets` also runs this program, without `--bench`.
    if !std::env::args().any(|argument| argument == "--bench") || std::thread::available_parallelism()?.get() < 16 {
        println!("skipped: the load test runs only under `cargo bench`, on at least 16 cores");
        return Ok(());
    }
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |stage: &str| filter.as_ref().is_none_or(|filter| filter == stage);
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(write_launcher(directory.path())?, VenueParameters::reference(50));
    let mut cluster = LocalCluster::start(options).await?;
    publish_catalog(&cluster, CLIP_COUNT).await?;
    measure_placement(&cluster).await?;
    if is_selected("restart") {
        measure_restarts(&mut cluster).await?;
    }
    if is_selected("failover") {
        measure_failovers(&mut cluster).await?;
    }
    Ok(())
}

/// Returns a script that runs `xorcast`, with each replica restricted to its own 4 cores.
fn write_launcher(directory: &Path) -> Result<PathBuf> {
    let (path, executable) = (directory.join("xorcast"), env!("CARGO_BIN_EXE_xorcast"));
    let format_case = |index| {
        let cores = format!("{}-{}", 4 * index, 4 * index + 3);
        format!("*'coordinator '*'--index={index}'*) exec taskset -c {cores} '{executable}' \"$@\";;\n")
    };
    let cases: String = (0..3).map(format_case).collect();
    std::fs::write(&path, format!("#!/bin/sh\ncase \"$*\" in\n{cases}esac\nexec '{executable}' \"$@\"\n"))?;
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o700))?;
    Ok(path)
}

async fn measure_placement(cluster: &LocalCluster) -> Result<()> {
    let (start_time, initial_cpu_s) = (Instant::now(), cluster.measure_usage()[&ProcessKind::Coordinator].cpu_s);
    let tasks = (0..CONCURRENT_PHONE_COUNT as u64).map(|first_phone| place_phones(cluster.setup.clone(), first_phone));
    let report_count = JoinSet::from_iter(tasks).join_all().await.into_iter().sum::<Result<u64>>()?;
    let (duration, usage) = (start_time.elapsed(), &cluster.measure_usage()[&ProcessKind::Coordinator]);
    assert_eq!(cluster.operator.api.get_placement_progress().await?.complete_phone_count as u64, PHONE_COUNT);
    println!(
        "placement: {PHONE_COUNT} phones, {report_count} reports, {duration:.1?}, {:.1} CPU-s in all replicas, peak {} MB",
        usage.cpu_s - initial_cpu_s,
        usage.peak_resident_bytes / 1_000_000
    );
    Ok(())
}

async fn place_phones(setup: Arc<ClusterSetup>, first_phone: u64) -> Result<u64> {
    let mut report_count = 0;
    for id in (first_phone..PHONE_COUNT).step_by(CONCURRENT_PHONE_COUNT) {
        let mut phone = ScriptedPhone::connect(&setup, id as usize % 3, PhoneId(id)).await?;
        let holdings = list_holdings(&phone.request_assignment(CellId((id / PHONES_PER_CELL) as u32)).await?);
        for (sequence, chunk) in (1..).zip(holdings.chunks(HOLDINGS_PER_REPORT)) {
            phone.report_placement(sequence, chunk.to_vec()).await?;
            report_count += 1;
        }
    }
    Ok(report_count)
}

/// Measures the time from the start of the process to a phone's assignment.
async fn measure_restarts(cluster: &mut LocalCluster) -> Result<()> {
    for (description, replica_count, is_wiped) in
        [("one replica", 1, false), ("all replicas", 3, false), ("one wiped replica", 1, true)]
    {
        let mut durations = Vec::new();
        for _ in 0..3 {
            for replica in 0..replica_count {
                cluster.kill_node(NodeId::Coordinator(replica)).await;
            }
            let start_time = Instant::now();
            cluster.recover_nodes(ProcessKind::Coordinator, is_wiped).await?;
            cluster.wait_for_replicas().await?;
            let mut phone = ScriptedPhone::connect(&cluster.setup, 0, PhoneId(0)).await?;
            assert!(phone.request_assignment(CellId(0)).await?.report_sequence > 0);
            durations.push(start_time.elapsed());
        }
        println!("restart of {description}: {durations:.2?}");
    }
    Ok(())
}

/// Measures the time from the leader's failure to the next commit through a follower.
async fn measure_failovers(cluster: &mut LocalCluster) -> Result<()> {
    for signal in ["SIGKILL", "SIGSTOP"] {
        let mut durations = Vec::new();
        for _ in 0..8 {
            let leader = cluster.operator.find_leader().await.context("there is no leader")?;
            let mut phone = ScriptedPhone::connect(&cluster.setup, (leader + 1) % 3, PhoneId(0)).await?;
            let sequence = phone.request_assignment(CellId(0)).await?.report_sequence + 1;
            let start_time = Instant::now();
            match signal {
                "SIGKILL" => cluster.kill_node(NodeId::Coordinator(leader)).await,
                _ => cluster.pause_node(NodeId::Coordinator(leader)),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
            phone.report_placement(sequence, Vec::new()).await?;
            durations.push(start_time.elapsed());
            cluster.recover_node(NodeId::Coordinator(leader)).await?;
            cluster.wait_for_replicas().await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        println!("commit after {signal} of the leader: {durations:.2?}");
    }
    Ok(())
}
