//! Keyed hashing and permutations. Stored placements depend on every bit of these functions.

/// Derives a key from `key` and `value` with the SplitMix64 finalizer.
#[inline]
pub(crate) fn derive_key(key: u64, value: u64) -> u64 {
    let mut state = key.wrapping_add(value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    state = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ state >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ state >> 31
}

/// The keyed permutations of `0..length`.
///
/// A four-round Feistel network permutes a grid with a power-of-two width. The grid exceeds `length` by less than
/// one row, so cycle walking is rare.
#[derive(Clone, Copy)]
pub(crate) struct Permutation {
    length: u32,
    column_bits: u32,
    row_count: u32,
}

impl Permutation {
    /// `length` must be positive.
    pub(crate) fn new(length: u32) -> Self {
        let column_bits = length.ilog2() / 2;
        Self { length, column_bits, row_count: length.div_ceil(1 << column_bits) }
    }

    /// Returns the image of `index`, which must be below `length`.
    #[inline]
    pub(crate) fn permute_index(self, key: u64, mut index: u32) -> u32 {
        let column_mask = (1 << self.column_bits) - 1;
        let hash_half = |round: u32, half: u32| {
            let product = (key.rotate_left(16 * round) ^ u64::from(half)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (product ^ product >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
        };
        loop {
            let (mut row, mut column) = (index >> self.column_bits, index & column_mask);
            for round in [0, 2] {
                row += ((hash_half(round, column) * u64::from(self.row_count)) >> 32) as u32;
                row = row.min(row.wrapping_sub(self.row_count));
                column ^= hash_half(round + 1, row) as u32 & column_mask;
            }
            index = row << self.column_bits | column;
            if index < self.length {
                return index;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_gives_a_bijection() {
        for length in (1..70).chain([1000, 2800, 65_536]) {
            let key = derive_key(7, length.into());
            let mut images: Vec<_> =
                (0..length).map(|index| Permutation::new(length).permute_index(key, index)).collect();
            images.sort_unstable();
            assert!(images.into_iter().eq(0..length), "length {length}");
        }
    }
}
