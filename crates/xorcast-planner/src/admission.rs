//! Applies the admission invariant and the airtime price to a cell's measured state.

use std::time::Duration;

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{AirtimePricing, Demand, Occupancy, OriginBooking, Reservation};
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
        demands[position] = Demand { time_left_s: demand.time_left_s, delivery_ratio: 1.0, ..Demand::default() };
        let before = measure_from(cell, &demands, position, bus_rate);
        if before.bus.max(before.outage) > limit {
            return Err(Overloaded);
        }
        demands[position] = demand;
        let mut after = measure_from(cell, &demands, position, bus_rate);
        let usable_time_s = get_usable_time_s(demand.time_left_s).max(0.0);
        if after.bus > 1.0 && before.bus <= BOOKING_OCCUPANCY_LIMIT {
            let excess = if bus_rate > 0.0 { (after.bus - 1.0) * bus_rate * usable_time_s } else { f64::INFINITY };
            cell.requests[slot].booked_count =
                (excess * demand.delivery_ratio + 1.0).min(demand.piece_count).ceil() as u32;
            demands = cell.list_demands(clock.get_start_time(now));
            after = measure_from(cell, &demands, position, bus_rate);
        }
        if after.get_maximum() > 1.0 {
            return Err(Overloaded);
        }
        // The price also keeps the end of the pool for clips that many will request.
        let horizon = Duration::from_secs_f64(usable_time_s);
        let duration =
            cell.envelope.get_pool_time(after.origin_piece_count - before.origin_piece_count).unwrap_or_default();
        let is_borrowing = after.sharer_loss * f64::from(cell.parameters.cell_count) > 1.0;
        let total_share_limit = if is_borrowing { BORROWING_LIMIT * limit } else { 1.0 };
        let last_deadline = cell.queue.iter().map(|&other| cell.requests[other].deadline).fold(now, Timestamp::max);
        Ok(Some(OriginBooking {
            booked_at: now,
            duration,
            latest_end: now + horizon.mul_f64(limit).saturating_add(duration).min(horizon),
            cell: self.cell_id,
            reservation: Reservation { share: after.sharer_loss as f32, expires_at: last_deadline },
            total_share_limit: (after.sharer_loss > before.sharer_loss).then_some(total_share_limit as f32),
        }))
    }
}

/// Returns whether the invariant still holds for an admitted request, after the time that its commit took.
pub fn is_still_feasible(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> bool {
    let (position, demands) = list_demands(now, cell, clock, slot);
    demands[position].piece_count == 0.0
        || measure_from(cell, &demands, position, clock.get_transmission_rate()).get_maximum() <= ACTIVATION_LIMIT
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
            && measure_from(cell, &demands, position, clock.get_transmission_rate()).get_maximum() <= 1.0)
}

/// Returns the position of `slot` among the cell's demands, and those demands.
fn list_demands(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> (usize, Vec<Demand>) {
    cell.refresh(now);
    let position = cell.queue.iter().position(|&other| other == slot).expect("every request is in the queue");
    (position, cell.list_demands(clock.get_start_time(now)))
}

/// Returns each limit's highest occupancy among the prefixes of `demands` that include `position`.
fn measure_from(cell: &Cell, demands: &[Demand], position: usize, bus_rate: f64) -> Occupancy {
    let measure = |last| cell.envelope.measure_occupancy(&demands[..=last], bus_rate);
    (position..demands.len()).map(measure).fold(Occupancy::default(), |highest, next| Occupancy {
        bus: highest.bus.max(next.bus),
        sharer_loss: highest.sharer_loss.max(next.sharer_loss),
        outage: highest.outage.max(next.outage),
        origin_piece_count: next.origin_piece_count,
    })
}

/// Returns the airtime that accepting `slot` is expected to add, in transmissions.
fn estimate_cost(cell: &Cell, slot: RequestSlot) -> f64 {
    let clip = &cell.clips[cell.requests[slot].clip];
    cell.count_unshared_pieces(slot) * estimate_price(cell, clip) / (1.0 + clip.expected_overlap)
}
