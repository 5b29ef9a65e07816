//! The part of the quota that a cache leaves free.

use std::ops::Range;

use xorcast_placement::{CACHE_OVERHEAD_BYTES, PIECE_OVERHEAD_BYTES, count_entry_bytes};

use super::PlacementConfig;

/// Each range of its methods is the end of one clip version's prefix.
pub(super) struct FreeSpace {
    piece_bytes: u64,
    /// Negative if the cache exceeds the quota.
    byte_count: i128,
}

impl FreeSpace {
    pub fn new(config: &PlacementConfig, prefix_lengths: impl Iterator<Item = u32>) -> Self {
        let byte_count = config.quota_bytes.saturating_sub(CACHE_OVERHEAD_BYTES).into();
        let mut space = Self { piece_bytes: config.piece_bytes, byte_count };
        prefix_lengths.for_each(|length| space.add_range(0..length));
        space
    }

    fn count_bytes(&self, range: &Range<u32>) -> i128 {
        let [start_bytes, end_bytes] =
            [range.start, range.end].map(|length| count_entry_bytes(self.piece_bytes, length));
        end_bytes.saturating_sub(start_bytes).into()
    }

    /// Rounds up.
    fn count_excess_pieces(&self) -> u32 {
        let piece_count =
            self.byte_count.min(0).unsigned_abs().div_ceil((self.piece_bytes + PIECE_OVERHEAD_BYTES).into());
        u32::try_from(piece_count).unwrap_or(u32::MAX)
    }

    /// Uses space for `range`, also beyond the quota.
    pub fn add_range(&mut self, range: Range<u32>) {
        self.byte_count -= self.count_bytes(&range);
    }

    pub fn remove_range(&mut self, range: Range<u32>) {
        self.byte_count += self.count_bytes(&range);
    }

    /// Uses space for the longest start of `range` that fits, and returns it.
    pub fn take_range(&mut self, range: Range<u32>) -> Range<u32> {
        self.add_range(range.clone());
        range.start..self.release_range(range).start
    }

    /// Frees the shortest end of `range` with which the cache fits the quota, or else all of it, and returns it.
    pub fn release_range(&mut self, range: Range<u32>) -> Range<u32> {
        let released = range.end.saturating_sub(self.count_excess_pieces()).max(range.start)..range.end;
        self.remove_range(released.clone());
        released
    }
}
