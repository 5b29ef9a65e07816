//! A replica's data directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `log.redb` | format version, cluster identity, lineage, vote, and the log entries since the last compaction |
//! | `snapshot` | the latest snapshot of the replicated state |
//! | `start-marker` | evidence that `log.redb` is not an earlier copy; see [`continuity`] |
//! | `pending-backup` | a backup that awaits the positions of the other replicas |
//! | `restored` | the state has come from a backup, and its log may not say so yet |
//! | `abandoned-*/` | the files of a history that the cluster has left |
//!
//! A write is acknowledged only after it is synced. After a failed write, such as on a full disk, the replica stops.
//!
//! Each batch and each snapshot carries the format version of its payload, so one log holds old and new commands.

mod abandoned_state;
mod commit_counter;
mod continuity;
mod database;
mod format;
mod log_store;
mod pending_backup;
mod snapshot_file;
mod state_machine;
#[cfg(test)]
mod tests;

pub use abandoned_state::{has_snapshot, list_abandoned_states, set_state_aside};
pub use database::ClusterIdentity;
pub use format::{FORMAT_VERSION, RESTORE_MARKER_FILE};
pub use log_store::{LogPosition, LogStore};
pub use pending_backup::PendingBackup;
pub use snapshot_file::{decode_snapshot, encode_snapshot};
pub use state_machine::{Raft, ResponseSlot, StateMachine, restore_application};

/// Returns whether a replica has run in `directory`, or a backup has been restored into it.
pub fn has_replica_state(directory: &std::path::Path) -> bool {
    [format::DATABASE_FILE, pending_backup::PENDING_BACKUP_FILE].iter().any(|name| directory.join(name).exists())
}

/// Removes the files that [`LogStore::open`] creates. The log must be empty, and the replica must exit next.
pub fn remove_empty_log(directory: &std::path::Path) -> std::io::Result<()> {
    [format::DATABASE_FILE, continuity::MARKER_FILE]
        .iter()
        .try_for_each(|name| std::fs::remove_file(directory.join(name)))
}
