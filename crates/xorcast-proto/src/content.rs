//! Descriptions of a clip version: its manifest and its placement.

use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::{ContentId, Geometry, PerSegment, PieceIndex, PieceMap, Playback, Segment, merge_adjacent_ranges};

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// What a receiver needs to decode and verify a clip. The origin signs it.
///
/// Stores hold that signature, so it covers the postcard encoding of exactly these fields.
///
/// The *encoding hash*, which `xorcast-coding` derives from it, names the clip's pieces. It equals `clip_hash` if there
/// is no `playback`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Encode, Decode)]
pub struct Manifest {
    /// The hash of the published file.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub clip_hash: Hash,
    #[n(1)]
    pub size_bytes: u64,
    #[n(2)]
    pub geometry: Geometry,
    /// `k`, the sum over the segments. Any `source_piece_count` symbols of a segment's stripe decode it.
    #[n(3)]
    pub source_piece_count: u32,
    /// `n`: every piece index is below this. It equals [`count_code_pieces`] of `k`.
    #[n(4)]
    pub code_piece_count: u32,
    /// Hash of each stripe's source symbols: all stripes of the first segment, then those of the next.
    #[cbor(n(5), with = "crate::cbor::byte_arrays")]
    pub stripe_hashes: Vec<Hash>,
    /// `None` for content without a duration, which is one segment in file order.
    #[n(6)]
    pub playback: Option<Playback>,
}

/// JSON omits an absent `playback`. Postcard has no field names, so it cannot.
impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_playback_field = self.playback.is_some() || !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Manifest", 6 + usize::from(has_playback_field))?;
        fields.serialize_field("clip_hash", &self.clip_hash)?;
        fields.serialize_field("size_bytes", &self.size_bytes)?;
        fields.serialize_field("geometry", &self.geometry)?;
        fields.serialize_field("source_piece_count", &self.source_piece_count)?;
        fields.serialize_field("code_piece_count", &self.code_piece_count)?;
        fields.serialize_field("stripe_hashes", &self.stripe_hashes)?;
        if has_playback_field {
            fields.serialize_field("playback", &self.playback)?;
        }
        fields.end()
    }
}

impl Manifest {
    pub fn list_segments(&self) -> PerSegment<Segment> {
        let whole = Segment { source_piece_count: self.source_piece_count, start_time: Duration::ZERO };
        self.playback.as_ref().map_or_else(|| [whole].into_iter().collect(), |playback| playback.segments.clone())
    }

    pub fn build_piece_map(&self) -> PieceMap {
        let counts: PerSegment<_> = self.list_segments().iter().map(|segment| segment.source_piece_count).collect();
        PieceMap::new(&counts)
    }

    /// Returns the bytes of the stream that `segment` holds.
    pub fn get_segment_range(&self, segment: usize) -> Range<u64> {
        let get_offset = |index: usize| {
            let piece_count: u32 = self.list_segments()[..index].iter().map(|other| other.source_piece_count).sum();
            (u64::from(piece_count) * self.geometry.piece_bytes()).min(self.size_bytes)
        };
        get_offset(segment)..get_offset(segment + 1)
    }

    /// Returns the parts of the file whose concatenation is `stream_range`. Adjacent extents are one part.
    pub fn list_file_ranges(&self, stream_range: Range<u64>) -> Vec<Range<u64>> {
        let Some(playback) = &self.playback else { return vec![stream_range] };
        let mut offset = 0;
        let select_part = |extent: &Range<u64>| {
            let (extent_start, extent_bytes) = (offset, extent.end - extent.start);
            offset += extent_bytes;
            let to_file = |position: u64| extent.start + position.saturating_sub(extent_start).min(extent_bytes);
            to_file(stream_range.start)..to_file(stream_range.end)
        };
        merge_adjacent_ranges(playback.extents.iter().map(select_part).filter(|part| !part.is_empty()).collect())
    }

