//! Finds XORs between pairs of accepted requests, which the admission model may count on.
//!
//! A piece of the later request is XORed into a transmission for the earlier one, so it needs no airtime itself. The
//! pairs use different pieces, and count only as far as a sender would remain after the tolerated sharer loss. If
//! either request ends early, the other needs no more airtime than both did.

use crate::bits;
use crate::cell::Cell;
use crate::clip::Clip;
use crate::request::{RequestSlot, Stage};
use crate::segments::Part;

/// Limit on the partners that are tested for one request.
const MAX_PARTNER_COUNT: usize = 128;

/// One request's pairable segments, which are most of its work.
struct Candidate<'a> {
    slot: RequestSlot,
    clip: &'a Clip,
    /// Pieces that the request lacks, that a sharer holds and that no pair has taken.
    free_pieces: Vec<u64>,
    /// Pieces that the request needs and that no pair has taken.
    free_count: f64,
    paired_count: f64,
}

/// Returns, for some requests, the share of the pairable segments' remainder that is XORed with other requests' pieces.
pub fn find_paired_shares(cell: &Cell, survival_probability: f64) -> Vec<(RequestSlot, f64)> {
    let mut candidates: Vec<_> = cell.queue.iter().filter_map(|&slot| build_candidate(cell, slot)).collect();
    // Scarce clips have the fewest possible partners, so they choose first.
    candidates.sort_by(|left, right| left.clip.cached_fraction.total_cmp(&right.clip.cached_fraction));
    let sharer_count = cell.phones.count_sharers() as f64;
    for index in 0..candidates.len() {
        let (first, partners) = candidates[index..].split_first_mut().expect("the index is in range");
        if first.free_count < 1.0 {
            continue;
        }
        for second in partners.iter().filter(|second| second.free_count >= 1.0).take(MAX_PARTNER_COUNT) {
            bits::prefetch(first.clip.side_information(second.slot));
            bits::prefetch(second.clip.side_information(first.slot));
        }
        for second in partners.iter_mut().filter(|second| second.free_count >= 1.0).take(MAX_PARTNER_COUNT) {
            if first.free_count < 1.0 {
                break;
            }
            if first.clip.family == second.clip.family {
                continue;
            }
            let Some(first_count) = first.count_held_pieces(second.slot) else { continue };
            let Some(second_count) = second.count_held_pieces(first.slot) else { continue };
            // A sender holds a piece of each. The partner, which holds one of the two, cannot be it.
            let count_holders = |clip: &Clip| (clip.mean_holder_count - 1.0).max(0.0);
            let count_sendable = |own: &Clip, own_count: f64, other: &Clip, other_count: f64| {
                let sender_share = 1.0 - (-other_count * count_holders(other) / sharer_count).exp();
                own_count * (1.0 - (1.0 - survival_probability * sender_share).powf(count_holders(own)))
            };
            let count = count_sendable(first.clip, first_count, second.clip, second_count)
                .min(count_sendable(second.clip, second_count, first.clip, first_count))
                .min(first.free_count.min(second.free_count))
                .floor();
            first.take_pieces(second.slot, count);
            second.take_pieces(first.slot, count);
            let is_first_later =
                cell.requests[first.slot].delivery.deadline > cell.requests[second.slot].delivery.deadline;
            *if is_first_later { &mut first.paired_count } else { &mut second.paired_count } += count;
        }
    }
    let to_share = |candidate: &Candidate| {
        let request = &cell.requests[candidate.slot];
        let remaining_count: f64 =
            request.get_pairable_segments().map(|segment| request.estimate_remaining(segment)).sum();
        (candidate.slot, candidate.paired_count * request.delivery_ratio / remaining_count)
    };
    candidates.iter().map(to_share).collect()
}

fn build_candidate(cell: &Cell, slot: RequestSlot) -> Option<Candidate<'_>> {
    let request = &cell.requests[slot];
    let (clip, segments) = (&cell.clips[request.clip], request.get_pairable_segments());
    // The role groups of the `grouped` scheme leave most pairs without a sender.
    let is_usable =
        request.stage == Stage::Searched && cell.is_on_bus(request) && clip.get_role_group(request.phone).is_none();
    // What the clip's other requesters need as well has to reach them too.
    let free_count = if is_usable && clip.mean_holder_count > 1.0 {
        segments.clone().map(|segment| cell.count_exclusive_pieces(Part { request: slot, segment })).sum()
    } else {
        0.0
    };
    (free_count >= 1.0).then(|| {
        let mut free_pieces = clip.available.clone();
        bits::intersect(&mut free_pieces, &request.unsent);
        for segment in
            (0..segments.end).filter(|&segment| segment < segments.start || request.estimate_remaining(segment) <= 0.0)
        {
            bits::subtract(&mut free_pieces, clip.segments.get_mask(segment));
        }
        Candidate { slot, clip, free_pieces, free_count, paired_count: 0.0 }
    })
}

impl Candidate<'_> {
    /// Returns how many of the free pieces `partner` holds, or `None` if it holds none.
    fn count_held_pieces(&self, partner: RequestSlot) -> Option<f64> {
        let count = bits::count_common(&self.free_pieces, self.clip.side_information(partner));
        (count > 0).then_some(count.into())
    }

    /// Removes `count` of the free pieces that `partner` holds.
    fn take_pieces(&mut self, partner: RequestSlot, count: f64) {
        self.free_count -= count;
        bits::subtract_lowest(&mut self.free_pieces, self.clip.side_information(partner), count as u32);
    }
}
