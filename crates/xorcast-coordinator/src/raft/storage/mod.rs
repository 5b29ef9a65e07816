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
mod log_store;
mod snapshot_file;
mod state_machine;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;

pub use database::ClusterIdentity;
pub use log_store::{LogPosition, LogStore};
pub use snapshot_file::{decode_snapshot, encode_snapshot};
pub use state_machine::{ResponseSlot, StateMachine, restore_application};

/// Version of the data directory and of backups. It covers the encoding of commands and of the replicated state.
pub const FORMAT_VERSION: u32 = 3;

/// Returns a function that adds the operation and `path` to an error.
fn describe_error<E: std::fmt::Display>(operation: &str, path: &Path) -> impl Fn(E) -> io::Error {
    move |cause| io::Error::other(format!("cannot {operation} {}: {cause}", path.display()))
}

fn check_format_version(version: u32) -> io::Result<()> {
    match version {
        1..=FORMAT_VERSION => Ok(()),
        _ => Err(io::Error::other(format!("the format version is {version}; expected 1 to {FORMAT_VERSION}"))),
    }
}
