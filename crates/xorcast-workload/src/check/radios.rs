//! What the workload's events leave of each phone's radio.

use xorcast_proto::{CellId, to_bytes_per_second};

use super::TIME_RESOLUTION_S;
use crate::timeline::Timeline;
use crate::{EventKind, Workload};

#[derive(Clone, Copy)]
struct BusState {
    mbit_s: f64,
    loss: f64,
    is_paused: bool,
}

/// The goodput of each cell's bus in bytes per second, up to the configured one.
pub(super) fn list_bus_rates(workload: &Workload) -> Vec<Timeline<f64>> {
    let (scenario, parameters) = (&workload.scenario, workload.scenario.build_parameters());
    let build_rates = |cell: CellId| {
        let mut state = BusState { mbit_s: scenario.bus_mbit_s, loss: scenario.bus_loss, is_paused: false };
        let compute_rate = |state: BusState| match parameters.has_radio_in(cell) && !state.is_paused {
            true => {
                to_bytes_per_second(state.mbit_s.min(scenario.bus_mbit_s)) * (1.0 - state.loss.max(scenario.bus_loss))
            }
            false => 0.0,
        };
        let (mut rates, is_own) =
            (Timeline::new(compute_rate(state)), |other: Option<_>| other.is_none_or(|id| id == cell));
        for event in &workload.events {
            match event.kind {
                EventKind::BusRate { cell, mbit_s } if is_own(cell) => state.mbit_s = mbit_s,
                EventKind::BusLoss { cell, loss } if is_own(cell) => state.loss = loss,
                EventKind::BusPause { cell } if is_own(cell) => state.is_paused = true,
                EventKind::BusResume { cell } if is_own(cell) => state.is_paused = false,
                _ => continue,
            }
            rates.push(event.time_s, compute_rate(state));
        }
        rates
    };
    (0..scenario.cell_count).map(CellId).map(build_rates).collect()
}

/// The goodput of one phone's radio, through its moves.
pub(super) struct Radio {
    pub rates: Timeline<f64>,
    /// When the goodput falls for longer than a tolerated stall. A move into a cell that never has a radio is no fault.
    pub fault_times: Vec<f64>,
}

impl Radio {
    pub fn new(workload: &Workload, cells: &Timeline<CellId>, bus_rates: &[Timeline<f64>]) -> Self {
        let rates = cells.select_values(|cell| &bus_rates[cell.0 as usize]);
        let is_fault = |&time_s: &f64| {
            let previous_rate = rates.get_value(time_s - TIME_RESOLUTION_S);
            let stall_end_s = time_s + workload.scenario.tolerated_stall_s + TIME_RESOLUTION_S;
            let cell = cells.get_value(time_s);
            // Of several changes at `time_s`, only the last is in force.
            rates.list_values(time_s, stall_end_s).all(|rate| rate < previous_rate)
                && !workload.scenario.cells_without_radio.contains(&cell)
        };
        Self { fault_times: rates.list_change_times().filter(is_fault).collect(), rates }
    }
}
