//! A replica's data directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `log.redb` | format version, cluster identity, vote, and the log entries since the last compaction |
//! | `snapshot` | the latest snapshot of the replicated state |
//! | `start-marker`, `commit-count` | evidence that `log.redb` is not an earlier copy; see [`continuity`] |
//!
//! A write is acknowledged only after it is synced. After a failed write, such as on a full disk, the replica stops.
//!
//! Each batch and each snapshot carries the format version of its payload, so one log holds old and new commands.

mod continuity;
mod database;
mod format;
mod log_store;
mod snapshot_file;
mod state_machine;
#[cfg(test)]
mod tests;

pub use database::ClusterIdentity;
pub use format::FORMAT_VERSION;
pub use log_store::{LogPosition, LogStore};
pub use snapshot_file::{decode_snapshot, encode_snapshot};
pub use state_machine::{Raft, ResponseSlot, StateMachine, restore_application};
