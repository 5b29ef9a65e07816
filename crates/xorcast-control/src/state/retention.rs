//! The erasure and the expiry of phones' records (journal/personal-data.md).
//!
//! An erasure must outlast a restore from an earlier backup, without leaving the phone's ID anywhere. So each record
//! has a random ID, and its erasure adds a marker of that ID to the revocations, which the origins keep through a restore.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xorcast_proto::{PhoneId, RequestId, Timestamp};

use super::VenueState;
use crate::{Command, CommandLevel};

/// Covers the break between two seasons. A phone that returns later only reports its cache again.
const PHONE_RETENTION_DAYS: u32 = 180;
const DAY: Duration = Duration::from_hours(24);
/// It keeps an ID below 2^53, and differs from the mask of [`xorcast_api::get_phone_group_id`].
const ERASURE_MASK: u64 = 0x0a_aaaa_aaaa_aaaa;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Retention {
    /// Counts the days on which the cluster has run, so a wrong clock adds at most one.
    day: u32,
    /// `None` until the first phone has connected.
    day_started_at: Option<Timestamp>,
    /// The ID of each record, which is that of its first token, and the `day` of the phone's latest connection.
    records: FxHashMap<PhoneId, (u64, u32)>,
    /// The phones that have connected with another token since the log last could lose writes.
    #[serde(default, skip_serializing_if = "FxHashSet::is_empty")]
    returned_phones: FxHashSet<PhoneId>,
}

impl VenueState {
    /// Changes with each effective [`crate::Command::BeginDay`].
    pub fn get_day(&self) -> u32 {
        self.retention.day
    }

    pub fn is_day_over(&self, now: Timestamp) -> bool {
        self.retention.day_started_at.is_some_and(|time| (now - time).max(time - now) >= DAY)
    }

    pub(super) fn begin_day(&mut self, now: Timestamp) {
        if self.is_day_over(now) {
            (self.retention.day, self.retention.day_started_at) = (self.retention.day + 1, Some(now));
            let Retention { day, records, .. } = &mut self.retention;
            // An enrolment can precede the record of its connection.
            for &phone in self.phones.entries.keys() {
                records.entry(phone).or_insert((self.attendance.get_token_id(phone).unwrap_or(0), *day));
            }
            let expired = records.iter().filter(|(_, (_, last_day))| *day - last_day > PHONE_RETENTION_DAYS);
            let phones = expired.map(|(&phone, _)| phone).collect();
            self.remove_phones(&phones);
            if self.command_level >= CommandLevel::VERSION_0_6 {
                self.catalog.age_retired_versions();
            }
            // A phone that has never connected has only its tokens.
            let records = &self.retention.records;
            self.issued_tokens.retain_phones(|phone, issued_at| {
                records.contains_key(&phone) || now - issued_at < DAY * PHONE_RETENTION_DAYS
            });
        }
    }

    pub(super) fn has_connected_today(&self, phone: PhoneId) -> bool {
        self.retention.records.get(&phone).is_some_and(|&(_, day)| day == self.retention.day)
    }

    /// Call it before the attendance has `token_id`.
    pub(super) fn renew_record(&mut self, now: Timestamp, phone: PhoneId, token_id: u64) {
        if self.command_level >= CommandLevel::VERSION_0_6
            && self.can_lack_writes()
            && self.attendance.get_token_id(phone) != Some(token_id)
        {
            self.retention.returned_phones.insert(phone);
        }
        self.retention.day_started_at.get_or_insert(now);
        self.retention.records.insert(phone, (self.get_record_id(phone).unwrap_or(token_id), self.retention.day));
    }

    fn get_record_id(&self, phone: PhoneId) -> Option<u64> {
        let record_id = self.retention.records.get(&phone).map(|&(record_id, _)| record_id);
        record_id.filter(|&record_id| record_id != 0).or(self.attendance.get_token_id(phone))
    }

    pub fn has_phone_record(&self, phone: PhoneId) -> bool {
        self.phones.entries.contains_key(&phone) || self.get_record_id(phone).is_some()
    }

    /// Gives an ID to each record whose enrolment is in the log, but not yet its connection. Call it when later writes
    /// can have been lost, so that a record without an ID is always that of a fan who has enrolled since.
    ///
    /// Like a token's ID, it must tell nothing of the phone, so it counts from `now`.
    pub fn assign_record_ids(&mut self, now: Timestamp) {
        let phones = self.phones.entries.keys().copied().filter(|&phone| self.get_record_id(phone).is_none());
        for (phone, record_id) in BTreeSet::from_iter(phones).into_iter().zip(now.0..) {
            self.retention.records.entry(phone).or_insert((0, self.retention.day)).0 = record_id;
        }
    }

