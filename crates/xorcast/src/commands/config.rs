//! `xorcast config`

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use xorcast_api::ApiError;
use xorcast_config::{Address, AdvertisedAddress, AdvertisedAddresses, BaseUrl, ClusterConfig};
use xorcast_net::{AddressExt, ConfigFile, replace_file};

use crate::api_command::{ApiArguments, block_on};
use crate::config_change::{ConfigChange, lock_directory, save_public_files};
use crate::nginx_config::format_nginx_config;
use crate::wait_arguments::WaitArguments;

/// Holds the number of cells that `add-cell` sets, until that command has succeeded.
const PENDING_CELL_FILE: &str = "pending-cell-count";
const HOST_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Change keys of the [venue] table, `min_phone_version` or `max_offline_age_s`.
    ///
    /// A change that can take capacity from accepted requests waits until none is open, and is refused in the phase live.
    Set {
        /// Such as `bus_mbit_s=1200`.
        #[arg(value_name = "KEY=VALUE", required = true)]
        settings: Vec<String>,
    },
    /// Add a cell after the last one.
    AddCell,
    /// Add replicas after the last one, outside a match.
    ///
    /// The cluster serves nobody from the commit until you have started all of them. A replica cannot be removed.
    AddReplicas {
        #[arg(value_name = "HOST", required = true)]
        hosts: Vec<String>,
        /// The new replicas take consecutive ports from this one [default: each takes the ports of replica 0].
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
        first_port: Option<u16>,
        /// Add a host although it neither accepts nor refuses a connection from this machine.
        #[arg(long)]
        allow_unreachable: bool,
    },
    /// Give a server another host. Its running process exits.
    Move {
        #[arg(ignore_case = true)]
        role: Role,
        index: usize,
        host: String,
        /// The server takes consecutive ports from this one [default: its present ports].
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65_533))]
        first_port: Option<u16>,
    },
    /// Replace the addresses that phones dial.
    ///
    /// An address is `direct` for the servers' own, HOST:PORT of a load balancer that routes by the TLS server name, or
    /// *.DOMAIN:PORT for a host name per listener.
    #[group(required = true)]
    Advertise {
        /// The addresses that phones try first, separated by commas.
        #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', default_value = "direct")]
        venue: Vec<AdvertisedAddress>,
        /// The addresses for phones on other networks.
        #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
        public: Vec<AdvertisedAddress>,
    },
    /// Print the `stream` block of an nginx load balancer for the configuration file's servers.
    Nginx {
        /// The values of the `listen` directives.
        #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', default_value = "443,[::]:443")]
        listen: Vec<String>,
    },
    /// Let phones fill their caches through a CDN.
    Cdn {
        /// The CDN's address, as https://HOST[:PORT][/PATH].
        #[arg(value_name = "URL", required_unless_present = "disable")]
        fill_base_url: Option<BaseUrl>,
        /// A PEM file with the authority of the CDN's certificate, unless that is a public one.
        #[arg(long, value_name = "FILE")]
        ca_certificate: Option<PathBuf>,
        /// Let phones fill from the origins again.
        #[arg(long, conflicts_with_all = ["fill_base_url", "ca_certificate"])]
        disable: bool,
    },
    /// Commit the edits of the configuration file.
    Apply,
    /// Replace the configuration file with the cluster's.
    Pull,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    #[value(alias = "coordinator")]
    Replica,
    Origin,
    Radio,
}

pub fn run(Arguments { api, wait, action }: Arguments) -> anyhow::Result<()> {
    if let Action::Nginx { listen } = &action {
        print!("{}", format_nginx_config(&ClusterConfig::load(&api.config)?, listen));
        return Ok(());
    }
    let adds_cell = matches!(action, Action::AddCell);
    let _lock = adds_cell.then(|| lock_directory(&api.config)).transpose()?;
    block_on(async {
        let mut change = ConfigChange::load_committed(&api, &wait).await?;
        let mut config = change.committed.clone();
        if !matches!(action, Action::Apply | Action::Pull) {
            change.check_unedited()?;
        }
        let pending_path = api.config.with_file_name(PENDING_CELL_FILE);
        match action {
            Action::Pull => {
                save_public_files(&config, &api.config)?;
                return change
                    .print_result(&config, format!("Wrote revision {} to {}.", config.revision, api.config.display()));
            }
            Action::Apply => {
                let (revision, expected) = (change.local.revision, config.revision);
                // An interruption after the commit leaves the file with its old revision.
                let is_committed = ClusterConfig { revision: expected, ..change.local.clone() } == config;
                ensure!(
                    revision >= expected || is_committed,
                    "the file has revision {revision}, and the cluster {expected}; run `xorcast config pull`, and edit it again"
                );
                ensure!(
                    change.local.trust == config.trust,
                    "the file's [trust] table differs; only `xorcast keys` changes it"
                );
                config = change.local.clone();
            }
            Action::Set { settings } => {
                settings.iter().try_for_each(|setting| set_parameter(&mut config, setting).context(setting.clone()))?;
            }
            Action::AddCell => {
                // The request of an interrupted command can still commit.
                change.is_exclusive = !pending_path.exists();
                config.venue.cell_count = record_cell_addition(&pending_path, config.venue.cell_count)?;
            }
            Action::Advertise { venue, public } => config.advertised = AdvertisedAddresses { venue, public },
            Action::AddReplicas { hosts, first_port, allow_unreachable } => {
                add_replicas(&mut config, &hosts, first_port)?;
                for replica in config.coordinators.iter().rev().take(hosts.len()).filter(|_| !allow_unreachable) {
                    check_host(&replica.api_address).await?;
                }
            }
            Action::Cdn { fill_base_url, ca_certificate, .. } => {
                let read_file = |path: PathBuf| {
                    std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
                };
                let pem = ca_certificate.map(read_file).transpose()?;
                config.fill_ca_certificate = pem.map(|pem| pem.replace(['\r', '\u{feff}'], ""));
                config.fill_base_url = fill_base_url;
            }
            Action::Nginx { .. } => unreachable!("it needs no cluster"),
            Action::Move { role, index, host, first_port } => move_server(&mut config, role, index, &host, first_port)?,
        }
        let (cell_count, new_count) = (change.committed.venue.cell_count, config.venue.cell_count);
        if config.radios == change.committed.radios && new_count > cell_count {
            config.extend_last_radio(cell_count);
        }
        let result = change.commit_config(config).await;
        if adds_cell && !is_addition_unfinished(&change, result.as_ref().err(), new_count).await {
            fs::remove_file(&pending_path)?;
        }
        let (config, text) = result?;
        change.print_result(&config, text)
    })?
}

