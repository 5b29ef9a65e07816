//! What the checks have found out about each request.

use std::ops::Range;

use xorcast_proto::{CellId, Rendition};

use crate::{Outcome, RequestRecord, Workload};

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
    /// Returns the time from the planner's acceptance to the end. It is empty for a request that was not accepted.
    pub(super) fn get_open_period(&self, workload: &Workload) -> Range<f64> {
        let Some(decided_s) = self.record.decided_at_s.filter(|_| self.record.outcome != Outcome::Refused) else {
            return 0.0..0.0;
        };
        // The record has the time at which the phone has learned of the acceptance.
        let accepted_s = self.start_s.max(decided_s - workload.get_round_trip_s(self.phone));
        accepted_s..self.record.finished_at_s.unwrap_or(f64::INFINITY)
    }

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
