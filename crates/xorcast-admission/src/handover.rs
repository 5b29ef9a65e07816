//! The origin's reserve for requesters who move, because a cell cannot refuse a handover.
//!
//! A mover needs the origin for the part of its clip that the new cell's sharers lack. Each requester moves with the
//! same probability, to a cell chosen at random.

use serde::{Deserialize, Serialize};

use crate::OriginNeed;

/// The reserve covers at most this many movers in each sparse cell, because a crowd brings its own sharers.
const MAX_MOVERS_PER_SPARSE_CELL: f32 = 8.0;
/// Standard deviations by which a reserve exceeds the movers' mean need.
const DEVIATION_COUNT: f32 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandoverEnvelope {
    pub cell_count: u32,
    /// Probability that a requester moves before its deadline.
    pub moving_share: f32,
}

impl HandoverEnvelope {
    /// Returns the share of the cap that moves to sparse cells may need.
    /// `cells` holds each cell's [`crate::CellLoad::supply_share`] and need.
    pub(crate) fn estimate_reserve(&self, cells: &[(f32, OriginNeed)]) -> f32 {
        let probability = self.moving_share / self.cell_count as f32;
        let (mut max_mover_count, mut mover_count, mut mean, mut variance) = (0.0, 0.0, 0.0, 0.0_f32);
        for &(new_supply, _) in cells.iter().filter(|(supply, _)| *supply < 1.0) {
            max_mover_count += MAX_MOVERS_PER_SPARSE_CELL * (1.0 - new_supply);
            for (old_supply, source) in cells.iter().filter(|(supply, _)| *supply > new_supply) {
                let lost_share = 1.0 - new_supply / old_supply;
                mover_count += probability * lost_share * source.bus_request_count;
                mean += probability * lost_share * source.unicast_share;
                variance += probability * lost_share * lost_share * source.unicast_square_sum;
            }
        }
        let covered_share = if mover_count > max_mover_count { max_mover_count / mover_count } else { 1.0 };
        mean * covered_share + DEVIATION_COUNT * (variance * covered_share).sqrt()
    }
}
