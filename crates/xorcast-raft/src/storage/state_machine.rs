//! Applies each committed batch once, and keeps the snapshot file.
//!
//! The applied state lives in memory. After a restart it is rebuilt from the snapshot and the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use xorcast_archive::{Generation, decode_record};

use super::directory::FileStore;
use super::format::FORMAT_VERSION;
use super::log_store::LogStore;
use super::snapshot_file::{AppliedSerials, SnapshotData, SnapshotFile};
use crate::compaction::CompactionSchedule;
use crate::runtime::run_blocking;
use crate::term_history::TermHistory;
use crate::types::{Application, Batch, Entry, LogId, Snapshot, SnapshotMeta, StateEncoder, TypeConfig};

pub type Raft<A> = openraft::Raft<TypeConfig, StateMachine<A>>;

/// A snapshot is due after this many bytes of commands, or as many as the last snapshot has. That bounds the log's memory
/// and the replay after a restart, and snapshots write no more than the log does.
const MIN_SNAPSHOT_INTERVAL_BYTES: usize = 24 << 20;
/// The same in entries. The simulation compacts after few, so that its short runs transfer snapshots.
const SNAPSHOT_INTERVAL_ENTRIES: usize = if cfg!(test) { 40 } else { 100_000 };
/// While the application [is busy](Application::is_busy), a log grows to this many times its limit. All replicas would
/// otherwise encode and sync the whole state at the same entry.
const BUSY_LOG_FACTOR: usize = 2;
/// Raft's own limit, which also counts the entries without a new batch.
pub const MAX_SNAPSHOT_INTERVAL_ENTRIES: u64 = (BUSY_LOG_FACTOR * SNAPSHOT_INTERVAL_ENTRIES) as u64;
/// One call of the application ends with the batch that reaches one of these limits, because readers wait for it.
const MAX_APPLIED_BATCHES: usize = 64;
const MAX_APPLIED_BYTES: usize = 128 << 10;

/// Where this process's proposer waits for the responses to its batch, named by proposer ID and serial.
pub type ResponseSlot<R> = Arc<Mutex<Option<((u64, u64), oneshot::Sender<Vec<R>>)>>>;

pub struct StateMachine<A: Application> {
    application: Arc<A>,
    applied: SnapshotMeta,
    applied_serials: AppliedSerials,
    /// It has an entry before the application gets that.
    pub history: Arc<Mutex<TermHistory>>,
    bytes_since_snapshot: usize,
    batches_since_snapshot: usize,
    /// `None` during a restore.
    snapshot_file: Option<Arc<SnapshotFile>>,
    pub response_slot: ResponseSlot<A::Response>,
    pub snapshot_due: Arc<Notify>,
    /// The log up to this index includes all applied commands that are not [routine](Application::is_routine).
    pub urgent_index: watch::Sender<u64>,
    pub compactions: Arc<Mutex<CompactionSchedule>>,
}

impl<A: Application> StateMachine<A> {
    pub fn new(
        application: Arc<A>,
        snapshot_file: Option<Arc<SnapshotFile>>,
        history: Arc<Mutex<TermHistory>>,
    ) -> Self {
        Self {
            application,
            applied: SnapshotMeta::default(),
            applied_serials: AppliedSerials::new(),
            history,
            bytes_since_snapshot: 0,
            batches_since_snapshot: 0,
            snapshot_file,
            response_slot: Arc::default(),
            snapshot_due: Arc::default(),
            urgent_index: watch::Sender::default(),
            compactions: Arc::default(),
        }
    }

    /// Restores `application` from the snapshot in `files`, if there is one.
    pub async fn open(
        application: Arc<A>,
        files: Arc<dyn FileStore>,
        history: Arc<Mutex<TermHistory>>,
    ) -> io::Result<Self> {
        let file = Arc::new(SnapshotFile::new(files));
        let mut machine = Self::new(application, Some(file.clone()), history);
        let stored_file = file.clone();
        if let Some(snapshot) = run_blocking(move || stored_file.read_snapshot()).await?? {
            machine.restore_snapshot(snapshot).await.map_err(|error| file.describe_error(error))?;
        }
        Ok(machine)
    }

