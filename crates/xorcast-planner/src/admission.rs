//! Applies the admission invariant and the airtime price to a cell's measured state.

use std::time::Duration;

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{AirtimePricing, CellLoad, Demand, OriginBooking, OriginNeed};
use xorcast_proto::timing::MIN_SUSPENSION;
use xorcast_proto::{CellId, Timestamp};

use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::request::RequestSlot;
use crate::weights::estimate_price;

/// Occupancy up to which a committed admission is activated. It exceeds 1 by the noise of the goodput estimate.
const ACTIVATION_LIMIT: f64 = 1.03;
/// A cell may reserve more than an equal share of the origin while all reservations stay below this share of the cap.
const BORROWING_LIMIT: f64 = 0.9;
/// Requests that resume this soon after a takeover were in the cell before, so they are no inflow.
const TAKEOVER_TIME: Duration = Duration::from_secs(1);
/// A request that overflows the bus from below this occupancy is large for the bus, and the origin takes the excess.
const BOOKING_OCCUPANCY_LIMIT: f64 = 0.8;
/// The load of overdue requests counts for this long, unless it is reported again.
const MIN_LOAD_LIFETIME: Duration = Duration::from_secs(5);
/// Time constant of the inflow estimate.
const INFLOW_MEMORY_S: f64 = 6.0;

/// The request would break the invariant, or costs too much for the cell's load.
pub struct Overloaded;

#[derive(Debug)]
pub struct Admission {
    cell_id: CellId,
    pricing: AirtimePricing,
    started_at: Timestamp,
    /// Decayed sum of the pieces that arriving phones still need, less those that departing phones need.
    inflow_count: f64,
    inflow_decayed_at: Timestamp,
}

impl Admission {
    pub fn new(cell_id: CellId, now: Timestamp) -> Self {
        Self { cell_id, pricing: AirtimePricing::default(), started_at: now, inflow_count: 0.0, inflow_decayed_at: now }
    }

    /// Records a handover, which the cell cannot refuse. Admission reserves airtime for more at the same rate.
    pub fn record_inflow(&mut self, now: Timestamp, piece_count: f64) {
        if now - self.started_at > TAKEOVER_TIME {
            self.decay_inflow(now);
            self.inflow_count += piece_count;
        }
    }

    pub fn record_outflow(&mut self, piece_count: f64) {
        self.inflow_count = (self.inflow_count - piece_count).max(0.0);
    }

    fn decay_inflow(&mut self, now: Timestamp) {
        self.inflow_count *= (-(now - self.inflow_decayed_at).as_secs_f64() / INFLOW_MEMORY_S).exp();
        self.inflow_decayed_at = now;
    }

    /// Decides on `slot`, which the caller has inserted in `cell` and removes again if it is refused.
    pub fn admit_request(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        clock: &BusClock,
        slot: RequestSlot,
    ) -> Result<Option<OriginBooking>, Overloaded> {
        let (position, mut demands) = list_demands(now, cell, clock, slot);
        let demand = demands[position];
        if demand.piece_count == 0.0 {
            return Ok(None);
        }
        self.decay_inflow(now);
        let bus_rate = (clock.get_transmission_rate() - self.inflow_count / INFLOW_MEMORY_S).max(0.0);

        // The price applies to the work ahead of the request, so that an idle cell accepts a clip of any size.
        let limit = self.pricing.get_occupancy_limit(estimate_cost(cell, slot), cell.tuning.reserved_share);
        demands[position] = demand.without_work();
        let before = cell.envelope.measure_occupancy(&demands, position, bus_rate);
        if before.bus.max(before.outage) > limit {
            return Err(Overloaded);
        }
        demands[position] = demand;
        let mut after = cell.envelope.measure_occupancy(&demands, position, bus_rate);
        let usable_time_s = get_usable_time_s(demand.time_left_s).max(0.0);
        if after.bus > 1.0 && before.bus <= BOOKING_OCCUPANCY_LIMIT {
            let excess = if bus_rate > 0.0 { (after.bus - 1.0) * bus_rate * usable_time_s } else { f64::INFINITY };
            cell.requests[slot].booked_count =
                (excess * demand.delivery_ratio + 1.0).min(demand.piece_count).ceil() as u32;
            demands = cell.list_demands(clock.get_start_time(now));
            after = cell.envelope.measure_occupancy(&demands, position, bus_rate);
        }
        let demand = demands[position];
        let is_origin_needed = |shortfall: f64| shortfall + demand.booked_count >= 1.0;
        if after.bus.max(after.outage) > 1.0
            || (is_origin_needed(demand.shortfall_after_loss) && after.get_maximum() > 1.0)
        {
            return Err(Overloaded);
        }

        // The pool can still refuse the other admitted requests, so this one cannot count on sharing their pieces.
        for (demand, &other) in demands.iter_mut().zip(&cell.queue) {
            if !cell.requests[other].is_active() {
                *demand = demand.without_work();
            }
        }
        let committed = cell.envelope.measure_occupancy(&demands, position, bus_rate);
        let added_time_s = f64::from(after.origin.pool_time_s - committed.origin.pool_time_s);
        let is_borrowing = after.origin.sharer_loss_share * cell.parameters.cell_count as f32 > 1.0;
        // The price also keeps the end of the pool for clips that many will request.
        let pool_time_limit_s = (usable_time_s * limit + added_time_s).min(usable_time_s);
        let is_need_added = after.sharer_loss_piece_count > committed.sharer_loss_piece_count;
        let share_limit = if is_borrowing && is_need_added { BORROWING_LIMIT * limit } else { 1.0 };
        // With a second requester, the shortfall needs airtime too, and so a reserve for its overflow.
        let requesters = &cell.clips[cell.requests[slot].clip].requesters;
        let starts_broadcast = demand.shortfall >= 1.0
            && requesters.iter().filter(|&&other| cell.requests[other].is_active()).count() == 1;
        let is_share_added = is_need_added || starts_broadcast;
        Ok(Some(OriginBooking {
            load: self.build_load(now, cell, after.origin),
            handover: cell.envelope.handover,
            pool_time_limit_s: (is_origin_needed(demand.shortfall) && added_time_s > 0.0)
                .then_some(pool_time_limit_s as f32),
            share_limit: (is_origin_needed(demand.shortfall_after_loss) && is_share_added)
                .then_some(share_limit as f32),
        }))
    }

