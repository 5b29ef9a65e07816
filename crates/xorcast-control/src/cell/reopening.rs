//! Keeps a request open in the replicated state while its planner serves it after its first deadline.
//!
//! The state drops such a request, and a resumption needs no commit. Operator commands that wait for open requests
//! would otherwise take its capacity, and the placement its version.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_planner::MAX_BRIEF_SUSPENSION;
use xorcast_proto::{Progress, RequestId, Timestamp};

use super::context::Context;
use super::requests::{ActiveRequest, OpenRequests};
use crate::Command;

/// The state's deadline of a served request is renewed at this age. The leader keeps a request for twice as long.
const RENEWAL_AGE: Duration = Duration::from_secs(5);
/// A late request whose deficit has not fallen for this long is not renewed: it can be waiting for the very command.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A request of which the state has no record may have been closed at another planner. It is reopened only after reports
/// that span this time, which those that a partition has delayed do not.
const MIN_REPORTING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RequestReopener {
    /// For each late request, its lowest deficit and the time of that report.
    deficits: FxHashMap<RequestId, (u32, Timestamp)>,
    /// For each request without a record in the state, the time of its first report since then.
    first_report_times: FxHashMap<RequestId, Timestamp>,
}

impl RequestReopener {
    pub(super) fn record_progress(&mut self, context: &Context, request: &ActiveRequest, progress: &Progress) {
        let (now, acceptance) = (context.now, &request.accepted.acceptance.payload);
        if !context.state.is_request_resumable(acceptance.request) {
            self.first_report_times.entry(acceptance.request).or_insert(now);
        }
        if now > acceptance.get_last_deadline() {
            let lowest = self.deficits.entry(acceptance.request).or_insert((u32::MAX, now));
            *lowest = (progress.sum_deficits(), now).min(*lowest);
        }
    }

    /// A lost proposal is repeated by the next call.
    pub(super) fn propose_reopenings(&mut self, context: &mut Context, requests: &OpenRequests) {
        let now = context.now;
        self.deficits.retain(|id, _| requests.active_requests.contains_key(id));
        let is_recorded = |id| context.state.is_request_resumable(id);
        self.first_report_times.retain(|&id, _| requests.active_requests.contains_key(&id) && !is_recorded(id));
        let is_reporting = |id| {
            let last_report_at = requests.active_requests[&id].last_progress_at;
            self.first_report_times.get(&id).is_some_and(|&time| last_report_at - time >= MIN_REPORTING_TIME)
        };
        let is_advancing = |id| self.deficits.get(&id).is_some_and(|&(_, time)| now - time < STALL_TIMEOUT);
        let needs_renewal = |id| context.state.get_request_deadline(id).is_none_or(|time| now - time >= RENEWAL_AGE);
        // A silent play stays active until its last deadline, but its reservation has ended.
        let reserved_requests =
            requests.active_requests.values().filter(|request| now - request.last_progress_at < MAX_BRIEF_SUSPENSION);
        let acceptances = reserved_requests.map(|request| &request.accepted.acceptance.payload);
        let requests: Vec<_> = acceptances
            .filter(|acceptance| now <= acceptance.get_last_deadline() || is_advancing(acceptance.request))
            .filter(|acceptance| needs_renewal(acceptance.request))
            .filter(|acceptance| is_recorded(acceptance.request) || is_reporting(acceptance.request))
            .map(|acceptance| (acceptance.request, acceptance.content))
            .collect();
        if !requests.is_empty() {
            let serial = context.allocate_proposal_serial();
            context.propose_command(serial, Command::ReopenRequests { now, requests });
        }
    }
}
