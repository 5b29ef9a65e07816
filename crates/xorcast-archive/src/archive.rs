//! The archive's rules and its pull loop.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::sleep;

use crate::database::ArchiveDatabase;
use crate::protocol::call_server;
use crate::storage::{ArchiveStorage, Change};
use crate::{ArchiveRequest, ArchiveStatus, LogUpdate, PullRequest, Transport, decode_record, encode_record};

/// The pause after a failed request, and after a response that the archive has rejected.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Archive {
    storage: Arc<dyn ArchiveStorage>,
    /// What has been synced.
    status: watch::Sender<ArchiveStatus>,
    /// Held during a write.
    write_lock: Arc<Mutex<()>>,
}

impl Archive {
    /// Opens or creates the archive in `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let (database, status) = ArchiveDatabase::open(directory)?;
        Ok(Self::new(database, status))
    }

    /// `status` is that of the content of `storage`.
    pub fn new(storage: impl ArchiveStorage, status: ArchiveStatus) -> Self {
        Self { storage: Arc::new(storage), status: watch::Sender::new(status), write_lock: Arc::default() }
    }

    pub fn get_status(&self) -> ArchiveStatus {
        self.status.borrow().clone()
    }

    /// Answers an encoded [`ArchiveRequest`]. Cancel safe: a write that has begun finishes, and later statuses show it.
    pub async fn answer_request(&self, request: Bytes) -> io::Result<Bytes> {
        match decode_record(&request)? {
            ArchiveRequest::GetStatus => Ok(encode_record(&self.get_status())),
            ArchiveRequest::ReadLog => Ok(encode_record(&self.storage.read_log().await?)),
            ArchiveRequest::RaiseTimeline { generation_id, timeline } => {
                let guard = self.write_lock.clone().lock_owned().await;
                let status = self.get_status();
                if status.position.is_some() && status.generation.id == generation_id && status.timeline < timeline {
                    let status = ArchiveStatus { timeline, ..status };
                    let change = Change { status, snapshot: None, first_kept_index: 0, entries: vec![] };
                    self.commit_change(guard, change).await?;
                }
                Ok(encode_record(&self.get_status()))
            }
        }
    }

    /// Copies the log until storage fails. Every replica gets a request, so a new leader can answer at once.
    pub async fn pull_log(&self, origin_index: u8, replicas: &dyn Transport) -> io::Error {
        let pull = |replica| Box::pin(self.pull_from_replica(origin_index, replicas, replica));
        tokio::select! {
            (Err(error), ..) = select_all((0..replicas.count_servers()).map(pull)) => error,
            Err(error) = self.monitor_storage() => error,
        }
    }

    /// An archive without writes would otherwise keep reporting a position that it has lost.
    async fn monitor_storage(&self) -> io::Result<Infallible> {
        loop {
            sleep(HEALTH_CHECK_INTERVAL).await;
            self.storage.check_health().await?;
        }
    }

    async fn pull_from_replica(
        &self,
        origin_index: u8,
        replicas: &dyn Transport,
        replica: usize,
    ) -> io::Result<Infallible> {
        loop {
            let request = PullRequest { origin_index, status: self.get_status() };
            let is_accepted = match call_server(replicas, replica, &request).await {
                Ok(Some(update)) => self.store_update(&request.status, update).await?,
                Ok(None) => true,
                Err(error) => {
                    tracing::debug!(replica, %error, "cannot pull the log");
                    false
                }
            };
            if !is_accepted {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns `false` if the archive has changed since it had the status `base`, or `update` is not of its timeline.
    pub(crate) async fn store_update(&self, base: &ArchiveStatus, update: LogUpdate) -> io::Result<bool> {
        let guard = self.write_lock.clone().lock_owned().await;
        let mut status = self.get_status();
        let is_outdated = status.get_position_in(&update.generation).is_some() && update.timeline < status.timeline;
        if status != *base || is_outdated || status.conflicts_with(&update.generation) {
            return Ok(false);
        }
        if let Some(position) = status.position.filter(|_| update.generation.replaces(&status.generation)) {
            if !update.generation.has_replayed(status.generation.id, position) {
                tracing::warn!("{} lacks entries of {}; setting them aside", update.generation, status.generation);
                self.storage.set_log_aside(status.generation.id).await?;
            }
            status = ArchiveStatus::default();
        }
        let LogUpdate { generation, timeline, position, snapshot, entries } = update;
        let first_index = entries.first().map_or(position.index + 1, |&(index, _)| index);
        let first_kept_index = match (status.position, &snapshot) {
            (last, _) if last.is_none_or(|last| last.index + 1 != first_index) => u64::MAX,
            (_, Some(_)) => status.snapshot_index.map_or(0, |index| index + 1),
            (_, None) => 0,
        };
        let (snapshot_index, snapshot) = snapshot.unzip();
        if let Some(snapshot) = &snapshot {
            status = ArchiveStatus { snapshot_index, snapshot_bytes: snapshot.len() as u64, entry_bytes: 0, ..status };
        }
        let entry_bytes = status.entry_bytes + entries.iter().map(|(_, entry)| entry.len() as u64).sum::<u64>();
        let status = ArchiveStatus { generation, timeline, position: Some(position), entry_bytes, ..status };
        self.commit_change(guard, Change { status, snapshot, first_kept_index, entries }).await.map(|()| true)
    }

    /// The task outlives a cancelled caller, so a write that is slower than the caller's timeout is needed only once.
    async fn commit_change(&self, write_guard: OwnedMutexGuard<()>, change: Change) -> io::Result<()> {
        let storage = self.storage.clone();
        let status_sender = self.status.clone();
        let write_task = tokio::spawn(async move {
            let status = change.status.clone();
            storage.commit_change(change).await?;
            status_sender.send_replace(status);
            drop(write_guard);
            Ok(())
        });
        write_task.await?
    }
}
