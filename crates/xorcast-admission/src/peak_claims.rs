//! The outage reserve that the venue's recent requests have asked for, whether or not they were accepted.
//!
//! The reserve is `tolerated_cell_outages` times the highest peak that a cell may book, and all cells share it. One
//! request for the origin always fits before that product does. Without claims, such requests would take every part of
//! the reserve that is briefly unused, until no bus could accept anything (journal/outage-reserve.md).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Stored reports depend on it.
const CLASSES_PER_DOUBLING: f64 = 12.0;
/// About the time for which a request occupies the origin. A reserve that `tolerated_cell_outages` requests need within
/// this time serves as many as it keeps from the origin.
const MEMORY_S: u64 = 15;

/// The rate that a cell with one more request would need from the origin after losing its radio, rounded up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PeakClaim(u8);

impl PeakClaim {
    /// Returns `None` for a `piece_rate` of at most one piece per second.
    pub fn new(piece_rate: f64) -> Option<Self> {
        (piece_rate > 1.0).then(|| Self((CLASSES_PER_DOUBLING * piece_rate.log2()).ceil() as u8))
    }

    fn get_piece_rate(self) -> f64 {
        (f64::from(self.0) / CLASSES_PER_DOUBLING).exp2()
    }
}

/// For each recent second, how many cells have had each claim as their highest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PeakClaims(BTreeMap<u64, BTreeMap<PeakClaim, u32>>);

impl PeakClaims {
    pub(crate) fn record_claim(&mut self, second: u64, claim: PeakClaim) {
        self.0.retain(|other, _| other.abs_diff(second) <= 2 * MEMORY_S);
        let count = self.0.entry(second).or_default().entry(claim).or_default();
        *count = count.saturating_add(1);
    }

    /// Returns the pieces per second that at least `claim_count` claims before `second` have reached, or 0.
    pub(crate) fn find_claimed_rate(&self, second: u64, claim_count: u32) -> f64 {
        let recent = self.0.range(second.saturating_sub(MEMORY_S)..=second).map(|(_, counts)| counts);
        let mut counts = [0_u32; 256];
        for (claim, &count) in recent.flatten() {
            counts[usize::from(claim.0)] = counts[usize::from(claim.0)].saturating_add(count);
        }
        let mut total_count = 0;
        let is_reached = |&class: &u8| {
            total_count += u64::from(counts[usize::from(class)]);
            total_count >= u64::from(claim_count.max(1))
        };
        (0..=u8::MAX).rev().find(is_reached).map_or(0.0, |class| PeakClaim(class).get_piece_rate())
    }
}
