//! Checksums, on the heap, of the bytes that have been written to a temporary file.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use parking_lot::Mutex;

const PAGE_BYTES: usize = 4096;

/// A thread keeps a buffer of up to this size for its next read.
const MAX_RETAINED_BYTES: usize = 256 << 10;

thread_local! {
    static READ_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Covers a page up to its last written byte.
#[derive(Clone, Copy, Default)]
struct PageChecksum {
    crc: u32,
    byte_count: u16,
}

impl PageChecksum {
    fn matches_page(self, page: &[u8]) -> bool {
        crc32fast::hash(&page[..self.byte_count.into()]) == self.crc
    }

    /// Applies a write of `input` at `start` in the page. After a partial overwrite of a damaged page,
    /// `crc` still describes the earlier bytes, so that writing those again repairs the page.
    fn apply_write(&mut self, start: usize, input: &[u8], read_page: impl Fn(&mut [u8]) -> io::Result<()>) {
        let old_count = usize::from(self.byte_count);
        let (overwritten, appended) = input.split_at(old_count.saturating_sub(start).min(input.len()));
        if overwritten.len() == old_count {
            self.crc = crc32fast::hash(overwritten);
        } else if !overwritten.is_empty() {
            let page = &mut [0; PAGE_BYTES][..old_count];
            if read_page(page).is_ok() && self.matches_page(page) {
                page[start..][..overwritten.len()].copy_from_slice(overwritten);
                self.crc = crc32fast::hash(page);
            }
        }
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc);
        if start > old_count {
            let page = &mut [0; PAGE_BYTES][..start];
            // The read fails at the file's end, beyond which the write leaves zeros.
            _ = read_page(page);
            hasher.update(&page[old_count..]);
        }
        hasher.update(appended);
        *self = Self { crc: hasher.finalize(), byte_count: old_count.max(start + input.len()) as u16 };
    }
}

#[derive(Default)]
pub(crate) struct PageChecksums {
    /// Never locked during a file access.
    pages: Mutex<Vec<PageChecksum>>,
    /// Locked from the start of a write until `pages` describes it.
    write_lock: Mutex<()>,
}

impl PageChecksums {
    /// Calls `write`, which must store `bytes` at `offset`, and records their checksums.
    pub fn record_write(
        &self,
        offset: u64,
        bytes: &[u8],
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let (_guard, indexes) = (self.write_lock.lock(), get_page_indexes(offset, bytes.len()));
        let mut checksums = self.list_checksums(indexes.clone());
        for (checksum, (page_offset, page_range, input_range)) in
            checksums.iter_mut().zip(split_access(offset, bytes.len(), PAGE_BYTES))
        {
            checksum.apply_write(page_range.start, &bytes[input_range], |page| read(page_offset, page));
        }
        write()?;
        let mut pages = self.pages.lock();
        let page_count = pages.len().max(indexes.end);
        pages.resize(page_count, PageChecksum::default());
        pages[indexes].copy_from_slice(&checksums);
        Ok(())
    }

    /// Fills `output` through `read`. Fails with [`io::ErrorKind::InvalidData`] if one of its pages is damaged.
    pub fn read_checked(
        &self,
        offset: u64,
        output: &mut [u8],
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.try_read_checked(offset, output, &read).or_else(|_| {
            let _guard = self.write_lock.lock();
            self.try_read_checked(offset, output, &read)
        })
    }

    /// Like [`Self::read_checked`], but never waits for a write, so a concurrent write to one of the pages can fail it.
    pub fn try_read_checked(
        &self,
        offset: u64,
        output: &mut [u8],
        read: impl FnOnce(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let checksums = self.list_checksums(get_page_indexes(offset, output.len()));
        let Some((last, others)) = checksums.split_last() else { return Ok(()) };
        let skipped_bytes = (offset % PAGE_BYTES as u64) as usize;
        let covered_bytes = others.len() * PAGE_BYTES + usize::from(last.byte_count);
        let (mut buffer, byte_count) = (READ_BUFFER.take(), covered_bytes.max(skipped_bytes + output.len()));
        buffer.resize(buffer.len().max(byte_count), 0);
        let bytes = &mut buffer[..byte_count];
        read(offset - skipped_bytes as u64, bytes)?;
        if !checksums.iter().zip(bytes.chunks(PAGE_BYTES)).all(|(checksum, page)| checksum.matches_page(page)) {
            let message = format!("checksum mismatch in {} bytes at offset {offset} of a temporary file", output.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        output.copy_from_slice(&bytes[skipped_bytes..][..output.len()]);
        if buffer.len() <= MAX_RETAINED_BYTES {
            READ_BUFFER.set(buffer);
        }
        Ok(())
    }

    /// Considers only the pages that lie wholly within `range`.
    #[cfg(any(target_os = "android", target_os = "linux"))]
    pub fn has_written_page(&self, range: Range<u64>) -> bool {
        let indexes = range.start.div_ceil(PAGE_BYTES as u64) as usize..(range.end / PAGE_BYTES as u64) as usize;
        self.list_checksums(indexes).iter().any(|checksum| checksum.byte_count > 0)
    }

    fn list_checksums(&self, indexes: Range<usize>) -> Vec<PageChecksum> {
        let pages = self.pages.lock();
        indexes.map(|index| pages.get(index).copied().unwrap_or_default()).collect()
    }
}

fn get_page_indexes(offset: u64, byte_count: usize) -> Range<usize> {
    let (page_bytes, end) = (PAGE_BYTES as u64, offset + byte_count as u64);
    if byte_count == 0 { 0..0 } else { (offset / page_bytes) as usize..end.div_ceil(page_bytes) as usize }
}

/// Splits an access into blocks of `block_bytes`. Yields each block's offset, and the ranges in it and in the access.
pub(crate) fn split_access(
    offset: u64,
    byte_count: usize,
    block_bytes: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + byte_count as u64;
    (offset - offset % block_bytes as u64..end).step_by(block_bytes).map(move |block_offset| {
        let shared = offset.max(block_offset)..end.min(block_offset + block_bytes as u64);
        let rebase_range = |base: u64| (shared.start - base) as usize..(shared.end - base) as usize;
        (block_offset, rebase_range(block_offset), rebase_range(offset))
    })
}
