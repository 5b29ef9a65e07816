//! Applies the admission model and the airtime price to a cell's measured state.

use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_admission::{Booking, CellLoad, CellState, Demand, HEADROOM, Limits, RateMeter, Scenario};
use xorcast_proto::timing::MIN_SUSPENSION;
use xorcast_proto::{CellId, Timestamp};

use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::demands::list_playback_demands;
use crate::guard::GUARDED_SCENARIOS;
use crate::pricing::Pricing;
use crate::request::RequestSlot;
use crate::{PlacementView, RequestSpec};

/// Time constant of the measured movement. A walk shows a third of its rate after one second.
const MOVEMENT_MEMORY_S: f64 = 2.5;
/// Plain multicast may miss a playback time by this much, plus [`PLAYBACK_DELAY_SHARE`] of the request's last one.
/// XORs make up for most of that.
const PLAYBACK_DELAY_S: f64 = 0.5;
const PLAYBACK_DELAY_SHARE: f64 = 0.35;
/// A full and slow bus tolerates no delay once this share of its requests has no playback times.
const MAX_UNTIMED_SHARE: f64 = 0.125;
/// A bus is slow if a first segment takes this long, so that it carries only about seven streams.
const SLOW_FIRST_SEGMENT_S: f64 = 0.15;
/// The share of a cell's booked origin rate that playback times may always take. The headroom covers it.
const EARLY_ORIGIN_SHARE: f64 = 0.1;

/// The request would break the invariant, or costs too much for the cell's load.
pub struct Overloaded;

/// What the ledger allowed the cell when its load was last measured.
#[derive(Clone, Copy, Debug)]
pub struct OriginAllowance {
    /// For each of [`GUARDED_SCENARIOS`], in pieces per second.
    pub rates: [f64; GUARDED_SCENARIOS.len()],
    /// The rate that no deadline in the venue needs, with which the origin can serve playback times first.
    pub free_rate: f64,
    /// Whether the origin could make up for a slower bus, even after the tolerated sharer loss.
    pub has_slack: bool,
}

#[derive(Debug)]
pub struct Admission {
    cell_id: CellId,
    pricing: Pricing,
    /// Phones that move out of the cell, less those that move in. It reveals a walk long before requesters add up.
    pub net_departures: RateMeter,
    pub allowance: OriginAllowance,
}

impl Admission {
    pub fn new(cell_id: CellId) -> Self {
        Self {
            cell_id,
            pricing: Pricing::default(),
            net_departures: RateMeter::new(MOVEMENT_MEMORY_S),
            allowance: OriginAllowance { rates: [f64::INFINITY; _], free_rate: 0.0, has_slack: true },
        }
    }

