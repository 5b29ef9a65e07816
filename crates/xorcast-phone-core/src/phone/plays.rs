//! The bookings of a play (journal/play-interface.md).
//!
//! A play is an accepted request until the app cancels it or the clip is complete, but it holds capacity only while it
//! has a *booking*: an acceptance at the planner, each with a serial of its own. A booking ends after a long pause, at a
//! jump that it does not cover, and when its segments are decoded. The download stays, so no readable byte is lost.
//! Only the app's call gives up a booking that lacks segments: a player's reads do not tell a jump from a probe.

use std::time::Duration;

use xorcast_proto::{ContentId, PlayRequest, PlayTerms, RefusalReason, RequestSerial, ResumedPlay, Timestamp};

use super::Phone;
use crate::{BookingState, Output, RequestEvent};

/// A play that is paused for this long releases its booking.
pub const LONG_PAUSE: Duration = Duration::from_secs(5);

pub(super) struct PlayState {
    clip_id: String,
    /// The value of the last [`RequestEvent::Booking`].
    booking: BookingState,
    paused_at: Option<Timestamp>,
    /// The position that the app has reported last, until a booking covers it or its admission has started.
    unbooked_position: Option<Duration>,
    /// An admission of this play is waiting for its decision.
    is_undecided: bool,
    /// After a refusal, no read starts an admission before this time.
    retry_at: Timestamp,
    /// The position of a read that waits for `retry_at`. The reads of a refused booking fail instead.
    deferred_read_position: Option<Duration>,
}

impl PlayState {
    pub fn new(clip_id: String) -> Self {
        Self {
            clip_id,
            booking: BookingState::Booked,
            paused_at: None,
            unbooked_position: None,
            is_undecided: false,
            retry_at: Timestamp::default(),
            deferred_read_position: None,
        }
    }

    pub fn get_retry_time(&self) -> Option<Timestamp> {
        self.deferred_read_position.map(|_| self.retry_at)
    }

    pub fn get_release_time(&self) -> Option<Timestamp> {
        Some(self.paused_at? + LONG_PAUSE)
    }
}

impl Phone {
    /// Reports that the player of an accepted play has paused. It has no effect on a request.
    pub fn pause_play(&mut self, now: Timestamp, id: RequestSerial) {
        let play = self.find_app_request(id).and_then(|index| self.accepted_requests[index].play.as_mut());
        play.into_iter().for_each(|play| _ = play.paused_at.get_or_insert(now));
    }

    /// Reports that the player of an accepted play continues from the playback time `position`. Unless the booking
    /// covers that, [`RequestEvent::Booking`] reports a new admission and its result.
    pub fn resume_play(&mut self, now: Timestamp, id: RequestSerial, position: Duration, outputs: &mut Vec<Output>) {
        let Some(index) = self.find_app_request(id) else { return };
        let Some(play) = &mut self.accepted_requests[index].play else { return };
        play.paused_at = None;
        self.seek_request(now, id, position, outputs);
    }

    /// Returns whether a booking of `content` has a deadline after `now`, for which it counts on the cached pieces.
    pub fn has_pending_deadline(&self, now: Timestamp, content: ContentId) -> bool {
        let mut requests = self.accepted_requests.iter().filter(|request| request.content == content);
        requests.any(|request| request.is_booked() && now < request.deadline + request.acceptance.payload.get_span())
    }

    /// A jump of a paused player starts its pause again, because it needs the picture at `position`.
    pub(super) fn record_play_position(&mut self, now: Timestamp, index: usize, position: Duration) {
        if let Some(play) = &mut self.accepted_requests[index].play {
            (play.unbooked_position, play.paused_at) = (Some(position), play.paused_at.and(Some(now)));
        }
    }

    /// A running player waits for a segment that starts at `position`.
    pub(super) fn record_play_read(&mut self, now: Timestamp, index: usize, position: Duration) {
        let request = &mut self.accepted_requests[index];
        if !request.is_booked()
            && let Some(play) = &mut request.play
            && (play.paused_at.is_none() && !play.is_undecided)
        {
            if now >= play.retry_at {
                play.unbooked_position.get_or_insert(position);
            } else if play.booking == BookingState::Released {
                play.deferred_read_position.get_or_insert(position);
            }
        }
    }

    /// Ends and starts the bookings of the plays of the download with `download_index`.
    pub(super) fn advance_plays(&mut self, now: Timestamp, download_index: usize, outputs: &mut Vec<Output>) {
        for index in 0..self.accepted_requests.len() {
            let request = &self.accepted_requests[index];
            if request.content == self.downloads[download_index].content
                && request.play.as_ref().is_some_and(|play| !play.is_undecided)
            {
                self.advance_play(now, index, download_index, outputs);
            }
        }
    }

