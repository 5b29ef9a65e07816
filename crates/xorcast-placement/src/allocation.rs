//! The division of a typical phone's quota among the clips.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Hash, Layout, Rendition, Role, VenueParameters};

use crate::low_rendition::allocate_low_renditions;
use crate::optimizer::Optimizer;
use crate::revision::{DownloadLedger, Revision};

/// [`ClipAllocation::millipiece_count`] of one piece.
pub const MILLIPIECES_PER_PIECE: u32 = 1000;
/// The number of roles over which [`Allocation::convert_to_quota`] averages the piece counts.
const SAMPLE_ROLE_COUNT: u32 = 250;

/// What the allocation needs to know of a clip version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClipForecast {
    pub content: ContentId,
    pub encoding_hash: Hash,
    pub rendition: Rendition,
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
    /// Every clip of the input, by descending priority, and the low renditions last. A top-up appends its clips.
    pub clips: Vec<ClipAllocation>,
    /// Millionths of a phone's storage that stay empty, because filling them would exceed a download limit.
    /// At least 1 if the limit between matches has kept any clip below its optimum.
    pub(crate) unallocated_millionths: u32,
    pub(crate) ledger: DownloadLedger,
}

impl Allocation {
    /// Returns an allocation that fills every quota with `clips`.
    pub fn new(parameters: &VenueParameters, prefers_whole_clips: bool, clips: Vec<ClipAllocation>) -> Self {
        let (piece_bytes, typical_quota_bytes) = (parameters.geometry.piece_bytes(), parameters.typical_quota_bytes);
        Self { piece_bytes, typical_quota_bytes, prefers_whole_clips, clips, ..Self::default() }
    }

    /// Like [`allocate_storage`] with this previous allocation, but adds an increase of the typical quota to the limit.
    pub fn revise_with_quota_increase(&self, parameters: &VenueParameters, clips: &[ClipForecast]) -> Self {
        let added_bytes = parameters.typical_quota_bytes.saturating_sub(self.typical_quota_bytes);
        Revision::new(parameters, allocate_storage(parameters, clips, None), self).revise_between_matches(added_bytes)
    }

    /// Renews the download limit of [`allocate_storage`]. Call it when a match goes live. It changes no assignment.
    pub fn reset_download_limit(&mut self) {
        self.ledger = DownloadLedger::default();
    }

    /// Returns whether the download limit has kept this allocation from its optimum, and has been renewed since.
    pub fn can_continue_revision(&self) -> bool {
        self.unallocated_millionths > 0 && self.ledger == DownloadLedger::default()
    }

    /// Returns this allocation with the mean piece counts that it assigns to a phone with `typical_quota_bytes`.
    fn convert_to_quota(&self, typical_quota_bytes: u64) -> Self {
        let mut converted = Self { typical_quota_bytes, ..self.clone() };
        if typical_quota_bytes != self.typical_quota_bytes {
            converted.ledger.scale_downloads(typical_quota_bytes as f64 / self.typical_quota_bytes.max(1) as f64);
            converted.clips.iter_mut().for_each(|clip| clip.millipiece_count = 0);
            for role in (0..SAMPLE_ROLE_COUNT).map(Role) {
                let piece_counts = self.count_pieces_per_clip(role, typical_quota_bytes);
                for (clip, piece_count) in converted.clips.iter_mut().zip(piece_counts) {
                    clip.millipiece_count += piece_count * (MILLIPIECES_PER_PIECE / SAMPLE_ROLE_COUNT);
                }
            }
        }
        converted
    }
}

/// Returns the allocation of `parameters.scheme` for `clips`.
///
/// Pass `previous` once any phone has an assignment. Every clip version in it then keeps its layout, so no stored
/// piece becomes invalid, and the result approaches the optimum within a download limit. All revisions between two
/// matches together download less than 20% of the quota, or twice the replaced share of the catalog if that is more.
/// If the allocation has whole clips, that holds only for the typical quota: other phones keep the best clips that fit.
pub fn allocate_storage(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    previous: Option<&Allocation>,
) -> Allocation {
    let optimum = find_optimum(parameters, clips, |optimizer| optimizer.find_best_allocation());
    match previous.map(|previous| previous.convert_to_quota(parameters.typical_quota_bytes)) {
        Some(previous) => Revision::new(parameters, optimum, &previous).revise_between_matches(0),
        None => optimum,
    }
}

/// Returns the allocation for a live match, in which fills count against the origin cap.
///
/// Only clip versions that `previous` lacks gain pieces, and as few clips as possible lose pieces. A cell fetches each
/// placed piece once, so a new layout has at most [`MAX_TOP_UP_EXPANSION`](crate::MAX_TOP_UP_EXPANSION) times `k`.
/// The versions in `requested` lose pieces only if the others cannot free the storage above a new clip's minimum.
/// The `origin` scheme has no radio, and downloads for at most [`TOP_UP_DURATION_S`](crate::TOP_UP_DURATION_S).
pub fn allocate_top_up(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    previous: &Allocation,
    requested: &BTreeSet<ContentId>,
) -> Allocation {
    let previous = &previous.convert_to_quota(parameters.typical_quota_bytes);
    // A change between coded and whole clips would evict most of a cache, which a top-up cannot refill.
    let optimum = find_optimum(parameters, clips, |optimizer| match previous.clips.len() {
        0 => optimizer.find_best_allocation(),
        _ => optimizer.find_similar_allocation(previous),
    });
    let originals = clips.iter().filter(|clip| clip.rendition == Rendition::Original).map(|clip| clip.content);
    Revision::new(parameters, optimum, previous).revise_during_match(requested, &originals.collect())
}

fn find_optimum(
    parameters: &VenueParameters,
    clips: &[ClipForecast],
    find_allocation: impl Fn(Optimizer) -> Allocation,
) -> Allocation {
    let (originals, low_renditions): (Vec<_>, Vec<_>) =
        clips.iter().partition(|clip| clip.rendition == Rendition::Original);
    let (low_renditions, low_bytes) = allocate_low_renditions(parameters, &low_renditions);
    let typical_quota_bytes = parameters.typical_quota_bytes.saturating_sub(low_bytes);
    let Allocation { prefers_whole_clips, clips, .. } =
        find_allocation(Optimizer::new(&VenueParameters { typical_quota_bytes, ..parameters.clone() }, &originals));
    Allocation::new(parameters, prefers_whole_clips, [clips, low_renditions].concat())
}
