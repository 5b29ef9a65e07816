//! When each segment of an accepted request is due, and when the phone fetches its remainder by itself.

use std::time::Duration;

use xorcast_proto::timing::FINAL_FETCH_MARGIN;
use xorcast_proto::{Acceptance, Manifest, PerSegment, Timestamp};

use crate::download::Download;

#[derive(Clone, Copy)]
pub(crate) struct SegmentDeadline {
    /// The time from the request's first deadline to this one. It is 0 except in a play.
    pub delay: Duration,
    pub final_fetch_at: Timestamp,
    pub is_final_fetch_due: bool,
}

/// A segment has no deadline if a play has skipped it, or has no booking.
#[derive(Default)]
pub(crate) struct SegmentDeadlines(PerSegment<Option<SegmentDeadline>>);

impl SegmentDeadlines {
    /// `first_deadline` is on the phone's clock.
    pub fn new(first_deadline: Timestamp, acceptance: &Acceptance, version: &Manifest) -> Self {
        let build_deadline =
            |delay| SegmentDeadline { delay, final_fetch_at: first_deadline + delay, is_final_fetch_due: false };
        let delays = acceptance.list_segment_delays(&version.list_segments());
        Self(delays.into_iter().map(|delay| delay.map(build_deadline)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_deadline(&self, segment: usize) -> Option<SegmentDeadline> {
        *self.0.get(segment)?
    }

    /// Returns the deadline of the first segment that has one and is not decoded.
    pub fn find_next_deadline(&self, download: &Download) -> Option<SegmentDeadline> {
        self.0.iter().zip(&download.segments).find_map(|(deadline, segment)| deadline.filter(|_| !segment.is_decoded()))
    }

    /// Returns the start of the next final fetch.
    pub fn get_timeout(&self) -> Option<Timestamp> {
        let waiting = self.0.iter().flatten().filter(|deadline| !deadline.is_final_fetch_due);
        waiting.map(|deadline| deadline.final_fetch_at).min()
    }

    pub fn are_all_final_fetches_due(&self) -> bool {
        self.0.iter().all(|deadline| deadline.is_some_and(|deadline| deadline.is_final_fetch_due))
    }

    /// No final fetch is due before `earliest_start`.
    pub fn mark_due_final_fetches(&mut self, now: Timestamp, earliest_start: Timestamp) {
        for deadline in self.0.iter_mut().flatten() {
            deadline.is_final_fetch_due = now >= deadline.final_fetch_at.max(earliest_start);
        }
    }

    pub fn postpone_deadlines(&mut self, delay: Duration) {
        for deadline in self.0.iter_mut().flatten() {
            (deadline.final_fetch_at, deadline.is_final_fetch_due) = (deadline.final_fetch_at + delay, false);
        }
    }

    /// Leaves time to decode each segment, and all others that are due by then. `estimate_decode_time` takes bytes.
    pub fn schedule_final_fetches(
        &mut self,
        first_deadline: Timestamp,
        download: &Download,
        estimate_decode_time: impl Fn(u64) -> Duration,
    ) {
        let undecoded = self.0.iter().zip(&download.segments).filter(|(_, segment)| !segment.is_decoded());
        let sizes: PerSegment<_> = undecoded
            .filter_map(|(deadline, segment)| Some((deadline.as_ref()?.delay, segment.codeword.manifest.size_bytes)))
            .collect();
        for deadline in self.0.iter_mut().flatten().filter(|deadline| !deadline.is_final_fetch_due) {
            let byte_count = sizes.iter().filter(|&&(delay, _)| delay <= deadline.delay).map(|(_, size)| size).sum();
            let lead_time = FINAL_FETCH_MARGIN + estimate_decode_time(byte_count);
            deadline.final_fetch_at = first_deadline + deadline.delay - lead_time;
        }
    }
}
