//! Origin pieces that sharers have fetched for an earlier planner, and that would otherwise be fetched again.

use xorcast_proto::{ContentId, GrantSerial, PhoneId, PieceIndex, PieceSet, Timestamp};

use crate::admission::HANDOVER_TIME;
use crate::bits;
use crate::cell::Cell;
use crate::planner::MAX_OPEN_REQUESTS;
use crate::relays::RelayBuffers;

#[derive(Debug)]
pub struct PieceReport {
    pub received_at: Timestamp,
    pub phone: PhoneId,
    pub content: ContentId,
    pub pieces: PieceSet,
}

#[derive(Debug, Default)]
pub struct InheritedPieces {
    reports: Vec<PieceReport>,
}

impl InheritedPieces {
    /// A report waits for a requester of its clip to resume.
    pub fn insert_report(&mut self, report: PieceReport) {
        self.reports.retain(|other| report.received_at - other.received_at < HANDOVER_TIME);
        self.reports.extend((self.reports.len() < MAX_OPEN_REQUESTS).then_some(report));
    }

    /// Makes each reporting phone the source of its pieces that no other sharer holds. `cell` must be up to date.
    pub fn apply_reports(&mut self, now: Timestamp, cell: &mut Cell, relays: &mut RelayBuffers) {
        self.reports.retain(|report| now - report.received_at < HANDOVER_TIME && !report.try_apply(cell, relays));
    }
}

impl PieceReport {
    /// Returns false while the phone has no lease, or the clip has no incomplete request.
    fn try_apply(&self, cell: &mut Cell, relays: &mut RelayBuffers) -> bool {
        let phone = cell.phones.find_slot(self.phone).filter(|&slot| cell.phones.can_relay(slot));
        let clip = cell.clips.iter_mut().find(|(_, clip)| clip.content == self.content && clip.is_loaded());
        let Some((phone, (clip_slot, clip))) = phone.zip(clip) else { return false };
        let words: Vec<_> = self.pieces.iterate_words().collect();
        let pieces = bits::iterate(&words).take_while(|&piece| piece < clip.bus_piece_count);
        let pieces: Vec<_> = pieces.map(|piece| piece as PieceIndex).collect();
        let is_unavailable = |piece: &PieceIndex| !bits::contains(&clip.available, (*piece).into());
        let unavailable: Vec<_> = pieces.iter().copied().filter(is_unavailable).collect();
        clip.insert_fetched_pieces(phone, &unavailable, true);
        if !unavailable.is_empty() && clip.requesters.iter().all(|&slot| cell.requests[slot].phone != phone) {
            let request = cell.requests[clip.requesters[0]].id;
            relays.insert_pieces(GrantSerial(0), phone, clip_slot, request, pieces);
        }
        true
    }
}
