//! Enrolments and placement records.
//!
//! A phone's records are one array with two bytes for each clip version, so 40,000 phones and 600 clips take 48 MB,
//! a lookup is an index operation, and a snapshot copies the arrays whole. Clones share the arrays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_planner::PlacementRecord;
use xorcast_proto::{CellId, Holding, Layout, PhoneId, PieceIndex, Role};

use super::catalog::{Catalog, Slot};
use super::phone_map::PhoneMap;
use crate::CommandError;

/// Limit on the retracted pieces in all records of one phone. A holding that would exceed it is recorded as empty.
const MAX_RETRACTED_PIECES_PER_PHONE: usize = 1 << 16;
/// Limit on the role that a phone can claim, and so on the length of [`PhoneTable::role_counts`].
const MAX_CLAIMED_ROLE: u32 = 1 << 16;

/// Returns `cached_role` unless it is out of range.
pub(super) fn check_claimed_role(cached_role: Option<Role>) -> Option<Role> {
    cached_role.filter(|role| role.0 <= MAX_CLAIMED_ROLE)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PhoneEntry {
    pub(super) ticket_cell: CellId,
    /// It determines which pieces the records refer to, so it does not change with the ticket.
    pub(super) role: Role,
    pub(super) quota_bytes: u64,
    pub(super) report_sequence: u64,
    /// A little-endian `u16` for each slot; absent ones are 0.
    pub(super) prefix_lengths: Bytes,
    pub(super) retracted: BTreeMap<Slot, Vec<PieceIndex>>,
    /// The lengths beyond which the phone has withdrawn its pieces. Each is below the recorded one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) kept_lengths: Arc<BTreeMap<Slot, u32>>,
}

impl PhoneEntry {
    pub(super) fn get_prefix_length(&self, slot: Slot) -> u32 {
        self.prefix_lengths.as_chunks().0.get(slot as usize).map_or(0, |&bytes| u16::from_le_bytes(bytes).into())
    }

    /// Returns the length of the prefix on which a new admission can count.
    pub(super) fn get_kept_length(&self, slot: Slot) -> u32 {
        self.kept_lengths.get(&slot).copied().unwrap_or_else(|| self.get_prefix_length(slot))
    }

    pub(super) fn get_retracted(&self, slot: Slot) -> &[PieceIndex] {
        self.retracted.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub(super) fn build_record(
        &self,
        slot: Slot,
        get_layout: impl Fn() -> Option<Layout>,
    ) -> Option<PlacementRecord<'_>> {
        let get_kept_length = || self.kept_lengths.get(&slot).copied();
        let record = PlacementRecord::new(self.role, self.get_prefix_length(slot), get_layout, get_kept_length)?;
        Some(PlacementRecord { retracted: self.get_retracted(slot), ..record })
    }

    fn set_records<'a>(
        &mut self,
        holder_counts: &mut Vec<u32>,
        records: impl Iterator<Item = (Slot, u32, &'a [PieceIndex])>,
    ) {
        let mut prefix_lengths = self.prefix_lengths.as_chunks::<2>().0.to_vec();
        let mut retracted_count: usize = self.retracted.values().map(Vec::len).sum();
        for (slot, mut prefix_length, retracted) in records {
            retracted_count -= self.retracted.remove(&slot).map_or(0, |pieces| pieces.len());
            if retracted_count + retracted.len() > MAX_RETRACTED_PIECES_PER_PHONE {
                prefix_length = 0;
            } else if prefix_length > 0 && !retracted.is_empty() {
                retracted_count += retracted.len();
                self.retracted.insert(slot, retracted.to_vec());
            }
            if self.kept_lengths.get(&slot).is_some_and(|&kept_length| kept_length >= prefix_length) {
                Arc::make_mut(&mut self.kept_lengths).remove(&slot);
            }
            prefix_lengths.resize(prefix_lengths.len().max(slot as usize + 1), [0; 2]);
            holder_counts.resize(holder_counts.len().max(slot as usize + 1), 0);
            holder_counts[slot as usize] += u32::from(prefix_length > 0);
            holder_counts[slot as usize] -= u32::from(prefix_lengths[slot as usize] != [0; 2]);
            prefix_lengths[slot as usize] = u16::try_from(prefix_length).unwrap_or(u16::MAX).to_le_bytes();
        }
        self.prefix_lengths = Bytes::copy_from_slice(prefix_lengths.as_flattened());
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PhoneTable {
    pub(super) entries: PhoneMap<PhoneEntry>,
    /// For each cell, the number of its phones that have each role.
    pub(super) role_counts: BTreeMap<CellId, Vec<u32>>,
    /// For each cell, the roles whose phones all missed the last match, and have not connected since.
    #[serde(default)]
    pub(super) vacant_roles: BTreeMap<CellId, BTreeSet<Role>>,
    /// For each slot, the number of phones with a record.
    pub(super) holder_counts: Vec<u32>,
}

impl PhoneTable {
    /// A phone gets `cached_role`, or else keeps its role. Otherwise it gets the lowest that is vacant, or that no phone
    /// of `ticket_cell` has (journal/role-reuse.md).
    pub(super) fn enrol_phone(
        &mut self,
        phone: PhoneId,
        ticket_cell: CellId,
        quota_bytes: u64,
        cached_role: Option<Role>,
    ) -> Role {
        let previous = self.entries.get(&phone);
        if let Some(entry) = previous {
            self.role_counts.entry(entry.ticket_cell).and_modify(|counts| counts[entry.role.0 as usize] -= 1);
        }
        let counts = self.role_counts.entry(ticket_cell).or_default();
        let vacant_role = self.vacant_roles.get(&ticket_cell).and_then(BTreeSet::first);
        let lower_counts = &counts[..vacant_role.map_or(counts.len(), |role| role.0 as usize)];
        let find_free_role = || lower_counts.iter().position(|&count| count == 0).unwrap_or(lower_counts.len());
        let role = check_claimed_role(cached_role).or(previous.map(|entry| entry.role));
        let role = role.map_or_else(find_free_role, |role| role.0 as usize);
        counts.resize(counts.len().max(role + 1), 0);
        counts[role] += 1;
        let entry = self.entries.entry(phone).or_default();
        if entry.role != Role(role as u32) {
            // The records are of the other role's pieces. The lower sequence makes the phone report all of its own.
            entry.set_records(
                &mut self.holder_counts,
                (0..entry.prefix_lengths.len() as Slot / 2).map(create_empty_record),
            );
            entry.report_sequence = 0;
        }
        (entry.ticket_cell, entry.role, entry.quota_bytes) = (ticket_cell, Role(role as u32), quota_bytes);
        self.occupy_role(phone);
        Role(role as u32)
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        if let std::collections::hash_map::Entry::Occupied(occupied) = self.entries.entry(phone) {
            let mut entry = occupied.remove();
            self.role_counts.entry(entry.ticket_cell).and_modify(|counts| counts[entry.role.0 as usize] -= 1);
            entry.set_records(
                &mut self.holder_counts,
                (0..entry.prefix_lengths.len() as Slot / 2).map(create_empty_record),
            );
        }
    }

    /// Keeps new phones from taking the role of `phone` until it misses a match.
    pub(super) fn occupy_role(&mut self, phone: PhoneId) {
        if let Some(entry) = self.entries.get(&phone) {
            self.vacant_roles.entry(entry.ticket_cell).and_modify(|roles| _ = roles.remove(&entry.role));
        }
    }

    /// Makes exactly those roles vacant whose phones are all absent. An absent phone keeps its role and its records.
    pub(super) fn vacate_roles(&mut self, is_absent: impl Fn(PhoneId) -> bool) {
        self.vacant_roles.clear();
        for entry in self.entries.values() {
            self.vacant_roles.entry(entry.ticket_cell).or_default().insert(entry.role);
        }
        for phone in Vec::from_iter(self.entries.keys().copied().filter(|&phone| !is_absent(phone))) {
            self.occupy_role(phone);
        }
    }

    /// Skips the holdings of purged versions. Repeating the last report changes nothing.
    pub(super) fn record_placement(
        &mut self,
        catalog: &Catalog,
        phone: PhoneId,
        sequence: u64,
        is_full: bool,
        holdings: &[Holding],
    ) -> Result<(), CommandError> {
        let entry = self.entries.get_mut(&phone).ok_or(CommandError::NotEnrolled(phone))?;
        if sequence < entry.report_sequence {
            return Err(CommandError::StaleReport { sequence, recorded_sequence: entry.report_sequence });
        }
        entry.report_sequence = sequence;
        let cleared_slots = 0..if is_full { entry.prefix_lengths.len() as Slot / 2 } else { 0 };
        entry.set_records(
            &mut self.holder_counts,
            cleared_slots.map(create_empty_record).chain(holdings.iter().filter_map(|holding| {
                Some((
                    catalog.versions.get(&holding.content)?.slot,
                    holding.prefix_length,
                    holding.retracted.as_slice(),
                ))
            })),
        );
        Ok(())
    }

    pub(super) fn count_holders(&self, slot: Slot) -> usize {
        self.holder_counts.get(slot as usize).map_or(0, |&count| count as usize)
    }

    pub(super) fn clear_slots(&mut self, slots: &BTreeSet<Slot>) {
        for entry in self.entries.values_mut() {
            if slots.iter().any(|&slot| entry.get_prefix_length(slot) > 0) {
                entry.set_records(&mut self.holder_counts, slots.iter().copied().map(create_empty_record));
            }
        }
    }
}

fn create_empty_record<'a>(slot: Slot) -> (Slot, u32, &'a [PieceIndex]) {
    (slot, 0, &[])
}
