//! The committed allocation. The optimizer uses floating point, so the leader runs it and commits the result.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_placement::{
    Allocation, ClipAllocation, ClipForecast, allocate_storage, allocate_top_up, list_obsolete_layouts,
};
use xorcast_proto::{ContentId, Layout, VenueParameters};

use super::VenueState;
use super::catalog::VersionEntry;
use super::cell_allocations::CellJob;
use crate::{AllocationUpdate, Command, CommandError, Phase};

/// A live venue is in a burst while it has more than one open request per this many phones.
const BURST_PHONES_PER_REQUEST: usize = 200;
/// From this many viewers of a match on, phones replace pieces for the learned demand (journal/first-half.md).
const MIN_LEARNING_VIEWER_COUNT: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CommittedAllocation {
    pub(super) revision: u64,
    pub(super) update: AllocationUpdate,
    /// Indexes into the allocation's clips.
    pub(super) clip_indexes: FxHashMap<ContentId, u32>,
}

impl CommittedAllocation {
    pub(super) fn get_clip(&self, content: ContentId) -> Option<&ClipAllocation> {
        self.update.allocation.clips.get(*self.clip_indexes.get(&content)? as usize)
    }
}

/// The optimizer's input. It has nothing of the committed allocation but layouts.
#[derive(Debug)]
pub struct AllocationJob {
    parameters: VenueParameters,
    clips: Vec<ClipForecast>,
    /// For a top-up, the versions from before the match with the editors' forecast.
    prematch_clips: Option<Vec<ClipForecast>>,
    viewer_count: u64,
    cells: CellJob,
    first_live_content: ContentId,
    frozen_layouts: Vec<Layout>,
    /// Phones have the time to replace their pieces of a version.
    can_renew_contents: bool,
    /// The versions that have several segments.
    segmented_contents: BTreeSet<ContentId>,
    /// The retired versions with open requests. They get no storage, and planners need their layouts.
    retired_clips: Vec<ClipAllocation>,
    base_revision: u64,
    catalog_revision: u64,
}

impl AllocationJob {
    pub fn set_parameters(&mut self, parameters: &VenueParameters) {
        self.parameters.clone_from(parameters);
    }

    /// Returns the renewal of obsolete layouts, after which the allocation is outdated again, or else the allocation.
    pub(crate) fn compute_command(self) -> Command {
        self.compute_renewal().unwrap_or_else(|| Command::SetAllocation(self.compute_update()))
    }

    fn compute_renewal(&self) -> Option<Command> {
        let frozen_layouts = if self.can_renew_contents { &self.frozen_layouts[..] } else { &[] };
        let is_segmented = |content| self.segmented_contents.contains(&content);
        let contents = list_obsolete_layouts(&self.parameters, &self.clips, frozen_layouts, is_segmented);
        (!contents.is_empty()).then_some(Command::RenewContents(contents))
    }

    fn compute_update(self) -> Box<AllocationUpdate> {
        let Self { parameters, clips, prematch_clips, frozen_layouts, base_revision, catalog_revision, .. } = self;
        let mut allocation = match &prematch_clips {
            Some(prematch_clips) => allocate_top_up(&parameters, &clips, prematch_clips, &frozen_layouts),
            None => allocate_storage(&parameters, &clips, &frozen_layouts),
        };
        let (viewer_count, is_top_up) = (self.viewer_count, prematch_clips.is_some());
        allocation.is_learned = viewer_count >= MIN_LEARNING_VIEWER_COUNT;
        let cells =
            self.cells.compute_allocations(&parameters, &allocation, is_top_up.then_some(self.first_live_content));
        allocation.clips.extend(self.retired_clips);
        Box::new(AllocationUpdate { allocation, base_revision, catalog_revision, is_top_up, viewer_count, cells })
    }
}

impl VenueState {
    pub fn get_allocation(&self) -> &Allocation {
        &self.allocation.update.allocation
    }

    pub fn get_allocation_revision(&self) -> u64 {
        self.allocation.revision
    }

    /// Returns whether the allocation reflects the current catalog, forecast and phase.
    pub fn is_allocation_current(&self) -> bool {
        let update = &self.allocation.update;
        update.catalog_revision == self.catalog.revision && !(update.is_top_up && self.phase == Phase::Placement)
    }

    /// Returns whether the live match has twice the viewers from whom the allocation has learned, and enough of them.
    pub(crate) fn has_unlearned_demand(&self) -> bool {
        let min_count = MIN_LEARNING_VIEWER_COUNT.max(2 * self.allocation.update.viewer_count);
        self.phase == Phase::Live && self.totals.demand.count_viewers() >= min_count
    }

