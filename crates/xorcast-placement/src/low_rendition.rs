//! The storage of the low renditions, which is set aside before the originals divide the rest.

use xorcast_proto::{Rendition, Scheme, VenueParameters};

use crate::assignment::count_entry_bytes;
use crate::policy::{count_spread_copies, uses_xor};
use crate::{
    AllocationPolicy, CACHE_OVERHEAD_BYTES, ClipAllocation, ClipForecast, ENTRY_OVERHEAD_BYTES, RankedCatalog,
};

/// The share of the typical quota that makes popular low renditions coded, or whole in the schemes without XOR. They
/// take most of the airtime of an overloaded cell (journal/allocation.md).
const POPULAR_QUOTA_SHARE: f64 = 0.03;
/// One in this many low renditions is coded.
const CODED_RANK_DIVISOR: usize = 3;
const PRIORITY_EXPONENT: f64 = 0.7;
const CODE_EXPANSION: f64 = 1.6;
/// Limit on all low renditions' share of the typical quota.
const MAX_QUOTA_SHARE: f64 = 0.3;

/// Returns the allocation of the low renditions among `clips`, and the bytes that it uses on a typical phone.
///
/// A cell stores enough copies to rebuild each one after the tolerated sharer loss, so that admitting a request for it
/// reserves nothing at the origin.
pub(crate) fn allocate_low_renditions(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
) -> (Vec<ClipAllocation>, u64) {
    let catalog = RankedCatalog::for_rendition(clips, Rendition::Low);
    let (clip_count, quota_bytes) = (catalog.clips.len(), parameters.typical_quota_bytes as f64);
    let copy_count = if parameters.scheme == Scheme::Origin { 0.0 } else { count_spread_copies(parameters) };
    let policy = AllocationPolicy {
        whole_rank_limit: 0,
        coded_rank_limit: if uses_xor(parameters.scheme) { clip_count.div_ceil(CODED_RANK_DIVISOR) } else { 0 },
        tail_start_rank: clip_count,
        priority_exponent: PRIORITY_EXPONENT,
        code_expansion: CODE_EXPANSION,
        copies_per_cell: copy_count,
        tail_copies_per_cell: copy_count,
    };
    let count_bytes =
        |clip: &ClipForecast| count_entry_bytes(parameters.geometry.piece_bytes(), clip.source_piece_count);
    let whole_bytes = catalog.clips.iter().map(count_bytes).sum::<u64>() as f64;
    let spread_bytes = whole_bytes * copy_count / f64::from(parameters.phones_per_cell.max(1))
        + (clip_count as u64 * ENTRY_OVERHEAD_BYTES) as f64;
    let used_bytes =
        (spread_bytes + POPULAR_QUOTA_SHARE * quota_bytes).min(MAX_QUOTA_SHARE * quota_bytes).min(whole_bytes) as u64;
    let parameters = VenueParameters { typical_quota_bytes: used_bytes + CACHE_OVERHEAD_BYTES, ..parameters.clone() };
    (policy.build_allocation(&parameters, &catalog).clips, used_bytes)
}
