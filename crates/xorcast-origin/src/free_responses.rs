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
