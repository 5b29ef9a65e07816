//! Finds the frozen layouts that a version has outlived (journal/season.md).
//!
//! A whole clip, and one with at most one copy per cell, places only its source pieces. Once it is spread over the
//! phones, a cell needs every one of them, so no amount of storage short of the whole clip makes it rebuildable.
//!
//! Conversely, a spread clip that becomes whole has as many pieces on a phone as its file, but some are recovery pieces.
//! Each segment is a codeword of its own, so some segments then have too many, and others too few.

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, Layout, VenueParameters};

use crate::minimums::find_rebuild_fraction;
use crate::{ClipAllocation, ClipForecast, allocate_storage, estimate_available_pieces};

/// Lists the versions whose frozen layout has no recovery pieces, and lacks storage to survive the tolerated sharer
/// loss, although the forecast sharers could rebuild them with a new layout. It also lists those that should be whole,
/// whose frozen layout has recovery pieces, and for which `is_segmented` holds.
pub fn list_obsolete_layouts(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    frozen_layouts: &[Layout],
    is_segmented: impl Fn(ContentId) -> bool,
) -> Vec<ContentId> {
    let has_recovery_pieces = |layout: &Layout| layout.placed_piece_count > layout.source_piece_count;
    let candidates =
        frozen_layouts.iter().filter(|layout| !has_recovery_pieces(layout) || is_segmented(layout.content));
    let candidates: FxHashMap<_, _> = candidates.map(|layout| (layout.content, layout)).collect();
    if candidates.is_empty() {
        return Vec::new();
    }
    let is_obsolete = |optimum: &&ClipAllocation| {
        let Some(frozen) = candidates.get(&optimum.layout.content) else { return false };
        if has_recovery_pieces(frozen) {
            return optimum.is_whole() && !has_recovery_pieces(&optimum.layout);
        }
        let (source_count, piece_count) = (f64::from(frozen.source_piece_count), optimum.get_mean_piece_count());
        let (phone_count, refusal_share) = (parameters.phones_per_cell.max(1), parameters.forecast_refusal_share);
        has_recovery_pieces(&optimum.layout)
            && estimate_available_pieces(&optimum.layout, piece_count, phone_count, refusal_share) >= source_count
            && find_rebuild_fraction(parameters, frozen) > piece_count / source_count
    };
    allocate_storage(parameters, clips, &[]).clips.iter().filter(is_obsolete).map(|clip| clip.layout.content).collect()
}
