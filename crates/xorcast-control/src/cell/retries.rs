//! Recognizes the requests that repeat a refusal for overload, and those that ignore its `retry_after`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{PhoneId, Timestamp};

/// A request counts as a retry until this long after its permitted time.
const REFUSAL_MEMORY: Duration = Duration::from_secs(20);

/// The phone, the clip ID, and whether the request allows the low rendition.
pub(super) type RetryKey = (PhoneId, String, bool);

struct RecordedRefusal {
    retry_at: Timestamp,
    /// What the first early retry adds to `retry_at`.
    penalty: Duration,
}

#[derive(Default)]
pub(super) struct Retries {
    refusals: FxHashMap<RetryKey, RecordedRefusal>,
}

impl Retries {
    pub(super) fn record_refusal(&mut self, now: Timestamp, key: RetryKey, retry_after: Duration) {
        self.refusals.insert(key, RecordedRefusal { retry_at: now + retry_after, penalty: retry_after });
    }

    /// Returns the remaining wait of an early retry. The first one doubles the refusal's `retry_after`.
    pub(super) fn defer_early_retry(&mut self, now: Timestamp, key: &RetryKey) -> Option<Duration> {
        let refusal = self.refusals.get_mut(key).filter(|refusal| now < refusal.retry_at)?;
        refusal.retry_at += std::mem::take(&mut refusal.penalty);
        Some(refusal.retry_at - now)
    }

    /// Forgets the refusal that `key` repeats, and returns whether there was one.
    pub(super) fn take_refusal(&mut self, key: &RetryKey) -> bool {
        self.refusals.remove(key).is_some()
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.refusals.retain(|_, refusal| now < refusal.retry_at + REFUSAL_MEMORY);
    }
}
