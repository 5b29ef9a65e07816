//! Makes the bytes at a download's playheads readable before their segment decodes (journal/seek.md).
//!
//! A stripe's source symbols are its bytes in order. The download fetches the missing ones from the origin into its
//! symbol store, where they count toward decoding. A short stripe is completed and decoded. A long one is verified block
//! by block, against block hashes that match the manifest's stripe hash.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use xorcast_coding::{get_block_bytes, get_stripe_range, verify_block_hashes};
use xorcast_proto::{FetchQuery, Hash, Manifest, PieceIndex, PieceMap, StripeIndex, Timestamp};

use crate::playheads::{Playheads, Timeline};
use crate::segment_download::SegmentDownload;
use crate::segment_task::{Block, SegmentTask};
use crate::symbol_store::Selection;

/// A stripe that plays for at most this long is completed as a whole, which costs only its deficit.
const MAX_UNDIVIDED_STRIPE_TIME: Duration = Duration::from_secs(1);
/// A block that has not matched its hash this many times is left to the decoding of its stripe.
const MAX_BLOCK_MISMATCHES: u8 = 3;

/// A segment's index, and one of its stripes.
pub(crate) type StripeKey = (usize, StripeIndex);

/// The due bytes of one stripe, extended to whole blocks.
struct DueStripe {
    key: StripeKey,
    /// The stripe's bytes in the stream.
    stream_range: Range<u64>,
    /// The blocks within the stripe. `None` if the stripe is completed as a whole.
    blocks: Option<Vec<Range<usize>>>,
}

pub(crate) struct SeekState {
    pub playheads: Playheads,
    /// The verified bytes of the stream: decoded stripes and verified blocks.
    pub readable: RangeSet<u64>,
    /// No fetch starts before this time, because one has failed.
    pub retry_at: Timestamp,
    /// The offset of each segment in the stream.
    segment_offsets: Vec<u64>,
    block_hashes: FxHashMap<StripeKey, Vec<Hash>>,
    /// Keyed by the block's offset in the stream.
    mismatch_counts: FxHashMap<u64, u8>,
}

impl SeekState {
    /// Content without a duration is paced as if it lasted `default_duration`.
    pub fn new(version: &Manifest, segments: &[SegmentDownload], default_duration: Duration) -> Self {
        let mut state = Self {
            playheads: Playheads::new(Timeline::new(version, default_duration)),
            readable: RangeSet::new(),
            retry_at: Timestamp::default(),
            segment_offsets: (0..segments.len()).map(|segment| version.get_segment_range(segment).start).collect(),
            block_hashes: FxHashMap::default(),
            mismatch_counts: FxHashMap::default(),
        };
        (0..segments.len()).for_each(|segment| state.record_decoded_stripes(segments, segment));
        state
    }

    fn locate_stripe(&self, segments: &[SegmentDownload], (segment, stripe): StripeKey) -> Range<u64> {
        let range = get_stripe_range(&segments[segment].codeword.manifest, stripe);
        self.segment_offsets[segment] + range.start as u64..self.segment_offsets[segment] + range.end as u64
    }

    /// Adds the stripes of `segment` that are decoded.
    pub fn record_decoded_stripes(&mut self, segments: &[SegmentDownload], segment: usize) {
        for stripe in segments[segment].list_decoded_stripes() {
            let range = self.locate_stripe(segments, (segment, stripe));
            self.readable.extend(Some(range).filter(|range| !range.is_empty()));
        }
    }

    /// Returns whether `hashes` match the manifest.
    pub fn record_block_hashes(&mut self, segments: &[SegmentDownload], key: StripeKey, hashes: Vec<Hash>) -> bool {
        let (manifest, stripe) = (&segments[key.0].codeword.manifest, key.1);
        let stripe_bytes = get_stripe_range(manifest, stripe).len();
        let is_valid = verify_block_hashes(&hashes, stripe_bytes, &manifest.stripe_hashes[usize::from(stripe)]);
        self.block_hashes.extend(is_valid.then_some((key, hashes)));
        is_valid
    }

    /// The unverified symbols of a block that does not match its hash are discarded, so the origin replaces them.
    pub fn record_block(&mut self, segments: &mut [SegmentDownload], segment: usize, block: &Block, is_correct: bool) {
        let Selection { stripe, entries } = &block.selection;
        let start = self.locate_stripe(segments, (segment, *stripe)).start + block.range.start as u64;
        if is_correct {
            return self.readable.insert(start..start + block.range.len() as u64);
        }
        *self.mismatch_counts.entry(start).or_default() += 1;
        let is_in_block = |piece| entries.iter().any(|(_, entry)| entry.piece == piece);
        segments[segment].store.discard_unverified_symbols(&[*stripe], |entry| is_in_block(entry.piece));
    }

