//! The Raft log: a copy in memory that serves all reads, and a thread that writes to the database.
//!
//! The thread commits all queued mutations in one transaction (group commit), and Raft continues meanwhile.
//! Compaction bounds the copy in memory.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;

use super::database::{ClusterIdentity, LogContent, LogDatabase, Mutation};
use crate::raft::lineage::Lineage;
use crate::raft::types::{Entry, LogId, TypeConfig, Vote, count_payload_bytes};
use crate::threads::JoinOnDrop;

/// At this many unwritten mutations, Raft waits for the disk.
const MAX_QUEUED_MUTATIONS: usize = 256;
/// A replication request ends with the entry that exceeds this size.
const MAX_REPLICATION_BYTES: usize = 2 << 20;
/// Limit on the commands that stay in the log although the snapshot covers them.
const MAX_RETAINED_BYTES: usize = 24 << 20;

type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

/// How far a replica's vote and log have advanced.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogPosition {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// The replica's time at the last append, or zero if that is unknown.
    pub appended_at: Timestamp,
}

#[derive(Clone)]
pub struct LogStore {
    content: Arc<Mutex<LogContent>>,
    mutations: mpsc::Sender<(Mutation, Completion)>,
    /// Held until a change of the lineage is durable.
    lineage_lock: Arc<tokio::sync::Mutex<()>>,
    /// `None` between two writes.
    write_started_at: Arc<Mutex<Option<Instant>>>,
    /// Declared after `mutations`, whose drop ends the thread.
    _writer: Arc<JoinOnDrop>,
}

impl LogStore {
    pub fn open(directory: &Path, identity: ClusterIdentity) -> io::Result<Self> {
        let (database, content) = LogDatabase::open(directory, identity)?;
        let (mutations, receiver) = mpsc::channel(MAX_QUEUED_MUTATIONS);
        let write_started_at = Arc::<Mutex<_>>::default();
        let started_at = write_started_at.clone();
        let writer = JoinOnDrop::spawn("raft-log", move || write_mutations(database, receiver, &started_at))?;
        Ok(Self {
            content: Arc::new(Mutex::new(content)),
            mutations,
            lineage_lock: Arc::default(),
            write_started_at,
            _writer: Arc::new(writer),
        })
    }

    /// Returns the duration of the write in progress, or zero.
    pub fn get_write_duration(&self) -> Duration {
        self.write_started_at.lock().map(|started_at| started_at.elapsed()).unwrap_or_default()
    }

    pub fn get_position(&self) -> LogPosition {
        let content = self.content.lock();
        let last_entry = content.entries.values().next_back();
        LogPosition {
            vote: content.vote,
            last_log_id: last_entry.map(|entry| entry.log_id).or(content.last_purged),
            appended_at: content.appended_at,
        }
    }

    /// Returns whether an entry from `first_index` on holds the batch with this proposer ID and serial.
    pub fn has_batch(&self, first_index: u64, key: (u64, u64)) -> bool {
        self.content.lock().entries.range(first_index..).any(|(_, entry)| {
            matches!(&entry.payload, EntryPayload::Normal(batch) if (batch.proposer_id, batch.serial) == key)
        })
    }

    /// Returns the index up to which a purge keeps the entries before `snapshot_index` within their size limit.
    pub fn find_purge_index(&self, snapshot_index: u64) -> Option<u64> {
        let mut byte_count = 0;
        self.content.lock().entries.range(..=snapshot_index).rev().find_map(|(&index, entry)| {
            byte_count += count_payload_bytes(entry);
            (byte_count > MAX_RETAINED_BYTES).then_some(index)
        })
    }

    /// Records that the log has every write that this replica ever acknowledged.
    pub async fn mark_current(&self) -> io::Result<()> {
        self.update_lineage(|lineage| lineage.is_replaced = false).await?;
        self.commit_mutation(Mutation::SetCurrent(true)).await
    }

    pub async fn clear_current(&self) -> io::Result<()> {
        self.commit_mutation(Mutation::SetCurrent(false)).await
    }

