//! Local evidence that the database is the one that the previous process wrote last, and not an earlier copy.
//!
//! The database stores a [`Continuity`] in each transaction, and each part detects one kind of rollback:
//!
//! - The inode change time of `start-marker` cannot be set or copied, so restoring the directory changes it.
//! - `commit-count` is written after each transaction, so it is ahead of a database that was restored alone.
//! - The boot ID changes when the machine restarts, as it does for a restored disk image.
//!
//! Missing evidence is harmless: the replica then waits for all other replicas, as `recovery` describes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::format::DATABASE_FILE;

const MARKER_FILE: &str = "start-marker";
const COMMIT_COUNT_FILE: &str = "commit-count";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Fingerprint {
    boot_id: String,
    database_inode: u64,
    marker_change_time: (i64, i64),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Continuity {
    /// `None` while the database may lack acknowledged writes.
    fingerprint: Option<Fingerprint>,
    commit_count: u64,
}

pub struct ContinuityTracker {
    continuity: Continuity,
    actual_fingerprint: Option<Fingerprint>,
    commit_count_file: File,
}

impl ContinuityTracker {
    /// Compares `stored`, from the database, with the evidence in `directory`.
    pub fn open(directory: &Path, mut stored: Continuity) -> io::Result<Self> {
        let open_file =
            |name| File::options().read(true).write(true).create(true).truncate(false).open(directory.join(name));
        let marker = open_file(MARKER_FILE)?.metadata()?;
        let database_inode = fs::metadata(directory.join(DATABASE_FILE))?.ino();
        let actual_fingerprint = fs::read_to_string(BOOT_ID_PATH).ok().map(|boot_id| Fingerprint {
            boot_id,
            database_inode,
            marker_change_time: (marker.ctime(), marker.ctime_nsec()),
        });
        let commit_count_file = open_file(COMMIT_COUNT_FILE)?;
        let mut bytes = [0; 8];
        let has_all_commits =
            commit_count_file.read_exact_at(&mut bytes, 0).is_ok() && u64::from_le_bytes(bytes) <= stored.commit_count;
        if !has_all_commits || stored.fingerprint != actual_fingerprint {
            stored.fingerprint = None;
        }
        Ok(Self { continuity: stored, actual_fingerprint, commit_count_file })
    }

    pub fn is_current(&self) -> bool {
        self.continuity.fingerprint.is_some()
    }

    pub fn mark_current(&mut self) {
        self.continuity.fingerprint = self.actual_fingerprint.clone();
    }

    /// Returns the value that the next transaction stores.
    pub fn begin_commit(&mut self) -> &Continuity {
        self.continuity.commit_count += 1;
        &self.continuity
    }

    /// Needs no sync: the file matters only until the machine restarts.
    pub fn finish_commit(&self) -> io::Result<()> {
        self.commit_count_file.write_all_at(&self.continuity.commit_count.to_le_bytes(), 0)
    }
}
