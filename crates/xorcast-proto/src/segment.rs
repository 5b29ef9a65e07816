//! The time-ordered segments of a clip version. Each is a separate Reed-Solomon codeword, decoded and verified alone.
//!
//! The segments share the version's piece indexes, interleaved in proportion to their sizes. Every prefix of the
//! indexes therefore holds a proportional prefix of each codeword, and the first `k` are the source pieces. Placement,
//! frames and grants use only the version's indexes, so they do not depend on the segments.

use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Geometry, PieceIndex};

pub const MAX_SEGMENTS: usize = 8;
/// Limit on the length of [`Playback::extents`].
pub const MAX_EXTENTS: usize = 256;
/// The playback time that each of the first segments completes (journal/segments.md).
pub const SEGMENT_END_TIMES: [Duration; 4] = [
    Duration::from_millis(1100),
    Duration::from_millis(3200),
    Duration::from_millis(8000),
    Duration::from_millis(18_200),
];

/// Each later segment ends at least this many times as late as it starts (journal/streaming.md).
const MIN_SEGMENT_RATIO: f64 = 1.4;
/// Limit on a clip's duration, and on the start times of its segments.
pub const MAX_PLAYBACK_TIME: Duration = Duration::from_hours(1000);

/// Returns the playback time that each segment but the last completes. After [`SEGMENT_END_TIMES`], they grow
/// geometrically up to `duration`, so that a play needs each segment at the same multiple of its playback rate.
pub fn list_segment_end_times(duration: Duration) -> PerSegment<Duration> {
    let start_s = SEGMENT_END_TIMES[SEGMENT_END_TIMES.len() - 1].as_secs_f64();
    let ratio = duration.min(crate::MAX_PLAYBACK_TIME).as_secs_f64() / start_s;
    let count = (ratio.log(MIN_SEGMENT_RATIO) as u32).min((MAX_SEGMENTS - SEGMENT_END_TIMES.len()) as u32);
    // Rounding keeps the encoding independent of the last bits of a platform's `powf`.
    let get_end_time =
        |index| Duration::from_secs((start_s * ratio.powf(f64::from(index) / f64::from(count))).round() as u64);
    SEGMENT_END_TIMES.into_iter().chain((1..count).map(get_end_time)).collect()
}

/// One value per segment, in playback order.
pub type PerSegment<T> = ArrayVec<T, MAX_SEGMENTS>;

/// The order in which a player reads a clip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Playback {
    #[n(0)]
    pub duration: Duration,
    /// A partition of the file's bytes. Their concatenation is the *stream*, which the segments divide.
    /// Splits between adjacent extents encode the seek points of an MPEG-TS clip (`xorcast_media::SeekPoints`).
    #[n(1)]
    pub extents: Vec<Range<u64>>,
    #[cbor(n(2), with = "crate::cbor::array_vec")]
    pub segments: PerSegment<Segment>,
}

/// Consecutive bytes of the stream. Only the last segment has padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Segment {
    #[n(0)]
    pub source_piece_count: u32,
    /// The playback time at which a player first needs a byte of the segment.
    #[n(1)]
    pub start_time: Duration,
}

impl Playback {
    /// Divides the stream at [`list_segment_end_times`].
    /// `count_needed_bytes` returns the prefix of the stream that a player reads to play until a time.
    pub fn new(
        geometry: Geometry,
        duration: Duration,
        extents: Vec<Range<u64>>,
        count_needed_bytes: impl Fn(Duration) -> u64,
    ) -> Self {
        let size_bytes: u64 = extents.iter().map(|extent| extent.end - extent.start).sum();
        let count_pieces = |byte_count: u64| byte_count.min(size_bytes).div_ceil(geometry.piece_bytes()) as u32;
        let ends =
            list_segment_end_times(duration).into_iter().map(|time| (time, count_needed_bytes(time.min(duration))));
        let (mut segments, mut start_time, mut piece_count) = (PerSegment::new(), Duration::ZERO, 0);
        for (end_time, end_bytes) in ends.chain([(duration, size_bytes)]) {
            let source_piece_count = count_pieces(end_bytes).saturating_sub(piece_count);
            if source_piece_count > 0 {
                segments.push(Segment { source_piece_count, start_time });
            }
            (start_time, piece_count) = (end_time.min(duration), piece_count + source_piece_count);
        }
        Self { duration, extents, segments }
    }

    /// Returns the playback of a file that is read in order at a constant rate.
    pub fn at_constant_rate(geometry: Geometry, size_bytes: u64, duration: Duration) -> Self {
        let count_needed_bytes = |time: Duration| (size_bytes as f64 * time.div_duration_f64(duration)).ceil() as u64;
        Self::new(geometry, duration, std::iter::once(0..size_bytes).collect(), count_needed_bytes)
    }
}

/// Joins each of `ranges` with the next one if that starts at its end.
pub fn merge_adjacent_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.dedup_by(|next, previous| {
        let is_adjacent = previous.end == next.start;
        previous.end = if is_adjacent { next.end } else { previous.end };
        is_adjacent
    });
    ranges
}

/// Converts between a version's piece indexes and those of its segments' codewords. Stored pieces depend on it.
///
/// Each segment takes its proportional share of the indexes that the earlier ones leave, rounded up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PieceMap {
    /// For each segment, its source piece count, and that of it and all later segments.
    counts: PerSegment<(u32, u32)>,
}

impl PieceMap {
    /// Every element of `source_piece_counts` must be positive.
    pub fn new(source_piece_counts: &[u32]) -> Self {
        let pair = |index: usize| (source_piece_counts[index], source_piece_counts[index..].iter().sum());
        Self { counts: (0..source_piece_counts.len()).map(pair).collect() }
    }

    pub fn segment_count(&self) -> usize {
        self.counts.len()
    }

    /// Returns the segment of `piece`, and its index in that segment's codeword.
    #[inline]
    pub fn locate_piece(&self, piece: PieceIndex) -> (usize, PieceIndex) {
        let mut index = u32::from(piece);
        for (segment, &(own_count, total_count)) in self.counts[..self.counts.len() - 1].iter().enumerate() {
            let earlier_count = (index * own_count).div_ceil(total_count);
            if earlier_count * total_count < (index + 1) * own_count {
                return (segment, earlier_count as PieceIndex);
            }
            index -= earlier_count;
        }
        (self.counts.len() - 1, index as PieceIndex)
    }

    /// Inverse of [`Self::locate_piece`]. `local_piece` must be below the segment's part of the version's code.
    pub fn get_piece(&self, segment: usize, local_piece: PieceIndex) -> PieceIndex {
        let (own_count, total_count) = self.counts[segment];
        let index = u32::from(local_piece) * total_count / own_count;
        let restore = |index: u32, &(own_count, total_count): &(u32, u32)| {
            ((index + 1) * total_count).div_ceil(total_count - own_count) - 1
        };
        self.counts[..segment].iter().rev().fold(index, restore) as PieceIndex
    }

    /// Returns how many of the version's first `piece_count` indexes belong to each segment.
    pub fn divide_prefix(&self, mut piece_count: u32) -> PerSegment<u32> {
        let take_share = |&(own_count, total_count): &(u32, u32)| {
            let share = (u64::from(piece_count) * u64::from(own_count)).div_ceil(total_count.into()) as u32;
            piece_count -= share;
            share
        };
        self.counts.iter().map(take_share).collect()
    }
}
