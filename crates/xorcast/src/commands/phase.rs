//! `xorcast phase`

use std::time::Duration;

use serde_json::json;
use xorcast_api::{ApiError, Phase};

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
    api.call_api(async |client| {
        match client.clone().with_wait_timeout(Duration::ZERO, |_| ()).set_phase(phase).await {
            Err(ApiError::Waiting { .. }) => {
                client.set_phase(Phase::Closed).await?;
                eprintln!("The phase is closed until the open requests have finished.");
                wait.configure_client(client).set_phase(phase).await
            }
            result => result,
        }
    })?;
    api.print_result(&json!({ "phase": phase }), |_| format!("The phase is {}.", phase.as_str()))
}
