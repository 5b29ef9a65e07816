//! Statements that the coordinator signs and the origin honors.

use serde::{Deserialize, Serialize};

use crate::{ContentId, GrantSerial, Hash, PerSegment, PhoneId, Rendition, RequestId, Signed, Timestamp};

/// Limit on the pieces of one prefetch: 3.4 s of a typical clip.
pub const MAX_PREFETCH_PIECES: u32 = 128;

/// Proof that a request's admission has committed.
///
/// The phone presents it to a new planner after a takeover or a move. It also lets the phone fetch symbol hashes and
/// up to one copy of the clip at [`Priority::Rescue`]: for a repair, just before the deadline, or without a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub request: RequestId,
    pub content: ContentId,
    /// The clip's version, counted from 1.
    pub version: u32,
    pub rendition: Rendition,
    pub encoding_hash: Hash,
    pub deadline: Timestamp,
    /// Whether the admission has counted on the radio. Every planner then uses it, also after peering is turned off.
    pub has_peering: bool,
}

/// The origin serves priorities strictly in this order, and each priority in deadline order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// An accepted request needs the pieces to meet its deadline.
    Rescue,
    /// A player waits for the pieces; no deadline depends on them.
    Playback,
    /// The pieces save airtime; no deadline depends on them.
    Spare,
    /// Placement during a live match.
    Fill,
}

/// A planner's permission for one phone to fetch `piece_count` pieces of one clip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub phone: PhoneId,
    pub serial: GrantSerial,
    pub content: ContentId,
    pub encoding_hash: Hash,
    pub piece_count: u32,
    pub priority: Priority,
    /// The origin drops a fetch that it has not started by then, unless its priority is `Rescue`.
    pub deadline: Timestamp,
}

/// The coordinator's permission for one phone to download `byte_count` bytes of its assignment during a live match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillGrant {
    pub phone: PhoneId,
    pub byte_count: u64,
    pub expires_at: Timestamp,
}

/// What a phone presents with a fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchAuthorization {
    Grant(Signed<Grant>),
    Acceptance(Signed<Acceptance>),
    /// Covers a further copy of the clip at [`Priority::Playback`], until the acceptance's deadline.
    /// The origin checks only whole pieces against its checksums, so the phone must verify a part of a piece.
    Seek(Signed<Acceptance>),
}

impl FetchAuthorization {
    pub fn get_content(&self) -> ContentId {
        match self {
            Self::Grant(grant) => grant.payload.content,
            Self::Acceptance(acceptance) | Self::Seek(acceptance) => acceptance.payload.content,
        }
    }
}

/// A planner's permission to fetch the start of one rendition of a current clip, which the phone has not requested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchGrant {
    pub clip_id: String,
    pub rendition: Rendition,
    /// For pieces of the first segment, at [`Priority::Spare`].
    pub grant: Signed<Grant>,
    /// The source piece count of each segment.
    pub segment_piece_counts: PerSegment<u32>,
}
