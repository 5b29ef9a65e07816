//! The archive's directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `log.redb` | the status, the latest snapshot, and the entries with their checksums |
//! | `abandoned-*.redb` | the database of a replaced generation, if the restore has not replayed all of it |

use std::error::Error;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use redb::backends::InMemoryBackend;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError};
use tokio::sync::Mutex;

use crate::database_file::{DatabaseFile, create_builder};
use crate::{ArchiveStatus, ArchiveStorage, ArchivedLog, Change, decode_record, encode_record};

pub const DATABASE_FILE: &str = "log.redb";
const ABANDONED_PREFIX: &str = "abandoned-";
/// The snapshot has its own table, so that a write of the status does not copy it.
const STATUS_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("status");
const SNAPSHOT_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("snapshot");
pub(crate) const ENTRY_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// A write gives a damaged page a valid checksum when it copies it, so each entry has its own. Those of 0.5.0 have none.
const CHECKSUM_TABLE: TableDefinition<u64, u64> = TableDefinition::new("entry_checksums");
/// Only a recovery reads the database.
const CACHE_BYTES: usize = 4 << 20;

type DatabaseResult<T> = Result<T, Box<dyn Error>>;

pub struct ArchiveDatabase {
    path: PathBuf,
    /// After a failure, every operation repeats its message. The next [`Self::open`] verifies the file.
    file: Arc<Mutex<Result<DatabaseFile, String>>>,
}

impl ArchiveDatabase {
    pub fn open(directory: &Path) -> io::Result<(Self, ArchiveStatus)> {
        let path = directory.join(DATABASE_FILE);
        let open_database = || -> DatabaseResult<_> {
            let file = open_file(&path)?;
            let status = read_content(&file.database)?.status;
            Ok((Self { path: path.clone(), file: Arc::new(Mutex::new(Ok(file))) }, status))
        };
        open_database().map_err(describe_error("open", &path))
    }

    /// The lock moves to the blocking thread, so the operation of a cancelled caller still precedes the next one.
    fn run_operation<T: Send + 'static>(
        &self,
        verb: &'static str,
        operation: impl FnOnce(&mut DatabaseFile) -> DatabaseResult<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        Box::pin(async move {
            let mut state = self.file.clone().lock_owned().await;
            let path = self.path.clone();
            let run = move || {
                let file = state.as_mut().map_err(|message| io::Error::other(message.clone()))?;
                let result = operation(file).map_err(describe_error(verb, &path));
                if let Err(error) = &result {
                    *state = Err(error.to_string());
                }
                result
            };
            tokio::task::spawn_blocking(run).await?
        })
    }
}

impl ArchiveStorage for ArchiveDatabase {
    fn commit_change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation("write", move |file| {
            let transaction = begin_write(file)?;
            transaction.open_table(STATUS_TABLE)?.insert((), &*encode_record(&change.status))?;
            if let Some(snapshot) = &change.snapshot {
                transaction.open_table(SNAPSHOT_TABLE)?.insert((), &**snapshot)?;
            }
            let mut entries = transaction.open_table(ENTRY_TABLE)?;
            let mut checksums = transaction.open_table(CHECKSUM_TABLE)?;
            entries.retain_in(..change.first_kept_index, |_, _| false)?;
            checksums.retain_in(..change.first_kept_index, |_, _| false)?;
            for (index, entry) in &change.entries {
                entries.insert(index, &**entry)?;
                checksums.insert(index, compute_checksum(entry))?;
            }
            drop((entries, checksums));
            Ok(file.commit_transaction(transaction)?)
        })
    }

    fn read_log(&self) -> BoxFuture<'_, io::Result<ArchivedLog>> {
        // redb verifies no page that it reads, and can panic on a damaged one.
        self.run_operation("read", |file| match file.database.check_integrity()? {
            true => read_content(&file.database),
            false => Err("the file was damaged, and its repair can have removed the last write".into()),
        })
    }

    fn set_log_aside(&self, generation_id: u64) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation("replace", move |file| {
            let path = file.path.clone();
            let create_path =
                |serial| path.with_file_name(format!("{ABANDONED_PREFIX}{generation_id:016x}-{serial}.redb"));
            fs::rename(&path, (1..).map(create_path).find(|path| !path.exists()).expect("the range is unbounded"))?;
            *file = open_file(&path)?;
            Ok(())
        })
    }

    fn check_health(&self) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation("use", |file| Ok(file.check_path()?))
    }
}

