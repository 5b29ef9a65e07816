//! Restores the replicated state from a backup.
//!
//! Phones remember allocation revisions and content IDs from after the backup. A marker file makes the restored replica
//! commit a command that skips those identifiers before it serves. In a cluster with newer state, that is harmless.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use xorcast_control::Command;
use xorcast_net::{ClusterConfig, get_timestamp};

use crate::raft::{self, ClusterIdentity, Proposer};
use crate::venue::SharedVenue;

const MARKER_FILE: &str = "restored";

/// Creates a replica's data directory from `backup`. `data_directory` must be empty or absent.
pub async fn restore_backup(backup: Vec<u8>, config: &ClusterConfig, data_directory: &Path) -> io::Result<()> {
    raft::restore_backup(backup.into(), data_directory, ClusterIdentity::new(config), SharedVenue::default()).await?;
    File::create(data_directory.join(MARKER_FILE))?;
    File::open(data_directory)?.sync_all()
}

/// Does nothing unless `data_directory` has just been restored.
pub async fn finish_restore(data_directory: &Path, proposer: &Proposer<SharedVenue>) -> io::Result<()> {
    let marker_path = data_directory.join(MARKER_FILE);
    if marker_path.try_exists()? {
        while proposer.commit_command(&Command::SkipIdentifiers { now: get_timestamp() }).await.is_none() {
            tokio::task::yield_now().await;
        }
        fs::remove_file(marker_path)?;
    }
    Ok(())
}
