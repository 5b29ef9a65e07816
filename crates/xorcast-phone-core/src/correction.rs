//! The job that decodes a stripe although some of its symbols are wrong, without the origin's hashes.
//!
//! Colluding senders can make error location name honest ones. A symbol therefore counts as wrong only if it differs
//! from the encoding of a stripe that has matched its hash.

use rustc_hash::FxHashMap;
use xorcast_coding::{Coder, ErrorLocator, FingerprintKey};
use xorcast_proto::{Manifest, PieceIndex};

use crate::symbol_store::Selection;
use crate::withholding::Conflicts;

pub(crate) struct Correction {
    /// Includes withheld symbols, so a piece can occur more than once.
    pub selection: Selection,
    /// The subsets in which to locate errors, in turn: ascending indexes into `selection`, of distinct pieces.
    pub subsets: Vec<Vec<usize>>,
    pub key: FingerprintKey,
}

impl Correction {
    /// Decodes the stripe into `output`. Returns the indexes of `k` of the `symbols` with which it matches its hash.
    pub fn decode_stripe(
        &self,
        coder: &mut Coder,
        manifest: &Manifest,
        symbols: &[(PieceIndex, &[u8])],
        output: &mut [u8],
    ) -> Option<Vec<usize>> {
        let locator = ErrorLocator::new(manifest, &self.key, symbols.iter().copied());
        self.subsets.iter().find_map(|subset| {
            let errors = locator.locate_errors(subset)?;
            let others = subset.iter().copied().filter(|index| errors.binary_search(index).is_err());
            let indexes: Vec<_> = others.take(manifest.source_piece_count as usize).collect();
            let used_symbols = indexes.iter().map(|&index| symbols[index]);
            coder.decode_stripe(manifest, self.selection.stripe, used_symbols, output).is_ok().then_some(indexes)
        })
    }

    fn group_unverified_indexes(&self) -> FxHashMap<PieceIndex, Vec<usize>> {
        let entries = &self.selection.entries;
        let mut indexes_by_piece: FxHashMap<PieceIndex, Vec<usize>> = FxHashMap::default();
        for (index, (_, entry)) in entries.iter().enumerate().filter(|(_, (_, entry))| entry.needs_verification()) {
            indexes_by_piece.entry(entry.piece).or_default().push(index);
        }
        indexes_by_piece
    }

    /// Compares the unverified `symbols` that different senders have sent for the same piece.
    pub fn compare_copies(&self, symbols: &[(PieceIndex, &[u8])]) -> Conflicts {
        let (mut conflicts, get_sender) = (Conflicts::new(), |index: usize| self.selection.entries[index].1.sender);
        for indexes in self.group_unverified_indexes().values() {
            for &first in indexes {
                for &second in indexes.iter().filter(|&&second| get_sender(first) < get_sender(second)) {
                    *conflicts.entry([first, second].map(get_sender)).or_default() |= symbols[first] != symbols[second];
                }
            }
        }
        conflicts
    }

    /// Returns the unverified entries whose `symbols` differ from the encoding of the verified `stripe_bytes`.
    pub fn select_wrong_entries(
        &self,
        coder: &mut Coder,
        manifest: &Manifest,
        symbols: &[(PieceIndex, &[u8])],
        stripe_bytes: &[u8],
    ) -> Selection {
        let Selection { stripe, entries } = &self.selection;
        let indexes_by_piece = self.group_unverified_indexes();
        let piece_end = indexes_by_piece.keys().max().map_or(0, |&piece| u32::from(piece) + 1);
        let mut wrong_entries = Vec::new();
        // Encoding `k` pieces at a time bounds the heap.
        for start in (0..piece_end).step_by(manifest.source_piece_count as usize) {
            let pieces = start..piece_end.min(start + manifest.source_piece_count);
            coder.encode_stripe(manifest, stripe_bytes, pieces, |piece, expected| {
                let indexes = indexes_by_piece.get(&piece).into_iter().flatten();
                wrong_entries
                    .extend(indexes.filter(|&&index| symbols[index].1 != expected).map(|&index| entries[index]));
            });
        }
        Selection { stripe: *stripe, entries: wrong_entries }
    }
}
