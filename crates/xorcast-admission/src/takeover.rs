//! The load that a cell's previous planner has booked, and whose requests have not reached the new planner yet.

use xorcast_proto::{CellId, Timestamp};

use crate::{CellLoad, CellState, Envelope, OriginLedger, Scenario};

/// Rates are in bytes per second.
#[derive(Clone, Copy, Debug)]
pub struct InheritedLoad {
    booked: [u64; 2],
    /// The parts of the booked bus and origin rates that the resumed requests have not accounted for.
    missing: [u64; 2],
}

fn get_rates(load: &CellLoad) -> [u64; 2] {
    [load.occupied_bus_rate, load.scenarios[Scenario::Nominal as usize].summed_rate]
}

impl InheritedLoad {
    /// Call before the new planner records a load for `cell`.
    pub fn new(ledger: &OriginLedger, cell: CellId, now: Timestamp) -> Self {
        let booked = get_rates(&ledger.get_load(cell, now));
        Self { booked, missing: booked }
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

    /// Returns `state` with the missing rates removed from the bus and booked at the origin.
    pub fn reserve_capacity(&self, envelope: &Envelope, mut state: CellState) -> CellState {
        let [bus_rate, origin_rate] = self.missing.map(|rate| rate as f64 / envelope.piece_bytes);
        let transmission_rate = bus_rate / (state.delivery_ratio * envelope.usable_time_share).max(f64::MIN_POSITIVE);
        state.conditions.bus_rate = (state.conditions.bus_rate - transmission_rate).max(0.0);
        state.departed_rate += origin_rate;
        state
    }
}
