//! A replica's data directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `log.redb` | format version, cluster identity, lineage, vote, and the log entries since the last compaction |
//! | `snapshot` | the latest snapshot of the replicated state |
//! | `progress` | the committed and the confirmed position |
//! | `start-marker` | evidence that `log.redb` is not an earlier copy; see [`continuity`] |
//! | `pending-backup` | a restore that awaits the answers of the other replicas |
//! | `restored` | a restore by format version 4 or earlier, until the upgrade |
//! | `abandoned-*/` | the files of a history that the cluster has left |
//!
//! A write is acknowledged only after it is synced. After a failed write, such as on a full disk, the replica stops.
//!
//! Each batch and each snapshot carries the format version of its payload, so one log holds old and new commands.

mod abandoned_state;
mod commit_counter;
mod continuity;
mod database;
mod directory;
mod format;
mod legacy_lineage;
mod log_store;
mod progress_file;
mod restore_files;
mod snapshot_file;
mod state_machine;
#[cfg(test)]
mod tests;

pub use abandoned_state::list_abandoned_states;
pub use database::{ClusterIdentity, Mutation};
pub use directory::{Directory, FileStore};
pub use format::{FORMAT_VERSION, PROGRESS_FILE};
pub use log_store::{LogState, LogStore, VoteWrite};
pub use restore_files::{
    RestoreFiles, RestoreMarker, check_interrupted_restore, is_directory_unused, write_pending_backup,
};
pub use snapshot_file::{SnapshotData, decode_snapshot, encode_snapshot, read_snapshot_bytes};
pub use state_machine::{MAX_SNAPSHOT_INTERVAL_ENTRIES, Raft, ResponseSlot, StateMachine};
#[cfg(test)]
pub use {database::LogContent, log_store::MutationReceiver, progress_file::Progress};

/// Returns whether a replica has run in `directory`, or a backup has been restored into it.
pub fn has_replica_state(directory: &std::path::Path) -> bool {
    [format::DATABASE_FILE, format::PENDING_BACKUP_FILE].iter().any(|name| directory.join(name).exists())
}