    /// Applies the entries of `log_store` that are known to be committed. Fails unless they continue the snapshot.
    pub async fn load_log(&mut self, log_store: &LogStore) -> io::Result<()> {
        if let (Err(cause), Some(file)) = (log_store.check_snapshot(self.get_last_applied()), &self.snapshot_file) {
            return Err(file.describe_error(cause));
        }
        log_store.skip_to(self.get_last_applied()).await?;
        let indexes = self.get_last_applied().next_index()..log_store.get_progress().committed.next_index();
        self.apply_entries(log_store.clone().try_get_log_entries(indexes).await?).await
    }

    pub fn get_last_applied(&self) -> Option<LogId> {
        self.applied.last_log_id
    }

    pub fn count_voters(&self) -> usize {
        self.applied.last_membership.membership().voter_ids().count()
    }

    pub fn capture_snapshot(&self) -> SnapshotBuilder {
        SnapshotBuilder {
            meta: self.applied.clone(),
            applied_serials: self.applied_serials.clone(),
            history: self.history.lock().clone(),
            encode_state: Arc::new(self.application.capture_state()),
            file: self.snapshot_file.clone(),
        }
    }

    pub async fn save_snapshot(&mut self) -> io::Result<()> {
        self.get_snapshot_builder().await.build_snapshot().await.map(drop)
    }

    /// Applies those of `entries` that are new, before Raft has started. Fails if they have a gap.
    pub async fn apply_entries(&mut self, mut entries: Vec<Entry>) -> io::Result<()> {
        entries.retain(|entry| Some(entry.log_id) > self.applied.last_log_id);
        let mut indexes = (self.applied.last_log_id.next_index()..).zip(&entries);
        if let Some((index, _)) = indexes.find(|(index, entry)| entry.log_id.index != *index) {
            return Err(io::Error::other(format!("the log lacks entry {index}")));
        }
        self.apply(futures_util::stream::iter(Vec::from_iter(entries.into_iter().map(|entry| Ok((entry, None)))))).await
    }

    /// Makes the applied state the first entry of a new generation.
    pub fn begin_history(&mut self, log_id: LogId) {
        let mut history = TermHistory::default();
        history.record_entry(log_id);
        (self.applied.last_log_id, *self.history.lock()) = (Some(log_id), history);
    }

    pub async fn restore_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.replace_state(snapshot, None).await
    }

    /// `file` gets `snapshot` after the application has accepted it, and before any reader sees its state.
    async fn replace_state(&mut self, snapshot: Snapshot, file: Option<Arc<SnapshotFile>>) -> io::Result<()> {
        let SnapshotData { applied_serials, state, format_version, history, .. } = SnapshotData::decode(&snapshot)?;
        let application = self.application.clone();
        let meta = snapshot.meta.clone();
        let restore_state = move || {
            let publish_state = application.decode_state(format_version, &state)?;
            if let Some(file) = file {
                file.write_snapshot(&snapshot)?;
            }
            publish_state();
            io::Result::Ok(())
        };
        run_blocking(restore_state).await??;
        (self.applied, self.applied_serials, *self.history.lock()) = (meta, applied_serials, history);
        // The responses to a batch that the snapshot includes are unknown. Dropping the sender notifies the proposer.
        self.response_slot.lock().take_if(|((proposer_id, serial), _)| self.is_applied(*proposer_id, *serial));
        Ok(())
    }

    fn is_applied(&self, proposer_id: u64, serial: u64) -> bool {
        self.applied_serials.get(&proposer_id).is_some_and(|&applied_serial| serial <= applied_serial)
    }

    /// Returns whether `batch` is the first copy, which takes effect.
    fn record_batch(&mut self, batch: &Batch) -> bool {
        if self.is_applied(batch.proposer_id, batch.serial) {
            return false;
        }
        self.applied_serials.insert(batch.proposer_id, batch.serial);
        self.bytes_since_snapshot += batch.count_bytes();
        self.batches_since_snapshot += 1;
        let snapshot_bytes = self.snapshot_file.as_ref().map_or(0, |file| file.count_bytes());
        let mut compactions = self.compactions.lock();
        (compactions.expects_peak, compactions.snapshot_bytes) =
            (self.application.expects_peak(), snapshot_bytes as u64);
        let interval_count = (self.bytes_since_snapshot / snapshot_bytes.max(MIN_SNAPSHOT_INTERVAL_BYTES))
            .max(self.batches_since_snapshot / SNAPSHOT_INTERVAL_ENTRIES);
        if interval_count >= BUSY_LOG_FACTOR || (interval_count > 0 && !self.application.is_busy()) {
            self.snapshot_due.notify_waiters();
        }
        true
    }

    /// Applies the current format's batches in one call, because each call waits for every reader of the state.
    async fn apply_batches(&self, batches: Vec<Batch>) -> io::Result<()> {
        if batches.is_empty() {
            return Ok(());
        }
        let (application, response_slot) = (self.application.clone(), self.response_slot.clone());
        let urgent_index = self.urgent_index.clone();
        let last_index = self.history.lock().get_last_log_id().map_or(0, |log_id| log_id.index);
        let apply_commands = move || {
            let (legacy, current) =
                batches.split_at(batches.partition_point(|batch| batch.format_version < FORMAT_VERSION));
            legacy.iter().try_for_each(|batch| application.replay_commands(batch.format_version, &batch.commands))?;
            if current.is_empty() {
                return Ok(());
            }
            let commands = current.iter().flat_map(|batch| &batch.commands).map(|bytes| decode_record(bytes));
            let commands: Vec<_> = commands.collect::<Result<_, _>>()?;
            let mut responses = application.apply_commands(&commands).into_iter();
            if !commands.iter().all(A::is_routine) {
                urgent_index.send_replace(last_index);
            }
            for batch in current {
                let responses = responses.by_ref().take(batch.commands.len()).collect();
                if let Some((_, sender)) =
                    response_slot.lock().take_if(|(key, _)| *key == (batch.proposer_id, batch.serial))
                {
                    drop(sender.send(responses));
                }
            }
            Ok(())
        };
        run_blocking(apply_commands).await?
    }
}

