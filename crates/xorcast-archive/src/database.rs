//! The archive's directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `log.redb` | the status, the latest snapshot and the entries |
//! | `abandoned-*.redb` | the database of a replaced generation, if the restore has not replayed all of it |

use std::error::Error;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::sync::Mutex;

use crate::{ArchiveStatus, ArchiveStorage, ArchivedLog, Change, decode_record, encode_record};

pub const DATABASE_FILE: &str = "log.redb";
const ABANDONED_PREFIX: &str = "abandoned-";
/// The snapshot has its own table, so that a write of the status does not copy it.
const STATUS_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("status");
const SNAPSHOT_TABLE: TableDefinition<(), &[u8]> = TableDefinition::new("snapshot");
const ENTRY_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// Only a recovery reads the database.
const CACHE_BYTES: usize = 4 << 20;

type DatabaseResult<T> = Result<T, Box<dyn Error>>;

pub struct ArchiveDatabase {
    path: PathBuf,
    database: Arc<Mutex<Database>>,
}

impl ArchiveDatabase {
    pub fn open(directory: &Path) -> io::Result<(Self, ArchiveStatus)> {
        let path = directory.join(DATABASE_FILE);
        let open_database = || -> DatabaseResult<_> {
            let database = create_database(&path)?;
            let status = read_status(&database)?;
            Ok((Self { path: path.clone(), database: Arc::new(Mutex::new(database)) }, status))
        };
        open_database().map_err(describe_error("open", &path))
    }

    /// The lock moves to the blocking thread, so the operation of a cancelled caller still precedes the next one.
    fn run_operation<T: Send + 'static>(
        &self,
        verb: &'static str,
        operation: impl FnOnce(&mut Database, &Path) -> DatabaseResult<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        Box::pin(async move {
            let (mut database, path) = (self.database.clone().lock_owned().await, self.path.clone());
            let run = move || operation(&mut database, &path).map_err(describe_error(verb, &path));
            tokio::task::spawn_blocking(run).await?
        })
    }
}

impl ArchiveStorage for ArchiveDatabase {
    fn commit_change(&self, change: Change) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation("write", move |database, _| {
            let transaction = database.begin_write()?;
            transaction.open_table(STATUS_TABLE)?.insert((), &*encode_record(&change.status))?;
            if let Some(snapshot) = &change.snapshot {
                transaction.open_table(SNAPSHOT_TABLE)?.insert((), &**snapshot)?;
            }
            let mut entries = transaction.open_table(ENTRY_TABLE)?;
            entries.retain_in(..change.first_kept_index, |_, _| false)?;
            for (index, entry) in &change.entries {
                entries.insert(index, &**entry)?;
            }
            drop(entries);
            Ok(transaction.commit()?)
        })
    }

    fn read_log(&self) -> BoxFuture<'_, io::Result<ArchivedLog>> {
        self.run_operation("read", |database, _| read_content(database))
    }

    fn set_log_aside(&self, generation_id: u64) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation("replace", move |database, path| {
            let create_path =
                |serial| path.with_file_name(format!("{ABANDONED_PREFIX}{generation_id:016x}-{serial}.redb"));
            fs::rename(path, (1..).map(create_path).find(|path| !path.exists()).expect("the range is unbounded"))?;
            *database = create_database(path)?;
            Ok(())
        })
    }
}

/// Lists the databases of replaced generations in an archive's `directory`.
pub fn list_abandoned_logs(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(ABANDONED_PREFIX));
    entries.map(|entry| entry.path()).collect()
}

/// Reads a database that no origin has open. `path` is its file, or the archive's directory.
pub fn read_log_file(path: &Path) -> io::Result<ArchivedLog> {
    let path = if path.is_dir() { &path.join(DATABASE_FILE) } else { path };
    let read_database = || read_content(&create_builder().open(path)?);
    read_database().map_err(describe_error("read", path))
}

fn create_builder() -> redb::Builder {
    let mut builder = redb::Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn create_database(path: &Path) -> DatabaseResult<Database> {
    let directory = path.with_file_name("");
    fs::create_dir_all(&directory)?;
    let database = create_builder().create(path)?;
    let transaction = database.begin_write()?;
    drop((transaction.open_table(STATUS_TABLE)?, transaction.open_table(SNAPSHOT_TABLE)?));
    drop(transaction.open_table(ENTRY_TABLE)?);
    transaction.commit()?;
    for synced_directory in [directory.join(".."), directory] {
        File::open(synced_directory)?.sync_all()?;
    }
    Ok(database)
}

fn read_status(database: &Database) -> DatabaseResult<ArchiveStatus> {
    let table = database.begin_read()?.open_table(STATUS_TABLE)?;
    Ok(table.get(())?.map(|bytes| decode_record(bytes.value())).transpose()?.unwrap_or_default())
}

fn read_content(database: &Database) -> DatabaseResult<ArchivedLog> {
    let transaction = database.begin_read()?;
    let snapshot = transaction.open_table(SNAPSHOT_TABLE)?.get(())?.map(|bytes| Bytes::copy_from_slice(bytes.value()));
    let entry_table = transaction.open_table(ENTRY_TABLE)?;
    let rows = entry_table.iter()?;
    let entries = rows.map(|row| row.map(|(index, bytes)| (index.value(), Bytes::copy_from_slice(bytes.value()))));
    Ok(ArchivedLog { status: read_status(database)?, snapshot, entries: entries.collect::<Result<_, _>>()? })
}

fn describe_error(verb: &str, path: &Path) -> impl Fn(Box<dyn Error>) -> io::Error {
    move |cause| io::Error::other(format!("cannot {verb} the log archive {}: {cause}", path.display()))
}
