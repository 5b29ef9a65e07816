//! Temporary buffers for requested clips.
//!
//! A disk that cannot hold a buffer fails its creation, which is before the app hears of an acceptance. The space is
//! then reserved in the background, and a block that the disk still refuses moves to the heap. A disk that fills up
//! later therefore cannot fail an accepted request.
//!
//! A state machine's writes wait on the heap for another thread, so stalled storage neither blocks nor loses them.
//!
//! A read checks the checksums of the written bytes, so damage in the file is an error.
//!
//! A clip refers to its symbol logs for the bytes that they have, and so keeps them. Its other bytes follow its end.

mod extent_map;

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Condvar, Mutex, RwLock};
use tokio::runtime::Handle;
use xorcast_phone_core::{Buffer, MemoryBuffer, StoredCopy};
use xorcast_proto::MAX_SEGMENTS;

use self::extent_map::{ExtentMap, MappedRange};
use crate::data_file::DataFile;
use crate::files::{clone_error, require_free_space, run_blocking};
use crate::page_checksums::{PageChecksums, split_access};
use crate::wait_limit::WaitLimit;

/// A larger buffer is an unlinked file, which the operating system frees after a crash too.
const MAX_MEMORY_BUFFER_BYTES: u64 = 4 << 20;
const BLOCK_BYTES: usize = 1 << 20;

/// Returns an empty temporary buffer, in memory or in `directory`.
pub fn create_buffer(directory: &Path, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
    if expected_bytes <= MAX_MEMORY_BUFFER_BYTES {
        return Ok(Arc::new(MemoryBuffer::default()));
    }
    let buffer = FileBuffer::new(directory, expected_bytes);
    let new_buffer = buffer.clone();
    // A creation that fails after the timeout leaves every block on the heap.
    run_within_wait_limit(move || new_buffer.get_file().map(drop))?;
    Ok(buffer)
}

/// Returns an empty temporary buffer that needs no free space. Only the blocks that `directory` refuses use the heap.
pub(crate) fn create_unreserved_buffer(directory: &Path) -> Arc<dyn Buffer> {
    FileBuffer::new(directory, 0)
}

/// Makes `buffer` write all bytes, also those that another buffer has.
pub(crate) fn forbid_references(buffer: &dyn Buffer) {
    (buffer as &dyn Any)
        .downcast_ref::<FileBuffer>()
        .inspect(|buffer| buffer.can_refer.store(false, Ordering::Relaxed));
}

/// Fails if a buffer of `expected_bytes` and its copy in the cache would leave less than `min_free_bytes` in `directory`.
pub(crate) fn check_fill_buffer_space(directory: &Path, expected_bytes: u64, min_free_bytes: u64) -> io::Result<()> {
    if expected_bytes <= MAX_MEMORY_BUFFER_BYTES {
        return Ok(());
    }
    let (directory, required_bytes) = (directory.to_owned(), min_free_bytes.saturating_add(2 * expected_bytes));
    run_within_wait_limit(move || check_directory_space(&directory, required_bytes))
}

/// Implements [`xorcast_phone_core::Storage::lacks_space`]. The space of dropped buffers counts as free.
pub(crate) fn lacks_buffer_space(directory: &Path, buffer_count: u64, expected_bytes: u64) -> bool {
    if expected_bytes <= MAX_MEMORY_BUFFER_BYTES {
        return false;
    }
    // A clip and the log of each of its segments reserve whole blocks.
    let padding_bytes = ((1 + MAX_SEGMENTS) * BLOCK_BYTES) as u64;
    let (directory, required_bytes) = (directory.to_owned(), buffer_count * expected_bytes + padding_bytes);
    let result = run_within_wait_limit(move || {
        check_directory_space(&directory, required_bytes).or_else(|_| {
            ClosingFile::wait_for_all();
            check_directory_space(&directory, required_bytes)
        })
    });
    result.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull)
}

/// The creation of a buffer handles a missing `directory`.
fn check_directory_space(directory: &Path, required_bytes: u64) -> io::Result<()> {
    File::open(directory).map_or(Ok(()), |file| require_free_space(&file, required_bytes))
}

