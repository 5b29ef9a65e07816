//! `xorcast coordinator`

use std::path::PathBuf;

use xorcast_cluster::{CoordinatorSecrets, SecretFile};
use xorcast_config::{CONFIG_FILE, ClusterConfig};
use xorcast_coordinator::{Coordinator, CoordinatorOptions};
use xorcast_net::{ConfigFile, wait_for_shutdown_signal};
use xorcast_proto::ReplicaIndex;

use crate::allocator::enable_mimalloc;
use crate::api_command::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster configuration.
    #[arg(long, value_name = "FILE", default_value = CONFIG_FILE)]
    config: PathBuf,
    /// This replica's index in `coordinators`, from 0.
    #[arg(long)]
    index: u8,
    /// Holds the replicated state [default: coordinator-INDEX beside the configuration].
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The coordinators' keys [default: secrets/coordinator.toml beside the configuration].
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Append every order to this CSV file, to verify that no opted-out phone is scheduled.
    #[arg(long, value_name = "FILE")]
    order_log: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    enable_mimalloc();
    let config = ClusterConfig::load(&arguments.config)?;
    let secrets_path = arguments.secrets.unwrap_or_else(|| SecretFile::Coordinator.get_path(&arguments.config));
    let data_directory = (arguments.data_directory)
        .unwrap_or_else(|| arguments.config.with_file_name(format!("coordinator-{}", arguments.index)));
    let options = CoordinatorOptions {
        secrets: CoordinatorSecrets::load(&secrets_path, &config.load_latest(&data_directory))?,
        config,
        replica: ReplicaIndex(arguments.index),
        data_directory,
        order_log_path: arguments.order_log,
    };
    block_on(async {
        let shutdown = wait_for_shutdown_signal();
        Ok(Coordinator::start(options)?.run_until(shutdown).await?)
    })?
}
