//! The redb database that holds the Raft log and vote. Values are encoded with postcard.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};

use redb::{ReadableTable, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_net::{ClusterConfig, get_timestamp};
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{Hash, Timestamp};

use super::continuity::ContinuityTracker;
use super::format::{DATABASE_FILE, FORMAT_VERSION, check_format_version, describe_error};
use crate::raft::lineage::Lineage;
use crate::raft::types::{Entry, LogId, Vote};

pub const METADATA_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
pub const ENTRY_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub const FORMAT_VERSION_KEY: &str = "format_version";
const IDENTITY_KEY: &str = "cluster_identity";
const CONTINUITY_KEY: &str = "continuity";
const LINEAGE_KEY: &str = "lineage";
const VOTE_KEY: &str = "vote";
const APPENDED_AT_KEY: &str = "appended_at";
const LAST_PURGED_KEY: &str = "last_purged";
/// The database is read only at the start, so its cache needs to hold little more than the branch pages.
const CACHE_BYTES: usize = 16 << 20;

type DatabaseResult<T> = Result<T, Box<dyn Error>>;
type MetadataTable<'a> = Table<'a, &'static str, &'static [u8]>;

/// What must stay the same for the lifetime of a data directory.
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
            count if count == stored_count => Ok(()),
            count => Err(format!("it belongs to a cluster of {stored_count} replicas; the configuration has {count}")),
        }
    }
}

#[derive(Default)]
pub struct LogContent {
    pub lineage: Lineage,
    /// The log is known to have every write that this replica ever acknowledged.
    pub is_current: bool,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    /// The replica's time at the last append, or zero if that is unknown.
    pub appended_at: Timestamp,
    pub entries: BTreeMap<u64, Entry>,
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
    SaveLineage(Lineage),
}

pub struct LogDatabase {
    path: PathBuf,
    database: redb::Database,
    continuity: ContinuityTracker,
}

impl LogDatabase {
    /// Opens or creates the database in `directory`, and reads all of it.
    pub fn open(directory: &Path, identity: ClusterIdentity) -> io::Result<(Self, LogContent)> {
        Self::load_content(directory, identity).map_err(describe_error("open", &directory.join(DATABASE_FILE)))
    }

    /// Applies `mutations` in one synced transaction.
    pub fn commit_mutations(&mut self, mutations: Vec<Mutation>) -> io::Result<()> {
        self.write_transaction(mutations).map_err(describe_error("write", &self.path))
    }

    fn load_content(directory: &Path, identity: ClusterIdentity) -> DatabaseResult<(Self, LogContent)> {
        std::fs::create_dir_all(directory)?;
        let path = directory.join(DATABASE_FILE);
        let database =
            redb::Builder::new().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(&path)?;
        let transaction = database.begin_write()?;
        let mut metadata = transaction.open_table(METADATA_TABLE)?;
        let format_version = read_value(&metadata, FORMAT_VERSION_KEY)?.unwrap_or(FORMAT_VERSION);
        check_format_version(format_version)?;
        check_identity(read_value(&metadata, IDENTITY_KEY)?.unwrap_or(identity), identity)?;
        write_value(&mut metadata, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
        write_value(&mut metadata, IDENTITY_KEY, &identity)?;

        let mut continuity =
            ContinuityTracker::open(directory, read_value(&metadata, CONTINUITY_KEY)?.unwrap_or_default())?;
        // An upgrade must begin a history. A commit counter can only be that of an earlier, abandoned upgrade.
        if format_version < 4 {
            continuity.set_current(false);
        }
        let mut content = LogContent {
            lineage: read_value(&metadata, LINEAGE_KEY)?.unwrap_or_default(),
            is_current: continuity.is_current(),
            vote: read_value(&metadata, VOTE_KEY)?,
            last_purged: read_value(&metadata, LAST_PURGED_KEY)?,
            appended_at: read_value(&metadata, APPENDED_AT_KEY)?.unwrap_or_default(),
            entries: BTreeMap::new(),
        };
        // The next transaction overwrites the evidence.
        content.lineage.is_replaced |= continuity.is_replaced;
        if format_version < 4 {
            content.lineage.upgrade_id = Some(u64::from_le_bytes(xorcast_net::generate_random_bytes()));
        }
        write_value(&mut metadata, LINEAGE_KEY, &content.lineage)?;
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
        transaction.commit()?;
        for synced_directory in [directory, &directory.join("..")] {
            std::fs::File::open(synced_directory)?.sync_all()?;
        }
        Ok((Self { path, database, continuity }, content))
    }

    fn write_transaction(&mut self, mutations: Vec<Mutation>) -> DatabaseResult<()> {
        let transaction = self.database.begin_write()?;
        let mut metadata = transaction.open_table(METADATA_TABLE)?;
        let mut entry_table = transaction.open_table(ENTRY_TABLE)?;
        for mutation in mutations {
            match mutation {
                Mutation::SaveVote(vote) => write_value(&mut metadata, VOTE_KEY, &vote)?,
                Mutation::Append(entries) => {
                    write_value(&mut metadata, APPENDED_AT_KEY, &get_timestamp())?;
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
                Mutation::SaveLineage(lineage) => write_value(&mut metadata, LINEAGE_KEY, &lineage)?,
            }
        }
        write_value(&mut metadata, CONTINUITY_KEY, self.continuity.begin_commit())?;
        drop((metadata, entry_table));
        transaction.commit()?;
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
