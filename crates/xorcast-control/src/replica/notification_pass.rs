//! Spreads a message to all connected phones over several heartbeats.

use rustc_hash::FxHashMap;
use xorcast_proto::PhoneId;

use super::phone_session::PhoneSession;

/// Each notified phone can send a request. A pass over many phones takes this many heartbeats: 4 s.
const PASS_TICK_COUNT: usize = 80;
const MIN_NOTIFICATIONS_PER_TICK: usize = 200;
/// An overloaded replica notifies this many times fewer phones.
const OVERLOAD_SLOWDOWN: usize = 5;

#[derive(Default)]
pub(super) struct NotificationPass {
    announced_revision: u64,
    /// In descending order. All replicas notify in the same order, so their number does not multiply the rate.
    /// A cell's phones are adjacent, so that all of them join the first pass of a broadcast.
    unnotified_phones: Vec<PhoneId>,
}

impl NotificationPass {
    /// Returns the phones to notify in this tick. Each change of `revision` causes a pass.
    pub(super) fn take_batch(
        &mut self,
        revision: u64,
        sessions: &FxHashMap<PhoneId, PhoneSession>,
        is_overloaded: bool,
    ) -> impl Iterator<Item = PhoneId> {
        // A pass ends before the next starts, so frequent changes starve no phone.
        if self.unnotified_phones.is_empty() && std::mem::replace(&mut self.announced_revision, revision) != revision {
            self.unnotified_phones.extend(sessions.keys());
            self.unnotified_phones.sort_by_cached_key(|phone| std::cmp::Reverse((sessions[phone].cell, *phone)));
        }
        let count = (sessions.len() / PASS_TICK_COUNT).max(MIN_NOTIFICATIONS_PER_TICK);
        let count = if is_overloaded { count / OVERLOAD_SLOWDOWN } else { count };
        self.unnotified_phones.drain(self.unnotified_phones.len().saturating_sub(count)..)
    }
}