    /// Returns the stripes with due bytes that are not readable, in the order of need. A stripe can occur repeatedly.
    fn list_due_stripes(&self, now: Timestamp, segments: &[SegmentDownload]) -> Vec<DueStripe> {
        let mut stripes = Vec::new();
        for due_range in self.playheads.list_due_ranges(now) {
            for mut gap in self.readable.gaps(&due_range) {
                while !gap.is_empty() {
                    let stripe = self.describe_first_stripe(segments, &gap);
                    gap.start = stripe.stream_range.end;
                    stripes.push(stripe);
                }
            }
        }
        stripes.retain(|DueStripe { key: (segment, stripe), .. }| segments[*segment].is_stripe_incomplete(*stripe));
        stripes
    }

    fn describe_first_stripe(&self, segments: &[SegmentDownload], gap: &Range<u64>) -> DueStripe {
        let segment = self.segment_offsets.partition_point(|&offset| offset <= gap.start) - 1;
        let Manifest { source_piece_count, geometry, .. } = segments[segment].codeword.manifest;
        let padded_bytes = u64::from(source_piece_count) * u64::from(geometry.symbol_bytes);
        let key = (segment, ((gap.start - self.segment_offsets[segment]) / padded_bytes) as StripeIndex);
        let stream_range @ Range { start, end } = self.locate_stripe(segments, key);
        let (timeline, stripe_bytes) = (&self.playheads.timeline, (end - start) as usize);
        let block_bytes = get_block_bytes(stripe_bytes);
        let is_divided =
            block_bytes < stripe_bytes && timeline.get_time(end) > timeline.get_time(start) + MAX_UNDIVIDED_STRIPE_TIME;
        let first_offset = (gap.start - start) as usize / block_bytes * block_bytes;
        let is_abandoned =
            |offset: usize| self.mismatch_counts.get(&(start + offset as u64)) >= Some(&MAX_BLOCK_MISMATCHES);
        let offsets = (first_offset..(gap.end.min(end) - start) as usize).step_by(block_bytes);
        let blocks = offsets
            .filter(|&offset| !is_abandoned(offset))
            .map(|offset| offset..stripe_bytes.min(offset + block_bytes));
        DueStripe { key, stream_range, blocks: is_divided.then(|| blocks.collect()) }
    }

    /// Returns the queries for the due bytes, in the order of need. A stripe can have several.
    pub fn list_queries(&self, now: Timestamp, segments: &[SegmentDownload], map: &PieceMap) -> Vec<FetchQuery> {
        let mut queries = Vec::new();
        for DueStripe { key: key @ (segment, stripe), blocks, .. } in self.list_due_stripes(now, segments) {
            let SegmentDownload { store, codeword, .. } = &segments[segment];
            let mut pieces: Vec<_> = match &blocks {
                Some(blocks) => blocks.iter().flat_map(|block| list_block_pieces(&codeword.manifest, block)).collect(),
                None => (0..codeword.manifest.source_piece_count as PieceIndex).collect(),
            };
            if blocks.is_some() && !self.block_hashes.contains_key(&key) {
                queries.push(FetchQuery::BlockHashes { first_piece: map.get_piece(segment, 0), stripe });
            }
            pieces.dedup();
            pieces.retain(|&piece| store.needs_symbol(stripe, piece));
            pieces.truncate(store.get_stripe_deficit(stripe) as usize);
            if !pieces.is_empty() {
                let pieces = pieces.into_iter().map(|piece| map.get_piece(segment, piece)).collect();
                queries.push(FetchQuery::Symbols { pieces, stripes: stripe..stripe + 1 });
            }
        }
        queries
    }

    /// Returns a segment, and the verification of its due blocks whose symbols have arrived.
    pub fn build_task(&self, now: Timestamp, segments: &[SegmentDownload]) -> io::Result<Option<(usize, SegmentTask)>> {
        for DueStripe { key: key @ (segment, stripe), stream_range, blocks } in self.list_due_stripes(now, segments) {
            let Some((ranges, hashes)) = blocks.zip(self.block_hashes.get(&key)) else { continue };
            let SegmentDownload { store, codeword, .. } = &segments[segment];
            let (block_bytes, mut blocks) = (get_block_bytes((stream_range.end - stream_range.start) as usize), vec![]);
            for range in ranges {
                let selection = store.select_pieces(stripe, list_block_pieces(&codeword.manifest, &range))?;
                let hash = hashes[range.start / block_bytes];
                blocks.extend(selection.map(|selection| Block { range, hash, selection }));
            }
            if !blocks.is_empty() {
                return Ok(Some((segment, SegmentTask::VerifyBlocks(blocks))));
            }
        }
        Ok(None)
    }
}

/// Returns the source pieces whose symbols hold the bytes `block` of a stripe.
fn list_block_pieces(codeword: &Manifest, block: &Range<usize>) -> Range<PieceIndex> {
    let symbol_bytes = codeword.geometry.symbol_bytes as usize;
    (block.start / symbol_bytes) as PieceIndex..block.end.div_ceil(symbol_bytes) as PieceIndex
}