    /// Returns the position in the stream of the longest prefix of `file_range` that is within one extent, if any.
    pub fn locate_file_range(&self, file_range: Range<u64>) -> Option<Range<u64>> {
        let mut offset = 0;
        let locate_prefix = |extent: Range<u64>| {
            let extent_offset = offset;
            offset += extent.end - extent.start;
            let to_stream = |position: u64| extent_offset + position.min(extent.end) - extent.start;
            (extent.contains(&file_range.start) && !file_range.is_empty())
                .then(|| to_stream(file_range.start)..to_stream(file_range.end))
        };
        self.list_file_ranges(0..self.size_bytes).into_iter().find_map(locate_prefix)
    }

    /// Describes the bytes of `segment` as an unsegmented clip, which is what the coder takes. Its piece indexes are
    /// those of the segment's codeword, and its `clip_hash` remains the whole file's.
    pub fn extract_segment(&self, segment: usize) -> Self {
        let (range, stripe_count) = (self.get_segment_range(segment), usize::from(self.geometry.stripe_count));
        let source_piece_count = self.list_segments()[segment].source_piece_count;
        Self {
            clip_hash: self.clip_hash,
            size_bytes: range.end - range.start,
            geometry: self.geometry,
            source_piece_count,
            code_piece_count: count_code_pieces(source_piece_count),
            stripe_hashes: self.stripe_hashes.iter().skip(segment * stripe_count).take(stripe_count).copied().collect(),
            playback: None,
        }
    }
}

/// One of the files of a clip version. Each has its own [`ContentId`] and manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum Rendition {
    #[default]
    #[n(0)]
    Original,
    /// A smaller file of the same duration, delivered when the original does not fit.
    #[n(1)]
    Low,
}

/// Returns the code length for `source_piece_count`.
///
/// A piece's bytes depend only on the clip and the piece's index, so a placement can use any prefix of the code.
pub fn count_code_pieces(source_piece_count: u32) -> u32 {
    let max_recovery_count = 65_536 - source_piece_count.next_power_of_two();
    (source_piece_count + (4 * source_piece_count).min(max_recovery_count)).max(64)
}

/// Returns the length of the code's prefix that is cheapest to encode and decode: at least `2 * source_piece_count`.
pub fn count_primary_pieces(source_piece_count: u32) -> u32 {
    source_piece_count + source_piece_count.next_power_of_two()
}

/// The family of role subsets that index a clip's pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum SubsetFamily {
    /// Pseudo-random subsets of equal size, balanced over each `role_count` consecutive roles.
    #[n(0)]
    Balanced {
        #[n(0)]
        role_count: u32,
    },
    /// Like `Balanced`, but every group of `group_size` consecutive roles is a copy of the first,
    /// and the sender and receivers of an XOR belong to one group.
    #[n(1)]
    Grouped {
        #[n(0)]
        group_size: u32,
    },
    /// Every role draws its pieces independently.
    #[n(2)]
    Random,
    /// All subsets of `subset_size` out of `role_count` roles.
    #[n(3)]
    Complete {
        #[n(0)]
        role_count: u32,
        #[n(1)]
        subset_size: u32,
    },
}

/// Defines each role's ordered list of pieces for one clip version. It never changes once a phone stores a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Layout {
    /// Also seeds the pseudo-random families.
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub source_piece_count: u32,
    /// Phones store pieces with indexes below this.
    #[n(2)]
    pub placed_piece_count: u32,
    #[n(3)]
    pub family: SubsetFamily,
}

/// Tells a phone to store the first `piece_count` pieces of its role's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AssignmentEntry {
    #[n(0)]
    pub layout: Layout,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub encoding_hash: Hash,
    #[n(2)]
    pub piece_count: u32,
    /// The role's part of the pieces from which a cell can rebuild the clip. At most `piece_count`.
    #[n(3)]
    pub min_piece_count: u32,
}

/// The pieces of one clip version that a phone has verified and synced: a prefix of its role's list, less exceptions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, schemars::JsonSchema)]
pub struct Holding {
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub prefix_length: u32,
    /// Pieces of the prefix that the phone found damaged, in ascending order.
    #[n(2)]
    pub retracted: Vec<PieceIndex>,
}
