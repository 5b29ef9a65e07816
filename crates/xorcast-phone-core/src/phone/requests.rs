//! The life of a request, from the fan's call to its `Close`. Only the app can end an accepted request early.
//!
//! Admission counts on the phone's placement record, so the app hears of an acceptance only after the phone has
//! verified its cached pieces. If some are damaged, the request is admitted again, or refused.

use std::time::Duration;

use xorcast_coding::verify_manifest;
use xorcast_proto::timing::{
    DECISION_TIMEOUT, FINAL_FETCH_MARGIN, MIN_SUSPENSION, PROGRESS_INTERVAL, estimate_decode_time,
};
use xorcast_proto::{
    Acceptance, Accepted, CloseOutcome, ContentId, Epoch, IntactPieces, MAX_CLIP_ID_BYTES, MAX_OPEN_REQUESTS_PER_PHONE,
    PhoneMessage, Progress, RefusalReason, ReplicaIndex, RequestSerial, RoundTag, Signed, Timestamp,
};

use super::Phone;
use crate::download::Download;
use crate::{AcceptedClip, ClipVersion, DownloadError, Output, RequestEvent};

/// A local refusal suggests a retry after one to two times this.
const LOCAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// After this many unacknowledged reports, the planner may have lost the request, so the next one is a `Resume`.
const MAX_UNACKNOWLEDGED_REPORTS: u32 = 5;
/// A frame of one of this many latest rounds does not count as a first appearance of its round.
const RECENT_ROUND_COUNT: usize = 16;
/// After a suspension, the final fetch waits this long for the planner to reschedule the request.
const RESCHEDULING_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct UndecidedRequest {
    serial: RequestSerial,
    clip_id: String,
    allows_low_rendition: bool,
    requested_at: Timestamp,
    /// The epoch of the first planner to which the request was sent.
    first_epoch: Option<Epoch>,
    intact_pieces: Option<Box<IntactPieces>>,
}

impl UndecidedRequest {
    pub fn get_timeout(&self) -> Timestamp {
        self.requested_at + DECISION_TIMEOUT
    }
}

/// The frame statistics of [`Progress`].
#[derive(Default)]
pub(super) struct FrameCounter {
    frame_count: u32,
    latest_round: Option<(RoundTag, u32)>,
    earlier_rounds: [Option<RoundTag>; RECENT_ROUND_COUNT],
}

impl FrameCounter {
    pub fn count_frame(&mut self, round: RoundTag) {
        self.frame_count = self.frame_count.wrapping_add(1);
        match &mut self.latest_round {
            Some((latest, count)) if *latest == round => *count = count.wrapping_add(1),
            _ if self.earlier_rounds.contains(&Some(round)) => {}
            latest => {
                self.earlier_rounds.copy_within(..RECENT_ROUND_COUNT - 1, 1);
                self.earlier_rounds[0] = latest.replace((round, 1)).map(|(previous, _)| previous);
            }
        }
    }
}

pub(super) struct AcceptedRequest {
    pub serial: RequestSerial,
    pub content: ContentId,
    pub acceptance: Box<Signed<Acceptance>>,
    pub final_fetch_at: Timestamp,
    pub frames: FrameCounter,
    pub is_final_fetch_due: bool,
    /// Present until the app has been told of the acceptance.
    unconfirmed: Option<Box<UnconfirmedAcceptance>>,
    /// Until then, a `Resume` reports a suspension.
    suspension_reported_until: Timestamp,
    next_report_at: Timestamp,
    unacknowledged_report_count: u32,
    is_piece_set_requested: bool,
}

struct UnconfirmedAcceptance {
    request: UndecidedRequest,
    admitted_deficit: u32,
}

impl AcceptedRequest {
    pub fn get_timeout(&self) -> Timestamp {
        let decision = self.unconfirmed.as_ref().map(|unconfirmed| unconfirmed.request.get_timeout());
        let final_fetch = (!self.is_final_fetch_due).then(|| self.get_final_fetch_start());
        decision.into_iter().chain(final_fetch).fold(self.next_report_at, Timestamp::min)
    }

