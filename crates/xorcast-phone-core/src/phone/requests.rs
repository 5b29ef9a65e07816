//! The life of a request, from the fan's call to its `Close`. Only the app can end an accepted request early.
//!
//! Admission counts on the phone's placement record, so the app hears of an acceptance only after the download's
//! [`CacheCheck`]. If that finds fewer pieces than admitted, the request is admitted again, or refused.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::{VerifyingKey, hash_encoding, verify_manifest};
use xorcast_proto::timing::DECISION_TIMEOUT;
use xorcast_proto::{
    Acceptance, Accepted, ContentId, Epoch, IntactPieces, MAX_CLIP_ID_BYTES, MAX_OPEN_REQUESTS_PER_PHONE, MediaType,
    PhoneMessage, PlayRequest, RefusalReason, ReplicaIndex, RequestSerial, Signed, SourceBytes, Timestamp,
    fits_phone_size_limit,
};

use super::Phone;
use super::plays::PlayState;
use super::progress_state::ProgressState;
use crate::download::{CacheCheck, Download};
use crate::playback_clock::PlaybackClock;
use crate::segment_deadlines::SegmentDeadlines;
use crate::symbol_store::SymbolStore;
use crate::{AcceptedClip, ClipVersion, DownloadError, Output, RequestCall, RequestEvent, RequestKind};

/// A local refusal suggests a retry after one to two times this.
const LOCAL_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct UndecidedRequest {
    serial: RequestSerial,
    clip_id: String,
    allows_low_rendition: bool,
    play: Option<Box<PlayRequest>>,
    requested_at: Timestamp,
    /// The epoch of the first planner to which the request was sent.
    first_epoch: Option<Epoch>,
    intact_pieces: Option<Box<IntactPieces>>,
    /// The keys that the phone trusted at `requested_at`. The retirement of one can overtake the acceptance.
    origin_key: Arc<VerifyingKey>,
}

impl UndecidedRequest {
    pub fn get_timeout(&self) -> Timestamp {
        self.requested_at + DECISION_TIMEOUT
    }
}

pub(super) struct AcceptedRequest {
    /// The serial of the app's call.
    pub id: RequestSerial,
    /// The serial of the latest admission. Only a play has several.
    pub serial: RequestSerial,
    pub content: ContentId,
    pub acceptance: Box<Signed<Acceptance>>,
    media_type: MediaType,
    /// On the phone's clock; in a play, the first one.
    pub deadline: Timestamp,
    pub deadlines: SegmentDeadlines,
    /// Present from the time that the app is told of a play's acceptance.
    pub play: Option<Box<PlayState>>,
    pub progress: ProgressState,
    /// Present until the app has been told of the acceptance.
    unconfirmed: Option<Box<UnconfirmedAcceptance>>,
    /// The value of the last [`RequestEvent::Readable`].
    readable_bytes: u64,
    /// The value of the last [`RequestEvent::ReadableRanges`].
    readable_ranges: Vec<Range<u64>>,
}

struct UnconfirmedAcceptance {
    request: UndecidedRequest,
    admitted_deficit: u32,
}

impl AcceptedRequest {
    /// Returns whether a planner holds capacity for the request. Only a play can be without.
    pub fn is_booked(&self) -> bool {
        !self.deadlines.is_empty()
    }

    pub fn get_timeout(&self) -> Option<Timestamp> {
        if !self.is_booked() {
            return self.play.as_ref()?.get_retry_time();
        }
        let decision = self.unconfirmed.as_ref().map(|unconfirmed| unconfirmed.request.get_timeout());
        let final_fetch = self.deadlines.get_timeout().map(|time| time.max(self.progress.suspension_reported_until));
        let release = self.play.as_ref().and_then(|play| play.get_release_time());
        let timeouts = [decision, final_fetch, release, Some(self.progress.next_report_at)];
        timeouts.into_iter().flatten().min()
    }

    pub fn describe_clip(&self, manifest: &xorcast_proto::Manifest) -> ClipVersion {
        let Acceptance { content, version, .. } = self.acceptance.payload;
        ClipVersion {
            content,
            version,
            clip_hash: manifest.clip_hash,
            size_bytes: manifest.size_bytes,
            media_type: self.media_type,
        }
    }
}

