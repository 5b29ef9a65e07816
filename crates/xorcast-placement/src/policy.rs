//! The few numbers that determine an allocation.

use serde::{Deserialize, Serialize};
use xorcast_proto::{Layout, Scheme, SubsetFamily, VenueParameters, count_code_pieces};

use crate::catalog::{ClipClass, RankedCatalog};
use crate::{
    Allocation, CACHE_OVERHEAD_BYTES, ClipAllocation, ENTRY_OVERHEAD_BYTES, MILLIPIECES_PER_PIECE, PIECE_OVERHEAD_BYTES,
};

/// The highest `n / k` of the code.
pub(crate) const MAX_CODE_EXPANSION: f64 = 5.0;
/// A cell can rebuild a clip of which its sharers are expected to hold this many times `k` different pieces.
pub(crate) const SURVIVING_COPY_COUNT: f64 = 1.05;

/// Divides the ranked catalog into four tiers: whole, coded, spread and tail.
///
/// A coded clip has several holders per piece, so its pieces can be terms of an XOR. A spread or tail clip has one
/// holder per piece, which lets a cell rebuild it from the least storage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AllocationPolicy {
    /// Clips of lower rank are whole on every phone, as far as the quota allows.
    pub whole_rank_limit: usize,
    /// Other clips of lower rank are coded.
    pub coded_rank_limit: usize,
    /// Clips from this rank on are the tail.
    pub tail_start_rank: usize,
    /// The stored fraction of a coded clip is proportional to this power of its priority.
    pub priority_exponent: f64,
    /// `n / k` of a coded clip.
    pub code_expansion: f64,
    /// A cell stores this many times `k` pieces of a spread clip, and at least as many of a coded clip.
    pub copies_per_cell: f64,
    /// The same for a tail clip, if it is less. An overloaded cell refuses most requests for these.
    pub tail_copies_per_cell: f64,
}

/// How the clips of one class are stored.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClassStorage {
    /// Pieces per phone over `k`.
    pub fraction: f64,
    /// `n / k`.
    pub expansion: f64,
    pub family: SubsetFamily,
}

pub(crate) fn uses_xor(scheme: Scheme) -> bool {
    matches!(scheme, Scheme::Grouped | Scheme::Random | Scheme::Coded)
}

/// Returns the share of phones that still transmit after the tolerated sharer loss.
pub(crate) fn get_surviving_share(parameters: &VenueParameters) -> f64 {
    (1.0 - parameters.forecast_refusal_share) * (1.0 - parameters.tolerated_sharer_loss)
}

/// Returns the copies per cell that leave `k` pieces after the tolerated sharer loss, up to the code's length.
pub(crate) fn count_spread_copies(parameters: &VenueParameters) -> f64 {
    (SURVIVING_COPY_COUNT / get_surviving_share(parameters)).min(MAX_CODE_EXPANSION)
}

pub(crate) fn count_placed_pieces(source_piece_count: u32, expansion: f64) -> u32 {
    ((expansion * f64::from(source_piece_count)).ceil() as u32).min(count_code_pieces(source_piece_count))
}

/// Returns the pieces that fit the typical quota in `entry_count` entries.
pub(crate) fn count_quota_pieces(parameters: &VenueParameters, entry_count: usize) -> u64 {
    let free_bytes = parameters.typical_quota_bytes.saturating_sub(CACHE_OVERHEAD_BYTES);
    let piece_bytes = parameters.geometry.piece_bytes() + PIECE_OVERHEAD_BYTES;
    let entry_count = (entry_count as u64).min(free_bytes / (piece_bytes + ENTRY_OVERHEAD_BYTES));
    (free_bytes - entry_count * ENTRY_OVERHEAD_BYTES) / piece_bytes
}

impl AllocationPolicy {
    pub fn build_allocation(&self, parameters: &VenueParameters, catalog: &RankedCatalog) -> Allocation {
        let classes: Vec<_> = (0..catalog.clips.len()).map(|rank| catalog.build_class(rank..rank + 1)).collect();
        let clips = catalog.clips.iter().zip(self.divide_storage(parameters, &classes)).map(|(clip, storage)| {
            let source_piece_count = clip.source_piece_count;
            let placed_piece_count = count_placed_pieces(source_piece_count, storage.expansion);
            ClipAllocation {
                layout: Layout {
                    content: clip.content,
                    source_piece_count,
                    placed_piece_count,
                    family: storage.family,
                },
                encoding_hash: clip.encoding_hash,
                millipiece_count: (storage.fraction * f64::from(source_piece_count * MILLIPIECES_PER_PIECE)) as u32,
            }
        });
        Allocation::new(parameters, self.coded_rank_limit <= self.whole_rank_limit, clips.collect())
    }

    pub(crate) fn get_rank_limits(&self) -> [usize; 3] {
        [self.whole_rank_limit, self.coded_rank_limit, self.tail_start_rank]
    }

