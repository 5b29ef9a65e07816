//! Backups, and the restore from a backup, an archive or a replica's directory.
//!
//! A backup is a Raft snapshot that names its generation. A restore replays its source, and writes the result into one
//! replica's directory with a new generation. That begins once all other replicas answer with empty directories.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use openraft::RaftLogReader;
use xorcast_archive::{ArchiveStatus, ArchivedLog, DATABASE_FILE, Generation, LogPosition};
use xorcast_proto::Timestamp;
use xorcast_proto::wire::{decode_message, encode_message};

use crate::node::RaftNode;
use crate::runtime::{generate_random_u64, run_blocking};
use crate::storage::{
    ClusterIdentity, Directory, LogStore, PROGRESS_FILE, SnapshotData, StateMachine, decode_snapshot, encode_snapshot,
    is_directory_unused, read_snapshot_bytes, write_pending_backup,
};
use crate::term_history::TermHistory;
use crate::types::{Application, Entry, LogId, Snapshot, to_log_id, to_position};

impl<A: Application> RaftNode<A> {
    /// Returns a backup of everything that this replica has applied. It needs no space on the replica's disk.
    /// The backup names the cluster of `identity`.
    pub async fn create_backup(&self, identity: Option<ClusterIdentity>) -> io::Result<Vec<u8>> {
        let raft = self.raft.get().ok_or_else(|| io::Error::other("Raft has not started"))?;
        let builder = raft.with_state_machine(|machine| Box::pin(std::future::ready(machine.capture_snapshot())));
        let (builder, generation) = (builder.await.map_err(io::Error::other)?, self.get_generation());
        let key_hash = identity.map(|identity| identity.key_hash);
        run_blocking(move || encode_snapshot(&builder.encode_state(Some(generation), key_hash))).await
    }
}

/// A snapshot and the entries after it, which have been checked but not applied.
pub(crate) struct DecodedLog {
    snapshot: Option<Snapshot>,
    entries: Vec<Entry>,
    generation: Option<Generation>,
    pub history: TermHistory,
    pub last_log_id: LogId,
}

impl DecodedLog {
    pub fn from_archive(log: &ArchivedLog) -> io::Result<Self> {
        let position = log.status.position.ok_or_else(|| io::Error::other("the archive is empty"))?;
        let decoded = Self::new(log.snapshot.clone(), &log.entries)?;
        match to_position(decoded.last_log_id) == position {
            true => Ok(Self { generation: Some(log.status.generation.clone()), ..decoded }),
            false => {
                Err(io::Error::other(format!("the archive ends at {}; expected {position:?}", decoded.last_log_id)))
            }
        }
    }

    fn new(snapshot: Option<Bytes>, encoded_entries: &[(u64, Bytes)]) -> io::Result<Self> {
        let snapshot = snapshot.map(decode_snapshot).transpose()?;
        let data = snapshot.as_ref().map(SnapshotData::decode).transpose()?;
        let (mut history, generation) = data.map(|data| (data.history, data.generation)).unwrap_or_default();
        let first_index = history.get_last_log_id().map_or(0, |log_id| log_id.index + 1);
        let mut entries = Vec::new();
        for ((_, bytes), index) in encoded_entries.iter().filter(|&&(index, _)| index >= first_index).zip(first_index..)
        {
            let entry: Entry = decode_message(bytes).map_err(io::Error::other)?;
            if entry.log_id.index != index {
                return Err(io::Error::other(format!("the archive lacks entry {index}")));
            }
            history.record_entry(entry.log_id);
            entries.push(entry);
        }
        let last_log_id = history.get_last_log_id().ok_or_else(|| io::Error::other("the backup has no log ID"))?;
        Ok(Self { snapshot, entries, generation, history, last_log_id })
    }

    /// What `machine` has applied must be a prefix of this log.
    pub async fn apply_to<A: Application>(self, machine: &mut StateMachine<A>) -> io::Result<()> {
        if let Some(snapshot) = self.snapshot.filter(|snapshot| snapshot.meta.last_log_id > machine.get_last_applied())
        {
            machine.restore_snapshot(snapshot).await?;
        }
        machine.apply_entries(self.entries).await
    }
}

/// The state that a backup or an archive yields.
pub struct ReplayedLog<A: Application> {
    /// Changes to it become part of the restored state.
    pub application: Arc<A>,
    machine: StateMachine<A>,
    generation: Option<Generation>,
    last_log_id: LogId,
    /// The last entry that is known to be committed. Only a replica's log has later ones.
    committed_log_id: Option<LogId>,
}

impl<A: Application> ReplayedLog<A> {
    pub async fn from_archive(log: &ArchivedLog, application: A) -> io::Result<Self> {
        Self::new(DecodedLog::from_archive(log)?, application).await
    }

    pub async fn from_backup(backup: Bytes, application: A) -> io::Result<Self> {
        Self::new(DecodedLog::new(Some(backup), &[])?, application).await
    }