    fn get_final_fetch_start(&self) -> Timestamp {
        self.final_fetch_at.max(self.suspension_reported_until)
    }

    pub fn describe_clip(&self, manifest: &xorcast_proto::Manifest) -> ClipVersion {
        let Acceptance { content, version, .. } = self.acceptance.payload;
        ClipVersion { content, version, clip_hash: manifest.clip_hash, size_bytes: manifest.size_bytes }
    }
}

impl Phone {
    /// Requests the current version of a clip. `serial` must exceed every earlier one, across restarts too.
    /// With `allows_low_rendition`, the phone gets the low rendition if the original does not fit.
    pub fn request_clip(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        clip_id: String,
        allows_low_rendition: bool,
        outputs: &mut Vec<Output>,
    ) {
        self.reporter.open_request(now, serial, &clip_id, self.get_cell(), self.config.deadline);
        if clip_id.len() > MAX_CLIP_ID_BYTES {
            return self.refuse_locally(now, serial, RefusalReason::UnknownClip, outputs);
        }
        if self.count_open_requests() >= MAX_OPEN_REQUESTS_PER_PHONE {
            return self.refuse_locally(now, serial, RefusalReason::TooManyRequests, outputs);
        }
        let request = UndecidedRequest {
            serial,
            clip_id,
            allows_low_rendition,
            requested_at: now,
            first_epoch: None,
            intact_pieces: None,
        };
        self.undecided_requests.push(request);
        self.send_request(now, self.undecided_requests.len() - 1, outputs);
    }

    /// Returns whether the request was open. It produces no further [`RequestEvent`].
    pub fn cancel_request(&mut self, now: Timestamp, serial: RequestSerial, outputs: &mut Vec<Output>) -> bool {
        let open_count = self.count_open_requests();
        self.undecided_requests.retain(|request| request.serial != serial);
        self.accepted_requests.retain(|request| request.serial != serial);
        let was_open = self.count_open_requests() < open_count;
        if was_open {
            self.reporter.record_cancellation(now, serial);
            self.remove_unrequested_downloads(now, outputs);
            self.link.send_close(now, serial, CloseOutcome::Cancelled, outputs);
        }
        was_open
    }

    /// Returns the share, from 0 to 1, of an accepted request's symbols that the phone has.
    pub fn get_received_share(&self, serial: RequestSerial) -> Option<f64> {
        let request = &self.accepted_requests[self.find_accepted_request(serial)?];
        let download = &self.downloads[self.find_download(request.content)?];
        Some(1.0 - f64::from(download.get_deficit()) / f64::from(download.manifest.payload.source_piece_count))
    }

    pub fn count_open_requests(&self) -> usize {
        self.undecided_requests.len() + self.accepted_requests.len()
    }

    fn find_accepted_request(&self, serial: RequestSerial) -> Option<usize> {
        self.accepted_requests.iter().position(|request| request.serial == serial)
    }

    fn take_undecided_request(&mut self, serial: RequestSerial) -> Option<UndecidedRequest> {
        self.undecided_requests.extract_if(.., |request| request.serial == serial).next()
    }

    fn send_request(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let epoch = self.get_epoch();
        let request = &mut self.undecided_requests[index];
        request.first_epoch = request.first_epoch.or(epoch);
        let (serial, clip_id, age) = (request.serial, request.clip_id.clone(), now - request.requested_at);
        let (allows_low_rendition, intact_pieces) = (request.allows_low_rendition, request.intact_pieces.clone());
        self.link.send_to_planner(
            PhoneMessage::Request { serial, clip_id, allows_low_rendition, age, intact_pieces },
            outputs,
        );
        self.link.expect_reply(now);
    }

    fn emit_event(&mut self, now: Timestamp, serial: RequestSerial, event: RequestEvent, outputs: &mut Vec<Output>) {
        self.reporter.record_event(now, serial, &event);
        outputs.push(Output::Request { serial, event });
    }

    fn refuse_locally(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        reason: RefusalReason,
        outputs: &mut Vec<Output>,
    ) {
        let retry_after = LOCAL_RETRY_DELAY + self.draw_jitter(LOCAL_RETRY_DELAY);
        self.emit_event(now, serial, RequestEvent::Refused { reason, retry_after }, outputs);
    }

