//! What a restore leaves in a data directory until the cluster has begun its generation.
//!
//! `pending-backup` has the time of `xorcast restore` in 8 little-endian bytes, and then a backup that names the new
//! generation. One of format version 4 names none, and replaces no other generation.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_archive::Generation;
use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;

use super::continuity::MARKER_FILE;
use super::directory::{FileStore, get_partial_path};
use super::format::{DATABASE_FILE, PENDING_BACKUP_FILE, PROGRESS_FILE, RESTORE_MARKER_FILE, describe_error};
use super::snapshot_file::{SnapshotData, decode_snapshot};
use crate::runtime::generate_random_u64;
use crate::types::{LogId, Snapshot};

/// The file `restored` of format version 4 or earlier: the state has come from a backup, and the log may not say so.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RestoreMarker {
    restored_at: Timestamp,
    /// The backup's last entry, in a directory of format version 3 or earlier that has not run since its restore.
    backup_log_id: Option<LogId>,
}

impl RestoreMarker {
    /// Returns the time of the restore, unless the cluster's log, which ends at `last_log_id`, has overridden it.
    pub fn get_effective_time(&self, last_log_id: LogId) -> Option<Timestamp> {
        self.backup_log_id.is_none_or(|log_id| log_id == last_log_id).then_some(self.restored_at)
    }
}

pub struct RestoreFiles {
    files: Arc<dyn FileStore>,
    /// The new generation and the backup's last entry.
    summary: Mutex<Option<(Generation, LogId)>>,
    marker: Mutex<Option<RestoreMarker>>,
}

/// Returns whether `directory` is absent, is empty, or has only the remainder of an interrupted restore and the
/// `lost+found` of a new file system.
pub fn is_directory_unused(directory: &Path) -> bool {
    let ignored_paths = [get_partial_path(&directory.join(PENDING_BACKUP_FILE)), directory.join("lost+found")];
    std::fs::read_dir(directory).into_iter().flatten().flatten().all(|entry| ignored_paths.contains(&entry.path()))
}

/// Fails after an interrupted restore, because the directory would otherwise count as empty and start a new cluster.
pub fn check_interrupted_restore(directory: &Path) -> io::Result<()> {
    match get_partial_path(&directory.join(PENDING_BACKUP_FILE)).try_exists()? {
        true => Err(describe_error("open", directory)(
            "`xorcast restore` was interrupted; repeat it, or empty the directory",
        )),
        false => Ok(()),
    }
}

pub fn write_pending_backup(files: &dyn FileStore, restored_at: Timestamp, backup: &[u8]) -> io::Result<()> {
    files.replace_file(PENDING_BACKUP_FILE, [&restored_at.0.to_le_bytes(), backup])
}

fn read_pending_backup(files: &dyn FileStore) -> io::Result<Option<(Generation, Snapshot)>> {
    let decode_file = |mut bytes: Bytes| -> io::Result<_> {
        let (restored_at, snapshot) = (Some(Timestamp(bytes.try_get_u64_le()?)), decode_snapshot(bytes)?);
        let create_generation = || Generation { restored_at, ..Generation::new(generate_random_u64(), []) };
        Ok((SnapshotData::decode(&snapshot)?.generation.unwrap_or_else(create_generation), snapshot))
    };
    let result = files.read_file(PENDING_BACKUP_FILE)?.map(decode_file).transpose();
    result.map_err(describe_error("read", &files.get_path(PENDING_BACKUP_FILE)))
}

impl RestoreFiles {
    /// A marker that cannot be parsed counts as a restore that has just taken effect.
    pub fn open(files: Arc<dyn FileStore>) -> io::Result<Self> {
        let backup = read_pending_backup(&*files)?;
        let summary = backup.and_then(|(generation, snapshot)| Some((generation, snapshot.meta.last_log_id?)));
        let default = RestoreMarker { restored_at: get_timestamp(), backup_log_id: None };
        let marker =
            files.read_file(RESTORE_MARKER_FILE)?.map(|bytes| serde_json::from_slice(&bytes).unwrap_or(default));
        Ok(Self { files, summary: Mutex::new(summary), marker: Mutex::new(marker) })
    }

    pub fn get_summary(&self) -> Option<(Generation, LogId)> {
        self.summary.lock().clone()
    }

    pub fn get_marker(&self) -> Option<RestoreMarker> {
        *self.marker.lock()
    }

    pub fn read_snapshot(&self) -> io::Result<Option<Snapshot>> {
        Ok(read_pending_backup(&*self.files)?.map(|(_, snapshot)| snapshot))
    }

    pub fn remove_files(&self) -> io::Result<()> {
        (*self.summary.lock(), *self.marker.lock()) = (None, None);
        [PENDING_BACKUP_FILE, RESTORE_MARKER_FILE].iter().try_for_each(|name| self.files.remove_file(name))
    }

    /// Removes the files that opening the log creates. The log must be empty, and the replica must exit next.
    pub fn remove_empty_log(&self) -> io::Result<()> {
        [DATABASE_FILE, MARKER_FILE, PROGRESS_FILE].iter().try_for_each(|name| self.files.remove_file(name))
    }
}
