//! Local evidence that the database is the one that the previous process wrote last, and not an earlier copy.
//!
//! The database stores a [`Continuity`] in each transaction, and each part detects one kind of rollback:
//!
//! - The inode change time of `start-marker` cannot be set or copied, so restoring the directory changes it.
//! - The [`CommitCounter`] is outside the directory, so it is ahead of a database that was restored alone, moved away and
//!   back, or rolled back with its file system.
//! - The boot ID changes when the machine restarts, as it does for a restored disk image.
//!
//! Missing evidence is harmless: the replica then checks its disk against the other servers, as `recovery_plan` describes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::commit_counter::CommitCounter;
use super::format::DATABASE_FILE;

pub(super) const MARKER_FILE: &str = "start-marker";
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
    commit_counter: Option<CommitCounter>,
    /// The database is new, a copy, or behind the counter. A reboot alone leaves no such evidence.
    pub is_replaced: bool,
}

impl ContinuityTracker {
    /// Compares `stored`, from the database, with the evidence in `directory`.
    pub fn open(directory: &Path, mut stored: Continuity) -> io::Result<Self> {
        let has_marker = directory.join(MARKER_FILE).try_exists()?;
        let marker = File::options().append(true).create(true).open(directory.join(MARKER_FILE))?.metadata()?;
        let database_inode = fs::metadata(directory.join(DATABASE_FILE))?.ino();
        let (commit_counter, commit_count) = CommitCounter::open(directory)
            .inspect_err(|error| tracing::warn!(%error, "every start of this replica will wait for all other replicas"))
            .ok()
            .unzip();
        let boot_id = fs::read_to_string(BOOT_ID_PATH).ok().filter(|_| commit_counter.is_some());
        let marker_change_time = (marker.ctime(), marker.ctime_nsec());
        let actual_fingerprint = boot_id.map(|boot_id| Fingerprint { boot_id, database_inode, marker_change_time });
        let is_copy = stored.fingerprint.as_ref().is_some_and(|stored| {
            stored.database_inode != database_inode || (has_marker && stored.marker_change_time != marker_change_time)
        });
        let min_count = commit_counter.as_ref().map_or(0, |counter| counter.min_count);
        let has_other_database = commit_counter.as_ref().is_some_and(|counter| counter.has_other_database);
        let is_replaced = stored.commit_count == 0 || is_copy || has_other_database || min_count > stored.commit_count;
        let has_all_commits = commit_count.flatten().is_some_and(|count| count <= stored.commit_count);
        if !has_all_commits || has_other_database || stored.fingerprint != actual_fingerprint {
            stored.fingerprint = None;
        }
        // The count never decreases, so it stays ahead of every other directory that has been at this path.
        stored.commit_count = stored.commit_count.max(min_count);
        Ok(Self { continuity: stored, actual_fingerprint, commit_counter, is_replaced })
    }

    pub fn is_current(&self) -> bool {
        self.continuity.fingerprint.is_some()
    }

    pub fn set_current(&mut self, is_current: bool) {
        self.continuity.fingerprint = self.actual_fingerprint.clone().filter(|_| is_current);
    }

    pub fn get_continuity(&self) -> &Continuity {
        &self.continuity
    }

    /// Returns the value that the next transaction stores.
    pub fn begin_commit(&mut self) -> &Continuity {
        self.continuity.commit_count += 1;
        &self.continuity
    }

    pub fn finish_commit(&self) -> io::Result<()> {
        self.commit_counter.as_ref().map_or(Ok(()), |counter| counter.set_count(self.continuity.commit_count))
    }
}
