//! The clip store: immutable files named by clip hash. A clip is durable when [`Store::write_clip`] returns.
//!
//! | Path | Content |
//! | --- | --- |
//! | `format` | the format version and the venue's geometry, as text |
//! | `lock` | locked by the process that has the store open |
//! | `clips/HASH` | see [`crate::clip`] |
//! | `temporary/` | files being written, and unlinked files of recovery pieces; emptied on open |

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tempfile::NamedTempFile;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xorcast_coding::{format_hash, parse_hash};
use xorcast_proto::{Geometry, Hash};

const FORMAT_VERSION: u32 = 1;
/// Limit on the data that stays in memory because the disk is full.
const MAX_HEAP_CACHE_MIB: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} has format {actual:?}; this program and venue require {expected:?}", path.display())]
    Format { path: PathBuf, expected: String, actual: String },
    #[error("{} is not empty and is not an origin's data directory", .0.display())]
    NotAStore(PathBuf),
    #[error("another process has {} open", .0.display())]
    Locked(PathBuf),
    #[error("the origin does not have clip {}", format_hash(.0))]
    Missing(Hash),
    #[error("the stored copy of clip {} is damaged", format_hash(.0))]
    Damaged(Hash),
}

impl StoreError {
    fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }
}

pub struct Store {
    clip_directory: PathBuf,
    temporary_directory: PathBuf,
    heap_cache_mib: Arc<Semaphore>,
    _lock_file: File,
}

impl Store {
    /// Opens the store in `directory`, or creates it.
    pub fn open(directory: &Path, geometry: Geometry) -> Result<Self, StoreError> {
        let (lock_path, temporary_directory) = (directory.join("lock"), directory.join("temporary"));
        let clip_directory = directory.join("clips");
        if !lock_path.exists() && (temporary_directory.exists() || clip_directory.exists()) {
            return Err(StoreError::NotAStore(directory.to_owned()));
        }
        fs::create_dir_all(directory).map_err(StoreError::from_io(directory))?;
        let lock_file =
            File::options().create(true).append(true).open(&lock_path).map_err(StoreError::from_io(&lock_path))?;
        lock_file.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => StoreError::Locked(directory.to_owned()),
            fs::TryLockError::Error(cause) => StoreError::Io { path: lock_path, cause },
        })?;
        let heap_cache_mib = Arc::new(Semaphore::new(MAX_HEAP_CACHE_MIB));
        let store = Self { clip_directory, temporary_directory, heap_cache_mib, _lock_file: lock_file };
        for subdirectory in [&store.clip_directory, &store.temporary_directory] {
            fs::create_dir_all(subdirectory).map_err(StoreError::from_io(subdirectory))?;
        }
        store.check_format(directory.join("format"), geometry)?;
        fs::read_dir(&store.temporary_directory)
            .and_then(|mut entries| entries.try_for_each(|entry| fs::remove_file(entry?.path())))
            .map_err(StoreError::from_io(&store.temporary_directory))?;
        Ok(store)
    }

    fn check_format(&self, path: PathBuf, geometry: Geometry) -> Result<(), StoreError> {
        let Geometry { symbol_bytes, stripe_count } = geometry;
        let expected =
            format!("xorcast origin store {FORMAT_VERSION}, {stripe_count} stripes of {symbol_bytes} bytes\n");
        match fs::read_to_string(&path) {
            Ok(actual) if actual == expected => Ok(()),
            Ok(actual) => Err(StoreError::Format { path, expected, actual }),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => self.write_atomically(&path, expected.as_bytes()),
            Err(cause) => Err(StoreError::Io { path, cause }),
        }
    }

    fn write_atomically(&self, path: &Path, content: &[u8]) -> Result<(), StoreError> {
        let write_file = || {
            let mut file = NamedTempFile::new_in(&self.temporary_directory)?;
            file.as_file_mut().write_all(content)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(path.parent().expect("the path is inside the store"))?.sync_all()
        };
        write_file().map_err(StoreError::from_io(path))
    }

    fn get_clip_path(&self, clip_hash: &Hash) -> PathBuf {
        self.clip_directory.join(format_hash(clip_hash))
    }

    pub fn write_clip(&self, clip_hash: &Hash, file_content: &[u8]) -> Result<(), StoreError> {
        self.write_atomically(&self.get_clip_path(clip_hash), file_content)
    }

    pub fn map_clip(&self, clip_hash: &Hash) -> Result<Bytes, StoreError> {
        let path = self.get_clip_path(clip_hash);
        File::open(&path).and_then(|file| map_file(&file)).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => StoreError::Missing(*clip_hash),
            _ => StoreError::Io { path, cause },
        })
    }

    pub fn list_clips(&self) -> Result<Vec<Hash>, StoreError> {
        let entries: io::Result<Vec<_>> = fs::read_dir(&self.clip_directory).and_then(Iterator::collect);
        let entries = entries.map_err(StoreError::from_io(&self.clip_directory))?;
        Ok(entries.iter().filter_map(|entry| parse_hash(entry.file_name().to_str()?)).collect())
    }

    pub fn remove_clip(&self, clip_hash: &Hash) -> Result<(), StoreError> {
        let path = self.get_clip_path(clip_hash);
        fs::remove_file(&path).map_err(StoreError::from_io(&path))
    }

    /// Returns 0 if the file system does not report its free space.
    pub fn count_free_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.temporary_directory)
            .map_or(0, |status| status.f_bavail.saturating_mul(status.f_frsize))
    }

    /// Moves recomputable `data` to an unlinked file, so that the kernel can page it out. If the disk is full, the
    /// data stays on the heap.
    pub fn cache_data(&self, data: Vec<u8>) -> Result<Bytes, StoreError> {
        let write_file = |mut file: File| file.write_all(&data).and_then(|()| map_file(&file));
        tempfile::tempfile_in(&self.temporary_directory).and_then(write_file).or_else(|cause| {
            tracing::warn!(%cause, byte_count = data.len(), "cannot cache pieces on disk");
            match self.heap_cache_mib.clone().try_acquire_many_owned(data.len().div_ceil(1 << 20) as u32) {
                Ok(permit) => Ok(Bytes::from_owner(HeapData { data, _permit: permit })),
                Err(_) => Err(StoreError::Io { path: self.temporary_directory.clone(), cause }),
            }
        })
    }
}

struct HeapData {
    data: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for HeapData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

#[allow(unsafe_code)]
fn map_file(file: &File) -> io::Result<Bytes> {
    // SAFETY: the store never changes or truncates a file after writing it, and its lock excludes other origins.
    unsafe { memmap2::Mmap::map(file) }.map(Bytes::from_owner)
}
