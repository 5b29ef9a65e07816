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
    let mut is_closed = false;
    let result = api.call_api(async |client| {
        let waiting_client = wait.configure_client(client.clone());
        // Only the placement waits for the open requests.
        if phase == Phase::Placement {
            match client.with_wait_timeout(Duration::ZERO, |_| ()).set_phase(phase).await {
                Err(ApiError::Waiting { .. }) => waiting_client.set_phase(Phase::Closed).await?,
                result => return result,
            }
            is_closed = true;
            eprintln!("The phase is closed until the open requests have finished.");
        }
        waiting_client.set_phase(phase).await
    });
    if let Some(ApiError::Waiting { message }) = result.as_ref().err().and_then(|error| error.downcast_ref())
        && is_closed
    {
        anyhow::bail!("the phase is now closed, and not yet {}: the cluster is still {message}", phase.as_str());
    }
    result?;
    api.print_result(&json!({ "phase": phase }), |_| format!("The phase is {}.", phase.as_str()))
}
