//! The map from pieces to slots, in memory. It takes 8 bytes per piece.

use std::collections::BTreeMap;
use std::ops::Range;

use xorcast_placement::list_pieces;
use xorcast_proto::{Assignment, AssignmentEntry, ContentId, Hash, Holding, Layout, PieceIndex, Role, Term};

/// An index into the array of the `pieces` file.
pub(super) type Slot = u32;

/// The start of a clip's hash.
pub(super) type Fingerprint = [u8; 8];

fn get_fingerprint(encoding_hash: &Hash) -> Fingerprint {
    std::array::from_fn(|index| encoding_hash[index])
}

/// A prefix of the role's list for one clip version.
pub(super) struct StoredClip {
    pub layout: Layout,
    pub fingerprint: Fingerprint,
    /// By list position.
    pub slots: Vec<Slot>,
    /// Each piece with its list position, sorted by piece.
    positions: Vec<(PieceIndex, u16)>,
    /// Sorted.
    damaged: Vec<PieceIndex>,
}

impl StoredClip {
    pub fn new(role: Role, layout: Layout, fingerprint: Fingerprint, slots: Vec<Slot>) -> Self {
        let mut pieces = Vec::new();
        list_pieces(&layout, role, slots.len() as u32, &mut pieces);
        let mut positions: Vec<_> = pieces.into_iter().zip(0..=u16::MAX).collect();
        positions.sort_unstable();
        Self { layout, fingerprint, slots, positions, damaged: Vec::new() }
    }

    pub fn to_holding(&self) -> Holding {
        Holding {
            content: self.layout.content,
            prefix_length: self.slots.len() as u32,
            retracted: self.damaged.clone(),
        }
    }

    pub fn list_intact_pieces(&self) -> impl Iterator<Item = PieceIndex> {
        self.positions.iter().map(|&(piece, _)| piece).filter(|piece| self.damaged.binary_search(piece).is_err())
    }

    fn get_initial_checksum(&self, piece: PieceIndex) -> u32 {
        u64::from_le_bytes(self.fingerprint) as u32 ^ u32::from(piece)
    }

    fn truncate(&mut self, length: usize) {
        self.slots.truncate(length);
        self.positions.retain(|&(_, position)| usize::from(position) < length);
        self.damaged.retain(|&piece| find_position(&self.positions, piece).is_some());
    }
}

fn find_position(positions: &[(PieceIndex, u16)], piece: PieceIndex) -> Option<usize> {
    positions.binary_search_by_key(&piece, |&(piece, _)| piece).ok().map(|index| positions[index].1.into())
}

#[derive(Default)]
pub(super) struct Index {
    pub role: Role,
    pub clips: BTreeMap<ContentId, StoredClip>,
    /// Every used slot is below this.
    pub slot_count: Slot,
    /// Every slot that the index on disk uses is below this.
    pub committed_slot_count: Slot,
}

impl Index {
    pub fn list_slots(&self) -> impl Iterator<Item = Slot> {
        self.clips.values().flat_map(|clip| clip.slots.iter().copied())
    }

    /// Returns the slot and the initial checksum of a piece that is not known to be damaged.
    pub fn locate_piece(&self, Term { content, piece }: Term) -> Option<(Slot, u32)> {
        let clip = self.clips.get(&content).filter(|clip| clip.damaged.binary_search(&piece).is_err())?;
        Some((clip.slots[find_position(&clip.positions, piece)?], clip.get_initial_checksum(piece)))
    }

    pub fn mark_damaged(&mut self, Term { content, piece }: Term) {
        if let Some(clip) = self.clips.get_mut(&content)
            && find_position(&clip.positions, piece).is_some()
            && let Err(index) = clip.damaged.binary_search(&piece)
        {
            clip.damaged.insert(index, piece);
        }
    }

    /// Marks every piece of `content` as damaged unless it has `encoding_hash`.
    pub fn verify_encoding(&mut self, content: ContentId, encoding_hash: &Hash) -> bool {
        let clip = self.clips.get_mut(&content).filter(|clip| clip.fingerprint != get_fingerprint(encoding_hash));
        clip.map(|clip| clip.damaged = clip.positions.iter().map(|&(piece, _)| piece).collect()).is_none()
    }

    /// Returns the clip as it is after storing the list's `positions`, and their slots and initial checksums.
    pub fn plan_store(
        &self,
        role: Role,
        entry: &AssignmentEntry,
        positions: Range<usize>,
    ) -> (StoredClip, Vec<(Slot, u32)>) {
        let previous = self.clips.get(&entry.layout.content);
        let (slots, damaged) = previous.map_or((&[][..], &[][..]), |clip| (&clip.slots, &clip.damaged));
        assert!(positions.start <= slots.len(), "positions {positions:?} are beyond the prefix of {}", slots.len());
        let first_free_slot = self.slot_count.max(self.committed_slot_count);
        let new_slots = first_free_slot..first_free_slot + positions.end.saturating_sub(slots.len()) as Slot;
        let slots = slots.iter().copied().chain(new_slots).collect();
        let mut clip = StoredClip::new(role, entry.layout, get_fingerprint(&entry.encoding_hash), slots);
        let mut locations = vec![(0, 0); positions.len()];
        for &(piece, position) in &clip.positions {
            let position = usize::from(position);
            if positions.contains(&position) {
                locations[position - positions.start] = (clip.slots[position], clip.get_initial_checksum(piece));
            } else if damaged.binary_search(&piece).is_ok() {
                clip.damaged.push(piece);
            }
        }
        (clip, locations)
    }

    pub fn insert_clip(&mut self, role: Role, clip: StoredClip) {
        self.role = role;
        self.slot_count = clip.slots.iter().map(|slot| slot + 1).fold(self.slot_count, Slot::max);
        self.clips.insert(clip.layout.content, clip);
    }

    pub fn shorten_prefixes(&mut self, prefix_lengths: &[(ContentId, u32)]) {
        for (content, length) in prefix_lengths {
            self.clips.entry(*content).and_modify(|clip| clip.truncate(*length as usize));
        }
        self.clips.retain(|_, clip| !clip.slots.is_empty());
    }

    /// Returns the `(source, target)` moves after which the used slots are consecutive, sorted by source.
    pub fn plan_compaction(&self) -> Vec<(Slot, Slot)> {
        let mut is_used = vec![false; self.slot_count as usize];
        let used_count = self.list_slots().inspect(|&slot| is_used[slot as usize] = true).count() as Slot;
        let sources = (used_count..self.slot_count).filter(|&slot| is_used[slot as usize]);
        sources.zip((0..used_count).filter(|&slot| !is_used[slot as usize])).collect()
    }

    pub fn apply_compaction(&mut self, moves: &[(Slot, Slot)]) {
        for slot in self.clips.values_mut().flat_map(|clip| &mut clip.slots) {
            if let Ok(index) = moves.binary_search_by_key(slot, |&(source, _)| source) {
                *slot = moves[index].1;
            }
        }
        self.slot_count = self.list_slots().count() as Slot;
    }

    pub fn find_conflicts(&self, assignment: &Assignment) -> Vec<ContentId> {
        if assignment.role != self.role {
            return self.clips.keys().copied().collect();
        }
        let has_conflict = |entry: &&AssignmentEntry| {
            let stored = self.clips.get(&entry.layout.content);
            stored.is_some_and(|clip| {
                (clip.layout, clip.fingerprint) != (entry.layout, get_fingerprint(&entry.encoding_hash))
            })
        };
        assignment.entries.iter().filter(has_conflict).map(|entry| entry.layout.content).collect()
    }
}