    /// Also revokes the phone's recent tokens and that of its latest connection, with which it would enrol again.
    pub(super) fn erase_phone(&mut self, phone: PhoneId) {
        let tokens = self.issued_tokens.list_phone_tokens().filter(|&(_, owner)| owner == phone);
        self.revoked_token_ids.extend(tokens.map(|(token_id, _)| token_id));
        self.revoked_token_ids.extend(self.attendance.get_token_id(phone));
        self.revoked_token_ids.extend(self.get_record_id(phone).map(|record_id| record_id ^ ERASURE_MASK));
        self.remove_phones(&[phone].into());
    }

    /// Call it when later writes can have been lost. Their erasures are later than every present record.
    pub fn clear_returned_phones(&mut self) {
        self.retention.returned_phones.clear();
    }

    /// Returns whether `phone` has connected after every lost erasure, with a token that is still valid.
    fn has_returned(&self, phone: PhoneId, is_revoked: impl Fn(&u64) -> bool) -> bool {
        self.retention.returned_phones.contains(&phone)
            && self.attendance.get_token_id(phone).is_some_and(|token_id| !is_revoked(&token_id))
    }

    /// Returns the commands that repeat the lost erasures of the phones for which `is_erased` holds, except for fans who
    /// have returned since. `is_lost_revocation` holds for the revocations that were lost with them.
    pub fn list_erasure_commands(
        &self,
        is_erased: impl Fn(PhoneId) -> bool,
        is_lost_revocation: impl Fn(&u64) -> bool,
    ) -> Vec<Command> {
        let is_revoked = |id: &u64| is_lost_revocation(id) || self.revoked_token_ids.contains(id);
        let mut phones = BTreeSet::from_iter(self.phones.entries.keys().chain(self.retention.records.keys()).copied());
        let mut token_holders = FxHashSet::default();
        for (token_id, phone) in self.issued_tokens.list_phone_tokens() {
            phones.insert(phone);
            if !is_revoked(&token_id) {
                token_holders.insert(phone);
            }
        }
        let mut commands = Vec::new();
        let mut revoked_ids = Vec::new();
        for phone in phones.into_iter().filter(|&phone| is_erased(phone) && !self.has_returned(phone, is_revoked)) {
            match self.get_record_id(phone).map(|record_id| record_id ^ ERASURE_MASK) {
                // Unlike `ErasePhone`, a new marker revokes no token that the fan has got since.
                Some(marker) if !self.revoked_token_ids.contains(&marker) => {
                    revoked_ids.push(marker);
                    revoked_ids.extend(self.attendance.get_token_id(phone).filter(is_revoked));
                }
                None if token_holders.contains(&phone) => {}
                _ => commands.push(Command::ErasePhone(phone)),
            }
        }
        if !revoked_ids.is_empty() {
            commands.push(Command::AddRevocations(revoked_ids));
        }
        commands
    }

    /// Adds the revocations that the log has lost, and repeats the erasures among them.
    pub(super) fn add_revocations(&mut self, ids: &[u64]) {
        let mut new_ids = BTreeSet::from_iter(ids.iter().copied().filter(|&id| self.revoked_token_ids.insert(id)));
        let phones = self.phones.entries.keys().chain(self.retention.records.keys()).copied();
        let is_erased =
            |&phone: &PhoneId| self.get_record_id(phone).is_some_and(|id| new_ids.remove(&(id ^ ERASURE_MASK)));
        let mut erased_phones: BTreeSet<_> = phones.filter(is_erased).collect();
        erased_phones.retain(|&phone| !self.has_returned(phone, |id| self.revoked_token_ids.contains(id)));
        self.suspend_renewal_for(&Vec::from_iter(new_ids));
        self.remove_phones(&erased_phones);
    }

    /// Removes what the ended requests of phones without a record have left. An open request ends with its deadline.
    pub(super) fn remove_unowned_requests(&mut self) {
        let has_record =
            |phone| self.phones.entries.contains_key(&phone) || self.retention.records.contains_key(&phone);
        self.expired_requests.retain(|id, _| has_record(id.phone));
        if self.command_level >= CommandLevel::VERSION_0_6 {
            let is_kept = |id: &RequestId| has_record(id.phone) || self.open_requests.contains_key(id);
            self.reservations.retain(|id, _| is_kept(id));
            self.channel_ledger.retain_claims(is_kept);
        }
    }

    fn remove_phones(&mut self, phones: &BTreeSet<PhoneId>) {
        for &phone in phones {
            self.phones.remove_phone(phone);
            self.attendance.remove_phone(phone);
            self.retention.records.remove(&phone);
            self.retention.returned_phones.remove(&phone);
        }
        self.remove_unowned_requests();
        if !phones.is_empty() {
            self.issued_tokens.retain_phones(|phone, _| !phones.contains(&phone));
            // Planners then read all of their phones' records again.
            self.changed_phones.clear();
            self.placement_revision += 1;
        }
    }
}