    fn advance_play(&mut self, now: Timestamp, index: usize, download_index: usize, outputs: &mut Vec<Output>) {
        let play = self.get_play(index);
        let due_position = play.deferred_read_position.take_if(|_| now >= play.retry_at);
        if let Some(position) = due_position {
            self.record_play_read(now, index, position);
        }
        let (request, download) = (&self.accepted_requests[index], &self.downloads[download_index]);
        let play = request.play.as_ref().expect("the request is a play");
        let is_long_pause = play.get_release_time().is_some_and(|time| time <= now);
        let position = play.unbooked_position.filter(|_| !is_long_pause);
        let uncovered_position = position.filter(|&position| !self.is_position_covered(now, index, position));
        // The check of the whole clip can find damage, which the booking must then cover.
        let is_finished = request.deadlines.find_next_deadline(download).is_none()
            && !download.segments.iter().all(|segment| segment.is_decoded());
        // A player needs the first segment at every position, because it has the container's index.
        let must_wait = request.is_booked() && !download.segments[0].is_decoded();
        let booking = match (uncovered_position, play.booking) {
            (Some(_), _) if must_wait => return self.announce_booking(now, index, BookingState::Pending, outputs),
            (Some(position), _) => {
                let position = if download.segments[0].is_decoded() { position } else { Duration::ZERO };
                self.release_booking(now, index, outputs);
                return self.request_booking(now, index, position, outputs);
            }
            (None, refusal @ BookingState::Refused { .. }) if position.is_none() => refusal,
            (None, _) if request.is_booked() && !is_long_pause && !is_finished => BookingState::Booked,
            (None, _) => {
                self.release_booking(now, index, outputs);
                BookingState::Released
            }
        };
        self.get_play(index).unbooked_position = None;
        self.announce_booking(now, index, booking, outputs);
    }

    /// Returns whether each segment from `position` on is decoded, or due no later than a new admission would make it.
    fn is_position_covered(&self, now: Timestamp, index: usize, position: Duration) -> bool {
        let request = &self.accepted_requests[index];
        let download = self.get_download(request.content);
        let segments = download.manifest.payload.list_segments();
        let delays = PlayTerms::new(&segments, position).list_segment_delays(&segments);
        delays.into_iter().enumerate().all(|(segment, delay)| {
            let Some(delay) = delay.filter(|_| !download.segments[segment].is_decoded()) else { return true };
            let booked = request.deadlines.get_deadline(segment);
            booked.is_some_and(|booked| request.deadline + booked.delay <= now + self.config.deadline + delay)
        })
    }

    fn get_play(&mut self, index: usize) -> &mut PlayState {
        self.accepted_requests[index].play.as_mut().expect("the request is a play")
    }

    fn announce_booking(&mut self, now: Timestamp, index: usize, booking: BookingState, outputs: &mut Vec<Output>) {
        if std::mem::replace(&mut self.get_play(index).booking, booking) != booking {
            self.emit_event(now, self.accepted_requests[index].id, RequestEvent::Booking(booking), outputs);
        }
    }

    fn release_booking(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let request = &mut self.accepted_requests[index];
        if std::mem::take(&mut request.deadlines).is_empty() {
            return;
        }
        let (id, serial) = (request.id, request.serial);
        self.reporter.record_cancellation(now, id, self.get_source_bytes(id).unwrap_or_default());
        self.remove_unrequested_downloads(now, outputs);
        self.link.send_close(now, serial, outputs);
    }

    fn request_booking(&mut self, now: Timestamp, index: usize, position: Duration, outputs: &mut Vec<Output>) {
        let serial = self.allocate_serial(now);
        let request = &mut self.accepted_requests[index];
        request.serial = serial;
        let (content, encoding_hash) = (request.content, request.acceptance.payload.encoding_hash);
        let acceptance = Some(request.acceptance.clone());
        let deficits = self.get_download(content).list_deficits();
        let resumed = ResumedPlay { content, encoding_hash, deficits, acceptance };
        let play = self.get_play(index);
        play.is_undecided = true;
        play.deferred_read_position = None;
        play.unbooked_position.take_if(|unbooked| *unbooked == position);
        let (clip_id, play) = (play.clip_id.clone(), Box::new(PlayRequest { position, resumed: Some(resumed) }));
        self.announce_booking(now, index, BookingState::Pending, outputs);
        self.submit_request(now, serial, clip_id, true, Some(play), outputs);
    }

    /// The caller has installed the new acceptance of the play with `index`, and then advances the downloads.
    pub(super) fn confirm_booking(&mut self, index: usize, outputs: &mut Vec<Output>) {
        self.get_play(index).is_undecided = false;
        self.update_subscriptions(outputs);
    }

    /// The refusal also answers the positions that the app has reported in the meantime, unless they need no booking.
    pub(super) fn refuse_booking(
        &mut self,
        now: Timestamp,
        index: usize,
        reason: RefusalReason,
        retry_after: Duration,
        outputs: &mut Vec<Output>,
    ) {
        let play = self.get_play(index);
        (play.is_undecided, play.retry_at) = (false, now + retry_after);
        let position = play.unbooked_position.take();
        let is_covered = position.is_some_and(|position| self.is_position_covered(now, index, position));
        let booking = if is_covered { BookingState::Released } else { BookingState::Refused { reason, retry_after } };
        self.announce_booking(now, index, booking, outputs);
        self.remove_unrequested_downloads(now, outputs);
    }
}
