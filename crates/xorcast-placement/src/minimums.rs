//! The storage that a clip version needs because of its layout, or because it was published during the match.
//!
//! The optimizer prices each clip with the best layout for its amount. A frozen layout, or that of a top-up, can need
//! more pieces before a cell can rebuild the clip.

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::{ContentId, Layout, SubsetFamily, VenueParameters, to_bytes_per_second};

use crate::storage::{SURVIVING_COPY_COUNT, count_placed_pieces, get_surviving_share};
use crate::{ClipAllocation, PIECE_OVERHEAD_BYTES, estimate_available_pieces};

/// Limit on `n / k` of a clip that is placed over the radio. It leaves room below two copies per cell for signatures
/// and for the pieces of relays that fail.
pub const MAX_TOP_UP_EXPANSION: f64 = 1.5;
/// Without a radio, a clip that is published during a match takes at most this long at the origin cap or its channel's rate.
pub const TOP_UP_DURATION_S: f64 = 300.0;
const MAX_REBUILD_COPY_COUNT: u32 = 24;
/// A layout without redundancy counts as rebuildable with this share of its pieces.
const SUFFICIENT_PLACED_SHARE: f64 = 0.995;

/// The inputs of an allocation other than the forecast and the venue's parameters.
#[derive(Default)]
pub(crate) struct Constraints {
    pub frozen_layouts: FxHashMap<ContentId, Layout>,
    /// The versions that were published during the live match.
    pub live_contents: FxHashSet<ContentId>,
}

/// Limits on one clip's stored fraction.
pub(crate) struct ClipLimits {
    pub layout: Layout,
    /// The rebuild minimum of a live version, or 0.
    pub live_fraction: f64,
    /// The rebuild minimum of a version that the optimum makes rebuildable, or 0.
    pub rebuild_fraction: f64,
    pub max_fraction: f64,
}

impl Constraints {
    /// `optimum` is what the optimizer would give the clip without constraints, and stores `optimal_fraction` of it.
    pub(crate) fn compute_limits(
        &self,
        parameters: &VenueParameters,
        optimum: &ClipAllocation,
        optimal_fraction: f64,
    ) -> ClipLimits {
        let Layout { content, source_piece_count, family, .. } = optimum.layout;
        let (is_live, source_count) = (self.live_contents.contains(&content), f64::from(source_piece_count));
        let is_broadcast = is_live && parameters.has_radio();
        let layout = match self.frozen_layouts.get(&content) {
            Some(&layout) => layout,
            None if is_broadcast && !optimum.is_whole() && family != SubsetFamily::Random => Layout {
                placed_piece_count: count_placed_pieces(source_piece_count, MAX_TOP_UP_EXPANSION),
                ..optimum.layout
            },
            None => optimum.layout,
        };
        let mut limits = ClipLimits { layout, live_fraction: 0.0, rebuild_fraction: 0.0, max_fraction: 1.0 };
        if !parameters.has_radio() {
            limits.max_fraction = if is_live { (count_top_up_pieces(parameters) / source_count).min(1.0) } else { 1.0 };
            return limits;
        }
        let rebuild_fraction = find_rebuild_fraction(parameters, &layout);
        let optimal_count = estimate_surviving_pieces(parameters, &optimum.layout, optimal_fraction);
        limits.live_fraction = if is_broadcast { rebuild_fraction } else { 0.0 };
        if optimal_count >= SUFFICIENT_PLACED_SHARE * source_count {
            let is_equivalent = estimate_surviving_pieces(parameters, &layout, optimal_fraction) >= optimal_count;
            // In a small cell, a layout without redundancy would need the clip whole.
            let is_affordable = rebuild_fraction < 1.0;
            let max_fraction = if is_equivalent || !is_affordable { optimal_fraction } else { 1.0 };
            limits.rebuild_fraction = rebuild_fraction.min(max_fraction);
        }
        limits
    }
}

/// Returns the distinct pieces that a cell is expected to have after the tolerated sharer loss.
fn estimate_surviving_pieces(parameters: &VenueParameters, layout: &Layout, fraction: f64) -> f64 {
    let (piece_count, phone_count) =
        (fraction * f64::from(layout.source_piece_count), parameters.phones_per_cell.max(1));
    estimate_available_pieces(layout, piece_count, phone_count, 1.0 - get_surviving_share(parameters))
}

/// Returns the least stored fraction at which a cell can rebuild a clip with `layout` after the tolerated sharer loss,
/// up to [`MAX_REBUILD_COPY_COUNT`] copies.
pub(crate) fn find_rebuild_fraction(parameters: &VenueParameters, layout: &Layout) -> f64 {
    let sufficient_count = (SURVIVING_COPY_COUNT * f64::from(layout.source_piece_count))
        .min(SUFFICIENT_PLACED_SHARE * f64::from(layout.placed_piece_count));
    let get_fraction = |copy_count| (f64::from(copy_count) / f64::from(parameters.phones_per_cell.max(1))).min(1.0);
    (1..MAX_REBUILD_COPY_COUNT)
        .map(get_fraction)
        .find(|&fraction| estimate_surviving_pieces(parameters, layout, fraction) >= sufficient_count)
        .unwrap_or(get_fraction(MAX_REBUILD_COPY_COUNT))
}

/// Returns the pieces that every phone can download within [`TOP_UP_DURATION_S`].
fn count_top_up_pieces(parameters: &VenueParameters) -> f64 {
    let phone_count = (f64::from(parameters.cell_count) * f64::from(parameters.phones_per_cell)).max(1.0);
    let byte_count = to_bytes_per_second(parameters.origin_mbit_s) * TOP_UP_DURATION_S / phone_count;
    let channel_bytes = to_bytes_per_second(parameters.channel_mbit_s) * TOP_UP_DURATION_S;
    let byte_count = match parameters.channel_mbit_s {
        0.0 => byte_count,
        _ => byte_count.min(channel_bytes / f64::from(parameters.phones_per_channel.max(1))),
    };
    byte_count / (parameters.geometry.piece_bytes() + PIECE_OVERHEAD_BYTES) as f64
}
