//! The interface through which an archive stores its log.

use std::io;

use bytes::Bytes;
use futures_util::future::BoxFuture;

use crate::{ArchiveStatus, ArchivedLog};

/// One atomic write.
pub struct Change {
    pub status: ArchiveStatus,
    /// Replaces the stored snapshot.
    pub snapshot: Option<Bytes>,
    /// The stored entries before this index are removed, before `entries` are added.
    pub first_kept_index: u64,
    pub entries: Vec<(u64, Bytes)>,
}

/// Each write is synced before its future completes. Writes take effect in the order of the calls.
pub trait ArchiveStorage: Send + Sync + 'static {
    fn commit_change(&self, change: Change) -> BoxFuture<'_, io::Result<()>>;

    fn read_log(&self) -> BoxFuture<'_, io::Result<ArchivedLog>>;

    /// Keeps the content, which is of the generation `generation_id`, elsewhere, and leaves the storage empty.
    fn set_log_aside(&self, generation_id: u64) -> BoxFuture<'_, io::Result<()>>;

    /// Fails if a restart would not find the content, or if an operation has shown it to be damaged.
    fn check_health(&self) -> BoxFuture<'_, io::Result<()>>;
}
