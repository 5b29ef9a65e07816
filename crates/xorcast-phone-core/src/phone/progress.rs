//! The progress reports of accepted requests, and their resumption at a planner.

use std::time::Duration;

use xorcast_proto::timing::{MAX_PROGRESS_INTERVAL, MIN_SUSPENSION, PROGRESS_INTERVAL, URGENT_PROGRESS_INTERVAL};
use xorcast_proto::{ContentId, PhoneMessage, Progress, ProgressPace, RequestSerial, SegmentProgress, Timestamp};

use super::frame_counter::FrameCounter;
use super::progress_state::{RESCHEDULING_TIMEOUT, RoundTripProbe};
use super::{AcceptedRequest, Phone};
use crate::Output;
use crate::fetcher::Fetch;
use crate::playback_clock::URGENCY_LEAD_TIME;

/// After this long without an acknowledgement, the planner may have lost the request, so the next report is a `Resume`.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// From this long before a segment is needed or the final fetch starts, the next report is never a slow one.
const SLOW_REPORT_MARGIN: Duration = Duration::from_millis(1300);
/// A report that is later than this has been delayed by a stall, and not by the jitter of a timer.
const MIN_STALL: Duration = Duration::from_millis(100);

impl Phone {
    pub(super) fn handle_progress_ack(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        is_piece_set_requested: bool,
        outputs: &mut Vec<Output>,
    ) {
        if let Some(index) = self.find_accepted_request(serial) {
            let state = &mut self.accepted_requests[index].progress;
            state.unacknowledged_since = None;
            state.is_piece_set_requested |= is_piece_set_requested;
            // An acknowledgement that has waited during a stall measures nothing.
            let has_stalled = now - state.next_report_at >= MIN_STALL || !state.stalled_time.is_zero();
            if let RoundTripProbe::SentAt(sent_at) =
                std::mem::replace(&mut state.round_trip_probe, RoundTripProbe::Ended)
                && self.link_meter.get_round_trip().is_some()
                && !has_stalled
            {
                self.record_round_trip(now, now - sent_at, outputs);
            }
        }
    }

    pub(super) fn handle_request_timers(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for index in 0..self.accepted_requests.len() {
            if !self.accepted_requests[index].is_booked() {
                continue;
            }
            if self.detect_suspension(now, index) {
                self.send_resume(now, index, outputs);
            }
            let request = &mut self.accepted_requests[index];
            request.deadlines.mark_due_final_fetches(now, request.progress.suspension_reported_until);
            if request.progress.next_report_at > now {
                continue;
            }
            for download in self.downloads.iter_mut().filter(|download| download.content == request.content) {
                download.is_fetch_delayed = false;
                download.permit_audits(false);
            }
            let unacknowledged_time = now - *request.progress.unacknowledged_since.get_or_insert(now);
            if unacknowledged_time >= ACKNOWLEDGEMENT_TIMEOUT + self.link.extra_delay || request.progress.is_resume_due
            {
                self.send_resume(now, index, outputs);
            } else {
                self.send_progress(now, index, outputs);
            }
        }
    }

    /// Adds the held pieces to the next report of each request for `content`, so that the bus does not repeat them.
    pub(super) fn schedule_piece_set_report(&mut self, content: ContentId) {
        let requests = self.accepted_requests.iter_mut().filter(|request| request.content == content);
        requests.for_each(|request| request.progress.is_piece_set_requested = true);
    }

    /// Makes the next periodic report of each request for `content` a `Resume`.
    pub(super) fn schedule_resume(&mut self, content: ContentId) {
        let requests = self.accepted_requests.iter_mut().filter(|request| request.content == content);
        requests.for_each(|request| request.progress.is_resume_due = true);
    }

    /// Reports the progress of each request for `content` at once.
    pub(super) fn report_progress(&mut self, now: Timestamp, content: ContentId, outputs: &mut Vec<Output>) {
        for index in 0..self.accepted_requests.len() {
            if self.accepted_requests[index].content == content {
                self.send_progress(now, index, outputs);
            }
        }
    }

    /// Counts the delay of an overdue report as a stall. Returns whether that stall is too long for the reserve.
    fn detect_suspension(&mut self, now: Timestamp, index: usize) -> bool {
        let state = &mut self.accepted_requests[index].progress;
        let delay = now - state.next_report_at;
        if delay < MIN_STALL {
            return false;
        }
        state.stalled_time += delay;
        state.next_report_at = now;
        self.link.stop_expecting_reply();
        let was_suspended = delay >= MIN_SUSPENSION && state.stalled_time > self.config.tolerated_stall;
        if was_suspended {
            state.suspension_reported_until = now + RESCHEDULING_TIMEOUT;
        }
        was_suspended
    }

