//! The phones that may send pieces for placement.

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::{PhoneId, PhoneMessage, Timestamp};

/// One receiver's reports exclude at most this many senders.
const MAX_REPORTS_PER_RECEIVER: usize = 128;

#[derive(Default)]
pub(super) struct Sharers {
    /// The end of the lease of each phone that consents.
    lease_ends: FxHashMap<PhoneId, Timestamp>,
    reported_senders: FxHashSet<PhoneId>,
    report_counts: FxHashMap<PhoneId, usize>,
}

impl Sharers {
    pub fn observe_message(&mut self, now: Timestamp, phone: PhoneId, message: &PhoneMessage) {
        match message {
            PhoneMessage::Status(status) if status.is_sharing && status.has_radio => {
                self.lease_ends.insert(phone, now + LEASE_DURATION);
            }
            PhoneMessage::Status(_) => self.remove_phone(phone),
            PhoneMessage::RenewLease => _ = self.lease_ends.entry(phone).and_modify(|end| *end = now + LEASE_DURATION),
            _ => {}
        }
    }

    pub fn remove_phone(&mut self, phone: PhoneId) {
        self.lease_ends.remove(&phone);
    }

    pub fn report_senders(&mut self, reporter: PhoneId, senders: &[PhoneId]) {
        let report_count = self.report_counts.entry(reporter).or_default();
        for &sender in senders.iter().take(MAX_REPORTS_PER_RECEIVER - *report_count) {
            *report_count += usize::from(self.reported_senders.insert(sender));
        }
    }

    /// Returns whether `phone` consents, has a lease at `now`, and has been reported by no receiver.
    pub fn is_trusted_sharer(&self, now: Timestamp, phone: PhoneId) -> bool {
        self.lease_ends.get(&phone).is_some_and(|&end| now < end) && !self.reported_senders.contains(&phone)
    }

    pub fn list_trusted_sharers(&self, now: Timestamp) -> impl Iterator<Item = PhoneId> {
        self.lease_ends.keys().copied().filter(move |&phone| self.is_trusted_sharer(now, phone))
    }
}
