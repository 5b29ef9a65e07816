//! Messages between a phone and an origin during delivery.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FetchAuthorization, Hash, PieceIndex, StripeIndex};

/// Chosen by the phone; unique among its fetches.
pub type FetchId = u64;

/// Key of the symbol hashes of one fetch. The phone draws it after it has received the symbols,
/// so a sender cannot prepare a collision although the hashes are short.
pub type SymbolHashKey = [u8; 16];

/// A truncated keyed hash of one symbol.
pub type SymbolHash = [u8; 4];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchQuery {
    /// The symbols in `stripes` of each of `pieces`.
    Symbols { pieces: Vec<PieceIndex>, stripes: Range<StripeIndex> },
    /// The hashes of the symbols in `stripes` of each of `pieces`.
    SymbolHashes { pieces: Vec<PieceIndex>, stripes: Range<StripeIndex>, key: SymbolHashKey },
    /// The hashes of the blocks of `stripe`, in the segment whose first source piece is `first_piece`.
    BlockHashes { first_piece: PieceIndex, stripe: StripeIndex },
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OriginRequest {
    Fetch { id: FetchId, authorization: Box<FetchAuthorization>, query: FetchQuery },
    Cancel { id: FetchId },
}

/// A fetch is answered in chunks, in the order of its `pieces`; it ends with the chunk that holds the last piece.
/// A chunk starts at `pieces[offset]` and holds whole pieces, each with the queried stripes in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OriginResponse {
    Symbols {
        id: FetchId,
        offset: u32,
        data: Bytes,
    },
    SymbolHashes {
        id: FetchId,
        offset: u32,
        hashes: Vec<SymbolHash>,
    },
    /// The origin is running and the phone's fetches are queued.
    Keepalive,
    Rejected {
        id: FetchId,
        reason: FetchRejection,
    },
    /// The whole answer to [`FetchQuery::BlockHashes`].
    BlockHashes {
        id: FetchId,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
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

/// What an origin signs when it hands over pieces for placement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceListDigest {
    pub encoding_hash: Hash,
    /// BLAKE3 of the pieces' untruncated hashes, in the order of the response.
    pub digest: Hash,
}
