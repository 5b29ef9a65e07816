//! The ranges of a clip whose bytes are stored elsewhere: mostly in the symbol log, where they have arrived.
//!
//! A source symbol is part of the clip as it is, so only the symbols that decoding has recovered are written again
//! (journal/write-once.md). A mapped range never changes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use xorcast_phone_core::StoredCopy;

/// One read covers two extents if fewer bytes lie between them than a system call costs.
const MAX_GAP_BYTES: u64 = 4096;
/// One read stays in the processor's cache.
const MAX_READ_BYTES: u64 = 128 << 10;

/// It ends where the next one starts. The fields are short, because a typical clip has 100,000 extents.
#[derive(Clone, Copy)]
struct Extent {
    /// Within the mapped range.
    start: u32,
    /// With [`Self::REMAINDER_FLAG`], the offset within the remainder, and otherwise that in the source.
    location: u32,
}

impl Extent {
    const REMAINDER_FLAG: u32 = 1 << 31;
}

pub(super) struct MappedRange<S> {
    source: Arc<S>,
    byte_count: usize,
    extents: Box<[Extent]>,
    /// Where the map's own file has the bytes that the source lacks.
    pub remainder_offset: u64,
}

impl<S> MappedRange<S> {
    /// Also returns the remainder. `copies` are in ascending order. Returns `None` if an offset does not fit an extent.
    pub fn new(source: Arc<S>, bytes: &[u8], copies: &[StoredCopy]) -> Option<(Self, Vec<u8>)> {
        let narrow = |offset: u64| u32::try_from(offset).ok().filter(|&offset| offset < Extent::REMAINDER_FLAG);
        let copied_bytes: usize = copies.iter().map(|copy| copy.range.len()).sum();
        let mut remainder = Vec::with_capacity(bytes.len() - copied_bytes);
        let (mut extents, mut end, mut source_end) = (Vec::new(), 0, None);
        let final_copy = StoredCopy { range: bytes.len()..bytes.len(), source_offset: 0 };
        for StoredCopy { range, source_offset } in copies.iter().chain([&final_copy]) {
            if end < range.start {
                let location = narrow(remainder.len() as u64)? | Extent::REMAINDER_FLAG;
                extents.push(Extent { start: narrow(end as u64)?, location });
                remainder.extend_from_slice(&bytes[end..range.start]);
            }
            if !range.is_empty() && (end < range.start || source_end != Some(*source_offset)) {
                extents.push(Extent { start: narrow(range.start as u64)?, location: narrow(*source_offset)? });
            }
            (end, source_end) = (range.end, Some(source_offset + range.len() as u64));
        }
        Some((Self { source, byte_count: bytes.len(), extents: extents.into(), remainder_offset: 0 }, remainder))
    }

    /// Fills `output` with the bytes from `start`. `read` takes the source, or `None` for the map's own file.
    fn read_bytes(&self, start: usize, output: &mut [u8], read: &impl ReadStored<S>) -> io::Result<()> {
        let (end, first_index) =
            (start + output.len(), self.extents.partition_point(|extent| extent.start as usize <= start) - 1);
        let extent_ends =
            self.extents[first_index + 1..].iter().map(|next| next.start as usize).chain([self.byte_count]);
        let extents = self.extents[first_index..].iter().zip(extent_ends);
        let locate_part = |(extent, extent_end): (&Extent, usize)| {
            let part = start.max(extent.start as usize)..end.min(extent_end);
            let is_remainder = extent.location & Extent::REMAINDER_FLAG != 0;
            let base = u64::from(extent.location & !Extent::REMAINDER_FLAG)
                + if is_remainder { self.remainder_offset } else { 0 };
            (is_remainder, base + (part.start - extent.start as usize) as u64, part.start - start..part.end - start)
        };
        let mut parts =
            Vec::from_iter(extents.take_while(|(extent, _)| (extent.start as usize) < end).map(locate_part));
        parts.sort_unstable_by_key(|&(is_remainder, offset, _)| (is_remainder, offset));
        let (mut unread, mut scratch) = (&parts[..], Vec::new());
        while let [(is_remainder, span_start, _), ..] = *unread {
            let mut span_end = span_start;
            let is_in_span = |(is_other_remainder, offset, part): &&(bool, u64, Range<usize>)| {
                let is_near = *offset <= span_end + MAX_GAP_BYTES && offset - span_start < MAX_READ_BYTES;
                let is_in_span = *is_other_remainder == is_remainder && is_near;
                if is_in_span {
                    span_end = span_end.max(offset + part.len() as u64);
                }
                is_in_span
            };
            let (span, later) = unread.split_at(unread.iter().take_while(is_in_span).count());
            let (file, span_bytes) = ((!is_remainder).then_some(&*self.source), (span_end - span_start) as usize);
            if let [(_, _, part)] = span {
                read(file, span_start, &mut output[part.clone()])?;
            } else {
                scratch.resize(scratch.len().max(span_bytes), 0);
                read(file, span_start, &mut scratch[..span_bytes])?;
                for (_, offset, part) in span {
                    output[part.clone()].copy_from_slice(&scratch[(offset - span_start) as usize..][..part.len()]);
                }
            }
            unread = later;
        }
        Ok(())
    }
}

/// Reads from an offset of a source, or of the map's own file.
pub(super) trait ReadStored<S>: Fn(Option<&S>, u64, &mut [u8]) -> io::Result<()> {}

impl<S, F: Fn(Option<&S>, u64, &mut [u8]) -> io::Result<()>> ReadStored<S> for F {}

/// By their offsets in the clip. The lock is never held during a file access.
pub(super) struct ExtentMap<S>(RwLock<BTreeMap<u64, Arc<MappedRange<S>>>>);

impl<S> Default for ExtentMap<S> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<S> ExtentMap<S> {
    /// `range` must overlap no other.
    pub fn insert_range(&self, offset: u64, range: MappedRange<S>) {
        self.0.write().insert(offset, range.into());
    }

    /// Returns the ranges that overlap `offsets`, last first.
    fn list_ranges(&self, offsets: Range<u64>) -> Vec<(u64, Arc<MappedRange<S>>)> {
        let ranges = self.0.read();
        let overlapping = ranges
            .range(..offsets.end)
            .rev()
            .take_while(|&(start, range)| start + range.byte_count as u64 > offsets.start);
        overlapping.map(|(&start, range)| (start, range.clone())).collect()
    }

    pub fn has_overlap(&self, offsets: Range<u64>) -> bool {
        !self.list_ranges(offsets).is_empty()
    }

    /// The bytes outside the mapped ranges are at their own offsets in the map's own file.
    pub fn read_bytes(&self, offset: u64, mut output: &mut [u8], read: impl ReadStored<S>) -> io::Result<()> {
        for (start, range) in self.list_ranges(offset..offset + output.len() as u64) {
            let end = start + range.byte_count as u64;
            if let Some(unmapped) = output.split_off_mut((end - offset) as usize..).filter(|bytes| !bytes.is_empty()) {
                read(None, end, unmapped)?;
            }
            let mapped = output.split_off_mut(start.saturating_sub(offset) as usize..).unwrap_or_default();
            range.read_bytes(offset.saturating_sub(start) as usize, mapped, &read)?;
        }
        if output.is_empty() { Ok(()) } else { read(None, offset, output) }
    }
}
