//! Reports the stages of each request to the coordinator, for its statistics and its estimate of the demand.
//!
//! Reports are repeated until a majority has recorded them, and the coordinator discards duplicates. They are lost if
//! the process ends first. A play is reported until its first booking ends. If its fan has had video by then, it counts
//! as completed, after a wait of its startup time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::{
    CellId, Completion, MAX_CLIP_ID_BYTES, MAX_PLAYBACK_TIME, MAX_REQUEST_REPORTS, Manifest, PhoneMessage, Rendition,
    RequestReport, RequestSerial, RequestStage, Signed, SourceBytes, Timestamp,
};

use crate::RequestEvent;
use crate::planner_clock::extrapolate_time;

/// Playback cannot begin with less video than this.
const INITIAL_BUFFER: Duration = Duration::from_secs(1);
/// The interval doubles with each unanswered message, [`MAX_DOUBLING_COUNT`] times.
const RETRY_INTERVAL: Duration = Duration::from_millis(1500);
const MAX_DOUBLING_COUNT: usize = 2;
/// Further reports are dropped until the coordinator answers.
const MAX_UNRECORDED_REPORTS: usize = 1024;
/// No repetition orders a request and the end of a match that are within one round trip. Each `RepeatReports` therefore
/// doubles a tolerance, from this value, that is added to `min_sent_at`.
const MIN_CLOCK_TOLERANCE: Duration = Duration::from_millis(10);

struct OpenRequest {
    serial: RequestSerial,
    clip_id: String,
    cell: CellId,
    requested_at: Timestamp,
    is_play: bool,
    acceptance: Option<(Rendition, Arc<Signed<Manifest>>)>,
    /// `None` once the request is late.
    deadline: Option<Timestamp>,
    /// The playback time up to which the clip is readable.
    buffered_time: Duration,
    /// The earliest start of playback at which the readable part does not stall.
    startup: Duration,
}

impl OpenRequest {
    fn get_timeout(&self) -> Option<Timestamp> {
        let delay = if self.is_play { self.buffered_time.min(MAX_PLAYBACK_TIME) } else { Duration::ZERO };
        self.deadline.filter(|_| self.acceptance.is_some()).map(|deadline| deadline + delay + Duration::from_micros(1))
    }

    fn describe_completion(&self, now: Timestamp, source_bytes: SourceBytes) -> RequestStage {
        let startup = self.measure_wait(now);
        RequestStage::Completed(Completion {
            rendition: self.acceptance.as_ref().map(|(rendition, _)| *rendition).unwrap_or_default(),
            wait: if self.is_play { startup } else { now - self.requested_at },
            startup: self.deadline.and(Some(startup)),
            source_bytes,
        })
    }

    fn create_report(&self, stage: RequestStage) -> (Timestamp, RequestReport) {
        (
            self.requested_at,
            RequestReport { serial: self.serial, clip_id: self.clip_id.clone(), cell: self.cell, stage, age_ms: 0 },
        )
    }

    /// Returns how long a player has waited until `now`, at its start and in stalls.
    fn measure_wait(&self, now: Timestamp) -> Duration {
        let playable_time = if self.buffered_time >= INITIAL_BUFFER { self.buffered_time } else { Duration::ZERO };
        self.startup.max((now - self.requested_at).saturating_sub(playable_time))
    }

    /// Records that the first `stream_bytes` of the clip have become readable.
    fn extend_buffer(&mut self, now: Timestamp, stream_bytes: u64) {
        self.startup = self.measure_wait(now);
        let Some((_, manifest)) = &self.acceptance else { return };
        let mut segments = manifest.payload.list_segments().into_iter().enumerate();
        let missing = segments.find(|(index, _)| manifest.payload.get_segment_range(*index).end > stream_bytes);
        self.buffered_time = missing.map_or(Duration::MAX, |(_, segment)| segment.start_time);
    }
}

#[derive(Default)]
pub(super) struct RequestReporter {
    requests: Vec<OpenRequest>,
    /// Each with the time of its request.
    unrecorded: VecDeque<(Timestamp, RequestReport)>,
    /// The sequence of the last report that has left `unrecorded`. Sequences start at the first request's serial,
    /// because an acknowledgement for the app's previous run can arrive in this one.
    recorded_sequence: Option<u64>,
    send_at: Option<Timestamp>,
    unanswered_count: usize,
    /// A replica's time in its latest message, and the phone's time at which it was read.
    pub replica_time: Option<(Timestamp, Timestamp)>,
    clock_tolerance: Duration,
    /// The request with this serial is never opened, so its events are ignored.
    pub unreported_serial: Option<RequestSerial>,
}

impl RequestReporter {
    pub fn open_request(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        clip_id: &str,
        cell: CellId,
        limit: Duration,
        is_play: bool,
    ) {
        if self.unreported_serial == Some(serial) {
            return;
        }
        self.recorded_sequence.get_or_insert(serial.0.saturating_sub(1));
        self.requests.push(OpenRequest {
            serial,
            clip_id: if clip_id.len() <= MAX_CLIP_ID_BYTES { clip_id.to_owned() } else { String::new() },
            cell,
            requested_at: now,
            is_play,
            acceptance: None,
            deadline: Some(now + limit),
            buffered_time: Duration::ZERO,
            startup: Duration::ZERO,
        });
    }

