//! The Raft log: a copy in memory that serves all reads, and a thread that writes to the database.
//!
//! The thread commits all queued mutations in one transaction (group commit), and Raft continues meanwhile.
//! Compaction bounds the copy in memory.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::database::{ClusterIdentity, LogContent, LogDatabase, Mutation};
use super::progress_file::Progress;
use crate::lineage::Lineage;
use crate::runtime::JoinOnDrop;
use crate::types::{Entry, LogId, TypeConfig, Vote, count_payload_bytes};

/// At this many unwritten mutations, Raft waits for the disk.
const MAX_QUEUED_MUTATIONS: usize = 256;
/// A replication request ends with the entry that exceeds this size.
const MAX_REPLICATION_BYTES: usize = 2 << 20;
/// Limit on the commands that stay in the log although the snapshot covers them.
const MAX_RETAINED_BYTES: usize = 24 << 20;

type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;
/// The mutations of one element take effect together.
pub type MutationReceiver = mpsc::Receiver<(Vec<Mutation>, Completion)>;

/// How far a replica's vote and log have advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogState {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

impl LogState {
    /// Returns the higher vote and the higher log ID.
    pub fn merge(self, other: Self) -> Self {
        let vote = if other.vote > self.vote { other.vote } else { self.vote };
        Self { vote, last_log_id: self.last_log_id.max(other.last_log_id) }
    }
}

/// The last write of the vote.
#[derive(Clone, Copy, Default)]
pub struct VoteWrite {
    pub term: u64,
    /// `None` while it is in progress.
    pub duration: Option<Duration>,
}

#[derive(Default)]
struct WriteTimes {
    /// `None` between two writes.
    started_at: Option<Instant>,
    last_sync_duration: Duration,
}

#[derive(Clone)]
pub struct LogStore {
    content: Arc<Mutex<LogContent>>,
    mutations: mpsc::Sender<(Vec<Mutation>, Completion)>,
    /// Held until a change of the lineage is durable.
    lineage_lock: Arc<tokio::sync::Mutex<()>>,
    write_times: Arc<Mutex<WriteTimes>>,
    pub vote_writes: watch::Sender<VoteWrite>,
    /// Declared after `mutations`, whose drop ends the thread.
    _writer: Option<Arc<JoinOnDrop>>,
}

impl LogStore {
    pub fn open(directory: &Path, identity: ClusterIdentity) -> io::Result<Self> {
        let (database, content) = LogDatabase::open(directory, identity)?;
        let (store, receiver) = Self::new(content);
        let write_times = store.write_times.clone();
        let writer = JoinOnDrop::spawn("raft-log", move || write_mutations(database, receiver, &write_times))?;
        Ok(Self { _writer: Some(Arc::new(writer)), ..store })
    }

    /// The caller writes the mutations.
    pub fn new(content: LogContent) -> (Self, MutationReceiver) {
        let ((mutations, receiver), content) = (mpsc::channel(MAX_QUEUED_MUTATIONS), Arc::new(Mutex::new(content)));
        (
            Self {
                content,
                mutations,
                lineage_lock: Arc::default(),
                write_times: Arc::default(),
                vote_writes: watch::Sender::default(),
                _writer: None,
            },
            receiver,
        )
    }

    /// Returns the duration of the write in progress, or zero.
    pub fn get_write_duration(&self) -> Duration {
        self.write_times.lock().started_at.map(|started_at| started_at.elapsed()).unwrap_or_default()
    }

    /// Returns the duration of the last synced write, or of the write in progress if that is longer.
    pub fn get_sync_duration(&self) -> Duration {
        let last_sync_duration = self.write_times.lock().last_sync_duration;
        last_sync_duration.max(self.get_write_duration())
    }

    pub fn get_state(&self) -> LogState {
        let content = self.content.lock();
        let last_entry = content.entries.values().next_back();
        LogState { vote: content.vote, last_log_id: last_entry.map(|entry| entry.log_id).or(content.last_purged) }
    }

    pub fn get_progress(&self) -> Progress {
        self.content.lock().progress
    }

    /// Does not wait for the disk. With a full queue, the next update includes this one.
    pub fn update_progress(&self, update: impl FnOnce(&mut Progress)) {
        let mut content = self.content.lock();
        update(&mut content.progress);
        _ = self.mutations.try_send((vec![Mutation::SaveProgress(content.progress)], Box::new(drop)));
    }

    /// See [`LogContent::has_entry`].
    pub fn has_entry(&self, log_id: LogId) -> Option<bool> {
        self.content.lock().has_entry(log_id)
    }

    /// See [`LogContent::check_snapshot`].
    pub fn check_snapshot(&self, snapshot_log_id: Option<LogId>) -> Result<(), String> {
        self.content.lock().check_snapshot(snapshot_log_id)
    }

