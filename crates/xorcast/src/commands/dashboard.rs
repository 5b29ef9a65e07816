//! `xorcast dashboard`

use std::convert::Infallible;
use std::time::Duration;

use serde_json::json;
use xorcast_api::ApiClient;
use xorcast_config::ClusterConfig;
use xorcast_editor::DashboardProxy;
use xorcast_net::Token;

use crate::api_command::{ApiArguments, block_on};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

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
        let proxy = DashboardProxy::start(client, config.clone(), port).await?;
        let url = proxy.get_url();
        api.print_result(&json!({ "url": url }), |_| format!("The dashboard is at {url} until you press Ctrl-C."))?;
        tokio::select! {
            () = xorcast_net::wait_for_shutdown_signal() => Ok(()),
            Err(error) = follow_credentials(&proxy, &api, (config, token)) => Err(error),
        }
    })?
}

/// Follows the replicas' moves, and the files, which a key rotation rewrites.
async fn follow_credentials(
    proxy: &DashboardProxy,
    api: &ApiArguments,
    mut loaded: (ClusterConfig, Token),
) -> anyhow::Result<Infallible> {
    let mut config = loaded.0.clone();
    loop {
        config = tokio::select! {
            moved = xorcast_cluster::wait_for_replica_move(&config) => (*moved).clone(),
            () = reload_credentials(api, &mut loaded) => {
                if loaded.0.is_superseded_by(&config) { config.clone() } else { loaded.0.clone() }
            }
        };
        proxy.replace_client(ApiClient::for_cluster(&config, &loaded.1)?, config.clone());
    }
}

/// Returns once the files are readable and differ from `loaded`, which they replace.
async fn reload_credentials(api: &ApiArguments, loaded: &mut (ClusterConfig, Token)) {
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        if let Some(credentials) = api.load_credentials().ok().filter(|credentials| credentials != loaded) {
            *loaded = credentials;
            return;
        }
    }
}
