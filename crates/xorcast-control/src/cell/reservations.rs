//! Takes over the reservations that earlier planners of the cell have committed, and commits this planner's changes.
//!
//! The planner's reservations are compared with the replicated state twice a second, which also repeats a lost proposal.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_admission::{Reservation, ReservationState};
use xorcast_planner::{HANDOVER_TIME, Planner};
use xorcast_proto::{PhoneId, RequestId, Timestamp};

use super::context::Context;
use super::request_spec::build_request_spec;
use crate::Command;

const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// The first estimate of the inherited work precedes all admissions, and counts on few sharers. It is repeated after this long.
const SECOND_ESTIMATE_DELAY: Duration = Duration::from_secs(1);
/// Further changes wait for the next comparison.
const MAX_CHANGES_PER_PROPOSAL: usize = 512;

/// A request that has left the planner without a `Close`.
struct Departure {
    heard_at: Timestamp,
    /// It is released [`HANDOVER_TIME`] after the first comparison that finds it, unless a planner has resumed it by then.
    release_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct ReservationRecorder {
    departures: BTreeMap<RequestId, Departure>,
    estimate_count: u8,
    next_estimate_at: Timestamp,
    next_comparison_at: Timestamp,
}

impl ReservationRecorder {
    pub(super) fn record_departure(&mut self, id: RequestId, heard_at: Timestamp) {
        self.departures.insert(id, Departure { heard_at, release_at: None });
    }

    /// Call it only after the warm-up. A phone for which `has_answered` is true resumes the requests that it still has.
    pub(super) fn inherit_reservations(
        &mut self,
        context: &Context,
        planner: &mut Planner,
        has_answered: impl Fn(PhoneId) -> bool,
    ) {
        if self.estimate_count == 2 || context.now < self.next_estimate_at {
            return;
        }
        (self.estimate_count, self.next_estimate_at) = (self.estimate_count + 1, context.now + SECOND_ESTIMATE_DELAY);
        let mut inherited = Vec::new();
        for (id, version, deadline, play, reservation) in
            context.state.list_reservations(context.now, context.shared.cell)
        {
            // The predecessor can have failed before it committed the release.
            let has_departed =
                reservation.state == ReservationState::Active && context.shared.departed_phones.contains_key(&id.phone);
            if has_departed || has_answered(id.phone) {
                self.departures.entry(id).or_insert(Departure { heard_at: reservation.heard_at, release_at: None });
            } else {
                inherited.push((build_request_spec(id, version, deadline, play), reservation));
            }
        }
        planner.reserve_unresumed_requests(context.now, context.state, inherited);
    }

    pub(super) fn propose_changes(&mut self, context: &mut Context, planner: &mut Planner) {
        let (now, state, cell) = (context.now, context.state, context.shared.cell);
        if self.estimate_count == 0 || now < self.next_comparison_at {
            return;
        }
        self.next_comparison_at = now + COMPARISON_INTERVAL;
        planner.retain_reservations(|id, heard_at| {
            let has_moved = |known: &Reservation| known.cell != cell && known.heard_at > heard_at;
            state.is_request_resumable(id) && !state.get_reservation(id).is_some_and(|known| has_moved(&known))
        });
        let mut changes = Vec::new();
        for (id, reservation) in planner.list_reservations(now) {
            self.departures.remove(&id);
            changes.extend(state.is_reservation_new(id, &reservation).then_some((id, reservation)));
        }
        self.departures.retain(|&id, departure| {
            if now < *departure.release_at.get_or_insert(now + HANDOVER_TIME) {
                return true;
            }
            let own_record = state.get_reservation(id).filter(|known| known.cell == cell);
            let heard_at = own_record.map_or(departure.heard_at, |known| known.heard_at.max(departure.heard_at));
            let release = Reservation { cell, heard_at, state: ReservationState::Released };
            let is_new = !planner.has_request(id) && state.is_reservation_new(id, &release);
            changes.extend(is_new.then_some((id, release)));
            is_new
        });
        if !changes.is_empty() {
            changes.truncate(MAX_CHANGES_PER_PROPOSAL);
            let serial = context.allocate_proposal_serial();
            context.propose_command(serial, Command::RecordReservations(changes));
        }
    }
}
