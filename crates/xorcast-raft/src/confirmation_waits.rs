//! A node's waits for the confirmation of its writes, and its announcements of them.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use crate::confirmation::Confirmation;
use crate::log_feed::find_commit_point;
use crate::node::RaftNode;
use crate::storage::Raft;
use crate::types::{Application, LogId};

/// The leader sends a heartbeat for a new confirmed position at most this often. The confirmation of routine commands
/// waits for the next entry or the next periodic heartbeat.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(10);

impl<A: Application> RaftNode<A> {
    /// Waits until everything that this replica has applied is confirmed, for as long as that takes.
    pub async fn wait_for_confirmation(&self) {
        let (index, mut receiver) = (self.get_applied_index(), self.network.confirmation.subscribe());
        _ = receiver.wait_for(|confirmation| confirmation.log_id.is_some_and(|log_id| log_id.index >= index)).await;
    }

    /// Like [`Self::wait_for_confirmation`], but only an archive counts, so that a restore has the entries too.
    pub async fn wait_for_archive(&self) {
        let (index, mut receiver) = (self.get_applied_index(), self.network.confirmation.subscribe());
        _ = receiver
            .wait_for(|confirmation| confirmation.get_archived().is_some_and(|log_id| log_id.index >= index))
            .await;
    }

    pub fn get_confirmed_index(&self) -> u64 {
        self.network.confirmation.borrow().log_id.map_or(0, |log_id| log_id.index)
    }

    /// It covers a command from the time at which its completion runs.
    pub fn get_applied_index(&self) -> u64 {
        self.history.lock().get_last_log_id().map_or(0, |log_id| log_id.index)
    }

    /// Lists the last index that each origin has archived, as far as the leader has heard.
    pub fn list_archive_positions(&self) -> Vec<Option<u64>> {
        let archives = self.network.confirmation.borrow().archives.clone();
        (0..self.origins.count_servers()).map(|index| Some((*archives.get(index)?)?.index)).collect()
    }

    /// `position` is in this replica's log.
    pub(crate) fn record_archive_position(&self, origin_index: usize, position: Option<LogId>) {
        let mut archives = self.network.confirmation.borrow().archives.clone();
        archives.resize(archives.len().max(origin_index + 1), None);
        archives[origin_index] = position;
        self.record_confirmation(Confirmation { log_id: position, archives });
    }

    pub(crate) fn record_confirmation(&self, update: Confirmation) {
        self.network.confirmation.send_if_modified(|confirmation| {
            let is_archived = update.get_archived() > confirmation.get_archived();
            confirmation.archives = update.archives;
            let has_advanced = update.log_id > confirmation.log_id;
            if has_advanced {
                confirmation.log_id = update.log_id;
                self.log_store.update_progress(|progress| progress.confirmed = progress.confirmed.max(update.log_id));
            }
            has_advanced || is_archived
        });
    }

    pub(crate) async fn announce_confirmations(&self, raft: &Raft<A>) -> Infallible {
        let (mut metrics, mut confirmations) = (raft.metrics(), self.network.confirmation.subscribe());
        let confirm_replicated_entries = async {
            loop {
                let (log_id, commit_point) = {
                    let metrics = metrics.borrow_and_update();
                    let positions =
                        metrics.replication.as_ref().filter(|own| own.len() == self.network.count_replicas());
                    let log_id = positions.and_then(|positions| *positions.values().min()?);
                    // An entry of an earlier term is committed only through one of the leader's own.
                    (log_id.filter(|log_id| log_id.leader_id == metrics.vote.leader_id), find_commit_point(&metrics))
                };
                self.commit_point.send_if_modified(|point| std::mem::replace(point, commit_point) != commit_point);
                if log_id > self.network.confirmation.borrow().log_id {
                    let archives = self.network.confirmation.borrow().archives.clone();
                    self.record_confirmation(Confirmation { log_id, archives });
                }
                if metrics.changed().await.is_err() {
                    break;
                }
            }
        };
        let send_heartbeats = async {
            let mut archived_index = None;
            while confirmations.changed().await.is_ok() {
                let was_urgent_entry_pending = archived_index < Some(*self.urgent_index.borrow());
                archived_index = confirmations.borrow().get_archived().map(|log_id| log_id.index);
                if was_urgent_entry_pending && raft.is_leader() {
                    _ = raft.trigger().heartbeat().await;
                    tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
                }
            }
        };
        tokio::join!(confirm_replicated_entries, send_heartbeats);
        std::future::pending().await
    }
}
