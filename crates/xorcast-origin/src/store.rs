//! The clip store: immutable files named by encoding hash. A clip is durable when [`Store::write_clip`] returns.
//!
//! | Path | Content |
//! | --- | --- |
//! | `format` | the format version and the venue's geometry, as text |
//! | `lock` | locked by the process that has the store open |
//! | `clips/HASH` | see [`crate::clip_file`] |
//! | `recovery/HASH` | a large clip's recovery pieces and their [`crate::recovery_index`]; can be deleted |
//! | `temporary/` | files being written, and unlinked files of uploads and small clips' recovery pieces; emptied on open |

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use tempfile::NamedTempFile;
use tokio::sync::Semaphore;
use xorcast_coding::{format_hash, hash_encoding, parse_hash};
use xorcast_proto::{Geometry, Hash, Manifest};

use crate::clip_file::{ClipFile, count_file_bytes};
use crate::lock_mutex;
use crate::region::Region;
use crate::store_error::StoreError;

/// Version 1 had no segmented clips, so an upgrade changes only the `format` file.
const FORMAT_VERSION: u32 = 2;
/// Limit on the data that stays in memory because the disk is full.
const MAX_HEAP_CACHE_KIB: usize = 4 << 20;
/// The disk counts as full if it cannot take a file of this size.
pub const MIN_FREE_BYTES: u64 = 1 << 20;

/// Changes whenever a file is written or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileStamp {
    inode: u64,
    pub size_bytes: u64,
    pub change_time_ns: i128,
}

pub struct Store {
    directory: PathBuf,
    geometry: Geometry,
    clip_directory: PathBuf,
    temporary_directory: PathBuf,
    heap_cache_kib: Arc<Semaphore>,
    lock_file: Mutex<Arc<File>>,
}

fn lock_directory(directory: &Path) -> Result<File, StoreError> {
    fs::create_dir_all(directory).map_err(StoreError::from_io(directory))?;
    let path = directory.join("lock");
    let file = File::options().create(true).append(true).open(&path).map_err(StoreError::from_io(&path))?;
    file.try_lock().map_err(|error| match error {
        fs::TryLockError::WouldBlock => StoreError::Locked(directory.to_owned()),
        fs::TryLockError::Error(cause) => StoreError::Io { path, cause },
    })?;
    Ok(file)
}

/// Returns whether `path` is absent, or is a directory in which `is_valid` accepts every name.
fn has_only_names(path: &Path, is_valid: impl Fn(&str) -> bool) -> bool {
    let is_valid_entry =
        |entry: io::Result<fs::DirEntry>| entry.is_ok_and(|entry| is_valid(&entry.file_name().to_string_lossy()));
    !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.all(is_valid_entry))
}

impl Store {
    /// Opens the store in `directory`, or creates it.
    pub fn open(directory: &Path, geometry: Geometry) -> Result<Self, StoreError> {
        let (clip_directory, temporary_directory) = (directory.join("clips"), directory.join("temporary"));
        // A backup has no `lock`. Another program's `temporary` must not be emptied.
        let is_store = directory.join("lock").exists()
            || has_only_names(&temporary_directory, |name| name.starts_with(".tmp"))
                && (directory.join("format").exists()
                    || has_only_names(&clip_directory, |name| parse_hash(name).is_some()));
        if !is_store {
            return Err(StoreError::NotAStore(directory.to_owned()));
        }
        let store = Self {
            lock_file: Mutex::new(lock_directory(directory)?.into()),
            heap_cache_kib: Arc::new(Semaphore::new(MAX_HEAP_CACHE_KIB)),
            directory: directory.to_owned(),
            geometry,
            clip_directory,
            temporary_directory,
        };
        for subdirectory in [&store.clip_directory, &store.temporary_directory] {
            fs::create_dir_all(subdirectory).map_err(StoreError::from_io(subdirectory))?;
        }
        store.check_format()?;
        fs::read_dir(&store.temporary_directory)
            .and_then(|mut entries| entries.try_for_each(|entry| fs::remove_file(entry?.path())))
            .map_err(StoreError::from_io(&store.temporary_directory))?;
        let recovery_files = fs::read_dir(store.get_recovery_directory()).into_iter().flatten().flatten();
        for encoding_hash in recovery_files.filter_map(|entry| parse_hash(entry.file_name().to_str()?)) {
            if store.get_stamp(&encoding_hash).is_none() {
                store.remove_recovery_file(&encoding_hash);
            }
        }
        Ok(store)
    }

