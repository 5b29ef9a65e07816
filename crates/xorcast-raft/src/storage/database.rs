//! The redb database that holds the Raft log and vote. Values are encoded with postcard, and the lineage in CBOR.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::path::Path;

use redb::{DatabaseError, ReadableTable, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_archive::{DatabaseFile, decode_record, encode_record};
use xorcast_config::ClusterConfig;
use xorcast_proto::Hash;
use xorcast_proto::wire::{decode_message, encode_message};

use super::abandoned_state::set_state_aside;
use super::continuity::ContinuityTracker;
use super::format::{
    DAMAGE_REMEDY, DATABASE_FILE, FORMAT_VERSION, SNAPSHOT_FILE, check_format_version, describe_error,
};
use super::legacy_lineage::LegacyLineage;
use super::progress_file::{Progress, ProgressFile};
use crate::lineage::Lineage;
use crate::runtime::generate_random_u64;
use crate::types::{Entry, LogId, Vote};

pub const METADATA_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
pub const ENTRY_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub const FORMAT_VERSION_KEY: &str = "format_version";
const IDENTITY_KEY: &str = "cluster_identity";
const CONTINUITY_KEY: &str = "continuity";
const LEGACY_LINEAGE_KEY: &str = "lineage";
const LINEAGE_KEY: &str = "lineage_record";
const VOTE_KEY: &str = "vote";
const PROGRESS_KEY: &str = "progress";
const LAST_PURGED_KEY: &str = "last_purged";
/// The database is read only at the start, so its cache needs to hold little more than the branch pages.
const CACHE_BYTES: usize = 16 << 20;

type DatabaseResult<T> = Result<T, Box<dyn Error>>;
type MetadataTable<'a> = Table<'a, &'static str, &'static [u8]>;

/// What a data directory belongs to. The key never changes, and the replica count never decreases.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub key_hash: Hash,
    pub replica_count: usize,
}

impl ClusterIdentity {
    pub fn new(config: &ClusterConfig) -> Self {
        let key_hash = xorcast_coding::parse_hash(&config.get_cluster_id()).expect("the configuration is valid");
        Self { key_hash, replica_count: config.coordinators.len() }
    }

    pub fn check_replica_count(&self, stored_count: usize) -> Result<(), String> {
        match self.replica_count {
            count if count >= stored_count => Ok(()),
            count => Err(format!("it belongs to a cluster of {stored_count} replicas; the configuration has {count}")),
        }
    }
}

#[derive(Clone, Default)]
pub struct LogContent {
    pub lineage: Lineage,
    /// The log is known to have every write that this replica ever acknowledged.
    pub is_current: bool,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub progress: Progress,
    pub entries: BTreeMap<u64, Entry>,
}

