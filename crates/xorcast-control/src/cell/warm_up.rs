//! The start of a term, while the cell's phones answer the `Announce`.
//!
//! A planner that knows only a few sharers would send their work to the origin, and one that does not know all accepted
//! requests would admit too many. Crashed phones never answer, so the warm-up also ends when the answers stop.

use std::time::Duration;

use xorcast_proto::Timestamp;

/// Planning starts when this share of the phones has answered.
const PLANNING_ANSWER_SHARE: f64 = 0.8;
/// The warm-up ends this long after the last answer.
const QUIET_INTERVAL: Duration = Duration::from_millis(50);
/// Limit on the warm-up, in addition to one round trip. It keeps refusals under a second.
const MAX_DURATION: Duration = Duration::from_millis(500);

pub(super) struct WarmUp {
    phone_count: usize,
    answer_count: usize,
    /// One round trip after the `Announce`.
    answers_due_at: Timestamp,
    last_answer_at: Timestamp,
}

impl WarmUp {
    pub(super) fn new(now: Timestamp, round_trip: Duration, phone_count: usize) -> Self {
        Self { phone_count, answer_count: 0, answers_due_at: now + round_trip, last_answer_at: now }
    }

    pub(super) fn record_answer(&mut self, now: Timestamp) {
        self.answer_count += 1;
        self.last_answer_at = now;
    }

    pub(super) fn allows_planning(&self) -> bool {
        self.answer_count as f64 >= PLANNING_ANSWER_SHARE * self.phone_count as f64
    }

    pub(super) fn get_end(&self) -> Timestamp {
        let limit = self.answers_due_at + MAX_DURATION;
        if self.answer_count == 0 && self.phone_count > 0 {
            return limit;
        }
        (self.last_answer_at.max(self.answers_due_at) + QUIET_INTERVAL).min(limit)
    }
}
