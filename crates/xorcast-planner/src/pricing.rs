//! Keeps the end of a cell's window for requests that cost little airtime, and for low renditions.
//!
//! No request joins a bus that already overflows, however little it costs. journal/pricing.md gives what each constant
//! gains.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_admission::{CellState, Demand, RateMeter};
use xorcast_proto::{Rendition, Timestamp};

use crate::RequestSpec;
use crate::cell::Cell;
use crate::request::RequestSlot;

const HISTORY_LENGTH: usize = 128;
/// Requests up to this quantile of cost may fill the whole window. It falls as the reserve grows with overload.
const FREE_QUANTILE: f64 = 0.6;
/// So may, increasingly, those that cost less than this many transmissions per piece, whatever their quantile.
const NEGLIGIBLE_COST: f64 = 0.03;
/// Reserved share of the window for each share of the pieces that rides on found XORs.
const RIDING_RESERVE: f64 = 1.4;
/// The reserve grows by the work that is refused in this time.
const OVERLOAD_RESERVE_S: f64 = 2.5;
/// Limit on the reserve, so that the bus stays busy.
const MAX_RESERVED_SHARE: f64 = 0.6;
/// Time constant of the rate of refused work.
const REFUSAL_MEMORY_S: f64 = 20.0;
/// The reserve shrinks to 0 over at most this time before the forecast end of the burst.
const RELEASE_TIME_S: f64 = 25.0;
/// The share of the work that will still be refused which is counted on to fill a released reserve.
const FILLING_SHARE: f64 = 0.5;
/// Time constant of the rate at which requests with a low rendition arrive.
const LOW_RATE_MEMORY_S: f64 = 3.0;
/// The part of the bus's reserve that the origin keeps too, for requests without and with a need of it.
const ORIGIN_RESERVE_FACTORS: [f64; 2] = [0.4, 0.6];

#[derive(Debug)]
pub struct Pricing {
    recent_costs: VecDeque<f64>,
    /// In windows of the bus.
    refused_work: RateMeter,
    /// The pieces that requests would need in their low renditions.
    low_pieces: RateMeter,
    burst_ends_at: Timestamp,
}

impl Default for Pricing {
    fn default() -> Self {
        Self {
            recent_costs: VecDeque::new(),
            refused_work: RateMeter::new(REFUSAL_MEMORY_S),
            low_pieces: RateMeter::new(LOW_RATE_MEMORY_S),
            burst_ends_at: Timestamp::default(),
        }
    }
}

impl Pricing {
    /// Returns `None` if the request costs too much for the bus's `occupancy`. Otherwise returns how much of the origin
    /// may be booked before it, if it needs the origin only after a fault and if it needs it anyway.
    pub fn check_price(
        &mut self,
        state: CellState,
        cell: &Cell,
        demands: &[Demand],
        (slot, spec): (RequestSlot, &RequestSpec),
        occupancy: f64,
    ) -> Option<[f64; 2]> {
        if spec.rendition == Rendition::Low {
            return Some([1.0; 2]);
        }
        if cell.requests.len() == 1 {
            self.burst_ends_at = state.now + Duration::from_secs_f64(cell.parameters.forecast_burst_s);
        }
        let clip = &cell.clips[cell.requests[slot].clip];
        let (mut piece_count, mut cost) = (0.0, 0.0);
        for demand in demands.iter().filter(|demand| demand.request == slot) {
            let unshared_count = cell.count_unshared_pieces(demand.into());
            piece_count += unshared_count;
            // Only the requests that arrive before a segment is due can share it.
            cost += unshared_count * demand.airtime_price
                / (1.0 + clip.expected_overlap * demand.due_in_s / demand.time_left_s);
        }
        let significance = (cost / (NEGLIGIBLE_COST * f64::from(clip.source_piece_count))).min(1.0);
        let reserved_share =
            self.get_reserved_share(state.now, cell, demands) * self.rank_cost(state.now, cost) * significance;

        // Originals leave room for low renditions, the more so the more of the bus those would take.
        let low_count = f64::from(spec.low_piece_count.unwrap_or(0));
        self.low_pieces.add_amount(state.now, low_count);
        let low_load = self.low_pieces.get_rate(state.now) / (state.conditions.bus_rate * state.delivery_ratio);
        let is_cheaper_than_low = cost <= low_count / (1.0 + clip.expected_overlap);
        let low_share = if is_cheaper_than_low { 0.0 } else { (cell.tuning.low_reserve * low_load.powi(2)).min(1.0) };

        if occupancy > (1.0 - reserved_share) * (1.0 - low_share) {
            self.refused_work
                .add_amount(state.now, piece_count / (state.conditions.bus_rate * cell.parameters.deadline_s));
            return None;
        }
        Some(ORIGIN_RESERVE_FACTORS.map(|factor| (1.0 - factor * reserved_share) * (1.0 - low_share / 2.0)))
    }

    /// Records `cost`, and returns its rank among recent costs: 0 up to [`FREE_QUANTILE`], and 1 for the highest.
    fn rank_cost(&mut self, now: Timestamp, cost: f64) -> f64 {
        let cheaper_count = self.recent_costs.iter().filter(|&&recent_cost| recent_cost < cost).count();
        let quantile = cheaper_count as f64 / self.recent_costs.len().max(1) as f64;
        if self.recent_costs.len() == HISTORY_LENGTH {
            self.recent_costs.pop_front();
        }
        self.recent_costs.push_back(cost);
        let free = (FREE_QUANTILE - OVERLOAD_RESERVE_S * self.refused_work.get_rate(now)).max(0.0);
        ((quantile - free) / (1.0 - free)).max(0.0)
    }

    /// Returns the share of the window that the costliest request may not use.
    ///
    /// What is still reserved when the burst ends is wasted, so the reserve shrinks towards that time. It returns if the
    /// burst outlasts its forecast.
    fn get_reserved_share(&self, now: Timestamp, cell: &Cell, demands: &[Demand]) -> f64 {
        let sum = |count: fn(&Demand) -> f64| demands.iter().map(count).sum::<f64>();
        let riding_share = sum(|demand| demand.riding_count) / sum(|demand| demand.bus_piece_count).max(1.0);
        let refused_rate = self.refused_work.get_rate(now);
        let share = cell.tuning.reserved_share + RIDING_RESERVE * riding_share + OVERLOAD_RESERVE_S * refused_rate;
        let release_rate = (FILLING_SHARE * refused_rate).max(share / RELEASE_TIME_S);
        share.min(release_rate * self.burst_ends_at.seconds_since(now).abs()).min(MAX_RESERVED_SHARE)
    }
}
