//! The division of a typical phone's quota among the clips.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Hash, Layout, VenueParameters};

use crate::optimizer;

/// [`ClipAllocation::millipiece_count`] of one piece.
pub const MILLIPIECES_PER_PIECE: u32 = 1000;

/// What the allocation needs to know of a clip version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClipForecast {
    pub content: ContentId,
    pub clip_hash: Hash,
    pub source_piece_count: u32,
    /// Popularity on any scale. A value that is negative or not finite counts as 0.
    pub forecast_weight: f64,
}

/// One clip version's part of an [`Allocation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipAllocation {
    pub layout: Layout,
    pub clip_hash: Hash,
    /// Mean pieces on a phone with the typical quota, in thousandths. It can be 0.
    pub millipiece_count: u32,
}

impl ClipAllocation {
    pub fn get_mean_piece_count(&self) -> f64 {
        f64::from(self.millipiece_count) / f64::from(MILLIPIECES_PER_PIECE)
    }

    /// Returns whether a phone with the typical quota stores the whole clip.
    pub fn is_whole(&self) -> bool {
        self.millipiece_count / MILLIPIECES_PER_PIECE >= self.layout.source_piece_count
    }
}

/// What phones store of every clip version. The default is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub piece_bytes: u64,
    pub typical_quota_bytes: u64,
    /// Whether storage beyond a clip's redundancy has no use except for cache hits, as in the schemes without XOR.
    pub prefers_whole_clips: bool,
    /// Every clip of the input, by descending popularity.
    pub clips: Vec<ClipAllocation>,
}

/// Returns the allocation of `parameters.scheme` for `clips`.
///
/// Pass `previous` once any phone has an assignment. Every clip version in it then keeps its layout, so no stored
/// piece becomes invalid.
pub fn allocate(parameters: &VenueParameters, clips: &[ClipForecast], previous: Option<&Allocation>) -> Allocation {
    let mut allocation = optimizer::optimize_allocation(parameters, clips);
    let previous_layouts: FxHashMap<_, _> =
        previous.iter().flat_map(|previous| &previous.clips).map(|clip| (clip.layout.content, clip.layout)).collect();
    for clip in &mut allocation.clips {
        clip.layout = *previous_layouts.get(&clip.layout.content).unwrap_or(&clip.layout);
    }
    allocation
}

/// Returns the allocation for a live match, in which fills count against the origin cap.
///
/// Only clip versions that `previous` lacks gain pieces.
pub fn allocate_top_up(parameters: &VenueParameters, clips: &[ClipForecast], previous: &Allocation) -> Allocation {
    let mut allocation = optimizer::optimize_allocation(parameters, clips);
    let previous_clips: FxHashMap<_, _> = previous.clips.iter().map(|clip| (clip.layout.content, *clip)).collect();
    for clip in &mut allocation.clips {
        *clip = *previous_clips.get(&clip.layout.content).unwrap_or(&ClipAllocation { millipiece_count: 0, ..*clip });
    }
    allocation
}
