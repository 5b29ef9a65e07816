//! A bitmap of piece indexes.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::PieceIndex;

/// A set of one clip version's pieces. Bit `i % 8` of byte `i / 8` stands for piece `i`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct PieceSet(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>);

impl PieceSet {
    pub fn insert(&mut self, piece: PieceIndex) {
        let byte_index = usize::from(piece / 8);
        if byte_index >= self.0.len() {
            self.0.resize(byte_index + 1, 0);
        }
        self.0[byte_index] |= 1 << (piece % 8);
    }

    /// Iterates over the bitmap in 64-bit words.
    pub fn iterate_words(&self) -> impl Iterator<Item = u64> {
        self.0.chunks(8).map(|bytes| bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)))
    }

    pub fn count_pieces(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }

    pub fn contains(&self, piece: PieceIndex) -> bool {
        self.0.get(usize::from(piece / 8)).is_some_and(|byte| byte >> (piece % 8) & 1 == 1)
    }
}

impl FromIterator<PieceIndex> for PieceSet {
    fn from_iter<I: IntoIterator<Item = PieceIndex>>(pieces: I) -> Self {
        let mut set = Self::default();
        pieces.into_iter().for_each(|piece| set.insert(piece));
        set
    }
}
