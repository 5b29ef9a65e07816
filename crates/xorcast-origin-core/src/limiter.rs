//! A rate limit that holds over every interval of one second.
//!
//! A token bucket spreads the bytes evenly, but alone it would exceed the rate by its credit. A sliding window over the
//! last second removes that excess, so the bucket of an origin that sends alone can run at the whole rate.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::Timestamp;

const WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RateLimiter {
    pub max_window_bytes: u64,
    bytes_per_second: f64,
    /// In bytes, like `max_credit`.
    credit: f64,
    max_credit: f64,
    updated_at: Timestamp,
    /// Time and size of each message of the last second.
    window: VecDeque<(Timestamp, u64)>,
    window_bytes: u64,
}

impl RateLimiter {
    /// Adds the credit up to `now`. The rate can have changed at any time since the last update, so the lower one counts.
    pub fn update_rate(&mut self, now: Timestamp, bytes_per_second: f64, max_credit: f64) {
        let added_credit = bytes_per_second.min(self.bytes_per_second) * (now - self.updated_at).as_secs_f64();
        self.credit = max_credit.min(self.credit + added_credit);
        (self.updated_at, self.bytes_per_second, self.max_credit) = (now, bytes_per_second, max_credit);
    }

    pub fn get_rate(&self) -> f64 {
        self.bytes_per_second
    }

    /// Continues the limit of another process, which can have used all its credit just before the last update.
    pub fn take_over(&mut self) {
        self.credit = -self.max_credit;
    }

    /// Returns how many bytes a message of `byte_count` can grow, and still fit into one second beside the keepalives.
    pub fn count_spare_bytes(&self, byte_count: u64) -> u64 {
        (self.max_credit as u64).saturating_sub(byte_count).min(self.max_window_bytes.saturating_sub(byte_count) / 2)
    }

    /// Charges `byte_count` at the time of the last update, or returns the earliest time at which that can succeed.
    pub fn try_charge(&mut self, byte_count: u64) -> Result<(), Timestamp> {
        let now = self.updated_at;
        if byte_count > self.max_window_bytes || self.bytes_per_second == 0.0 {
            // The message stays queued until the rate changes, or until it is cancelled or expires.
            return Err(now + WINDOW);
        }
        while let Some((_, expired_bytes)) = self.window.pop_front_if(|(sent_at, _)| *sent_at + WINDOW <= now) {
            self.window_bytes -= expired_bytes;
        }
        let missing_credit = (self.max_credit.min(byte_count as f64) - self.credit).max(0.0);
        let mut ready_at = now + Duration::from_micros((1e6 * missing_credit / self.bytes_per_second).ceil() as u64);
        let mut excess_bytes = (self.window_bytes + byte_count).saturating_sub(self.max_window_bytes);
        for &(sent_at, sent_bytes) in &self.window {
            if excess_bytes == 0 {
                break;
            }
            excess_bytes = excess_bytes.saturating_sub(sent_bytes);
            ready_at = ready_at.max(sent_at + WINDOW);
        }
        if now < ready_at {
            return Err(ready_at);
        }
        self.credit -= byte_count as f64;
        self.window.push_back((now, byte_count));
        self.window_bytes += byte_count;
        Ok(())
    }
}
