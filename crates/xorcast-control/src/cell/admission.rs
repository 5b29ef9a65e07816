//! The path of a new request: reserve capacity, commit, activate, and answer with a signed acceptance.
//! If the original does not fit at any of these steps, the low rendition takes the same path when the app allows it.
//!
//! The local catalog can lag, so it only supplies a first guess of the clip's version. The commit decides the version,
//! and also whether the clip is unknown or the match is closed. Every request of a phone that stays in the cell gets
//! `Accepted` or `Refused` within [`COMMIT_TIMEOUT`], or is repeated to the next planner.

use std::time::Duration;

use xorcast_coding::hash_encoding;
use xorcast_planner::{Activation, PlacementView, Refusal, RequestSpec};
use xorcast_proto::timing::{COMMIT_TIMEOUT, PROGRESS_INTERVAL};
use xorcast_proto::{
    Acceptance, Accepted, CoordinatorMessage, Epoch, IntactPieces, MAX_CLIP_ID_BYTES, MAX_OPEN_REQUESTS_PER_PHONE,
    PlayRequest, RefusalReason, Rendition, RequestId,
};

use super::context::{Context, TICK_INTERVAL};
use super::load_control::MAX_ADMISSION_WAIT;
use super::request_spec::build_request_spec;
use super::requests::{ActiveRequest, OpenRequests, PendingRequest, Proposal, get_request_range};
use crate::{AdmittedPlay, ClipVersion, Command, CommandLevel, Output, Phase, ReplicaInput, Response};

/// An admission is proposed again after this long without a response, because the leader may have changed.
const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// Each request can cost a commit, so after a burst a phone may make one request in this interval.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REQUEST_BURST: u32 = 100;
/// Range of `retry_after` in the refusals that are not the planner's.
const RETRY_AFTER_MS: std::ops::Range<u64> = 2000..6000;
/// The same for a request that a saturated replica has not tested.
const SATURATED_RETRY_AFTER_MS: std::ops::Range<u64> = 5000..15_000;

fn draw_refusal(context: &mut Context, reason: RefusalReason) -> Refusal {
    Refusal { reason, retry_after: Duration::from_millis(context.shared.random.u64(RETRY_AFTER_MS)) }
}