impl LogContent {
    pub fn apply_mutation(&mut self, mutation: &Mutation) {
        match mutation {
            Mutation::SaveVote(vote) => self.vote = Some(*vote),
            Mutation::Append(entries) => {
                self.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())))
            }
            Mutation::Truncate(first_index) => drop(self.entries.split_off(first_index)),
            Mutation::Purge(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.last_purged = Some(*log_id);
            }
            Mutation::SetCurrent(is_current) => self.is_current = *is_current,
            Mutation::SaveLineage(lineage) => self.lineage.clone_from(lineage),
            Mutation::SaveProgress(progress) => self.progress = *progress,
        }
    }

    /// Fails unless this log continues the snapshot at `snapshot_log_id`, or ends before it.
    pub fn check_snapshot(&self, snapshot_log_id: Option<LogId>) -> Result<(), String> {
        let last_log_id = self.entries.values().next_back().map(|entry| entry.log_id).max(self.last_purged);
        match (snapshot_log_id, self.last_purged) {
            (None, Some(purged)) => {
                Err(format!("the file is missing, and the log begins after entry {}", purged.index))
            }
            (Some(log_id), Some(purged)) if log_id.index < purged.index => Err(format!(
                "the file is outdated: it ends at entry {}, and the log begins after entry {}",
                log_id.index, purged.index
            )),
            (Some(log_id), _)
                if Some(log_id) < last_log_id
                    && Some(log_id) != self.last_purged
                    && self.has_entry(log_id) != Some(true) =>
            {
                Err(format!("the file is of another history: the log lacks its last entry, {log_id}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the log has the entry `log_id`, unless that has been purged.
    pub fn has_entry(&self, log_id: LogId) -> Option<bool> {
        let is_purged = self.last_purged.is_some_and(|purged| log_id.index <= purged.index);
        (!is_purged).then(|| self.entries.get(&log_id.index).is_some_and(|entry| entry.log_id == log_id))
    }
}

pub enum Mutation {
    SaveVote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    /// Records whether the log has every write that this replica ever acknowledged.
    SetCurrent(bool),
    SaveLineage(Box<Lineage>),
    /// By itself, it causes no sync.
    SaveProgress(Progress),
}

pub struct LogDatabase {
    file: DatabaseFile,
    continuity: ContinuityTracker,
    progress: Progress,
    progress_file: ProgressFile,
}

impl LogDatabase {
    /// Opens or creates the database in `directory`, and reads all of it.
    pub fn open(directory: &Path, identity: ClusterIdentity) -> io::Result<(Self, LogContent)> {
        let path = directory.join(DATABASE_FILE);
        // Nothing shows which history such a snapshot belongs to, or how many entries have followed it.
        if !DatabaseFile::exists(&path).map_err(describe_error("open", &path))?
            && directory.join(SNAPSHOT_FILE).exists()
        {
            let target = set_state_aside(directory, 0)?;
            tracing::warn!(path = %target.display(), "a snapshot without {DATABASE_FILE} has been set aside");
        }
        let (database, content) = Self::load_content(directory, identity).map_err(describe_error("open", &path))?;
        if !content.lineage.is_abandoned {
            return Ok((database, content));
        }
        drop(database);
        let target = set_state_aside(directory, content.lineage.timeline.id)?;
        tracing::warn!(path = %target.display(), "the state of another history has been set aside");
        let (mut database, mut empty) =
            Self::load_content(directory, identity).map_err(describe_error("open", &path))?;
        empty.lineage = content.lineage.carry_over(empty.lineage.directory_id);
        database.commit_mutations(vec![Mutation::SaveLineage(Box::new(empty.lineage.clone()))])?;
        Ok((database, empty))
    }

    /// Applies `mutations` in one synced transaction.
    pub fn commit_mutations(&mut self, mutations: Vec<Mutation>) -> io::Result<()> {
        self.write_transaction(mutations).map_err(describe_error("write", &self.file.path))
    }

    fn load_content(directory: &Path, identity: ClusterIdentity) -> DatabaseResult<(Self, LogContent)> {
        let file = DatabaseFile::open(&directory.join(DATABASE_FILE), CACHE_BYTES).map_err(|error| match error {
            DatabaseError::DatabaseAlreadyOpen => error.to_string(),
            _ => format!("{error}. If the file is damaged, {DAMAGE_REMEDY}"),
        })?;
        let transaction = file.database.begin_write()?;
        let mut metadata = transaction.open_table(METADATA_TABLE)?;
        let stored_version = read_value(&metadata, FORMAT_VERSION_KEY)?;
        let format_version = stored_version.unwrap_or(FORMAT_VERSION);
        check_format_version(format_version)?;
        let stored_identity = read_value(&metadata, IDENTITY_KEY)?.unwrap_or(identity);
        check_identity(stored_identity, identity)?;
        write_value(&mut metadata, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
        write_value(&mut metadata, IDENTITY_KEY, &identity)?;

        let mut continuity =
            ContinuityTracker::open(directory, read_value(&metadata, CONTINUITY_KEY)?.unwrap_or_default())?;
        let stored_lineage = metadata.get(LINEAGE_KEY)?.map(|bytes| decode_record(bytes.value())).transpose()?;
        let stored_lineage = stored_lineage.filter(|_| format_version >= 5);
        if stored_lineage.is_none() || stored_identity != identity {
            // An upgrade and added replicas need all replicas. This transaction overwrites the evidence of both.
            continuity.set_current(false);
            write_value(&mut metadata, CONTINUITY_KEY, continuity.get_continuity())?;
        }
        let mut lineage = match stored_lineage {
            Some(lineage) => lineage,
            None => {
                let legacy: LegacyLineage = read_value(&metadata, LEGACY_LINEAGE_KEY)?.unwrap_or_default();
                let generation = stored_version.map(|_| legacy.to_generation());
                Lineage { directory_id: generate_random_u64(), generation, ..Lineage::default() }
            }
        };
        // The next transaction overwrites the evidence.
        lineage.is_replaced |= continuity.is_replaced;
        metadata.insert(LINEAGE_KEY, &*encode_record(&lineage))?;
        let mut content = LogContent {
            lineage,
            is_current: continuity.is_current(),
            vote: read_value(&metadata, VOTE_KEY)?,
            last_purged: read_value(&metadata, LAST_PURGED_KEY)?,
            progress: read_value(&metadata, PROGRESS_KEY)?.unwrap_or_default(),
            entries: BTreeMap::new(),
        };
        let mut entry_table = transaction.open_table(ENTRY_TABLE)?;
        for row in entry_table.iter()? {
            let (index, bytes) = row?;
            content.entries.insert(index.value(), decode_entry(format_version, bytes.value())?);
        }
        // The entries and the format version change in one transaction.
        if format_version == 1 {
            for (&index, entry) in &content.entries {
                entry_table.insert(index, encode_message(entry).as_slice())?;
            }
            tracing::info!(
                entry_count = content.entries.len(),
                "migrating the log from format version {format_version}"
            );
        }
        drop((metadata, entry_table));
        file.commit_transaction(transaction)?;
        let (progress_file, unsynced) = ProgressFile::open(directory, content.lineage.directory_id)?;
        // The file can be of a later state of this database.
        let is_in_log = |log_id: LogId| content.has_entry(log_id) == Some(true);
        if let Some(unsynced) = unsynced.filter(|own| own.committed.is_some_and(is_in_log)) {
            content.progress.committed = content.progress.committed.max(unsynced.committed);
            content.progress.confirmed = content.progress.confirmed.max(unsynced.confirmed);
        }
        Ok((Self { file, continuity, progress: content.progress, progress_file }, content))
    }

    fn write_transaction(&mut self, mut mutations: Vec<Mutation>) -> DatabaseResult<()> {
        let updates = mutations.extract_if(.., |mutation| matches!(mutation, Mutation::SaveProgress(_)));
        if let Some(Mutation::SaveProgress(progress)) = updates.last() {
            self.progress = progress;
            self.progress_file.write_progress(progress)?;
        }
        if mutations.is_empty() {
            return Ok(());
        }
        let transaction = self.file.database.begin_write()?;
        let mut metadata = transaction.open_table(METADATA_TABLE)?;
        let mut entry_table = transaction.open_table(ENTRY_TABLE)?;
        for mutation in mutations {
            match mutation {
                Mutation::SaveVote(vote) => write_value(&mut metadata, VOTE_KEY, &vote)?,
                Mutation::Append(entries) => {
                    for entry in entries {
                        entry_table.insert(entry.log_id.index, encode_message(&entry).as_slice())?;
                    }
                }
                Mutation::Truncate(first_index) => entry_table.retain_in(first_index.., |_, _| false)?,
                Mutation::Purge(log_id) => {
                    entry_table.retain_in(..=log_id.index, |_, _| false)?;
                    write_value(&mut metadata, LAST_PURGED_KEY, &log_id)?;
                }
                Mutation::SetCurrent(is_current) => self.continuity.set_current(is_current),
                Mutation::SaveLineage(lineage) => drop(metadata.insert(LINEAGE_KEY, &*encode_record(&lineage))?),
                Mutation::SaveProgress(_) => {}
            }
        }
        write_value(&mut metadata, PROGRESS_KEY, &self.progress)?;
        write_value(&mut metadata, CONTINUITY_KEY, self.continuity.begin_commit())?;
        drop((metadata, entry_table));
        self.file.commit_transaction(transaction)?;
        Ok(self.continuity.finish_commit()?)
    }
}

fn decode_entry(format_version: u32, bytes: &[u8]) -> DatabaseResult<Entry> {
    match decode_message(bytes) {
        // In version 1, a batch ends before its `format_version`. Other entries have not changed.
        Err(_) if format_version == 1 => Ok(decode_message(&[bytes, &[1]].concat())?),
        result => Ok(result?),
    }
}

fn check_identity(stored: ClusterIdentity, expected: ClusterIdentity) -> Result<(), String> {
    if stored.key_hash != expected.key_hash {
        return Err("it belongs to a cluster with another coordinator key".to_owned());
    }
    expected.check_replica_count(stored.replica_count)
}

fn read_value<T: DeserializeOwned>(table: &MetadataTable, key: &str) -> DatabaseResult<Option<T>> {
    Ok(table.get(key)?.map(|bytes| decode_message(bytes.value())).transpose()?)
}

fn write_value(table: &mut MetadataTable, key: &str, value: &impl Serialize) -> DatabaseResult<()> {
    table.insert(key, encode_message(value).as_slice())?;
    Ok(())
}
