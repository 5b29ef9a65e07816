//! One segment of a clip as the coder sees it: an unsegmented clip whose bytes are parts of the file.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::Manifest;

use crate::symbol_store::{Selection, SymbolLog};
use crate::{Buffer, StoredCopy};

#[derive(Debug)]
pub(crate) struct Codeword {
    /// From [`Manifest::extract_segment`]. Its `code_piece_count` includes only pieces that the version's code has.
    pub manifest: Manifest,
    clip: Arc<dyn Buffer>,
    file_ranges: Vec<Range<u64>>,
}

impl Codeword {
    /// Returns the codeword of each segment of `version`, whose file is in `clip`.
    pub fn list_all(version: &Manifest, clip: &Arc<dyn Buffer>) -> Vec<Arc<Self>> {
        let build_codeword = |(segment, code_piece_count): (usize, u32)| {
            let mut manifest = version.extract_segment(segment);
            manifest.code_piece_count = manifest.code_piece_count.min(code_piece_count);
            let file_ranges = version.list_file_ranges(version.get_segment_range(segment));
            Arc::new(Self { manifest, clip: clip.clone(), file_ranges })
        };
        let code_piece_counts = version.build_piece_map().divide_prefix(version.code_piece_count);
        code_piece_counts.into_iter().enumerate().map(build_codeword).collect()
    }

    /// Fills `output` with the segment's bytes from `offset`.
    pub fn read_at(&self, offset: usize, output: &mut [u8]) -> io::Result<()> {
        let mut parts = self.locate_parts(offset, output.len());
        parts.try_for_each(|(file_offset, part)| self.clip.read_at(file_offset, &mut output[part]))
    }

    pub fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let mut parts = self.locate_parts(offset, bytes.len());
        parts.try_for_each(|(file_offset, part)| self.clip.write_at(file_offset, &bytes[part]))
    }

    /// Writes the verified stripe at `offset` that `selection` has decoded to. Its source symbols can stay in `log`.
    pub fn write_stripe(&self, offset: usize, bytes: &[u8], log: &SymbolLog, selection: &Selection) -> io::Result<()> {
        if !log.buffer.occupies_storage() {
            return self.write_at(offset, bytes);
        }
        let copies = log.list_source_copies(selection, bytes.len());
        self.locate_parts(offset, bytes.len()).try_for_each(|(file_offset, part)| {
            let clip_to_part = |StoredCopy { range, source_offset }: &StoredCopy| {
                let (start, end) = (range.start.max(part.start), range.end.min(part.end));
                let source_offset = source_offset + (start - range.start) as u64;
                (start < end).then(|| StoredCopy { range: start - part.start..end - part.start, source_offset })
            };
            let part_copies = Vec::from_iter(copies.iter().filter_map(clip_to_part));
            self.clip.write_with_copies(file_offset, &bytes[part], &log.buffer, &part_copies)
        })
    }

    /// Divides the `byte_count` bytes from `offset` into parts that are consecutive in the file. Yields each part's
    /// offset in the file and its range within those bytes.
    fn locate_parts(&self, offset: usize, byte_count: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let mut range_end = 0;
        self.file_ranges.iter().filter_map(move |file_range| {
            let range_start = range_end;
            range_end += (file_range.end - file_range.start) as usize;
            let (start, end) = (offset.max(range_start), (offset + byte_count).min(range_end));
            (start < end).then(|| (file_range.start + (start - range_start) as u64, start - offset..end - offset))
        })
    }
}
