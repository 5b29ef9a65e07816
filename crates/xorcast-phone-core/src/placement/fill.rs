//! The difference between an assignment and the cache: what to evict, and what to download in which order.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use xorcast_placement::{
    CACHE_OVERHEAD_BYTES, ENTRY_OVERHEAD_BYTES, PIECE_OVERHEAD_BYTES, exceeds_rounding, is_live_fill_finished,
    list_pieces,
};
use xorcast_proto::{Assignment, AssignmentEntry, ContentId, FillGrant, PieceIndex, Role, Signed};

use super::PlacementConfig;
use super::inventory::Inventory;

/// Limit on the pieces of one batch. A batch costs one disk sync and one Raft entry; a typical fill has three.
const MAX_BATCH_PIECES: u32 = 8192;

/// Consecutive pieces of the role's list for one clip version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DownloadRange {
    pub entry: AssignmentEntry,
    /// Starts at the end of the stored prefix, or replaces damaged pieces inside it.
    pub list_range: Range<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DownloadBatch {
    pub role: Role,
    pub ranges: Vec<DownloadRange>,
    pub fill_grant: Option<Box<Signed<FillGrant>>>,
}

impl DownloadBatch {
    pub fn count_pieces(&self) -> u32 {
        self.ranges.iter().map(|range| range.list_range.len() as u32).sum()
    }
}

/// Returns how many pieces of `entry_count` clip versions fit into `quota_bytes`, with their hashes and the index.
fn count_capacity_pieces(quota_bytes: u64, piece_bytes: u64, entry_count: usize) -> u64 {
    let index_bytes = CACHE_OVERHEAD_BYTES + ENTRY_OVERHEAD_BYTES * entry_count as u64;
    quota_bytes.saturating_sub(index_bytes) / (piece_bytes + PIECE_OVERHEAD_BYTES)
}

#[derive(Debug)]
struct QueuedRange {
    range: DownloadRange,
    /// The damaged piece that a range of length 1 replaces.
    repaired_piece: Option<PieceIndex>,
}

#[derive(Debug, Default)]
pub(super) struct FillPlan {
    pub role: Role,
    fill_grant: Option<Box<Signed<FillGrant>>>,
    /// [`PlacementConfig::fill_fraction`] limits only the clip versions before this one.
    first_live_content: Option<ContentId>,
    queue: VecDeque<QueuedRange>,
    /// The assigned length of each stored prefix that exceeds it.
    surplus: Vec<(ContentId, u32)>,
    /// The highest revision that a replica has announced since this plan was made.
    pub announced_revision: u64,
    /// The phone must download pieces of versions for which the assignment has only a length.
    pub lacks_entries: bool,
    /// The phone lacks assigned pieces that it downloads only outside a match.
    pub omits_pieces: bool,
}

