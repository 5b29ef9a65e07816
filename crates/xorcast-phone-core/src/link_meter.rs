//! Measures the phone's link to the servers: the rate from the origins, and the round trip.
//!
//! An origin writes each response at once, so the time between its first and its last byte is the link's, however long
//! the origin has queued the fetch. A response that arrives in one packet takes no time, and neither do those that TCP
//! has held back behind a lost packet. So such samples show a fast link only if the others do not show a slow one.
//! Each estimate changes in steps, because the planner is told of every change.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::Timestamp;

/// A sample of the rate ends with this many pieces, or after [`MAX_SAMPLE_DURATION`].
const SAMPLE_PIECES: u64 = 2;
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// Bytes that one read returns have taken at most about this long.
const MIN_SAMPLE_DURATION: Duration = Duration::from_micros(500);
/// The rate is the median of this many samples. A stall of the process makes one too low, and the next one too high.
const SAMPLE_COUNT: usize = 5;
/// A shorter sample can consist of bytes that have arrived at once.
const MIN_TIMED_DURATION: Duration = Duration::from_millis(5);
/// The shorter samples are ignored if this many recent ones are timed. A single one can be a stall.
const MIN_TIMED_COUNT: usize = 2;
/// The number of recent samples.
const HISTORY_LENGTH: usize = 32;
/// A phone that is refused for its rate fetches nothing, so it measures again only after this long.
const RATE_LIFETIME: Duration = Duration::from_secs(120);
/// The round trip is the least sample of this period, because each includes a server's queue.
const ROUND_TRIP_WINDOW: Duration = Duration::from_secs(10);
/// An estimate changes when the measurement differs from it by this factor.
const MIN_CHANGE_FACTOR: f64 = 1.25;
/// A round trip must also differ by this much.
const MIN_ROUND_TRIP_CHANGE: Duration = Duration::from_millis(30);

#[derive(Clone, Copy)]
struct RateSample {
    bytes_per_second: u64,
    is_timed: bool,
}

#[derive(Default)]
pub(crate) struct LinkMeter {
    open_sample: (u64, Duration),
    /// Newest first.
    rate_samples: VecDeque<RateSample>,
    rate_sampled_at: Timestamp,
    bytes_per_second: Option<u64>,
    round_trip: Option<Duration>,
    round_trip_sampled_at: Timestamp,
}

fn differs_by_step(left: f64, right: f64) -> bool {
    left.max(right) > MIN_CHANGE_FACTOR * left.min(right)
}

impl LinkMeter {
    pub fn get_bytes_per_second(&self) -> Option<u64> {
        self.bytes_per_second
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Returns whether the rate has changed.
    pub fn record_transfer(&mut self, now: Timestamp, byte_count: u64, duration: Duration, piece_bytes: u64) -> bool {
        let (byte_count, duration) = (self.open_sample.0 + byte_count, self.open_sample.1 + duration);
        if byte_count < SAMPLE_PIECES * piece_bytes && duration < MAX_SAMPLE_DURATION {
            self.open_sample = (byte_count, duration);
            return false;
        }
        let has_expired = self.remove_expired_rate(now);
        (self.open_sample, self.rate_sampled_at) = (Default::default(), now);
        let bytes_per_second = (byte_count as f64 / duration.max(MIN_SAMPLE_DURATION).as_secs_f64()) as u64;
        self.rate_samples.truncate(HISTORY_LENGTH - 1);
        self.rate_samples.push_front(RateSample { bytes_per_second, is_timed: duration >= MIN_TIMED_DURATION });
        let rate = self.compute_median_rate();
        let has_changed = self.bytes_per_second.is_none_or(|previous| differs_by_step(previous as f64, rate as f64));
        if has_changed {
            self.bytes_per_second = Some(rate);
        }
        has_changed || has_expired
    }

    fn compute_median_rate(&self) -> u64 {
        let is_link_timed = self.rate_samples.iter().filter(|sample| sample.is_timed).count() >= MIN_TIMED_COUNT;
        let samples = self.rate_samples.iter().filter(|sample| sample.is_timed || !is_link_timed);
        let mut rates = Vec::from_iter(samples.take(SAMPLE_COUNT).map(|sample| sample.bytes_per_second));
        let median_index = rates.len() / 2;
        *rates.select_nth_unstable(median_index).1
    }

    /// Returns whether the rate has become unknown.
    pub fn remove_expired_rate(&mut self, now: Timestamp) -> bool {
        let has_expired = self.bytes_per_second.take_if(|_| now - self.rate_sampled_at > RATE_LIFETIME).is_some();
        if has_expired {
            self.rate_samples.clear();
        }
        has_expired
    }

    /// Returns whether the round trip has changed.
    pub fn record_round_trip(&mut self, now: Timestamp, sample: Duration) -> bool {
        let has_changed = self.round_trip.is_none_or(|previous| {
            previous.abs_diff(sample) > MIN_ROUND_TRIP_CHANGE
                && differs_by_step(previous.as_secs_f64(), sample.as_secs_f64())
        });
        let is_higher = has_changed && self.round_trip.is_some_and(|previous| previous < sample);
        if is_higher && now - self.round_trip_sampled_at < ROUND_TRIP_WINDOW {
            return false;
        }
        self.round_trip_sampled_at = now;
        if has_changed {
            self.round_trip = Some(sample);
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1_000_000_000);

    #[test]
    fn rate_ignores_a_stall_follows_a_lasting_change_and_expires() {
        let mut meter = LinkMeter::default();
        let mut record_sample = |duration_ms| {
            meter.record_transfer(START, 2000, Duration::from_millis(duration_ms), 1000);
            meter.get_bytes_per_second().unwrap()
        };
        assert_eq!([20, 20, 1500, 0, 22].map(&mut record_sample), [100_000; 5]);
        assert_eq!([80, 80, 80].map(&mut record_sample), [100_000, 25_000, 25_000]);
        assert!(!meter.remove_expired_rate(START + RATE_LIFETIME));
        assert!(meter.remove_expired_rate(START + 2 * RATE_LIFETIME) && meter.get_bytes_per_second().is_none());
    }

    /// journal/bugs/very-slow-link-receives-duplicates.md
    #[test]
    fn responses_that_arrive_at_once_raise_the_rate_only_without_recent_timed_samples() {
        let mut meter = LinkMeter::default();
        let mut record_sample = |duration_ms| {
            meter.record_transfer(START, 2000, Duration::from_millis(duration_ms), 1000);
            meter.get_bytes_per_second().unwrap()
        };
        assert_eq!([0, 0, 900, 0].map(&mut record_sample), [4_000_000; 4], "one stall lowers the rate");
        assert_eq!([80, 80].map(&mut record_sample), [25_000; 2]);
        assert_eq!([0; 20].map(&mut record_sample), [25_000; 20], "a burst after a retransmission raises the rate");
        assert_eq!([0; 12].map(&mut record_sample)[11], 4_000_000, "the link has become fast");
    }

    #[test]
    fn round_trip_falls_at_once_and_rises_only_without_a_recent_lower_sample() {
        let mut meter = LinkMeter::default();
        let round_trips_ms = [(0, 300), (1, 40), (5, 50), (12, 900), (16, 800)].map(|(time_s, sample_ms)| {
            meter.record_round_trip(START + Duration::from_secs(time_s), Duration::from_millis(sample_ms));
            meter.get_round_trip().unwrap().as_millis()
        });
        assert_eq!(round_trips_ms, [300, 40, 40, 40, 800]);
    }
}
