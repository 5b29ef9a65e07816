//! Which of a clip version's pieces belong to which segment.

use xorcast_proto::{MAX_SEGMENTS, PerSegment, PieceIndex, PieceMap, Segment, count_code_pieces};

use crate::bits::{self, BitMatrix};
use crate::request::RequestSlot;

/// One segment of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub request: RequestSlot,
    pub segment: usize,
}

impl Part {
    /// Returns an index that differs for all parts of a cell.
    pub fn to_index(self) -> usize {
        self.request * MAX_SEGMENTS + self.segment
    }
}

impl From<&xorcast_admission::Demand> for Part {
    fn from(demand: &xorcast_admission::Demand) -> Self {
        Self { request: demand.request, segment: demand.segment }
    }
}

#[derive(Debug)]
pub struct SegmentTable {
    /// The segment of each source piece. The pattern repeats over the whole code.
    pattern: Vec<u8>,
    /// For each segment, its pieces.
    masks: BitMatrix,
}

impl SegmentTable {
    pub fn new(segments: &[Segment]) -> Self {
        let counts: PerSegment<_> = segments.iter().map(|segment| segment.source_piece_count).collect();
        let (map, source_piece_count) = (PieceMap::new(&counts), counts.iter().sum());
        let pattern: Vec<_> =
            (0..source_piece_count).map(|piece| map.locate_piece(piece as PieceIndex).0 as u8).collect();
        let code_piece_count = count_code_pieces(source_piece_count) as usize;
        let mut masks = BitMatrix::new(counts.len(), bits::count_words(code_piece_count));
        for (piece, &segment) in (0..code_piece_count).zip(pattern.iter().cycle()) {
            bits::insert(masks.get_row_mut(segment.into()), piece);
        }
        Self { pattern, masks }
    }

    #[inline]
    pub fn get_segment(&self, piece: PieceIndex) -> usize {
        self.pattern[usize::from(piece) % self.pattern.len()].into()
    }

    #[inline]
    pub fn get_mask(&self, segment: usize) -> &[u64] {
        self.masks.get_row(segment)
    }

    /// Returns those of `segments`, a bit set, that have a piece in `pieces`.
    pub fn filter_segments(&self, segments: u8, pieces: &[u64]) -> u8 {
        bits::filter_rows(&self.masks, segments, pieces)
    }
}
