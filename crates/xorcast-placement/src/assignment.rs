//! The function from an allocation, a role and a quota to the entries that one phone stores. It uses only integers.

use xorcast_proto::{AssignmentEntry, Role};

use crate::permutation::derive_key;
use crate::piece_list::RolePosition;
use crate::{Allocation, ClipAllocation, MILLIPIECES_PER_PIECE};

/// Cache bytes that each stored piece uses in addition to its payload.
pub const PIECE_OVERHEAD_BYTES: u64 = 8;
/// Cache bytes that each assignment entry uses in addition to its pieces.
pub const ENTRY_OVERHEAD_BYTES: u64 = 64;
/// Cache bytes that a phone uses in addition to its entries.
pub const CACHE_OVERHEAD_BYTES: u64 = 4096;

/// Scaled piece counts are fixed-point numbers with this many fractional bits.
const FRACTION_BITS: u32 = 26;
/// The scale at which a phone stores an allocation's mean piece counts.
const TYPICAL_SCALE: u64 = (1_u64 << FRACTION_BITS).div_ceil(MILLIPIECES_PER_PIECE as u64);
/// The product of this scale and any `millipiece_count` fits `u64`.
const MAX_SCALE: u64 = 1 << 31;

/// In a learned allocation, a phone with less than this percentage of a clip's assigned pieces completes the clip. A
/// broadcast of a few pieces per phone takes nearly as much airtime as one of many.
const MIN_LEARNED_PERCENT: u32 = 50;

/// Returns the quota that `entries` use, all overhead included.
pub fn count_cache_bytes(piece_bytes: u64, entries: &[AssignmentEntry]) -> u64 {
    CACHE_OVERHEAD_BYTES + entries.iter().map(|entry| count_entry_bytes(piece_bytes, entry.piece_count)).sum::<u64>()
}

/// Returns the quota that `piece_count` pieces of one clip version use.
pub fn count_entry_bytes(piece_bytes: u64, piece_count: u32) -> u64 {
    u64::from(piece_count) * (piece_bytes + PIECE_OVERHEAD_BYTES) + u64::from(piece_count > 0) * ENTRY_OVERHEAD_BYTES
}

/// Returns a pseudo-random number, divided by the cube of the clip's stored fraction (journal/allocation.md).
fn get_download_key(role_key: u64, clip: &ClipAllocation) -> u128 {
    let source_millipieces = u128::from(clip.layout.source_piece_count) * u128::from(MILLIPIECES_PER_PIECE);
    // A fixed-point number with 4 fractional bits, below 2^30.
    let inverse_fraction = (16 * source_millipieces / u128::from(clip.millipiece_count.max(1))).min(1 << 30);
    u128::from(derive_key(role_key, clip.layout.content.0.into()) >> 32) * inverse_fraction.pow(3)
}

/// A clip of which the phone stores a fraction.
struct PartialClip {
    clip_index: usize,
    millipiece_count: u64,
    rounding_offset: u64,
    max_count: u64,
}

impl PartialClip {
    fn new(clip_index: usize, clip: &ClipAllocation, role: Role) -> Self {
        Self {
            clip_index,
            millipiece_count: clip.millipiece_count.into(),
            rounding_offset: RolePosition::new(&clip.layout, role).get_rounding_offset(1 << FRACTION_BITS),
            max_count: clip.layout.source_piece_count.into(),
        }
    }

    fn count_pieces(&self, scale: u64) -> u32 {
        ((self.millipiece_count * scale + self.rounding_offset) >> FRACTION_BITS).min(self.max_count) as u32
    }
}

impl Allocation {
    /// Returns the entries of `role` in download order. No entry is empty.
    ///
    /// The entries fill `quota_bytes` to within one entry of one piece, unless every clip fits whole.
    /// Whole clips come first, by priority. The others tend to follow by descending stored
    /// fraction, because those give the most XOR partners. Their order differs between roles.
    pub fn build_assignment(&self, role: Role, quota_bytes: u64) -> Vec<AssignmentEntry> {
        let piece_counts = self.count_pieces_per_clip(role, quota_bytes);
        let role_key = derive_key(u64::MAX, role.0.into());
        let mut order: Vec<_> = (self.clips.iter().enumerate())
            .filter(|&(index, _)| piece_counts[index] > 0)
            .map(|(index, clip)| {
                let is_whole = piece_counts[index] == clip.layout.source_piece_count;
                (if is_whole { 0 } else { get_download_key(role_key, clip) }, index)
            })
            .collect();
        order.sort_unstable();
        let min_percent = if self.is_learned { MIN_LEARNED_PERCENT } else { 0 };
        let build_entry = |(_, index): (u128, usize)| AssignmentEntry {
            layout: self.clips[index].layout,
            encoding_hash: self.clips[index].encoding_hash,
            piece_count: piece_counts[index],
            min_piece_count: self
                .count_min_pieces(&self.clips[index], role, quota_bytes)
                .clamp(piece_counts[index] * min_percent / 100, piece_counts[index]),
        };
        order.into_iter().map(build_entry).collect()
    }