    /// If the snapshot at `snapshot_log_id` is later than the log, removes all entries.
    pub async fn skip_to(&self, snapshot_log_id: Option<LogId>) -> io::Result<()> {
        match snapshot_log_id.filter(|_| snapshot_log_id > self.get_state().last_log_id) {
            Some(log_id) => self.commit_mutations(vec![Mutation::Truncate(0), Mutation::Purge(log_id)]).await,
            None => Ok(()),
        }
    }

    /// Returns whether an entry from `first_index` on holds the batch with this proposer ID and serial.
    pub fn has_batch(&self, first_index: u64, key: (u64, u64)) -> bool {
        self.content.lock().entries.range(first_index..).any(|(_, entry)| {
            matches!(&entry.payload, EntryPayload::Normal(batch) if (batch.proposer_id, batch.serial) == key)
        })
    }

    /// Returns the number of voters of the last membership entry, unless that has been purged.
    pub fn count_voters(&self) -> Option<usize> {
        self.content.lock().entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership.voter_ids().count()),
            _ => None,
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

    /// After [`Self::open`], returns whether there is local evidence that the directory is not an earlier copy.
    pub fn is_current(&self) -> bool {
        self.content.lock().is_current
    }

    pub fn get_lineage(&self) -> Lineage {
        self.content.lock().lineage.clone()
    }

    /// Returns when the result of `update` is durable. It writes nothing if that is unchanged.
    pub async fn update_lineage(&self, update: impl FnOnce(&mut Lineage)) -> io::Result<()> {
        let guard = self.lineage_lock.clone().lock_owned().await;
        let mut lineage = self.get_lineage();
        update(&mut lineage);
        if lineage == self.get_lineage() {
            return Ok(());
        }
        // The copy in memory is what other replicas are told, so it changes last. The task outlives a cancelled caller.
        let (store, (sender, receiver)) = (self.clone(), oneshot::channel());
        let write_task = tokio::spawn(async move {
            let mutations = vec![Mutation::SaveLineage(Box::new(lineage.clone()))];
            store.reserve_slot().await?.send((mutations, Box::new(|result| drop(sender.send(result)))));
            receiver.await.map_err(io::Error::other)??;
            store.content.lock().lineage = lineage;
            drop(guard);
            Ok(())
        });
        write_task.await?
    }

    pub async fn commit_mutations(&self, mutations: Vec<Mutation>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_mutations(mutations, Box::new(|result| drop(sender.send(result)))).await?;
        receiver.await.map_err(io::Error::other)?
    }

    async fn enqueue_mutations(&self, mutations: Vec<Mutation>, completion: Completion) -> io::Result<()> {
        let slot = self.reserve_slot().await?;
        let mut content = self.content.lock();
        mutations.iter().for_each(|mutation| content.apply_mutation(mutation));
        slot.send((mutations, completion));
        Ok(())
    }

    async fn reserve_slot(&self) -> io::Result<mpsc::Permit<'_, (Vec<Mutation>, Completion)>> {
        self.mutations.reserve().await.map_err(|_| io::Error::other("the log writer has stopped"))
    }
}

/// After one failure, every later mutation fails with the same error, so the stored log has no gap.
fn write_mutations(mut database: LogDatabase, mut receiver: MutationReceiver, write_times: &Mutex<WriteTimes>) {
    let mut group = Vec::new();
    let mut result = Ok(());
    while receiver.blocking_recv_many(&mut group, MAX_QUEUED_MUTATIONS) > 0 {
        let (mutations, completions): (Vec<_>, Vec<_>) = group.drain(..).unzip();
        let mutations = Vec::from_iter(mutations.into_iter().flatten());
        let is_synced = mutations.iter().any(|mutation| !matches!(mutation, Mutation::SaveProgress(_)));
        let started_at = Instant::now();
        write_times.lock().started_at = Some(started_at);
        result = result.and_then(|()| database.commit_mutations(mutations).map_err(|error| error.to_string()));
        write_times.lock().started_at = None;
        if is_synced {
            write_times.lock().last_sync_duration = started_at.elapsed();
        }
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

    async fn get_log_state(&mut self) -> io::Result<openraft::LogState<TypeConfig>> {
        let last_log_id = self.get_state().last_log_id;
        Ok(openraft::LogState { last_purged_log_id: self.content.lock().last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let term = vote.leader_id.term;
        let started_at = Instant::now();
        self.vote_writes.send_replace(VoteWrite { term, duration: None });
        self.commit_mutations(vec![Mutation::SaveVote(*vote)]).await?;
        self.vote_writes.send_replace(VoteWrite { term, duration: Some(started_at.elapsed()) });
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.update_progress(|progress| progress.committed = committed);
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.get_progress().committed)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mutation = Mutation::Append(entries.into_iter().collect());
        self.enqueue_mutations(vec![mutation], Box::new(|result| callback.io_completed(result))).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.commit_mutations(vec![Mutation::Truncate(last_log_id.next_index())]).await
    }

    /// Does not wait for the disk: a lost purge only leaves entries that the snapshot covers.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.enqueue_mutations(vec![Mutation::Purge(log_id)], Box::new(drop)).await
    }
}
