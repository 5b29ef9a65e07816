//! The pieces that phones are about to evict. They stay in the records, so accepted requests still use them, but new
//! admissions ignore them (journal/eviction.md).

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, PhoneId, RequestId, RequestSerial, Timestamp};

use super::VenueState;
use super::catalog::Slot;
use super::phones::PhoneEntry;
use crate::CommandError;

/// For each clip version with an open request, the earliest deadline.
pub(crate) struct RequestedContents {
    earliest_deadlines: FxHashMap<ContentId, Timestamp>,
    deadline: Duration,
}

impl RequestedContents {
    pub(crate) fn insert_request(&mut self, content: ContentId, deadline: Timestamp) {
        let earliest = self.earliest_deadlines.entry(content).or_insert(deadline);
        *earliest = deadline.min(*earliest);
    }

    /// Returns whether a request for `content` that was made until `time` is open.
    pub(crate) fn has_request_until(&self, content: ContentId, time: Timestamp) -> bool {
        self.earliest_deadlines.get(&content).is_some_and(|&earliest| earliest <= time + self.deadline)
    }
}

impl VenueState {
    /// Reads all open requests. `deadline` is the venue's.
    pub(crate) fn collect_requested_contents(&self, deadline: Duration) -> RequestedContents {
        let mut requested = RequestedContents { earliest_deadlines: FxHashMap::default(), deadline };
        self.open_requests.values().for_each(|request| requested.insert_request(request.content, request.deadline));
        requested
    }

    pub(crate) fn list_own_requests(&self, phone: PhoneId) -> impl Iterator<Item = ContentId> {
        let [first, last] = [0, u64::MAX].map(|serial| RequestId { phone, serial: RequestSerial(serial) });
        self.open_requests.range(first..=last).map(|(_, request)| request.content)
    }

    /// Lists those of `lengths` that are below the record of `entry`.
    fn list_shortened_slots(
        &self,
        entry: &PhoneEntry,
        lengths: &[(ContentId, u32)],
    ) -> impl Iterator<Item = (Slot, u32)> {
        let slots =
            lengths.iter().filter_map(|(content, length)| Some((self.catalog.versions.get(content)?.slot, *length)));
        slots.filter(|&(slot, length)| length < entry.get_prefix_length(slot))
    }

    /// Returns whether `phone` has withdrawn all of its recorded pieces beyond `lengths`.
    pub(crate) fn has_withdrawal(&self, phone: PhoneId, lengths: &[(ContentId, u32)]) -> bool {
        self.phones.entries.get(&phone).is_some_and(|entry| {
            self.list_shortened_slots(entry, lengths)
                .all(|(slot, length)| entry.kept_lengths.get(&slot) == Some(&length))
        })
    }

    /// Applies `commands`, which lead from this state to `target`. The records and the withdrawals that they change then
    /// share the memory of `target`.
    pub fn catch_up(&mut self, commands: &[crate::Command], target: &Self) {
        let placement_revision = self.placement_revision;
        commands.iter().for_each(|command| drop(self.apply(command)));
        for phone in target.list_changed_phones(placement_revision).into_iter().flatten() {
            if let (Some(entry), Some(shared)) =
                (self.phones.entries.get_mut(&phone), target.phones.entries.get(&phone))
            {
                entry.prefix_lengths = shared.prefix_lengths.clone();
                entry.kept_lengths = shared.kept_lengths.clone();
            }
        }
    }

    /// See [`crate::Command::WithdrawPieces`].
    pub(super) fn withdraw_pieces(&mut self, phone: PhoneId, lengths: &[(ContentId, u32)]) -> Result<(), CommandError> {
        let entry = self.phones.entries.get(&phone).ok_or(CommandError::NotEnrolled(phone))?;
        let kept_lengths = Arc::new(self.list_shortened_slots(entry, lengths).collect());
        self.phones.entries.entry(phone).and_modify(|entry| entry.kept_lengths = kept_lengths);
        self.record_changed_phone(phone);
        Ok(())
    }
}
