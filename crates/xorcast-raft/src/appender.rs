//! Appends the proposers' batches on the leader, each once, however often a timeout or an election repeats its offer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xorcast_proto::Timestamp;

use crate::batch_group::BatchGroup;
use crate::election::LEADER_LEASE;
use crate::runtime::get_timestamp;
use crate::storage::{LogStore, Raft};
use crate::types::{Application, Batch};

pub const RETRY_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Serialize, Deserialize)]
pub struct BatchOffer {
    pub batch: Batch,
    pub expires_at: Timestamp,
    /// The proposer had applied the log up to this index before it created the batch.
    pub applied_index: u64,
}

pub struct Appender {
    log_store: LogStore,
    group: BatchGroup,
    /// The proposer IDs and serials of the uncommitted batches, which may not have reached `log_store` yet.
    pending_batches: Arc<Mutex<FxHashSet<(u64, u64)>>>,
}

impl Appender {
    pub fn new(log_store: LogStore) -> Self {
        Self { log_store, group: BatchGroup::default(), pending_batches: Arc::default() }
    }

    /// After a success, the batch commits unless the leader changes.
    /// An expired batch is committed without its commands, which notifies its proposer.
    ///
    /// On slow links the lease lapses before each renewal. The offer waits for that here, because a repetition by its
    /// proposer would take a round trip, and arrive in the next lapse.
    pub async fn append_batch<A: Application>(&self, raft: &Raft<A>, offer: BatchOffer) -> io::Result<()> {
        let received_at = Instant::now();
        self.group.wait_for_group(offer.batch.proposer_id).await;
        loop {
            match self.write_batch(raft, offer.clone()).await {
                Err(_) if raft.is_leader() && received_at.elapsed() < LEADER_LEASE => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    async fn write_batch<A: Application>(&self, raft: &Raft<A>, offer: BatchOffer) -> io::Result<()> {
        let BatchOffer { mut batch, expires_at, applied_index } = offer;
        let key = (batch.proposer_id, batch.serial);
        if raft.is_leader() && self.log_store.has_batch(applied_index, key) {
            return Ok(());
        }
        if !self.pending_batches.lock().insert(key) {
            return Err(io::Error::other(format!("{batch} is being appended")));
        }
        let overdue_s = get_timestamp().seconds_since(expires_at);
        let discarded_count = if overdue_s > 0.0 { batch.commands.drain(..).count() } else { 0 };
        let (raft, pending_batches) = (raft.clone(), self.pending_batches.clone());
        // The task outlives a caller that abandons the offer.
        let write_task = tokio::spawn(async move {
            let result = raft.client_write(batch).await;
            pending_batches.lock().remove(&key);
            result
        });
        write_task.await?.map_err(io::Error::other)?;
        if discarded_count > 0 {
            tracing::warn!(discarded_count, overdue_s, "discarded expired commands");
        }
        Ok(())
    }
}
