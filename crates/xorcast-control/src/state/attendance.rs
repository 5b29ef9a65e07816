//! Which enrolled phones are expected at the next match. The others keep their roles and records, but count in no figure.
//!
//! A phone is expected if it has connected in the current period, and its token has not been revoked. A period begins
//! when a match with a viewer ends, and another one [`DEPARTURE_DURATION`] after that match's last viewer, because its
//! crowd stays connected for a while.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::{PhoneId, Timestamp};

use super::VenueState;
use super::phones::PhoneEntry;
use crate::TokenIds;

const DEPARTURE_DURATION: Duration = Duration::from_hours(3);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    /// The number of the latest match that has ended, or 0.
    match_number: u64,
    has_crowd_departed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Attendance {
    /// The number of the latest match whose crowd has departed, or 0.
    departed_match_number: u64,
    /// The period and the token of each phone's latest recorded connection.
    connections: FxHashMap<PhoneId, (Period, TokenIds)>,
}

impl Attendance {
    pub(super) fn list_token_ids(&self) -> impl Iterator<Item = TokenIds> {
        self.connections.values().map(|&(_, token_ids)| token_ids)
    }

    pub(super) fn get_token_id(&self, phone: PhoneId) -> Option<u64> {
        self.connections.get(&phone).map(|&(_, (token_id, _))| token_id)
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.connections.remove(&phone);
    }

    pub(super) fn has_token_issuer(&self, phone: PhoneId) -> bool {
        self.connections.get(&phone).is_some_and(|(_, (_, group_id))| group_id.is_some())
    }
}

impl VenueState {
    pub fn get_attendance_period(&self) -> Period {
        let match_number = self.totals.history.get_last_match().map_or(0, |record| record.number);
        Period { match_number, has_crowd_departed: match_number == self.attendance.departed_match_number }
    }

    /// Returns whether a [`crate::Command::RecordAttendance`] at `now` begins a period.
    pub fn is_attendance_period_over(&self, now: Timestamp) -> bool {
        let last_viewer_at = self.totals.history.get_last_match().and_then(|record| record.last_viewer_at);
        !self.get_attendance_period().has_crowd_departed
            && last_viewer_at.is_none_or(|time| now - time >= DEPARTURE_DURATION)
    }

    pub fn get_match_end_time(&self) -> Timestamp {
        self.totals.match_ended_at
    }

    pub fn has_unknown_token(&self, phone: PhoneId) -> bool {
        self.phones.entries.contains_key(&phone) && !self.attendance.connections.contains_key(&phone)
    }

    pub fn is_attendance_recorded(&self, phone: PhoneId, token_ids: TokenIds) -> bool {
        self.attendance.connections.get(&phone) == Some(&(self.get_attendance_period(), token_ids))
            && self.has_connected_today(phone)
    }

    pub(super) fn record_attendance(&mut self, now: Timestamp, phones: &[(PhoneId, TokenIds)]) {
        if self.is_attendance_period_over(now) {
            self.attendance.departed_match_number = self.get_attendance_period().match_number;
        }
        let period = self.get_attendance_period();
        for &(phone, token_ids) in phones {
            // An erased phone's connection lasts another moment.
            if self.has_phone_record(phone) || !self.revoked_token_ids.contains(&token_ids.0) {
                self.renew_record(now, phone, token_ids.0);
                self.attendance.connections.insert(phone, (period, token_ids));
                self.phones.occupy_role(phone);
            }
        }
    }

    /// Ends the current match. If it had a viewer, new phones may take the roles of the phones that missed it.
    pub(super) fn end_match(&mut self) {
        let period = self.get_attendance_period();
        self.store_match_figures();
        self.totals.end_match();
        if self.get_attendance_period() != period {
            let connections = &self.attendance.connections;
            self.phones.vacate_roles(|phone| connections.get(&phone).is_none_or(|(last, _)| *last != period));
        }
    }

    /// Before the first match, an enrolment alone shows that a phone has connected in the current period.
    pub(super) fn list_expected_phones(&self) -> impl Iterator<Item = (PhoneId, &PhoneEntry)> {
        let current_period = self.get_attendance_period();
        let is_expected = move |phone: &PhoneId| match self.attendance.connections.get(phone) {
            Some((period, (token_id, group_id))) => {
                *period == current_period
                    && !group_id.iter().chain([token_id]).any(|id| self.revoked_token_ids.contains(id))
            }
            None => current_period.match_number == 0,
        };
        self.phones.entries.iter().filter(move |(phone, _)| is_expected(phone)).map(|(&phone, entry)| (phone, entry))
    }
}
