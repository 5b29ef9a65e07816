//! `xorcast restore`

use std::path::PathBuf;

use anyhow::Context;
use xorcast_net::{CONFIG_FILE, ClusterConfig};

use crate::api_command::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file that `xorcast backup` wrote.
    file: PathBuf,
    /// The replica's data directory. It must be empty or absent, or have only the partial file of an interrupted restore.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The cluster configuration.
    #[arg(long, value_name = "FILE", default_value = CONFIG_FILE)]
    config: PathBuf,
}

pub fn run(Arguments { file, data_directory, config }: Arguments) -> anyhow::Result<()> {
    let config = ClusterConfig::load(&config)?;
    let restoration =
        async { xorcast_coordinator::restore_backup(std::fs::read(&file)?, &config, &data_directory).await };
    block_on(restoration)?.with_context(|| format!("cannot restore {}", file.display()))?;
    println!("Restored {} to {}.", file.display(), data_directory.display());
    println!("Start this replica, and start the others with empty data directories.");
    println!("The cluster then serves nobody until you confirm the restore; `xorcast status` shows how.");
    Ok(())
}
