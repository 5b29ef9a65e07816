//! How early a cell renews its leases (journal/lease-messages.md).
//!
//! Early renewals reveal suspended senders, and leave time for a retry. A small cell needs each of its sharers, and
//! gets them. A large one has substitutes, and its renewals are a large part of the replica's messages. Later renewals
//! still cost a crowd served share, so only a planner that is short of CPU time uses them.

use std::time::Duration;

use xorcast_proto::timing::LEASE_DURATION;

/// The sharer counts between which the pace moves from the first of each following pair to the second.
const SHARER_COUNTS: [f64; 2] = [100.0, 250.0];
const MARGINS_S: [f64; 2] = [0.9, 0.4];
const EARLY_WINDOWS_S: [f64; 2] = [1.5, 1.0];
/// Without checks, only a spread over the whole period gives the path monitor answers without a gap.
const SPREADS_S: [f64; 2] = [2.0, 3.5];
const CHECKS_PER_SECOND: [f64; 2] = [200.0, 50.0];

pub(super) struct RenewalPace {
    /// A renewal is requested this long, plus one round trip, before the lease expires.
    pub(super) margin: Duration,
    /// An order requests a renewal up to this much earlier, which saves a message.
    pub(super) early_window: Duration,
    /// Leases that start together are renewed over this period.
    pub(super) spread: Duration,
    /// An order also requests a renewal if the last one is this old.
    pub(super) check_interval: Duration,
}

impl RenewalPace {
    pub(super) fn new(sharer_count: usize, is_short_of_cpu: bool) -> Self {
        let ([small_count, large_count], sharer_count) = (SHARER_COUNTS, sharer_count as f64);
        let position = ((sharer_count - small_count) / (large_count - small_count)).clamp(0.0, 1.0);
        let position = if is_short_of_cpu { position } else { 0.0 };
        let interpolate = |[small, large]: [f64; 2]| small + position * (large - small);
        Self {
            margin: Duration::from_secs_f64(interpolate(MARGINS_S)),
            early_window: Duration::from_secs_f64(interpolate(EARLY_WINDOWS_S)),
            spread: Duration::from_secs_f64(interpolate(SPREADS_S)),
            check_interval: LEASE_DURATION.min(Duration::from_secs_f64(sharer_count / interpolate(CHECKS_PER_SECOND))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_end_in_a_large_cell_whose_first_renewals_follow_its_poll_without_a_gap() {
        let intervals_ms =
            [20, 100, 175, 250, 700].map(|count| RenewalPace::new(count, true).check_interval.as_millis());
        assert_eq!(intervals_ms, [100, 500, 1400, 5000, 5000]);
        let RenewalPace { margin, early_window, spread, .. } = RenewalPace::new(700, true);
        assert!(LEASE_DURATION - (margin + early_window + spread) <= Duration::from_millis(100));
    }

    #[test]
    fn planner_with_cpu_time_checks_200_leases_a_second() {
        assert_eq!(
            [100, 250, 700].map(|count| RenewalPace::new(count, false).check_interval.as_millis()),
            [500, 1250, 3500]
        );
    }
}