    pub(super) fn refuse_expired_requests(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        while let Some(index) = self.undecided_requests.iter().position(|request| request.get_timeout() <= now) {
            let serial = self.undecided_requests[index].serial;
            self.refuse_locally(now, serial, RefusalReason::Unavailable, outputs);
            self.cancel_request(now, serial, outputs);
        }
        // A refusal is no longer possible, so a cache that is slow to read counts as intact.
        let is_expired = |request: &&AcceptedRequest| {
            request.unconfirmed.as_ref().is_some_and(|unconfirmed| unconfirmed.request.get_timeout() <= now)
        };
        while let Some(request) = self.accepted_requests.iter().find(is_expired) {
            self.confirm_requests(now, request.content, outputs);
        }
    }

    /// Sends every open request to the planner.
    pub(super) fn repeat_requests(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        (0..self.accepted_requests.len()).for_each(|index| self.send_resume(now, index, outputs));
        (0..self.undecided_requests.len()).for_each(|index| self.send_request(now, index, outputs));
    }

    /// An acceptance has committed, so it is valid even if its sender is no longer the planner.
    pub(super) fn handle_accepted(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        accepted: Accepted,
        outputs: &mut Vec<Output>,
    ) {
        let Acceptance { request: id, content, encoding_hash, .. } = accepted.acceptance.payload;
        let (serial, is_from_planner) = (id.serial, self.link.get_planner() == Some(replica));
        let Some(undecided) = self.take_undecided_request(serial) else {
            match self.find_accepted_request(serial) {
                Some(index) if is_from_planner => self.send_resume(now, index, outputs),
                Some(_) => {}
                None => {
                    let message = PhoneMessage::Close { serial, outcome: CloseOutcome::Cancelled };
                    self.link.send_to_replica(replica, message, outputs);
                }
            }
            return;
        };
        // A coordinator that was restored from a backup can assign a content ID to a second clip.
        if self.find_download(content).is_some_and(|index| {
            xorcast_coding::hash_encoding(&self.downloads[index].manifest.payload) != encoding_hash
        }) {
            self.refuse_locally(now, serial, RefusalReason::Unavailable, outputs);
            return self.link.send_close(now, serial, CloseOutcome::Cancelled, outputs);
        }
        let (deadline, size_bytes) =
            (undecided.requested_at + self.config.deadline, accepted.manifest.payload.size_bytes);
        let was_suspended = now > undecided.get_timeout();
        let is_resume_needed = was_suspended || !is_from_planner || undecided.first_epoch != self.get_epoch();
        let unconfirmed = UnconfirmedAcceptance { request: undecided, admitted_deficit: accepted.admitted_deficit };
        let request = AcceptedRequest {
            serial,
            content,
            acceptance: Box::new(accepted.acceptance.clone()),
            final_fetch_at: deadline - FINAL_FETCH_MARGIN - estimate_decode_time(size_bytes, self.config.decode_mb_s),
            frames: FrameCounter::default(),
            is_final_fetch_due: false,
            unconfirmed: Some(Box::new(unconfirmed)),
            suspension_reported_until: if was_suspended { now + RESCHEDULING_TIMEOUT } else { now },
            next_report_at: now + PROGRESS_INTERVAL,
            unacknowledged_report_count: 0,
            is_piece_set_requested: false,
        };
        let index = self.accepted_requests.len();
        self.accepted_requests.push(request);
        if self.find_download(content).is_none()
            && let Err(error) = self.verify_accepted(&accepted).and_then(|()| self.start_download(&accepted, outputs))
        {
            return self.fail_requests(now, content, error, outputs);
        }
        if is_resume_needed {
            self.send_resume(now, index, outputs);
        } else {
            self.send_progress(now, index, outputs);
        }
        if !self.get_download(content).is_cache_unverified {
            self.confirm_requests(now, content, outputs);
        }
        self.advance_downloads(now, outputs);
    }

    fn get_download(&self, content: ContentId) -> &Download {
        &self.downloads[self.find_download(content).expect("an accepted request has a download")]
    }