    pub fn measure_load(&self, now: Timestamp, cell: &mut Cell, clock: &BusClock) -> CellLoad {
        cell.refresh(now);
        let demands = cell.list_demands(clock.get_start_time(now));
        self.build_load(now, cell, cell.envelope.measure_occupancy(&demands, 0, clock.get_transmission_rate()).origin)
    }

    fn build_load(&self, now: Timestamp, cell: &Cell, need: OriginNeed) -> CellLoad {
        let deadlines = cell.requests.iter().map(|(_, request)| request.deadline);
        CellLoad {
            cell: self.cell_id,
            measured_at: now,
            need,
            expires_at: deadlines.fold(now + MIN_LOAD_LIFETIME, Timestamp::max),
            supply_share: cell.envelope.estimate_supply_share(cell.phones.count_sharers()),
        }
    }
}

/// Returns whether the invariant still holds for an admitted request, after the time that its commit took.
pub fn is_still_feasible(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> bool {
    let (position, demands) = list_demands(now, cell, clock, slot);
    demands[position].piece_count == 0.0
        || cell.envelope.measure_occupancy(&demands, position, clock.get_transmission_rate()).get_maximum()
            <= ACTIVATION_LIMIT
}

/// Returns whether `slot`, which has missed a part of its reserved capacity, can keep its deadline at no risk to others.
pub fn is_harmless_to_resume(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> bool {
    let (position, demands) = list_demands(now, cell, clock, slot);
    let (request, demand) = (&cell.requests[slot], demands[position]);
    // A suspension that is too short to be reported leaves the same backlog.
    let negligible_count = f64::from(cell.clips[request.clip].source_piece_count) * MIN_SUSPENSION.as_secs_f64()
        / cell.parameters.deadline_s;
    let has_latest_deadline = request.deadline >= now + cell.parameters.deadline();
    demand.piece_count <= negligible_count
        || ((has_latest_deadline || demand.shortfall + demand.booked_count <= negligible_count)
            && cell.envelope.measure_occupancy(&demands, position, clock.get_transmission_rate()).get_maximum() <= 1.0)
}

/// Returns the position of `slot` among the cell's demands, and those demands.
fn list_demands(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> (usize, Vec<Demand>) {
    cell.refresh(now);
    let position = cell.queue.iter().position(|&other| other == slot).expect("every request is in the queue");
    (position, cell.list_demands(clock.get_start_time(now)))
}

/// Returns the airtime that accepting `slot` is expected to add, in transmissions.
fn estimate_cost(cell: &Cell, slot: RequestSlot) -> f64 {
    let clip = &cell.clips[cell.requests[slot].clip];
    cell.count_unshared_pieces(slot) * estimate_price(cell, clip) / (1.0 + clip.expected_overlap)
}
