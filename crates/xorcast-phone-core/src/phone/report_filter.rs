//! Which reports a request in a busy cell omits, and which of the others ask for an acknowledgment
//! (journal/progress-reports.md). The report timer runs as in any cell, because it also measures stalls.

use std::time::Duration;

use xorcast_proto::timing::MAX_ANNOUNCED_INTERVAL;
use xorcast_proto::timing::{MAX_PROGRESS_INTERVAL, PIECE_SET_INTERVAL, PLANNER_TIMEOUT, PROGRESS_INTERVAL};
use xorcast_proto::{PerSegment, Progress, Timestamp};

/// A request that no player waits for asks for an acknowledgment after this long without a useful frame.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(1);
/// The time until the final fetch holds at least this many report intervals.
const MIN_REMAINING_REPORT_COUNT: u32 = 5;
/// A report is due when a segment has received this many times as many pieces since the last one as it still lacks.
const MAX_UNREPORTED_RATIO: u32 = 2;

/// How soon a request needs the pieces that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// A player is about to need an incomplete segment.
    Playback,
    /// The final fetch is near.
    Deadline,
    /// [`Self::Playback`] can begin before a slow report.
    Approaching,
    /// The final fetch starts after `time_left`.
    Slack { time_left: Duration },
}

impl Urgency {
    /// Returns the longest time between two reports.
    pub fn get_max_interval(self) -> Duration {
        match self {
            Self::Playback | Self::Deadline => PROGRESS_INTERVAL,
            Self::Approaching => MAX_PROGRESS_INTERVAL,
            Self::Slack { time_left } => {
                (time_left / MIN_REMAINING_REPORT_COUNT).clamp(MAX_PROGRESS_INTERVAL, MAX_ANNOUNCED_INTERVAL)
            }
        }
    }
}

#[derive(Default)]
pub(super) struct ReportFilter {
    reported_at: Timestamp,
    /// When the planner expects the next report.
    due_at: Timestamp,
    reported_deficits: PerSegment<u32>,
    piece_set_sent_at: Timestamp,
    ack_requested_at: Timestamp,
    is_awaiting_ack: bool,
    /// The frame count and the sum of the deficits at the last observation.
    observed_counts: (u32, u32),
    /// The last observation that found useful frames, or the first one since an acknowledgment if that is later.
    unconfirmed_since: Option<Timestamp>,
}

impl ReportFilter {
    /// Call it at each expiry of the report timer, and before each report.
    pub fn observe_progress(&mut self, now: Timestamp, frame_count: u32, deficit: u32) {
        let (previous_count, previous_deficit) = std::mem::replace(&mut self.observed_counts, (frame_count, deficit));
        // A planner orders transmissions only while it hears its phones.
        if (frame_count != previous_count && deficit < previous_deficit) || self.unconfirmed_since.is_none() {
            self.unconfirmed_since = Some(now);
        }
    }

    pub fn record_ack(&mut self) {
        (self.unconfirmed_since, self.is_awaiting_ack) = (None, false);
    }

    /// Nothing answers a `Resume`, so the next expiry of the timer sends a report that asks for an acknowledgment.
    pub fn record_resume(&mut self) {
        *self = Self { piece_set_sent_at: self.piece_set_sent_at, ..Self::default() };
    }

    /// Returns for how long the request has had no evidence of a working planner.
    pub fn get_unconfirmed_time(&self, now: Timestamp) -> Duration {
        self.unconfirmed_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn is_planner_unconfirmed(&self, now: Timestamp, urgency: Urgency) -> bool {
        let timeout = match urgency {
            Urgency::Playback => PROGRESS_INTERVAL,
            Urgency::Deadline => Duration::ZERO,
            Urgency::Approaching | Urgency::Slack { .. } => MAX_UNCONFIRMED_TIME,
        };
        self.get_unconfirmed_time(now) >= timeout
    }

    pub fn needs_ack(&self, now: Timestamp, urgency: Urgency, ack_interval: Duration) -> bool {
        let elapsed = now - self.ack_requested_at;
        if self.is_awaiting_ack {
            elapsed >= PLANNER_TIMEOUT / 2
        } else {
            elapsed >= ack_interval || self.is_planner_unconfirmed(now, urgency)
        }
    }

    pub fn is_piece_set_due(&self, now: Timestamp) -> bool {
        now - self.piece_set_sent_at >= PIECE_SET_INTERVAL
    }

    pub fn get_due_time(&self) -> Timestamp {
        self.due_at
    }

    /// Returns whether the planner needs a report of `deficits` now.
    pub fn needs_report(&self, now: Timestamp, urgency: Urgency, ack_interval: Duration, deficits: &[u32]) -> bool {
        // The planner estimates the losses since the last report, and its error decides when a segment ends.
        let is_estimate_coarse = |(&reported, &deficit): (&u32, &u32)| {
            deficit > 0 && MAX_UNREPORTED_RATIO * deficit <= reported.saturating_sub(deficit)
        };
        now >= self.due_at.min(self.reported_at + urgency.get_max_interval())
            || (!self.is_awaiting_ack && self.needs_ack(now, urgency, ack_interval))
            || self.reported_deficits.iter().zip(deficits).any(is_estimate_coarse)
            || (urgency == Urgency::Playback && deficits != &self.reported_deficits[..])
    }

    pub fn record_report(&mut self, now: Timestamp, progress: &Progress) {
        self.reported_at = now;
        self.due_at = now + progress.get_interval().unwrap_or(MAX_PROGRESS_INTERVAL);
        self.reported_deficits = progress.segments.iter().map(|segment| segment.deficit).collect();
        if progress.pieces.is_some() {
            self.piece_set_sent_at = now;
        }
        if !progress.is_ack_optional {
            (self.ack_requested_at, self.is_awaiting_ack) = (now, true);
        }
    }
}
