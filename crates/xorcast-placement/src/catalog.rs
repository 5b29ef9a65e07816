//! The clips in the order in which they receive storage.

use std::ops::Range;

use xorcast_proto::Rendition;

use crate::ClipForecast;

/// A clip's priority is its forecast weight over this power of its size. Admission refuses large clips first, so a
/// stored byte of one serves fewer requests.
const SIZE_EXPONENT: f64 = 1.25;

/// Lower limit on a weight as a share of the highest. A clip with a forecast of 0 can still be requested.
const MIN_RELATIVE_WEIGHT: f64 = 1e-9;
/// The class that starts at rank `r` has `1 + r / CLASS_RANK_DIVISOR` clips.
const CLASS_RANK_DIVISOR: usize = 8;

/// Clips of adjacent ranks, which are treated alike.
#[derive(Clone, Debug)]
pub(crate) struct ClipClass {
    pub ranks: Range<usize>,
    /// Forecast share of requests for all clips of the class.
    pub request_share: f64,
    /// Mean source pieces of a requested clip.
    pub source_piece_count: f64,
    /// Source pieces of all clips of the class.
    pub total_piece_count: f64,
    pub priority: f64,
}

/// Clips of one rendition, by descending priority.
#[derive(Clone, Debug)]
pub struct RankedCatalog {
    pub(crate) clips: Vec<ClipForecast>,
    /// For each rank, the sums over all lower ranks of weight, weight times pieces, pieces, and priority.
    prefix_sums: Vec<[f64; 4]>,
}

impl RankedCatalog {
    /// Ranks the originals among `clips`.
    pub fn new(clips: &[ClipForecast]) -> Self {
        Self::for_rendition(clips, Rendition::Original)
    }

    pub(crate) fn for_rendition(clips: &[ClipForecast], rendition: Rendition) -> Self {
        let read_weight =
            |clip: &ClipForecast| if clip.forecast_weight.is_finite() { clip.forecast_weight } else { 0.0 };
        let max_weight = clips.iter().map(read_weight).fold(f64::MIN_POSITIVE, f64::max);
        let build_row = |clip: &ClipForecast| {
            let weight = (read_weight(clip) / max_weight).max(MIN_RELATIVE_WEIGHT);
            let piece_count = f64::from(clip.source_piece_count.max(1));
            (*clip, [weight, weight * piece_count, piece_count, weight / piece_count.powf(SIZE_EXPONENT)])
        };
        let mut rows: Vec<_> = clips.iter().filter(|clip| clip.rendition == rendition).map(build_row).collect();
        rows.sort_by(|(left, [.., left_priority]), (right, [.., right_priority])| {
            right_priority.total_cmp(left_priority).then(left.content.cmp(&right.content))
        });
        let mut prefix_sums = vec![[0.0; 4]];
        for (rank, (_, terms)) in rows.iter().enumerate() {
            prefix_sums.push(std::array::from_fn(|column| prefix_sums[rank][column] + terms[column]));
        }
        Self { clips: rows.into_iter().map(|(clip, _)| clip).collect(), prefix_sums }
    }

    pub(crate) fn build_class(&self, ranks: Range<usize>) -> ClipClass {
        let [weight, weighted_piece_count, total_piece_count, priority] = std::array::from_fn(|column| {
            (self.prefix_sums[ranks.end][column] - self.prefix_sums[ranks.start][column]).max(f64::MIN_POSITIVE)
        });
        let [total_weight, ..] = self.prefix_sums[self.clips.len()];
        ClipClass {
            request_share: weight / total_weight,
            source_piece_count: weighted_piece_count / weight,
            total_piece_count,
            priority: priority / ranks.len() as f64,
            ranks,
        }
    }

    /// Returns classes of geometrically growing size. No class spans one of `boundaries`.
    pub(crate) fn list_classes(&self, boundaries: [usize; 3]) -> Vec<ClipClass> {
        let (mut classes, mut start) = (Vec::new(), 0);
        while start < self.clips.len() {
            let max_end = (start + 1 + start / CLASS_RANK_DIVISOR).min(self.clips.len());
            let end = boundaries.into_iter().filter(|&boundary| boundary > start).fold(max_end, usize::min);
            classes.push(self.build_class(start..end));
            start = end;
        }
        classes
    }
}