    /// Returns the share of `role` in the pieces from which the forecast sharers can rebuild `clip`, or in all that
    /// are allocated if those are fewer. It is at least 1 if every phone stores a piece.
    fn count_min_pieces(&self, clip: &ClipAllocation, role: Role, quota_bytes: u64) -> u32 {
        let rebuild_count = u64::from(clip.layout.source_piece_count) * u64::from(self.rebuild_millionths) / 1000;
        let scale = self.scale_by_quota(TYPICAL_SCALE, quota_bytes).min(MAX_SCALE);
        let (mut partial_clip, millipiece_count) = (PartialClip::new(0, clip, role), u64::from(clip.millipiece_count));
        partial_clip.millipiece_count = millipiece_count.min(rebuild_count);
        partial_clip.count_pieces(scale).max(u32::from((millipiece_count * scale) >> FRACTION_BITS > 0))
    }

    fn scale_by_quota(&self, value: u64, quota_bytes: u64) -> u64 {
        let scaled = u128::from(value) * u128::from(quota_bytes) / u128::from(self.typical_quota_bytes.max(1));
        u64::try_from(scaled).unwrap_or(u64::MAX)
    }

    /// Returns the piece counts of [`Self::build_assignment`], parallel to `clips`.
    fn count_pieces_per_clip(&self, role: Role, quota_bytes: u64) -> Vec<u32> {
        let count_bytes = |piece_count| count_entry_bytes(self.piece_bytes, piece_count);
        let scale_by_quota = |value| self.scale_by_quota(value, quota_bytes);
        let mut piece_counts = vec![0; self.clips.len()];
        let catalog_bytes: u64 = self.clips.iter().map(|clip| count_bytes(clip.layout.source_piece_count)).sum();
        let mut free_bytes = quota_bytes.saturating_sub(CACHE_OVERHEAD_BYTES).min(catalog_bytes);

        // Whole clips keep their share of a smaller quota, and the most popular ones stay whole.
        let whole_indexes = (0..self.clips.len()).filter(|&index| self.clips[index].is_whole());
        let whole_bytes = whole_indexes.clone().map(|index| count_bytes(self.clips[index].layout.source_piece_count));
        let whole_limit_bytes = scale_by_quota(whole_bytes.sum()).min(free_bytes);
        free_bytes -= self.complete_clips(whole_indexes, whole_limit_bytes, &mut piece_counts);

        // Binary search for the largest scale at which the other clips fit.
        let partial_clips: Vec<_> = (self.clips.iter().enumerate())
            .filter(|(_, clip)| clip.millipiece_count > 0 && !clip.is_whole())
            .map(|(clip_index, clip)| PartialClip::new(clip_index, clip, role))
            .collect();
        let sum_bytes = |scale| partial_clips.iter().map(|clip| count_bytes(clip.count_pieces(scale))).sum::<u64>();
        let mut low = 0;
        let mut high = if self.prefers_whole_clips { scale_by_quota(TYPICAL_SCALE).min(MAX_SCALE) } else { MAX_SCALE };
        while low < high {
            let middle = (low + high).div_ceil(2);
            if sum_bytes(middle) <= free_bytes { low = middle } else { high = middle - 1 }
        }
        partial_clips.iter().for_each(|clip| piece_counts[clip.clip_index] = clip.count_pieces(low));
        free_bytes -= sum_bytes(low);

        // The remainder gives the most cache hits on the most popular clips.
        self.complete_clips(0..self.clips.len(), free_bytes, &mut piece_counts);
        piece_counts
    }

    /// Adds pieces to each clip in turn until it is whole. Returns the bytes added, at most `limit_bytes`.
    fn complete_clips(&self, indexes: impl Iterator<Item = usize>, limit_bytes: u64, piece_counts: &mut [u32]) -> u64 {
        let mut free_bytes = limit_bytes;
        for index in indexes {
            let entry_limit_bytes = free_bytes + count_entry_bytes(self.piece_bytes, piece_counts[index]);
            let max_count =
                entry_limit_bytes.saturating_sub(ENTRY_OVERHEAD_BYTES) / (self.piece_bytes + PIECE_OVERHEAD_BYTES);
            piece_counts[index] = max_count.min(self.clips[index].layout.source_piece_count.into()) as u32;
            free_bytes = entry_limit_bytes - count_entry_bytes(self.piece_bytes, piece_counts[index]);
        }
        limit_bytes - free_bytes
    }
}
