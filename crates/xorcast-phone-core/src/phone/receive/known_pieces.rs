//! The pieces that the receive path cancels from XOR frames.
//!
//! The frames of several senders interleave, so a piece stays here until its last stripe has arrived. It is then read
//! and verified once for all of its frames.

use xorcast_proto::{Geometry, StripeIndex, Term};

/// 8.6 MB with the default geometry. The slots are allocated on demand.
const MAX_SLOTS: usize = 128;
/// A slot is free after this many lookups of other terms, because the last frames of its transmission are lost.
const MAX_IDLE_LOOKUPS: u64 = 8 * MAX_SLOTS as u64;

pub(super) struct KnownPiece {
    /// The term that `data` holds.
    pub term: Option<Term>,
    pub data: Box<[u8]>,
    /// The lookup from which another term can take the slot.
    reserved_until: u64,
}

#[derive(Default)]
pub(super) struct KnownPieces {
    slots: Vec<KnownPiece>,
    lookup_count: u64,
}

impl KnownPieces {
    /// Returns the slot that holds `term`, or else one to read it into.
    ///
    /// If all slots are reserved, the further terms share the last one. The terms recur in a cycle, in which the least
    /// recently used one is needed next.
    pub fn select_slot(&mut self, term: Term, stripe: StripeIndex, geometry: Geometry) -> &mut KnownPiece {
        self.lookup_count += 1;
        let is_free = |slot: &KnownPiece| slot.term.is_none() || slot.reserved_until <= self.lookup_count;
        let index = self.slots.iter().position(|slot| slot.term == Some(term));
        let index = index.or_else(|| self.slots.iter().position(is_free)).unwrap_or_else(|| {
            if self.slots.len() < MAX_SLOTS {
                let data = vec![0; geometry.piece_bytes() as usize].into();
                self.slots.push(KnownPiece { term: None, data, reserved_until: 0 });
            }
            self.slots.len() - 1
        });
        let is_last_stripe = stripe + 1 >= geometry.stripe_count;
        self.slots[index].reserved_until = self.lookup_count + if is_last_stripe { 0 } else { MAX_IDLE_LOOKUPS };
        &mut self.slots[index]
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{ContentId, VenueParameters};

    use super::*;

    /// Returns the number of reads for `sender_count` interleaved transmissions, of pieces from `first_piece` on.
    fn count_reads(pieces: &mut KnownPieces, first_piece: u16, sender_count: u16, stripe_count: u16) -> usize {
        let geometry = VenueParameters::reference(1).geometry;
        let frames = (0..stripe_count).flat_map(|stripe| (0..sender_count).map(move |sender| (stripe, sender)));
        let is_read = |&(stripe, sender): &(u16, u16)| {
            let term = Term { content: ContentId(1), piece: first_piece + sender };
            pieces.select_slot(term, stripe, geometry).term.replace(term) != Some(term)
        };
        frames.filter(is_read).count()
    }

    #[test]
    fn interleaved_transmissions_read_each_piece_once_and_reuse_their_slots() {
        let mut pieces = KnownPieces::default();
        for round in 0..10 {
            assert_eq!(count_reads(&mut pieces, round * 40, 40, 50), 40);
        }
        assert_eq!(pieces.slots.len(), 40);
    }

    #[test]
    fn only_the_terms_beyond_the_limit_are_read_again() {
        let read_count = count_reads(&mut KnownPieces::default(), 0, MAX_SLOTS as u16 + 1, 50);
        assert!(read_count <= MAX_SLOTS - 1 + 2 * 50, "{read_count} reads");
    }

    #[test]
    fn slots_of_transmissions_with_a_lost_last_frame_are_reused() {
        let mut pieces = KnownPieces::default();
        for round in 0..20 {
            assert_eq!(count_reads(&mut pieces, round * 40, 40, 49), 40);
        }
    }
}
