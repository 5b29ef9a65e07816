//! Temporary files that no signal or crash can leave behind (journal/bugs/interrupted-publication-leaves-copy.md).

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// A file in `$TMPDIR` without a directory entry. The kernel frees it when its last descriptor closes.
#[derive(Debug)]
pub(crate) struct TemporaryFile {
    _file: File,
    path: PathBuf,
}

impl TemporaryFile {
    pub(crate) fn new() -> io::Result<Self> {
        let file = tempfile::tempfile().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot create a file in {}: {error}", std::env::temp_dir().display()))
        })?;
        Ok(Self { path: format!("/proc/self/fd/{}", file.as_raw_fd()).into(), _file: file })
    }

    /// The path is valid only in this process, and only until `self` is dropped.
    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }
}
