//! `xorcast dashboard`

use serde_json::json;
use xorcast_api::{ApiClient, DashboardProxy};

use crate::api_command::{ApiArguments, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    /// The loopback port; 0 chooses a free one.
    #[arg(long, default_value_t = 0)]
    port: u16,
    #[command(flatten)]
    api: ApiArguments,
}

pub fn run(Arguments { port, api }: Arguments) -> anyhow::Result<()> {
    let (config, token) = api.load_credentials()?;
    let client = ApiClient::for_cluster(&config, &token)?;
    block_on(async {
        let proxy = DashboardProxy::start(client, port).await?;
        let url = proxy.get_url();
        api.print_result(&json!({ "url": url }), |_| format!("The dashboard is at {url} until you press Ctrl-C."))?;
        xorcast_net::wait_for_shutdown_signal().await;
        Ok(())
    })?
}
