//! Detects that one of the editor's files changes between its check and its upload.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The identity of a file at one time. Record it before the first read.
#[derive(Clone, Debug)]
pub(crate) struct SourceFile {
    pub(crate) path: PathBuf,
    metadata: Metadata,
}

impl SourceFile {
    pub(crate) fn record_state(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), metadata: path.metadata()? })
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.metadata.len()
    }

    /// Returns whether the file has been written, replaced or removed. A write within one tick of the file system's
    /// clock can escape it, so also compare hashes.
    pub(crate) fn has_changed(&self) -> bool {
        let get_state = |metadata: &Metadata| (metadata.ino(), metadata.len(), metadata.modified().ok());
        !self.path.metadata().is_ok_and(|metadata| get_state(&metadata) == get_state(&self.metadata))
    }

    /// Like [`Self::has_changed`], but also true after a write that has restored the modification time, and after a
    /// change of the permissions.
    pub(crate) fn may_have_changed(&self) -> bool {
        let get_ctime = |metadata: &Metadata| (metadata.ctime(), metadata.ctime_nsec());
        self.has_changed() || !self.path.metadata().is_ok_and(|new| get_ctime(&new) == get_ctime(&self.metadata))
    }
}
