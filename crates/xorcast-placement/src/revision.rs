//! Moves an allocation that phones have stored towards a new optimum, within a limit on downloads.
//!
//! Amounts are in thousandths of a piece on a phone with the typical quota.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Layout, Scheme, SubsetFamily, VenueParameters, to_bytes_per_second};

use crate::storage::{
    CODE_EXPANSION, MIN_CODED_COPY_FACTOR, SURVIVING_COPY_COUNT, count_placed_pieces, count_spread_copies,
    get_surviving_share,
};
use crate::{Allocation, MILLIPIECES_PER_PIECE, PIECE_OVERHEAD_BYTES, estimate_available_pieces};

/// Limit on `n / k` of a clip that is placed over the radio. It leaves room below two copies per cell for signatures
/// and for the pieces of relays that fail.
pub const MAX_TOP_UP_EXPANSION: f64 = 1.5;
/// A top-up can shrink a coded clip to this percentage of its optimum. The optimum itself would take a little from each.
const MIN_TOP_UP_PERCENT: u64 = 85;
const MAX_REBUILD_COPY_COUNT: u32 = 24;
/// One top-up of the `origin` scheme takes at most this long at the origin cap.
pub const TOP_UP_DURATION_S: f64 = 300.0;
/// Downloaded share of the quota per replaced share of the catalog. Rounding on each phone adds to it.
const DOWNLOAD_SHARE_PER_REPLACED_SHARE: f64 = 1.85;
/// The download limit always allows for replacing this share of the catalog.
const BASE_REPLACED_SHARE: f64 = 0.1;
/// From this replaced share on, downloads have no limit.
const UNLIMITED_REPLACED_SHARE: f64 = 0.5;

/// Totals over the revisions since the last match went live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DownloadLedger {
    added_clip_count: u64,
    downloaded_amount: u64,
}

impl DownloadLedger {
    pub(crate) fn scale_downloads(&mut self, factor: f64) {
        self.downloaded_amount = (self.downloaded_amount as f64 * factor) as u64;
    }
}

struct ClipAmounts {
    is_new: bool,
    current: u64,
    optimal: u64,
    /// Storage for other clips is taken only from the amount above this.
    minimal: u64,
    /// What lets a cell rebuild the clip after the tolerated sharer loss.
    spread: u64,
}

/// Returns the least amount at which a cell can rebuild a clip with `layout` after the tolerated sharer loss, up to
/// [`MAX_REBUILD_COPY_COUNT`].
fn find_rebuild_amount(parameters: &VenueParameters, layout: &Layout) -> u64 {
    let (source_count, phone_count) = (f64::from(layout.source_piece_count), parameters.phones_per_cell.max(1));
    let get_piece_count = |copy_count: u32| source_count * (f64::from(copy_count) / f64::from(phone_count)).min(1.0);
    let is_sufficient = |&copy_count: &u32| {
        let refusal_share = 1.0 - get_surviving_share(parameters);
        estimate_available_pieces(layout, get_piece_count(copy_count), phone_count, refusal_share)
            >= SURVIVING_COPY_COUNT * source_count
    };
    let copy_count = (1..MAX_REBUILD_COPY_COUNT).find(is_sufficient).unwrap_or(MAX_REBUILD_COPY_COUNT);
    (get_piece_count(copy_count) * f64::from(MILLIPIECES_PER_PIECE)) as u64
}

pub(crate) struct Revision<'a> {
    parameters: &'a VenueParameters,
    /// The optimum, with the previous layouts and ledger.
    allocation: Allocation,
    /// Parallel to `allocation.clips`.
    amounts: Vec<ClipAmounts>,
    previous_ranks: FxHashMap<ContentId, usize>,
}

impl<'a> Revision<'a> {
    pub(crate) fn new(parameters: &'a VenueParameters, optimum: Allocation, previous: &Allocation) -> Self {
        let previous_ranks: FxHashMap<_, usize> =
            previous.clips.iter().map(|clip| clip.layout.content).zip(0..).collect();
        let mut allocation = Allocation { ledger: previous.ledger, ..optimum };
        let spread_fraction = count_spread_copies(parameters) / f64::from(parameters.phones_per_cell.max(1));
        let mut amounts = Vec::new();
        for clip in &mut allocation.clips {
            let previous_clip = previous_ranks.get(&clip.layout.content).map(|&rank| &previous.clips[rank]);
            clip.layout = previous_clip.map_or(clip.layout, |previous_clip| previous_clip.layout);
            let optimal = u64::from(clip.millipiece_count);
            let spread = spread_fraction * f64::from(clip.layout.source_piece_count * MILLIPIECES_PER_PIECE);
            amounts.push(ClipAmounts {
                is_new: previous_clip.is_none(),
                current: previous_clip.map_or(0, |previous_clip| previous_clip.millipiece_count.into()),
                optimal,
                minimal: optimal,
                spread: spread as u64,
            });
        }
        Self { parameters, allocation, amounts, previous_ranks }
    }

