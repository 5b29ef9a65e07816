//! `xorcast phase`

use serde_json::json;
use xorcast_api::Phase;

use crate::api_command::ApiArguments;
use crate::wait_arguments::WaitArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(ignore_case = true)]
    phase: Phase,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

pub fn run(Arguments { phase, api, wait }: Arguments) -> anyhow::Result<()> {
    let report_closure = || eprintln!("The phase is closed until the open requests have finished.");
    api.call_api(async |client| Ok(wait.configure_client(client).change_phase(phase, report_closure).await))??;
    api.print_result(&json!({ "phase": phase }), |_| format!("The phase is {}.", phase.as_str()))
}
