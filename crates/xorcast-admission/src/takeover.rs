//! The load that a cell's previous planner has booked, and whose requests have not reached the new planner yet.

use xorcast_proto::{CellId, Timestamp};

use crate::{CellLoad, CellState, Envelope, OriginLedger, Scenario};

/// Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct InheritedLoad {
    booked: [u64; 2],
    booked_outage_rate: u64,
    /// The parts of the booked bus and origin rates that the resumed requests have not accounted for.
    missing: [u64; 2],
}

fn get_rates(load: &CellLoad) -> [u64; 2] {
    [load.occupied_bus_rate, load.get_nominal_rate()]
}

impl CellLoad {
    pub fn get_nominal_rate(&self) -> u64 {
        self.scenarios[Scenario::Nominal as usize].summed_rate
    }

    /// An outage needs one copy for each requester, so its rate counts all work, whichever sharers have answered.
    pub fn get_outage_rate(&self) -> u64 {
        let outage = self.scenarios[Scenario::CellOutage as usize];
        outage.summed_rate.saturating_add(outage.peak_rate)
    }
}

impl InheritedLoad {
    /// Call before the new planner records a load for `cell`.
    pub fn new(ledger: &OriginLedger, cell: CellId, now: Timestamp) -> Self {
        let load = ledger.get_load(cell, now);
        Self { booked: get_rates(&load), booked_outage_rate: load.get_outage_rate(), missing: get_rates(&load) }
    }

    pub fn is_resumed(&self) -> bool {
        self.missing == [0; 2]
    }

    /// Records the `load` of the resumed requests alone. Their later progress raises no missing rate.
    pub fn record_resumed_load(&mut self, load: &CellLoad) {
        for ((missing, booked), resumed) in self.missing.iter_mut().zip(self.booked).zip(get_rates(load)) {
            *missing = booked.saturating_sub(resumed).min(*missing);
        }
    }

    /// Records the load of the `repeated` requests, and their `total` load together with the resumed ones.
    ///
    /// A planner that reaches no phone has no sharers, so it can have booked all of their work at the origin. That much
    /// is released, but only as far as no other work is missing.
    pub fn record_repeated_load(&mut self, repeated: &CellLoad, total: &CellLoad) {
        self.record_resumed_load(total);
        let bus_rate = repeated.get_outage_rate().saturating_sub(get_rates(repeated)[1]);
        let min_rate = self.booked[1].saturating_sub(get_rates(total)[1]).saturating_sub(bus_rate);
        let missing_outage_rate = self.booked_outage_rate.saturating_sub(total.get_outage_rate());
        self.missing[1] = self.missing[1].min(missing_outage_rate.max(min_rate));
    }

    /// Returns `state` with the missing rates removed from the bus and booked at the origin.
    pub fn reserve_capacity(&self, envelope: &Envelope, mut state: CellState) -> CellState {
        let [bus_rate, origin_rate] = self.missing.map(|rate| rate as f64 / envelope.piece_bytes);
        let transmission_rate = bus_rate / (state.delivery_ratio * envelope.usable_time_share).max(f64::MIN_POSITIVE);
        state.conditions.bus_rate = (state.conditions.bus_rate - transmission_rate).max(0.0);
        state.departed_rate += origin_rate;
        state
    }
}