static CLOSING_FILE_COUNT: Mutex<usize> = Mutex::new(0);
static FILE_CLOSED: Condvar = Condvar::new();

/// Exists from the drop of a buffer until its file's space is free.
struct ClosingFile;

impl ClosingFile {
    fn new() -> Self {
        *CLOSING_FILE_COUNT.lock() += 1;
        Self
    }

    fn wait_for_all() {
        FILE_CLOSED.wait_while(&mut CLOSING_FILE_COUNT.lock(), |count| *count > 0);
    }
}

impl Drop for ClosingFile {
    fn drop(&mut self) {
        *CLOSING_FILE_COUNT.lock() -= 1;
        FILE_CLOSED.notify_all();
    }
}

/// A timeout counts as a success.
fn run_within_wait_limit(operation: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    match WaitLimit::get_current() {
        Some(limit) => limit.run_operation(operation).unwrap_or(Ok(())),
        None => operation(),
    }
}

/// Reads up to `max_bytes` from the start of `range`, without blocking a runtime's thread.
pub(crate) async fn read_buffer(buffer: Arc<dyn Buffer>, range: Range<u64>, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start).min(max_bytes as u64) as usize];
    let file_buffer = (&*buffer as &dyn Any).downcast_ref::<FileBuffer>();
    let Some(file_buffer) = file_buffer.filter(|_| Handle::try_current().is_ok()) else {
        return buffer.read_at(range.start, &mut bytes).map(|()| bytes);
    };
    if file_buffer.read_cached_bytes(range.start, &mut bytes) {
        return Ok(bytes);
    }
    let guard = file_buffer.reader_lock.clone().lock_owned().await;
    run_blocking(move || {
        let _guard = guard;
        buffer.read_at(range.start, &mut bytes).map(|()| bytes)
    })
    .await
}

/// Reserving and freeing a large file can take seconds (journal/phone-process.md).
fn run_in_background(runtime: Option<&Handle>, operation: impl FnOnce() + Send + 'static) {
    match runtime {
        Some(runtime) => drop(runtime.spawn_blocking(operation)),
        None => operation(),
    }
}

/// Reserves one block at a time, because writes wait for each call.
#[cfg(any(target_os = "android", target_os = "linux"))]
fn reserve_space(buffer: &FileBuffer) {
    use rustix::fs::{FallocateFlags, fallocate};
    let (runtime, byte_count, buffer) = (buffer.runtime.as_ref(), buffer.expected_bytes, buffer.this.clone());
    run_in_background(runtime, move || {
        for offset in (0..byte_count).step_by(BLOCK_BYTES) {
            let Some(buffer) = buffer.upgrade() else { return };
            let Ok(file) = buffer.get_file() else { return };
            if let Err(error) = fallocate(file, FallocateFlags::KEEP_SIZE, offset, BLOCK_BYTES as u64) {
                return tracing::debug!(offset, %error, "cannot reserve space for a clip");
            }
        }
    });
}

/// Frees the reserved blocks within `range`, which has never been written.
#[cfg(any(target_os = "android", target_os = "linux"))]
fn release_space(file: &File, range: Range<u64>) {
    use rustix::fs::{FallocateFlags, fallocate};
    const ALIGNMENT: u64 = 4096;
    let (start, end) = (range.start.next_multiple_of(ALIGNMENT), range.end - range.end % ALIGNMENT);
    if start < end {
        _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start);
    }
}

