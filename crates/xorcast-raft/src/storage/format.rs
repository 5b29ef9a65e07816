//! What the files of a data directory share: the format version, and the wording of errors.

use std::io;
use std::path::Path;

pub const DATABASE_FILE: &str = "log.redb";
pub const SNAPSHOT_FILE: &str = "snapshot";
pub const PROGRESS_FILE: &str = "progress";
pub const PENDING_BACKUP_FILE: &str = "pending-backup";
pub const RESTORE_MARKER_FILE: &str = "restored";
/// Version of the data directory and of backups. It covers the encoding of commands and of the replicated state.
pub const FORMAT_VERSION: u32 = 5;

/// Replacing a single file would combine two states, so the remedy covers the directory.
pub const DAMAGE_REMEDY: &str = "stop the replica, move its whole data directory away, and start it: it then copies the \
    state from the other replicas. If no other replica has the state, run `xorcast restore`";

/// Returns a function that adds the operation and `path` to an error.
pub fn describe_error<E: std::fmt::Display>(operation: &str, path: &Path) -> impl Fn(E) -> io::Error {
    move |cause| io::Error::other(format!("cannot {operation} {}: {cause}", path.display()))
}

pub fn check_format_version(version: u32) -> io::Result<()> {
    match version {
        1..=FORMAT_VERSION => Ok(()),
        _ => Err(io::Error::other(format!("the format version is {version}; expected 1 to {FORMAT_VERSION}"))),
    }
}
