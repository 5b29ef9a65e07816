//! `xorcast check`.

use std::path::PathBuf;

use xorcast_workload::check_results;

use crate::replay_command::print_report;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload directory.
    workload: PathBuf,
    /// The output directory of `run` or `simulate`.
    directory: PathBuf,
    /// Override a key of scenario.toml, after the overrides that report.json records; repeatable.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    print_report(&check_results(&arguments.workload, &arguments.directory, &arguments.overrides)?)
}
