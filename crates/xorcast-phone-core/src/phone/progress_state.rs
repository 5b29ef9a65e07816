//! What an accepted request keeps between its progress reports.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::PROGRESS_INTERVAL;

use super::frame_counter::FrameCounter;
use super::report_filter::ReportFilter;

pub(super) struct ProgressState {
    pub frames: FrameCounter,
    /// Until then, a `Resume` reports a suspension.
    pub suspension_reported_until: Timestamp,
    pub next_report_at: Timestamp,
    /// The sum of the delays of the reports that a stall has made late, less the postponements of the deadline.
    pub stalled_time: Duration,
    /// The time of the first periodic report that has asked for an acknowledgement since the last acknowledgement or `Resume`.
    pub(super) unacknowledged_since: Option<Timestamp>,
    pub(super) round_trip_probe: RoundTripProbe,
    pub(super) is_piece_set_requested: bool,
    /// The last acknowledgment has requested the piece set. That applies to each report in a busy cell.
    pub(super) is_supply_short: bool,
    pub(super) is_resume_due: bool,
    pub(super) filter: ReportFilter,
}

impl ProgressState {
    pub fn new(now: Timestamp, stalled_time: Duration) -> Self {
        Self {
            frames: FrameCounter::default(),
            suspension_reported_until: if stalled_time.is_zero() { now } else { now + RESCHEDULING_TIMEOUT },
            next_report_at: now + PROGRESS_INTERVAL,
            stalled_time,
            unacknowledged_since: None,
            round_trip_probe: RoundTripProbe::Unsent,
            is_piece_set_requested: false,
            is_supply_short: false,
            is_resume_due: false,
            filter: ReportFilter::default(),
        }
    }
}

/// After a suspension, the final fetch waits this long for the planner to reschedule the request.
pub(super) const RESCHEDULING_TIMEOUT: Duration = Duration::from_millis(1500);

/// An acknowledgement names no report, so only that of a request's first report measures the round trip.
#[derive(Clone, Copy)]
pub(super) enum RoundTripProbe {
    Unsent,
    SentAt(Timestamp),
    Ended,
}
