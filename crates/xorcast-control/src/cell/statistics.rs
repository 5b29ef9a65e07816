//! One cell's figures for metrics and the dashboard.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_planner::PlannerStatistics;
use xorcast_proto::{CellId, Epoch, MAX_TERMS, SourceBytes};

/// Element `i` of [`RequestCounters::wait_histogram`] counts waits from `i` to `i + 1` seconds; the last has no limit.
pub const WAIT_BUCKET_COUNT: usize = 31;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CellStatistics {
    pub cell: CellId,
    /// Present while this replica plans the cell.
    pub planner: Option<(Epoch, PlannerStatistics)>,
    pub counters: RequestCounters,
    pub planner_totals: PlannerTotals,
}

/// Counters since the controller's creation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounters {
    pub accepted_count: u64,
    /// Refusals for lack of capacity.
    pub overloaded_count: u64,
    /// Refusals for any reason.
    pub refused_count: u64,
    pub resumed_count: u64,
    pub completed_count: u64,
    pub cancelled_count: u64,
    /// Completions after the deadline.
    pub late_count: u64,
    pub takeover_count: u64,
    /// As the phones report them on completion.
    pub source_bytes: SourceBytes,
    pub wait_histogram: [u64; WAIT_BUCKET_COUNT],
    pub wait_sum_s: f64,
}

impl RequestCounters {
    /// Each of the `reported` counts is limited to `clip_bytes`, because a phone can report any number.
    pub(super) fn record_completion(&mut self, wait: Duration, is_late: bool, reported: SourceBytes, clip_bytes: u64) {
        self.completed_count += 1;
        self.late_count += u64::from(is_late);
        self.wait_histogram[(wait.as_secs() as usize).min(WAIT_BUCKET_COUNT - 1)] += 1;
        self.wait_sum_s += wait.as_secs_f64();
        self.source_bytes.cache += reported.cache.min(clip_bytes);
        self.source_bytes.origin += reported.origin.min(clip_bytes);
        self.source_bytes.xor += reported.xor.min(clip_bytes);
        self.source_bytes.plain += reported.plain.min(clip_bytes);
    }
}

/// The counters of [`PlannerStatistics`], summed over the controller's current and earlier planners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerTotals {
    pub transmission_counts: [u64; MAX_TERMS],
    pub rescue_piece_count: u64,
    pub spare_piece_count: u64,
}

impl PlannerTotals {
    pub(super) fn add_planner(&mut self, statistics: &PlannerStatistics) {
        for (total, count) in self.transmission_counts.iter_mut().zip(statistics.transmission_counts) {
            *total += count;
        }
        self.rescue_piece_count += statistics.rescue_piece_count;
        self.spare_piece_count += statistics.spare_piece_count;
    }
}
