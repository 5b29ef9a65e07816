//! Reduces a cell's schedules in all scenarios to its entry in the ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_proto::{CellId, Timestamp};

use crate::schedule::{compute_schedules, find_busiest_phone};
use crate::{
    CellLoad, Conditions, Demand, Envelope, HEADROOM, OriginLedger, Scenario, ScenarioLoad, Work, compute_schedule,
};

/// The load of overdue requests counts for this long, unless it is reported again.
const MIN_LOAD_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct CellState {
    pub cell: CellId,
    pub now: Timestamp,
    pub conditions: Conditions,
    /// Measured share of frames that reach a typical receiver.
    pub delivery_ratio: f64,
    pub sharer_count: usize,
    /// Whether the cell has lost its sharers or most of its radio for longer than a stall.
    pub has_failed: bool,
    /// The origin rate of the requests that have just left, which their new cells may not have booked yet.
    pub departed_rate: f64,
}

#[derive(Clone, Debug)]
pub struct Assessment {
    pub load: CellLoad,
    /// The origin's pieces in each scenario.
    pub(crate) origin_counts: [f64; Scenario::ALL.len()],
    pub(crate) moving_count: f64,
    /// In each scenario, the pieces that neither the bus nor their receivers' links carry in time.
    pub(crate) undeliverable_counts: [f64; Scenario::ALL.len()],
}

impl Assessment {
    /// Returns an assessment that also covers `resumed`, the same cell after its silent requests have resumed.
    ///
    /// Most never resume, so `resumed` may use the whole cap. Its rates are multiplied by [`HEADROOM`], which lets every
    /// cell test the result against its usual limit.
    pub fn include_silent_load(&self, resumed: &Self) -> Self {
        let raise_rate = |rate: u64, resumed_rate: u64| rate.max((HEADROOM * resumed_rate as f64) as u64);
        let scenarios = std::array::from_fn(|index| {
            let (own, other) = (self.load.scenarios[index], resumed.load.scenarios[index]);
            let summed_rate = raise_rate(own.summed_rate, other.summed_rate);
            let total_rate = raise_rate(own.summed_rate + own.peak_rate, other.summed_rate + other.peak_rate);
            ScenarioLoad { summed_rate, peak_rate: total_rate - summed_rate }
        });
        let load = CellLoad {
            expires_at: self.load.expires_at.max(resumed.load.expires_at),
            scenarios,
            moving_rate: raise_rate(self.load.moving_rate, resumed.load.moving_rate),
            largest_request_rate: raise_rate(self.load.largest_request_rate, resumed.load.largest_request_rate),
            occupied_bus_rate: raise_rate(self.load.occupied_bus_rate, resumed.load.occupied_bus_rate),
            ..self.load
        };
        // The counts only show whether a request adds work, which it can do in either assessment.
        let origin_counts = std::array::from_fn(|index| self.origin_counts[index] + resumed.origin_counts[index]);
        Self { load, origin_counts, moving_count: self.moving_count + resumed.moving_count, ..*self }
    }
}

impl Envelope {
    /// Lowers each `foreign_request_count` as far as the other cells' loads in `ledger` contradict it. That count is a
    /// forecast, and a mover shares an origin copy only with requests that its new cell has accepted and booked.
    pub fn limit_foreign_requests(&self, ledger: &OriginLedger, state: &CellState, demands: &mut [Demand]) {
        let rates = std::cell::LazyCell::new(|| {
            let loads = ledger.iterate_loads(self.cell_count, state.now).filter(|load| load.cell != state.cell);
            let rates =
                loads.map(|load| load.scenarios[Scenario::Nominal as usize].summed_rate).filter(|&rate| rate > 0);
            Vec::from_iter(rates.map(|rate| rate as f64 / self.piece_bytes))
        });
        // Each request's shortfall, and the rate that finishes it.
        let mut needs = BTreeMap::<_, (f64, f64)>::new();
        for demand in demands.iter().filter(|demand| demand.shortfall > 0.0) {
            let (count, rate) = needs.entry(demand.request).or_default();
            *count += demand.shortfall;
            *rate = rate.max(*count / demand.get_origin_time_s());
        }
        for parts in demands.chunk_by_mut(Demand::is_due_with) {
            let rate = needs.get(&parts[0].request).map_or(0.0, |&(_, rate)| rate);
            if rate > 0.0 && self.cell_count > 1 {
                let booked_share =
                    rates.iter().map(|other| (other / rate).min(1.0)).sum::<f64>() / f64::from(self.cell_count - 1);
                // The model takes `count / (1 + count)` as the probability that a cell fetches the clip anyway.
                let count = parts[0].foreign_request_count;
                let probability = booked_share.min(count / (1.0 + count));
                parts.iter_mut().for_each(|part| part.foreign_request_count = probability / (1.0 - probability));
            }
        }
    }

