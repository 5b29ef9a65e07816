//! `xorcast simulate`.

use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::ParsedPhoneId;

use crate::replay_command::{ReplayArguments, print_report};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    /// Log this phone's messages to standard error; repeatable.
    #[arg(long = "trace-phone", value_name = "PHONE_ID", allow_negative_numbers = true)]
    traced_phones: Vec<ParsedPhoneId>,
}

pub fn run(Arguments { replay, traced_phones }: Arguments) -> anyhow::Result<()> {
    let options = SimulationOptions {
        scheme: replay.scheme,
        is_tracing_frames: replay.trace_frames,
        traced_phones: traced_phones.into_iter().map(|ParsedPhoneId(id)| id).collect(),
        allocation: None,
    };
    print_report(&simulate(&replay.load_workload()?, &options, &replay.output)?)
}
