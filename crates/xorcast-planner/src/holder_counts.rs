//! How many phones of a set hold each piece of a clip.
//!
//! The holder matrices of a cell's clips exceed the processor's cache, and few sharers change between two refreshes.
//! The counts therefore follow those changes, instead of being read from the matrix again.

use xorcast_proto::PieceIndex;

use crate::bits::{self, BitMatrix};
use crate::phones::PhoneSlot;

/// Counting one phone's pieces takes about as long as counting this many rows of the holder matrix.
const ROWS_PER_PHONE: usize = 32;

#[derive(Debug, Default)]
pub struct HolderCounts {
    phones: Vec<u64>,
    /// For each piece, its holders among `phones`.
    pub held_counts: Vec<u32>,
    /// For each piece, those of its holders that have withdrawn it.
    pub withdrawn_counts: Vec<u32>,
}

impl HolderCounts {
    pub fn new(piece_count: usize) -> Self {
        Self { phones: Vec::new(), held_counts: vec![0; piece_count], withdrawn_counts: vec![0; piece_count] }
    }

    pub fn has_phone(&self, phone: PhoneSlot) -> bool {
        phone < self.phones.len() * 64 && bits::contains(&self.phones, phone)
    }

    /// Makes `phones` the counted set. For those phones, `holders` must be the transpose of `held_pieces`.
    pub fn select_phones<'a>(
        &mut self,
        phones: &[u64],
        (holders, held_pieces): (&BitMatrix, &BitMatrix),
        get_withdrawn_pieces: impl Fn(PhoneSlot) -> &'a [PieceIndex],
    ) {
        self.phones.resize(phones.len(), 0);
        let changed = Vec::from_iter(self.phones.iter().zip(phones).map(|(old, new)| old ^ new));
        let is_recounted = bits::count_common(&changed, &changed) as usize * ROWS_PER_PHONE > self.held_counts.len();
        if is_recounted {
            bits::count_rows(holders, phones, &mut self.held_counts);
        }
        for phone in bits::iterate(&changed) {
            let held = if is_recounted { &[] } else { held_pieces.get_row(phone) };
            self.toggle_phone(phone, held, get_withdrawn_pieces(phone));
        }
    }

    /// Adds `phone` to the counted set, or removes it. A removal must have the pieces of the addition.
    pub fn toggle_phone(&mut self, phone: PhoneSlot, held: &[u64], withdrawn: &[PieceIndex]) {
        let change = if self.has_phone(phone) { -1 } else { 1 };
        self.phones[phone / 64] ^= 1 << (phone % 64);
        let add_change = |count: &mut u32| *count = count.wrapping_add_signed(change);
        bits::iterate(held).for_each(|piece| add_change(&mut self.held_counts[piece]));
        withdrawn.iter().for_each(|&piece| add_change(&mut self.withdrawn_counts[usize::from(piece)]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_equal_those_of_the_matrix_after_small_and_large_changes() {
        let (phone_count, piece_count, mut random) = (512, 512, fastrand::Rng::with_seed(1));
        let [mut holders, mut held_pieces] = [(); 2].map(|()| BitMatrix::new(512, bits::count_words(512)));
        for (phone, piece) in (0..5000).map(|_| (random.usize(..phone_count), random.usize(..piece_count))) {
            bits::insert(holders.get_row_mut(piece), phone);
            bits::insert(held_pieces.get_row_mut(phone), piece);
        }
        let list_withdrawn = |row| Vec::from_iter(bits::iterate(row).take(2).map(|piece| piece as PieceIndex));
        let withdrawn = Vec::from_iter(held_pieces.rows().map(list_withdrawn));
        let (mut counts, mut phones) = (HolderCounts::new(piece_count), vec![0; bits::count_words(phone_count)]);
        for change_count in [3, 200, 1, 10, 300, 0, 5] {
            (0..change_count).for_each(|_| phones[random.usize(..phone_count / 64)] ^= 1 << random.usize(..64));
            counts.select_phones(&phones, (&holders, &held_pieces), |phone| &withdrawn[phone]);
            for (piece, row) in holders.rows().enumerate() {
                let withdrawing = bits::iterate(&phones).filter(|&phone| withdrawn[phone].contains(&(piece as _)));
                assert_eq!(counts.held_counts[piece], bits::count_common(row, &phones));
                assert_eq!(counts.withdrawn_counts[piece] as usize, withdrawing.count());
            }
        }
    }
}
