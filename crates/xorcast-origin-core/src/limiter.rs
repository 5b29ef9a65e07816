//! A rate limit that holds over every interval of one second.
//!
//! A token bucket spreads the bytes evenly, but alone it would exceed the rate by its burst. A sliding window over the
//! last second removes that excess, so the bucket can run at the whole rate.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::Timestamp;

const WINDOW: Duration = Duration::from_secs(1);

pub(crate) struct RateLimiter {
    bytes_per_second: u64,
    /// Unused time that the bucket saves, beyond the cost of one message.
    burst: Duration,
    /// When the bucket was, or will be, empty.
    empty_at: Timestamp,
    /// Time and size of each message of the last second.
    window: VecDeque<(Timestamp, u64)>,
    window_bytes: u64,
}

impl RateLimiter {
    pub fn new(now: Timestamp, bytes_per_second: f64, burst: Duration) -> Self {
        let bytes_per_second = bytes_per_second as u64;
        Self { bytes_per_second, burst, empty_at: now, window: VecDeque::new(), window_bytes: 0 }
    }

    pub fn set_rate(&mut self, bytes_per_second: f64) {
        self.bytes_per_second = bytes_per_second as u64;
    }

    /// Returns the limit in bytes per second.
    pub fn get_rate(&self) -> u64 {
        self.bytes_per_second
    }

    /// Continues the limit of another process, which can have sent a burst and a message just before `now`.
    pub fn take_over(&mut self, now: Timestamp, max_message_bytes: u64) {
        self.empty_at = now + self.burst + self.get_cost(max_message_bytes);
    }

    /// Charges `byte_count`, or returns the earliest time at which that can succeed.
    pub fn try_charge(&mut self, now: Timestamp, byte_count: u64) -> Result<(), Timestamp> {
        if byte_count > self.bytes_per_second {
            // The message never fits. It stays queued until it is cancelled or expires.
            return Err(now + WINDOW);
        }
        while let Some((_, expired_bytes)) = self.window.pop_front_if(|(sent_at, _)| *sent_at + WINDOW <= now) {
            self.window_bytes -= expired_bytes;
        }
        let cost = self.get_cost(byte_count);
        let mut ready_at = self.empty_at + cost;
        let mut excess_bytes = (self.window_bytes + byte_count).saturating_sub(self.bytes_per_second);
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
        self.empty_at = (self.empty_at + cost).max(now - self.burst);
        self.window.push_back((now, byte_count));
        self.window_bytes += byte_count;
        Ok(())
    }

    fn get_cost(&self, byte_count: u64) -> Duration {
        Duration::from_micros((byte_count * 1_000_000).div_ceil(self.bytes_per_second.max(1)))
    }
}
