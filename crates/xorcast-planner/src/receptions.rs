//! Finds the relays whose frames do not arrive, from the piece sets that their receivers report.
//!
//! A relay can keep its lease while its transmitter is slow or unheard. It is the only source of its pieces, so the
//! requests would wait for it. A failed radio is no relay's fault, so a receiver counts only while it hears some
//! sender, and a round only if the radio has sent a part of it.

use std::time::Duration;

use xorcast_proto::{PieceSet, Timestamp};

use crate::cell::Cell;
use crate::request::RequestSlot;

/// A relay is replaced after its receivers have missed this many of its pieces, and reported none.
const MAX_UNHEARD_COUNT: u32 = 32;
/// A receiver's losses count for this long after it has reported a piece from the bus.
const RECEPTION_LIFETIME: Duration = Duration::from_secs(2);

impl Cell {
    /// Takes the pieces that request `slot` holds. Other phones then fetch those of each relay that has gone unheard.
    pub fn replace_unheard_relays(&mut self, now: Timestamp, slot: RequestSlot, held: &PieceSet) {
        let request = &mut self.requests[slot];
        let (clip, mut transmissions) =
            (&mut self.clips[request.clip], std::mem::take(&mut request.loss.receptions.transmissions));
        // A complete segment ignores further pieces.
        transmissions.retain(|&(piece, _)| {
            held.contains(piece) || request.segments[clip.segments.get_segment(piece)].reported_deficit > 0
        });
        if transmissions.iter().any(|&(piece, _)| held.contains(piece)) {
            request.loss.receptions.heard_at = now;
        } else if now - request.loss.receptions.heard_at > RECEPTION_LIFETIME {
            return;
        }
        transmissions.retain(|&(_, sender)| clip.has_fetched_pieces(sender));
        // The heard pieces come last, so that they clear the losses of the same report.
        transmissions.sort_by_key(|&(piece, _)| held.contains(piece));
        transmissions.iter().for_each(|&(piece, sender)| self.phones.record_reception(sender, held.contains(piece)));
        for (_, sender) in transmissions {
            if self.phones.take_unheard_count(sender, MAX_UNHEARD_COUNT) {
                self.phones.start_relay_backoff(now, sender);
                clip.remove_fetched_pieces(sender);
            }
        }
    }
}
