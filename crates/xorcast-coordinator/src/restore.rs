//! Restores the replicated state from a backup.
//!
//! Phones remember allocation revisions and content IDs from after the backup. A marker file makes the restored replica
//! commit a command that skips those identifiers before it serves. In a cluster with newer state, that is harmless.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use xorcast_control::{Command, VenueState};
use xorcast_net::{ClusterConfig, get_timestamp};

use crate::raft::{self, ClusterIdentity, Proposer};
use crate::venue::SharedVenue;

const MARKER_FILE: &str = "restored";

/// Creates a replica's data directory from `backup`. `data_directory` must be empty or absent.
pub async fn restore_backup(backup: Vec<u8>, config: &ClusterConfig, data_directory: &Path) -> io::Result<()> {
    let check_state = |venue: &SharedVenue| check_backup(&venue.read_state(), config).map_err(io::Error::other);
    raft::restore_backup(
        backup.into(),
        data_directory,
        ClusterIdentity::new(config),
        SharedVenue::default(),
        check_state,
    )
    .await?;
    File::create(data_directory.join(MARKER_FILE))?;
    File::open(data_directory)?.sync_all()
}

fn check_backup(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.get_config().revision > 0 {
        let stored = ClusterConfig::parse(&state.get_config().text).map_err(|error| error.to_string())?;
        if stored.get_cluster_id() != config.get_cluster_id() {
            return Err("the backup belongs to a cluster with another `trust.coordinator_key`".to_owned());
        } else if config.is_superseded_by(&stored) {
            return check_manifests(state, &stored);
        }
    }
    let cell_count = config.venue.cell_count;
    match state.get_seats().values().max().filter(|cell| cell.0 >= cell_count) {
        Some(cell) => Err(format!("the backup has seats in cell {cell}, but `venue.cell_count` is {cell_count}")),
        None => check_manifests(state, config),
    }
}

/// Checks that phones with `config` can decode the clips of `state`.
pub fn check_geometry(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    let expected = config.venue.geometry;
    match state.list_manifests().map(|(_, signed)| signed.payload.geometry).find(|&actual| actual != expected) {
        Some(actual) => Err(format!("the stored clips have {actual:?}, but `venue.geometry` is {expected:?}")),
        None => Ok(()),
    }
}

/// Checks that phones with `config` accept the manifests of `state`.
pub fn check_manifests(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.list_manifests().any(|(_, signed)| config.trust.origin_key.verify(signed).is_err()) {
        return Err("the stored clips are signed with another key than `trust.origin_key`".to_owned());
    }
    check_geometry(state, config)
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
