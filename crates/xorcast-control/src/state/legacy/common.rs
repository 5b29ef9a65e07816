//! The types and rules that format versions 1 to 3 share. A method returns `None` if its command was rejected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const MAX_CLIP_COUNT: usize = 10_000;
const MAX_CLIP_ID_BYTES: usize = 255;
const MAX_RETRACTED_PIECES: usize = 1 << 16;
const CHANGED_PHONES_CAPACITY: usize = 4096;

pub type Hash = [u8; 32];
/// The phone and the serial.
pub type RequestId = (u64, u64);

#[derive(Deserialize)]
pub struct Holding {
    pub content: u32,
    pub prefix_length: u32,
    pub retracted: Vec<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Placement,
    Live,
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Peering {
    Disabled,
    #[default]
    Enabled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub symbol_bytes: u32,
    pub stripe_count: u16,
    pub source_piece_count: u32,
    pub code_piece_count: u32,
    pub stripe_hashes: Vec<Hash>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub allocation: Allocation,
    pub base_revision: u64,
    pub catalog_revision: u64,
    pub is_top_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allocation {
    pub piece_bytes: u64,
    pub typical_quota_bytes: u64,
    pub prefers_whole_clips: bool,
    pub clips: Vec<ClipAllocation>,
    pub unallocated_millionths: u32,
    pub download_ledger: (u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClipAllocation {
    pub content: u32,
    /// The source piece count, the placed piece count and the family.
    pub layout: (u32, u32, SubsetFamily),
    pub clip_hash: Hash,
    pub millipiece_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubsetFamily {
    Balanced(u32),
    Grouped(u32),
    Random,
    Complete(u32, u32),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phone {
    pub ticket_cell: u32,
    pub role: u32,
    pub quota_bytes: u64,
    pub report_sequence: u64,
    /// A little-endian `u16` for each slot.
    pub prefix_lengths: Bytes,
    pub retracted: BTreeMap<u32, Vec<u16>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    Phase,
    Peering,
    Seats,
    Clip(String),
}

#[derive(Deserialize)]
pub struct PlacementReport {
    phone: u64,
    sequence: u64,
    is_full: bool,
    holdings: Vec<Holding>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommittedAllocation {
    pub revision: u64,
    pub update: AllocationUpdate,
    pub clip_indexes: BTreeMap<u32, u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhoneTable {
    pub entries: BTreeMap<u64, Phone>,
    pub role_counts: BTreeMap<u32, Vec<u32>>,
    pub holder_counts: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlacementChanges {
    pub revision: u64,
    pub phones: VecDeque<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteRevisions {
    latest: u64,
    by_target: BTreeMap<Target, u64>,
    default_revision: u64,
}

impl CommittedAllocation {
    pub fn apply_update(
        &mut self,
        update: AllocationUpdate,
        phones: &PhoneTable,
        is_requested: impl Fn(u32) -> bool,
    ) -> Option<()> {
        let is_stale = |clip: &ClipAllocation| {
            self.clip_indexes.get(&clip.content).is_some_and(|&index| {
                let current = self.update.allocation.clips[index as usize];
                (current.layout != clip.layout && !phones.entries.is_empty())
                    || (clip.millipiece_count < current.millipiece_count && is_requested(clip.content))
            })
        };
        if update.base_revision != self.revision || update.allocation.clips.iter().any(is_stale) {
            return None;
        }
        self.revision += 1;
        self.clip_indexes = update.allocation.clips.iter().map(|clip| clip.content).zip(0..).collect();
        self.update = update;
        Some(())
    }
}

impl PhoneTable {
    pub fn enrol_phone(&mut self, phone: u64, ticket_cell: u32, quota_bytes: u64) {
        let previous = self.entries.remove(&phone);
        if let Some(entry) = &previous {
            self.role_counts.entry(entry.ticket_cell).or_default()[entry.role as usize] -= 1;
        }
        let counts = self.role_counts.entry(ticket_cell).or_default();
        let free_role = counts.iter().take_while(|&&count| count > 0).count() as u32;
        let entry = previous.unwrap_or(Phone { role: free_role, ..Phone::default() });
        *extend_to(counts, entry.role) += 1;
        self.entries.insert(phone, Phone { ticket_cell, quota_bytes, ..entry });
    }

    /// `find_slot` takes a content ID.
    pub fn record_placement(
        &mut self,
        PlacementReport { phone, sequence, is_full, holdings }: PlacementReport,
        changes: &mut PlacementChanges,
        find_slot: impl Fn(u32) -> Option<u32>,
    ) -> Option<()> {
        let entry = self.entries.get_mut(&phone).filter(|entry| entry.report_sequence <= sequence)?;
        entry.report_sequence = sequence;
        let cleared_count = if is_full { entry.prefix_lengths.len() as u32 / 2 } else { 0 };
        let records = (holdings.into_iter())
            .filter_map(|holding| Some((find_slot(holding.content)?, holding.prefix_length, holding.retracted)));
        let cleared = (0..cleared_count).map(|slot| (slot, 0, Vec::new()));
        entry.set_records(&mut self.holder_counts, cleared.chain(records));
        changes.revision += 1;
        changes.phones.push_front(phone);
        changes.phones.truncate(CHANGED_PHONES_CAPACITY);
        Some(())
    }

    pub fn clear_slots(&mut self, slots: &BTreeSet<u32>) {
        for phone in self.entries.values_mut() {
            let lengths = phone.prefix_lengths.as_chunks::<2>().0;
            if slots.iter().any(|&slot| lengths.get(slot as usize).is_some_and(|&length| length != [0; 2])) {
                phone.set_records(&mut self.holder_counts, slots.iter().map(|&slot| (slot, 0, Vec::new())));
            }
        }
    }
}

impl WriteRevisions {
    pub fn check_conflicts(&self, targets: &[Target], base_revision: u64) -> Option<()> {
        let get_revision = |target| *self.by_target.get(target).unwrap_or(&self.default_revision);
        targets.iter().all(|target| get_revision(target) <= base_revision).then_some(())
    }

    pub fn record_write(&mut self, targets: Vec<Target>, is_applied: bool) {
        self.latest += 1;
        for target in targets {
            if is_applied || self.by_target.contains_key(&target) {
                self.by_target.insert(target, self.latest);
            } else {
                self.default_revision = self.latest;
            }
        }
    }
}

impl Phone {
    /// A record is a slot, its prefix length and its retracted pieces.
    fn set_records(&mut self, holder_counts: &mut Vec<u32>, records: impl Iterator<Item = (u32, u32, Vec<u16>)>) {
        let mut lengths: Vec<[u8; 2]> = self.prefix_lengths.as_chunks().0.to_vec();
        let mut free_count = MAX_RETRACTED_PIECES - self.retracted.values().map(Vec::len).sum::<usize>();
        for (slot, length, retracted) in records {
            free_count += self.retracted.remove(&slot).unwrap_or_default().len();
            let length = if retracted.len() > free_count { 0 } else { length.min(u16::MAX.into()) as u16 };
            if length > 0 && !retracted.is_empty() {
                free_count -= retracted.len();
                self.retracted.insert(slot, retracted);
            }
            let previous = std::mem::replace(extend_to(&mut lengths, slot), length.to_le_bytes());
            let holder_count = extend_to(holder_counts, slot);
            *holder_count = *holder_count + u32::from(length > 0) - u32::from(previous != [0; 2]);
        }
        self.prefix_lengths = lengths.into_flattened().into();
    }
}

/// Returns the element at `index`, after appending default elements up to it.
fn extend_to<T: Clone + Default>(elements: &mut Vec<T>, index: u32) -> &mut T {
    elements.resize(elements.len().max(index as usize + 1), T::default());
    &mut elements[index as usize]
}

pub fn build_seat_map(seats: Vec<(String, u32)>) -> Option<BTreeMap<String, u32>> {
    let map: BTreeMap<_, _> = seats.iter().cloned().collect();
    seats.iter().all(|(seat, cell)| map[seat] == *cell).then_some(map)
}

/// Takes each clip's ID and forecast weight.
pub fn validate_clips<'a>(mut clips: impl Iterator<Item = (&'a String, Option<f64>)>) -> Option<()> {
    let mut seen_ids = BTreeSet::new();
    let is_valid = |(clip_id, weight): (&'a String, Option<f64>)| {
        (1..=MAX_CLIP_ID_BYTES).contains(&clip_id.len())
            && !clip_id.contains(char::is_control)
            && weight.is_none_or(|weight| (0.0..=1e300).contains(&weight))
            && seen_ids.insert(clip_id)
    };
    clips.all(is_valid).then_some(())
}
