//! Bitset operations on word slices. Rows of a [`BitMatrix`] and separate sets share them.
//!
//! Every set is a whole number of blocks, so that its loops need no scalar remainder.

use arrayvec::ArrayVec;

/// One cache line, and the widest vector register.
pub const BLOCK_WORDS: usize = 8;
type Block = [u64; BLOCK_WORDS];
const PREFETCHED_ROW_COUNT: usize = 64;

pub fn count_words(bit_count: usize) -> usize {
    bit_count.div_ceil(64).next_multiple_of(BLOCK_WORDS)
}

#[inline]
pub fn contains(words: &[u64], index: usize) -> bool {
    words[index / 64] >> (index % 64) & 1 == 1
}

#[inline]
pub fn insert(words: &mut [u64], index: usize) {
    words[index / 64] |= 1 << (index % 64);
}

#[inline]
pub fn remove(words: &mut [u64], index: usize) {
    words[index / 64] &= !(1 << (index % 64));
}

#[inline]
pub fn intersect(target: &mut [u64], other: &[u64]) {
    update_words(target, other, |word, other| word & other);
}

#[inline(always)]
pub fn unite(target: &mut [u64], other: &[u64]) {
    update_words(target, other, |word, other| word | other);
}

#[inline]
pub fn subtract(target: &mut [u64], other: &[u64]) {
    update_words(target, other, |word, other| word & !other);
}

// The functions that `vectorize` calls have plain loops and are always inlined. The compiler leaves iterator adapters
// outside the function that has the wider instructions, which made the search twice as slow.

#[inline(always)]
fn update_words(target: &mut [u64], other: &[u64], operation: impl Fn(u64, u64) -> u64 + Copy) {
    let (target, other) = (target.as_chunks_mut().0, get_blocks(other));
    for index in 0..target.len().min(other.len()) {
        target[index] = combine_blocks(target[index], other[index], operation);
    }
}

#[inline(always)]
fn get_blocks(words: &[u64]) -> &[Block] {
    debug_assert!(words.len().is_multiple_of(BLOCK_WORDS), "a bitset of {} words has a partial block", words.len());
    words.as_chunks().0
}

#[inline(always)]
fn combine_blocks(mut left: Block, right: Block, operation: impl Fn(u64, u64) -> u64) -> Block {
    for index in 0..BLOCK_WORDS {
        left[index] = operation(left[index], right[index]);
    }
    left
}

/// Returns the length in blocks of the shortest of `sets`.
#[inline(always)]
fn count_blocks<const N: usize>(sets: [&[u64]; N]) -> usize {
    let mut count = usize::MAX;
    for set in &sets {
        count = count.min(get_blocks(set).len());
    }
    count
}

/// Returns the block at `index` of the intersection of `sets`.
#[inline(always)]
fn get_common_block<const N: usize>(sets: [&[u64]; N], index: usize) -> Block {
    let mut common = [u64::MAX; _];
    for set in &sets {
        common = combine_blocks(common, get_blocks(set)[index], |left, right| left & right);
    }
    common
}

#[inline(always)]
fn has_common_bit<const N: usize>(sets: [&[u64]; N]) -> bool {
    let mut union = [0; _];
    for index in 0..count_blocks(sets) {
        union = combine_blocks(union, get_common_block(sets, index), |left, right| left | right);
    }
    find_nonzero_words(union) != 0
}

/// Passes each block of the intersection of `sets` and its index to `visit_block`.
#[inline(always)]
fn count_common_bits<const N: usize>(sets: [&[u64]; N], mut visit_block: impl FnMut(usize, Block)) -> u32 {
    let mut sums = [0; _];
    for index in 0..count_blocks(sets) {
        let block = get_common_block(sets, index);
        visit_block(index, block);
        sums = combine_blocks(sums, block, |sum, word| sum + u64::from(word.count_ones()));
    }
    sums.iter().sum::<u64>() as u32
}

#[inline(always)]
fn store_common_bits<const N: usize>(target: &mut Vec<u64>, sets: [&[u64]; N]) -> u32 {
    target.resize(count_blocks(sets) * BLOCK_WORDS, 0);
    let target = target.as_chunks_mut().0;
    count_common_bits(sets, |index, block| target[index] = block)
}

/// Adds `rows` of `matrix` to `target`, one block at a time, which stays in a register.
#[inline(always)]
fn unite_rows(target: &mut [u64], matrix: &BitMatrix, rows: &[usize]) {
    for (index, block) in target.as_chunks_mut().0.iter_mut().enumerate() {
        let mut union = *block;
        for &row in rows {
            union = combine_blocks(union, get_blocks(matrix.get_row(row))[index], |left, right| left | right);
        }
        *block = union;
    }
}