impl FillPlan {
    /// Removes what `assignment` lacks from `inventory` and appends it to `evictions`, then plans the downloads.
    ///
    /// During a live match, a phone that is within its quota keeps the surplus of current versions until
    /// [`Self::reserve_space`] needs it, because it may never store what the surplus makes room for.
    pub fn new(
        config: &PlacementConfig,
        assignment: Assignment,
        inventory: &mut Inventory,
        evictions: &mut Vec<(ContentId, u32)>,
    ) -> Self {
        let Assignment { role, mut entries, kept_lengths, fill_grant, first_live_content, retired_contents, .. } =
            assignment;
        // The phone enforces its quota itself, because an assignment can predate a change of the quota.
        let mut assigned_count: u64 = kept_lengths.iter().map(|&(_, length)| u64::from(length)).sum();
        let mut entry_count = kept_lengths.len();
        for entry in &mut entries {
            let capacity = count_capacity_pieces(config.quota_bytes, config.piece_bytes, entry_count + 1);
            let list_length = entry.piece_count.min(entry.layout.placed_piece_count);
            entry.piece_count = take_from_budget(&mut capacity.saturating_sub(assigned_count), list_length);
            assigned_count += u64::from(entry.piece_count);
            entry_count += usize::from(entry.piece_count > 0);
        }
        let mut lengths: BTreeMap<_, _> = kept_lengths.iter().copied().collect();
        lengths.extend(entries.iter().map(|entry| (entry.layout.content, entry.piece_count)));
        let (fill_grant, surplus) = (fill_grant.map(Box::new), list_surplus(&lengths, inventory));
        let mut plan = Self { role, fill_grant, first_live_content, surplus, ..Self::default() };
        let is_live = plan.is_live();
        let is_retired = |content| retired_contents.iter().any(|range| range.contains(&content));
        plan.evict_surplus(|content| !is_live || is_retired(content), inventory, evictions);
        plan.reserve_space(config, 0, 0, inventory, evictions);

        lengths.retain(|&content, _| !plan.is_live_content(content));
        let limited_count = lengths.values().copied().map(u64::from).sum();
        let count_stored = |(&content, &length)| u64::from(inventory.get_prefix_length(content).min(length));
        let stored_count = lengths.iter().map(count_stored).sum();
        let is_finished = is_live_fill_finished(stored_count, limited_count);
        let is_stopped = is_live && (is_finished || config.fill_fraction < 1.0);
        plan.omits_pieces = is_stopped && stored_count < limited_count;
        let is_exempt = |stored_length, length| {
            is_stopped && config.fill_fraction >= 1.0 && exceeds_rounding(stored_length, length)
        };
        plan.lacks_entries = (kept_lengths.iter())
            .any(|&(content, length)| !is_stopped || is_exempt(inventory.get_prefix_length(content), length));
        let mut fraction_budget =
            if is_stopped { 0 } else { (limited_count as f64 * config.fill_fraction).round() as u64 };
        for entry in entries {
            let start = inventory.get_prefix_length(entry.layout.content);
            plan.plan_repairs(entry, start, inventory);
            let end = if !plan.is_live_content(entry.layout.content) && !is_exempt(start, entry.piece_count) {
                take_from_budget(&mut fraction_budget, entry.piece_count)
            } else {
                entry.piece_count
            };
            let list_range = start..end;
            if !list_range.is_empty() {
                plan.queue.push_back(QueuedRange { range: DownloadRange { entry, list_range }, repaired_piece: None });
            }
        }
        if is_live {
            // Under the origin's cap, a new highlight matters more than the rest of an unfinished fill.
            plan.queue.make_contiguous().sort_by_key(|queued| std::cmp::Reverse(queued.range.entry.layout.content));
        }
        plan
    }

    pub fn is_live(&self) -> bool {
        self.fill_grant.is_some()
    }

    /// Returns whether the missing pieces leave no room in the fill grant for their signatures.
    pub fn exceeds_grant(&self, piece_bytes: u64) -> bool {
        let missing_bytes = self.count_missing_pieces() * piece_bytes;
        missing_bytes > 0 && self.fill_grant.as_ref().is_some_and(|grant| grant.payload.byte_count <= missing_bytes)
    }

    /// Returns whether the phone lacks only pieces of versions that were published during the live match.
    pub fn has_ended_fill(&self) -> bool {
        !self.lacks_entries && self.list_contents().all(|content| self.is_live_content(content))
    }

    /// Evicts the surplus unless the quota has room for `piece_count` more pieces of `entry_count` clip versions.
    pub fn reserve_space(
        &mut self,
        config: &PlacementConfig,
        piece_count: u32,
        entry_count: usize,
        inventory: &mut Inventory,
        evictions: &mut Vec<(ContentId, u32)>,
    ) {
        let capacity =
            count_capacity_pieces(config.quota_bytes, config.piece_bytes, inventory.count_contents() + entry_count);
        if !self.surplus.is_empty() && inventory.count_stored_pieces() + u64::from(piece_count) > capacity {
            self.evict_surplus(|_| true, inventory, evictions);
        }
    }

    /// Cancels the downloads of `retired_contents`, removes them from `inventory` and appends them to `evictions`.
    /// Returns whether a download was cancelled.
    pub fn remove_contents(
        &mut self,
        retired_contents: &[Range<ContentId>],
        inventory: &mut Inventory,
        evictions: &mut Vec<(ContentId, u32)>,
    ) -> bool {
        let is_retired = |content| retired_contents.iter().any(|range| range.contains(&content));
        self.surplus.retain(|&(content, _)| !is_retired(content));
        let stored_contents = inventory.list_contents().into_iter().filter(|&content| is_retired(content));
        self.surplus.extend(stored_contents.map(|content| (content, 0)));
        self.evict_surplus(is_retired, inventory, evictions);
        let range_count = self.queue.len();
        self.queue.retain(|queued| !is_retired(queued.range.entry.layout.content));
        self.queue.len() < range_count
    }

    fn evict_surplus(
        &mut self,
        is_evicted: impl Fn(ContentId) -> bool,
        inventory: &mut Inventory,
        evictions: &mut Vec<(ContentId, u32)>,
    ) {
        for (content, length) in self.surplus.extract_if(.., |(content, _)| is_evicted(*content)) {
            inventory.set_prefix_length(content, length.min(inventory.get_prefix_length(content)));
            evictions.push((content, length));
        }
        self.surplus.shrink_to_fit();
    }

