//! What the harness recorded about its own punctuality. It attributes violations to the replay, and excuses none.

use std::path::Path;

use rustc_hash::FxHashMap;

use crate::{ReplayRecord, StallRecord, WorkloadError, visit_records};

#[derive(Default)]
pub(super) struct ReplayHistory {
    /// Keyed by `event_index`.
    events: FxHashMap<usize, ReplayRecord>,
    stalls: Vec<StallRecord>,
}

impl ReplayHistory {
    pub fn read(directory: &Path) -> Result<Self, WorkloadError> {
        let mut history = Self::default();
        visit_records(directory, |record: ReplayRecord| _ = history.events.insert(record.event_index, record))?;
        visit_records(directory, |record: StallRecord| history.stalls.push(record))?;
        Ok(history)
    }

    /// Returns whether the phones ran on more than one host.
    pub fn has_several_hosts(&self) -> bool {
        let mut hosts = self.events.values().map(|record| &record.host);
        hosts.next().is_some_and(|first_host| hosts.any(|host| host != first_host))
    }

    /// Returns when the phone's library had a change of consent.
    pub fn get_application_time_s(&self, event_index: usize) -> Option<f64> {
        self.events.get(&event_index)?.applied_at_s
    }

    /// Returns whether a request that ended at `finish_s` was on time when counted from its actual start, or its host
    /// stalled for more than `tolerated_stall_s` before the deadline.
    pub fn has_delayed_request(
        &self,
        event_index: usize,
        finish_s: f64,
        deadline_s: f64,
        tolerated_stall_s: f64,
    ) -> bool {
        let Some(ReplayRecord { host, replayed_at_s: start_s, .. }) = self.events.get(&event_index) else {
            return false;
        };
        let end_s = start_s + deadline_s;
        let stalls = self.stalls.iter().filter(|stall| stall.host == *host);
        let stalled_s: f64 = stalls.map(|stall| (stall.end_s.min(end_s) - stall.start_s.max(*start_s)).max(0.0)).sum();
        finish_s <= end_s || stalled_s > tolerated_stall_s
    }
}
