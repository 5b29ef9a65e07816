//! A file that can give up its descriptor, and is then opened for each use.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::TempPath;

use crate::lock_mutex;

pub struct FileHandle(Mutex<State>);

enum State {
    Open(Arc<File>),
    /// With the descriptor of the current uses.
    Closed(FilePath, Weak<File>),
}

enum FilePath {
    Stored(PathBuf),
    Temporary(TempPath),
}

impl From<File> for FileHandle {
    fn from(file: File) -> Self {
        Self(State::Open(file.into()).into())
    }
}

impl FileHandle {
    pub fn open_file(&self) -> io::Result<Arc<File>> {
        match &mut *lock_mutex(&self.0) {
            State::Open(file) => Ok(file.clone()),
            State::Closed(path, shared_file) => {
                let file = match (shared_file.upgrade(), path) {
                    (Some(file), _) => file,
                    (None, FilePath::Stored(path)) => File::open(path)?.into(),
                    (None, FilePath::Temporary(path)) => File::options().read(true).write(true).open(path)?.into(),
                };
                *shared_file = Arc::downgrade(&file);
                Ok(file)
            }
        }
    }

    /// Unless the file is the one at `stored_path`, it gets a name in `temporary_directory` until the handle is dropped.
    /// That needs a file that Linux has created without a name. After an error, the file stays open.
    pub fn close_file(&self, stored_path: &Path, temporary_directory: &Path) -> io::Result<()> {
        let file = match &*lock_mutex(&self.0) {
            State::Open(file) => file.clone(),
            State::Closed(..) => return Ok(()),
        };
        let get_identity = |status: Metadata| (status.dev(), status.ino());
        let path = if stored_path.metadata().ok().map(get_identity) == Some(get_identity(file.metadata()?)) {
            FilePath::Stored(stored_path.to_owned())
        } else {
            let source = format!("/proc/self/fd/{}", file.as_raw_fd());
            let link_file = |path: &Path| Ok(linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
            FilePath::Temporary(tempfile::Builder::new().make_in(temporary_directory, link_file)?.into_temp_path())
        };
        *lock_mutex(&self.0) = State::Closed(path, Arc::downgrade(&file));
        Ok(())
    }
}