struct FileBuffer {
    this: Weak<Self>,
    /// A thread of the app can drop the buffer while it holds a state machine's lock.
    runtime: Option<Handle>,
    directory: PathBuf,
    expected_bytes: u64,
    file: OnceLock<io::Result<DataFile>>,
    /// The blocks that the file could not take, by their offsets. It is locked during file accesses.
    heap_blocks: RwLock<BTreeMap<u64, Vec<u8>>>,
    checksums: PageChecksums,
    extents: ExtentMap<Self>,
    can_refer: AtomicBool,
    /// Where the next bytes of a mapped range go that its log lacks.
    remainder_offset: AtomicU64,
    queue: Mutex<WriteQueue>,
    /// Orders the queued writes.
    flush_lock: Mutex<()>,
    /// Limits [`read_buffer`] to one thread, however often a player repeats a stalled read.
    reader_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct WriteQueue {
    /// Offsets and bytes. A write stays here until it has succeeded.
    writes: VecDeque<(u64, Arc<[u8]>)>,
    is_flushing: bool,
}

impl FileBuffer {
    fn new(directory: &Path, expected_bytes: u64) -> Arc<Self> {
        let (directory, (file, heap_blocks, queue, flush_lock, reader_lock)) =
            (directory.to_owned(), Default::default());
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            runtime: Handle::try_current().ok(),
            directory,
            expected_bytes,
            file,
            heap_blocks,
            checksums: PageChecksums::default(),
            extents: ExtentMap::default(),
            can_refer: (expected_bytes > 0).into(),
            remainder_offset: expected_bytes.next_multiple_of(BLOCK_BYTES as u64).into(),
            queue,
            flush_lock,
            reader_lock,
        })
    }

    /// The first call creates the file.
    fn get_file(&self) -> io::Result<&File> {
        let mut is_created = false;
        let file = self.file.get_or_init(|| {
            let file = tempfile::tempfile_in(&self.directory)?;
            require_free_space(&file, self.expected_bytes)?;
            is_created = true;
            Ok(DataFile::new(file))
        });
        if is_created {
            #[cfg(any(target_os = "android", target_os = "linux"))]
            reserve_space(self);
        }
        file.as_ref().map(DataFile::get_file).map_err(clone_error)
    }

    fn read_block(&self, block_offset: u64) -> io::Result<Vec<u8>> {
        let mut block = vec![0; BLOCK_BYTES];
        if let Ok(file) = self.get_file() {
            let stored_bytes = file.metadata()?.len().saturating_sub(block_offset).min(BLOCK_BYTES as u64);
            file.read_exact_at(&mut block[..stored_bytes as usize], block_offset)?;
        }
        Ok(block)
    }

    /// Returns whether it has filled `output` from a queued write or the page cache. It never waits for a device.
    fn read_cached_bytes(&self, offset: u64, output: &mut [u8]) -> bool {
        let read = |source: Option<&Self>, offset, output: &mut [u8]| {
            let is_read = source.unwrap_or(self).read_own_cached_bytes(offset, output);
            if is_read { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
        };
        self.extents.read_bytes(offset, output, read).is_ok()
    }

    fn read_own_cached_bytes(&self, offset: u64, output: &mut [u8]) -> bool {
        let end = offset + output.len() as u64;
        let overlaps = |(start, bytes): &&(u64, Arc<[u8]>)| *start < end && offset < start + bytes.len() as u64;
        if let Some((start, bytes)) = self.queue.lock().writes.iter().rfind(overlaps) {
            let bytes = offset.checked_sub(*start).and_then(|index| bytes[index as usize..].get(..output.len()));
            return bytes.map(|bytes| output.copy_from_slice(bytes)).is_some();
        }
        let Some(Ok(file)) = self.file.get() else { return false };
        let read = |offset, pages: &mut [u8]| {
            let is_read = self.heap_blocks.try_read().is_some_and(|heap_blocks| heap_blocks.is_empty())
                && file.read_cached_bytes(offset, &mut [io::IoSliceMut::new(pages)]);
            if is_read { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
        };
        self.checksums.try_read_checked(offset, output, read).is_ok()
    }

    /// Performs the writes that are queued at the call.
    fn flush_writes(&self) -> io::Result<()> {
        let write_count = self.queue.lock().writes.len();
        (0..write_count).try_for_each(|_| self.flush_next_write())
    }

    fn flush_next_write(&self) -> io::Result<()> {
        let _guard = self.flush_lock.lock();
        let Some((offset, bytes)) = self.queue.lock().writes.front().cloned() else { return Ok(()) };
        self.write_with_checksums(offset, &bytes)?;
        self.queue.lock().writes.pop_front();
        Ok(())
    }

    /// After an error, the next read repeats the write and reports its error.
    fn run_flusher(buffer: &Weak<Self>) {
        while let Some(buffer) = buffer.upgrade() {
            let (result, mut queue) = (buffer.flush_next_write(), buffer.queue.lock());
            if result.is_err() || queue.writes.is_empty() {
                queue.is_flushing = false;
                return;
            }
        }
    }

    fn read_checked(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.extents.read_bytes(offset, output, |source: Option<&Self>, offset, output: &mut [u8]| {
            let buffer = source.unwrap_or(self);
            buffer.flush_writes()?;
            buffer.checksums.read_checked(offset, output, |offset, pages| buffer.read_blocks(offset, pages))
        })
    }

    fn write_with_checksums(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let read = |offset, page: &mut [u8]| self.read_blocks(offset, page);
        self.checksums.record_write(offset, bytes, read, || self.write_blocks(offset, bytes))
    }

    fn read_blocks(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let heap_blocks = self.heap_blocks.read();
        for (block_offset, block_range, output_range) in split_access(offset, output.len(), BLOCK_BYTES) {
            match heap_blocks.get(&block_offset) {
                Some(block) => output[output_range].copy_from_slice(&block[block_range]),
                None => self
                    .get_file()?
                    .read_exact_at(&mut output[output_range], block_offset + block_range.start as u64)?,
            }
        }
        Ok(())
    }

    fn write_blocks(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (block_offset, block_range, input_range) in split_access(offset, bytes.len(), BLOCK_BYTES) {
            let (input, heap_blocks) = (&bytes[input_range], self.heap_blocks.read());
            if !heap_blocks.contains_key(&block_offset)
                && self
                    .get_file()
                    .and_then(|file| file.write_all_at(input, block_offset + block_range.start as u64))
                    .is_ok()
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

impl Buffer for FileBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let Some(limit) = WaitLimit::get_current() else { return self.read_checked(offset, output) };
        if self.read_cached_bytes(offset, output) {
            return Ok(());
        }
        let buffer = self.this.upgrade().expect("the caller has a reference");
        let result = limit.run_read(output, move |bytes| buffer.read_checked(offset, bytes));
        result.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()))
    }

    fn read_unchecked_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.extents.read_bytes(offset, output, |source: Option<&Self>, offset, output: &mut [u8]| {
            let buffer = source.unwrap_or(self);
            buffer.flush_writes().and_then(|()| buffer.read_blocks(offset, output))
        })
    }

    /// It refers to `source` only for at least half of the bytes, because it then keeps all of that file.
    fn write_with_copies(
        &self,
        offset: u64,
        bytes: &[u8],
        source: &Arc<dyn Buffer>,
        copies: &[StoredCopy],
    ) -> io::Result<()> {
        let (range, copied_bytes) =
            (offset..offset + bytes.len() as u64, copies.iter().map(|copy| copy.range.len()).sum::<usize>());
        let source = (source.clone() as Arc<dyn Any + Send + Sync>).downcast::<Self>().ok();
        let is_worth_mapping = self.can_refer.load(Ordering::Relaxed) && 2 * copied_bytes > bytes.len();
        let source = source.filter(|_| is_worth_mapping && !self.extents.has_overlap(range.clone()));
        let Some((mut mapped, remainder)) = source.and_then(|source| MappedRange::new(source, bytes, copies)) else {
            return self.write_at(offset, bytes);
        };
        mapped.remainder_offset = self.remainder_offset.fetch_add(remainder.len() as u64, Ordering::Relaxed);
        // A player can be reading the bytes of a seek.
        #[cfg(any(target_os = "android", target_os = "linux"))]
        if let Ok(file) = self.get_file()
            && self.flush_writes().is_ok()
            && !self.checksums.has_written_page(range.clone())
        {
            release_space(file, range);
        }
        self.write_at(mapped.remainder_offset, &remainder)?;
        self.extents.insert_range(offset, mapped);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_in_memory = matches!(self.file.get(), Some(Ok(file)) if file.is_in_memory);
        let Some(limit) = WaitLimit::get_current().filter(|_| !is_in_memory) else {
            return self.flush_writes().and_then(|()| self.write_with_checksums(offset, bytes));
        };
        let mut queue = self.queue.lock();
        queue.writes.push_back((offset, bytes.into()));
        if !std::mem::replace(&mut queue.is_flushing, true) {
            let buffer = self.this.clone();
            limit.runtime.spawn_blocking(move || Self::run_flusher(&buffer));
        }
        Ok(())
    }
}