/// Lists the databases of replaced generations in an archive's `directory`.
pub fn list_abandoned_logs(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(ABANDONED_PREFIX));
    entries.map(|entry| entry.path()).collect()
}

/// Reads a database that no origin has open, and never writes to it. `path` is its file, or the archive's directory.
pub fn read_log_file(path: &Path) -> io::Result<ArchivedLog> {
    let path = if path.is_dir() { &path.join(DATABASE_FILE) } else { path };
    let read_database = || match create_builder(CACHE_BYTES).open_read_only(path) {
        // The origin has not closed the file, so redb must repair it.
        Err(DatabaseError::RepairAborted) => read_content(&open_copy_in_memory(path)?),
        result => read_content(&result?),
    };
    read_database().map_err(describe_error("read", path))
}

fn open_copy_in_memory(path: &Path) -> DatabaseResult<Database> {
    let bytes = fs::read(path)?;
    let backend = InMemoryBackend::new();
    backend.set_len(bytes.len() as u64)?;
    backend.write(0, &bytes)?;
    Ok(create_builder(CACHE_BYTES).create_with_backend(backend)?)
}

/// After a crash, redb would take a damaged one-phase commit for an interrupted one, and silently drop its confirmed writes.
fn begin_write(file: &DatabaseFile) -> DatabaseResult<redb::WriteTransaction> {
    let mut transaction = file.database.begin_write()?;
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

fn open_file(path: &Path) -> DatabaseResult<DatabaseFile> {
    let file = DatabaseFile::open(path, CACHE_BYTES)?;
    let transaction = begin_write(&file)?;
    drop((transaction.open_table(STATUS_TABLE)?, transaction.open_table(SNAPSHOT_TABLE)?));
    drop((transaction.open_table(ENTRY_TABLE)?, transaction.open_table(CHECKSUM_TABLE)?));
    file.commit_transaction(transaction)?;
    Ok(file)
}

fn read_content(database: &impl ReadableDatabase) -> DatabaseResult<ArchivedLog> {
    let transaction = database.begin_read()?;
    let status_table = transaction.open_table(STATUS_TABLE)?;
    let status = status_table.get(())?.map(|bytes| decode_record(bytes.value())).transpose()?.unwrap_or_default();
    let snapshot = transaction.open_table(SNAPSHOT_TABLE)?.get(())?.map(|bytes| Bytes::copy_from_slice(bytes.value()));
    let checksums = match transaction.open_table(CHECKSUM_TABLE) {
        Err(TableError::TableDoesNotExist(_)) => None,
        result => Some(result?),
    };
    let mut entries = Vec::new();
    for row in transaction.open_table(ENTRY_TABLE)?.iter()? {
        let (index, bytes) = row?;
        let checksum = checksums.as_ref().map(|table| table.get(index.value())).transpose()?.flatten();
        if checksum.is_some_and(|checksum| checksum.value() != compute_checksum(bytes.value())) {
            return Err(format!("entry {} is damaged: its checksum does not match", index.value()).into());
        }
        entries.push((index.value(), Bytes::copy_from_slice(bytes.value())));
    }
    Ok(ArchivedLog { status, snapshot, entries })
}

fn compute_checksum(entry: &[u8]) -> u64 {
    let hash = blake3::hash(entry);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

fn describe_error(verb: &str, path: &Path) -> impl Fn(Box<dyn Error>) -> io::Error {
    move |cause| io::Error::other(format!("cannot {verb} the log archive {}: {cause}", path.display()))
}
