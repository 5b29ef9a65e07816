//! The committed reservation of each unfinished request. An admission starts it as active in the cell that booked it.

use std::borrow::Cow;

use xorcast_admission::{Reservation, ReservationState};
use xorcast_planner::MAX_BRIEF_SUSPENSION;
use xorcast_proto::{CellId, PlayTerms, RequestId, Timestamp};

use super::VenueState;
use crate::ClipVersion;

impl VenueState {
    /// Returns `None` if the request has ended, or has never needed capacity.
    pub fn get_reservation(&self, id: RequestId) -> Option<Cow<'_, Reservation>> {
        self.reservations.get(&id).map(Cow::Borrowed).or_else(|| {
            let cell = self.open_requests.get(&id)?.booking?.load.cell;
            Some(Cow::Owned(Reservation { cell, heard_at: Timestamp(0), state: ReservationState::Active }))
        })
    }

    /// Lists the requests for which `cell` keeps capacity, with their deadlines. It reads all open requests of the venue.
    pub(crate) fn list_reservations(
        &self,
        now: Timestamp,
        cell: CellId,
    ) -> impl Iterator<Item = (RequestId, &ClipVersion, Timestamp, Option<PlayTerms>, Reservation)> {
        let open =
            self.open_requests.iter().map(|(&id, request)| (id, request.content, request.deadline, request.play));
        let expired_ids = self.reservations.keys().filter(|id| !self.open_requests.contains_key(id));
        let expired = expired_ids
            .filter_map(|id| self.expired_requests.get(id).map(|old| (*id, old.content, old.deadline, None)));
        open.chain(expired).filter_map(move |(id, content, deadline, play)| {
            let reservation = self.get_reservation(id).filter(|known| known.cell == cell && !known.is_released(now))?;
            Some((id, self.get_version(content)?, deadline, play, reservation.into_owned()))
        })
    }

    /// Returns whether [`Command::RecordReservations`](crate::Command::RecordReservations) would record `reservation`.
    pub(crate) fn is_reservation_new(&self, id: RequestId, reservation: &Reservation) -> bool {
        self.is_request_resumable(id) && self.get_reservation(id).is_none_or(|known| reservation.supersedes(&known))
    }

    pub(super) fn record_reservations(&mut self, changes: &[(RequestId, Reservation)]) {
        for (id, reservation) in changes {
            if self.is_reservation_new(*id, reservation) {
                self.reservations.insert(*id, reservation.clone());
                // A planner that has resumed the request meanwhile reports its claim again.
                if reservation.state == ReservationState::Released {
                    self.channel_ledger.remove_claim(*id);
                }
            }
        }
    }

    /// Removes the records of expired requests that have been silent for longer than any reservation lasts at `time`.
    pub(super) fn remove_outdated_reservations(&mut self, time: Timestamp) {
        self.reservations.retain(|id, reservation| {
            self.open_requests.contains_key(id)
                || time - reservation.heard_at < MAX_BRIEF_SUSPENSION
                || matches!(&reservation.state, ReservationState::Silent(work) if time < work.expires_at)
        });
    }
}