/// Returns one bit for each word of `block` that is not 0.
#[inline(always)]
fn find_nonzero_words(block: Block) -> u8 {
    let mut mask = 0;
    for (index, word) in block.iter().enumerate() {
        mask |= u8::from(*word != 0) << index;
    }
    mask
}

#[inline(always)]
fn select_indexes<T: Copy>(target: &mut Vec<u64>, values: &[T], is_selected: impl Fn(T) -> bool + Copy) {
    let (chunks, remainder) = values.as_chunks::<64>();
    target.resize(chunks.len() + 1, 0);
    for (word, chunk) in target.iter_mut().zip(chunks) {
        *word = select_bits(chunk, is_selected);
    }
    target[chunks.len()] = select_bits(remainder, is_selected);
}

/// Returns one bit for each of up to 64 `values`.
#[inline(always)]
fn select_bits<T: Copy>(values: &[T], is_selected: impl Fn(T) -> bool) -> u64 {
    let mut mask = 0;
    for (index, value) in values.iter().enumerate() {
        mask |= u64::from(is_selected(*value)) << index;
    }
    mask
}

/// Removes the lowest bit of `word`, and returns its index.
#[inline(always)]
fn pop_bit(word: &mut u64) -> Option<usize> {
    let bit = (*word != 0).then_some(word.trailing_zeros() as usize)?;
    *word &= *word - 1;
    Some(bit)
}

#[inline]
pub fn is_empty(words: &[u64]) -> bool {
    !has_common_bit([words])
}

/// Starts to load `value` into the processor's cache. A cell's sets have left it between two rounds, and a loop that
/// prefetches those of its next iterations waits for their misses together.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let start = std::ptr::from_ref(value).cast::<i8>();
        let (mut line, end) =
            (start.map_addr(|address| address & !(size_of::<Block>() - 1)), start.addr() + size_of_val(value));
        while line.addr() < end {
            #[expect(unsafe_code, reason = "the standard library has no safe prefetch")]
            // SAFETY: every x86-64 processor has SSE, and the instruction accepts any address.
            unsafe {
                _mm_prefetch::<_MM_HINT_T0>(line);
            }
            line = line.wrapping_add(size_of::<Block>());
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Replaces the contents of `target` with `source`.
#[inline]
pub fn assign(target: &mut Vec<u64>, source: &[u64]) {
    target.clear();
    target.extend_from_slice(source);
}

/// Compiles each function for wider vectors and a population count instruction too, and selects one at run time.
macro_rules! vectorize {
    ($($function:item)*) => {$(
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512vl+avx512dq+avx512bw+avx512vpopcntdq+bmi1+popcnt",
            "x86_64+avx2+bmi1+popcnt",
        ))]
        $function
    )*};
}

