//! Bitset operations on word slices. Rows of a [`BitMatrix`] and separate sets share them.

pub fn count_words(bit_count: usize) -> usize {
    bit_count.div_ceil(64)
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
    target.iter_mut().zip(other).for_each(|(word, other)| *word &= other);
}

#[inline]
pub fn unite(target: &mut [u64], other: &[u64]) {
    target.iter_mut().zip(other).for_each(|(word, other)| *word |= other);
}

#[inline]
pub fn subtract(target: &mut [u64], other: &[u64]) {
    target.iter_mut().zip(other).for_each(|(word, other)| *word &= !other);
}

/// Like [`subtract`] for each of `others`, in one pass. No slice of `others` may be shorter than `target`.
#[inline]
pub fn subtract_all<const N: usize>(target: &mut [u64], others: [&[u64]; N]) {
    let others = others.map(|other| &other[..target.len()]);
    for (index, word) in target.iter_mut().enumerate() {
        *word &= !others.iter().fold(0, |union, other| union | other[index]);
    }
}

#[inline]
pub fn is_empty(words: &[u64]) -> bool {
    words.iter().fold(0, |union, word| union | word) == 0
}

#[inline]
pub fn intersects(left: &[u64], right: &[u64]) -> bool {
    left.iter().zip(right).fold(0, |union, (left, right)| union | (left & right)) != 0
}

#[inline]
pub fn count_common(left: &[u64], right: &[u64]) -> u32 {
    left.iter().zip(right).map(|(left, right)| (left & right).count_ones()).sum()
}

/// Like [`count_common`], for the indexes in `mask`.
#[inline]
pub fn count_common_within(left: &[u64], right: &[u64], mask: &[u64]) -> u32 {
    left.iter().zip(right).zip(mask).map(|((left, right), mask)| (left & right & mask).count_ones()).sum()
}

/// Replaces the contents of `target` with `source`.
#[inline]
pub fn assign(target: &mut Vec<u64>, source: &[u64]) {
    target.clear();
    target.extend_from_slice(source);
}

/// Replaces the contents of `target` with the intersection of `sets`, in one pass. None may be shorter than the first.
#[inline]
pub fn assign_intersection<const N: usize>(target: &mut Vec<u64>, sets: [&[u64]; N]) {
    target.resize(sets[0].len(), 0);
    let target = target.as_mut_slice();
    let sets = sets.map(|set| &set[..target.len()]);
    for index in 0..target.len() {
        target[index] = sets.iter().fold(u64::MAX, |common, set| common & set[index]);
    }
}

/// Returns the set of all indexes below `bit_count`.
pub fn create_full(bit_count: usize) -> Vec<u64> {
    let mut words = vec![u64::MAX; count_words(bit_count)];
    (bit_count..words.len() * 64).for_each(|index| remove(&mut words, index));
    words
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
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(word_index * 64 + bit)
    })
}

/// Rows of equal length in one allocation.
#[derive(Debug, Default)]
pub struct BitMatrix {
    words: Vec<u64>,
    row_words: usize,
}

impl BitMatrix {
    pub fn new(row_count: usize, row_words: usize) -> Self {
        Self { words: vec![0; row_count * row_words], row_words }
    }

    #[inline]
    pub fn row(&self, index: usize) -> &[u64] {
        &self.words[index * self.row_words..][..self.row_words]
    }

    #[inline]
    pub fn row_mut(&mut self, index: usize) -> &mut [u64] {
        &mut self.words[index * self.row_words..][..self.row_words]
    }

    pub fn rows(&self) -> impl Iterator<Item = &[u64]> {
        self.words.chunks_exact(self.row_words)
    }

    pub fn rows_mut(&mut self) -> impl Iterator<Item = &mut [u64]> {
        self.words.chunks_exact_mut(self.row_words)
    }

    /// Appends empty rows until there are at least `row_count`.
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.words.resize(self.words.len().max(row_count * self.row_words), 0);
    }

    /// Lengthens every row to `row_words`.
    pub fn widen_rows(&mut self, row_words: usize) {
        if row_words > self.row_words {
            let mut wider = Self::new(self.words.len() / self.row_words, row_words);
            wider.rows_mut().zip(self.rows()).for_each(|(target, source)| unite(target, source));
            *self = wider;
        }
    }
}