/// Returns the new number of cells. A cell cannot be removed, so repeating an interrupted command must not add another.
fn record_cell_addition(pending_path: &Path, cell_count: u32) -> anyhow::Result<u32> {
    if fs::read_to_string(pending_path).is_ok_and(|text| text.trim() == cell_count.to_string()) {
        eprintln!(
            "An unfinished `add-cell` has added cell {}. This command completes it, and adds no other.",
            cell_count - 1
        );
        return Ok(cell_count);
    }
    replace_file(pending_path, &format!("{}\n", cell_count + 1), 0o644)?;
    Ok(cell_count + 1)
}

/// Returns whether an `add-cell` that has failed with `error` may have committed `cell_count`.
async fn is_addition_unfinished(change: &ConfigChange<'_>, error: Option<&anyhow::Error>, cell_count: u32) -> bool {
    let Some(error) = error else { return false };
    if change.is_exclusive && matches!(error.downcast_ref(), Some(ApiError::Rejected { status: 409, .. })) {
        return false;
    }
    let lacks_cell =
        |text: String| ClusterConfig::parse(&text).is_ok_and(|config| config.venue.cell_count < cell_count);
    matches!(error.downcast_ref(), Some(ApiError::Unavailable { .. }))
        || !change.client.get_config().await.is_ok_and(lacks_cell)
}

fn set_parameter(config: &mut ClusterConfig, setting: &str) -> anyhow::Result<()> {
    let (key, text) = setting.split_once('=').context("expected KEY=VALUE")?;
    let (key, text) = (key.trim().trim_start_matches("venue."), text.trim());
    ensure!(
        !key.contains("geometry") && !["symbol_bytes", "stripe_count"].contains(&key),
        "the geometry cannot change, because stored pieces depend on it"
    );
    if key == "min_phone_version" {
        config.min_phone_version = text.trim_matches('"').parse()?;
        return Ok(());
    } else if key == "max_offline_age_s" {
        config.max_offline_age_s = text.parse::<u32>().context("expected whole seconds from 0 to 4294967295")?.into();
        return Ok(());
    }
    let mut venue = toml::Table::try_from(&config.venue)?;
    venue.insert(key.to_owned(), text.parse().unwrap_or_else(|_| text.into()));
    config.venue = venue.try_into()?;
    Ok(())
}

fn add_replicas(config: &mut ClusterConfig, hosts: &[String], first_port: Option<u16>) -> anyhow::Result<()> {
    let replica_count = config.coordinators.len() + hosts.len();
    ensure!(
        replica_count % 2 == 1,
        "the cluster would have {replica_count} replicas, which tolerate no more failures than {}, and it cannot shrink; \
         name one more host, or one fewer",
        replica_count - 1
    );
    for (host, offset) in hosts.iter().zip((0u32..).step_by(3)) {
        let first_port = first_port.map(|port| u16::try_from(u32::from(port) + offset + 2).map(|port| port - 2));
        config.coordinators.push(config.coordinators[0].clone());
        let first_port = first_port.transpose().context("the ports from --first-port exceed 65535")?;
        move_server(config, Role::Replica, config.coordinators.len() - 1, host, first_port)?;
    }
    Ok(xorcast_config::validate_config(config)?)
}

/// The cluster would wait for a misspelled host, and could then commit no correction.
async fn check_host(address: &Address) -> anyhow::Result<()> {
    match tokio::time::timeout(HOST_TIMEOUT, address.connect()).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Err(error) if error.kind() != std::io::ErrorKind::ConnectionRefused => {
            anyhow::bail!("cannot reach {address}: {error}; correct the host, or add --allow-unreachable")
        }
        _ => Ok(()),
    }
}

fn move_server(
    config: &mut ClusterConfig,
    role: Role,
    index: usize,
    host: &str,
    first_port: Option<u16>,
) -> anyhow::Result<()> {
    let mut servers: Vec<Vec<&mut Address>> = match role {
        Role::Replica => config
            .coordinators
            .iter_mut()
            .map(|node| vec![&mut node.api_address, &mut node.phone_address, &mut node.peer_address])
            .collect(),
        Role::Origin => {
            config.origins.iter_mut().map(|node| vec![&mut node.http_address, &mut node.fetch_address]).collect()
        }
        Role::Radio => config.radios.iter_mut().map(|node| vec![&mut node.address]).collect(),
    };
    ensure!(
        index < servers.len(),
        "the index is {index}; the configuration has {} such servers, numbered from 0",
        servers.len()
    );
    for (address, offset) in servers.swap_remove(index).into_iter().zip(0..) {
        let port = first_port.map_or(address.port, |port| port + offset);
        *address = format!("{host}:{port}")
            .parse()
            .with_context(|| format!("{host:?} is not a host name or an IP address"))?;
    }
    Ok(())
}
