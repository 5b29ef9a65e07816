//! The holdings that a phone claims, and which of them have changed since its last report.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_proto::{ContentId, Holding, PieceIndex};

use super::PlacementConfig;
use super::space::FreeSpace;

#[derive(Debug, Default)]
pub(super) struct Inventory {
    /// Sorted by content ID. No length is 0.
    prefix_lengths: Vec<(ContentId, u32)>,
    /// Each list is sorted and not empty.
    retracted: BTreeMap<ContentId, Vec<PieceIndex>>,
    changed: BTreeSet<ContentId>,
}

impl FromIterator<Holding> for Inventory {
    fn from_iter<I: IntoIterator<Item = Holding>>(holdings: I) -> Self {
        let mut inventory = Self::default();
        for holding in holdings.into_iter().filter(|holding| holding.prefix_length > 0) {
            inventory.prefix_lengths.push((holding.content, holding.prefix_length));
            inventory.retract_pieces(holding.content, &holding.retracted);
        }
        inventory.prefix_lengths.sort_unstable();
        inventory.prefix_lengths.shrink_to_fit();
        inventory.changed.clear();
        inventory
    }
}

impl Inventory {
    fn find_index(&self, content: ContentId) -> Result<usize, usize> {
        self.prefix_lengths.binary_search_by_key(&content, |&(content, _)| content)
    }

    pub fn list_contents(&self) -> Vec<ContentId> {
        self.prefix_lengths.iter().map(|&(content, _)| content).collect()
    }

    pub fn get_prefix_length(&self, content: ContentId) -> u32 {
        self.find_index(content).map_or(0, |index| self.prefix_lengths[index].1)
    }

    pub fn set_prefix_length(&mut self, content: ContentId, length: u32) {
        match (self.find_index(content), length) {
            (Ok(index), 0) => {
                self.prefix_lengths.remove(index);
                self.retracted.remove(&content);
            }
            (Ok(index), _) => self.prefix_lengths[index].1 = length,
            (Err(_), 0) => return,
            (Err(index), _) => {
                self.prefix_lengths.reserve_exact(1);
                self.prefix_lengths.insert(index, (content, length));
            }
        }
        self.changed.insert(content);
    }

    pub fn get_retracted(&self, content: ContentId) -> &[PieceIndex] {
        self.retracted.get(&content).map_or(&[], Vec::as_slice)
    }

    /// Returns whether any of `pieces` was not yet retracted.
    pub fn retract_pieces(&mut self, content: ContentId, pieces: &[PieceIndex]) -> bool {
        let previous_count = self.get_retracted(content).len();
        for &piece in pieces {
            let retracted = self.retracted.entry(content).or_default();
            if let Err(index) = retracted.binary_search(&piece) {
                retracted.insert(index, piece);
                self.changed.insert(content);
            }
        }
        self.get_retracted(content).len() > previous_count
    }

    pub fn retain_retracted(&mut self, content: ContentId, is_retained: impl FnMut(&PieceIndex) -> bool) {
        let Some(retracted) = self.retracted.get_mut(&content) else { return };
        let previous_count = retracted.len();
        retracted.retain(is_retained);
        if retracted.len() != previous_count {
            self.changed.insert(content);
        }
        if retracted.is_empty() {
            self.retracted.remove(&content);
        }
    }

    pub fn measure_free_space(&self, config: &PlacementConfig) -> FreeSpace {
        FreeSpace::new(config, self.prefix_lengths.iter().map(|&(_, length)| length))
    }

    /// Includes the retracted pieces, which use storage too.
    pub fn count_stored_pieces(&self) -> u64 {
        self.prefix_lengths.iter().map(|&(_, length)| u64::from(length)).sum()
    }

    /// Returns the number of intact pieces.
    pub fn count_pieces(&self) -> u64 {
        self.count_stored_pieces().saturating_sub(self.retracted.values().map(|pieces| pieces.len() as u64).sum())
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Returns the changed holdings, and with `is_full` also all others.
    pub fn take_changes(&mut self, is_full: bool) -> Vec<Holding> {
        if is_full {
            self.changed.extend(self.list_contents());
        }
        let changed = std::mem::take(&mut self.changed);
        let build_holding = |content| {
            let (prefix_length, retracted) = (self.get_prefix_length(content), self.get_retracted(content));
            // Damage can be found beyond the prefix: in pieces that await their eviction or their commit.
            if retracted.len() > prefix_length as usize {
                return Holding { content, ..Holding::default() };
            }
            Holding { content, prefix_length, retracted: retracted.to_vec() }
        };
        changed.into_iter().map(build_holding).collect()
    }
}