impl Phone {
    /// Calls [`Self::open_request`] for a [`RequestKind::Download`].
    pub fn request_clip(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        clip_id: String,
        allows_low_rendition: bool,
        outputs: &mut Vec<Output>,
    ) {
        let call = RequestCall { kind: RequestKind::Download, clip_id, allows_low_rendition };
        self.open_request(now, serial, call, outputs);
    }

    /// `serial` must exceed every earlier one, across restarts too.
    pub fn open_request(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        call: RequestCall,
        outputs: &mut Vec<Output>,
    ) {
        let RequestCall { kind, clip_id, allows_low_rendition } = call;
        if kind == RequestKind::Rehearsal {
            self.reporter.unreported_serial = Some(serial);
        }
        let play = (kind == RequestKind::Play).then(Box::default);
        self.last_serial = self.last_serial.max(serial);
        self.reporter.open_request(now, serial, &clip_id, self.get_cell(), self.config.deadline, play.is_some());
        if clip_id.len() > MAX_CLIP_ID_BYTES {
            return self.refuse_locally(now, serial, RefusalReason::UnknownClip, outputs);
        }
        if self.count_open_requests() >= MAX_OPEN_REQUESTS_PER_PHONE {
            return self.refuse_locally(now, serial, RefusalReason::TooManyRequests, outputs);
        }
        self.prefetches.stop_attempts(&clip_id);
        self.submit_request(now, serial, clip_id, allows_low_rendition, play, outputs);
    }

    pub(super) fn submit_request(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        clip_id: String,
        allows_low_rendition: bool,
        play: Option<Box<PlayRequest>>,
        outputs: &mut Vec<Output>,
    ) {
        self.remove_expired_rate(now, outputs);
        let request = UndecidedRequest {
            serial,
            clip_id,
            allows_low_rendition,
            play,
            requested_at: now,
            first_epoch: None,
            intact_pieces: None,
            origin_key: self.config.origin_key.clone(),
        };
        self.undecided_requests.push(request);
        self.send_request(now, self.undecided_requests.len() - 1, outputs);
    }

    /// Returns whether the request was open. It produces no further [`RequestEvent`].
    pub fn cancel_request(&mut self, now: Timestamp, id: RequestSerial, outputs: &mut Vec<Output>) -> bool {
        let source_bytes = self.get_source_bytes(id).unwrap_or_default();
        let accepted = self.find_app_request(id).map(|index| self.accepted_requests.remove(index));
        let serial = accepted.as_ref().map_or(id, |request| request.serial);
        let was_undecided = self.take_undecided_request(serial).is_some();
        let was_open = was_undecided || accepted.is_some();
        if was_open {
            self.reporter.record_cancellation(now, id, source_bytes);
            self.remove_unrequested_downloads(now, outputs);
        }
        if was_undecided || accepted.is_some_and(|request| request.is_booked()) {
            self.link.send_close(now, serial, outputs);
        }
        was_open
    }

    /// Returns the sources of an accepted request's verified bytes. While the download has another request, which will
    /// report them, they count as `cache`.
    pub fn get_source_bytes(&self, id: RequestSerial) -> Option<SourceBytes> {
        let content = self.accepted_requests[self.find_app_request(id)?].content;
        let source_bytes = self.downloads[self.find_download(content)?].get_source_bytes();
        let is_shared = self.accepted_requests.iter().any(|other| other.content == content && other.id != id);
        let SourceBytes { cache, origin, xor, plain } = source_bytes;
        Some(if is_shared {
            SourceBytes { cache: cache + origin + xor + plain, ..Default::default() }
        } else {
            source_bytes
        })
    }

    /// Returns the fraction, from 0 to 1, of an accepted request's symbols that the phone has.
    pub fn get_received_fraction(&self, id: RequestSerial) -> Option<f64> {
        let request = &self.accepted_requests[self.find_app_request(id)?];
        let download = &self.downloads[self.find_download(request.content)?];
        Some(1.0 - f64::from(download.sum_deficits()) / f64::from(download.manifest.payload.source_piece_count))
    }

    pub fn count_open_requests(&self) -> usize {
        self.undecided_requests.len() + self.accepted_requests.len()
    }

