//! The division of the quota in cells whose forecast or network differs from the venue's (journal/cell-allocations.md).
//!
//! Layouts are the venue's, so a phone's pieces are valid in every cell, and a change of its ticket invalidates none.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, VenueParameters};

use crate::allocation::{build_allocation, create_constraints};
use crate::{Allocation, ClipAllocation, ClipForecast};

/// What replaces the piece counts of the venue's [`Allocation`] in some cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellAllocation {
    /// An index into the venue's clips, and that clip's `millipiece_count`, by descending priority.
    clips: Vec<(u32, u32)>,
    /// The cells have no radio, so their phones prefer whole clips in any venue.
    #[serde(default)]
    lacks_radio: bool,
}

impl Allocation {
    /// Returns the allocation for cells with `parameters` and the forecast of `clips`, each of which `self` must have.
    /// Versions from `first_live_content` on get the minimums of a top-up.
    pub fn allocate_for_cells(
        &self,
        parameters: &VenueParameters,
        clips: &[ClipForecast],
        first_live_content: Option<ContentId>,
    ) -> CellAllocation {
        let mut constraints = create_constraints(&Vec::from_iter(self.clips.iter().map(|clip| clip.layout)));
        let contents = clips.iter().map(|clip| clip.content);
        constraints
            .live_contents
            .extend(contents.filter(|&content| first_live_content.is_some_and(|first| content >= first)));
        let allocation = build_allocation(parameters, clips, &constraints, Some(self.prefers_whole_clips));
        let indexes: FxHashMap<_, _> = self.clips.iter().map(|clip| clip.layout.content).zip(0..).collect();
        let clips = allocation.clips.iter().map(|clip| (indexes[&clip.layout.content], clip.millipiece_count));
        CellAllocation { clips: clips.collect(), lacks_radio: !parameters.has_radio() }
    }

    /// Returns `self` with the piece counts of `cell_allocation`, a result of [`Self::allocate_for_cells`].
    pub fn apply_cell_allocation(&self, cell_allocation: &CellAllocation) -> Self {
        let build_clip = |&(index, millipiece_count): &(u32, u32)| {
            Some(ClipAllocation { millipiece_count, ..*self.clips.get(index as usize)? })
        };
        let (clips, lacks_radio) =
            (cell_allocation.clips.iter().filter_map(build_clip).collect(), cell_allocation.lacks_radio);
        Self { clips, prefers_whole_clips: self.prefers_whole_clips || lacks_radio, ..*self }
    }
}
