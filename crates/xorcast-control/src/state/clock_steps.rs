//! The times that a correction of the servers' clocks has left in the future.
//!
//! Until it was due, such a load would keep its cell's bookings out of the ledger, and such a request would stay open.

use std::time::Duration;

use xorcast_proto::Timestamp;

use super::VenueState;

/// Far more than the replicas' clocks may differ. Stored logs depend on it.
const MAX_CLOCK_LEAD: Duration = Duration::from_millis(500);

impl VenueState {
    /// `deadline` is that of a request that is made at `now`.
    pub(crate) fn has_future_times(&self, now: Timestamp, deadline: Timestamp) -> bool {
        self.origin_ledger.has_load_after(now + MAX_CLOCK_LEAD)
            || self.open_requests.values().any(|request| request.deadline > deadline + MAX_CLOCK_LEAD)
    }

    pub(super) fn correct_times(&mut self, now: Timestamp, deadline: Timestamp) {
        self.origin_ledger.correct_times(now, now + MAX_CLOCK_LEAD);
        self.channel_ledger.remove_outdated_claims(now, now + MAX_CLOCK_LEAD);
        let requests = self.open_requests.values_mut().filter(|request| request.deadline > deadline + MAX_CLOCK_LEAD);
        requests.for_each(|request| request.deadline = deadline);
        self.reservations.values_mut().for_each(|reservation| reservation.heard_at = reservation.heard_at.min(now));
    }
}