impl OpenRequests {
    /// Answers a request that needs no admission, and otherwise holds it for one.
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        (clip_id, allows_low_rendition): (String, bool),
        age: Duration,
        intact_pieces: Option<Box<IntactPieces>>,
        play: Option<Box<PlayRequest>>,
    ) {
        if let Some(ActiveRequest { accepted, .. }) = self.active_requests.get(&id) {
            let assumed_count = accepted.manifest.payload.source_piece_count.saturating_sub(accepted.admitted_deficit);
            if intact_pieces.as_ref().is_none_or(|intact| intact.pieces.count_pieces() >= assumed_count) {
                return context.send_message(id.phone, CoordinatorMessage::Accepted(Box::new(accepted.clone())));
            }
            self.active_requests.remove(&id);
            self.planner.close_request(id);
        }
        if self.pending_requests.contains_key(&id) {
            return;
        }
        let range = get_request_range(id.phone);
        let open_count = self.active_requests.range(range.clone()).count() + self.pending_requests.range(range).count();
        let refilled_at = self.rate_limits.entry(id.phone).or_default();
        if open_count >= MAX_OPEN_REQUESTS_PER_PHONE {
            return self.refuse_with_jitter(context, id, RefusalReason::TooManyRequests);
        }
        if *refilled_at - context.now >= MAX_REQUEST_BURST * MIN_REQUEST_INTERVAL {
            return self.refuse_with_jitter(context, id, RefusalReason::RateLimited);
        }
        *refilled_at = context.now.max(*refilled_at) + MIN_REQUEST_INTERVAL;
        if clip_id.len() > MAX_CLIP_ID_BYTES {
            return self.refuse_with_jitter(context, id, RefusalReason::UnknownClip);
        }
        if age >= COMMIT_TIMEOUT {
            return self.refuse_with_jitter(context, id, RefusalReason::Unavailable);
        }
        let key = (id.phone, clip_id, allows_low_rendition);
        if self.planner.is_busy()
            && let Some(retry_after) = self.retries.defer_early_retry(context.now, &key)
        {
            return self.refuse_request(context, id, Refusal { reason: RefusalReason::Overloaded, retry_after });
        }
        let (is_retry, clip_id) = (self.retries.take_refusal(&key), key.1);
        let requested_at = context.now - (age + context.shared.config.parameters.control_rtt() / 2);
        let acknowledge_at = context.now + PROGRESS_INTERVAL;
        let request = PendingRequest {
            clip_id,
            allows_low_rendition,
            is_retry,
            intact_pieces,
            play,
            requested_at,
            acknowledge_at,
            proposal: None,
        };
        self.pending_requests.insert(id, request);
    }

    /// Frees the capacity that a former planner has booked for the held requests.
    pub(super) fn release_repeated_requests(&mut self, context: &Context) {
        let is_held = |id: &RequestId| self.pending_requests.get(id).is_some_and(|held| held.proposal.is_none());
        // Listing reads all open requests of the venue.
        if !self
            .pending_requests
            .iter()
            .any(|(&id, held)| held.proposal.is_none() && context.state.is_request_resumable(id))
        {
            return;
        }
        let booked = context.state.list_reservations(context.now, context.shared.cell);
        let specs = booked
            .filter(|(id, ..)| is_held(id))
            .map(|(id, version, deadline, play, _)| build_request_spec(id, version, deadline, play));
        self.planner.release_repeated_requests(context.now, context.state, specs.collect());
    }

    /// Admits the requests that arrived during the warm-up, oldest first.
    pub(super) fn admit_held_requests(&mut self, context: &mut Context) {
        self.release_repeated_requests(context);
        let mut held: Vec<_> = self.pending_requests.iter().map(|(&id, request)| (request.requested_at, id)).collect();
        held.sort_unstable();
        held.into_iter().for_each(|(_, id)| self.admit_held_request(context, id, Duration::ZERO));
    }

    pub(super) fn admit_next_request(&mut self, context: &mut Context) {
        if let Some((id, queued_at)) = self.queued_requests.pop_front() {
            self.admit_held_request(context, id, context.now - queued_at);
        }
    }

    /// Refuses the requests that have waited too long for CPU time. It must precede each admission.
    pub(super) fn refuse_excess_requests(&mut self, context: &mut Context) {
        let now = context.now;
        while let Some((id, _)) =
            self.queued_requests.pop_front_if(|(_, queued_at)| now - *queued_at > MAX_ADMISSION_WAIT)
        {
            if self.pending_requests.get(&id).is_some_and(|request| request.proposal.is_none()) {
                self.refuse_untested_request(context, id);
            }
        }
    }

    /// `wait` is the time for which the request has been queued.
    fn admit_held_request(&mut self, context: &mut Context, id: RequestId, wait: Duration) {
        let Some(request) = self.pending_requests.get(&id).filter(|request| request.proposal.is_none()) else { return };
        let state = context.state;
        let version = state.get_current_version(&request.clip_id).filter(|_| state.get_phase() != Phase::Closed);
        if let Some(resumed) = request.get_resumed_play() {
            let has_encoding = |old: &&ClipVersion| hash_encoding(&old.manifest.payload) == resumed.encoding_hash;
            // Only the acceptance shows that the play has begun before a takedown or an embargo.
            let is_permitted = state.get_current_version(&request.clip_id).is_some()
                || crate::has_earlier_acceptance(resumed, id.phone, &context.shared.config.verifying_key);
            return match state.get_version(resumed.content).filter(|old| is_permitted && has_encoding(old)) {
                Some(old) => self.admit_version(context, id, Some(old.clone())),
                None => self.refuse_with_jitter(context, id, RefusalReason::UnknownClip),
            };
        }
        let low_rendition = version.and_then(|version| self.find_low_rendition(context, id, version));
        let shed_share = context.shared.load_control.get_shed_share(wait, low_rendition.is_some());
        let is_shed = version.is_some_and(|version| {
            let clip = (version.content, version.manifest.payload.source_piece_count);
            self.planner.shed_original(context.now, state, clip, request.is_retry, shed_share)
        });
        match low_rendition {
            _ if !is_shed => self.admit_version(context, id, version.cloned()),
            Some(low) => self.admit_version(context, id, Some(low.clone())),
            None => self.refuse_untested_request(context, id),
        }
    }

    fn refuse_untested_request(&mut self, context: &mut Context, id: RequestId) {
        let retry_after = Duration::from_millis(context.shared.random.u64(SATURATED_RETRY_AFTER_MS));
        self.refuse_request(context, id, Refusal { reason: RefusalReason::Overloaded, retry_after });
    }

    fn admit_version(&mut self, context: &mut Context, id: RequestId, version: Option<ClipVersion>) {
        let low_rendition = version.as_ref().and_then(|version| self.find_low_rendition(context, id, version));
        let request = self.pending_requests.get_mut(&id).expect("the caller passes a pending request");
        let deadline = request.requested_at + context.shared.config.parameters.get_deadline();
        let spec = version.as_ref().map(|version| {
            let intact = request.intact_pieces.as_ref().filter(|intact| intact.content == version.content);
            RequestSpec {
                low_piece_count: low_rendition.map(|low| low.manifest.payload.source_piece_count),
                intact_pieces: intact.map(|intact| intact.pieces.clone()),
                is_retry: request.is_retry,
                deficits: request.get_resumed_play().map(|resumed| resumed.deficits.clone()),
                ..build_request_spec(id, version, deadline, request.build_play_terms(version))
            }
        });
        context.shared.admission_test_count += 1;
        let is_resumed = request.get_resumed_play().is_some();
        let play = spec.as_ref().and_then(|spec| Some(AdmittedPlay { terms: spec.play?, is_resumed }));
        let book_request = |spec: RequestSpec| {
            let low_piece_count = spec.low_piece_count;
            let booking = self.planner.admit_request(context.now, context.state, spec)?;
            Ok((booking, self.planner.book_channel(context.now, context.state, id, low_piece_count)?.map(Box::new)))
        };
        let (booking, channel_booking) = match spec.map_or(Ok((None, None)), book_request) {
            Ok(bookings) => bookings,
            Err(refusal) => return self.downgrade_or_refuse(context, id, version, refusal),
        };
        let content = version.as_ref().map(|version| version.content);
        let command = Command::Admit {
            request: id,
            clip_id: request.clip_id.clone(),
            content,
            deadline,
            booking,
            play,
            channel_booking,
            requested_at: (context.state.get_command_level() >= CommandLevel::VERSION_0_6)
                .then_some(request.requested_at),
        };
        let serial = context.allocate_proposal_serial();
        context.propose_command(serial, command.clone());
        request.proposal = Some(Proposal { serial, command, retry_at: context.now + PROPOSAL_RETRY_INTERVAL, version });
    }

    pub(super) fn handle_admission_commit(&mut self, context: &mut Context, serial: u64, response: Response) {
        let Some((id, version)) = self.pending_requests.iter().find_map(|(&id, request)| {
            let proposal = request.proposal.as_ref().filter(|proposal| proposal.serial == serial)?;
            Some((id, proposal.version.clone()))
        }) else {
            return;
        };
        match (response, version) {
            (Response::Admitted, Some(version)) => self.activate_request(context, id, version),
            (Response::VersionChanged(current), _) => {
                self.planner.close_request(id);
                self.admit_version(context, id, Some(current));
            }
            (Response::Refused(reason), version) => {
                let refusal = draw_refusal(context, reason);
                self.downgrade_or_refuse(context, id, version, refusal);
            }
            _ => self.refuse_with_jitter(context, id, RefusalReason::Unavailable),
        }
    }

    fn activate_request(&mut self, context: &mut Context, id: RequestId, version: ClipVersion) {
        let Activation { offer_piece_count, admitted_deficit, has_peering } =
            match self.planner.activate_request(context.now, context.state, id) {
                Ok(activation) => activation,
                Err(refusal) => return self.downgrade_or_refuse(context, id, Some(version), refusal),
            };
        let request = self.pending_requests.remove(&id).expect("the caller passes a pending request");
        let config = &context.shared.config;
        let acceptance = config.signing_key.sign(Acceptance {
            request: id,
            content: version.content,
            version: version.version,
            rendition: version.rendition,
            encoding_hash: hash_encoding(&version.manifest.payload),
            deadline: request.requested_at + config.parameters.get_deadline(),
            has_peering,
            play: request.build_play_terms(&version),
        });
        // A retirement of keys can have replaced the signature since the proposal.
        let stored_manifest = context.state.get_version(version.content).map(|stored| stored.manifest.clone());
        let accepted = Accepted {
            acceptance,
            manifest: stored_manifest.unwrap_or(version.manifest),
            media_type: version.media_type,
            offer_piece_count,
            admitted_deficit,
        };
        context.shared.counters.accepted_count += 1;
        context.send_message(id.phone, CoordinatorMessage::Accepted(Box::new(accepted.clone())));
        self.active_requests.insert(id, ActiveRequest { accepted, last_progress_at: context.now });
    }

    /// Repeats the proposals that have no response, and refuses the requests that would time out before the next tick.
    pub(super) fn check_pending_requests(&mut self, context: &mut Context, epoch: Epoch) {
        let mut expired_ids = Vec::new();
        for (&id, request) in &mut self.pending_requests {
            if context.now >= request.acknowledge_at {
                request.acknowledge_at = context.now + PROGRESS_INTERVAL;
                let message = CoordinatorMessage::ProgressAck {
                    epoch,
                    serial: id.serial,
                    is_piece_set_requested: false,
                    ack_interval: None,
                };
                context.send_message(id.phone, message);
            }
            if context.now + TICK_INTERVAL > request.requested_at + COMMIT_TIMEOUT {
                expired_ids.push(id);
            } else if let Some(proposal) = request.proposal.as_mut().filter(|proposal| context.now >= proposal.retry_at)
            {
                proposal.retry_at = context.now + PROPOSAL_RETRY_INTERVAL;
                context.propose_command(proposal.serial, proposal.command.clone());
                context.outputs.push(Output::Replica(ReplicaInput::CommitDelayed));
            }
        }
        expired_ids.into_iter().for_each(|id| self.refuse_with_jitter(context, id, RefusalReason::Unavailable));
    }

    /// Returns the low rendition that the pending request `id` may take instead of `version`.
    fn find_low_rendition<'a>(
        &self,
        context: &Context<'a>,
        id: RequestId,
        version: &ClipVersion,
    ) -> Option<&'a ClipVersion> {
        let request = &self.pending_requests[&id];
        let is_allowed = request.allows_low_rendition
            && request.get_resumed_play().is_none()
            && version.rendition == Rendition::Original;
        context.state.get_low_rendition(version.content).filter(|_| is_allowed)
    }

    fn downgrade_or_refuse(
        &mut self,
        context: &mut Context,
        id: RequestId,
        version: Option<ClipVersion>,
        refusal: Refusal,
    ) {
        let has_origin = version.as_ref().is_none_or(|version| context.state.has_origin(version.content));
        match version.and_then(|version| self.find_low_rendition(context, id, &version)) {
            Some(low) if refusal.reason == RefusalReason::Overloaded => {
                self.admit_version(context, id, Some(low.clone()))
            }
            _ if refusal.reason == RefusalReason::Overloaded && !has_origin => {
                self.refuse_with_jitter(context, id, RefusalReason::Unavailable)
            }
            _ => self.refuse_request(context, id, refusal),
        }
    }

    fn refuse_with_jitter(&mut self, context: &mut Context, id: RequestId, reason: RefusalReason) {
        let refusal = draw_refusal(context, reason);
        self.refuse_request(context, id, refusal);
    }

    fn refuse_request(&mut self, context: &mut Context, id: RequestId, Refusal { reason, retry_after }: Refusal) {
        if let Some(PendingRequest { clip_id, allows_low_rendition, proposal, .. }) = self.pending_requests.remove(&id)
        {
            if proposal.is_some_and(|proposal| proposal.version.is_some()) {
                self.planner.close_request(id);
                self.refused_requests.insert_request(id);
            }
            if reason == RefusalReason::Overloaded {
                self.retries.record_refusal(context.now, (id.phone, clip_id, allows_low_rendition), retry_after);
            }
        }
        context.shared.counters.refused_count += 1;
        context.shared.counters.overloaded_count += u64::from(reason == RefusalReason::Overloaded);
        context.send_message(id.phone, CoordinatorMessage::Refused { serial: id.serial, reason, retry_after });
    }
}