    pub fn assess_demands(&self, state: CellState, demands: &[Demand]) -> Assessment {
        let schedules = compute_schedules(self, state.conditions, demands);
        let [nominal, _, _, moves, _] = &schedules;
        let to_bytes = |piece_rate: f64| (piece_rate * self.piece_bytes) as u64;
        let get_timing = |demand: &Demand| (demand.get_origin_time_s(), demand.fetch_delay_s > 0.0);
        let timings = Vec::from_iter(demands.iter().map(get_timing));
        // The lowest constant rate that finishes every prefix of the schedule in time.
        let measure_rate = |schedule: &[Work], count_pieces: fn(&Work) -> f64| {
            // Delayed fetches have their own prefixes, so that another request's early deadline does not apply to them.
            let mut prefixes = [(0.0, 0.0_f64); 2];
            for (work, &(time_s, is_delayed)) in schedule.iter().zip(&timings) {
                let (total_count, rate) = &mut prefixes[usize::from(is_delayed)];
                *total_count += count_pieces(work);
                *rate = rate.max(*total_count / time_s);
            }
            prefixes[0].1 + prefixes[1].1
        };
        let moving_share = state.conditions.moving_share;
        let measure_largest = |count_pieces: fn(&Demand) -> f64| {
            let rate = find_busiest_phone(demands, count_pieces).map_or(0.0, |(_, rate)| rate);
            // `moving_rate` already has the phone's expected part. One phone can move after a sharer loss too.
            if self.moving_share > 0.0 { to_bytes((1.0 - moving_share) * rate) } else { 0 }
        };

        let nominal_rate = to_bytes(measure_rate(nominal, |work| work.origin_count));
        let has_failed = nominal_rate > 0 && state.has_failed && self.outage_count > 0;
        let scenarios = Scenario::ALL.map(|scenario| {
            let rate = to_bytes(measure_rate(&schedules[scenario as usize], |work| work.origin_count));
            let (summed_rate, peak_rate) = match scenario {
                Scenario::Nominal | Scenario::SharerLoss => (rate, 0),
                // The measurements lag behind an outage, so a failed cell books the loss of all of its radio.
                Scenario::CellOutage if has_failed => (rate, 0),
                Scenario::CellOutage | Scenario::LossyReceiver => (nominal_rate, rate.saturating_sub(nominal_rate)),
                Scenario::Moves => (rate, measure_largest(count_relayed_pieces)),
            };
            ScenarioLoad { summed_rate: summed_rate + to_bytes(state.departed_rate), peak_rate }
        });
        let used_rate = measure_rate(nominal, |work| work.transmission_count) * state.delivery_ratio;
        // Movers can also use the time that is reserved for takeovers.
        let free_rate =
            (state.conditions.bus_rate * state.delivery_ratio - used_rate * self.usable_time_share).max(0.0);
        let time_left = Duration::try_from_secs_f64(demands.last().map_or(0.0, |demand| demand.time_left_s));
        let load = CellLoad {
            cell: state.cell,
            measured_at: state.now,
            expires_at: state.now + time_left.unwrap_or_default().max(MIN_LOAD_LIFETIME),
            scenarios,
            moving_rate: to_bytes(measure_rate(moves, |work| work.moving_count)),
            largest_request_rate: measure_largest(|demand| demand.bus_piece_count),
            occupied_bus_rate: to_bytes(self.bus_goodput - free_rate),
            sharer_count: state.sharer_count as u32,
            has_failed,
        };
        let count_undeliverable = |schedule: &Vec<Work>| schedule.iter().map(|work| work.undeliverable_count).sum();
        let mut undeliverable_counts = schedules.each_ref().map(count_undeliverable);
        // The outage reserve makes up for a stalled radio only as far as the links carry it.
        if self.radio_stall_s > 0.0 && demands.iter().any(|demand| demand.link_deficit > 0.0) {
            let extra_time_s = state.conditions.extra_time_s - self.radio_stall_s;
            let stalled =
                compute_schedule(self, Conditions { extra_time_s, ..state.conditions }, Scenario::Nominal, demands);
            undeliverable_counts[Scenario::Nominal as usize] = count_undeliverable(&stalled);
        }
        Assessment {
            load,
            moving_count: moves.iter().map(|work| work.moving_count).sum(),
            undeliverable_counts,
            origin_counts: schedules.each_ref().map(|schedule| schedule.iter().map(|work| work.origin_count).sum()),
        }
    }
}

/// Returns the pieces that `demand` gets from the origin through a relay, and would fetch itself in another cell.
fn count_relayed_pieces(demand: &Demand) -> f64 {
    demand.count_relayed_pieces() / (1.0 + demand.foreign_request_count)
}