    /// Replays the whole log of a stopped replica, whose last entries can be committed without its knowledge.
    /// Opening a log writes to it, so this reads a temporary copy.
    pub async fn from_replica(directory: &Path, identity: ClusterIdentity, application: A) -> io::Result<Self> {
        let copy = tempfile::tempdir()?;
        std::fs::copy(directory.join(DATABASE_FILE), copy.path().join(DATABASE_FILE))?;
        if directory.join(PROGRESS_FILE).try_exists()? {
            std::fs::copy(directory.join(PROGRESS_FILE), copy.path().join(PROGRESS_FILE))?;
        }
        let mut log_store = LogStore::open(copy.path(), identity)?;
        let entries = log_store.try_get_log_entries(..).await?;
        let entries = Vec::from_iter(entries.iter().map(|entry| (entry.log_id.index, encode_message(entry).into())));
        let snapshot = read_snapshot_bytes(&Directory(directory.to_owned()))?.map(|(_, bytes)| bytes);
        let last_log_id = log_store.get_state().last_log_id;
        let generation = log_store.get_lineage().generation.filter(|_| last_log_id.is_some());
        let generation = generation.ok_or_else(|| io::Error::other("its log is empty"))?;
        let log = DecodedLog { generation: Some(generation), ..DecodedLog::new(snapshot, &entries)? };
        if Some(log.last_log_id) < last_log_id {
            return Err(io::Error::other(format!("its snapshot is outdated, and ends at {}", log.last_log_id)));
        }
        let snapshot_log_id = log.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        let committed_log_id = log_store.get_progress().committed.max(snapshot_log_id);
        Ok(Self { committed_log_id, ..Self::new(log, application).await? })
    }

    async fn new(log: DecodedLog, application: A) -> io::Result<Self> {
        let (application, generation, last_log_id) = (Arc::new(application), log.generation.clone(), log.last_log_id);
        let mut machine = StateMachine::new(application.clone(), None, Arc::default());
        log.apply_to(&mut machine).await?;
        Ok(Self { application, machine, generation, last_log_id, committed_log_id: Some(last_log_id) })
    }

    pub fn get_position(&self) -> LogPosition {
        to_position(self.last_log_id)
    }

    /// A backup of format version 4 or earlier has none.
    pub fn get_generation(&self) -> Option<&Generation> {
        self.generation.as_ref()
    }

    /// Returns the status of an archive with this log, unless it has no generation.
    pub fn get_status(&self) -> Option<ArchiveStatus> {
        let generation = self.generation.clone()?;
        Some(ArchiveStatus { generation, position: Some(self.get_position()), ..ArchiveStatus::default() })
    }

    /// Returns whether this log has every committed entry of `other`, and a later leader has overwritten the rest.
    pub fn supersedes_log(&self, other: &Self) -> bool {
        self.generation.as_ref().zip(other.generation.as_ref()).is_some_and(|(own, other)| own.id == other.id)
            && other.last_log_id <= self.last_log_id
            && other.committed_log_id.is_none_or(|log_id| self.machine.history.lock().contains(log_id))
    }

    /// Returns whether `other` is empty, is a prefix of this log, or is of a generation that this one has replaced.
    pub fn includes_archive(&self, other: &ArchiveStatus) -> bool {
        let Some(position) = other.position else { return true };
        self.generation.as_ref().is_some_and(|own| match own.id == other.generation.id {
            true => self.machine.history.lock().contains(to_log_id(position)),
            false => own.replaces(&other.generation),
        })
    }

    /// Creates a replica's data directory, with a generation that replaces this log's and those of `archives`.
    pub fn write_directory(
        self,
        directory: &Path,
        identity: ClusterIdentity,
        archives: &[ArchiveStatus],
        restored_at: Timestamp,
    ) -> io::Result<()> {
        if !is_directory_unused(directory) {
            return Err(io::Error::other(format!("the data directory {} is not empty", directory.display())));
        }
        identity.check_replica_count(self.machine.count_voters()).map_err(io::Error::other)?;
        // The first file is the whole restore, so an interrupted command leaves either all of it or an unused directory.
        write_pending_backup(
            &Directory(directory.to_owned()),
            restored_at,
            &self.encode_restore(archives, restored_at),
        )?;
        LogStore::open(directory, identity).map(drop)
    }

    pub(crate) fn encode_restore(&self, archives: &[ArchiveStatus], restored_at: Timestamp) -> Vec<u8> {
        let archives = archives.iter().filter_map(|archive| Some((archive, archive.position?)));
        let predecessors = self.generation.iter().chain(archives.clone().map(|(archive, _)| &archive.generation));
        let mut generation = Generation::new(generate_random_u64(), predecessors);
        generation.restored_at = Some(restored_at);
        if let Some(source) = &self.generation {
            generation.replayed_positions =
                [&source.replayed_positions[..], &[(source.id, self.get_position())]].concat();
            generation.discarded_positions.clone_from(&source.discarded_positions);
        }
        let discarded = archives.clone().filter(|(archive, _)| !self.includes_archive(archive));
        generation.discarded_positions.extend(discarded.map(|(_, position)| position));
        let mut snapshot = self.machine.capture_snapshot().encode_state(Some(generation), None);
        // Origins order the replicas' answers by the log index.
        let index = archives.map(|(_, position)| position.index).fold(self.last_log_id.index, u64::max);
        snapshot.meta.last_log_id = Some(LogId { index, ..self.last_log_id });
        encode_snapshot(&snapshot)
    }
}

/// Fails if `backup` names another cluster than `identity`. Its state names none until it has a clip or a configuration.
pub fn check_backup_identity(backup: Bytes, identity: ClusterIdentity) -> io::Result<()> {
    match SnapshotData::decode(&decode_snapshot(backup)?)?.key_hash {
        Some(key_hash) if key_hash != identity.key_hash => {
            Err(io::Error::other("the state belongs to a cluster with another `trust.coordinator_key`"))
        }
        _ => Ok(()),
    }
}

/// Returns the index of the archive with the highest position in the latest generation, unless all are empty.
/// [`ReplayedLog::includes_archive`] shows whether it conflicts with another.
pub fn select_longest_archive(archives: &[ArchiveStatus]) -> Option<usize> {
    let archives = archives.iter().enumerate().filter(|(_, archive)| archive.position.is_some());
    archives.max_by_key(|(_, archive)| (archive.generation.number, archive.position)).map(|(index, _)| index)
}