    pub(super) fn send_progress(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        if !self.accepted_requests[index].is_booked() {
            return;
        }
        if self.detect_suspension(now, index) {
            return self.send_resume(now, index, outputs);
        }
        let progress = self.build_progress(now, index);
        self.link.send_to_planner(PhoneMessage::Progress(progress), outputs);
        if let probe @ RoundTripProbe::Unsent = &mut self.accepted_requests[index].progress.round_trip_probe {
            *probe = RoundTripProbe::SentAt(now);
        }
        self.expect_reply(now);
    }

    pub(super) fn send_resume(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        if !self.accepted_requests[index].is_booked() {
            return;
        }
        self.detect_suspension(now, index);
        let request = &mut self.accepted_requests[index];
        (request.progress.frames, request.progress.round_trip_probe) = (FrameCounter::default(), RoundTripProbe::Ended);
        (request.progress.unacknowledged_since, request.progress.is_resume_due) = (None, false);
        request.progress.is_piece_set_requested = true;
        let (acceptance, was_suspended) =
            (request.acceptance.clone(), now < request.progress.suspension_reported_until);
        let time_left = request.deadline + request.acceptance.payload.get_span() - now;
        let progress = self.build_progress(now, index);
        self.link.send_to_planner(PhoneMessage::Resume { acceptance, progress, was_suspended, time_left }, outputs);
        // The download ignores these senders, and a new planner has not heard the earlier reports.
        let AcceptedRequest { serial, content, .. } = self.accepted_requests[index];
        let senders = self.get_download(content).auditor.list_excluded_senders();
        if !senders.is_empty() {
            self.link.send_to_planner(PhoneMessage::ReportSenders { serial, senders }, outputs);
        }
    }

    fn select_report_interval(&self, now: Timestamp, request: &AcceptedRequest) -> Duration {
        let (download, horizon) = (self.get_download(request.content), now + SLOW_REPORT_MARGIN);
        let is_ending = request.deadlines.find_next_deadline(download).is_some_and(|next| {
            next.final_fetch_at.max(request.progress.suspension_reported_until) <= horizon + MAX_PROGRESS_INTERVAL
        });
        match self.link.progress_pace {
            ProgressPace::Minimal if is_ending => PROGRESS_INTERVAL,
            ProgressPace::Minimal => MAX_PROGRESS_INTERVAL,
            _ if download.has_urgent_deficit(now) => URGENT_PROGRESS_INTERVAL,
            ProgressPace::Relaxed
                if !is_ending
                    && !download.has_urgent_deficit(horizon - URGENCY_LEAD_TIME)
                    && request.progress.unacknowledged_since.is_none_or(|since| since == now) =>
            {
                MAX_PROGRESS_INTERVAL
            }
            _ => PROGRESS_INTERVAL,
        }
    }

    /// Also schedules the next report.
    fn build_progress(&mut self, now: Timestamp, index: usize) -> Progress {
        let request = &self.accepted_requests[index];
        let download = self.get_download(request.content);
        let counts = download.list_deficits().into_iter().zip(self.count_open_fetch_pieces(download));
        let list_pieces = || {
            let are_partial_pieces_missing = download.are_origins_unreachable || self.is_origin_unusable(download);
            let mut pieces = download.collect_pieces(|store| store.list_held_pieces(are_partial_pieces_missing));
            let inherited = self.fetcher.list_fetches(download.content).filter(|fetch| fetch.is_inherited);
            inherited.flat_map(Fetch::list_remaining_pieces).for_each(|&piece| pieces.insert(piece));
            pieces
        };
        let progress = Progress {
            serial: request.serial,
            segments: counts
                .map(|(deficit, open_fetch_piece_count)| SegmentProgress { deficit, open_fetch_piece_count })
                .collect(),
            frame_count: request.progress.frames.frame_count,
            latest_round: request.progress.frames.get_latest_round(),
            overlapping_rounds: request.progress.frames.list_overlapping_rounds(),
            pieces: request.progress.is_piece_set_requested.then(list_pieces),
            stalled_ms: request.progress.stalled_time.as_millis().try_into().unwrap_or(u32::MAX),
        };
        let interval = self.select_report_interval(now, request);
        let state = &mut self.accepted_requests[index].progress;
        (state.next_report_at, state.is_piece_set_requested) = (now + interval, false);
        progress
    }
}