    /// After [`Self::open`], returns whether there is local evidence that the directory is not an earlier copy.
    pub fn is_current(&self) -> bool {
        self.content.lock().is_current
    }

    pub fn get_lineage(&self) -> Lineage {
        self.content.lock().lineage.clone()
    }

    /// Returns when the result of `update` is durable. It writes nothing if that is unchanged.
    pub async fn update_lineage(&self, update: impl FnOnce(&mut Lineage)) -> io::Result<()> {
        let _guard = self.lineage_lock.lock().await;
        let mut lineage = self.get_lineage();
        update(&mut lineage);
        if lineage == self.get_lineage() { Ok(()) } else { self.commit_mutation(Mutation::SaveLineage(lineage)).await }
    }

    /// Appends `entry` before Raft has started.
    pub async fn commit_entry(&self, entry: Entry) -> io::Result<()> {
        self.commit_mutation(Mutation::Append(vec![entry])).await
    }

    async fn enqueue_mutation(&self, mutation: Mutation, completion: Completion) -> io::Result<()> {
        apply_mutation(&mut self.content.lock(), &mutation);
        self.mutations.send((mutation, completion)).await.map_err(|_| io::Error::other("the log writer has stopped"))
    }

    async fn commit_mutation(&self, mutation: Mutation) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_mutation(mutation, Box::new(|result| drop(sender.send(result)))).await?;
        receiver.await.map_err(io::Error::other)?
    }
}

fn apply_mutation(content: &mut LogContent, mutation: &Mutation) {
    match mutation {
        Mutation::SaveVote(vote) => content.vote = Some(*vote),
        Mutation::Append(entries) => {
            content.appended_at = get_timestamp();
            content.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        }
        Mutation::Truncate(first_index) => drop(content.entries.split_off(first_index)),
        Mutation::Purge(log_id) => {
            content.entries = content.entries.split_off(&(log_id.index + 1));
            content.last_purged = Some(*log_id);
        }
        Mutation::SetCurrent(is_current) => content.is_current = *is_current,
        Mutation::SaveLineage(lineage) => content.lineage.clone_from(lineage),
    }
}

/// After one failure, every later mutation fails with the same error, so the stored log has no gap.
fn write_mutations(
    mut database: LogDatabase,
    mut receiver: mpsc::Receiver<(Mutation, Completion)>,
    started_at: &Mutex<Option<Instant>>,
) {
    let mut group = Vec::new();
    let mut result = Ok(());
    while receiver.blocking_recv_many(&mut group, MAX_QUEUED_MUTATIONS) > 0 {
        let (mutations, completions): (Vec<_>, Vec<_>) = group.drain(..).unzip();
        *started_at.lock() = Some(Instant::now());
        result = result.and_then(|()| database.commit_mutations(mutations).map_err(|error| error.to_string()));
        *started_at.lock() = None;
        for completion in completions {
            completion(result.clone().map_err(io::Error::other));
        }
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let content = self.content.lock();
        let entries = content.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut byte_count = 0;
        let is_within_limit = |entry: &&Entry| {
            let has_space = byte_count < MAX_REPLICATION_BYTES;
            byte_count += count_payload_bytes(entry);
            has_space
        };
        let content = self.content.lock();
        Ok(content
            .entries
            .range(start..end.max(start))
            .map(|(_, entry)| entry)
            .take_while(is_within_limit)
            .cloned()
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.content.lock().vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_log_id = self.get_position().last_log_id;
        Ok(LogState { last_purged_log_id: self.content.lock().last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit_mutation(Mutation::SaveVote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mutation = Mutation::Append(entries.into_iter().collect());
        self.enqueue_mutation(mutation, Box::new(|result| callback.io_completed(result))).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.commit_mutation(Mutation::Truncate(last_log_id.next_index())).await
    }

    /// Does not wait for the disk: a lost purge only leaves entries that the snapshot covers.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.enqueue_mutation(Mutation::Purge(log_id), Box::new(drop)).await
    }
}
