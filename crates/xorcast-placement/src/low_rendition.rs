//! The storage of the low renditions, which is set aside before the originals divide the rest.

use xorcast_proto::{Scheme, VenueParameters};

use crate::assignment::count_entry_bytes;
use crate::minimums::Constraints;
use crate::optimizer::Optimizer;
use crate::storage::count_spread_copies;
use crate::{CACHE_OVERHEAD_BYTES, ClipAllocation, ClipForecast, ENTRY_OVERHEAD_BYTES};

/// The share of the typical quota that makes popular low renditions coded, or whole in the schemes without XOR. They
/// take most of the airtime of an overloaded cell (journal/allocation.md).
const POPULAR_QUOTA_SHARE: f64 = 0.03;
/// Limit on all low renditions' share of the typical quota.
const MAX_QUOTA_SHARE: f64 = 0.3;

/// Returns the allocation of `clips`, which are low renditions, and the bytes that it uses on a typical phone.
///
/// A cell stores enough copies to rebuild each one after the tolerated sharer loss, so that admitting a request for it
/// reserves nothing at the origin.
pub(crate) fn allocate_low_renditions(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    constraints: &Constraints,
) -> (Vec<ClipAllocation>, u64) {
    let (clip_count, quota_bytes) = (clips.len(), parameters.typical_quota_bytes as f64);
    let copy_count = if parameters.scheme == Scheme::Origin { 0.0 } else { count_spread_copies(parameters) };
    let count_bytes =
        |clip: &ClipForecast| count_entry_bytes(parameters.geometry.piece_bytes(), clip.source_piece_count);
    let whole_bytes = clips.iter().map(count_bytes).sum::<u64>() as f64;
    let spread_bytes = whole_bytes * copy_count / f64::from(parameters.phones_per_cell.max(1))
        + (clip_count as u64 * ENTRY_OVERHEAD_BYTES) as f64;
    let used_bytes =
        (spread_bytes + POPULAR_QUOTA_SHARE * quota_bytes).min(MAX_QUOTA_SHARE * quota_bytes).min(whole_bytes) as u64;
    let parameters = VenueParameters { typical_quota_bytes: used_bytes + CACHE_OVERHEAD_BYTES, ..parameters.clone() };
    (Optimizer::new(&parameters, clips).allocate_above(constraints, copy_count), used_bytes)
}
