//! Estimates how far the requesters of one clip share their plain transmissions.
//!
//! A piece that all of them lack serves all. Those run out soon if there are many requesters with large caches, and
//! each further transmission then serves only some. A requester that is stalled shares none.

use std::ops::Range;

use rustc_hash::FxHashMap;
use xorcast_admission::Demand;
use xorcast_proto::MAX_SEGMENTS;

use crate::bits;
use crate::cell::Cell;
use crate::clip::{Clip, MANY_REQUESTERS};
use crate::request::Request;

/// The slowest of `n` receivers needs about `LOSS_SPREAD * ln(n)` times their mean losses in addition.
const LOSS_SPREAD: f64 = 0.15;
/// Save the reallocations of [`Flows`] in a typical cell.
const FLOW_CAPACITY: usize = 64;
const WORD_CAPACITY: usize = 4096;

/// The flows of one list of demands.
pub struct Flows {
    /// For each [`Demand::flow`], its index in `flows` plus 1, or 0.
    positions: Vec<u32>,
    flows: Vec<Flow>,
    /// Each flow has three sets: the available pieces of its segment, those that all requests lack, and those that any lacks.
    words: Vec<u64>,
}

/// A deadline-ordered prefix of the requests for one segment of one clip.
struct Flow {
    /// Its sets in [`Flows::words`].
    words: Range<usize>,
    /// Pieces that the bus carries for the prefix.
    piece_count: f64,
    request_count: usize,
}

impl Flows {
    pub fn new(cell: &Cell) -> Self {
        let positions = vec![0; cell.clips.capacity() * MAX_SEGMENTS];
        Self { positions, flows: Vec::with_capacity(FLOW_CAPACITY), words: Vec::with_capacity(WORD_CAPACITY) }
    }

    /// Sets `demand.overlap_count`. `demand` is of `request`, and `request` of `clip`.
    pub fn append_demand(&mut self, clip: &Clip, request: &Request, demand: &mut Demand, cell_loss: f64) {
        if self.positions[demand.flow] == 0 {
            let start = self.words.len();
            self.words.extend_from_slice(&clip.available);
            bits::intersect(&mut self.words[start..], clip.segments.get_mask(demand.segment));
            self.words.extend_from_within(start..);
            self.words.resize(start + 3 * clip.available.len(), 0);
            self.flows.push(Flow { words: start..self.words.len(), piece_count: 0.0, request_count: 0 });
            self.positions[demand.flow] = self.flows.len() as u32;
        }
        let flow = &mut self.flows[self.positions[demand.flow] as usize - 1];
        let (available, lacked) = self.words[flow.words.clone()].split_at_mut(clip.available.len());
        let (lacked_by_all, lacked_by_any) = lacked.split_at_mut(available.len());
        let counts = bits::accumulate_set(lacked_by_all, lacked_by_any, &request.unsent, available);
        flow.append_request(request, demand, counts, cell_loss);
    }
}

impl Flow {
    /// `counts` are those of [`bits::accumulate_set`].
    fn append_request(&mut self, request: &Request, demand: &mut Demand, counts: [u32; 3], cell_loss: f64) {
        let [universal_count, useful_count, candidate_count] = counts.map(f64::from);
        // Pieces from the origin serve all. Beyond those and the universal ones, any candidate may be sent.
        let other_count = (self.piece_count - demand.shortfall - universal_count).max(0.0);
        let sent_share = (other_count / (candidate_count - universal_count).max(1.0)).min(1.0);
        // Without surplus pieces, each receiver needs its own losses repeated.
        let segment = &request.segments[demand.segment];
        // A repeat serves all that have lost the piece, so the `n`th receiver adds about `1 / (n * ln(1 / loss))` of
        // them. Twice that allows for losses that are reported at different times.
        let loss = 1.0 - demand.delivery_ratio;
        let get_repeated_share = || loss.min(2.0 / ((self.request_count + 1) as f64 * loss.recip().ln()));
        let common_ratio =
            if demand.is_supply_short && segment.are_losses_repeated { 1.0 - get_repeated_share() } else { 1.0 };
        demand.overlap_count =
            (universal_count + sent_share * (useful_count - universal_count)) * common_ratio + demand.shortfall;

        self.request_count += 1;
        // The origin's reserve covers the excess losses of a few receivers.
        if self.request_count >= MANY_REQUESTERS {
            let spread_count = demand.bus_piece_count * cell_loss * LOSS_SPREAD / self.request_count as f64;
            demand.overlap_count = demand.overlap_count.min(demand.bus_piece_count - spread_count);
        }

        self.piece_count += (demand.bus_piece_count - demand.overlap_count.min(self.piece_count)).max(0.0);
    }
}

/// Sets [`Demand::is_deferred`] where transmissions would not shorten the flow, because a phone with an overdue report
/// needs at least as many pieces. `bus_rate` is in transmissions per second.
///
/// The stall reserve gives a request time, but gives the bus no airtime. In deadline order one flow has the whole bus,
/// so repeating what a phone has missed would delay all later requests by the length of each stall.
pub fn defer_stalled_flows(cell: &Cell, bus_rate: f64, demands: &mut [Demand]) {
    // A delay of all reports is the planner's or the network's, and indicates no stall.
    let active_requests = cell.requests.iter().filter(|(_, request)| request.is_active());
    let latest_report_at = active_requests.map(|(_, request)| request.reports.reported_at).max().unwrap_or_default();
    // No flow waits for a phone that is silent for longer than the tolerated stall.
    let is_stalled =
        |request: &Request| request.is_report_overdue(latest_report_at) && request.delivery.silence_shift.is_zero();
    let mut stalled_deficits: FxHashMap<usize, u32> = FxHashMap::default();
    for demand in demands.iter().filter(|demand| demand.is_reachable && is_stalled(&cell.requests[demand.request])) {
        let deficit = stalled_deficits.entry(demand.flow).or_default();
        *deficit = cell.requests[demand.request].segments[demand.segment].reported_deficit.max(*deficit);
    }
    for demand in demands.iter_mut().filter(|demand| !demand.is_paced) {
        let Some(&stalled_deficit) = stalled_deficits.get(&demand.flow) else { continue };
        let request = &cell.requests[demand.request];
        let airtime_s = request.sum_remaining() / demand.delivery_ratio / bus_rate;
        // A phone that listens keeps its stall reserve for its own stalls.
        let can_wait = demand.time_left_s > airtime_s;
        demand.is_deferred = demand.piece_count <= f64::from(stalled_deficit) && (can_wait || is_stalled(request));
    }
}
