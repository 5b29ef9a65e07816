//! Statements that the coordinator signs and the origin honors.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ContentId, GrantSerial, Hash, PerSegment, PhoneId, Rendition, RequestId, Segment, Signed, Timestamp};

/// Limit on the pieces of one prefetch: 3.4 s of a typical clip.
pub const MAX_PREFETCH_PIECES: u32 = 128;

/// Proof that a request's admission has committed.
///
/// The phone presents it to a new planner after a takeover or a move. It also lets the phone fetch symbol hashes and
/// up to one copy of the clip at [`Priority::Rescue`]: for a repair, just before the deadline, or without a planner.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Acceptance {
    #[n(0)]
    pub request: RequestId,
    #[n(1)]
    pub content: ContentId,
    /// The clip's version, counted from 1.
    #[n(2)]
    pub version: u32,
    #[n(3)]
    pub rendition: Rendition,
    #[cbor(n(4), with = "minicbor::bytes")]
    pub encoding_hash: Hash,
    #[n(5)]
    pub deadline: Timestamp,
    /// Whether the admission has counted on the radio. Every planner then uses it, also after peering is turned off.
    #[n(6)]
    pub has_peering: bool,
    /// Present for a play, whose `deadline` is that of its first segment.
    #[n(7)]
    pub play: Option<crate::PlayTerms>,
}

/// The origin serves priorities strictly in this order, and each priority in deadline order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::FromRepr)]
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

crate::impl_value_enum!(Priority, Spare);

/// A planner's permission for one phone to fetch `piece_count` pieces of one clip.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Grant {
    #[n(0)]
    pub phone: PhoneId,
    #[n(1)]
    pub serial: GrantSerial,
    #[n(2)]
    pub content: ContentId,
    #[cbor(n(3), with = "minicbor::bytes")]
    pub encoding_hash: Hash,
    #[n(4)]
    pub piece_count: u32,
    #[n(5)]
    pub priority: Priority,
    /// The origin drops a fetch that it has not started by then, unless its priority is `Rescue`.
    #[n(6)]
    pub deadline: Timestamp,
}

/// The coordinator's permission for one phone to download `byte_count` bytes of its assignment during a live match.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FillGrant {
    #[n(0)]
    pub phone: PhoneId,
    #[n(1)]
    pub byte_count: u64,
    #[n(2)]
    pub expires_at: Timestamp,
}

/// What a phone presents with a fetch.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum FetchAuthorization {
    #[n(0)]
    Grant(#[n(0)] Signed<Grant>),
    #[n(1)]
    Acceptance(#[n(0)] Signed<Acceptance>),
    /// Covers a further copy of the clip at [`Priority::Playback`], until the acceptance's last deadline.
    /// The origin checks only whole pieces against its checksums, so the phone must verify a part of a piece.
    #[n(2)]
    Seek(#[n(0)] Signed<Acceptance>),
    /// Like `Acceptance`, for a segment of a play that is due `delay` after the acceptance's deadline.
    #[n(3)]
    Delayed {
        #[n(0)]
        acceptance: Signed<Acceptance>,
        #[n(1)]
        delay: std::time::Duration,
    },
}

impl FetchAuthorization {
    pub fn get_content(&self) -> ContentId {
        match self {
            Self::Grant(grant) => grant.payload.content,
            Self::Acceptance(acceptance) | Self::Seek(acceptance) | Self::Delayed { acceptance, .. } => {
                acceptance.payload.content
            }
        }
    }
}

/// A planner's permission to fetch the start of one rendition of a current clip, which the phone has not requested.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PrefetchGrant {
    #[n(0)]
    pub clip_id: String,
    #[n(1)]
    pub rendition: Rendition,
    /// For pieces of the first segment, at [`Priority::Spare`].
    #[n(2)]
    pub grant: Signed<Grant>,
    /// The source piece count of each segment.
    #[cbor(n(3), with = "crate::cbor::array_vec")]
    pub segment_piece_counts: PerSegment<u32>,
}

impl Acceptance {
    /// Like [`PlayTerms::list_segment_delays`]. No segment of a request has a delay.
    pub fn list_segment_delays(&self, segments: &[Segment]) -> PerSegment<Option<Duration>> {
        match self.play {
            Some(play) => play.list_segment_delays(segments),
            None => segments.iter().map(|_| Some(Duration::ZERO)).collect(),
        }
    }

    pub fn get_span(&self) -> Duration {
        self.play.map_or(Duration::ZERO, |play| play.span)
    }

    /// Returns the deadline of the last segment.
    pub fn get_last_deadline(&self) -> Timestamp {
        self.deadline + self.get_span()
    }
}
