//! The committed allocation. The optimizer uses floating point, so the leader runs it and commits the result.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_placement::{Allocation, ClipAllocation, ClipForecast, allocate_storage, allocate_top_up};
use xorcast_planner::PlacementView;
use xorcast_proto::{ContentId, Layout, VenueParameters};

use super::VenueState;
use super::assigned_lengths::AssignedLengthCache;
use super::catalog::VersionEntry;
use crate::{AllocationUpdate, Command, CommandError, Phase};

/// A live venue is in a burst while it has more than one open request per this many phones.
const BURST_PHONES_PER_REQUEST: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CommittedAllocation {
    pub(super) revision: u64,
    pub(super) update: AllocationUpdate,
    /// Indexes into the allocation's clips.
    pub(super) clip_indexes: FxHashMap<ContentId, u32>,
    #[serde(skip)]
    pub(super) assigned_lengths: AssignedLengthCache,
}

impl CommittedAllocation {
    pub(super) fn get_clip(&self, content: ContentId) -> Option<&ClipAllocation> {
        self.update.allocation.clips.get(*self.clip_indexes.get(&content)? as usize)
    }
}

/// The optimizer's input.
#[derive(Debug)]
pub struct AllocationJob {
    parameters: VenueParameters,
    clips: Vec<ClipForecast>,
    /// Some phone may have stored pieces, so the layouts must not change.
    has_enrolled_phones: bool,
    /// These never change, because a restore can have lost the enrolments of phones that have their pieces.
    restored_layouts: FxHashMap<ContentId, Layout>,
    /// The versions with open requests. An update that shrinks one is rejected.
    requested: BTreeSet<ContentId>,
    /// Holds the previous allocation.
    update: AllocationUpdate,
}

impl AllocationJob {
    pub(crate) fn compute_update(self) -> Box<AllocationUpdate> {
        let previous = &self.update.allocation;
        let mut allocation = if self.update.is_top_up {
            allocate_top_up(&self.parameters, &self.clips, previous, &self.requested)
        } else if self.has_enrolled_phones || self.restored_layouts.is_empty() {
            allocate_storage(&self.parameters, &self.clips, self.has_enrolled_phones.then_some(previous))
        } else {
            // The limit on downloads also protects phones whose enrolments are lost, but must not keep a larger quota empty.
            previous.revise_with_quota_increase(&self.parameters, &self.clips)
        };
        for clip in &mut allocation.clips {
            clip.layout = *self.restored_layouts.get(&clip.layout.content).unwrap_or(&clip.layout);
        }
        Box::new(AllocationUpdate { allocation, ..self.update })
    }
}

impl VenueState {
    pub fn get_allocation(&self) -> &Allocation {
        &self.allocation.update.allocation
    }

    pub fn get_allocation_revision(&self) -> u64 {
        self.allocation.revision
    }

    /// Returns whether the allocation reflects the current catalog, forecast, phase and download limit.
    pub fn is_allocation_current(&self) -> bool {
        let update = &self.allocation.update;
        let is_provisional = update.is_top_up || update.allocation.can_continue_revision();
        update.catalog_revision == self.catalog.revision && !(is_provisional && self.phase == Phase::Placement)
    }

    /// Runs the optimizer at once, for a driver that prepares a state without running a [`crate::Replica`].
    pub fn compute_allocation(&self, parameters: &VenueParameters) -> Command {
        Command::SetAllocation(self.create_allocation_job(parameters).compute_update())
    }

    /// Returns a command that changes only the allocation's revision, so that every phone asks for its assignment.
    pub(crate) fn repeat_allocation(&self) -> Command {
        let update = AllocationUpdate { base_revision: self.allocation.revision, ..self.allocation.update.clone() };
        Command::SetAllocation(Box::new(update))
    }

    /// A new allocation waits for the end of a burst. It would send every phone an assignment and evict pieces, while
    /// the origin has no capacity to fill their space.
    pub(crate) fn is_in_burst(&self) -> bool {
        // A closed match gets no further requests, so it can wait for the last one.
        let phone_count = if self.phase == Phase::Closed { 0 } else { self.count_enrolled_phones() };
        self.open_requests.len() * BURST_PHONES_PER_REQUEST > phone_count
    }

    pub(crate) fn is_allocation_deferred(&self) -> bool {
        self.is_in_burst() || self.has_unallocated_retired_request()
    }

    pub(crate) fn needs_allocation(&self) -> bool {
        !self.is_allocation_current() || self.has_evictable_version()
    }

    /// Returns whether the allocation has a retired version whose requests have all ended.
    pub(crate) fn has_evictable_version(&self) -> bool {
        let contents = self.get_allocation().clips.iter().map(|clip| clip.layout.content);
        let mut retired =
            contents.filter(|content| self.catalog.versions.get(content).is_none_or(|entry| entry.is_retired));
        retired.any(|content| self.open_requests.values().all(|request| request.content != content))
    }

    /// A retired version stays allocated while it has open requests, so that phones do not evict it from under them.
    pub(crate) fn create_allocation_job(&self, parameters: &VenueParameters) -> AllocationJob {
        let requested: BTreeSet<_> = self.open_requests.values().map(|request| request.content).collect();
        let is_in_use = |content| requested.contains(&content) && self.allocation.get_clip(content).is_some();
        let is_top_up = self.phase == Phase::Live && self.allocation.revision > 0;
        let get_weight = |content, entry: &VersionEntry| match (is_top_up, entry.is_retired) {
            (false, _) => entry.forecast_weight,
            (true, false) => self.get_forecast_share(content),
            (true, true) => entry.forecast_weight / self.catalog.weight_sum,
        };
        let mut clips: Vec<_> = (self.catalog.versions.iter())
            .filter(|&(&content, entry)| !entry.is_retired || is_in_use(content))
            .map(|(&content, entry)| ClipForecast {
                content,
                encoding_hash: xorcast_coding::hash_encoding(&entry.version.manifest.payload),
                rendition: entry.version.rendition,
                source_piece_count: entry.version.manifest.payload.source_piece_count,
                forecast_weight: get_weight(content, entry),
            })
            .collect();
        clips.sort_unstable_by_key(|clip| clip.content);
        let update = AllocationUpdate {
            allocation: self.get_allocation().clone(),
            base_revision: self.allocation.revision,
            catalog_revision: self.catalog.revision,
            is_top_up,
        };
        let layouts = self.get_allocation().clips.iter().map(|clip| (clip.layout.content, clip.layout));
        let restored_layouts: FxHashMap<_, _> =
            layouts.filter(|&(content, _)| self.is_content_restored(content)).collect();
        let has_enrolled_phones = self.count_enrolled_phones() > 0;
        AllocationJob {
            parameters: parameters.clone(),
            clips,
            has_enrolled_phones,
            restored_layouts,
            requested,
            update,
        }
    }

    pub(super) fn set_allocation(&mut self, update: &AllocationUpdate) -> Result<(), CommandError> {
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
        self.allocation = CommittedAllocation {
            revision: update.base_revision + 1,
            update: update.clone(),
            clip_indexes,
            assigned_lengths: Default::default(),
        };
        Ok(())
    }
}
