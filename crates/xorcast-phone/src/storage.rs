//! The storage of the delivery state machine: the piece cache, and temporary buffers for requested clips.
//!
//! A buffer's space is allocated when it is created, which is before the app hears of an acceptance. A disk that
//! fills up later therefore cannot fail an accepted request.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use tokio::sync::Notify;
use xorcast_phone_core::{Buffer, MemoryBuffer, PieceRead, Storage};
use xorcast_proto::{ContentId, PieceIndex, Term};

use crate::cache::PieceCache;
use crate::files::require_free_space;
use crate::settings::{Settings, SettingsFile};

/// A larger buffer is an unlinked file, which the operating system frees after a crash too.
const MAX_MEMORY_BUFFER_BYTES: u64 = 4 << 20;
const FILE_GROWTH_BYTES: u64 = 4 << 20;

/// Everything in the data directory. The directory stays locked while any background operation holds this.
pub(crate) struct DiskStorage {
    pub cache: PieceCache,
    pub settings_file: SettingsFile,
    /// Notified when a read finds a damaged piece.
    pub damage_found: Notify,
    directory: PathBuf,
}

impl DiskStorage {
    pub fn open(directory: &Path, piece_bytes: usize) -> io::Result<(Self, Settings)> {
        std::fs::create_dir_all(directory)?;
        let (settings_file, settings) = SettingsFile::open(directory)?;
        let cache = PieceCache::open(directory, piece_bytes)?;
        Ok((Self { cache, settings_file, damage_found: Notify::new(), directory: directory.to_owned() }, settings))
    }
}

impl Storage for DiskStorage {
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        self.cache.list_pieces(content, pieces);
    }

    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        let result = self.cache.read_piece(term, output);
        if result == PieceRead::Damaged {
            self.damage_found.notify_one();
        }
        result
    }

    fn create_buffer(&self, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
        create_buffer(&self.directory, expected_bytes)
    }
}

/// Returns an empty temporary buffer, in memory or in `directory`.
pub fn create_buffer(directory: &Path, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
    if expected_bytes <= MAX_MEMORY_BUFFER_BYTES {
        return Ok(Arc::new(MemoryBuffer::default()));
    }
    let file = tempfile::tempfile_in(directory)?;
    require_free_space(&file, expected_bytes)?;
    allocate_space(&file, expected_bytes)?;
    let allocation = Mutex::new(Allocation { file_bytes: expected_bytes, can_grow: true });
    Ok(Arc::new(FileBuffer { file: Some(file), allocation, overflow: MemoryBuffer::default() }))
}

fn allocate_space(file: &File, file_bytes: u64) -> io::Result<()> {
    match rustix::io::retry_on_intr(|| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, file_bytes)) {
        Err(Errno::OPNOTSUPP) => {
            let zeros = [0; 4096];
            (file.metadata()?.len()..file_bytes)
                .step_by(zeros.len())
                .try_for_each(|offset| file.write_all_at(&zeros, offset))
        }
        result => Ok(result?),
    }
}

#[derive(Debug)]
struct Allocation {
    file_bytes: u64,
    can_grow: bool,
}

#[derive(Debug)]
struct FileBuffer {
    file: Option<File>,
    allocation: Mutex<Allocation>,
    /// The bytes beyond the file, once the disk has refused to grow it.
    overflow: MemoryBuffer,
}

/// Closing frees the file's pages, which takes too long for the event loop.
impl Drop for FileBuffer {
    fn drop(&mut self) {
        if let (Ok(runtime), Some(file)) = (tokio::runtime::Handle::try_current(), self.file.take()) {
            runtime.spawn_blocking(move || drop(file));
        }
    }
}

impl FileBuffer {
    fn get_file(&self) -> &File {
        self.file.as_ref().expect("only the destructor takes the file")
    }
}

/// Returns how many of the `byte_count` bytes at `offset` are in a file of `file_bytes`, and the offset of the
/// others in the overflow.
fn split_access(file_bytes: u64, offset: u64, byte_count: usize) -> (usize, u64) {
    (file_bytes.saturating_sub(offset).min(byte_count as u64) as usize, offset.saturating_sub(file_bytes))
}

impl Buffer for FileBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let (file_count, overflow_offset) = split_access(self.allocation.lock().file_bytes, offset, output.len());
        self.get_file().read_exact_at(&mut output[..file_count], offset)?;
        self.overflow.read_at(overflow_offset, &mut output[file_count..])
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let mut allocation = self.allocation.lock();
        if end > allocation.file_bytes && allocation.can_grow {
            match allocate_space(self.get_file(), end + FILE_GROWTH_BYTES) {
                Ok(()) => allocation.file_bytes = end + FILE_GROWTH_BYTES,
                Err(_) => allocation.can_grow = false,
            }
        }
        let (file_count, overflow_offset) = split_access(allocation.file_bytes, offset, bytes.len());
        drop(allocation);
        self.get_file().write_all_at(&bytes[..file_count], offset)?;
        self.overflow.write_at(overflow_offset, &bytes[file_count..])
    }
}
