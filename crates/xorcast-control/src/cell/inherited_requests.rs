//! Finds the open requests of earlier planners whose phones have not answered this one, and so can be suspended.

use std::time::Duration;

use rustc_hash::FxHashSet;
use xorcast_planner::{MAX_BRIEF_SUSPENSION, Planner, RequestSpec};
use xorcast_proto::{PhoneId, RequestId, Timestamp};

use super::context::Context;
use super::requests::build_request_spec;

/// The first estimate of their work precedes all admissions, and counts on few sharers. It is repeated after this long.
const SECOND_ESTIMATE_DELAY: Duration = Duration::from_secs(1);

pub(super) struct InheritedRequests {
    /// The requesters that had a session in the cell at the takeover. Another cell may have admitted their requests.
    connected_phones: FxHashSet<PhoneId>,
    /// The requests that had expired at the first estimate. The predecessor's reservation can have ended.
    expired_requests: FxHashSet<RequestId>,
    estimate_count: u8,
    next_estimate_at: Timestamp,
}

impl InheritedRequests {
    pub(super) fn new(connected_phones: FxHashSet<PhoneId>) -> Self {
        Self {
            connected_phones,
            expired_requests: FxHashSet::default(),
            estimate_count: 0,
            next_estimate_at: Timestamp(0),
        }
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
        let is_listed = |phone, cell| {
            !has_answered(phone)
                && !context.shared.departed_phones.contains_key(&phone)
                && (cell == Some(context.shared.cell) || self.connected_phones.contains(&phone))
        };
        let expired =
            Vec::from_iter(context.state.list_expired_requests(context.now - MAX_BRIEF_SUSPENSION, is_listed));
        if self.estimate_count == 1 {
            self.expired_requests.extend(expired.iter().map(|(id, ..)| id));
        }
        let requests = context.state.list_open_requests(is_listed).chain(expired);
        let mut specs =
            Vec::from_iter(requests.map(|(id, version, deadline)| build_request_spec(id, version, deadline)));
        // Without an unbroken session, a suspended request looks like one of a killed app, but the ledger shows their sum.
        let is_uncertain = |RequestSpec { id, deadline, .. }: &RequestSpec| {
            let precedes_return =
                |&returned_at: &Timestamp| *deadline <= returned_at + context.shared.config.parameters.get_deadline();
            !self.connected_phones.contains(&id.phone)
                || context.shared.returned_phones.get(&id.phone).is_some_and(precedes_return)
                || self.expired_requests.contains(id)
        };
        specs.sort_by_key(|spec| (is_uncertain(spec), spec.deadline));
        let uncertain_ids: Vec<_> = specs.iter().filter(|spec| is_uncertain(spec)).map(|spec| spec.id).collect();
        planner.reserve_unresumed_requests(context.now, context.state, specs);
        planner.limit_uncertain_requests(context.now, context.state, &uncertain_ids);
    }
}
