//! Finds the open requests of earlier planners whose phones have not answered this one, and so can be suspended.

use std::time::Duration;

use rustc_hash::FxHashSet;
use xorcast_planner::Planner;
use xorcast_proto::{PhoneId, Timestamp};

use super::context::Context;
use super::requests::build_request_spec;

/// The first estimate of their work precedes all admissions, and counts on few sharers. It is repeated after this long.
const SECOND_ESTIMATE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct InheritedRequests {
    /// The requesters that had a session in the cell at the takeover. Another cell may have admitted their requests.
    connected_phones: FxHashSet<PhoneId>,
    estimate_count: u8,
    next_estimate_at: Timestamp,
}

impl InheritedRequests {
    pub(super) fn new(connected_phones: FxHashSet<PhoneId>) -> Self {
        Self { connected_phones, estimate_count: 0, next_estimate_at: Timestamp(0) }
    }

    /// Call it only after the warm-up. A phone for which `has_answered` is true resumes its requests.
    pub(super) fn reserve_capacity(
        &mut self,
        context: &Context,
        planner: &mut Planner,
        has_answered: impl Fn(PhoneId) -> bool,
    ) {
        if self.estimate_count == 2 || context.now < self.next_estimate_at {
            return;
        }
        (self.estimate_count, self.next_estimate_at) = (self.estimate_count + 1, context.now + SECOND_ESTIMATE_DELAY);
        let requests = context.state.list_open_requests(|phone, booked_cell| {
            !has_answered(phone) && (booked_cell == Some(context.shared.cell) || self.connected_phones.contains(&phone))
        });
        let specs = requests.map(|(id, version, deadline)| build_request_spec(id, version, deadline));
        planner.reserve_unresumed_requests(context.now, context.state, specs.collect());
    }
}
