//! Tells every replica that the cluster's state has come from a backup, before any of them serves.
//!
//! The backup's state can have an earlier format, so only a command can change it. Until that has been committed, a
//! file says so, and replicas exchange it with their log positions.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_net::{get_timestamp, replace_file};
use xorcast_proto::Timestamp;

use super::storage::RESTORE_MARKER_FILE;
use super::types::LogId;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RestoreMarker {
    pub restored_at: Timestamp,
    /// The backup's last entry, in a directory of format version 3 or earlier that has not been started since its restore.
    pub backup_log_id: Option<LogId>,
}

pub struct RestoreMarkerFile {
    path: PathBuf,
    marker: Mutex<Option<RestoreMarker>>,
}

impl RestoreMarkerFile {
    /// A file that cannot be parsed counts as a restore that has just taken effect.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(RESTORE_MARKER_FILE);
        let default = RestoreMarker { restored_at: get_timestamp(), backup_log_id: None };
        let bytes = path.try_exists()?.then(|| std::fs::read(&path)).transpose()?;
        Ok(Self { marker: Mutex::new(bytes.map(|bytes| serde_json::from_slice(&bytes).unwrap_or(default))), path })
    }

    pub fn get_marker(&self) -> Option<RestoreMarker> {
        *self.marker.lock()
    }

    pub fn get_restore_time(&self) -> Option<Timestamp> {
        Some(self.get_marker()?.restored_at)
    }

    pub fn set_marker(&self, marker: Option<RestoreMarker>) -> io::Result<()> {
        match marker {
            _ if marker == self.get_marker() => {}
            Some(marker) => {
                replace_file(&self.path, &serde_json::to_string(&marker)?, 0o644).map_err(io::Error::other)?
            }
            None => std::fs::remove_file(&self.path)?,
        }
        *self.marker.lock() = marker;
        Ok(())
    }

    /// Keeps a marker only if the backup of one of `markers` is the cluster's state, whose log ends at `last_log_id`.
    pub fn resolve_markers(&self, markers: Vec<RestoreMarker>, last_log_id: Option<LogId>) -> io::Result<()> {
        let is_in_effect =
            |marker: &RestoreMarker| marker.backup_log_id.is_none() || marker.backup_log_id == last_log_id;
        let times = markers.into_iter().chain(self.get_marker()).filter(is_in_effect).map(|marker| marker.restored_at);
        self.set_marker(times.max().map(|restored_at| RestoreMarker { restored_at, backup_log_id: None }))
    }
}
