//! The allocations of a venue in which cells have forecasts of their own, or only some have a radio
//! (journal/cell-allocations.md).
//!
//! The venue's allocation then has the mean forecast of the cells, and supplies only the layouts. Each section has its
//! own piece counts with and without a radio, and so have the cells without a section.

use std::borrow::Cow;
use std::collections::BTreeMap;

use xorcast_placement::{Allocation, ClipForecast};
use xorcast_proto::{CellId, ContentId, VenueParameters};

use super::VenueState;
use crate::command::CellAllocations;

/// The optimizer's input for [`CellAllocations`].
#[derive(Debug, Default)]
pub(super) struct CellJob {
    /// For each cell, an index into `forecasts`.
    indexes: Vec<usize>,
    /// Each has the clips' shares of the requests.
    forecasts: Vec<Vec<ClipForecast>>,
    /// For each of `forecasts`, whether its cells have a radio.
    has_radio: Vec<bool>,
}

impl CellJob {
    /// Gives `clips`, from which this job was created, the mean forecast of the cells.
    pub(super) fn average_forecasts(&self, clips: &mut [ClipForecast]) {
        for (clip_index, clip) in clips.iter_mut().enumerate().filter(|_| !self.indexes.is_empty()) {
            let shares = self.indexes.iter().map(|&index| self.forecasts[index][clip_index].forecast_weight);
            clip.forecast_weight = shares.sum::<f64>() / self.indexes.len() as f64;
        }
    }

    /// Corrects every cell's share of one clip by the factor by which the demand has corrected their mean.
    pub(super) fn correct_shares(&mut self, clip_index: usize, mean_share: f64, learned_share: f64) {
        for share in self.forecasts.iter_mut().map(|clips| &mut clips[clip_index].forecast_weight) {
            *share = if mean_share > 0.0 { *share / mean_share * learned_share } else { learned_share };
        }
    }

    /// `first_live_content` is present for a top-up.
    pub(super) fn compute_allocations(
        self,
        parameters: &VenueParameters,
        venue: &Allocation,
        first_live_content: Option<ContentId>,
    ) -> CellAllocations {
        let without_radio = VenueParameters { bus_mbit_s: 0.0, ..parameters.clone() };
        let allocations = self.forecasts.iter().zip(self.has_radio).map(|(clips, has_radio)| {
            venue.allocate_for_cells(if has_radio { parameters } else { &without_radio }, clips, first_live_content)
        });
        CellAllocations { allocations: allocations.collect(), indexes: self.indexes }
    }
}

impl VenueState {
    /// Phones of cells with equal results have equal assignments for one role and quota.
    pub(crate) fn find_allocation_index(&self, ticket_cell: CellId) -> Option<usize> {
        self.allocation.update.cells.indexes.get(ticket_cell.0 as usize).copied()
    }

    /// `index` is a result of [`Self::find_allocation_index`].
    pub(super) fn select_allocation(&self, index: Option<usize>) -> Cow<'_, Allocation> {
        match index.and_then(|index| self.allocation.update.cells.allocations.get(index)) {
            Some(cell_allocation) => Cow::Owned(self.get_allocation().apply_cell_allocation(cell_allocation)),
            None => Cow::Borrowed(self.get_allocation()),
        }
    }

    pub(super) fn create_cell_job(&self, parameters: &VenueParameters, clips: &[ClipForecast]) -> CellJob {
        let (mut job, mut forecast_indexes) = (CellJob::default(), BTreeMap::new());
        let is_uniform = self.catalog.sections.is_empty() && !parameters.has_partial_radio();
        for cell in (0..parameters.cell_count).map(CellId).filter(|_| !is_uniform) {
            let (section_index, has_radio) = (self.catalog.find_section_index(cell), parameters.has_radio_in(cell));
            job.indexes.push(*forecast_indexes.entry((section_index, has_radio)).or_insert_with(|| {
                let get_share = self.catalog.create_share_function(section_index);
                let build_clip = |&clip: &ClipForecast| ClipForecast {
                    forecast_weight: get_share(&self.catalog.versions[&clip.content]),
                    ..clip
                };
                job.forecasts.push(clips.iter().map(build_clip).collect());
                job.has_radio.push(has_radio);
                job.forecasts.len() - 1
            }));
        }
        job
    }
}
