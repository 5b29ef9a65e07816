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
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    print_report(&xorcast_harness::merge_results(&arguments.workload, &arguments.host_results, &arguments.output)?)
}
