//! The progress reports of accepted requests, and their resumption at a planner.

use std::time::Duration;

use xorcast_proto::timing::{MAX_PROGRESS_INTERVAL, MIN_SUSPENSION, PROGRESS_INTERVAL, URGENT_PROGRESS_INTERVAL};
use xorcast_proto::{
    ContentId, GrantSerial, PhoneMessage, Progress, ProgressPace, ReplicaIndex, RequestSerial, SegmentProgress,
    Timestamp,
};

use super::frame_counter::FrameCounter;
use super::progress_state::{RESCHEDULING_TIMEOUT, RoundTripProbe};
use super::report_filter::Urgency;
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

/// The end of a fetch that `issuer` has granted.
#[derive(Clone, Copy)]
pub(super) struct GrantResult {
    pub issuer: ReplicaIndex,
    pub content: ContentId,
    pub grant: GrantSerial,
    pub fetched_count: u32,
}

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
            state.filter.record_ack();
            state.is_supply_short = is_piece_set_requested;
            state.is_piece_set_requested |= is_piece_set_requested && self.link.ack_interval.is_zero();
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
            let stalled_time = self.accepted_requests[index].progress.stalled_time;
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
            let state = &mut request.progress;
            let has_stalled = state.stalled_time != stalled_time;
            let timeout = ACKNOWLEDGEMENT_TIMEOUT + self.link.extra_delay;
            if state.unacknowledged_since.is_some_and(|since| now - since >= timeout) || state.is_resume_due {
                self.send_resume(now, index, outputs);
            } else if self.link.ack_interval.is_zero() {
                state.unacknowledged_since.get_or_insert(now);
                self.send_progress(now, index, outputs);
            } else {
                self.observe_progress(now, index);
                if has_stalled || self.needs_report(now, index) {
                    self.send_progress(now, index, outputs);
                } else {
                    self.restart_report_timer(now, index);
                }
            }
        }
    }

    fn observe_progress(&mut self, now: Timestamp, index: usize) {
        let deficit = self.get_download(self.accepted_requests[index].content).list_deficits().into_iter().sum();
        let state = &mut self.accepted_requests[index].progress;
        state.filter.observe_progress(now, state.frames.frame_count, deficit);
    }

    fn needs_report(&self, now: Timestamp, index: usize) -> bool {
        let request @ AcceptedRequest { progress: state, .. } = &self.accepted_requests[index];
        let (urgency, deficits) = (self.get_urgency(now, request), self.get_download(request.content).list_deficits());
        state.is_piece_set_requested || state.filter.needs_report(now, urgency, self.link.ack_interval, &deficits)
    }

    /// All results precede the progress reports, which no longer count those fetches as open.
    pub(super) fn report_grant_results(&mut self, now: Timestamp, results: &[GrantResult], outputs: &mut Vec<Output>) {
        let mut contents = Vec::from_iter(results.iter().map(|result| result.content));
        contents.dedup();
        let (first_output, last_result) = (outputs.len(), results.last());
        contents.into_iter().for_each(|content| self.report_progress(now, content, outputs));
        let mut reports = outputs.split_off(first_output);
        let mut separate_results = results;
        if let (Some(result), Some(Output::SendToReplica { replica, message: PhoneMessage::Progress(progress) })) =
            (last_result, reports.first_mut())
            && *replica == result.issuer
            && !self.link.ack_interval.is_zero()
        {
            progress.fetch_result = Some(Box::new((result.grant, result.fetched_count)));
            separate_results = &results[..results.len() - 1];
        }
        for &GrantResult { issuer, grant, fetched_count, .. } in separate_results {
            self.link.send_to_replica(issuer, PhoneMessage::FetchResult { grant, fetched_count }, outputs);
        }
        outputs.append(&mut reports);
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
        self.observe_progress(now, index);
        let is_ack_optional = self.is_ack_optional(now, index);
        let progress = self.build_progress(now, index, is_ack_optional);
        self.link.send_to_planner(PhoneMessage::Progress(progress), outputs);
        if is_ack_optional {
            return;
        }
        let state = &mut self.accepted_requests[index].progress;
        if let RoundTripProbe::Unsent = state.round_trip_probe {
            state.round_trip_probe = RoundTripProbe::SentAt(now);
        }
        if self.link.ack_interval.is_zero() {
            self.expect_reply(now);
        } else {
            state.unacknowledged_since.get_or_insert(now);
            let deferral = state.filter.get_unconfirmed_time(now);
            self.expect_deferred_reply(now, deferral);
        }
    }

    fn is_ack_optional(&self, now: Timestamp, index: usize) -> bool {
        let request @ AcceptedRequest { progress: state, .. } = &self.accepted_requests[index];
        !self.link.ack_interval.is_zero()
            && !state.filter.needs_ack(now, self.get_urgency(now, request), self.link.ack_interval)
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
        let progress = self.build_progress(now, index, false);
        self.accepted_requests[index].progress.filter.record_resume();
        self.link.send_to_planner(PhoneMessage::Resume { acceptance, progress, was_suspended, time_left }, outputs);
        // The download ignores these senders, and a new planner has not heard the earlier reports.
        let AcceptedRequest { serial, content, .. } = self.accepted_requests[index];
        let senders = self.get_download(content).auditor.list_excluded_senders();
        if !senders.is_empty() {
            self.link.send_to_planner(PhoneMessage::ReportSenders { serial, senders }, outputs);
        }
    }

    fn get_urgency(&self, now: Timestamp, request: &AcceptedRequest) -> Urgency {
        let (download, horizon) = (self.get_download(request.content), now + SLOW_REPORT_MARGIN);
        let next_deadline = request.deadlines.find_next_deadline(download);
        let time_left = next_deadline
            .map_or(Duration::MAX, |next| next.final_fetch_at.max(request.progress.suspension_reported_until) - now);
        // An overloaded planner gets no further reports for a player.
        let serves_player = self.link.progress_pace != ProgressPace::Minimal;
        if serves_player && download.has_urgent_deficit(now) {
            Urgency::Playback
        } else if time_left <= SLOW_REPORT_MARGIN + MAX_PROGRESS_INTERVAL {
            Urgency::Deadline
        } else if serves_player && download.has_urgent_deficit(horizon - URGENCY_LEAD_TIME) {
            Urgency::Approaching
        } else {
            Urgency::Slack { time_left }
        }
    }

    fn restart_report_timer(&mut self, now: Timestamp, index: usize) {
        let urgency = self.get_urgency(now, &self.accepted_requests[index]);
        let state = &mut self.accepted_requests[index].progress;
        let is_acknowledged = state.unacknowledged_since.is_none_or(|since| since == now);
        let is_relaxed = self.link.progress_pace == ProgressPace::Relaxed || !self.link.ack_interval.is_zero();
        let interval = match (urgency, self.link.progress_pace) {
            (Urgency::Playback, _) => URGENT_PROGRESS_INTERVAL,
            (Urgency::Slack { .. }, ProgressPace::Minimal) => MAX_PROGRESS_INTERVAL,
            (Urgency::Slack { .. }, _) if is_relaxed && is_acknowledged => MAX_PROGRESS_INTERVAL,
            _ => PROGRESS_INTERVAL,
        };
        state.next_report_at = state.filter.get_due_time().min(now + interval);
    }

    /// Also schedules the next report.
    fn build_progress(&mut self, now: Timestamp, index: usize, is_ack_optional: bool) -> Progress {
        let request @ AcceptedRequest { progress: state, .. } = &self.accepted_requests[index];
        let is_busy = !self.link.ack_interval.is_zero();
        let interval = is_busy.then(|| self.get_urgency(now, request).get_max_interval().min(self.link.ack_interval));
        let has_pieces =
            state.is_piece_set_requested || (is_busy && (state.is_supply_short || state.filter.is_piece_set_due(now)));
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
            pieces: has_pieces.then(list_pieces),
            stalled_ms: request.progress.stalled_time.as_millis().try_into().unwrap_or(u32::MAX),
            interval_ms: interval.map(|interval| interval.as_millis() as u16),
            is_ack_optional: is_busy && is_ack_optional,
            fetch_result: None,
        };
        let state = &mut self.accepted_requests[index].progress;
        state.is_piece_set_requested = false;
        state.filter.record_report(now, &progress);
        self.restart_report_timer(now, index);
        progress
    }
}
