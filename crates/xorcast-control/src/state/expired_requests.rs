//! The requests that have expired without their phones closing them. Such a phone can be suspended, and resume at any time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_admission::ReservationState;
use xorcast_coding::hash_encoding;
use xorcast_proto::{Acceptance, ContentId, Hash, MAX_OPEN_REQUESTS_PER_PHONE, RequestId, RequestSerial, Timestamp};

use super::{OpenRequest, VenueState};
use crate::CommandLevel;

/// Every crashed phone leaves its requests, so the oldest beyond this count are dropped.
const MAX_EXPIRED_REQUEST_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ExpiredRequest {
    pub(super) content: ContentId,
    /// It outlasts the purge of the version.
    encoding_hash: Hash,
    pub(super) deadline: Timestamp,
}

impl VenueState {
    /// Returns whether the request of `acceptance` has been admitted for that file, and not closed by its phone.
    pub(crate) fn has_unfinished_request(&self, acceptance: &Acceptance) -> bool {
        let open_file = self.open_requests.get(&acceptance.request).and_then(|open| self.identify_file(open.content));
        let expired_file = self.expired_requests.get(&acceptance.request).map(|old| (old.content, old.encoding_hash));
        [open_file, expired_file].contains(&Some((acceptance.content, acceptance.encoding_hash)))
    }

    pub(super) fn close_requests(&mut self, ids: &[RequestId]) {
        for id in ids {
            self.open_requests.remove(id);
            self.expired_requests.remove(id);
            self.reservations.remove(id);
            self.channel_ledger.remove_claim(*id);
        }
    }

    /// Returns the time after which the request no longer needs its record. That is its last deadline, or for a play,
    /// the earlier end of its reservation. A planner that serves the play afterwards reopens it.
    fn get_end(&self, id: RequestId, request: &OpenRequest) -> Timestamp {
        if request.play.is_none() || self.command_level < CommandLevel::VERSION_0_6 {
            return request.get_last_deadline();
        }
        let released_at = self.get_reservation(id).map_or(request.deadline, |known| match &known.state {
            ReservationState::Active => request.get_last_deadline(),
            ReservationState::Silent(work) => work.expires_at,
            ReservationState::Released => known.heard_at,
        });
        released_at.clamp(request.deadline, request.get_last_deadline())
    }

    pub(crate) fn get_earliest_end(&self) -> Option<Timestamp> {
        self.open_requests.iter().map(|(&id, request)| self.get_end(id, request)).min()
    }

    pub(super) fn expire_requests(&mut self, deadline_before: Timestamp) {
        let ended_requests =
            self.open_requests.iter().filter(|&(&id, request)| self.get_end(id, request) < deadline_before);
        let ids = Vec::from_iter(ended_requests.map(|(&id, _)| id));
        let requests = Vec::from_iter(ids.iter().filter_map(|id| self.open_requests.remove_entry(id)));
        let has_unowned_request = requests.iter().any(|(id, _)| !self.has_phone_record(id.phone));
        for (id, request) in requests {
            let Some((content, encoding_hash)) = self.identify_file(request.content) else { continue };
            self.expired_requests.insert(id, ExpiredRequest { content, encoding_hash, deadline: request.deadline });
            // One phone cannot displace the others' requests.
            let [first_id, last_id] = [0, u64::MAX].map(|serial| RequestId { serial: RequestSerial(serial), ..id });
            drop_oldest_requests(&mut self.expired_requests, first_id..=last_id, MAX_OPEN_REQUESTS_PER_PHONE);
        }
        drop_oldest_requests(&mut self.expired_requests, .., MAX_EXPIRED_REQUEST_COUNT);
        self.remove_outdated_reservations(deadline_before);
        self.channel_ledger.remove_outdated_claims(deadline_before, Timestamp(u64::MAX));
        if has_unowned_request && self.command_level >= crate::CommandLevel::VERSION_0_6 {
            self.remove_unowned_requests();
        }
    }

    fn identify_file(&self, content: ContentId) -> Option<(ContentId, Hash)> {
        Some((content, hash_encoding(&self.get_version(content)?.manifest.payload)))
    }
}

/// Leaves at most `max_count` requests in `range`.
fn drop_oldest_requests(
    requests: &mut BTreeMap<RequestId, ExpiredRequest>,
    range: impl std::ops::RangeBounds<RequestId>,
    max_count: usize,
) {
    let mut keys = Vec::from_iter(requests.range(range).map(|(&id, request)| (request.deadline, id)));
    if let Some(excess_count) = keys.len().checked_sub(max_count) {
        keys.select_nth_unstable(excess_count).0.iter().for_each(|(_, id)| _ = requests.remove(id));
    }
}
