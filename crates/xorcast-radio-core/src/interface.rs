//! What a phone and its radio tell each other.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, ContentId, PhoneId, PieceSet};

use crate::FrameBatch;

/// A radio ignores the subscriptions beyond this many.
pub const MAX_SUBSCRIPTIONS: usize = 64;

/// Chosen by the phone to match a [`RadioEvent::Confirmation`] with its [`RadioCommand::Transmit`].
pub type ConfirmationId = u32;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum RadioCommand {
    /// Replaces the subscriptions. The radio delivers only frames with a term of one of these clip versions,
    /// the phone's own frames included. Subscriptions survive a change of cell.
    #[n(0)]
    Subscribe(#[n(0)] Vec<ContentId>),
    /// Queues `frames`. With `confirmation`, the radio reports when the last of them was sent or dropped.
    #[n(1)]
    Transmit {
        #[n(0)]
        frames: FrameBatch,
        #[n(1)]
        confirmation: Option<ConfirmationId>,
    },
    /// Discards the phone's queued frames, without confirmations. A change of cell does the same.
    #[n(2)]
    Purge,
    /// The radio also delivers the frames whose only term is one of `pieces` of `content`. It replaces the previous
    /// `pieces` of `content`, covers at most [`xorcast_proto::MAX_COLLECTIONS`] versions, and can end with the link.
    #[n(3)]
    SubscribePieces {
        #[n(0)]
        content: ContentId,
        #[n(1)]
        pieces: PieceSet,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransmitOutcome {
    /// The last frame has just left the radio, and so did all others.
    Sent,
    /// At least one frame was dropped for lack of airtime or queue space.
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RadioEvent<'a> {
    /// The phone is now in this cell, or has no radio link.
    Cell(Option<CellId>),
    /// A frame, header included. The radio vouches for `sender`.
    Frame {
        sender: PhoneId,
        frame: &'a [u8],
    },
    Confirmation {
        id: ConfirmationId,
        outcome: TransmitOutcome,
    },
}