    /// Runs the optimizer at once, for a driver that prepares a state without running a [`crate::Replica`].
    pub fn compute_allocation(&self, parameters: &VenueParameters) -> Command {
        Command::SetAllocation(self.create_allocation_job(parameters).compute_update())
    }

    /// Returns the command that a leader would commit before [`Self::compute_allocation`], if there is one.
    pub fn compute_renewal(&self, parameters: &VenueParameters) -> Option<Command> {
        self.create_allocation_job(parameters).compute_renewal()
    }

    /// A new allocation waits for the end of a burst. It would send every phone an assignment, while
    /// neither the bus nor the origin has capacity for a fill.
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

    /// Phones may have stored pieces by a frozen layout. A restore can have lost their enrolments.
    fn is_layout_frozen(&self, content: ContentId) -> bool {
        self.count_enrolled_phones() > 0 || self.is_content_restored(content)
    }

    pub(crate) fn create_allocation_job(&self, parameters: &VenueParameters) -> AllocationJob {
        let build_forecast = |(&content, entry): (_, &VersionEntry)| ClipForecast {
            content,
            encoding_hash: xorcast_coding::hash_encoding(&entry.version.manifest.payload),
            rendition: entry.version.rendition,
            low_content: self.get_low_rendition(content).map(|low| low.content),
            source_piece_count: entry.version.manifest.payload.source_piece_count,
            forecast_weight: entry.forecast_weight,
        };
        let mut clips: Vec<_> =
            self.catalog.versions.iter().filter(|(_, entry)| !entry.is_retired).map(build_forecast).collect();
        clips.sort_unstable_by_key(|clip| clip.content);
        let mut cells = self.create_cell_job(parameters, &clips);
        cells.average_forecasts(&mut clips);
        let is_top_up = self.phase == Phase::Live && self.allocation.revision > 0;
        let prematch_clips =
            is_top_up.then(|| clips[..clips.partition_point(|clip| clip.content < self.first_live_content)].to_vec());
        if is_top_up {
            for (index, clip) in clips.iter_mut().enumerate() {
                let (clip_id, mean_share) = (&self.catalog.versions[&clip.content].clip_id, clip.forecast_weight);
                clip.forecast_weight = match self.catalog.sections.is_empty() {
                    true => self.estimate_demand_share(clip_id),
                    false => self.totals.demand.estimate_share(clip_id, mean_share),
                };
                cells.correct_shares(index, mean_share, clip.forecast_weight);
            }
        }
        let layouts = self.get_allocation().clips.iter().map(|clip| clip.layout);
        let is_retired = |content: &ContentId| self.catalog.versions.get(content).is_some_and(|entry| entry.is_retired);
        let retired_contents: BTreeSet<_> =
            self.open_requests.values().map(|request| request.content).filter(is_retired).collect();
        let retired_clips = retired_contents.into_iter().filter_map(|content| self.allocation.get_clip(content));
        let is_segmented =
            |content: &ContentId| self.catalog.versions[content].version.manifest.payload.list_segments().len() > 1;
        AllocationJob {
            parameters: parameters.clone(),
            segmented_contents: clips.iter().map(|clip| clip.content).filter(is_segmented).collect(),
            clips,
            prematch_clips,
            cells,
            first_live_content: self.first_live_content,
            viewer_count: if is_top_up { self.totals.demand.count_viewers() } else { 0 },
            frozen_layouts: layouts.filter(|layout| self.is_layout_frozen(layout.content)).collect(),
            can_renew_contents: self.phase == Phase::Placement,
            retired_clips: retired_clips.map(|&clip| ClipAllocation { millipiece_count: 0, ..clip }).collect(),
            base_revision: self.allocation.revision,
            catalog_revision: self.catalog.revision,
        }
    }

    /// The match can have started while the optimizer ran.
    pub(super) fn renew_contents(&mut self, contents: &[ContentId]) {
        if self.phase == Phase::Placement {
            contents.iter().for_each(|&content| self.catalog.renew_content(content));
        }
    }

    pub(super) fn set_allocation(&mut self, update: &AllocationUpdate) -> Result<(), CommandError> {
        let clips = &update.allocation.clips;
        let changes_frozen_layout = |clip: &ClipAllocation| {
            self.allocation.get_clip(clip.layout.content).is_some_and(|current| current.layout != clip.layout)
                && self.is_layout_frozen(clip.layout.content)
        };
        // The first phone can have enrolled while the optimizer ran.
        if update.base_revision != self.allocation.revision || clips.iter().any(changes_frozen_layout) {
            return Err(CommandError::StaleAllocation { base_revision: update.base_revision });
        }
        let clip_indexes = clips.iter().map(|clip| clip.layout.content).zip(0..).collect();
        self.allocation =
            CommittedAllocation { revision: update.base_revision + 1, update: update.clone(), clip_indexes };
        Ok(())
    }
}
