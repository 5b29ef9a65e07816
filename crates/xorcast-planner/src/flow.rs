//! Estimates how far the requesters of one clip share their plain transmissions.
//!
//! A piece that all of them lack serves all. Those run out soon if there are many requesters with large caches, and
//! each further transmission then serves only some.

use xorcast_admission::Demand;

use crate::bits;
use crate::clip::{Clip, MANY_REQUESTERS};
use crate::request::Request;

/// The slowest of `n` receivers needs about `LOSS_SPREAD * ln(n)` times their mean losses in addition.
const LOSS_SPREAD: f64 = 0.15;

/// A deadline-ordered prefix of the requests for one segment of one clip.
pub struct Flow {
    available: Vec<u64>,
    lacked_by_all: Vec<u64>,
    lacked_by_any: Vec<u64>,
    /// Pieces that the bus carries for the prefix.
    piece_count: f64,
    request_count: usize,
}

impl Flow {
    pub fn new(clip: &Clip, segment: usize) -> Self {
        let mut available = clip.available.clone();
        bits::intersect(&mut available, clip.segments.get_mask(segment));
        Self {
            lacked_by_all: available.clone(),
            lacked_by_any: vec![0; available.len()],
            available,
            piece_count: 0.0,
            request_count: 0,
        }
    }

    /// Sets `demand.overlap_count`.
    pub fn append_request(&mut self, request: &Request, demand: &mut Demand, cell_loss: f64) {
        let count_common = |left, right| f64::from(bits::count_common(left, right));
        let universal_count = count_common(&self.lacked_by_all, &request.unsent);
        let useful_count = count_common(&self.lacked_by_any, &request.unsent);
        let candidate_count = count_common(&self.lacked_by_any, &self.lacked_by_any);
        // Pieces from the origin serve all. Beyond those and the universal ones, any candidate may be sent.
        let other_count = (self.piece_count - demand.shortfall - universal_count).max(0.0);
        let sent_share = (other_count / (candidate_count - universal_count).max(1.0)).min(1.0);
        // Without surplus pieces, each receiver needs its own losses repeated.
        let segment = &request.segments[demand.segment];
        // A repeat serves all that have lost the piece, so the `n`th receiver adds about `1 / (n * ln(1 / loss))` of
        // them. Twice that allows for losses that are reported at different times.
        let loss = 1.0 - demand.delivery_ratio;
        let repeated_share = loss.min(2.0 / ((self.request_count + 1) as f64 * loss.recip().ln()));
        let common_ratio =
            if demand.is_supply_short && segment.are_losses_repeated { 1.0 - repeated_share } else { 1.0 };
        demand.overlap_count =
            (universal_count + sent_share * (useful_count - universal_count)) * common_ratio + demand.shortfall;

        self.request_count += 1;
        // The origin's reserve covers the excess losses of a few receivers.
        if self.request_count >= MANY_REQUESTERS {
            let spread_count = demand.bus_piece_count * cell_loss * LOSS_SPREAD / self.request_count as f64;
            demand.overlap_count = demand.overlap_count.min(demand.bus_piece_count - spread_count);
        }

        self.piece_count += (demand.bus_piece_count - demand.overlap_count.min(self.piece_count)).max(0.0);
        bits::intersect(&mut self.lacked_by_all, &request.unsent);
        bits::unite(&mut self.lacked_by_any, &request.unsent);
        bits::intersect(&mut self.lacked_by_any, &self.available);
    }
}
