//! `xorcast merge`

use std::path::PathBuf;

use crate::replay_command::print_report;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload directory.
    workload: PathBuf,
    /// The output directory of `xorcast run` from every host.
    #[arg(required = true)]
    host_results: Vec<PathBuf>,
    /// Directory for the result files of the whole run.
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// A coordinator's host that has no results; its orders are not checked. Repeatable.
    #[arg(long = "lost-host", value_name = "HOST")]
    lost_hosts: Vec<String>,
}

pub fn run(Arguments { workload, host_results, output, lost_hosts }: Arguments) -> anyhow::Result<()> {
    print_report(&xorcast_harness::merge_results(&workload, &host_results, &lost_hosts, &output)?)
}