vectorize! {
    pub fn intersects(left: &[u64], right: &[u64]) -> bool {
        has_common_bit([left, right])
    }

    pub fn count_common(left: &[u64], right: &[u64]) -> u32 {
        count_common_bits([left, right], |_, _| ())
    }

    /// Like [`count_common`], for the indexes in `mask`.
    pub fn count_common_within(left: &[u64], right: &[u64], mask: &[u64]) -> u32 {
        count_common_bits([left, right, mask], |_, _| ())
    }

    /// Sets each of `counts` to the indexes that its row of `matrix` has in common with `mask`.
    pub fn count_rows(matrix: &BitMatrix, mask: &[u64], counts: &mut [u32]) {
        for (row, count) in counts.iter_mut().enumerate() {
            *count = count_common_bits([matrix.get_row(row), mask], |_, _| ());
        }
    }

    /// Returns those of `rows`, a bit set of the first rows of `matrix`, that intersect `set`.
    pub fn filter_rows(matrix: &BitMatrix, rows: u8, set: &[u64]) -> u8 {
        let (mut untested_rows, mut common_rows) = (u64::from(rows), 0);
        while let Some(row) = pop_bit(&mut untested_rows) {
            common_rows |= u8::from(has_common_bit([matrix.get_row(row), set])) << row;
        }
        common_rows
    }

    /// Returns the indexes of `set` that are in `all`, those that are in `any`, and the size of `any`.
    /// Then intersects `all` with `set`, and adds the indexes of `set` that are in `mask` to `any`.
    pub fn accumulate_set(all: &mut [u64], any: &mut [u64], set: &[u64], mask: &[u64]) -> [u32; 3] {
        let counts = [[&*all, set], [&*any, set], [&*any, &*any]];
        let counts = [
            count_common_bits(counts[0], |_, _| ()),
            count_common_bits(counts[1], |_, _| ()),
            count_common_bits(counts[2], |_, _| ()),
        ];
        update_words(all, set, |word, other| word & other);
        unite(any, set);
        update_words(any, mask, |word, other| word & other);
        counts
    }

    /// Replaces the contents of `target` with the intersection of `sets`, and returns its size.
    pub fn assign_intersection(target: &mut Vec<u64>, sets: &[&[u64]; 4]) -> u32 {
        store_common_bits(target, *sets)
    }

    /// Like [`assign_intersection`], for two sets.
    pub fn assign_common(target: &mut Vec<u64>, left: &[u64], right: &[u64]) -> u32 {
        store_common_bits(target, [left, right])
    }

    /// Replaces the contents of `target` with the indexes of the `values` in `start..end`. Its last block can be partial.
    pub fn assign_band(target: &mut Vec<u64>, values: &[f32], start: f32, end: f32) {
        select_indexes(target, values, |value| (value >= start) & (value < end));
    }

    /// Like [`assign_band`], with the indexes of the `words` that intersect `mask`.
    pub fn assign_intersecting_words(target: &mut Vec<u64>, words: &[u64], mask: u64) {
        select_indexes(target, words, |word| word & mask != 0);
    }

    /// Returns the highest index that is in both sets.
    pub fn find_last_common(left: &[u64], right: &[u64]) -> Option<usize> {
        for block_index in (0..count_blocks([left, right])).rev() {
            let block = get_common_block([left, right], block_index);
            if let Some(word_index) = find_nonzero_words(block).checked_ilog2() {
                let bit = block[word_index as usize].ilog2() as usize;
                return Some((block_index * BLOCK_WORDS + word_index as usize) * 64 + bit);
            }
        }
        None
    }

    /// Removes from `target` the `count` lowest of its indexes that are also in `other`.
    pub fn subtract_lowest(target: &mut [u64], other: &[u64], count: u32) {
        let mut count = count;
        for index in 0..target.len().min(other.len()) {
            let mut common = target[index] & other[index];
            if common.count_ones() >= count {
                for _ in 0..count {
                    target[index] ^= pop_bit(&mut common).map_or(0, |bit| 1 << bit);
                }
                return;
            }
            target[index] ^= common;
            count -= common.count_ones();
        }
    }

    /// Replaces the contents of `target` with the union of the rows of `matrix` whose indexes are in `rows`.
    pub fn assign_row_union(target: &mut Vec<u64>, matrix: &BitMatrix, rows: &[u64]) {
        target.clear();
        target.resize(matrix.row_words, 0);
        // Each row is a cache miss. A batch of them is prefetched before the first one is read.
        let mut batch = ArrayVec::<usize, PREFETCHED_ROW_COUNT>::new();
        // `rows` is sparse, so a branch for each word would be mispredicted often.
        for (chunk_index, words) in rows.chunks(64).enumerate() {
            let mut nonzero_words = 0;
            for (block_index, block) in get_blocks(words).iter().enumerate() {
                nonzero_words |= u64::from(find_nonzero_words(*block)) << (block_index * BLOCK_WORDS);
            }
            while let Some(word_index) = pop_bit(&mut nonzero_words) {
                let mut word = words[word_index];
                while let Some(bit) = pop_bit(&mut word) {
                    let row = (chunk_index * 64 + word_index) * 64 + bit;
                    prefetch(matrix.get_row(row));
                    batch.push(row);
                    if batch.is_full() {
                        unite_rows(target, matrix, &batch);
                        batch.clear();
                    }
                }
            }
        }
        unite_rows(target, matrix, &batch);
    }
}

/// Returns the set of all indexes below `bit_count`.
pub fn create_full(bit_count: usize) -> Vec<u64> {
    let get_word = |index: usize| u64::MAX.unbounded_shr((64 * (index + 1)).saturating_sub(bit_count) as u32);
    (0..count_words(bit_count)).map(get_word).collect()
}

/// Iterates over the set's indexes in ascending order.
#[inline]
pub fn iterate(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(word_index, &word)| iterate_word(word_index, word))
}

/// Iterates over the set's indexes, starting at word `start` and wrapping around.
#[inline]
pub fn iterate_from(words: &[u64], start: usize) -> impl Iterator<Item = usize> {
    (start..words.len()).chain(0..start).flat_map(|word_index| iterate_word(word_index, words[word_index]))
}

#[inline]
fn iterate_word(word_index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || Some(word_index * 64 + pop_bit(&mut word)?))
}

