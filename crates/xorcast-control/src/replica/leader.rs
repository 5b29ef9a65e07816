//! The leader's duties: it keeps the allocation current, and expires the requests that no planner has closed.
//!
//! Two replicas that both believe that they lead do no harm, because the state rejects an outdated allocation.

use std::time::Duration;

use xorcast_proto::{Timestamp, VenueParameters};

use super::proposals::ProposalQueue;
use crate::{Command, Output, VenueState};

/// The optimizer runs once the catalog has not changed for this long. Layouts are final once they are assigned, so a
/// series of publications should be allocated together.
const CATALOG_QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// Limit on the delay of the optimizer while the catalog keeps changing.
const MAX_ALLOCATION_DELAY: Duration = Duration::from_secs(30);
/// The optimizer runs again if its result has not been applied after this long.
const ALLOCATION_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A request stays open for between one and two times this long after its end.
const REQUEST_RETENTION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LeaderDuties {
    next_check_at: Timestamp,
    catalog_revision: u64,
    catalog_changed_at: Timestamp,
    outdated_since: Option<Timestamp>,
    is_optimizing: bool,
    next_optimization_at: Timestamp,
    /// The time at which a burst no longer defers the outdated allocation.
    deferral_ends_at: Option<Timestamp>,
    /// New demand alone causes no allocation before this time, because a burst can continue after a pause.
    next_learning_at: Timestamp,
}

impl LeaderDuties {
    /// Call it before [`Self::handle_tick`], and only while this replica's clock counts as right. It can still be ahead
    /// by `clock_lead`, and no later command undoes an expiry or the end of an embargo or of a day.
    pub(super) fn list_timed_commands(
        &self,
        now: Timestamp,
        clock_lead: Duration,
        parameters: &VenueParameters,
        state: &VenueState,
    ) -> impl Iterator<Item = Command> + use<> {
        let deadline = now + parameters.get_deadline();
        let is_due = now >= self.next_check_at;
        let min_time = now - clock_lead;
        [
            (is_due && state.has_future_times(now, deadline)).then_some(Command::CorrectTimes { now, deadline }),
            (is_due && state.has_due_clip_times(min_time)).then_some(Command::ApplyClipTimes { now: min_time }),
            (is_due && state.is_day_over(min_time) && !state.is_in_burst())
                .then_some(Command::BeginDay { now: min_time }),
        ]
        .into_iter()
        .flatten()
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        parameters: &VenueParameters,
        state: &VenueState,
        proposals: &mut ProposalQueue,
        outputs: &mut Vec<Output>,
    ) {
        if std::mem::replace(&mut self.catalog_revision, state.get_catalog_revision()) != self.catalog_revision {
            self.catalog_changed_at = now;
        }
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        if state.get_earliest_end().is_some_and(|end| now - end > 2 * REQUEST_RETENTION) {
            proposals.propose_command(Command::ExpireRequests { deadline_before: now - REQUEST_RETENTION }, outputs);
        }
        // Requests can continue beyond the forecast burst without limit.
        let burst_end = now + Duration::from_secs_f64(parameters.forecast_burst_s);
        if state.is_in_burst() {
            self.next_learning_at = burst_end;
        }
        let is_outdated = state.needs_allocation() || (now >= self.next_learning_at && state.has_unlearned_demand());
        self.deferral_ends_at = is_outdated.then(|| self.deferral_ends_at.unwrap_or(burst_end));
        let is_deferred = (state.is_in_burst() && self.deferral_ends_at.is_some_and(|time| now < time))
            || state.has_unallocated_retired_request();
        self.outdated_since = (is_outdated && !is_deferred).then(|| self.outdated_since.unwrap_or(now));
        let is_due =
            |since| now - self.catalog_changed_at >= CATALOG_QUIET_INTERVAL || now - since >= MAX_ALLOCATION_DELAY;
        if self.outdated_since.is_some_and(is_due) && !self.is_optimizing && now >= self.next_optimization_at {
            self.is_optimizing = true;
            (self.outdated_since, self.deferral_ends_at) = (None, None);
            outputs.push(Output::Optimize(Box::new(state.create_allocation_job(parameters))));
        }
    }

    pub(super) fn handle_optimized(&mut self, now: Timestamp) {
        self.is_optimizing = false;
        self.next_optimization_at = now + ALLOCATION_COMMIT_TIMEOUT;
    }
}
