//! `xorcast simulate`.

use xorcast_proto::PhoneId;
use xorcast_sim::{SimulationOptions, simulate};

use crate::replay_command::{ReplayArguments, print_report};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    /// Log this phone's messages to standard error; repeatable.
    #[arg(long = "trace-phone", value_name = "PHONE_ID")]
    traced_phones: Vec<u64>,
}

pub fn run(Arguments { replay, traced_phones }: Arguments) -> anyhow::Result<()> {
    let options = SimulationOptions {
        scheme: replay.scheme,
        is_tracing_frames: replay.trace_frames,
        traced_phones: traced_phones.into_iter().map(PhoneId).collect(),
        allocation: None,
    };
    print_report(&simulate(&replay.load_workload()?, &options, &replay.output)?)
}