    /// Returns whether `content` was published during the live match.
    pub fn is_live_content(&self, content: ContentId) -> bool {
        self.first_live_content.is_some_and(|first| content >= first)
    }

    /// Keeps only the ranges of versions that were published during the live match.
    pub fn cancel_limited_ranges(&mut self) {
        let mut queue = std::mem::take(&mut self.queue);
        queue.retain(|queued| self.is_live_content(queued.range.entry.layout.content));
        self.queue = queue;
    }

    /// Lists the clip versions that lack pieces.
    pub fn list_contents(&self) -> impl Iterator<Item = ContentId> {
        self.queue.iter().map(|queued| queued.range.entry.layout.content)
    }

    /// During a live match, a clip version has at most one range.
    pub fn find_range(&self, content: ContentId) -> Option<&DownloadRange> {
        self.list_contents().position(|other| other == content).map(|index| &self.queue[index].range)
    }

    /// Moves the range of `content` to the front of the queue, and returns it as a batch.
    pub fn build_content_batch(&mut self, content: ContentId) -> Option<DownloadBatch> {
        let index = self.list_contents().position(|other| other == content)?;
        self.queue.make_contiguous()[..=index].rotate_right(1);
        let ranges = vec![self.queue[0].range.clone()];
        Some(DownloadBatch { role: self.role, ranges, fill_grant: self.fill_grant.clone() })
    }

    fn plan_repairs(&mut self, entry: AssignmentEntry, prefix_length: u32, inventory: &mut Inventory) {
        let content = entry.layout.content;
        if inventory.get_retracted(content).is_empty() {
            return;
        }
        let mut pieces = Vec::new();
        list_pieces(&entry.layout, self.role, prefix_length, &mut pieces);
        inventory.retain_retracted(content, |piece| pieces.contains(piece));
        // A live match's origin capacity is reserved for delivery and for new clips.
        if self.is_live() {
            return;
        }
        for (index, piece) in (0..).zip(pieces) {
            if inventory.get_retracted(content).binary_search(&piece).is_ok() {
                let range = DownloadRange { entry, list_range: index..index + 1 };
                self.queue.push_back(QueuedRange { range, repaired_piece: Some(piece) });
            }
        }
    }

    pub fn count_missing_pieces(&self) -> u64 {
        self.queue.iter().map(|queued| queued.range.list_range.len() as u64).sum()
    }

    /// Returns the front of the queue, which stays queued until [`Self::record_stored`].
    pub fn build_batch(&self) -> Option<DownloadBatch> {
        let mut budget = u64::from(MAX_BATCH_PIECES);
        let shorten_range = |queued: &QueuedRange| {
            let Range { start, end } = queued.range.list_range;
            let count = take_from_budget(&mut budget, end - start);
            (count > 0).then_some(DownloadRange { entry: queued.range.entry, list_range: start..start + count })
        };
        let ranges: Vec<_> = self.queue.iter().map_while(shorten_range).collect();
        (!ranges.is_empty()).then(|| DownloadBatch { role: self.role, ranges, fill_grant: self.fill_grant.clone() })
    }

    /// Moves the first `piece_count` queued pieces to `inventory`.
    pub fn record_stored(&mut self, piece_count: u32, inventory: &mut Inventory) {
        let mut remaining_count = u64::from(piece_count);
        while remaining_count > 0
            && let Some(QueuedRange { range: DownloadRange { entry, list_range }, repaired_piece }) =
                self.queue.front_mut()
        {
            list_range.start += take_from_budget(&mut remaining_count, list_range.end - list_range.start);
            match *repaired_piece {
                Some(repaired) => inventory.retain_retracted(entry.layout.content, |&piece| piece != repaired),
                None => inventory.set_prefix_length(entry.layout.content, list_range.start),
            }
            if list_range.start == list_range.end {
                self.queue.pop_front();
            }
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
    }
}

fn list_surplus(lengths: &BTreeMap<ContentId, u32>, inventory: &Inventory) -> Vec<(ContentId, u32)> {
    let assigned = inventory.list_contents().into_iter().map(|content| (content, *lengths.get(&content).unwrap_or(&0)));
    assigned.filter(|&(content, length)| length < inventory.get_prefix_length(content)).collect()
}

/// Subtracts up to `count` from `budget`, and returns the subtracted amount.
fn take_from_budget(budget: &mut u64, count: u32) -> u32 {
    let taken_count = u64::from(count).min(*budget);
    *budget -= taken_count;
    taken_count as u32
}
