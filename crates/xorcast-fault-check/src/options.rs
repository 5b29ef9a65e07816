//! The command line.

use std::path::PathBuf;

use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// One server fails at a time, so deadlines apply throughout.
    Envelope,
    /// Up to three servers fail at once, or all lose power.
    Overlap,
    /// Rolling restarts by the runbook, from --previous-executable if it is given.
    Upgrade,
    /// All replicas lose their disks and are restored by the runbook, between other faults.
    Restore,
    /// No server fails. A control for the others.
    Healthy,
}

/// Run a crowd and a staff against real processes while nodes fail, and check the record against the promises.
///
/// The exit status is 1 for a broken promise, and 2 if the run could not start. It needs Linux, /dev/net/tun,
/// iproute2, and root or user namespaces.
#[derive(Clone, Debug, Parser)]
#[command(args_override_self = true)]
pub struct Options {
    /// Determines the crowd, the writes and the faults, but not the timing of the processes.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// [default: the first four in turn, by the seed]
    #[arg(long)]
    scenario: Option<Scenario>,
    /// Duration of the load. The fill and the final checks come on top.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..=3600))]
    pub duration_s: u32,
    #[arg(long = "phones", default_value_t = 40, value_parser = clap::value_parser!(u64).range(8..=1000))]
    pub phone_count: u64,
    #[arg(long = "replicas", default_value_t = 3, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..=7))]
    pub replica_count: usize,
    /// Multiplies all sizes and rates. At 1, a typical clip has 600 kB, and links carry 0.2 to 20 Mbit/s.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=50))]
    pub size_factor: u32,
    /// Put the phones on shared Wi-Fi channels, between which they roam while they have no request.
    #[arg(long = "channels")]
    pub has_channels: bool,
    /// Run a venue without a broadcast radio.
    #[arg(long = "no-radio", action = clap::ArgAction::SetFalse)]
    pub has_radio: bool,
    /// Report missed time limits without failing, for a machine that has other work.
    #[arg(long)]
    pub safety_only: bool,
    /// The xorcast under test.
    #[arg(long, default_value = "target/debug/xorcast")]
    pub executable: PathBuf,
    /// The xorcast with which all nodes start. Only the scenario `upgrade` replaces it on the servers.
    #[arg(long)]
    pub previous_executable: Option<PathBuf>,
    /// A new directory for the nodes, their logs and record.json. It is kept only after a failure.
    /// [default: target/fault-check/SEED]
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Keep the output directory after a success too.
    #[arg(long)]
    pub keep_output: bool,
    /// Only check this record.json of an earlier run.
    #[arg(long, value_name = "FILE")]
    pub check_record: Option<PathBuf>,
}

impl Options {
    pub fn get_scenario(&self) -> Scenario {
        let scenarios = [Scenario::Envelope, Scenario::Overlap, Scenario::Upgrade, Scenario::Restore];
        self.scenario.unwrap_or(scenarios[self.seed as usize % scenarios.len()])
    }

    pub fn get_output_directory(&self) -> PathBuf {
        self.output_directory.clone().unwrap_or_else(|| format!("target/fault-check/{}", self.seed).into())
    }
}
