//! The files of a data directory other than the database.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tempfile::{NamedTempFile, TempPath};
use xorcast_net::replace_file_with;

use super::format::describe_error;

/// The methods block. The simulation has its own implementation.
pub trait FileStore: Send + Sync + 'static {
    fn get_path(&self, name: &str) -> PathBuf;

    fn read_file(&self, name: &str) -> io::Result<Option<Bytes>>;

    /// Replaces the file by `parts`, atomically and durably.
    fn replace_file(&self, name: &str, parts: [&[u8]; 2]) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;
}

pub struct Directory(pub PathBuf);

/// Returns the path at which [`FileStore::replace_file`] assembles the file.
pub fn get_partial_path(path: &Path) -> PathBuf {
    path.with_extension("partial")
}

impl FileStore for Directory {
    fn get_path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Bytes>> {
        match fs::read(self.get_path(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(|bytes| Some(bytes.into())).map_err(describe_error("read", &self.get_path(name))),
        }
    }

    fn replace_file(&self, name: &str, parts: [&[u8]; 2]) -> io::Result<()> {
        let (path, temporary_path) = (self.get_path(name), get_partial_path(&self.get_path(name)));
        let replace = || {
            fs::create_dir_all(&self.0)?;
            let temporary_file =
                NamedTempFile::from_parts(File::create(&temporary_path)?, TempPath::try_from_path(&temporary_path)?);
            replace_file_with(temporary_file, &path, |mut file| parts.iter().try_for_each(|part| file.write_all(part)))
        };
        replace().map_err(describe_error("write", &path))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.get_path(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(describe_error("remove", &self.get_path(name))),
        }
    }
}