    /// Announces each unconfirmed acceptance for `content`, or repeats the request if the phone lacks more than admitted.
    pub(super) fn confirm_requests(&mut self, now: Timestamp, content: ContentId, outputs: &mut Vec<Output>) {
        let mut index = 0;
        while let Some(request) = self.accepted_requests.get_mut(index) {
            index += 1;
            let Some(unconfirmed) = request.unconfirmed.take_if(|_| request.content == content) else { continue };
            let download = self.get_download(content);
            if download.get_deficit() <= unconfirmed.admitted_deficit {
                let request = &self.accepted_requests[index - 1];
                let clip = AcceptedClip {
                    clip: request.describe_clip(&download.manifest.payload),
                    rendition: request.acceptance.payload.rendition,
                    manifest: download.manifest.clone(),
                    buffer: download.clip.clone(),
                };
                self.emit_event(now, unconfirmed.request.serial, RequestEvent::Accepted(clip), outputs);
                continue;
            }
            let intact_pieces = Some(Box::new(IntactPieces { content, pieces: download.store.list_cached_pieces() }));
            index -= 1;
            self.accepted_requests.remove(index);
            self.undecided_requests.push(UndecidedRequest { intact_pieces, ..unconfirmed.request });
            self.send_request(now, self.undecided_requests.len() - 1, outputs);
        }
        self.remove_unrequested_downloads(now, outputs);
    }

    pub(super) fn handle_rescheduled(
        &mut self,
        now: Timestamp,
        acceptance: Box<Signed<Acceptance>>,
        outputs: &mut Vec<Output>,
    ) {
        let Some(index) = self.find_accepted_request(acceptance.payload.request.serial) else { return };
        let request = &mut self.accepted_requests[index];
        let (content, delay) = (request.content, acceptance.payload.deadline - request.acceptance.payload.deadline);
        if !delay.is_zero() {
            (request.acceptance, request.is_final_fetch_due) = (acceptance, false);
            request.final_fetch_at += delay;
            self.cancel_fetches(now, |fetch| fetch.content == content, outputs);
        }
    }

    fn verify_accepted(&self, accepted: &Accepted) -> Result<(), DownloadError> {
        let encoding_hash = &accepted.acceptance.payload.encoding_hash;
        let actual = verify_manifest(&self.config.origin_key, &accepted.manifest, encoding_hash)?.geometry;
        let expected = self.config.geometry;
        if actual == expected { Ok(()) } else { Err(DownloadError::GeometryMismatch { expected, actual }) }
    }

    /// A former planner's refusal is ignored, because the request has been or will be repeated to the current one.
    pub(super) fn handle_refused(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        serial: RequestSerial,
        reason: RefusalReason,
        retry_after: Duration,
        outputs: &mut Vec<Output>,
    ) {
        if self.link.get_planner() != Some(replica) {
            return;
        }
        if self.take_undecided_request(serial).is_some() {
            self.emit_event(now, serial, RequestEvent::Refused { reason, retry_after }, outputs);
        } else if let Some(index) = self.find_accepted_request(serial) {
            self.send_resume(now, index, outputs);
        }
    }

    pub(super) fn handle_progress_ack(&mut self, serial: RequestSerial, is_piece_set_requested: bool) {
        if let Some(index) = self.find_accepted_request(serial) {
            let request = &mut self.accepted_requests[index];
            request.unacknowledged_report_count = 0;
            request.is_piece_set_requested |= is_piece_set_requested;
        }
    }

    pub(super) fn handle_request_timers(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for index in 0..self.accepted_requests.len() {
            if self.detect_suspension(now, index) {
                self.send_resume(now, index, outputs);
            }
            let request = &mut self.accepted_requests[index];
            request.is_final_fetch_due = now >= request.get_final_fetch_start();
            if request.next_report_at > now {
                continue;
            }
            for download in self.downloads.iter_mut().filter(|download| download.content == request.content) {
                (download.is_fetch_delayed, download.is_audit_permitted) = (false, true);
            }
            request.unacknowledged_report_count += 1;
            if request.unacknowledged_report_count > MAX_UNACKNOWLEDGED_REPORTS {
                self.send_resume(now, index, outputs);
            } else {
                self.send_progress(now, index, outputs);
            }
        }
    }

