//! The file of a redb database, for an archive and for a replica's log.
//!
//! A database gets its name only when it is complete, is verified whenever it is opened, and accepts a write only while
//! the next start would find it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use redb::{Builder, Database, DatabaseError, WriteTransaction};

pub struct DatabaseFile {
    pub database: Database,
    pub path: PathBuf,
    /// The device and the inode of the open file.
    file_id: (u64, u64),
}

impl DatabaseFile {
    /// Creates the database and its directory, unless [`Self::exists`].
    pub fn open(path: &Path, cache_bytes: usize) -> Result<Self, DatabaseError> {
        let directory_path = path.with_file_name(".");
        fs::create_dir_all(path.with_file_name(""))?;
        let directory = File::open(&directory_path)?;
        // A second process would otherwise replace the partial file of the first.
        directory.lock()?;
        let database = if Self::exists(path)? {
            create_builder(cache_bytes).open(path)?
        } else {
            let partial_path = path.with_extension("partial");
            File::create(&partial_path)?;
            let database = create_builder(cache_bytes).create(&partial_path)?;
            fs::rename(partial_path, path)?;
            database
        };
        directory.sync_all()?;
        File::open(directory_path.join(".."))?.sync_all()?;
        Ok(Self { database, path: path.to_owned(), file_id: read_file_id(path)? })
    }

    /// Returns whether `path` is a file with any content.
    pub fn exists(path: &Path) -> io::Result<bool> {
        Ok(path.try_exists()? && fs::metadata(path)?.len() > 0)
    }

    /// Returns when `transaction` is synced to the file at [`Self::path`].
    pub fn commit_transaction(&self, transaction: WriteTransaction) -> Result<(), redb::Error> {
        transaction.commit()?;
        Ok(self.check_path()?)
    }

    /// Fails if [`Self::path`] no longer names the open file.
    pub fn check_path(&self) -> io::Result<()> {
        match read_file_id(&self.path) {
            Ok(file_id) if file_id == self.file_id => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other("the file has been deleted, moved or replaced while it was open")),
        }
    }
}

pub(crate) fn create_builder(cache_bytes: usize) -> Builder {
    let mut builder = Builder::new();
    builder.set_cache_size(cache_bytes).set_check_integrity_on_open(true);
    builder
}

fn read_file_id(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}