    pub fn record_event(&mut self, now: Timestamp, serial: RequestSerial, event: &RequestEvent) {
        self.report_late_requests(now);
        let Some(request) = self.requests.iter_mut().find(|request| request.serial == serial) else { return };
        match event {
            RequestEvent::Accepted(accepted) => {
                request.acceptance = Some((accepted.rendition, accepted.manifest.clone()));
                let report = request.create_report(RequestStage::Accepted(accepted.rendition));
                self.enqueue_report(now, report);
            }
            RequestEvent::Readable { stream_bytes } => request.extend_buffer(now, *stream_bytes),
            RequestEvent::ReadableRanges { .. } | RequestEvent::Booking(_) => {}
            RequestEvent::Refused { reason, .. } => self.close_request(now, serial, RequestStage::Refused(*reason)),
            // No deadline has been promised to the app yet.
            RequestEvent::Failed(_) if request.acceptance.is_none() => {
                self.close_request(now, serial, RequestStage::Cancelled);
            }
            RequestEvent::Failed(_) => self.close_request(now, serial, RequestStage::Late),
            RequestEvent::Completed(completed) => {
                request.extend_buffer(now, u64::MAX);
                let stage = request.describe_completion(now, completed.source_bytes);
                self.close_request(now, serial, stage);
            }
        }
    }

    pub fn record_cancellation(&mut self, now: Timestamp, serial: RequestSerial, source_bytes: SourceBytes) {
        self.report_late_requests(now);
        if let Some(request) = self.requests.iter().find(|request| request.serial == serial) {
            let stage = match request.is_play && request.buffered_time >= INITIAL_BUFFER {
                true => request.describe_completion(now, source_bytes),
                false => RequestStage::Abandoned(request.measure_wait(now)),
            };
            self.close_request(now, serial, stage);
        }
    }

    /// A request that is already late reports nothing further but its completion.
    fn close_request(&mut self, now: Timestamp, serial: RequestSerial, stage: RequestStage) {
        let request = self.requests.extract_if(.., |request| request.serial == serial).next();
        if let Some(request) = request
            && (request.deadline.is_some() || matches!(stage, RequestStage::Completed(_)))
        {
            self.enqueue_report(now, request.create_report(stage));
        }
    }

    fn report_late_requests(&mut self, now: Timestamp) {
        let is_overdue = |request: &&mut OpenRequest| request.get_timeout().is_some_and(|timeout| timeout <= now);
        while let Some(request) = self.requests.iter_mut().find(is_overdue) {
            request.deadline = None;
            let report = request.create_report(RequestStage::Late);
            self.enqueue_report(now, report);
        }
    }

    fn enqueue_report(&mut self, now: Timestamp, report: (Timestamp, RequestReport)) {
        if self.unrecorded.len() < MAX_UNRECORDED_REPORTS {
            self.unrecorded.push_back(report);
            self.send_at.get_or_insert(now);
        }
    }

    pub fn handle_recorded(&mut self, now: Timestamp, sequence: u64) {
        let count = self.recorded_sequence.and_then(|recorded_sequence| sequence.checked_sub(recorded_sequence));
        let Some(count) = count.filter(|count| (1..=self.unrecorded.len() as u64).contains(count)) else { return };
        self.unrecorded.drain(..count as usize);
        self.recorded_sequence = Some(sequence);
        (self.send_at, self.unanswered_count) = ((!self.unrecorded.is_empty()).then_some(now), 0);
        self.clock_tolerance = Duration::ZERO;
    }

    /// Handles `RepeatReports`. The repetition does not count as a further attempt.
    pub fn schedule_repetition(&mut self, now: Timestamp, sent_at: Timestamp) {
        self.replica_time = Some((sent_at, now));
        if self.unanswered_count > 0 {
            (self.send_at, self.unanswered_count) = (Some(now), self.unanswered_count - 1);
            self.clock_tolerance = self.clock_tolerance.saturating_mul(2).max(MIN_CLOCK_TOLERANCE);
        }
    }

    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.requests.iter().filter_map(OpenRequest::get_timeout).chain(self.send_at).min()
    }

    /// Returns the message that is due, and how many earlier ones are unanswered.
    pub fn poll_message(&mut self, now: Timestamp) -> Option<(PhoneMessage, usize)> {
        self.report_late_requests(now);
        self.send_at.filter(|&send_at| send_at <= now)?;
        self.send_at = Some(now + RETRY_INTERVAL * (1 << self.unanswered_count.min(MAX_DOUBLING_COUNT)));
        self.unanswered_count += 1;
        let add_age = |(requested_at, report): &(Timestamp, RequestReport)| RequestReport {
            age_ms: (now - *requested_at).as_millis().try_into().unwrap_or(u32::MAX),
            ..report.clone()
        };
        let reports: Vec<_> = self.unrecorded.iter().take(MAX_REQUEST_REPORTS).map(add_age).collect();
        let sequence = self.recorded_sequence? + reports.len() as u64;
        let replica_time = self.replica_time.map(|reference| extrapolate_time(now, reference));
        let min_sent_at = replica_time.unwrap_or_default() + self.clock_tolerance;
        Some((PhoneMessage::ReportRequests { sequence, reports, min_sent_at }, self.unanswered_count - 1))
    }
}
