//! Estimates the time of one planner, to recognize the orders that have waited in a socket during a suspension.

use xorcast_proto::Timestamp;
use xorcast_proto::timing::LEASE_DURATION;

/// Limit on the difference between the rates of a phone's and a replica's clock.
pub(crate) const MAX_CLOCK_DRIFT: f64 = 0.001;

/// Returns a lower bound on a replica's time at the phone's time `now`. It was at least `time` at `observed_at`.
pub(crate) fn extrapolate_time(now: Timestamp, (time, observed_at): (Timestamp, Timestamp)) -> Timestamp {
    time + (now - observed_at).mul_f64(1.0 - MAX_CLOCK_DRIFT)
}

#[derive(Default)]
pub(crate) struct PlannerClock {
    /// A lower bound on the planner's time, and the phone's time at which it held.
    reference: Option<(Timestamp, Timestamp)>,
    /// The planner's time by which the leases of all timely messages end.
    lease_end: Timestamp,
}

impl PlannerClock {
    /// Takes the planner's time in a message that the phone reads at `now`. Returns whether the message is timely,
    /// which it is unless it is older than [`LEASE_DURATION`].
    pub fn record_message(&mut self, now: Timestamp, sent_at: Timestamp) -> bool {
        let planner_time = self.reference.map_or(sent_at, |reference| sent_at.max(extrapolate_time(now, reference)));
        let expires_at = sent_at + LEASE_DURATION;
        let is_timely = planner_time <= expires_at;
        if is_timely {
            *self = Self { reference: Some((planner_time, now)), lease_end: self.lease_end.max(expires_at) };
        }
        is_timely
    }

    /// Like [`Self::record_message`]. An order after `lease_end` follows the phone's answer to a message that seemed
    /// late. It was therefore sent after any suspension, and corrects an estimate that is ahead of the planner's clock.
    pub fn record_order(&mut self, now: Timestamp, sent_at: Timestamp) -> bool {
        if sent_at >= self.lease_end {
            self.reference = None;
        }
        self.record_message(now, sent_at)
    }
}