    /// Finds a booking by the serial in a planner's message.
    pub(super) fn find_accepted_request(&self, serial: RequestSerial) -> Option<usize> {
        self.accepted_requests.iter().position(|request| request.serial == serial && request.is_booked())
    }

    /// Finds an accepted request by the serial of the app's call.
    pub(super) fn find_app_request(&self, id: RequestSerial) -> Option<usize> {
        self.accepted_requests.iter().position(|request| request.id == id)
    }

    /// Finds the accepted play whose undecided admission has `serial`.
    fn find_resumed_play(&self, serial: RequestSerial) -> Option<usize> {
        self.accepted_requests.iter().position(|request| request.serial == serial && !request.is_booked())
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
            PhoneMessage::Request {
                serial,
                clip_id,
                allows_low_rendition,
                age,
                intact_pieces,
                play: request.play.clone(),
            },
            outputs,
        );
        self.expect_reply(now);
    }

    pub(super) fn emit_event(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        event: RequestEvent,
        outputs: &mut Vec<Output>,
    ) {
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
        self.announce_refusal(now, serial, reason, retry_after, outputs);
    }

    fn announce_refusal(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        reason: RefusalReason,
        retry_after: Duration,
        outputs: &mut Vec<Output>,
    ) {
        match self.find_resumed_play(serial) {
            Some(index) => self.refuse_booking(now, index, reason, retry_after, outputs),
            None => self.emit_event(now, serial, RequestEvent::Refused { reason, retry_after }, outputs),
        }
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
        let Acceptance { request: id, content, .. } = accepted.acceptance.payload;
        let (serial, is_from_planner) = (id.serial, self.link.get_planner() == Some(replica));
        let Some(undecided) = self.take_undecided_request(serial) else {
            match self.find_accepted_request(serial) {
                Some(index) if is_from_planner => self.send_resume(now, index, outputs),
                Some(_) => {}
                None => {
                    let message = PhoneMessage::Close { serial };
                    self.link.send_to_replica(replica, message, outputs);
                }
            }
            return;
        };
        let resumed_index = self.find_resumed_play(serial);
        let is_other_version = resumed_index.is_some_and(|index| self.accepted_requests[index].content != content);
        if let Some(reason) =
            is_other_version.then_some(RefusalReason::UnknownClip).or(self.find_refusal_reason(&accepted))
        {
            self.refuse_locally(now, serial, reason, outputs);
            return self.link.send_close(now, serial, outputs);
        }
        let deadline = undecided.requested_at + self.config.deadline;
        let was_suspended = now > undecided.get_timeout();
        let stalled_time = if was_suspended { now - undecided.requested_at } else { Duration::ZERO };
        let is_resume_needed = was_suspended || !is_from_planner || undecided.first_epoch != self.get_epoch();
        let origin_key = undecided.origin_key.clone();
        let deadlines = SegmentDeadlines::new(deadline, &accepted.acceptance.payload, &accepted.manifest.payload);
        let (acceptance, progress) = (Box::new(accepted.acceptance.clone()), ProgressState::new(now, stalled_time));
        let index = resumed_index.unwrap_or(self.accepted_requests.len());
        if let Some(request) = self.accepted_requests.get_mut(index) {
            (request.acceptance, request.progress) = (acceptance, progress);
            (request.deadline, request.deadlines) = (deadline, deadlines);
            let position = undecided.play.map_or(Duration::ZERO, |play| play.position);
            for download in self.downloads.iter_mut().filter(|download| download.content == content) {
                download.clock = PlaybackClock::new(now, &download.manifest.payload, position);
                download.seek.iter_mut().for_each(|seek| seek.retry_at = now);
            }
            self.schedule_piece_set_report(content);
            self.confirm_booking(index, outputs);
        } else {
            let unconfirmed = UnconfirmedAcceptance { request: undecided, admitted_deficit: accepted.admitted_deficit };
            let was_unbooked = self.find_download(content).is_some() && self.find_earliest_request(content).is_none();
            self.accepted_requests.push(AcceptedRequest {
                id: serial,
                serial,
                content,
                acceptance,
                media_type: accepted.media_type,
                deadline,
                deadlines,
                play: None,
                progress,
                unconfirmed: Some(Box::new(unconfirmed)),
                readable_bytes: 0,
                readable_ranges: Vec::new(),
            });
            if was_unbooked {
                self.schedule_piece_set_report(content);
                self.update_subscriptions(outputs);
            }
        }
        if self.find_download(content).is_none()
            && let Err(error) =
                self.verify_accepted(&accepted, &origin_key).and_then(|()| self.start_download(now, &accepted, outputs))
        {
            return self.fail_requests(now, content, error, outputs);
        }
        if is_resume_needed {
            self.send_resume(now, index, outputs);
        } else {
            self.send_progress(now, index, outputs);
        }
        self.confirm_checked_requests(now, content, outputs);
        self.advance_downloads(now, outputs);
    }

    /// Returns why the phone cannot add the accepted clip to its downloads, if it cannot.
    fn find_refusal_reason(&self, accepted: &Accepted) -> Option<RefusalReason> {
        let Acceptance { content, encoding_hash, .. } = accepted.acceptance.payload;
        if let Some(index) = self.find_download(content) {
            // A coordinator that was restored from a backup can assign a content ID to a second clip.
            let is_other_clip = hash_encoding(&self.downloads[index].manifest.payload) != encoding_hash;
            return is_other_clip.then_some(RefusalReason::Unavailable);
        }
        let manifests = self.downloads.iter().map(|download| &download.manifest).chain([&accepted.manifest]);
        let is_allowed = fits_phone_size_limit(manifests.map(|manifest| manifest.payload.source_piece_count));
        (!is_allowed).then_some(RefusalReason::TooManyRequests)
    }

    pub(super) fn get_download(&self, content: ContentId) -> &Download {
        &self.downloads[self.find_download(content).expect("an accepted request has a download")]
    }

    /// Calls [`Self::confirm_requests`] if the [`CacheCheck`] of the download of `content` has finished.
    pub(super) fn confirm_checked_requests(&mut self, now: Timestamp, content: ContentId, outputs: &mut Vec<Output>) {
        let Some(index) = self.find_download(content) else { return };
        self.downloads[index].update_cache_check();
        if self.downloads[index].cache_check == CacheCheck::Finished {
            self.confirm_requests(now, content, outputs);
        }
    }

    /// Announces each unconfirmed acceptance for `content`, or repeats a request that lacks more than admitted.
    fn confirm_requests(&mut self, now: Timestamp, content: ContentId, outputs: &mut Vec<Output>) {
        let mut index = 0;
        while let Some(request) = self.accepted_requests.get_mut(index) {
            index += 1;
            let Some(unconfirmed) = request.unconfirmed.take_if(|_| request.content == content) else { continue };
            let download = self.get_download(content);
            let list_intact_pieces =
                || IntactPieces { content, pieces: download.collect_pieces(SymbolStore::list_cached_pieces) };
            // The same pieces would be admitted in the same way.
            let intact_pieces =
                (download.sum_deficits() > unconfirmed.admitted_deficit).then(|| Box::new(list_intact_pieces()));
            if intact_pieces.is_none() || intact_pieces == unconfirmed.request.intact_pieces {
                let request = &self.accepted_requests[index - 1];
                let clip = AcceptedClip {
                    clip: request.describe_clip(&download.manifest.payload),
                    rendition: request.acceptance.payload.rendition,
                    manifest: download.manifest.clone(),
                    buffer: download.clip.clone(),
                };
                let UndecidedRequest { serial, clip_id, play, .. } = unconfirmed.request;
                self.accepted_requests[index - 1].play = play.map(|_| Box::new(PlayState::new(clip_id)));
                self.emit_event(now, serial, RequestEvent::Accepted(clip), outputs);
                continue;
            }
            index -= 1;
            self.accepted_requests.remove(index);
            self.undecided_requests.push(UndecidedRequest { intact_pieces, ..unconfirmed.request });
            self.send_request(now, self.undecided_requests.len() - 1, outputs);
        }
        self.remove_unrequested_downloads(now, outputs);
    }

    /// Tells each confirmed request of a download about the bytes that have become readable.
    pub(super) fn announce_readable_bytes(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let download = &self.downloads[index];
        let (content, stream_bytes, mut events) = (download.content, download.count_readable_bytes(), Vec::new());
        let requests = self.accepted_requests.iter_mut();
        for request in requests.filter(|request| request.content == content && request.unconfirmed.is_none()) {
            if request.readable_bytes < stream_bytes {
                request.readable_bytes = stream_bytes;
                events.push((request.id, RequestEvent::Readable { stream_bytes }));
            }
            // A request that has the whole stream can refer to a buffer that the download has replaced.
            if let Some(seek) = &download.seek
                && request.readable_bytes < download.manifest.payload.size_bytes
                && !seek.readable.iter().eq(&request.readable_ranges)
            {
                request.readable_ranges = seek.readable.iter().cloned().collect();
                let stream_ranges = request.readable_ranges.clone();
                events.push((request.id, RequestEvent::ReadableRanges { stream_ranges }));
            }
        }
        events.into_iter().for_each(|(serial, event)| self.emit_event(now, serial, event, outputs));
    }

    /// A former planner's deadline is ignored. It answers a `Resume` that a partition has delayed, and so made overdue.
    pub(super) fn handle_rescheduled(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        acceptance: Box<Signed<Acceptance>>,
        outputs: &mut Vec<Output>,
    ) {
        let index = self.find_accepted_request(acceptance.payload.request.serial);
        let Some(index) = index.filter(|_| self.link.get_planner() == Some(replica)) else { return };
        let request = &mut self.accepted_requests[index];
        let (content, delay) = (request.content, acceptance.payload.deadline - request.acceptance.payload.deadline);
        if !delay.is_zero() {
            // A forward correction of the servers' clocks adds to `delay`, and gives the request no time.
            let latest_deadline = self.link.convert_planner_time(now, acceptance.payload.deadline);
            let delay = latest_deadline.map_or(delay, |latest| delay.min(latest - request.deadline));
            request.acceptance = acceptance;
            request.deadline += delay;
            request.deadlines.postpone_deadlines(delay);
            request.progress.stalled_time = request.progress.stalled_time.saturating_sub(delay);
            self.cancel_fetches(now, |fetch| fetch.content == content, outputs);
        } else if acceptance.payload == request.acceptance.payload {
            // The planner has signed it with a new key.
            request.acceptance = acceptance;
        } else if request.acceptance.payload.deadline > acceptance.payload.deadline
            && acceptance.payload.content == content
        {
            // The servers' clocks have been set back. The origins order open fetches by the previous deadline.
            request.acceptance = acceptance;
            self.cancel_fetches(now, |fetch| fetch.content == content && fetch.get_grant().is_none(), outputs);
        }
    }

    /// No origin and no planner serves `acceptance`. The phone can have received a renewal since its `Resume`.
    pub(super) fn handle_renewal_rejected(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        acceptance: &Signed<Acceptance>,
        outputs: &mut Vec<Output>,
    ) {
        let index =
            self.accepted_requests.iter().position(|request| request.is_booked() && *request.acceptance == *acceptance);
        let Some(index) = index.filter(|_| self.link.get_planner() == Some(replica)) else { return };
        let AcceptedRequest { id, serial, .. } = self.accepted_requests.remove(index);
        self.remove_unrequested_downloads(now, outputs);
        self.emit_event(now, id, RequestEvent::Failed(DownloadError::AcceptanceLost), outputs);
        self.link.send_close(now, serial, outputs);
    }

    fn verify_accepted(&self, accepted: &Accepted, key_at_request: &VerifyingKey) -> Result<(), DownloadError> {
        let encoding_hash = &accepted.acceptance.payload.encoding_hash;
        let verify_with_key = |key: &VerifyingKey| verify_manifest(key, &accepted.manifest, encoding_hash);
        let actual = verify_with_key(&self.config.origin_key).or_else(|_| verify_with_key(key_at_request))?.geometry;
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
        if let Some(undecided) = self.take_undecided_request(serial) {
            self.announce_refusal(now, serial, reason, retry_after, outputs);
            // A former planner can have committed its admission, and a second admission follows a committed one.
            if undecided.first_epoch != self.get_epoch() || undecided.intact_pieces.is_some() {
                self.link.send_close(now, serial, outputs);
            }
        } else if let Some(index) = self.find_accepted_request(serial) {
            self.send_resume(now, index, outputs);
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
            self.emit_event(now, request.id, event, outputs);
            if request.is_booked() {
                self.link.send_close(now, request.serial, outputs);
            } else {
                self.cancel_request(now, request.serial, outputs);
            }
        }
    }
}