    fn get_recovery_directory(&self) -> PathBuf {
        self.directory.join("recovery")
    }

    fn get_recovery_path(&self, encoding_hash: &Hash) -> PathBuf {
        self.get_recovery_directory().join(format_hash(encoding_hash))
    }

    pub fn open_recovery_file(&self, encoding_hash: &Hash, creates_file: bool) -> io::Result<Region> {
        if creates_file {
            fs::create_dir_all(self.get_recovery_directory())?;
        }
        let path = self.get_recovery_path(encoding_hash);
        File::options().read(true).write(true).create(creates_file).truncate(false).open(path).map(Region::from_file)
    }

    /// Open clips keep their data.
    pub fn remove_recovery_file(&self, encoding_hash: &Hash) {
        _ = fs::remove_file(self.get_recovery_path(encoding_hash));
    }

    /// Writes `lock` and `format` again if they have been deleted while the origin runs.
    fn repair_directory(&self) -> Result<(), StoreError> {
        if !self.directory.join("lock").exists() {
            let mut lock_file = lock_mutex(&self.lock_file);
            if !self.directory.join("lock").exists() {
                *lock_file = lock_directory(&self.directory)?.into();
            }
        }
        if self.directory.join("format").exists() { Ok(()) } else { self.check_format() }
    }

    /// Syncs a change to the disk, and fails if the disk is full. It blocks while the disk stalls.
    pub fn probe_disk(&self) -> Result<(), StoreError> {
        let lock_file = lock_mutex(&self.lock_file).clone();
        let result = lock_file.set_modified(SystemTime::now()).and_then(|()| lock_file.sync_all());
        result.map_err(StoreError::from_io(&self.directory))?;
        if self.count_free_bytes() < MIN_FREE_BYTES { self.check_free_space(MIN_FREE_BYTES) } else { Ok(()) }
    }

    fn check_format(&self) -> Result<(), StoreError> {
        let (path, Geometry { symbol_bytes, stripe_count }) = (self.directory.join("format"), self.geometry);
        let format_text =
            |version| format!("xorcast origin store {version}, {stripe_count} stripes of {symbol_bytes} bytes\n");
        let expected = format_text(FORMAT_VERSION);
        match fs::read_to_string(&path) {
            Ok(actual) if actual == expected => Ok(()),
            Ok(actual) if actual != format_text(1) => Err(StoreError::Format { path, expected, actual }),
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(StoreError::Io { path, cause }),
            _ => self.write_atomically(&path, |mut file| file.write_all(expected.as_bytes())),
        }
    }

    /// The directories can have been deleted while the origin runs.
    fn create_directories(&self) -> io::Result<()> {
        [&self.clip_directory, &self.temporary_directory].into_iter().try_for_each(fs::create_dir_all)
    }

    fn create_temporary_file(&self) -> io::Result<NamedTempFile> {
        self.create_directories()?;
        NamedTempFile::new_in(&self.temporary_directory)
    }

    /// Succeeds if a file of `size_bytes` can be written now.
    pub fn check_free_space(&self, size_bytes: u64) -> Result<(), StoreError> {
        let reserve_bytes = |file: NamedTempFile| Region::from_file(file.into_file()).reserve_bytes(size_bytes);
        self.create_temporary_file().and_then(reserve_bytes).map_err(StoreError::from_io(&self.temporary_directory))
    }

    fn write_atomically<T>(&self, path: &Path, write: impl FnOnce(&File) -> io::Result<T>) -> Result<T, StoreError> {
        let replace_file = |file| xorcast_net::replace_file_with(file, path, write);
        self.create_temporary_file().and_then(replace_file).map_err(StoreError::from_io(path))
    }

