//! The value of delivering one piece to each request.
//!
//! A weight is a price times an urgency. The price is the airtime that a piece of the request usually costs, so a
//! partner that is hard to serve otherwise is preferred. The urgency paces the request over its whole window, in which
//! it meets the most partners. A lightly loaded cell needs no partners, and serves in deadline order instead.

use xorcast_admission::Demand;
use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_proto::timing::PROGRESS_INTERVAL;

use crate::cell::Cell;
use crate::clip::Clip;
use crate::request::RequestSlot;

/// A cell paces its requests when its plain schedule is longer than this share of the deadline.
const PACING_BACKLOG_SHARE: f64 = 0.2;
/// The price is `(1 + PRICE_SLOPE * partners per piece) ^ -PRICE_EXPONENT`: 0.53 with one partner, 0.30 with five.
const PRICE_SLOPE: f64 = 4.0;
const PRICE_EXPONENT: f64 = 0.4;
/// With this many holders besides the partner, an XOR of the piece nearly always has a sender.
const SUFFICIENT_SENDER_COUNT: f64 = 4.0;
/// Receivers per transmission that each further requester of a clip adds.
const MULTICAST_GAIN: f64 = 0.7;
/// Limit on the urgency, which would otherwise grow without bound at the deadline.
const MAX_URGENCY: f32 = 4.0;

/// Returns the expected transmissions per piece for a sole requester of `clip`.
pub fn estimate_price(cell: &Cell, clip: &Clip) -> f64 {
    if !cell.is_coding() {
        return 1.0;
    }
    // An XOR needs the piece on a partner and on another phone that sends it.
    let replicated_share = (clip.mean_holder_count - 1.0).clamp(0.0, SUFFICIENT_SENDER_COUNT) / SUFFICIENT_SENDER_COUNT;
    let partner_count = cell.requests.len() as f64 * clip.cached_fraction * replicated_share;
    (1.0 + PRICE_SLOPE * partner_count).powf(-PRICE_EXPONENT)
}

#[derive(Clone, Copy, Debug, Default)]
struct Pace {
    price: f32,
    /// Pieces that the request would have left if it advanced evenly.
    even_piece_count: f32,
    unplanned_count: f32,
    delivery_ratio: f32,
}

#[derive(Debug, Default)]
pub struct Weights {
    paces: Vec<Pace>,
    /// Indexed as [`crate::groups::Group::sum_weights`] expects. Negative infinity for a request that needs nothing.
    values: Vec<f32>,
    is_paced: bool,
}

impl Weights {
    /// `unplanned_counts` parallels `cell.queue` and `demands`: the pieces that the bus should still deliver.
    pub fn new(cell: &Cell, demands: &[Demand], unplanned_counts: &[f64], backlog_share: f64) -> Self {
        let slot_count = cell.queue.iter().max().map_or(0, |slot| slot + 1);
        let mut weights = Self {
            paces: vec![Pace::default(); slot_count],
            values: vec![0.0; slot_count + 1],
            is_paced: backlog_share > PACING_BACKLOG_SHARE && cell.tuning.is_paced && cell.is_multicast(),
        };
        let mut rank = 0.0;
        for ((&slot, demand), &unplanned_count) in cell.queue.iter().zip(demands).zip(unplanned_counts) {
            let clip = &cell.clips[cell.requests[slot].clip];
            let price = if weights.is_paced {
                1.0 / (1.0 / estimate_price(cell, clip) + MULTICAST_GAIN * (clip.requesters.len() - 1) as f64)
            } else {
                rank += f64::from(unplanned_count > 0.0);
                1.0 + 1.0 / rank.max(1.0)
            };
            let time_share = (demand.time_left_s - FAULT_GAP_S - PROGRESS_INTERVAL.as_secs_f64()).max(0.02)
                / cell.parameters.deadline_s;
            weights.paces[slot] = Pace {
                price: price as f32,
                even_piece_count: (f64::from(clip.source_piece_count) * time_share) as f32,
                unplanned_count: unplanned_count as f32,
                delivery_ratio: demand.delivery_ratio as f32,
            };
            weights.update_value(slot);
        }
        weights
    }

    pub fn values(&self) -> &[f32] {
        &self.values
    }

    pub fn get_value(&self, slot: RequestSlot) -> f32 {
        self.values[slot + 1]
    }

    /// Returns the transmissions that `slot` can still use.
    pub fn count_usable(&self, slot: RequestSlot) -> usize {
        let pace = &self.paces[slot];
        (pace.unplanned_count / pace.delivery_ratio).ceil() as usize
    }

    /// Counts a transmission for `slot`. Its value changes at the next [`Self::update_value`].
    pub fn record_transmission(&mut self, slot: RequestSlot) {
        let pace = &mut self.paces[slot];
        pace.unplanned_count -= pace.delivery_ratio;
    }

    pub fn update_value(&mut self, slot: RequestSlot) {
        let pace = &self.paces[slot];
        self.values[slot + 1] = if pace.unplanned_count <= 0.0 {
            f32::NEG_INFINITY
        } else if self.is_paced {
            pace.price * (pace.unplanned_count / pace.even_piece_count).min(MAX_URGENCY)
        } else {
            pace.price
        };
    }
}
