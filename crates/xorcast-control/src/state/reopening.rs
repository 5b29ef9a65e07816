//! The open requests as planners read them, and requests that are open again after their first deadline.

use std::time::Duration;

use xorcast_proto::{ContentId, RequestId, Timestamp};

use super::{OpenRequest, VenueState};
use crate::{CommandLevel, Phase};

/// A closed match reopens requests for this long. A phone could otherwise keep it from ending by feigning suspensions.
const MAX_REOPENING_DURATION: Duration = Duration::from_secs(600);

impl VenueState {
    /// Returns whether a request that has been accepted with peering may still use the radio.
    pub(crate) fn can_keep_peering(&self, id: RequestId) -> bool {
        self.is_peering_enabled || self.open_requests.get(&id).is_some_and(|request| !request.has_lost_peering)
    }

    /// A play counts with its first deadline, which follows its acceptance as a request's does.
    pub fn get_oldest_request_deadline(&self) -> Option<Timestamp> {
        self.open_requests.values().map(|request| request.deadline).min()
    }

    pub(crate) fn get_request_deadline(&self, id: RequestId) -> Option<Timestamp> {
        self.open_requests.get(&id).map(OpenRequest::get_last_deadline)
    }

    /// Returns whether the request has been admitted, and its phone has not closed it.
    pub fn is_request_resumable(&self, id: RequestId) -> bool {
        self.open_requests.contains_key(&id) || self.expired_requests.contains_key(&id)
    }

    pub(super) fn reopen_requests(&mut self, now: Timestamp, requests: &[(RequestId, ContentId)]) {
        if self.phase == Phase::Closed && now - *self.first_reopening_at.get_or_insert(now) > MAX_REOPENING_DURATION {
            return;
        }
        for &(id, content) in requests.iter().filter(|(_, content)| self.catalog.versions.contains_key(content)) {
            let request = self.open_requests.entry(id).or_insert(OpenRequest {
                content,
                deadline: now,
                booking: None,
                play: None,
                has_lost_peering: !self.is_peering_enabled && self.command_level >= CommandLevel::VERSION_0_6,
            });
            request.deadline = request.deadline.max(now - request.get_span());
        }
    }
}
