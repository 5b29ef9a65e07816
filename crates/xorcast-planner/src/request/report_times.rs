//! When the phone of a request has reported, and when its next report is due.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::{MAX_ANNOUNCED_INTERVAL, MAX_PROGRESS_INTERVAL, MIN_SUSPENSION, PROGRESS_INTERVAL};

#[derive(Clone, Copy, Debug)]
pub struct ReportTimes {
    pub reported_at: Timestamp,
    /// When orders first reach the bus after the acceptance has reached the phone.
    pub listens_at: Timestamp,
    pub piece_set_reported_at: Timestamp,
    /// The interval that the last report has announced, or else the time between the last two. It is clamped.
    interval: Duration,
}

impl ReportTimes {
    pub fn new(now: Timestamp) -> Self {
        Self { reported_at: now, listens_at: now, piece_set_reported_at: now, interval: MAX_PROGRESS_INTERVAL }
    }

    /// Returns the time since the previous report.
    pub fn record_report(&mut self, now: Timestamp, announced_interval: Option<Duration>) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.reported_at, now);
        self.interval = announced_interval
            .unwrap_or(elapsed.min(MAX_PROGRESS_INTERVAL))
            .clamp(PROGRESS_INTERVAL, MAX_ANNOUNCED_INTERVAL);
        elapsed
    }

    /// Returns the time from which the phone must report within [`MAX_PROGRESS_INTERVAL`].
    pub fn get_silence_start(&self) -> Timestamp {
        self.reported_at + self.interval.saturating_sub(MAX_PROGRESS_INTERVAL)
    }

    pub fn is_listening(&self, now: Timestamp) -> bool {
        self.listens_at <= now && !self.is_silent(now)
    }

    pub fn is_silent(&self, now: Timestamp) -> bool {
        now - self.get_silence_start() > MIN_SUSPENSION
    }

    /// Returns whether the next report should have arrived by `time`, with half a [`PROGRESS_INTERVAL`] for jitter.
    pub fn is_overdue(&self, time: Timestamp) -> bool {
        time - self.reported_at > self.interval + PROGRESS_INTERVAL / 2
    }
}
