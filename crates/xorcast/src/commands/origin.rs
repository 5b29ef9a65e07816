//! `xorcast origin`

use std::path::PathBuf;
use std::time::Duration;

use xorcast_cluster::{OriginSecrets, SecretFile};
use xorcast_config::{CONFIG_FILE, ServerRole};
use xorcast_origin::{DEFAULT_RETENTION, OriginOptions, OriginServer};

use crate::server_command::Server;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster configuration.
    #[arg(long, value_name = "FILE", default_value = CONFIG_FILE)]
    config: PathBuf,
    /// This origin's index in the configuration.
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// Directory of the clip store [default: origin-INDEX beside the configuration]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The origins' secrets [default: secrets/origin.toml beside the configuration]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Append a row UNIX_SECOND,BYTES to this file for each second with capped egress.
    #[arg(long, value_name = "FILE")]
    egress_log: Option<PathBuf>,
    /// Delete a clip after it has been absent from the catalog for this long.
    #[arg(long, default_value_t = DEFAULT_RETENTION.as_secs() / 3600)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=1_000_000))]
    retention_hours: u64,
    /// What this origin's link carries. It limits its part of the cap, and the fills of the placement phase.
    #[arg(long, value_parser = parse_link_rate)]
    link_mbit_s: Option<f64>,
}

fn parse_link_rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate: &f64| rate.is_finite() && *rate > 0.0).ok_or("expected a positive number")
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { config: config_path, index, data_directory, secrets, egress_log, retention_hours, link_mbit_s } =
        arguments;
    let data_directory = data_directory.unwrap_or_else(|| config_path.with_file_name(format!("origin-{index}")));
    let server = Server { role: ServerRole::Origin, index, data_directory: &data_directory.clone(), claims: None };
    let config = server.load_config(&config_path)?;
    let secrets = OriginSecrets::load(&secrets.unwrap_or_else(|| SecretFile::Origin.get_path(&config_path)), &config)?;
    let claims = secrets.token.read_unverified_claims()?;
    Server { claims: Some(claims), ..server }.run(config, move |config, mut updates| {
        secrets.check_keys(&config)?;
        anyhow::ensure!(
            claims.outlasts_requests(&config.venue),
            "the origins' token has expired, or is about to; put one from `xorcast token issue origin` into their secrets"
        );
        tokio::runtime::Runtime::new()?.block_on(async {
            let origin = OriginServer::start(OriginOptions {
                secrets: secrets.clone(),
                config: config.clone(),
                origin_index: index,
                data_directory: data_directory.clone(),
                egress_log: egress_log.clone(),
                retention: Duration::from_hours(retention_hours), link_mbit_s,
            })?;
            let addresses = &config.origins[index];
            tracing::info!(index, http = %addresses.http_address, fetch = %addresses.fetch_address, "the origin is listening");
            while updates.changed().await.is_ok() {
                origin.apply_config(updates.borrow_and_update().clone());
            }
            origin.shut_down().await;
            Ok(())
        })
    })
}
