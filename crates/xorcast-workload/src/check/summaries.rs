//! What the checks have found out about each request.

use xorcast_proto::{CellId, Rendition};

use crate::RequestRecord;

/// One request or play with its record and the checker's classification.
#[derive(Clone, Copy)]
pub(crate) struct RequestSummary<'a> {
    pub record: &'a RequestRecord,
    pub start_s: f64,
    pub phone: usize,
    pub clip: usize,
    /// The phone's cell at the time of the request.
    pub cell: CellId,
    /// The workload cancels the request, or crashes its phone, before the deadline. Either has ended the play.
    pub is_abandoned: bool,
    /// `None` for a request.
    pub play: Option<PlaySummary>,
    /// The deadline, and the bytes that are due by then. For a late play, those of its first late segment.
    pub(super) due_s: f64,
    pub(super) due_bytes: u64,
    /// The deadline, plus the pauses of the request's own phone if those before it exceed a tolerated stall in all.
    pub(super) extended_deadline_s: f64,
    /// The time of the first cancel or crash that can end the request.
    pub(super) abandoned_at_s: Option<f64>,
    /// Present exactly if the request was played.
    pub startup_s: Option<f64>,
    /// If `is_abandoned`, how long the fan had waited for playback to begin or to continue.
    pub abandoned_wait_s: Option<f64>,
}

impl RequestSummary<'_> {
    pub fn is_played(&self) -> bool {
        self.startup_s.is_some()
    }

    pub fn is_served(&self) -> bool {
        self.is_played() && self.record.rendition == Rendition::Original
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct PlaySummary {
    /// Whether the play is in the denominator of the shares.
    pub is_counted: bool,
    /// It is valid, starts within [`STARTUP_TARGET_S`], and does not stall before its fan leaves.
    pub is_watched: bool,
    /// The same in the original rendition.
    pub is_smooth: bool,
}
