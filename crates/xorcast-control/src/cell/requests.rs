//! The open requests of a planner's term, and how they end. `admission` and `resumption` add the ways in.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_planner::Planner;
use xorcast_proto::{Accepted, IntactPieces, PhoneId, PlayRequest, PlayTerms, RequestId, RequestSerial, Timestamp};

use super::closes::CloseQueue;
use super::context::Context;
use super::reservations::ReservationRecorder;
use super::retries::Retries;
use crate::{ClipVersion, Command};

/// A planner serves a late request until this long after its deadline.
pub(super) const ACCEPTANCE_GRACE_PERIOD: Duration = Duration::from_secs(600);
/// A request is abandoned when it is past its deadline and has had no `Progress` for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct PendingRequest {
    pub(super) clip_id: String,
    pub(super) allows_low_rendition: bool,
    pub(super) is_retry: bool,
    pub(super) intact_pieces: Option<Box<IntactPieces>>,
    pub(super) play: Option<Box<PlayRequest>>,
    /// The time of the fan's request.
    pub(super) requested_at: Timestamp,
    /// When to show the phone that the planner is running, so that a slow commit causes no takeover.
    pub(super) acknowledge_at: Timestamp,
    /// `None` during the warm-up, and while the request is queued.
    pub(super) proposal: Option<Proposal>,
}

impl PendingRequest {
    pub(super) fn get_resumed_play(&self) -> Option<&xorcast_proto::ResumedPlay> {
        self.play.as_ref()?.resumed.as_ref()
    }

    pub(super) fn build_play_terms(&self, version: &ClipVersion) -> Option<PlayTerms> {
        self.play.as_ref().map(|play| PlayTerms::new(&version.manifest.payload.list_segments(), play.position))
    }
}

pub(super) struct Proposal {
    pub(super) serial: u64,
    pub(super) command: Command,
    pub(super) retry_at: Timestamp,
    /// The version for which the planner has reserved capacity.
    pub(super) version: Option<ClipVersion>,
}

pub(super) struct ActiveRequest {
    pub(super) accepted: Accepted,
    pub(super) last_progress_at: Timestamp,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ResumptionCount {
    pub(super) count: u32,
    pub(super) postponement_count: u32,
    pub(super) expires_at: Timestamp,
}

pub(super) struct OpenRequests {
    pub(super) planner: Planner,
    pub(super) pending_requests: BTreeMap<RequestId, PendingRequest>,
    /// The pending requests that wait for CPU time, oldest first, with the times of their arrival.
    pub(super) queued_requests: VecDeque<(RequestId, Timestamp)>,
    pub(super) active_requests: BTreeMap<RequestId, ActiveRequest>,
    pub(super) resumption_counts: FxHashMap<RequestId, ResumptionCount>,
    /// Refused requests whose admissions can have committed. It ends with the term, because the next planner can accept them.
    pub(super) refused_requests: CloseQueue,
    /// For each phone that has recently made a request, when its rate limit allows a full burst again.
    pub(super) rate_limits: FxHashMap<PhoneId, Timestamp>,
    pub(super) retries: Retries,
    pub(super) reservations: ReservationRecorder,
}

/// Returns the range of all request IDs of `phone`.
pub(super) fn get_request_range(phone: PhoneId) -> RangeInclusive<RequestId> {
    RequestId { phone, serial: RequestSerial(0) }..=RequestId { phone, serial: RequestSerial(u64::MAX) }
}

impl OpenRequests {
    pub(super) fn new(planner: Planner) -> Self {
        Self {
            planner,
            pending_requests: BTreeMap::new(),
            queued_requests: VecDeque::new(),
            active_requests: BTreeMap::new(),
            resumption_counts: FxHashMap::default(),
            refused_requests: CloseQueue::default(),
            rate_limits: FxHashMap::default(),
            retries: Retries::default(),
            reservations: ReservationRecorder::default(),
        }
    }

    /// The phone's requests stay open in the replicated state, because it can resume them anywhere.
    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.planner.remove_phone(phone);
        for (id, request) in self.pending_requests.extract_if(get_request_range(phone), |_, _| true) {
            self.reservations.record_departure(id, request.requested_at);
        }
        for (id, request) in self.active_requests.extract_if(get_request_range(phone), |_, _| true) {
            self.reservations.record_departure(id, request.last_progress_at);
        }
    }

    /// Returns whether this planner had the request.
    pub(super) fn handle_close(&mut self, id: RequestId) -> bool {
        let is_known = self.active_requests.remove(&id).is_some() || self.pending_requests.remove(&id).is_some();
        if is_known {
            self.planner.close_request(id);
        }
        is_known
    }

    pub(super) fn remove_expired(&mut self, context: &Context) {
        let now = context.now;
        self.rate_limits.retain(|_, refilled_at| now < *refilled_at);
        self.retries.remove_expired(now);
        self.resumption_counts.retain(|_, count| now <= count.expires_at);
        let is_abandoned = |_: &RequestId, request: &mut ActiveRequest| {
            let deadline = request.accepted.acceptance.payload.get_last_deadline();
            now > (request.last_progress_at + PROGRESS_TIMEOUT).clamp(deadline, deadline + ACCEPTANCE_GRACE_PERIOD)
        };
        // The leader expires these requests, so that the state remembers that they can still be resumed.
        for (id, _) in self.active_requests.extract_if(.., is_abandoned) {
            self.planner.abandon_request(now, id);
        }
    }
}
