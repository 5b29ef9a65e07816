//! Temporary files that no signal or crash can leave behind (journal/bugs/interrupted-publication-leaves-copy.md).
//!
//! Each holds a descriptor, and a batch holds all of its files until the commit. So that it can have any size, the
//! files beyond half of the process's limit on open files have a directory entry instead.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit};
use tempfile::{NamedTempFile, TempPath};

/// A file in `$TMPDIR` that is deleted when it is dropped.
#[derive(Debug)]
pub(crate) enum TemporaryFile {
    /// The kernel frees it when its last descriptor closes.
    Unnamed {
        _file: File,
        path: PathBuf,
    },
    Named(TempPath),
}

impl TemporaryFile {
    pub(crate) fn new() -> io::Result<Self> {
        Self::create_below(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot create a file in {}: {error}", std::env::temp_dir().display()))
        })
    }

    /// The result holds no descriptor from `descriptor_limit` on.
    fn create_below(descriptor_limit: u64) -> io::Result<Self> {
        let file = tempfile::tempfile()?;
        if file.as_raw_fd() as u64 >= descriptor_limit {
            return Ok(Self::Named(NamedTempFile::new()?.into_temp_path()));
        }
        Ok(Self::Unnamed { path: format!("/proc/self/fd/{}", file.as_raw_fd()).into(), _file: file })
    }

    /// The path is valid only in this process, and only until `self` is dropped.
    pub(crate) fn get_path(&self) -> &Path {
        match self {
            Self::Unnamed { path, .. } => path,
            Self::Named(path) => path,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_beyond_the_descriptor_limit_holds_no_descriptor_and_is_deleted() {
        let file = TemporaryFile::create_below(0).unwrap();
        let path = file.get_path().to_owned();
        std::fs::write(&path, "low rendition").unwrap();
        let targets =
            std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.ok()?.path().read_link().ok());
        assert!(path.starts_with(std::env::temp_dir()) && !Vec::from_iter(targets).contains(&path));
        drop(file);
        assert!(!path.exists());
    }
}
