//! Keeps the responses that are outside the cap from taking the link from fetches.
//!
//! They pause in proportion to the fetches' bytes, so a phone that reads slowly cannot prolong a pause. Every priority
//! counts, because a rescue waits behind the earlier bytes of its connection.

use std::time::Duration;

use axum::http::Extensions;
use tokio::time::Instant;
use xorcast_net::ConnectionHandle;

/// A pause lasts this multiple of the cap's time that the fetches use. The excess lets the free responses' sockets
/// drain, and closes the gaps between chunks, in which they would fill again.
const PAUSE_FACTOR: f64 = 2.0;
/// A pause ends at most this long after the last chunk of a fetch.
const MAX_REMAINING_PAUSE: Duration = Duration::from_secs(2);
/// The budget for pauses grows by this share of the elapsed time, so that no load of fetches starves the fill.
const MAX_PAUSED_SHARE: f64 = 0.5;
/// A full budget lasts for a continuous pause of at most 24 s, which is less than a phone's read timeout of 30 s.
const MAX_BUDGET: Duration = Duration::from_secs(12);

/// Returns the connection of the request that has `extensions`.
pub fn get_connection(extensions: &Extensions) -> Option<&ConnectionHandle> {
    extensions.get::<Option<ConnectionHandle>>()?.as_ref()
}

pub struct PauseSchedule {
    pub cap_bytes_per_second: f64,
    budget: Duration,
    updated_at: Instant,
    pause_end: Instant,
}

impl PauseSchedule {
    pub fn new(now: Instant, cap_bytes_per_second: f64) -> Self {
        Self { cap_bytes_per_second, budget: MAX_BUDGET, updated_at: now, pause_end: now }
    }

    /// Accounts for `fetch_bytes` that the pacer sends at `now`, and returns the end of the pause.
    pub fn extend_pause(&mut self, now: Instant, fetch_bytes: u64) -> Instant {
        self.budget = MAX_BUDGET.min(self.budget + (now - self.updated_at).mul_f64(MAX_PAUSED_SHARE));
        let start = self.pause_end.max(now);
        let max_extension = self.budget.min(now + MAX_REMAINING_PAUSE - start);
        let extension = Duration::try_from_secs_f64(PAUSE_FACTOR * fetch_bytes as f64 / self.cap_bytes_per_second);
        let extension = extension.map_or(max_extension, |extension| extension.min(max_extension));
        (self.budget, self.updated_at, self.pause_end) = (self.budget - extension, now, start + extension);
        self.pause_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_INTERVAL: Duration = Duration::from_millis(20);

    /// Returns the paused part of each [`CHUNK_INTERVAL`] in `duration_s`, while fetches use `cap_percent` of the cap.
    fn simulate_pauses(cap_percent: u64, duration_s: u32) -> Vec<Duration> {
        let start = Instant::now();
        let mut schedule = PauseSchedule::new(start, 1e6);
        let chunk_times = (0..50 * duration_s).map(|index| start + CHUNK_INTERVAL * index);
        chunk_times.map(|now| CHUNK_INTERVAL.min(schedule.extend_pause(now, 200 * cap_percent) - now)).collect()
    }

    #[test]
    fn pauses_follow_the_load_and_leave_the_fill_half_of_the_time() {
        for (cap_percent, expected_s) in [(1, 20), (10, 200), (50, 512), (100, 512)] {
            let paused_s = simulate_pauses(cap_percent, 1000).iter().sum::<Duration>().as_secs_f64();
            assert!((paused_s - f64::from(expected_s)).abs() < 0.1, "{paused_s} s at {cap_percent}% of the cap");
        }
    }

    #[test]
    fn continuous_pause_outlasts_a_deadline_and_ends_before_the_read_timeout() {
        let interval_count = simulate_pauses(100, 60).iter().take_while(|&&pause| pause == CHUNK_INTERVAL).count();
        assert!((20..25).contains(&(interval_count / 50)), "the pause has {interval_count} intervals");
    }

    /// journal/bugs/fills-delay-accepted-requests.md
    #[test]
    #[should_panic(expected = "known bug: fills do not yield to a sustained load of fetches")]
    fn fills_yield_while_fetches_use_the_whole_cap() {
        let is_paused = simulate_pauses(100, 60).iter().all(|&pause| pause == CHUNK_INTERVAL);
        assert!(is_paused, "known bug: fills do not yield to a sustained load of fetches");
    }
}
