//! Readings of the measured replica, from its metrics and from /proc.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use xorcast_config::ServerRole;
use xorcast_harness::LocalCluster;
use xorcast_net::{Scope, build_https_client, get_timestamp};
use xorcast_proto::{ReplicaIndex, Timestamp};

#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    pub user_s: f64,
    pub kernel_s: f64,
}

pub struct Sample {
    pub time: Timestamp,
    pub cpu_time: CpuTime,
    /// The name and the time of each thread, by its ID.
    pub threads: BTreeMap<String, (String, CpuTime)>,
    pub peak_resident_bytes: u64,
    pub open_file_count: usize,
    /// All packets on the loopback interface, including those between the servers.
    pub packet_count: u64,
    /// Keyed by the name with its labels.
    pub metrics: BTreeMap<String, f64>,
}

/// Returns the name and the times in the `stat` file of `directory`.
fn read_cpu_time(directory: &Path) -> Option<(String, CpuTime)> {
    let text = std::fs::read_to_string(directory.join("stat")).ok()?;
    let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
    let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
    let parse_seconds = |index| Some(fields.split(' ').nth(index)?.parse::<f64>().ok()? / ticks_per_second);
    Some((name.to_owned(), CpuTime { user_s: parse_seconds(11)?, kernel_s: parse_seconds(12)? }))
}

fn read_packet_count() -> Option<u64> {
    std::fs::read_to_string("/proc/net/dev").ok()?.split_once(" lo:")?.1.split_whitespace().nth(1)?.parse().ok()
}

impl Sample {
    pub async fn read(cluster: &LocalCluster, replica: ReplicaIndex, process_id: u32) -> Result<Self> {
        let (time, directory) = (get_timestamp(), Path::new("/proc").join(process_id.to_string()));
        let (_, cpu_time) = read_cpu_time(&directory).context("the replica has exited")?;
        let read_thread =
            |entry: std::fs::DirEntry| Some((entry.file_name().into_string().ok()?, read_cpu_time(&entry.path())?));
        let threads = std::fs::read_dir(directory.join("task"))?.flatten().filter_map(read_thread).collect();
        let status = std::fs::read_to_string(directory.join("status"))?;
        let peak_kibibytes = status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next());
        let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Operator));
        let url = config.coordinators[usize::from(replica.0)].api_address.format_url("/metrics");
        let response = build_https_client(config, ServerRole::Coordinator, Some(&token))?.get(url).send().await?;
        let text = response.error_for_status()?.text().await?;
        let parse_metric = |line: &str| {
            let (name, value) = line.strip_prefix("xorcast_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Ok(Self {
            time,
            cpu_time,
            threads,
            peak_resident_bytes: peak_kibibytes.context("the status has no VmHWM")?.parse::<u64>()? * 1024,
            open_file_count: std::fs::read_dir(directory.join("fd"))?.count(),
            packet_count: read_packet_count().context("/proc/net/dev has no loopback interface")?,
            metrics: text.lines().filter_map(parse_metric).collect(),
        })
    }

    /// Returns 0 for a metric that the replica's release lacks.
    pub fn get_metric(&self, name: &str) -> f64 {
        self.metrics.get(name).copied().unwrap_or(0.0)
    }
}