    /// Decides on `slot`, which the caller has inserted in `cell` and removes again if it is refused.
    pub fn admit_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        (cell, clock): (&mut Cell, &BusClock),
        slot: RequestSlot,
        spec: &RequestSpec,
    ) -> Result<Option<Booking>, Overloaded> {
        let request = &cell.requests[slot];
        if request.sum_remaining() == 0.0 {
            return if now + request.decode_time <= request.deadline { Ok(None) } else { Err(Overloaded) };
        }
        if request.delivery_deadline <= now {
            return Err(Overloaded);
        }
        let (position, demands) = list_demands(now, cell, clock, slot);
        let state = self.get_cell_state(now, cell, clock);
        // The price applies to the work ahead of the request, so that an idle cell accepts a clip of any size.
        let others = remove_work(&demands, |other| other == slot);
        let occupancy = cell.envelope.measure_bus_occupancy(state.conditions, &others, position);
        let shares = self.pricing.check_price(state, cell, &demands, (slot, spec), occupancy).ok_or(Overloaded)?;
        let [prior_share, prior_origin_share] = shares.map(|share| HEADROOM * share);
        let limits = Limits {
            total_share: HEADROOM,
            prior_share,
            prior_origin_share,
            has_origin: view.has_origin(spec.content),
        };
        self.check_feasibility(view, cell, state, &demands, slot, limits).map(Some).ok_or(Overloaded)
    }

    /// Gives up the playback times of `slot` if the bus would miss them by far. Trying would cost the cell its XORs and
    /// the other requests their playback times. A slow, full cell that has given up many cannot stream, and gives
    /// up all, so that it serves as many requests as whole-clip delivery does.
    pub fn check_playback(now: Timestamp, (cell, clock): (&mut Cell, &BusClock), slot: RequestSlot) {
        let demands = cell.list_demands(clock, now);
        let occupancy =
            cell.envelope.measure_bus_occupancy(clock.get_conditions(0.0), &demands, demands.len().saturating_sub(1));
        let untimed_count = cell.requests.iter().filter(|(_, request)| !request.is_timed()).count();
        let untimed_share = untimed_count as f64 / cell.requests.len() as f64;
        let first_segment_s =
            f64::from(cell.requests[slot].segments[0].source_piece_count) / clock.get_transmission_rate();
        let pressure = occupancy.min(1.0).powi(3) * (first_segment_s / SLOW_FIRST_SEGMENT_S).min(1.0);
        let last_start_time = cell.requests[slot].segments.iter().filter_map(|segment| segment.start_time).max();
        let tolerance_s = (PLAYBACK_DELAY_S + PLAYBACK_DELAY_SHARE * last_start_time.unwrap_or_default().as_secs_f64())
            * (1.0 - untimed_share * pressure / MAX_UNTIMED_SHARE);
        let demands = list_playback_demands(&demands);
        let Some(position) = demands.iter().position(|demand| demand.request == slot) else { return };
        if cell.envelope.measure_bus_occupancy(clock.get_conditions(tolerance_s), &demands, position) > 1.0 {
            cell.requests[slot].segments.iter_mut().for_each(|segment| segment.start_time = None);
        }
    }

    /// Returns whether an admitted request still fits after the time that its commit took. It may use the headroom.
    pub fn can_activate(
        &self,
        now: Timestamp,
        view: &dyn PlacementView,
        (cell, clock): (&mut Cell, &BusClock),
        slot: RequestSlot,
    ) -> bool {
        if cell.requests[slot].sum_remaining() == 0.0 {
            return true;
        }
        let (_, demands) = list_demands(now, cell, clock, slot);
        let mut state = self.get_cell_state(now, cell, clock);
        // A slow commit is one of the takeovers that the admission has reserved time for.
        state.conditions.extra_time_s = FAULT_GAP_S;
        let limits = Limits { total_share: 1.0, prior_share: 1.0, prior_origin_share: 1.0, has_origin: true };
        self.check_feasibility(view, cell, state, &demands, slot, limits).is_some()
    }

    /// Returns whether `slot`, which has missed a part of its reserved capacity, can keep its deadline.
    pub fn can_keep_deadline(
        &self,
        now: Timestamp,
        view: &dyn PlacementView,
        (cell, clock): (&mut Cell, &BusClock),
        slot: RequestSlot,
    ) -> bool {
        // A suspension that is too short to be reported leaves the same backlog.
        let source_piece_count = f64::from(cell.clips[cell.requests[slot].clip].source_piece_count);
        if cell.requests[slot].sum_remaining()
            <= source_piece_count * MIN_SUSPENSION.as_secs_f64() / cell.parameters.deadline_s
        {
            return true;
        }
        let (position, demands) = list_demands(now, cell, clock, slot);
        let state = self.get_cell_state(now, cell, clock);
        // No commit books a resumption, so it may use the origin only after every other request.
        let has_origin = cell.requests[slot].deadline >= now + cell.parameters.deadline();
        let limits = Limits { total_share: HEADROOM, prior_share: HEADROOM, prior_origin_share: HEADROOM, has_origin };
        cell.envelope.measure_bus_occupancy(state.conditions, &demands, position) <= 1.0
            && self.check_feasibility(view, cell, state, &demands, slot, limits).is_some()
    }

    /// Returns the cell's load if the ledger should record it, and renews [`Self::allowance`].
    pub fn measure_load(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        (cell, clock): (&mut Cell, &BusClock),
    ) -> Option<CellLoad> {
        cell.refresh(now);
        let demands = cell.list_demands(clock, now);
        let (envelope, ledger) = (&cell.envelope, view.get_origin_ledger());
        let load = envelope.assess_demands(self.get_cell_state(now, cell, clock), &demands).load;
        let booked_rate = load.scenarios[Scenario::Nominal as usize].summed_rate as f64
            / cell.parameters.geometry.piece_bytes() as f64;
        let get_free_rate = |scenario| envelope.get_free_rate(ledger, load, scenario);
        self.allowance = OriginAllowance {
            rates: GUARDED_SCENARIOS.map(|scenario| envelope.get_allowed_rate(ledger, load, scenario)),
            free_rate: GUARDED_SCENARIOS.map(get_free_rate).into_iter().fold(f64::INFINITY, f64::min)
                + EARLY_ORIGIN_SHARE * booked_rate,
            has_slack: get_free_rate(Scenario::SharerLoss) > 0.0,
        };
        envelope.is_report_due(ledger, &load).then_some(load)
    }

    fn check_feasibility(
        &self,
        view: &dyn PlacementView,
        cell: &Cell,
        state: CellState,
        demands: &[Demand],
        slot: RequestSlot,
        limits: Limits,
    ) -> Option<Booking> {
        // The ledger can still refuse the other admitted requests, so this one cannot count on sharing their pieces.
        let committed = remove_work(demands, |other| other == slot || !cell.requests[other].is_active());
        let [before, after] = [&committed, demands].map(|demands| cell.envelope.assess_demands(state, demands));
        cell.envelope.check_feasibility(view.get_origin_ledger(), [&before, &after], limits)
    }

    fn get_cell_state(&self, now: Timestamp, cell: &Cell, clock: &BusClock) -> CellState {
        let mut conditions = clock.get_conditions(0.0);
        conditions.leaving_rate = self.net_departures.get_rate(now).max(0.0) / cell.phones.phone_count().max(1) as f64;
        let (delivery_ratio, sharer_count) = (cell.delivery_ratio, cell.phones.count_sharers());
        conditions.moving_share = cell.envelope.get_moving_share(cell.phones.phone_count(), sharer_count);
        CellState { cell: self.cell_id, now, conditions, delivery_ratio, sharer_count }
    }
}

/// Returns the position of the first demand of `slot`, which must lack pieces, and the cell's demands.
fn list_demands(now: Timestamp, cell: &mut Cell, clock: &BusClock, slot: RequestSlot) -> (usize, Vec<Demand>) {
    cell.refresh(now);
    let demands = cell.list_demands(clock, now);
    (demands.iter().position(|demand| demand.request == slot).expect("the request lacks pieces"), demands)
}

fn remove_work(demands: &[Demand], is_removed: impl Fn(RequestSlot) -> bool) -> Vec<Demand> {
    demands.iter().map(|demand| if is_removed(demand.request) { demand.without_work() } else { *demand }).collect()
}