impl Drop for FileBuffer {
    fn drop(&mut self) {
        let file = (self.file.take(), ClosingFile::new());
        run_in_background(self.runtime.as_ref(), move || drop(file));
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
        let buffer = FileBuffer::new(Path::new(""), 0);
        buffer.file.get_or_init(|| File::open(file.path()).map(DataFile::new));
        for range in [4 * BLOCK_BYTES - 7..5 * BLOCK_BYTES, 2 * BLOCK_BYTES + 500..4 * BLOCK_BYTES - 7] {
            buffer.write_at(range.start as u64, &expected[range]).unwrap();
        }
        let mut actual = vec![0; expected.len() - 3];
        buffer.read_at(3, &mut actual).unwrap();
        assert!(actual == expected[3..]);
        assert_eq!(buffer.heap_blocks.read().len(), 3);
    }

    #[test]
    fn overlapping_and_sparse_writes_keep_the_checksums_valid_for_a_concurrent_reader() {
        let (directory, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        for _ in 0..50 {
            let (buffer, mut expected) = (FileBuffer::new(directory.path(), 0), vec![7]);
            buffer.write_at(0, &expected).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| (0..500).for_each(|_| buffer.read_at(0, &mut [0]).unwrap()));
                for _ in 0..40 {
                    let start = random.usize(1..20_000);
                    let end = start + random.usize(1..9000);
                    expected.resize(expected.len().max(end), 0);
                    random.fill(&mut expected[start..end]);
                    buffer.write_at(start as u64, &expected[start..end]).unwrap();
                    let offset = random.usize(..expected.len());
                    let mut actual = vec![0; random.usize(..=expected.len() - offset)];
                    buffer.read_at(offset as u64, &mut actual).unwrap();
                    assert!(expected[offset..].starts_with(&actual));
                }
            });
        }
    }

    #[tokio::test]
    async fn clip_writes_only_the_bytes_that_its_log_lacks_and_reads_like_a_copy() {
        const SYMBOL_BYTES: usize = 1000;
        const STRIPE_BYTES: usize = 300 * SYMBOL_BYTES;
        let (directory, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let mut expected = vec![0; 5 * STRIPE_BYTES];
        random.fill(&mut expected);
        let [clip, log] = [(); 2].map(|()| FileBuffer::new(directory.path(), expected.len() as u64));
        let (source, mut log_bytes) = (log.clone() as Arc<dyn Buffer>, 0);
        clip.write_at(7000, &expected[7000..9000]).unwrap();
        for (stripe, symbol_count) in [(4, 300), (0, 240), (2, 100), (1, 299), (3, 200)] {
            let (bytes, mut symbols) = (&expected[stripe * STRIPE_BYTES..][..STRIPE_BYTES], Vec::from_iter(0..300));
            random.shuffle(&mut symbols[if stripe == 4 { 200 } else { 0 }..]);
            let append_symbol = |&symbol: &usize| {
                let range = symbol * SYMBOL_BYTES..(symbol + 1) * SYMBOL_BYTES;
                log.write_at(log_bytes, &bytes[range.clone()]).unwrap();
                log_bytes += SYMBOL_BYTES as u64;
                StoredCopy { range, source_offset: log_bytes - SYMBOL_BYTES as u64 }
            };
            let mut copies = Vec::from_iter(symbols[..symbol_count].iter().map(append_symbol));
            copies.sort_by_key(|copy| copy.range.start);
            clip.write_with_copies((stripe * STRIPE_BYTES) as u64, bytes, &source, &copies).unwrap();
        }
        let remainder_bytes = clip.get_file().unwrap().metadata().unwrap().len() - 2 * BLOCK_BYTES as u64;
        assert_eq!(remainder_bytes, (60 + 1 + 100) * SYMBOL_BYTES as u64);
        for max_bytes in [10, 3000, expected.len()].repeat(100) {
            let start = random.usize(..expected.len());
            let end = expected.len().min(start + random.usize(..=max_bytes));
            let mut actual = vec![0; end - start];
            clip.read_at(start as u64, &mut actual).unwrap();
            assert!(actual == expected[start..end], "{start}..{end}");
            assert!(read_buffer(clip.clone(), start as u64..end as u64, usize::MAX).await.unwrap() == actual);
        }
        log.get_file().unwrap().write_all_at(b"damage", 0).unwrap();
        assert_eq!(clip.read_at(4 * STRIPE_BYTES as u64, &mut [0]).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    /// journal/bugs/replay-serves-damaged-clip.md
    #[tokio::test]
    async fn damaged_page_fails_each_read_until_its_bytes_are_written_again() {
        let (directory, limit) = (tempfile::tempdir().unwrap(), WaitLimit::new(Handle::current()));
        let buffer = FileBuffer::new(directory.path(), 0);
        buffer.write_at(0, &[7; 10_000]).unwrap();
        buffer.get_file().unwrap().write_all_at(&[0; 512], 5000).unwrap();
        assert_eq!(buffer.read_at(5000, &mut [0]).unwrap_err().kind(), io::ErrorKind::InvalidData);
        let guard = limit.enter();
        buffer.read_at(5000, &mut [0]).unwrap_err();
        drop(guard);
        for range in [0..5100_usize, 5100..10_000] {
            read_buffer(buffer.clone(), 0..10_000, 10_000).await.unwrap_err();
            buffer.write_at(range.start as u64, &vec![7; range.len()]).unwrap();
        }
        assert!(read_buffer(buffer, 0..10_000, 10_000).await.unwrap() == [7; 10_000]);
    }

    #[test]
    fn fill_buffer_on_disk_needs_space_beside_the_reserve() {
        let directory = tempfile::tempdir().unwrap();
        let cases = [
            (MAX_MEMORY_BUFFER_BYTES, u64::MAX),
            (MAX_MEMORY_BUFFER_BYTES + 1, 0),
            (MAX_MEMORY_BUFFER_BYTES + 1, u64::MAX),
        ];
        let has_space = |(byte_count, min_free_bytes)| {
            check_fill_buffer_space(directory.path(), byte_count, min_free_bytes).is_ok()
        };
        assert_eq!(cases.map(has_space), [true, true, false]);
    }

    #[tokio::test]
    async fn stalled_file_blocks_no_state_machine_or_reader_and_loses_no_write() {
        let (directory, limit) = (tempfile::tempdir().unwrap(), WaitLimit::new(Handle::current()));
        let buffer = FileBuffer::new(directory.path(), 0);
        buffer.write_at(0, b"abcdef").unwrap();
        let stall = buffer.file.get().unwrap().as_ref().unwrap().stall_accesses();
        let (guard, mut output) = (limit.enter(), [0; 2]);
        buffer.write_at(2, b"1234").unwrap();
        buffer.write_at(3, b"xy").unwrap();
        buffer.read_at(3, &mut output).unwrap();
        assert_eq!(&output, b"xy");
        assert_eq!(buffer.read_at(1, &mut output).unwrap_err().kind(), io::ErrorKind::TimedOut);
        // The creation is postponed, and then fails.
        let new_buffer = create_buffer(&directory.path().join("missing"), 2 * MAX_MEMORY_BUFFER_BYTES).unwrap();
        new_buffer.write_at(0, b"new").unwrap();
        drop(guard);
        let read = tokio::spawn(read_buffer(buffer, 0..6, 6));
        tokio::task::yield_now().await;
        stall.send(()).expect("the stalled file has blocked the runtime");
        assert_eq!(read.await.unwrap().unwrap(), b"ab1xy4");
        assert_eq!(read_buffer(new_buffer, 0..3, 3).await.unwrap(), b"new");
    }
}