    /// Downloads of up to `exempt_bytes` do not count against the limit.
    pub(crate) fn revise_between_matches(mut self, exempt_bytes: u64) -> Allocation {
        self.allocation.ledger.added_clip_count += self.sum_amounts(|clip| clip.is_new.into());
        let ledger = self.allocation.ledger;
        let replaced_share = ledger.added_clip_count as f64 / self.amounts.len().max(1) as f64;
        let piece_bytes = self.allocation.piece_bytes + PIECE_OVERHEAD_BYTES;
        let quota = (self.parameters.typical_quota_bytes / piece_bytes) as f64 * f64::from(MILLIPIECES_PER_PIECE);
        let total_limit = quota * DOWNLOAD_SHARE_PER_REPLACED_SHARE * replaced_share.max(BASE_REPLACED_SHARE);
        let total_limit = if replaced_share < UNLIMITED_REPLACED_SHARE { total_limit as u64 } else { u64::MAX };

        // A replacement can arrive as many revisions, so part of the limit is reserved for the clips still to come.
        let reserve_for = |get_amount: fn(&ClipAmounts) -> u64| {
            (self.sum_amounts(get_amount) as f64 * (BASE_REPLACED_SHARE - replaced_share)) as u64
        };
        let (spread_reserve, optimal_reserve) =
            (reserve_for(|clip| clip.spread * 5 / 4), reserve_for(|clip| clip.optimal));
        let exempt_amount = exempt_bytes / piece_bytes * u64::from(MILLIPIECES_PER_PIECE);
        let initial_limit = total_limit.saturating_sub(ledger.downloaded_amount).saturating_add(exempt_amount);
        let mut limit = initial_limit;
        limit -= self.raise_amounts(limit, |clip| clip.spread.min(clip.optimal) * u64::from(clip.is_new));
        limit -= self.raise_amounts(limit.saturating_sub(spread_reserve), |clip| clip.optimal * u64::from(clip.is_new));
        limit -= self.raise_amounts(limit.saturating_sub(optimal_reserve), |clip| clip.optimal);
        let added_amount = (initial_limit - limit).saturating_sub(exempt_amount);
        let is_limited = self.amounts.iter().any(|clip| clip.current < clip.optimal);
        let mut allocation = self.build_allocation();
        // Both are nonzero if `is_limited`, so that `can_continue_revision` holds exactly once the ledger is reset.
        allocation.ledger.downloaded_amount =
            ledger.downloaded_amount.saturating_add(added_amount).max(is_limited.into());
        allocation.unallocated_millionths = allocation.unallocated_millionths.max(is_limited.into());
        allocation
    }

    pub(crate) fn revise_during_match(
        mut self,
        requested: &BTreeSet<ContentId>,
        originals: &BTreeSet<ContentId>,
    ) -> Allocation {
        match self.parameters.scheme {
            Scheme::Origin => self.add_downloaded_clips(),
            _ => self.add_broadcast_clips(),
        }
        self.protect_requested_clips(requested, originals);
        // A phone with a large quota completes clips in their order, so a new order would start downloads.
        let previous_ranks = std::mem::take(&mut self.previous_ranks);
        let mut allocation = self.build_allocation();
        allocation.clips.sort_by_key(|clip| previous_ranks.get(&clip.layout.content).unwrap_or(&usize::MAX));
        allocation
    }

    fn add_broadcast_clips(&mut self) {
        for (clip, amounts) in
            self.allocation.clips.iter_mut().zip(&mut self.amounts).filter(|(_, amounts)| amounts.is_new)
        {
            let layout = &mut clip.layout;
            let is_whole = amounts.optimal >= u64::from(layout.source_piece_count * MILLIPIECES_PER_PIECE);
            if !is_whole && layout.family != SubsetFamily::Random {
                layout.placed_piece_count = count_placed_pieces(layout.source_piece_count, MAX_TOP_UP_EXPANSION);
            }
            amounts.optimal = amounts.optimal.max(find_rebuild_amount(self.parameters, layout));
            (amounts.current, amounts.minimal) = (amounts.optimal, amounts.optimal);
        }
        for (clip, amounts) in self.allocation.clips.iter().zip(&mut self.amounts) {
            if !amounts.is_new && !clip.is_whole() {
                amounts.minimal = (amounts.optimal * MIN_TOP_UP_PERCENT / 100).max(amounts.spread).min(amounts.optimal);
            }
        }
    }

