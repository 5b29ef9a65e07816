//! Messages of placement over the radio, between a phone and its cell's planner.
//!
//! The planner polls the phones that lack pieces of a clip version, orders each missing piece to be broadcast once, and
//! repeats this until no phone lacks one.

use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::{ContentId, PhoneId, PieceIndex, Role};

/// A phone that has not been polled for this long repeats its [`FillReport::Demand`].
pub const FILL_DEMAND_INTERVAL: Duration = Duration::from_secs(10);
/// Limit on the pieces of a grant with [`crate::Priority::Fill`]. A phone keeps those of its latest such grant.
pub const FILL_RELAY_PIECES: usize = 128;
/// A phone collects pieces of at most this many clip versions at once.
pub const MAX_COLLECTIONS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum FillReport {
    /// To every replica: the phone lacks assigned pieces of `contents`, and may store them. It replaces the last one.
    /// The phone ignores `wrong_senders`, whose frames have given pieces that do not match the origin's hashes.
    #[n(0)]
    Demand {
        #[n(0)]
        contents: Vec<ContentId>,
        #[n(1)]
        wrong_senders: Vec<PhoneId>,
    },
    /// Answers [`FillCommand::Poll`]. The phone's radio is subscribed to `pieces`.
    #[n(1)]
    Missing {
        #[n(0)]
        content: ContentId,
        #[n(1)]
        pieces: Vec<PieceIndex>,
    },
    /// To a new planner: the phone still has `pieces`, which an earlier planner had it fetch for a broadcast.
    #[n(2)]
    Fetched {
        #[n(0)]
        content: ContentId,
        #[n(1)]
        pieces: Vec<PieceIndex>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum FillCommand {
    #[n(0)]
    Poll(#[n(0)] ContentId),
    /// No phone of the cell can broadcast. The phone downloads its current assignment from the origin.
    #[n(1)]
    UseOrigin,
}

/// Consecutive pieces of a role's list for one clip version.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PieceListRange {
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub role: Role,
    #[n(2)]
    pub positions: Range<u32>,
}
