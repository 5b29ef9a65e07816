//! What a phone's measured link can carry from the origins.
//!
//! A link is measured by its first grant, which is small. Until then it counts as one of the cell's slow links.

use std::time::Duration;

use crate::cell::Cell;
use crate::phones::PhoneSlot;
use crate::request::Request;
use crate::schedule::{Class, GRANT_TIME_S, MIN_GRANT_PIECES, OUTCOME_TIME_S};

/// The share of a measured rate that the schedule counts on. A phone reports no change of less than a fifth.
const USABLE_RATE_SHARE: f64 = 0.8;
/// A phone with a longer round trip gets no decision in time, so a larger report is an error of the measurement.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// The window for deadline grants lasts this long beyond the round trip, because they can wait at the origin.
const DEADLINE_WINDOW_S: f64 = 1.0;
/// Within a shorter time, an unmeasured link counts as one of the cell's slowest, because nothing could correct an error.
const MIN_UNMEASURED_TIME_S: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// Usable pieces per second; `None` until the phone has measured them.
    pub piece_rate: Option<f64>,
    /// At least the venue's.
    pub round_trip: Duration,
}

impl Link {
    /// Returns how many pieces of `class` and of more urgent ones the phone may have on order.
    pub(crate) fn get_window(self, class: Class) -> f64 {
        let time_s =
            self.round_trip.as_secs_f64() + if class == Class::Deadline { DEADLINE_WINDOW_S } else { GRANT_TIME_S };
        self.piece_rate.map_or(MIN_GRANT_PIECES, |rate| rate * time_s)
    }

    /// Returns the window of two grants, of which one keeps the link busy while the planner replaces the other.
    pub(crate) fn get_saturating_window(self) -> f64 {
        let grant_time_s = 2.0 * self.round_trip.as_secs_f64() + GRANT_TIME_S;
        self.piece_rate.map_or(MIN_GRANT_PIECES, |rate| 2.0 * (rate / USABLE_RATE_SHARE * grant_time_s).ceil())
    }

    /// Returns the time from a grant of `piece_count` pieces to its result, at an idle origin.
    pub fn estimate_fetch_time_s(self, piece_count: f64) -> Option<f64> {
        Some(2.0 * self.round_trip.as_secs_f64() + piece_count / self.piece_rate?)
    }
}

impl Cell {
    /// Returns how much longer than usual in the cell a message to or from `phone` takes.
    pub fn get_extra_delay(&self, phone: PhoneSlot) -> Duration {
        self.get_link(phone).round_trip.saturating_sub(self.get_usual_round_trip()) / 2
    }

    pub fn get_usual_round_trip(&self) -> Duration {
        self.phones.get_median_round_trip().max(self.parameters.control_rtt())
    }

    /// Returns the usable pieces per second that the schedule expects of `phone`.
    pub fn estimate_piece_rate(&self, phone: PhoneSlot) -> f64 {
        let rate = self.phones[phone]
            .downlink_bytes_per_second
            .or(self.phones.get_slow_downlink_rates().map(|rates| rates[0]));
        rate.map_or(f64::INFINITY, |rate| self.to_piece_rate(rate))
    }

    /// Returns how many pieces to leave to the link of `request` within `time_s`, if the bus and relays can replace it.
    pub fn count_reliable_pieces(&self, request: &Request, time_s: f64) -> f64 {
        let is_recent = |time| self.refreshed_at.seconds_since(time) < OUTCOME_TIME_S;
        let rate = match (self.phones[request.phone].downlink_bytes_per_second, self.phones.get_slow_downlink_rates()) {
            _ if request.has_failed_grant => 0.0,
            // A burst would otherwise overbook the bus before the cell's first measurement.
            (None, None) if self.phones.first_granted_at.is_some_and(is_recent) => 0.0,
            (None, Some([_, rate])) if time_s < MIN_UNMEASURED_TIME_S => self.to_piece_rate(rate),
            _ => self.estimate_piece_rate(request.phone),
        };
        // The link can have the grant ahead that has measured it.
        (rate * time_s - MIN_GRANT_PIECES).max(0.0)
    }

    fn to_piece_rate(&self, bytes_per_second: u64) -> f64 {
        USABLE_RATE_SHARE * bytes_per_second.max(1) as f64 / self.parameters.geometry.piece_bytes() as f64
    }

    pub fn get_link(&self, phone: PhoneSlot) -> Link {
        let phone = &self.phones[phone];
        Link {
            piece_rate: phone.downlink_bytes_per_second.map(|rate| self.to_piece_rate(rate)),
            round_trip: phone.round_trip.min(MAX_ROUND_TRIP).max(self.parameters.control_rtt()),
        }
    }
}
