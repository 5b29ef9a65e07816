//! One cell's figures for metrics and the dashboard.

use serde::{Deserialize, Serialize};
use xorcast_planner::PlannerStatistics;
use xorcast_proto::{CellId, Epoch, MAX_TERMS};

use super::radio_monitor::RadioState;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CellStatistics {
    pub cell: CellId,
    /// The cell's phones that are connected to this replica.
    pub connected_phone_count: usize,
    /// Present while this replica plans the cell.
    pub planner: Option<(Epoch, PlannerStatistics)>,
    pub radio: RadioState,
    pub counters: CellCounters,
    pub planner_totals: PlannerTotals,
    /// From 0 to 1, how strongly a shortage of CPU or network restricts the admission of originals.
    pub shed_share: f64,
}

/// The planners' decisions since the controller's creation. What became of a request is in the phone's reports.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellCounters {
    pub accepted_count: u64,
    /// Refusals for lack of capacity.
    pub overloaded_count: u64,
    /// Refusals for any reason.
    pub refused_count: u64,
    pub resumed_count: u64,
    pub takeover_count: u64,
}

/// The counters of [`PlannerStatistics`], summed over the controller's current and earlier planners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerTotals {
    pub transmission_counts: [u64; MAX_TERMS],
    pub rescue_piece_count: u64,
    pub spare_piece_count: u64,
    pub peak_origin_percents: [u32; xorcast_admission::Scenario::ALL.len()],
}

impl PlannerTotals {
    pub(super) fn add_planner(&mut self, statistics: &PlannerStatistics) {
        for (total, count) in self.transmission_counts.iter_mut().zip(statistics.transmission_counts) {
            *total += count;
        }
        self.rescue_piece_count += statistics.rescue_piece_count;
        self.spare_piece_count += statistics.spare_piece_count;
        for (peak, percent) in self.peak_origin_percents.iter_mut().zip(statistics.peak_origin_percents) {
            *peak = percent.max(*peak);
        }
    }
}
