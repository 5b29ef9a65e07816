//! What a phone's request has in addition if it is a play.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::{Acceptance, ContentId, Hash, PerSegment, Signed};

/// Makes a [`crate::PhoneMessage::Request`] a play.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PlayRequest {
    /// The playback time at which the fan starts to watch.
    #[n(0)]
    pub position: Duration,
    /// Present after a long pause or a seek.
    #[n(1)]
    pub resumed: Option<ResumedPlay>,
}

/// The download that a play continues. The planner admits this content or none, also after a replacement or a takedown.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ResumedPlay {
    #[n(0)]
    pub content: ContentId,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub encoding_hash: Hash,
    /// Each segment's [`crate::SegmentProgress::deficit`].
    #[cbor(n(2), with = "crate::cbor::array_vec")]
    pub deficits: PerSegment<u32>,
    /// The play's latest acceptance, without which it ends at a takedown. Release 0.5.0 sends none.
    #[n(3)]
    pub acceptance: Option<Box<Signed<Acceptance>>>,
}