impl<A: Application> RaftStateMachine<TypeConfig> for StateMachine<A> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, openraft::type_config::alias::StoredMembershipOf<TypeConfig>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let (mut has_legacy_batch, mut batches, mut responders) = (false, Vec::new(), Vec::new());
        while let Some((entry, responder)) = entries.try_next().await? {
            self.history.lock().record_entry(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(batch) => {
                    has_legacy_batch |= batch.format_version < FORMAT_VERSION;
                    batches.extend(self.record_batch(&batch).then_some(batch));
                    if batches.len() == MAX_APPLIED_BATCHES
                        || batches.iter().map(Batch::count_bytes).sum::<usize>() >= MAX_APPLIED_BYTES
                    {
                        self.apply_batches(std::mem::take(&mut batches)).await?;
                    }
                }
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            self.applied.last_log_id = Some(entry.log_id);
            responders.extend(responder);
        }
        self.apply_batches(batches).await?;
        responders.into_iter().for_each(|responder| responder.send(()));
        if has_legacy_batch {
            let application = self.application.clone();
            run_blocking(move || application.publish_replayed_state()).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        (self.bytes_since_snapshot, self.batches_since_snapshot) = (0, 0);
        self.capture_snapshot()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Bytes) -> io::Result<()> {
        self.replace_state(Snapshot { meta: meta.clone(), snapshot: data }, self.snapshot_file.clone()).await
    }

    /// The applied state replaces a file that has been lost or damaged since the start.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let Some(file) = self.snapshot_file.clone() else { return Ok(None) };
        match run_blocking(move || file.read_snapshot()).await? {
            Ok(snapshot) => Ok(snapshot),
            Err(_) => {
                tracing::warn!("the snapshot file is missing, outdated or damaged; writing it again");
                self.get_snapshot_builder().await.build_snapshot().await.map(Some)
            }
        }
    }
}

#[derive(Clone)]
pub struct SnapshotBuilder {
    meta: SnapshotMeta,
    applied_serials: AppliedSerials,
    history: TermHistory,
    encode_state: Arc<StateEncoder>,
    file: Option<Arc<SnapshotFile>>,
}

impl SnapshotBuilder {
    /// Returns the snapshot without storing it. It blocks.
    pub fn encode_state(&self, generation: Option<Generation>, key_hash: Option<xorcast_proto::Hash>) -> Snapshot {
        let (format_version, state) = (self.encode_state)();
        let (applied_serials, history) = (self.applied_serials.clone(), self.history.clone());
        let data = SnapshotData { applied_serials, state: state.into(), format_version, history, generation, key_hash };
        Snapshot { meta: self.meta.clone(), snapshot: data.encode() }
    }
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let builder = self.clone();
        run_blocking(move || {
            let snapshot = builder.encode_state(None, None);
            builder.file.map_or(Ok(()), |file| file.write_snapshot(&snapshot)).map(|()| snapshot)
        })
        .await?
    }
}
