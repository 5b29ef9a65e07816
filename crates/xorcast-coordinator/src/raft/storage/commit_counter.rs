//! Counts the database's transactions in a file in memory, which no rollback of a disk moves back.
//!
//! The file is in `$XORCAST_RUNTIME_DIRECTORY`, or else in `/dev/shm`. It holds the count in 8 little-endian bytes and then the
//! path of the data directory. It needs no sync, because it matters only until the machine restarts.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use xorcast_coding::{format_hash, hash_bytes};

const DIRECTORY_VARIABLE: &str = "XORCAST_RUNTIME_DIRECTORY";
const DEFAULT_DIRECTORY: &str = "/dev/shm";
const FILE_PREFIX: &str = "xorcast-commit-count-";
/// The counter of a deleted data directory is removed after this long without a transaction.
const ORPHAN_LIFETIME: Duration = Duration::from_secs(3600);

pub struct CommitCounter {
    file: File,
}

impl CommitCounter {
    /// Also returns the stored count, unless the file is new.
    pub fn open(data_directory: &Path) -> io::Result<(Self, Option<u64>)> {
        let directory = std::env::var_os(DIRECTORY_VARIABLE).map_or_else(|| DEFAULT_DIRECTORY.into(), PathBuf::from);
        remove_orphans(&directory);
        let data_directory = data_directory.canonicalize()?;
        let path_bytes = data_directory.as_os_str().as_bytes();
        let path = directory.join(format!("{FILE_PREFIX}{}", format_hash(&hash_bytes(path_bytes))));
        let open_file = || {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            // Every user can create files in the default directory.
            let file = options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32).open(&path)?;
            let metadata = file.metadata()?;
            if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
                return Err(io::Error::other("the file has another owner or a second link"));
            }
            let mut bytes = [0xff; 8];
            let count = file.read_exact_at(&mut bytes, 0).ok().map(|()| u64::from_le_bytes(bytes));
            file.write_all_at(&[&bytes, path_bytes].concat(), 0)?;
            Ok((Self { file }, count.filter(|&count| count != u64::MAX)))
        };
        open_file().map_err(super::format::describe_error("open", &path))
    }

    pub fn set_count(&self, count: u64) -> io::Result<()> {
        self.file.write_all_at(&count.to_le_bytes(), 0)
    }
}

/// Removing a counter is always safe: its replica then waits for all others at its next start.
fn remove_orphans(directory: &Path) {
    let is_orphan = |entry: &fs::DirEntry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        metadata.modified().ok()?.elapsed().ok().filter(|&age| age > ORPHAN_LIFETIME)?;
        let bytes = fs::read(entry.path()).ok()?;
        Some(!Path::new(OsStr::from_bytes(bytes.get(8..)?)).try_exists().ok()?)
    };
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().as_bytes().starts_with(FILE_PREFIX.as_bytes()) && is_orphan(&entry) == Some(true) {
            _ = fs::remove_file(entry.path());
        }
    }
}
