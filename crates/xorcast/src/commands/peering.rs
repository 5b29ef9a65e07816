//! `xorcast peering`

use crate::api_command::ApiArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(ignore_case = true)]
    setting: Setting,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(Clone, PartialEq, clap::ValueEnum)]
enum Setting {
    /// Phones serve each other.
    On,
    /// Accepted requests finish; then no phone transmits, and the origin serves as many requests as its cap allows.
    Off,
}

pub fn run(Arguments { setting, api }: Arguments) -> anyhow::Result<()> {
    let is_enabled = setting == Setting::On;
    api.call_api(async |client| client.set_peering(is_enabled).await)?;
    let text = if is_enabled { "Peering is on." } else { "Peering is off: the origin serves every request." };
    api.print_result(&serde_json::json!({ "is_peering_enabled": is_enabled }), |_| text.to_owned())
}
