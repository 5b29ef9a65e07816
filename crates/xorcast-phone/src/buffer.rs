//! Temporary buffers for requested clips.
//!
//! A disk that cannot hold a buffer fails its creation, which is before the app hears of an acceptance. The space is
//! then reserved in the background, and a block that the disk still refuses moves to the heap. A disk that fills up
//! later therefore cannot fail an accepted request.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use xorcast_phone_core::{Buffer, MemoryBuffer};

use crate::files::require_free_space;

/// A larger buffer is an unlinked file, which the operating system frees after a crash too.
const MAX_MEMORY_BUFFER_BYTES: u64 = 4 << 20;
const BLOCK_BYTES: usize = 1 << 20;

/// Returns an empty temporary buffer, in memory or in `directory`.
pub fn create_buffer(directory: &Path, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
    if expected_bytes <= MAX_MEMORY_BUFFER_BYTES {
        return Ok(Arc::new(MemoryBuffer::default()));
    }
    let file = tempfile::tempfile_in(directory)?;
    require_free_space(&file, expected_bytes)?;
    let buffer = Arc::new(FileBuffer::new(file));
    #[cfg(any(target_os = "android", target_os = "linux"))]
    reserve_space(&buffer, expected_bytes);
    Ok(buffer)
}

/// Reserving and freeing a large file can take seconds (journal/phone-process.md).
fn run_in_background(operation: impl FnOnce() + Send + 'static) {
    match tokio::runtime::Handle::try_current() {
        Ok(runtime) => drop(runtime.spawn_blocking(operation)),
        Err(_) => operation(),
    }
}

/// Reserves one block at a time, because writes wait for each call.
#[cfg(any(target_os = "android", target_os = "linux"))]
fn reserve_space(buffer: &Arc<FileBuffer>, byte_count: u64) {
    use rustix::fs::{FallocateFlags, fallocate};
    let buffer = Arc::downgrade(buffer);
    run_in_background(move || {
        for offset in (0..byte_count).step_by(BLOCK_BYTES) {
            let Some(buffer) = buffer.upgrade() else { return };
            if let Err(error) = fallocate(buffer.get_file(), FallocateFlags::KEEP_SIZE, offset, BLOCK_BYTES as u64) {
                return tracing::debug!(offset, %error, "cannot reserve space for a clip");
            }
        }
    });
}

struct FileBuffer {
    file: Option<File>,
    /// The blocks that the file could not take, by their offsets.
    heap_blocks: RwLock<BTreeMap<u64, Vec<u8>>>,
}

/// Splits an access at block boundaries. Yields each block's offset, and the ranges in the block and in the access.
fn split_access(offset: u64, byte_count: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + byte_count as u64;
    (offset - offset % BLOCK_BYTES as u64..end).step_by(BLOCK_BYTES).map(move |block_offset| {
        let shared = offset.max(block_offset)..end.min(block_offset + BLOCK_BYTES as u64);
        let rebase_range = |base: u64| (shared.start - base) as usize..(shared.end - base) as usize;
        (block_offset, rebase_range(block_offset), rebase_range(offset))
    })
}

impl FileBuffer {
    fn new(file: File) -> Self {
        Self { file: Some(file), heap_blocks: RwLock::default() }
    }

    fn get_file(&self) -> &File {
        self.file.as_ref().expect("only the destructor takes the file")
    }

    fn read_block(&self, block_offset: u64) -> io::Result<Vec<u8>> {
        let mut block = vec![0; BLOCK_BYTES];
        let stored_bytes = self.get_file().metadata()?.len().saturating_sub(block_offset).min(BLOCK_BYTES as u64);
        self.get_file().read_exact_at(&mut block[..stored_bytes as usize], block_offset)?;
        Ok(block)
    }
}

impl Buffer for FileBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let heap_blocks = self.heap_blocks.read();
        for (block_offset, block_range, output_range) in split_access(offset, output.len()) {
            match heap_blocks.get(&block_offset) {
                Some(block) => output[output_range].copy_from_slice(&block[block_range]),
                None => {
                    self.get_file().read_exact_at(&mut output[output_range], block_offset + block_range.start as u64)?
                }
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (block_offset, block_range, input_range) in split_access(offset, bytes.len()) {
            let (input, heap_blocks) = (&bytes[input_range], self.heap_blocks.read());
            if !heap_blocks.contains_key(&block_offset)
                && self.get_file().write_all_at(input, block_offset + block_range.start as u64).is_ok()
            {
                continue;
            }
            drop(heap_blocks);
            let mut heap_blocks = self.heap_blocks.write();
            let mut block = heap_blocks.remove(&block_offset).map_or_else(|| self.read_block(block_offset), Ok)?;
            block[block_range].copy_from_slice(input);
            heap_blocks.insert(block_offset, block);
        }
        Ok(())
    }
}

impl Drop for FileBuffer {
    fn drop(&mut self) {
        let file = self.file.take();
        run_in_background(move || drop(file));
    }
}

impl std::fmt::Debug for FileBuffer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("FileBuffer").finish_non_exhaustive()
    }
}

/// Reads a buffer as a file.
pub(crate) struct BufferReader {
    buffer: Arc<dyn Buffer>,
    size_bytes: u64,
    offset: u64,
}

impl BufferReader {
    pub fn new(buffer: Arc<dyn Buffer>, size_bytes: u64) -> Self {
        Self { buffer, size_bytes, offset: 0 }
    }
}

impl io::Read for BufferReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.size_bytes.saturating_sub(self.offset).min(output.len() as u64);
        self.buffer.read_at(self.offset.min(self.size_bytes), &mut output[..byte_count as usize])?;
        self.offset += byte_count;
        Ok(byte_count as usize)
    }
}

impl io::Seek for BufferReader {
    fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
        let offset = match position {
            io::SeekFrom::Start(offset) => Some(offset),
            io::SeekFrom::End(distance) => self.size_bytes.checked_add_signed(distance),
            io::SeekFrom::Current(distance) => self.offset.checked_add_signed(distance),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_the_file_refuses_are_kept_with_the_earlier_bytes() {
        let (mut random, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        let mut expected = vec![0; 5 * BLOCK_BYTES];
        random.fill(&mut expected);
        std::fs::write(file.path(), &expected[..2 * BLOCK_BYTES + 500]).unwrap();
        let buffer = FileBuffer::new(File::open(file.path()).unwrap());
        for range in [4 * BLOCK_BYTES - 7..5 * BLOCK_BYTES, 2 * BLOCK_BYTES + 500..4 * BLOCK_BYTES - 7] {
            buffer.write_at(range.start as u64, &expected[range]).unwrap();
        }
        let mut actual = vec![0; expected.len() - 3];
        buffer.read_at(3, &mut actual).unwrap();
        assert!(actual == expected[3..]);
        assert_eq!(buffer.heap_blocks.read().len(), 3);
    }
}
