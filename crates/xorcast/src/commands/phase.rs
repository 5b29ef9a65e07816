//! `xorcast phase`

use serde_json::json;
use xorcast_api::Phase;

use crate::api_command::ApiArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(ignore_case = true)]
    phase: Phase,
    #[command(flatten)]
    api: ApiArguments,
}

pub fn run(Arguments { phase, api }: Arguments) -> anyhow::Result<()> {
    api.call_api(async |client| client.set_phase(phase).await)?;
    api.print_result(&json!({ "phase": phase }), |_| format!("The phase is {}.", phase.as_str()))
}
