//! The file `pending-backup`: the time of `xorcast restore` in 8 little-endian bytes, and then the backup.

use std::io;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use xorcast_proto::Timestamp;

use super::format::describe_error;
use super::snapshot_file::{decode_snapshot, get_partial_path, replace_file};
use crate::raft::types::{LogId, Snapshot};

pub(super) const PENDING_BACKUP_FILE: &str = "pending-backup";

pub struct PendingBackup {
    path: PathBuf,
    /// The backup's last entry and the time of the restore, while the file exists.
    summary: Mutex<Option<(LogId, Timestamp)>>,
}

impl PendingBackup {
    /// Returns whether `directory` is absent, is empty, or has only the remainder of an interrupted write.
    pub fn is_directory_unused(directory: &Path) -> bool {
        let partial_path = get_partial_path(&directory.join(PENDING_BACKUP_FILE));
        std::fs::read_dir(directory).into_iter().flatten().flatten().all(|entry| entry.path() == partial_path)
    }

    pub fn write_file(directory: &Path, restored_at: Timestamp, backup: &[u8]) -> io::Result<()> {
        let path = directory.join(PENDING_BACKUP_FILE);
        std::fs::create_dir_all(directory)
            .and_then(|()| replace_file(&path, [&restored_at.0.to_le_bytes(), backup]))
            .map_err(describe_error("write", &path))
    }

    /// Fails after an interrupted restore, because the directory would otherwise count as empty and start a new cluster.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut backup = Self { path: directory.join(PENDING_BACKUP_FILE), summary: Mutex::default() };
        if get_partial_path(&backup.path).try_exists()? {
            let cause = "`xorcast restore` was interrupted; repeat it, or empty the directory";
            return Err(describe_error("open", directory)(cause));
        } else if backup.path.try_exists()? {
            let (restored_at, snapshot) = backup.read_file()?;
            backup.summary = Mutex::new(snapshot.meta.last_log_id.map(|log_id| (log_id, restored_at)));
        }
        Ok(backup)
    }

    pub fn get_summary(&self) -> Option<(LogId, Timestamp)> {
        *self.summary.lock()
    }

    pub fn read_file(&self) -> io::Result<(Timestamp, Snapshot)> {
        let decode_file = |mut bytes: Bytes| Ok((Timestamp(bytes.try_get_u64_le()?), decode_snapshot(bytes)?));
        std::fs::read(&self.path).map(Bytes::from).and_then(decode_file).map_err(describe_error("read", &self.path))
    }

    /// Returns whether the file existed.
    pub fn remove_file(&self) -> io::Result<bool> {
        let existed = self.summary.lock().take().is_some();
        if existed {
            std::fs::remove_file(&self.path).map_err(describe_error("remove", &self.path))?;
        }
        Ok(existed)
    }
}
