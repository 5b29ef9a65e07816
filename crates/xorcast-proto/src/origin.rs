//! Messages between a phone and an origin during delivery.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ChannelId, FetchAuthorization, Hash, PieceIndex, StripeIndex};

/// Chosen by the phone; unique among its fetches.
pub type FetchId = u64;

/// Key of the symbol hashes of one fetch. The phone draws it after it has received the symbols,
/// so a sender cannot prepare a collision although the hashes are short.
pub type SymbolHashKey = [u8; 16];

/// A truncated keyed hash of one symbol.
pub type SymbolHash = [u8; 4];

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum FetchQuery {
    /// The symbols in `stripes` of each of `pieces`.
    #[n(0)]
    Symbols {
        #[n(0)]
        pieces: Vec<PieceIndex>,
        #[n(1)]
        stripes: Range<StripeIndex>,
    },
    /// The hashes of the symbols in `stripes` of each of `pieces`.
    #[n(1)]
    SymbolHashes {
        #[n(0)]
        pieces: Vec<PieceIndex>,
        #[n(1)]
        stripes: Range<StripeIndex>,
        #[cbor(n(2), with = "minicbor::bytes")]
        key: SymbolHashKey,
    },
    /// The hashes of the blocks of `stripe`, in the segment whose first source piece is `first_piece`.
    #[n(2)]
    BlockHashes {
        #[n(0)]
        first_piece: PieceIndex,
        #[n(1)]
        stripe: StripeIndex,
    },
}

impl FetchQuery {
    pub fn pieces(&self) -> &[PieceIndex] {
        match self {
            Self::Symbols { pieces, .. } | Self::SymbolHashes { pieces, .. } => pieces,
            Self::BlockHashes { first_piece, .. } => std::slice::from_ref(first_piece),
        }
    }

    pub fn get_stripes(&self) -> Range<StripeIndex> {
        match self {
            Self::Symbols { stripes, .. } | Self::SymbolHashes { stripes, .. } => stripes.clone(),
            &Self::BlockHashes { stripe, .. } => stripe..stripe.saturating_add(1),
        }
    }

    pub fn is_for_hashes(&self) -> bool {
        !matches!(self, Self::Symbols { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum OriginRequest {
    #[n(0)]
    Fetch {
        #[n(0)]
        id: FetchId,
        #[n(1)]
        authorization: Box<FetchAuthorization>,
        #[n(2)]
        query: FetchQuery,
        /// The phone's Wi-Fi channel. It applies to all fetches of the connection.
        #[n(3)]
        channel: Option<ChannelId>,
    },
    #[n(1)]
    Cancel {
        #[n(0)]
        id: FetchId,
    },
    /// Sent periodically while a phone on a channel receives pieces, and when it roams with open fetches.
    #[n(2)]
    ReportTransfer(#[n(0)] TransferReport),
}

impl OriginRequest {
    pub fn get_channel(&self) -> Option<ChannelId> {
        match *self {
            Self::Fetch { channel, .. } | Self::ReportTransfer(TransferReport { channel, .. }) => channel,
            Self::Cancel { .. } => None,
        }
    }
}

/// What has arrived on `channel` since the phone's previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct TransferReport {
    #[n(0)]
    pub channel: Option<ChannelId>,
    #[n(1)]
    pub byte_count: u64,
    /// The time during which a response was incomplete.
    #[n(2)]
    pub duration: Duration,
}

/// A fetch is answered in chunks, in the order of its `pieces`; it ends with the chunk that holds the last piece.
/// A chunk starts at `pieces[offset]` and holds whole pieces, each with the queried stripes in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum OriginResponse {
    #[n(0)]
    Symbols {
        #[n(0)]
        id: FetchId,
        #[n(1)]
        offset: u32,
        #[cbor(n(2), with = "crate::cbor::byte_string")]
        data: Bytes,
    },
    #[n(1)]
    SymbolHashes {
        #[n(0)]
        id: FetchId,
        #[n(1)]
        offset: u32,
        #[cbor(n(2), with = "crate::cbor::byte_arrays")]
        hashes: Vec<SymbolHash>,
    },
    /// The origin is running and the phone's fetches are queued.
    #[n(2)]
    Keepalive,
    #[n(3)]
    Rejected {
        #[n(0)]
        id: FetchId,
        #[n(1)]
        reason: FetchRejection,
    },
    /// The whole answer to [`FetchQuery::BlockHashes`].
    #[n(4)]
    BlockHashes {
        #[n(0)]
        id: FetchId,
        #[cbor(n(1), with = "crate::cbor::byte_arrays")]
        hashes: Vec<Hash>,
    },
}

impl OriginResponse {
    pub fn get_fetch_id(&self) -> Option<FetchId> {
        match *self {
            Self::Symbols { id, .. }
            | Self::SymbolHashes { id, .. }
            | Self::BlockHashes { id, .. }
            | Self::Rejected { id, .. } => Some(id),
            Self::Keepalive => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::FromRepr)]
pub enum FetchRejection {
    #[error("the authorization has an invalid signature or names another phone")]
    Unauthorized,
    #[error("the authorization has expired")]
    Expired,
    #[error("the fetch exceeds the authorized amount")]
    AllowanceExceeded,
    #[error("the origin does not have the clip")]
    UnknownClip,
    #[error("a piece or stripe index is out of range")]
    InvalidQuery,
    #[error("the origin cannot serve the fetch now")]
    Unavailable,
}

crate::impl_value_enum!(FetchRejection, Unavailable);

/// What an origin signs when it hands over pieces for placement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceListDigest {
    pub encoding_hash: Hash,
    /// BLAKE3 of the pieces' untruncated hashes, in the order of the response.
    pub digest: Hash,
}