    fn get_clip_path(&self, encoding_hash: &Hash) -> PathBuf {
        self.clip_directory.join(format_hash(encoding_hash))
    }

    /// Stores the published file in `content`. `draft` is its manifest without the stripe hashes.
    pub fn write_clip(&self, draft: Manifest, content: &Region) -> Result<ClipFile, StoreError> {
        self.repair_directory()?;
        self.write_atomically(&self.get_clip_path(&hash_encoding(&draft)), |file| {
            let output = Region::from_file(file.try_clone()?);
            output.reserve_bytes(count_file_bytes(&draft))?;
            ClipFile::write(draft, content, &output)
        })
    }

    pub fn open_clip(&self, encoding_hash: &Hash) -> Result<ClipFile, StoreError> {
        let path = self.get_clip_path(encoding_hash);
        match File::open(&path) {
            Ok(file) => ClipFile::open(encoding_hash, file).map_err(|cause| StoreError::Damaged(*encoding_hash, cause)),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Err(StoreError::Missing(*encoding_hash)),
            Err(cause) => Err(StoreError::Io { path, cause }),
        }
    }

    /// Frees the descriptor of one of the clip's files. `region` stays usable.
    pub fn close_region(&self, encoding_hash: &Hash, region: &Region) {
        if let Err(error) = region.close_file(&self.get_clip_path(encoding_hash), &self.temporary_directory) {
            tracing::debug!(encoding_hash = format_hash(encoding_hash), %error, "an evicted clip's file stays open");
        }
    }

    /// Returns `None` if the clip has no file.
    pub fn get_stamp(&self, encoding_hash: &Hash) -> Option<FileStamp> {
        let status = fs::metadata(self.get_clip_path(encoding_hash)).ok()?;
        Some(FileStamp {
            inode: status.ino(),
            size_bytes: status.len(),
            change_time_ns: i128::from(status.ctime()) * 1_000_000_000 + i128::from(status.ctime_nsec()),
        })
    }

    pub fn list_clips(&self) -> Result<Vec<Hash>, StoreError> {
        let entries: io::Result<Vec<_>> = fs::read_dir(&self.clip_directory).and_then(Iterator::collect);
        let entries = entries.map_err(StoreError::from_io(&self.clip_directory))?;
        Ok(entries.iter().filter_map(|entry| parse_hash(entry.file_name().to_str()?)).collect())
    }

    pub fn remove_clip(&self, encoding_hash: &Hash) -> Result<(), StoreError> {
        self.remove_recovery_file(encoding_hash);
        let path = self.get_clip_path(encoding_hash);
        fs::remove_file(&path).map_err(StoreError::from_io(&path))
    }

    /// Returns 0 if the file system does not report its free space.
    pub fn count_free_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.temporary_directory)
            .map_or(0, |status| status.f_bavail.saturating_mul(status.f_frsize))
    }

    /// Returns `range` of the unlinked `file`, which is created if it is `None`. If the disk is full, returns memory.
    pub fn allocate_scratch(&self, file: &mut Option<Region>, range: Range<u64>) -> Result<Region, StoreError> {
        let byte_count = range.end - range.start;
        let mut allocate_on_disk = || {
            let file = match file {
                Some(file) => file,
                None => {
                    self.create_directories()?;
                    file.insert(Region::from_file(tempfile::tempfile_in(&self.temporary_directory)?))
                }
            };
            let region = file.skip_bytes(range.start);
            region.reserve_bytes(byte_count).map(|()| region)
        };
        allocate_on_disk().or_else(|cause: io::Error| {
            tracing::warn!(%cause, byte_count, "cannot allocate a temporary file");
            match self.heap_cache_kib.clone().try_acquire_many_owned(byte_count.div_ceil(1 << 10) as u32) {
                Ok(permit) => Ok(Region::allocate_heap(byte_count as usize, permit)),
                Err(_) => Err(StoreError::Io { path: self.temporary_directory.clone(), cause }),
            }
        })
    }
}
