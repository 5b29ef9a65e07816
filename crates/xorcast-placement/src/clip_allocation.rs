//! The inputs and the results of an allocation.

use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Hash, Layout, Rendition};

/// [`ClipAllocation::millipiece_count`] of one piece.
pub const MILLIPIECES_PER_PIECE: u32 = 1000;

/// What the allocation needs to know of a clip version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClipForecast {
    pub content: ContentId,
    pub encoding_hash: Hash,
    pub rendition: Rendition,
    /// The low rendition of an original, if it has one.
    pub low_content: Option<ContentId>,
    pub source_piece_count: u32,
    /// The clip's popularity on any scale, equal in both renditions. A value that is negative or not finite counts as 0.
    pub forecast_weight: f64,
}

/// One clip version's part of an [`Allocation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipAllocation {
    pub layout: Layout,
    pub encoding_hash: Hash,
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
    /// Every clip of the input, by descending priority.
    pub clips: Vec<ClipAllocation>,
    /// Millionths of a clip that a typical phone stores if the forecast sharers can just rebuild it.
    #[serde(default)]
    pub rebuild_millionths: u32,
    /// Whether it follows the demand of a live match, so that phones replace pieces of older clips for it.
    #[serde(default)]
    pub is_learned: bool,
    /// In a venue without a radio, the share of its network that a burst would need if it took only low renditions.
    #[serde(default)]
    pub low_load_percent: u16,
}