    /// Returns the storage of each of `classes`, which cover the catalog and span no rank limit.
    pub(crate) fn divide_storage(&self, parameters: &VenueParameters, classes: &[ClipClass]) -> Vec<ClassStorage> {
        let [whole_end, coded_end, spread_end] =
            self.get_rank_limits().map(|limit| classes.partition_point(|class| class.ranks.start < limit));
        let (coded_indexes, stored_end) = (whole_end.min(coded_end)..coded_end, spread_end.max(coded_end));
        let sum_pieces = |classes: &[ClipClass]| classes.iter().map(|class| class.total_piece_count).sum::<f64>();
        let role_count = parameters.phones_per_cell.max(1);
        let quota_count = count_quota_pieces(parameters, classes.last().map_or(0, |class| class.ranks.end)) as f64;

        let mut fractions = vec![0.0; classes.len()];
        let mut free_count = quota_count;
        let mut spread_classes = |indexes: std::ops::Range<usize>, copy_count: f64| {
            let piece_count = sum_pieces(&classes[indexes.clone()]);
            let fraction = (copy_count / f64::from(role_count)).min(free_count / piece_count.max(1.0)).clamp(0.0, 1.0);
            fractions[indexes].fill(fraction);
            free_count -= fraction * piece_count;
            fraction
        };
        let min_fraction = spread_classes(0..stored_end, self.copies_per_cell);
        spread_classes(stored_end..classes.len(), self.tail_copies_per_cell.min(self.copies_per_cell));
        complete_classes(&classes[..whole_end], &mut fractions, &mut free_count);
        self.fill_by_priority(&classes[coded_indexes.clone()], &mut fractions[coded_indexes.clone()], &mut free_count);
        complete_classes(classes, &mut fractions, &mut free_count);

        let balanced = SubsetFamily::Balanced { role_count };
        let group_size = get_group_size(parameters, quota_count / sum_pieces(classes));
        let select_layout = |(index, fraction): (usize, f64)| {
            let source_count = classes[index].source_piece_count.round();
            let max_expansion = f64::from(count_code_pieces(source_count as u32)) / source_count;
            let copy_count = (fraction * f64::from(role_count)).clamp(1.0, max_expansion);
            let is_coded = coded_indexes.contains(&index) && fraction > min_fraction;
            let (expansion, family) = match parameters.scheme {
                Scheme::Random => (1.0, SubsetFamily::Random),
                _ if fraction >= 1.0 => (1.0, balanced),
                Scheme::Grouped if is_coded || copy_count == max_expansion => {
                    (self.code_expansion, SubsetFamily::Grouped { group_size })
                }
                _ if is_coded || (fraction > 4.0 * min_fraction && fraction > 0.1) => {
                    (self.code_expansion.min(copy_count), balanced)
                }
                _ => (copy_count, balanced),
            };
            ClassStorage { fraction, expansion, family }
        };
        fractions.into_iter().enumerate().map(select_layout).collect()
    }

    /// Raises `fractions` to a common multiple of each class's priority power, or to 1.
    fn fill_by_priority(&self, classes: &[ClipClass], fractions: &mut [f64], free_count: &mut f64) {
        let powers: Vec<_> = classes.iter().map(|class| class.priority.powf(self.priority_exponent)).collect();
        let get_fraction = |index: usize, scale: f64| (scale * powers[index]).clamp(fractions[index], 1.0);
        let count_added_pieces = |scale: f64| -> f64 {
            let count_added =
                |index: usize| (get_fraction(index, scale) - fractions[index]) * classes[index].total_piece_count;
            (0..classes.len()).map(count_added).sum()
        };
        let (mut low, mut high) = (1e-30_f64, 1e30);
        for _ in 0..32 {
            let middle = (low * high).sqrt();
            if count_added_pieces(middle) <= *free_count { low = middle } else { high = middle }
        }
        *free_count -= count_added_pieces(low);
        let raised_fractions: Vec<_> = (0..classes.len()).map(|index| get_fraction(index, low)).collect();
        fractions.copy_from_slice(&raised_fractions);
    }
}

/// Makes each class whole in turn, until `free_count` pieces are used.
fn complete_classes(classes: &[ClipClass], fractions: &mut [f64], free_count: &mut f64) {
    for (class, fraction) in classes.iter().zip(fractions) {
        if *free_count < 1.0 {
            return;
        }
        let raised_fraction = (*fraction + *free_count / class.total_piece_count).min(1.0);
        *free_count -= (raised_fraction - *fraction) * class.total_piece_count;
        *fraction = raised_fraction;
    }
}

/// Returns the group size of the `grouped` scheme: that of the erasure-coded textbook scheme with two terms per XOR,
/// in which every piece is on two sharers of a group, rounded up to divide the cell evenly. The textbook scheme with
/// three terms needs millions of pieces per clip.
fn get_group_size(parameters: &VenueParameters, mean_fraction: f64) -> u32 {
    let textbook_size = 2.0 / (mean_fraction.min(1.0) * (1.0 - parameters.forecast_refusal_share));
    let group_count = (f64::from(parameters.phones_per_cell) / textbook_size) as u32;
    parameters.phones_per_cell.max(1).div_ceil(group_count.max(1))
}
