//! The division of a typical phone's quota among the clips. It depends on no earlier allocation.

use rustc_hash::FxHashSet;
use xorcast_proto::{Layout, VenueParameters};

use crate::clip_allocation::{Allocation, ClipForecast};
use crate::minimums::Constraints;
use crate::renditions::RenditionDivider;
use crate::storage::count_rebuilding_copies;

/// Returns the allocation of `parameters.scheme` for `clips`.
///
/// A clip version with an element of `frozen_layouts` keeps it, so no stored piece becomes invalid.
pub fn allocate_storage(parameters: &VenueParameters, clips: &[ClipForecast], frozen_layouts: &[Layout]) -> Allocation {
    build_allocation(parameters, clips, &create_constraints(frozen_layouts), None)
}

/// Returns the allocation for a live match. `clips` has the learned demand. `prematch_clips` has those of them that
/// were published before the match, with the editors' forecast.
///
/// The other clips come first with what lets a cell rebuild them after the tolerated sharer loss. A cell fetches each
/// placed piece once, so their layouts have at most [`MAX_TOP_UP_EXPANSION`](crate::MAX_TOP_UP_EXPANSION) times `k`.
/// Without a radio, a phone downloads each for at most [`TOP_UP_DURATION_S`](crate::TOP_UP_DURATION_S).
pub fn allocate_top_up(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    prematch_clips: &[ClipForecast],
    frozen_layouts: &[Layout],
) -> Allocation {
    let prematch_contents: FxHashSet<_> = prematch_clips.iter().map(|clip| clip.content).collect();
    let live_contents = clips.iter().map(|clip| clip.content).filter(|content| !prematch_contents.contains(content));
    let constraints = Constraints { live_contents: live_contents.collect(), ..create_constraints(frozen_layouts) };
    // Phones cannot change between coded and whole clips during a match.
    let prefers_whole_clips =
        (!prematch_clips.is_empty()).then(|| allocate_storage(parameters, prematch_clips, &[]).prefers_whole_clips);
    build_allocation(parameters, clips, &constraints, prefers_whole_clips)
}

pub(crate) fn create_constraints(frozen_layouts: &[Layout]) -> Constraints {
    let frozen_layouts = frozen_layouts.iter().map(|&layout| (layout.content, layout)).collect();
    Constraints { frozen_layouts, ..Constraints::default() }
}

pub(crate) fn build_allocation(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    constraints: &Constraints,
    prefers_whole_clips: Option<bool>,
) -> Allocation {
    let divider = RenditionDivider::new(parameters, clips, constraints, prefers_whole_clips);
    let division = divider.find_division();
    let rebuild_fraction = count_rebuilding_copies(parameters) / f64::from(parameters.phones_per_cell.max(1));
    Allocation {
        piece_bytes: parameters.geometry.piece_bytes(),
        typical_quota_bytes: parameters.typical_quota_bytes,
        prefers_whole_clips: division.prefers_whole_clips,
        clips: divider.list_clips(&division),
        rebuild_millionths: (rebuild_fraction.min(1.0) * 1e6) as u32,
        is_learned: false,
        low_load_percent: if parameters.has_radio() { 0 } else { (100.0 * division.low_outcome.load_share) as u16 },
    }
}
