//! CPU time and memory of processes. The values are 0 on systems other than Linux.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Serialize;

/// Each thread's last measured wait for a core, in seconds, by its directory in /proc.
pub(crate) type ThreadWaits = BTreeMap<PathBuf, f64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessKind {
    Coordinator,
    Origin,
    Radio,
    Phone,
    Harness,
}

impl ProcessKind {
    pub const ALL: [Self; 5] = [Self::Coordinator, Self::Origin, Self::Radio, Self::Phone, Self::Harness];
}

/// Prints the name of the subcommand.
impl std::fmt::Display for ProcessKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The resources that the processes of one kind have used.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub process_count: usize,
    /// User and system time, exited processes included.
    pub cpu_s: f64,
    /// Time for which threads were ready, but had no core. An exited thread counts up to its last measurement.
    pub cpu_wait_s: f64,
    /// The highest resident set size that any running process has had.
    pub peak_resident_bytes: u64,
    /// Resident anonymous memory of the median process.
    pub median_private_bytes: u64,
}

impl Usage {
    pub(crate) fn measure_processes(
        process_ids: impl Iterator<Item = u32>,
        exited_cpu_s: f64,
        thread_waits: &mut ThreadWaits,
    ) -> Self {
        let mut usage = Self { cpu_s: exited_cpu_s, ..Self::default() };
        let mut private_bytes = Vec::new();
        for id in process_ids {
            let status = std::fs::read_to_string(format!("/proc/{id}/status")).unwrap_or_default();
            usage.cpu_s += read_cpu_seconds(id).unwrap_or(0.0);
            thread_waits.extend(read_thread_waits(id));
            usage.peak_resident_bytes = usage.peak_resident_bytes.max(parse_bytes(&status, "VmHWM:").unwrap_or(0));
            private_bytes.push(parse_bytes(&status, "RssAnon:").unwrap_or(0));
        }
        usage.cpu_wait_s = thread_waits.values().sum();
        private_bytes.sort_unstable();
        usage.process_count = private_bytes.len();
        usage.median_private_bytes = private_bytes.get(private_bytes.len() / 2).copied().unwrap_or(0);
        usage
    }
}

fn read_thread_waits(process_id: u32) -> impl Iterator<Item = (PathBuf, f64)> {
    let read_wait = |thread: std::fs::DirEntry| {
        let statistics = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.path(), statistics.split(' ').nth(1)?.parse::<f64>().ok()? / 1e9))
    };
    std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten().filter_map(read_wait)
}

fn parse_bytes(status: &str, key: &str) -> Option<u64> {
    let kibibytes: u64 = status.split_once(key)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}

/// Reads the process's CPU clock. The 10 ms ticks of /proc are too coarse for thousands of mostly idle processes.
#[cfg(target_os = "linux")]
pub(crate) fn read_cpu_seconds(process_id: u32) -> Option<f64> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(process_id as i32)).ok()?;
    Some(std::time::Duration::from(clock.now().ok()?).as_secs_f64())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_cpu_seconds(_process_id: u32) -> Option<f64> {
    None
}
