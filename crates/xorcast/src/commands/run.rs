//! `xorcast run`

use std::path::PathBuf;

use xorcast_harness::{HostOptions, Run, RunOptions};

use crate::harness_command::{HarnessArguments, run_with_progress};
use crate::replay_command::{ReplayArguments, require_pass};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    #[command(flatten)]
    harness: HarnessArguments,
    #[command(flatten)]
    host: Option<HostArguments>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several hosts")]
#[group(requires_all = ["config", "host", "start_time"])]
struct HostArguments {
    /// The configuration from `xorcast init`, with its secrets beside it.
    #[arg(long, value_name = "FILE", required = false)]
    config: PathBuf,
    /// This host's name in the configuration. It runs its own nodes, and the phones of its radios' cells.
    #[arg(long, required = false)]
    host: String,
    /// The Unix time at which all hosts start the replay. Placement must end before it.
    #[arg(long, value_name = "SECONDS", required = false)]
    start_time: u64,
}

pub fn run(Arguments { replay, harness, host }: Arguments) -> anyhow::Result<()> {
    let workload = replay.load_workload()?;
    let options = RunOptions {
        scheme: replay.scheme,
        trace_frames: replay.trace_frames,
        host: host.map(|host| HostOptions { config_path: host.config, host: host.host, start_unix_s: host.start_time }),
        ..harness.build_options(Some(replay.output.clone()))?
    };
    xorcast_harness::raise_priority();
    run_with_progress(options.progress.subscribe(), async {
        match Run::start(workload, options).await?.execute_and_show(|report| println!("{report}")).await? {
            Some(report) => require_pass(&report)?,
            None => println!("Wrote {}. Join all hosts' results with `xorcast merge`.", replay.output.display()),
        }
        Ok(())
    })
}