    /// Raises the minimum of each clip in `requested` to its current amount. If the remaining surplus is too small, lowers
    /// the minimum of other `originals`, lowest priority first. Changes nothing if that cannot free enough either.
    fn protect_requested_clips(&mut self, requested: &BTreeSet<ContentId>, originals: &BTreeSet<ContentId>) {
        let clips = || self.allocation.clips.iter().zip(&self.amounts);
        let excess = self.sum_amounts(|clip| clip.current).saturating_sub(self.sum_amounts(|clip| clip.optimal));
        let removed_amount = excess.min(self.sum_amounts(|clip| clip.current.saturating_sub(clip.minimal)));
        let mut minimums = Vec::from_iter(clips().map(|(clip, amounts)| {
            if requested.contains(&clip.layout.content) {
                amounts.current
            } else {
                amounts.minimal.min(amounts.current)
            }
        }));
        let surplus = self.sum_amounts(|clip| clip.current) - minimums.iter().sum::<u64>();
        let mut missing_amount = removed_amount.saturating_sub(surplus);
        // Coded and whole clips come first, because each spread clip frees little.
        for is_spread_included in [false, true] {
            for ((clip, amounts), minimum) in clips().zip(&mut minimums).rev() {
                let content = clip.layout.content;
                let is_spread = (*minimum as f64) < MIN_CODED_COPY_FACTOR * amounts.spread as f64;
                let is_shrinkable = !amounts.is_new && originals.contains(&content) && !requested.contains(&content);
                if missing_amount > 0 && is_shrinkable && (is_spread_included || !is_spread) {
                    let floor = amounts.spread.max(find_rebuild_amount(self.parameters, &clip.layout));
                    let freed_amount = missing_amount.min(minimum.saturating_sub(floor));
                    *minimum -= freed_amount;
                    missing_amount -= freed_amount;
                }
            }
        }
        if missing_amount == 0 {
            self.amounts.iter_mut().zip(minimums).for_each(|(amounts, minimum)| amounts.minimal = minimum);
        }
    }

    fn add_downloaded_clips(&mut self) {
        let parameters = self.parameters;
        let phone_count = (f64::from(parameters.cell_count) * f64::from(parameters.phones_per_cell)).max(1.0);
        let limit_bytes = to_bytes_per_second(parameters.origin_mbit_s) * TOP_UP_DURATION_S / phone_count;
        let piece_bytes = (self.allocation.piece_bytes + PIECE_OVERHEAD_BYTES) as f64;
        let mut limit = (limit_bytes / piece_bytes * f64::from(MILLIPIECES_PER_PIECE)) as u64;
        limit -= self.raise_amounts(limit, |clip| clip.spread.min(clip.optimal) * u64::from(clip.is_new));
        self.raise_amounts(limit, |clip| clip.optimal * u64::from(clip.is_new));
    }

    fn sum_amounts(&self, get_amount: impl Fn(&ClipAmounts) -> u64) -> u64 {
        self.amounts.iter().map(get_amount).sum()
    }

    /// Closes an equal share of every clip's gap below its target. Returns the total added, at most `limit`.
    fn raise_amounts(&mut self, limit: u64, get_target: fn(&ClipAmounts) -> u64) -> u64 {
        let total_gap = self.sum_amounts(|clip| get_target(clip).saturating_sub(clip.current));
        let mut total_added = 0;
        for clip in &mut self.amounts {
            let gap = u128::from(get_target(clip).saturating_sub(clip.current));
            let added = (gap * u128::from(limit.min(total_gap)) / u128::from(total_gap.max(1))) as u64;
            clip.current += added;
            total_added += added;
        }
        total_added
    }

    /// Frees the storage for what was added, from the clips that exceed their minimum the most.
    fn build_allocation(mut self) -> Allocation {
        let (total, capacity) = (self.sum_amounts(|clip| clip.current), self.sum_amounts(|clip| clip.optimal));
        let mut excess = total.saturating_sub(capacity);
        let mut by_surplus: Vec<_> = self.amounts.iter_mut().collect();
        by_surplus.sort_by_key(|clip| Reverse(clip.current.saturating_sub(clip.minimal)));
        for clip in by_surplus {
            let removed = excess.min(clip.current.saturating_sub(clip.minimal));
            clip.current -= removed;
            excess -= removed;
        }
        self.allocation.unallocated_millionths =
            (capacity.saturating_sub(total) as f64 / capacity.max(1) as f64 * 1e6) as u32;

        for (clip, amounts) in self.allocation.clips.iter_mut().zip(&self.amounts) {
            clip.millipiece_count = amounts.current as u32;
            // The optimal layout of a new clip can have too little redundancy for the amount that it has received.
            if amounts.is_new && amounts.current < amounts.optimal && clip.layout.family != SubsetFamily::Random {
                let is_coded = amounts.current as f64 >= MIN_CODED_COPY_FACTOR * amounts.spread as f64;
                let expansion = if is_coded { CODE_EXPANSION } else { count_spread_copies(self.parameters) };
                clip.layout.placed_piece_count = count_placed_pieces(clip.layout.source_piece_count, expansion);
            }
        }
        self.allocation
    }
}
