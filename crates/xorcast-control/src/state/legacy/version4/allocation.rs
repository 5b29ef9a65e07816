//! The committed allocation.

use super::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommittedAllocation {
    pub revision: u64,
    pub update: AllocationUpdate,
    pub clip_indexes: FxHashMap<ContentId, u32>,
}

impl CommittedAllocation {
    pub fn get_clip(&self, content: ContentId) -> Option<&ClipAllocation> {
        self.update.allocation.clips.get(*self.clip_indexes.get(&content)? as usize)
    }
}

impl State {
    pub fn get_allocation(&self) -> &Allocation {
        &self.allocation.update.allocation
    }

    pub fn set_allocation(&mut self, update: &AllocationUpdate) -> Result<(), CommandError> {
        let clips = &update.allocation.clips;
        let changes_frozen_layout = |clip: &ClipAllocation| {
            self.allocation.get_clip(clip.layout.content).is_some_and(|current| current.layout != clip.layout)
                && (self.count_enrolled_phones() > 0 || self.is_content_restored(clip.layout.content))
        };
        let evicts_requested_pieces = |clip: &ClipAllocation| {
            let content = clip.layout.content;
            self.allocation.get_clip(content).is_some_and(|current| clip.millipiece_count < current.millipiece_count)
                && self.open_requests.values().any(|request| request.content == content)
        };
        // The first phone can have enrolled while the optimizer ran.
        if update.base_revision != self.allocation.revision
            || clips.iter().any(evicts_requested_pieces)
            || clips.iter().any(changes_frozen_layout)
        {
            return Err(CommandError::StaleAllocation { base_revision: update.base_revision });
        }
        let clip_indexes = clips.iter().map(|clip| clip.layout.content).zip(0..).collect();
        self.allocation =
            CommittedAllocation { revision: update.base_revision + 1, update: update.clone(), clip_indexes };
        Ok(())
    }

    pub fn adopt_layouts(&mut self, layouts: impl Iterator<Item = RecordedAllocation>) {
        let mut has_changed = false;
        for RecordedAllocation { layout, hash, millipiece_count } in layouts {
            let version = self.get_version(layout.content);
            if self.count_enrolled_phones() > 0
                || version.is_none_or(|version| hash_encoding(&version.manifest.payload) != hash)
                || self.allocation.get_clip(layout.content).is_some_and(|clip| clip.layout == layout)
            {
                continue;
            }
            let clips = &mut self.allocation.update.allocation.clips;
            let index = *self.allocation.clip_indexes.entry(layout.content).or_insert_with(|| {
                clips.push(ClipAllocation { layout, encoding_hash: hash, millipiece_count });
                clips.len() as u32 - 1
            });
            (clips[index as usize].layout, has_changed) = (layout, true);
        }
        self.allocation.revision += u64::from(has_changed);
    }
}

pub const MILLIPIECES_PER_PIECE: u32 = 1000;
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipAllocation {
    pub layout: Layout,
    pub encoding_hash: Hash,
    pub millipiece_count: u32,
}

impl ClipAllocation {
    pub fn get_mean_piece_count(&self) -> f64 {
        f64::from(self.millipiece_count) / f64::from(MILLIPIECES_PER_PIECE)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub piece_bytes: u64,
    pub typical_quota_bytes: u64,
    pub prefers_whole_clips: bool,
    pub clips: Vec<ClipAllocation>,
    pub unallocated_millionths: u32,
    pub ledger: DownloadLedger,
}

impl Allocation {
    pub fn reset_download_limit(&mut self) {
        self.ledger = DownloadLedger::default();
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadLedger {
    pub added_clip_count: u64,
    pub downloaded_amount: u64,
}