    /// Reports the progress of each request for `content` at once.
    pub(super) fn report_progress(&mut self, now: Timestamp, content: ContentId, outputs: &mut Vec<Output>) {
        for index in 0..self.accepted_requests.len() {
            if self.accepted_requests[index].content == content {
                self.send_progress(now, index, outputs);
            }
        }
    }

    /// Returns whether the request's report is so overdue that the phone must have been suspended.
    fn detect_suspension(&mut self, now: Timestamp, index: usize) -> bool {
        let request = &mut self.accepted_requests[index];
        let was_suspended = now - request.next_report_at >= MIN_SUSPENSION;
        if was_suspended {
            request.suspension_reported_until = now + RESCHEDULING_TIMEOUT;
            self.link.stop_expecting_reply();
        }
        was_suspended
    }

    fn send_progress(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        if self.detect_suspension(now, index) {
            return self.send_resume(now, index, outputs);
        }
        let progress = self.build_progress(now, index);
        self.link.send_to_planner(PhoneMessage::Progress(progress), outputs);
        self.link.expect_reply(now);
    }

    fn send_resume(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        self.detect_suspension(now, index);
        let request = &mut self.accepted_requests[index];
        request.frames = FrameCounter::default();
        request.unacknowledged_report_count = 0;
        request.is_piece_set_requested = true;
        let (acceptance, was_suspended) = (request.acceptance.clone(), now < request.suspension_reported_until);
        let progress = self.build_progress(now, index);
        self.link.send_to_planner(PhoneMessage::Resume { acceptance, progress, was_suspended }, outputs);
        // The download ignores these senders, and a new planner has not heard the earlier reports.
        let AcceptedRequest { serial, content, .. } = self.accepted_requests[index];
        let senders = self.get_download(content).auditor.list_excluded_senders();
        if !senders.is_empty() {
            self.link.send_to_planner(PhoneMessage::ReportSenders { serial, senders }, outputs);
        }
    }

    /// Also schedules the next report.
    fn build_progress(&mut self, now: Timestamp, index: usize) -> Progress {
        let content = self.accepted_requests[index].content;
        let open_fetch_piece_count = self.count_open_fetch_pieces(content);
        let download = &self.downloads[self.find_download(content).expect("an accepted request has a download")];
        let request = &mut self.accepted_requests[index];
        request.next_report_at = now + PROGRESS_INTERVAL;
        Progress {
            serial: request.serial,
            segments: [xorcast_proto::SegmentProgress { deficit: download.get_deficit(), open_fetch_piece_count }]
                .into_iter()
                .collect(),
            frame_count: request.frames.frame_count,
            latest_round: request.frames.latest_round,
            pieces: std::mem::take(&mut request.is_piece_set_requested).then(|| download.store.build_piece_set()),
        }
    }

    pub(super) fn fail_requests(
        &mut self,
        now: Timestamp,
        content: ContentId,
        error: DownloadError,
        outputs: &mut Vec<Output>,
    ) {
        self.close_requests(now, content, |_| RequestEvent::Failed(error.clone()), outputs);
    }

    /// Ends each accepted request for `content`, and its download.
    pub(super) fn close_requests(
        &mut self,
        now: Timestamp,
        content: ContentId,
        mut build_event: impl FnMut(&AcceptedRequest) -> RequestEvent,
        outputs: &mut Vec<Output>,
    ) {
        let requests: Vec<_> = self.accepted_requests.extract_if(.., |request| request.content == content).collect();
        self.remove_unrequested_downloads(now, outputs);
        for request in requests {
            let event = build_event(&request);
            let outcome = match &event {
                RequestEvent::Completed(clip) => CloseOutcome::Completed(clip.source_bytes),
                _ => CloseOutcome::Cancelled,
            };
            self.emit_event(now, request.serial, event, outputs);
            self.link.send_close(now, request.serial, outcome, outputs);
        }
    }
}
