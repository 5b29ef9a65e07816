//! Delays between a client's connection attempts.

use std::ops::RangeInclusive;
use std::time::Duration;

use xorcast_proto::Timestamp;

/// Limit on the delay after a connection that ended early.
const MAX_FLAPPING_DELAY: Duration = Duration::from_secs(20);
/// A connection ends early if it lasts less than this many times the delay that preceded it. Two clients that
/// replace each other's connection differ by at most 2 in their delays and 1.5 in jitter, so both back off.
const STABLE_CONNECTION_FACTOR: u32 = 4;

/// After a failed attempt, waits an eighth of the outage so far. After each connection that ends early, doubles the
/// first delay. Every delay has a jitter of 50%.
#[derive(Debug)]
pub struct Backoff {
    delays: RangeInclusive<Duration>,
    flapping_delay: Duration,
    connected_at: Option<Timestamp>,
    disconnected_at: Timestamp,
}

impl Backoff {
    pub fn new(now: Timestamp, delays: RangeInclusive<Duration>) -> Self {
        Self { flapping_delay: *delays.start(), delays, connected_at: None, disconnected_at: now }
    }

    pub fn record_connection(&mut self, now: Timestamp) {
        self.connected_at.get_or_insert(now);
    }

    /// Returns the delay after an attempt has failed or a connection has ended.
    pub fn draw_delay(&mut self, now: Timestamp) -> Duration {
        let (min_delay, max_delay) = (*self.delays.start(), *self.delays.end());
        let delay = match self.connected_at.take() {
            Some(connected_at) => {
                let is_stable = now - connected_at >= self.flapping_delay * STABLE_CONNECTION_FACTOR;
                self.flapping_delay =
                    if is_stable { min_delay } else { MAX_FLAPPING_DELAY.min(2 * self.flapping_delay) };
                self.disconnected_at = now;
                self.flapping_delay
            }
            None => ((now - self.disconnected_at) / 8).clamp(min_delay, max_delay),
        };
        delay.mul_f64(0.5 + fastrand::f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAYS: RangeInclusive<Duration> = Duration::from_millis(400)..=Duration::from_secs(20);

    #[test]
    fn clients_that_replace_each_other_back_off_and_recover() {
        let mut now = Timestamp(0);
        let mut clients = [(); 2].map(|()| Backoff::new(now, DELAYS));
        clients[0].record_connection(now);
        for index in 1..40 {
            clients[index % 2].record_connection(now);
            let delay = clients[(index + 1) % 2].draw_delay(now);
            assert!(index < 14 || delay >= MAX_FLAPPING_DELAY / 2, "delay {index} is {delay:?}");
            now += delay;
        }
        assert!(clients[1].draw_delay(now + Duration::from_secs(80)) < Duration::from_millis(600));
    }

    #[test]
    fn delay_follows_the_outage() {
        let mut backoff = Backoff::new(Timestamp(0), DELAYS);
        for (outage_s, expected_s) in [(0, 0.4), (16, 2.0), (3600, 20.0)] {
            let delay_s = backoff.draw_delay(Timestamp(0) + Duration::from_secs(outage_s)).as_secs_f64();
            assert!((0.5..=1.5).contains(&(delay_s / expected_s)), "{delay_s} s after {outage_s} s");
        }
    }
}
