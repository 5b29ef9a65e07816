//! Keyed hashing and permutations. Stored placements depend on every bit of these functions.

/// Indexes that [`Permutation::permute_indexes`] processes at once.
pub(crate) const LANE_COUNT: usize = 16;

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
    row_count: u16,
}

impl Permutation {
    pub(crate) const MAX_LENGTH: u32 = 1 << u16::BITS;

    /// `length` must be in `1..=MAX_LENGTH`.
    pub(crate) fn new(length: u32) -> Self {
        let column_bits = length.ilog2() / 2;
        Self { length, column_bits, row_count: length.div_ceil(1 << column_bits) as u16 }
    }

    /// Returns the image of `index`, which must be below `length`.
    pub(crate) fn permute_index(self, key: u64, index: u16) -> u16 {
        self.finish_cycle_walk(key, self.permute_grid([key], [index])[0])
    }

    /// Returns [`Self::permute_index`] of each lane.
    #[inline]
    pub(crate) fn permute_indexes(self, keys: [u64; LANE_COUNT], indexes: [u16; LANE_COUNT]) -> [u16; LANE_COUNT] {
        let mut images = self.permute_grid(keys, indexes);
        if u32::from(images.into_iter().fold(0, u16::max)) >= self.length {
            images = std::array::from_fn(|lane| self.finish_cycle_walk(keys[lane], images[lane]));
        }
        images
    }

    fn finish_cycle_walk(self, key: u64, mut image: u16) -> u16 {
        while u32::from(image) >= self.length {
            [image] = self.permute_grid([key], [image]);
        }
        image
    }

    /// Uses only 16-bit operations, which the compiler vectorizes with SSE2 or NEON.
    #[inline(always)]
    fn permute_grid<const N: usize>(self, keys: [u64; N], mut indexes: [u16; N]) -> [u16; N] {
        let hash_below = |value: u16, bound: u16| {
            let product = value.wrapping_mul(0x88b5);
            ((u32::from((product ^ product >> 7).wrapping_mul(0xdb2d)) * u32::from(bound)) >> 16) as u16
        };
        let column_count = 1_u16 << self.column_bits;
        let mut rows = indexes.map(|index| index >> self.column_bits);
        let mut columns = indexes.map(|index| index & (column_count - 1));
        for key_shift in [0, 32] {
            let row_keys = keys.map(|key| (key >> key_shift) as u16);
            let column_keys = keys.map(|key| (key >> (key_shift + 16)) as u16);
            for lane in 0..N {
                let row = rows[lane].wrapping_add(hash_below(row_keys[lane] ^ columns[lane], self.row_count));
                rows[lane] = row.min(row.wrapping_sub(self.row_count));
                columns[lane] ^= hash_below(column_keys[lane] ^ rows[lane], column_count);
            }
        }
        for lane in 0..N {
            indexes[lane] = rows[lane] << self.column_bits | columns[lane];
        }
        indexes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_gives_a_bijection() {
        for length in (1..70).chain([1000, 2800, 65_536]) {
            let key = derive_key(7, length.into());
            let mut images: Vec<_> = (0..length)
                .map(|index| Permutation::new(length).permute_index(key, index as u16))
                .map(u32::from)
                .collect();
            images.sort_unstable();
            assert!(images.into_iter().eq(0..length), "length {length}");
        }
    }
}
