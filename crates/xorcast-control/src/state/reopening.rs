//! The open requests as planners read them, and requests that are open again after their first deadline.

use std::time::Duration;

use xorcast_proto::{CellId, ContentId, PhoneId, RequestId, Timestamp};

use super::{OpenRequest, VenueState};
use crate::{ClipVersion, Phase};

/// A closed match reopens requests for this long. A phone could otherwise keep it from ending by feigning suspensions.
const MAX_REOPENING_DURATION: Duration = Duration::from_secs(600);

impl VenueState {
    pub(crate) fn get_request_deadline(&self, id: RequestId) -> Option<Timestamp> {
        self.open_requests.get(&id).map(|request| request.deadline)
    }

    /// Returns whether the request has been admitted, and its phone has not closed it.
    pub(crate) fn is_request_resumable(&self, id: RequestId) -> bool {
        self.open_requests.contains_key(&id) || self.expired_requests.contains_key(&id)
    }

    /// Lists open requests with their deadlines. `is_listed` takes the phone, and the cell that booked the request.
    pub(crate) fn list_open_requests(
        &self,
        is_listed: impl Fn(PhoneId, Option<CellId>) -> bool,
    ) -> impl Iterator<Item = (RequestId, &ClipVersion, Timestamp)> {
        self.open_requests
            .iter()
            .filter(move |(id, request)| is_listed(id.phone, request.booking.map(|booking| booking.load.cell)))
            .filter_map(|(&id, request)| Some((id, self.get_version(request.content)?, request.deadline)))
    }

    pub(super) fn reopen_requests(&mut self, now: Timestamp, requests: &[(RequestId, ContentId)]) {
        if self.phase == Phase::Closed && now - *self.first_reopening_at.get_or_insert(now) > MAX_REOPENING_DURATION {
            return;
        }
        for &(id, content) in requests.iter().filter(|(_, content)| self.catalog.versions.contains_key(content)) {
            let request = self.open_requests.entry(id).or_insert(OpenRequest { content, deadline: now, booking: None });
            request.deadline = request.deadline.max(now);
        }
    }
}