/// Rows of equal length in one allocation. Each starts at a cache line.
#[derive(Debug, Default)]
pub struct BitMatrix {
    words: Vec<u64>,
    /// The index in `words` of the first row.
    start: usize,
    row_count: usize,
    row_words: usize,
}

impl BitMatrix {
    pub fn new(row_count: usize, row_words: usize) -> Self {
        let mut words = vec![0; row_count * row_words + BLOCK_WORDS];
        let start = words.as_ptr().align_offset(size_of::<Block>()) % BLOCK_WORDS;
        words.truncate(start + row_count * row_words);
        Self { words, start, row_count, row_words }
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> &[u64] {
        &self.words[self.start + index * self.row_words..][..self.row_words]
    }

    #[inline]
    pub fn get_row_mut(&mut self, index: usize) -> &mut [u64] {
        &mut self.words[self.start + index * self.row_words..][..self.row_words]
    }

    pub fn rows(&self) -> impl Iterator<Item = &[u64]> {
        self.words[self.start..].chunks_exact(self.row_words)
    }

    pub fn rows_mut(&mut self) -> impl Iterator<Item = &mut [u64]> {
        self.words[self.start..].chunks_exact_mut(self.row_words)
    }

    /// Appends empty rows until there are at least `row_count`.
    pub fn reserve_rows(&mut self, row_count: usize) {
        if row_count > self.row_count {
            self.reallocate_rows(row_count.max(2 * self.row_count), self.row_words);
        }
    }

    /// Lengthens every row to `row_words`.
    pub fn widen_rows(&mut self, row_words: usize) {
        if row_words > self.row_words {
            self.reallocate_rows(self.row_count, row_words);
        }
    }

    fn reallocate_rows(&mut self, row_count: usize, row_words: usize) {
        let mut larger = Self::new(row_count, row_words);
        larger.rows_mut().zip(self.rows()).for_each(|(target, source)| unite(target, source));
        *self = larger;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// More than 64 words, which is one chunk of [`assign_row_union`].
    const BIT_COUNT: usize = 5000;

    fn create_set(indexes: impl IntoIterator<Item = usize>) -> Vec<u64> {
        let mut words = vec![0; count_words(BIT_COUNT)];
        indexes.into_iter().for_each(|index| insert(&mut words, index));
        words
    }

    fn create_multiples(factor: usize) -> Vec<u64> {
        create_set((factor..BIT_COUNT).step_by(factor))
    }

    #[test]
    fn intersections_have_the_common_indexes() {
        let ([two, three, seven, eleven], mut target) = ([2, 3, 7, 11].map(create_multiples), Vec::new());
        assert_eq!(assign_intersection(&mut target, &[&two, &three, &seven, &eleven]), 10);
        assert_eq!(target, create_multiples(462));
        assert_eq!(assign_common(&mut target, &seven, &eleven), 64);
        assert_eq!(target, create_multiples(77));
        assert_eq!(count_common_within(&two, &three, &seven), 119);
        assert_eq!(find_last_common(&seven, &eleven), Some(4928));
        assert_eq!(find_last_common(&create_multiples(71), &create_multiples(73)), None);
        assert!(!intersects(&create_multiples(71), &create_multiples(73)));
    }

    #[test]
    fn longer_set_is_compared_within_the_shorter_one() {
        assert_eq!(count_common(&create_multiples(2), &create_full(100)), 49);
        assert!(!intersects(&create_full(100), &create_multiples(600)));
    }

    #[test]
    fn subtract_lowest_removes_only_count_indexes() {
        for count in [0, 1, 10, 11, 500, 5000] {
            let mut target = create_multiples(2);
            subtract_lowest(&mut target, &create_multiples(3), count as u32);
            let expected = (2..BIT_COUNT).step_by(2).filter(|index| index % 6 != 0 || index / 6 > count);
            assert_eq!(target, create_set(expected), "count {count}");
        }
    }

    #[test]
    fn row_union_reads_rows_that_were_set_before_the_matrix_grew() {
        let (mut matrix, mut target) = (BitMatrix::new(BIT_COUNT, BLOCK_WORDS), Vec::new());
        (0..BIT_COUNT).for_each(|row| insert(matrix.get_row_mut(row), row / 10));
        matrix.widen_rows(count_words(BIT_COUNT));
        matrix.reserve_rows(BIT_COUNT + 1);
        assign_row_union(&mut target, &matrix, &create_set([0, 63, 64, 4095, 4100, 4999]));
        assert_eq!(target, create_set([0, 6, 409, 410, 499]));
    }
}
