//! Chooses the originals that an overloaded replica turns down without a test (journal/overload.md).
//!
//! A test loads the clip's holders, and one that fails is followed by that of the low rendition. The price refuses mostly
//! large and unpopular clips, so skipping those first saves CPU time and loses few originals.

use std::collections::VecDeque;

/// A request is ranked among this many of the cell's latest ones.
const SAMPLE_COUNT: usize = 64;

#[derive(Debug, Default)]
pub struct Shedder {
    recent_costs: VecDeque<f64>,
}

impl Shedder {
    /// Records a request for a clip that has `request_share` of all requests. Returns whether it is among the costliest
    /// `shed_share` of the recent ones. One for a clip that the cell `is_delivering` is the cheapest.
    pub fn should_shed(&mut self, piece_count: u32, request_share: f64, is_delivering: bool, shed_share: f64) -> bool {
        let cost = if is_delivering { 0.0 } else { f64::from(piece_count) / request_share.max(f64::EPSILON).sqrt() };
        self.recent_costs.truncate(SAMPLE_COUNT - 1);
        self.recent_costs.push_front(cost);
        let costlier_count = self.recent_costs.iter().filter(|&&other| other > cost).count();
        (costlier_count as f64 + 0.5) < shed_share * self.recent_costs.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shed_requests_are_the_given_share_and_the_least_popular() {
        for (shed_share, expected_ranks) in [(0.0, 8..8), (0.25, 6..8), (0.5, 4..8), (1.0, 0..8)] {
            let mut shedder = Shedder::default();
            let mut is_shed = |rank: &u32| shedder.should_shed(1000, 0.1 / f64::from(rank + 1), *rank == 0, shed_share);
            (0..SAMPLE_COUNT as u32).for_each(|index| _ = is_shed(&(index % 8)));
            assert_eq!(Vec::from_iter((0..8).filter(is_shed)), Vec::from_iter(expected_ranks), "{shed_share}");
        }
    }
}
