//! The work that a job does for one segment of a download.

use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{Hash, PieceIndex, StripeIndex, SymbolHashKey};

use crate::correction::Correction;
use crate::symbol_store::Selection;

pub(crate) enum SegmentTask {
    /// Verifies the version's cached `pieces` and copies them to consecutive positions of the log.
    LoadCache {
        first_position: usize,
        pieces: Vec<PieceIndex>,
    },
    /// Verifies stripes that an earlier download has written.
    VerifyStripes(Vec<StripeIndex>),
    /// Decodes and verifies stripes, up to the first one that does not match its hash.
    Decode(Vec<Selection>),
    Correct(Correction),
    /// Copies each block that matches its hash to the clip.
    VerifyBlocks(Vec<Block>),
    HashSymbols {
        selections: Arc<[Selection]>,
        key: SymbolHashKey,
    },
}

/// A block whose source symbols are all present.
#[derive(Debug)]
pub(crate) struct Block {
    /// Its bytes within the stripe.
    pub range: Range<usize>,
    pub hash: Hash,
    /// Its symbols, in the order of their pieces.
    pub selection: Selection,
}
