//! What `run` and `simulate` share.

use std::io::Write;
use std::path::PathBuf;

use xorcast_proto::Scheme;
use xorcast_workload::{DEFAULT_SCALE, Report, Workload, WorkloadError};

#[derive(clap::Args)]
pub struct ReplayArguments {
    /// The workload directory.
    workload: PathBuf,
    /// Directory for the result files.
    #[arg(long, value_name = "DIRECTORY")]
    pub output: PathBuf,
    /// Divide clip sizes, quotas and rates by this number.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SCALE)]
    scale: u64,
    /// Placement and delivery scheme: origin, unicast, multicast, grouped, random or coded.
    #[arg(long, default_value_t)]
    pub scheme: Scheme,
    /// Override a key of scenario.toml; repeatable.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Write the bus's record of every frame to frames.csv.
    #[arg(long)]
    pub trace_frames: bool,
}

impl ReplayArguments {
    pub fn load_workload(&self) -> Result<Workload, WorkloadError> {
        Workload::load(&self.workload, &self.overrides, self.scale)
    }
}

/// Prints `report`, and returns an error if it has a violation.
pub fn print_report(report: &Report) -> anyhow::Result<()> {
    writeln!(std::io::stdout(), "{report}")?;
    require_pass(report)
}

pub fn require_pass(report: &Report) -> anyhow::Result<()> {
    anyhow::ensure!(report.has_passed(), "a check has failed");
    Ok(())
}
