//! The log archive: an origin's copy of the coordinator's committed log.
//!
//! An archive pulls entries and snapshots from the leader, syncs them, and reports its position with its next request.
//! It stores them as opaque bytes, and holds no vote. The replicas use it to confirm writes, to start while one of them is
//! absent, and to detect lost writes; `xorcast restore` replays it. `xorcast-raft` has the rules.

mod archive;
mod database;
mod database_file;
mod generation;
mod log_position;
mod protocol;
mod storage;
#[cfg(test)]
mod tests;
mod update_encoding;

pub use archive::Archive;
pub use database::{DATABASE_FILE, list_abandoned_logs, read_log_file};
pub use database_file::DatabaseFile;
pub use generation::Generation;
pub use log_position::LogPosition;
pub use protocol::{
    ArchiveRequest, ArchiveStatus, ArchivedLog, LogUpdate, PULL_HOLD_TIME, PullRequest, STALL_TIMEOUT, Transport,
    decode_record, encode_record, fetch_log, fetch_status, raise_timeline,
};
pub use storage::{ArchiveStorage, Change};
pub use update_encoding::encode_update;
