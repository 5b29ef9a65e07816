//! Applies each committed batch once, and keeps the snapshot file.
//!
//! The applied state lives in memory. After a restart it is rebuilt from the snapshot and the log.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use xorcast_control::decode_stored;
use xorcast_proto::wire::{decode_message, encode_message};

use super::format::{FORMAT_VERSION, describe_error};
use super::snapshot_file::SnapshotFile;
use crate::raft::types::{Application, Batch, LogId, Snapshot, SnapshotMeta, StateEncoder, TypeConfig};

pub type Raft<A> = openraft::Raft<TypeConfig, StateMachine<A>>;

/// A snapshot is due after this many bytes of commands. It bounds the log's memory and the replay after a restart.
const SNAPSHOT_INTERVAL_BYTES: usize = 24 << 20;
/// One call of the application ends with the batch that reaches one of these limits, because readers wait for it.
const MAX_APPLIED_BATCHES: usize = 64;
const MAX_APPLIED_BYTES: usize = 128 << 10;

/// The serial of the last applied batch of each proposer.
type AppliedSerials = BTreeMap<u64, u64>;

/// Where this process's proposer waits for the responses to its batch, named by proposer ID and serial.
pub type ResponseSlot<R> = Arc<Mutex<Option<((u64, u64), oneshot::Sender<Vec<R>>)>>>;

/// Restores the state in a snapshot's `data`.
pub fn restore_application(application: &impl Application, data: &[u8]) -> io::Result<AppliedSerials> {
    let (serials, state, format_version) = decode_message(data).map_err(io::Error::other)?;
    application.restore_state(format_version, state).map(|()| serials)
}

pub struct StateMachine<A: Application> {
    application: Arc<A>,
    applied: SnapshotMeta,
    applied_serials: AppliedSerials,
    bytes_since_snapshot: usize,
    snapshot_file: Arc<SnapshotFile>,
    pub response_slot: ResponseSlot<A::Response>,
    pub snapshot_due: Arc<Notify>,
}

impl<A: Application> StateMachine<A> {
    /// Restores `application` from the snapshot in `directory`, if there is one.
    pub async fn open(directory: &Path, application: Arc<A>) -> io::Result<Self> {
        let mut machine = Self {
            application,
            applied: SnapshotMeta::default(),
            applied_serials: AppliedSerials::new(),
            bytes_since_snapshot: 0,
            snapshot_file: Arc::new(SnapshotFile::new(directory)),
            response_slot: Arc::default(),
            snapshot_due: Arc::default(),
        };
        if let Some(snapshot) = machine.get_current_snapshot().await? {
            machine.restore_snapshot(snapshot).await.map_err(describe_error("read", &machine.snapshot_file.path))?;
        }
        Ok(machine)
    }

    pub fn capture_snapshot(&self) -> SnapshotBuilder {
        SnapshotBuilder {
            meta: self.applied.clone(),
            applied_serials: self.applied_serials.clone(),
            encode_state: Arc::new(self.application.capture_state()),
            file: self.snapshot_file.clone(),
        }
    }

    async fn restore_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        let application = self.application.clone();
        let restore_state = move || restore_application(&*application, &snapshot.snapshot);
        self.applied_serials = spawn_blocking(restore_state).await??;
        self.applied = snapshot.meta;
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
        if self.bytes_since_snapshot >= SNAPSHOT_INTERVAL_BYTES {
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
        let apply_commands = move || {
            let (legacy, current) =
                batches.split_at(batches.partition_point(|batch| batch.format_version < FORMAT_VERSION));
            legacy.iter().try_for_each(|batch| application.replay_commands(batch.format_version, &batch.commands))?;
            if current.is_empty() {
                return Ok(());
            }
            let commands: Result<Vec<_>, _> =
                current.iter().flat_map(|batch| &batch.commands).map(|bytes| decode_stored(bytes)).collect();
            let mut responses = application.apply_commands(&commands.map_err(io::Error::other)?).into_iter();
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
        spawn_blocking(apply_commands).await?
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
            spawn_blocking(move || application.publish_replayed_state()).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.bytes_since_snapshot = 0;
        self.capture_snapshot()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot: data };
        let (file, saved_snapshot) = (self.snapshot_file.clone(), snapshot.clone());
        let write_task = spawn_blocking(move || file.write_snapshot(&saved_snapshot));
        self.restore_snapshot(snapshot).await?;
        write_task.await?
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let file = self.snapshot_file.clone();
        spawn_blocking(move || file.read_snapshot()).await?
    }
}

#[derive(Clone)]
pub struct SnapshotBuilder {
    meta: SnapshotMeta,
    applied_serials: AppliedSerials,
    encode_state: Arc<StateEncoder>,
    file: Arc<SnapshotFile>,
}

impl SnapshotBuilder {
    /// Returns the snapshot without storing it. It blocks.
    pub fn encode_state(&self) -> Snapshot {
        let (format_version, state) = (self.encode_state)();
        let data = encode_message(&(&self.applied_serials, Bytes::from(state), format_version));
        Snapshot { meta: self.meta.clone(), snapshot: data.into() }
    }
}

impl RaftSnapshotBuilder<TypeConfig> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let builder = self.clone();
        spawn_blocking(move || {
            let snapshot = builder.encode_state();
            builder.file.write_snapshot(&snapshot).map(|()| snapshot)
        })
        .await?
    }
}
