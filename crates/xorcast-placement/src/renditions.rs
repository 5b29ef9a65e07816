//! Divides the quota between the renditions: first so that every request plays, and then for the most originals.
//!
//! The low renditions get the least storage with which the cell's network carries all their requests, and the originals
//! get the rest. Both use the same optimizer and the same model of that network (journal/rendition-placement.md).

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::{Rendition, VenueParameters};

use crate::assignment::count_entry_bytes;
use crate::minimums::Constraints;
use crate::optimizer::{Optimizer, Outcome, read_weight};
use crate::storage::count_spread_copies;
use crate::{CACHE_OVERHEAD_BYTES, ClipAllocation, ClipForecast, ENTRY_OVERHEAD_BYTES};

/// The share of the typical quota that makes popular low renditions coded, or whole in the schemes without XOR. They
/// take most of the airtime of an overloaded cell (journal/allocation.md).
const POPULAR_QUOTA_SHARE: f64 = 0.03;
/// Limit on the low renditions' share of the typical quota, as long as every request plays.
const MAX_BASE_QUOTA_SHARE: f64 = 0.3;
/// With a radio, every request counts as played if the model refuses less than this share of the low renditions.
const MAX_UNPLAYED_SHARE: f64 = 0.01;
/// Finds the low renditions' storage to within 3% of the quota.
const BISECTION_COUNT: u32 = 5;

pub(crate) struct Division {
    originals: Vec<ClipAllocation>,
    low_renditions: Vec<ClipAllocation>,
    pub prefers_whole_clips: bool,
    /// What would happen if every request that has no whole original took the low rendition.
    pub low_outcome: Outcome,
}

pub(crate) struct RenditionDivider<'a> {
    parameters: &'a VenueParameters,
    constraints: &'a Constraints,
    originals: Vec<ClipForecast>,
    low_renditions: Vec<ClipForecast>,
    prefers_whole_clips: Option<bool>,
    /// The copies from which a cell can rebuild a low rendition after the tolerated sharer loss, so that admitting a
    /// request for it reserves nothing at the origin.
    low_copy_count: f64,
}

impl<'a> RenditionDivider<'a> {
    pub(crate) fn new(
        parameters: &'a VenueParameters,
        clips: &[ClipForecast],
        constraints: &'a Constraints,
        prefers_whole_clips: Option<bool>,
    ) -> Self {
        let (originals, low_renditions) = clips.iter().partition(|clip| clip.rendition == Rendition::Original);
        let low_copy_count = if parameters.has_radio() { count_spread_copies(parameters) } else { 0.0 };
        Self { parameters, constraints, originals, low_renditions, prefers_whole_clips, low_copy_count }
    }

    pub(crate) fn find_division(&self) -> Division {
        let quota_bytes = self.parameters.typical_quota_bytes as f64;
        let count_bytes =
            |clip: &ClipForecast| count_entry_bytes(self.parameters.geometry.piece_bytes(), clip.source_piece_count);
        let whole_bytes = self.low_renditions.iter().map(count_bytes).sum::<u64>() as f64;
        let spread_bytes = whole_bytes * self.low_copy_count / f64::from(self.parameters.phones_per_cell.max(1))
            + (self.low_renditions.len() as u64 * ENTRY_OVERHEAD_BYTES) as f64;
        let base_bytes = (spread_bytes + POPULAR_QUOTA_SHARE * quota_bytes).min(MAX_BASE_QUOTA_SHARE * quota_bytes);
        let max_bytes = whole_bytes.min(quota_bytes - CACHE_OVERHEAD_BYTES as f64).max(0.0);
        let (mut low_bytes, mut high_bytes) = (base_bytes.min(whole_bytes), max_bytes);
        let is_playing_all = |division: &Division| match self.parameters.has_radio() {
            true => division.low_outcome.refused_share < MAX_UNPLAYED_SHARE,
            // Without a radio, admission gives low renditions precedence for the one resource.
            false => division.low_outcome.load_share <= 1.0,
        };
        let base = self.divide_quota(low_bytes as u64);
        if low_bytes >= high_bytes || is_playing_all(&base) {
            return base;
        }
        let mut best = self.divide_quota(high_bytes as u64);
        for _ in 0..if is_playing_all(&best) { BISECTION_COUNT } else { 0 } {
            let middle_bytes = low_bytes.midpoint(high_bytes);
            match self.divide_quota(middle_bytes as u64) {
                division if is_playing_all(&division) => (best, high_bytes) = (division, middle_bytes),
                _ => low_bytes = middle_bytes,
            }
        }
        best
    }

    fn divide_quota(&self, low_bytes: u64) -> Division {
        let typical_quota_bytes = self.parameters.typical_quota_bytes.saturating_sub(low_bytes);
        let parameters = VenueParameters { typical_quota_bytes, ..self.parameters.clone() };
        let (originals, prefers_whole_clips) =
            Optimizer::new(&parameters, &self.originals).allocate_best(self.constraints, self.prefers_whole_clips);

        // A whole original is a cache hit, so its low rendition gets no request.
        let whole_contents: FxHashSet<_> =
            originals.iter().filter(|clip| clip.is_whole()).map(|clip| clip.layout.content).collect();
        let whole_originals = self.originals.iter().filter(|clip| whole_contents.contains(&clip.content));
        let unused_contents: FxHashSet<_> = whole_originals.filter_map(|clip| clip.low_content).collect();
        let remove_demand = |clip: &ClipForecast| ClipForecast {
            forecast_weight: if unused_contents.contains(&clip.content) { 0.0 } else { clip.forecast_weight },
            ..*clip
        };
        let clips = Vec::from_iter(self.low_renditions.iter().map(remove_demand));
        let [weight, total_weight]: [f64; 2] =
            [&clips, &self.low_renditions].map(|clips| clips.iter().map(read_weight).sum());
        let request_share = if weight < total_weight { weight / total_weight } else { 1.0 };
        let parameters = VenueParameters {
            typical_quota_bytes: low_bytes + CACHE_OVERHEAD_BYTES,
            forecast_request_share: request_share * self.parameters.forecast_request_share,
            ..parameters
        };
        let (low_renditions, mut low_outcome) =
            Optimizer::new(&parameters, &clips).allocate_above(self.constraints, self.low_copy_count);
        low_outcome.refused_share *= request_share;
        Division { originals, low_renditions, prefers_whole_clips, low_outcome }
    }

    /// Lists the originals by descending priority. A whole low rendition precedes those with fewer requests per piece,
    /// so that a small or unfinished cache has the most hits. The other low renditions come last.
    pub(crate) fn list_clips(&self, division: &Division) -> Vec<ClipAllocation> {
        let compute_density = |clip: &ClipForecast| read_weight(clip) / f64::from(clip.source_piece_count.max(1));
        let forecasts = self.originals.iter().chain(&self.low_renditions);
        let densities: FxHashMap<_, _> = forecasts.map(|clip| (clip.content, compute_density(clip))).collect();
        let (whole, partial): (Vec<_>, Vec<_>) = division.low_renditions.iter().partition(|clip| clip.is_whole());
        let (mut whole, mut clips) = (whole.into_iter().peekable(), Vec::new());
        for original in &division.originals {
            let is_denser = |low: &ClipAllocation| densities[&low.layout.content] > densities[&original.layout.content];
            clips.extend(std::iter::from_fn(|| whole.next_if(is_denser)));
            clips.push(*original);
        }
        clips.into_iter().chain(whole).chain(partial).collect()
    }
}
