//! A set of the cap's shares.

use std::ops::{BitAnd, BitOr, Not};

use serde::{Deserialize, Serialize};

/// The cap is divided into this many equal shares.
pub const SHARE_COUNT: usize = u64::BITS as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct ShareSet(u64);

impl ShareSet {
    pub fn contains(self, share: usize) -> bool {
        self.0 & (1 << share) != 0
    }

    pub fn insert(&mut self, share: usize) {
        self.0 |= 1 << share;
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..SHARE_COUNT).filter(move |&share| self.contains(share))
    }
}

impl FromIterator<usize> for ShareSet {
    fn from_iter<I: IntoIterator<Item = usize>>(shares: I) -> Self {
        Self(shares.into_iter().fold(0, |bits, share| bits | 1 << share))
    }
}

impl BitAnd for ShareSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ShareSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for ShareSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
