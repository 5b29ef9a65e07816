//! Tells how far ahead a planner must order, so that its bus keeps running while its machine withholds the CPU.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::MAX_ORDER_DELAY;

/// A longer gap between two timeouts of a planner is a stall. Shorter ones are left to the load control.
const MIN_STALL_DURATION: Duration = Duration::from_millis(300);
/// Two stalls within this time show starvation, which then counts for as long.
const STALL_MEMORY: Duration = Duration::from_secs(3);

pub(super) struct StallMonitor {
    last_timeout_at: Timestamp,
    last_stall_end: Option<Timestamp>,
    starved_until: Timestamp,
}

impl StallMonitor {
    pub(super) fn new(now: Timestamp) -> Self {
        Self { last_timeout_at: now, last_stall_end: None, starved_until: now }
    }

    pub(super) fn record_timeout(&mut self, now: Timestamp) {
        let gap_start = std::mem::replace(&mut self.last_timeout_at, now);
        if now - gap_start > MIN_STALL_DURATION
            && self.last_stall_end.replace(now).is_some_and(|end| gap_start - end < STALL_MEMORY)
        {
            self.starved_until = now + STALL_MEMORY;
        }
    }

    pub(super) fn get_lookahead(&self, now: Timestamp) -> Duration {
        if now < self.starved_until { MAX_ORDER_DELAY } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookahead_starts_with_the_second_stall_and_ends_without_further_ones() {
        let mut monitor = StallMonitor::new(Timestamp(0));
        let times_ms = [50, 1000, 1050, 2000].into_iter().chain((2050..6000).step_by(50));
        let starved_times_ms = Vec::from_iter(times_ms.filter(|time_ms| {
            monitor.record_timeout(Timestamp(time_ms * 1000));
            !monitor.get_lookahead(Timestamp(time_ms * 1000)).is_zero()
        }));
        assert_eq!(starved_times_ms, Vec::from_iter((2000..5000).step_by(50)));
    }
}
