//! The storage of the low renditions, which is set aside before the originals divide the rest.

use xorcast_proto::{Layout, Rendition, Scheme, SubsetFamily, VenueParameters};

use crate::assignment::count_entry_bytes;
use crate::policy::{count_placed_pieces, count_spread_copies};
use crate::{ClipAllocation, ClipForecast, MILLIPIECES_PER_PIECE};

/// Limit on the low renditions' share of the typical quota.
const MAX_QUOTA_SHARE: f64 = 0.3;

/// Returns the allocation of the low renditions among `clips`, and the bytes that it uses on a typical phone.
///
/// A cell stores enough copies to rebuild each one after the tolerated sharer loss, so that admitting a request for it
/// reserves nothing at the origin.
pub(crate) fn allocate_low_renditions(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
) -> (Vec<ClipAllocation>, u64) {
    let mut clips: Vec<_> = clips.iter().filter(|clip| clip.rendition == Rendition::Low).collect();
    clips.sort_by(|left, right| right.forecast_weight.total_cmp(&left.forecast_weight));
    let (role_count, piece_bytes) = (parameters.phones_per_cell.max(1), parameters.geometry.piece_bytes());
    let total_bytes =
        clips.iter().map(|clip| count_entry_bytes(piece_bytes, clip.source_piece_count)).sum::<u64>() as f64;
    let max_fraction = (MAX_QUOTA_SHARE * parameters.typical_quota_bytes as f64 / total_bytes.max(1.0)).min(1.0);
    let copy_count = if parameters.scheme == Scheme::Origin { 0.0 } else { count_spread_copies(parameters) };
    let fraction = (copy_count / f64::from(role_count)).min(max_fraction);
    let (expansion, family) = match parameters.scheme {
        Scheme::Random => (1.0, SubsetFamily::Random),
        _ => ((fraction * f64::from(role_count)).max(1.0), SubsetFamily::Balanced { role_count }),
    };
    let allocate_clip = |&&ClipForecast { content, encoding_hash, source_piece_count, .. }: &&ClipForecast| {
        let placed_piece_count = count_placed_pieces(source_piece_count, expansion);
        ClipAllocation {
            layout: Layout { content, source_piece_count, placed_piece_count, family },
            encoding_hash,
            millipiece_count: (fraction * f64::from(source_piece_count * MILLIPIECES_PER_PIECE)) as u32,
        }
    };
    let allocations: Vec<_> = clips.iter().map(allocate_clip).collect();
    let count_bytes = |clip: &ClipAllocation| {
        let piece_count = clip.get_mean_piece_count();
        count_entry_bytes(piece_bytes, piece_count.ceil() as u32) as f64 * piece_count / piece_count.ceil().max(1.0)
    };
    let used_bytes = allocations.iter().map(count_bytes).sum::<f64>() as u64;
    (allocations, used_bytes)
}
