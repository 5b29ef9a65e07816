//! What a page shows. The coordinator fills it from the replicated totals, and a finished run from its records.

use serde::{Deserialize, Serialize};
pub use xorcast_proto::RequestCounts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// Something has failed, and needs an operator.
    Critical,
    /// It explains the figures, and may need no action.
    Warning,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alert {
    pub severity: Severity,
    pub summary: String,
    /// What the reader should do.
    pub remedy: String,
}

impl Alert {
    pub fn new(severity: Severity, summary: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self { severity, summary: summary.into(), remedy: remedy.into() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhoneCounts {
    pub phone_count: u64,
    pub sharer_count: u64,
}

/// The p50 and the p99 startup time in seconds, where each request is known. They override the counts' histogram.
pub type ExactStartups = Option<[f64; 2]>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CellView {
    pub counts: RequestCounts,
    pub exact_startups_s: ExactStartups,
    pub phones: PhoneCounts,
    /// A current fault, in a few words. It sorts the cell first.
    pub fault: Option<&'static str>,
    /// Further rows for the cell's details.
    pub details: Vec<Row>,
}

/// Returns the counts of all `cells` together.
pub fn sum_phones(cells: &[CellView]) -> PhoneCounts {
    PhoneCounts {
        phone_count: cells.iter().map(|cell| cell.phones.phone_count).sum(),
        sharer_count: cells.iter().map(|cell| cell.phones.sharer_count).sum(),
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClipView {
    pub clip_id: String,
    pub title: Option<String>,
    pub counts: RequestCounts,
    pub exact_startups_s: ExactStartups,
    /// Further rows for the clip's details.
    pub details: Vec<Row>,
}

/// One Wi-Fi channel.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChannelView {
    pub channel: u64,
    pub configured_mbit_s: f64,
    /// Present while other traffic leaves less than the configured rate.
    pub measured_mbit_s: Option<f64>,
    /// The rate that the accepted requests need.
    pub booked_mbit_s: f64,
    pub open_request_count: u64,
    /// The match's refusals because the channel was full.
    pub refused_count: u64,
}

/// What happened in the whole venue during one interval of the time series.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Interval {
    pub end_s: f64,
    pub duration_s: f64,
    /// Samples are missing, so the charts show nothing for this interval.
    pub is_gap: bool,
    /// Only the decisions and the bytes are drawn.
    pub counts: RequestCounts,
    /// Egress under the cap; `None` if it is unknown.
    pub origin_bytes_per_second: Option<f64>,
    pub phones: PhoneCounts,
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

    pub fn with_text(label: impl Into<String>, value: impl Into<String>) -> Self {
        Self::new(label, value, Indicator::None)
    }
}

/// One large number at the top of the page.
#[derive(Clone, Debug, PartialEq)]
pub struct Figure {
    pub name: &'static str,
    pub value: String,
    pub note: String,
    pub is_failed: bool,
}

impl Figure {
    pub fn new(name: &'static str, value: impl Into<String>, note: impl Into<String>) -> Self {
        Self { name, value: value.into(), note: note.into(), is_failed: false }
    }

    pub fn with_share(name: &'static str, part: u64, total: u64, unit: &str) -> Self {
        let note = format!("{} of {} {unit}", crate::format_count(part), crate::format_count(total));
        Self::new(name, crate::format_share(part, total), note)
    }
}

/// What the page leads with before kickoff.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReadinessView {
    pub figures: Vec<Figure>,
    /// Worst first.
    pub cells: Vec<Row>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct VenueView {
    pub title: String,
    pub badges: Vec<String>,
    /// The page updates itself, and its time axis ends at the present.
    pub is_live: bool,
    pub alerts: Vec<Alert>,
    pub readiness: Option<ReadinessView>,
    pub deadline_s: f64,
    pub origin_cap_mbit_s: f64,
    pub exact_startups_s: ExactStartups,
    /// Indexed by cell.
    pub cells: Vec<CellView>,
    /// The clips that have a request.
    pub clips: Vec<ClipView>,
    /// `None` in a venue whose channels have no limit.
    pub channels: Option<Vec<ChannelView>>,
    /// The reader's search for a cell, which is then listed first.
    pub cell_query: Option<String>,
    /// The same for a channel.
    pub channel_query: Option<String>,
    pub intervals: Vec<Interval>,
    /// Titles and rows of the tables below the charts.
    pub tables: Vec<(&'static str, Vec<Row>)>,
}
