//! What a page shows. The coordinator fills it from live counters, and a finished run from its records.

use serde::{Deserialize, Serialize};

/// Names of the elements of [`RequestCounts::source_bytes`].
pub const SOURCE_NAMES: [&str; 4] = ["cache", "XOR", "plain", "origin"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
    /// Completed by the deadline.
    pub served_count: u64,
    /// Accepted, and neither abandoned nor served.
    pub late_count: u64,
    /// Useful bytes of the completed requests, in the order of [`SOURCE_NAMES`].
    pub source_bytes: [u64; 4],
    /// Element `i` counts the completions after `i` to `i + 1` seconds.
    pub wait_histogram: Vec<u64>,
}

impl RequestCounts {
    pub(crate) fn count_ended(&self) -> u64 {
        self.served_count + self.late_count + self.refused_count
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.combine_counts(other, u64::saturating_add);
    }

    pub(crate) fn combine_counts(&mut self, other: &Self, operator: fn(u64, u64) -> u64) {
        self.wait_histogram.resize(self.wait_histogram.len().max(other.wait_histogram.len()), 0);
        let totals = [
            (&mut self.accepted_count, &other.accepted_count),
            (&mut self.refused_count, &other.refused_count),
            (&mut self.served_count, &other.served_count),
            (&mut self.late_count, &other.late_count),
        ];
        let sources = self.source_bytes.iter_mut().zip(&other.source_bytes);
        let waits = self.wait_histogram.iter_mut().zip(&other.wait_histogram);
        sources.chain(waits).chain(totals).for_each(|(count, &operand)| *count = operator(*count, operand));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowd {
    pub phone_count: u64,
    pub sharer_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CellView {
    pub counts: RequestCounts,
    pub crowd: Crowd,
    /// A further line for the cell's tooltip.
    pub detail: Option<String>,
}

/// Returns the crowd of all `cells` together.
pub fn sum_crowds(cells: &[CellView]) -> Crowd {
    Crowd {
        phone_count: cells.iter().map(|cell| cell.crowd.phone_count).sum(),
        sharer_count: cells.iter().map(|cell| cell.crowd.sharer_count).sum(),
    }
}

/// What happened in the whole venue during one interval of the time series.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Interval {
    pub end_s: f64,
    pub duration_s: f64,
    pub counts: RequestCounts,
    /// Egress under the cap; `None` if it is unknown.
    pub origin_bytes_per_second: Option<f64>,
    pub crowd: Crowd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Good,
    Degraded,
    Failed,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Indicator {
    None,
    Health(Health),
    Progress { part: u64, total: u64 },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub label: String,
    pub value: String,
    pub indicator: Indicator,
}

impl Row {
    pub fn new(label: impl Into<String>, value: impl Into<String>, indicator: Indicator) -> Self {
        Self { label: label.into(), value: value.into(), indicator }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct VenueView {
    pub title: String,
    pub badges: Vec<String>,
    /// The page reloads itself, and its time axis ends at the present.
    pub is_live: bool,
    pub deadline_s: f64,
    pub origin_cap_mbit_s: f64,
    /// Indexed by cell.
    pub cells: Vec<CellView>,
    pub intervals: Vec<Interval>,
    /// Titles and rows of the tables below the charts.
    pub tables: Vec<(&'static str, Vec<Row>)>,
}
