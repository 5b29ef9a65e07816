//! Disks in memory. A write takes time, and a crash meanwhile loses either the write or only its acknowledgment.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_archive::{ArchiveStorage, ArchivedLog, Change};

use crate::runtime::generate_random_u64;
use crate::storage::{FileStore, LogContent, Mutation, MutationReceiver, Progress};

#[derive(Clone)]
pub struct ReplicaDisk {
    pub log: LogContent,
    files: BTreeMap<String, Bytes>,
    /// `log.progress` as of the last sync.
    synced_progress: Progress,
    replica_count: usize,
}

impl Default for ReplicaDisk {
    fn default() -> Self {
        let mut log = LogContent::default();
        (log.lineage.directory_id, log.lineage.is_replaced) = (generate_random_u64(), true);
        Self { log, files: BTreeMap::new(), synced_progress: Progress::default(), replica_count: 0 }
    }
}

impl ReplicaDisk {
    pub fn lose_unsynced_writes(&mut self) {
        self.log.progress = self.synced_progress;
    }

    /// Returns whether the log had been abandoned.
    pub fn open_log(&mut self, replica_count: usize) -> bool {
        self.log.is_current &= self.replica_count == replica_count;
        let lineage = self.log.lineage.clone();
        if lineage.is_abandoned {
            *self = Self::default();
            self.log.lineage = lineage.carry_over(self.log.lineage.directory_id);
        }
        self.replica_count = replica_count;
        lineage.is_abandoned
    }
}

/// A process's access to a disk. The crash of the process takes the disk out, so later writes fail.
/// The second field is the additional duration of each sync.
pub struct Mount<T>(pub Arc<Mutex<Option<T>>>, pub Arc<Mutex<Duration>>);

impl<T> Clone for Mount<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<T> Mount<T> {
    pub fn new(disk: T) -> Self {
        Self(Arc::new(Mutex::new(Some(disk))), Arc::default())
    }

    pub fn access<R>(&self, operation: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        self.0.lock().as_mut().map(operation).ok_or_else(|| io::Error::other("the process has crashed"))
    }

    async fn write_with_sync(&self, operation: impl FnOnce(&mut T)) -> io::Result<()> {
        let max_delay_ms = if fastrand::u32(..100) == 0 { 200 } else { 4 };
        let sync_delay = *self.1.lock();
        sleep(sync_delay + Duration::from_millis(fastrand::u64(..max_delay_ms))).await;
        self.access(operation)?;
        sleep(Duration::from_millis(fastrand::u64(..max_delay_ms))).await;
        self.access(|_| ())
    }
}

impl Mount<ReplicaDisk> {
    pub async fn write_mutations(self, mut receiver: MutationReceiver) {
        let mut group = Vec::new();
        while receiver.recv_many(&mut group, usize::MAX).await > 0 {
            let (mutations, completions): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let needs_sync = mutations.iter().flatten().any(|mutation| !matches!(mutation, Mutation::SaveProgress(_)));
            let write = |disk: &mut ReplicaDisk| {
                mutations.iter().flatten().for_each(|mutation| disk.log.apply_mutation(mutation));
                if needs_sync {
                    disk.synced_progress = disk.log.progress;
                }
            };
            if if needs_sync { self.write_with_sync(write).await } else { self.access(write) }.is_err() {
                return;
            }
            completions.into_iter().for_each(|completion| completion(Ok(())));
        }
    }
}

impl FileStore for Mount<ReplicaDisk> {
    fn get_path(&self, name: &str) -> PathBuf {
        name.into()
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.access(|disk| disk.files.get(name).cloned())
    }

    fn replace_file(&self, name: &str, parts: [&[u8]; 2]) -> io::Result<()> {
        self.access(|disk| drop(disk.files.insert(name.to_owned(), parts.concat().into())))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.access(|disk| drop(disk.files.remove(name)))
    }
}

impl ArchiveStorage for Mount<ArchivedLog> {
    fn commit_change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(self.write_with_sync(move |log| {
            (log.status, log.snapshot) = (change.status, change.snapshot.or(log.snapshot.take()));
            log.entries.retain(|&(index, _)| index >= change.first_kept_index);
            log.entries.extend(change.entries);
        }))
    }

    fn read_log(&self) -> BoxFuture<'_, io::Result<ArchivedLog>> {
        Box::pin(async { self.access(|log| log.clone()) })
    }

    fn set_log_aside(&self, _: u64) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(self.write_with_sync(|log| *log = ArchivedLog::default()))
    }

    fn check_health(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.access(|_| ()) })
    }
}
