//! The difference between an assignment and the cache: what to evict, and what to download in which order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use xorcast_placement::list_pieces;
use xorcast_proto::{Assignment, AssignmentEntry, ContentId, FillGrant, PieceIndex, Role, Signed};

use super::PlacementConfig;
use super::inventory::Inventory;
use super::space::FreeSpace;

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
    /// The quota for which this plan was made.
    pub quota_bytes: u64,
    /// The assigned length of each stored prefix that exceeds it, lowest priority first.
    surplus: Vec<(ContentId, u32)>,
    /// The highest revision that a replica has announced since this plan was made.
    pub announced_revision: u64,
    /// The phone must download pieces of versions for which the assignment has only a length.
    pub lacks_entries: bool,
    /// The phone lacks assigned pieces that it downloads only outside a match.
    pub omits_pieces: bool,
}

impl FillPlan {
    /// Plans the downloads of `assignment`, those of clips below their rebuild minimum first.
    ///
    /// During a live match, a clip from before the match that has its minimum gets only space that is free.
    pub fn new(config: &PlacementConfig, assignment: Assignment, inventory: &mut Inventory) -> Self {
        let Assignment { role, mut entries, kept_lengths, fill_grant, first_live_content, .. } = assignment;
        // The phone enforces its quota itself, because an assignment can predate a change of the quota.
        let mut space = FreeSpace::new(config, kept_lengths.iter().map(|kept| kept.piece_count));
        for entry in &mut entries {
            entry.piece_count = space.take_range(0..entry.piece_count.min(entry.layout.placed_piece_count)).end;
        }
        let mut lengths: BTreeMap<_, _> = kept_lengths.iter().map(|kept| (kept.content, kept.piece_count)).collect();
        lengths.extend(entries.iter().map(|entry| (entry.layout.content, entry.piece_count)));
        let (fill_grant, surplus) = (fill_grant.map(Box::new), list_surplus(&lengths, inventory));
        let quota_bytes = config.quota_bytes;
        let mut plan = Self { role, fill_grant, first_live_content, quota_bytes, surplus, ..Self::default() };
        let is_stopped = plan.is_live() && config.fill_fraction < 1.0;
        plan.lacks_entries = !is_stopped
            && kept_lengths.iter().any(|kept| inventory.get_prefix_length(kept.content) < kept.min_piece_count);

        lengths.retain(|&content, _| !plan.is_live_content(content));
        let limited_count: u64 = lengths.values().copied().map(u64::from).sum();
        let mut fraction_budget =
            if is_stopped { 0 } else { (limited_count as f64 * config.fill_fraction).round() as u64 };
        let (mut first_ranges, mut other_ranges) = (Vec::new(), Vec::new());
        for entry in entries {
            let start = inventory.get_prefix_length(entry.layout.content);
            plan.plan_repairs(entry, start, inventory);
            let is_live_content = plan.is_live_content(entry.layout.content);
            let end = if is_live_content {
                entry.piece_count
            } else {
                take_from_budget(&mut fraction_budget, entry.piece_count)
            };
            let is_first = is_live_content || start < entry.min_piece_count;
            let ranges = if is_first { &mut first_ranges } else { &mut other_ranges };
            ranges.extend((start < end).then_some(DownloadRange { entry, list_range: start..end }));
        }
        if plan.is_live() {
            // Under the origin's cap, a new highlight matters more than the rest of an unfinished fill.
            first_ranges.sort_by_key(|range| Reverse(range.entry.layout.content));
            let mut space = inventory.measure_free_space(config);
            first_ranges.iter().for_each(|range| space.add_range(range.list_range.clone()));
            other_ranges.iter_mut().for_each(|range| range.list_range = space.take_range(range.list_range.clone()));
            other_ranges.retain(|range| !range.list_range.is_empty());
            let ends: BTreeMap<_, _> = (first_ranges.iter().chain(&other_ranges))
                .map(|range| (range.entry.layout.content, range.list_range.end))
                .collect();
            let get_end = |content| ends.get(&content).copied().unwrap_or(inventory.get_prefix_length(content));
            plan.omits_pieces = lengths.iter().any(|(&content, &length)| get_end(content) < length);
        }
        let ranges = first_ranges.into_iter().chain(other_ranges);
        plan.queue.extend(ranges.map(|range| QueuedRange { range, repaired_piece: None }));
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

    /// Returns the lengths to which prefixes must shrink, lowest priority first, so that the cache fits the quota.
    /// With `includes_queue`, all planned downloads must fit too.
    pub fn select_evictions(
        &self,
        config: &PlacementConfig,
        inventory: &Inventory,
        includes_queue: bool,
    ) -> Vec<(ContentId, u32)> {
        if self.surplus.is_empty() {
            return Vec::new();
        }
        let mut space = inventory.measure_free_space(config);
        let appended = self.queue.iter().filter(|queued| includes_queue && queued.repaired_piece.is_none());
        appended.for_each(|queued| space.add_range(queued.range.list_range.clone()));
        let select_length = |&(content, assigned_length): &(ContentId, u32)| {
            let surplus = assigned_length..inventory.get_prefix_length(content);
            let mut released = space.release_range(surplus);
            // Without an entry, the phone could not tell which of its retracted pieces are in a shorter prefix.
            if assigned_length == 0 && !released.is_empty() {
                space.remove_range(0..std::mem::take(&mut released.start));
            }
            (!released.is_empty()).then_some((content, released.start))
        };
        self.surplus.iter().filter_map(select_length).collect()
    }

    /// Returns whether the prefixes can shrink to `lengths` without losing an assigned piece.
    pub fn permits_evictions(&self, lengths: &[(ContentId, u32)]) -> bool {
        let assigned_lengths: BTreeMap<_, _> = self.surplus.iter().copied().collect();
        lengths.iter().all(|(content, length)| assigned_lengths.get(content).is_some_and(|assigned| assigned <= length))
    }

    /// Forgets the surplus that `inventory` no longer has.
    pub fn update_surplus(&mut self, inventory: &Inventory) {
        self.surplus.retain(|&(content, length)| length < inventory.get_prefix_length(content));
        self.surplus.shrink_to_fit();
    }

    /// Cancels the downloads of the versions for which `is_retired` holds. Returns whether there was one.
    pub fn cancel_contents(&mut self, is_retired: impl Fn(ContentId) -> bool) -> bool {
        let range_count = self.queue.len();
        self.queue.retain(|queued| !is_retired(queued.range.entry.layout.content));
        self.queue.len() < range_count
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

    /// Moves the range of `content` to the front of the queue, and returns it as a batch if it fits `space`.
    pub fn build_content_batch(&mut self, content: ContentId, mut space: FreeSpace) -> Option<DownloadBatch> {
        let index = self.list_contents().position(|other| other == content)?;
        let list_range = &self.queue[index].range.list_range;
        if space.take_range(list_range.clone()) != *list_range {
            return None;
        }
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
        for (index, piece) in (0..entry.piece_count).zip(pieces) {
            if inventory.get_retracted(content).binary_search(&piece).is_ok() {
                let range = DownloadRange { entry, list_range: index..index + 1 };
                self.queue.push_back(QueuedRange { range, repaired_piece: Some(piece) });
            }
        }
    }

    pub fn count_missing_pieces(&self) -> u64 {
        self.queue.iter().map(|queued| queued.range.list_range.len() as u64).sum()
    }

    /// Returns the front of the queue as far as it fits `space`. It stays queued until [`Self::record_stored`].
    pub fn build_batch(&self, mut space: FreeSpace) -> Option<DownloadBatch> {
        let (mut budget, mut has_space) = (u64::from(MAX_BATCH_PIECES), true);
        let shorten_range = |queued: &QueuedRange| {
            let Range { start, end } = queued.range.list_range;
            let limited_range = start..start + take_from_budget(&mut budget, u32::from(has_space) * (end - start));
            let list_range = match queued.repaired_piece {
                Some(_) => limited_range,
                None => space.take_range(limited_range),
            };
            has_space = list_range.end == end;
            (!list_range.is_empty()).then_some(DownloadRange { entry: queued.range.entry, list_range })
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

/// A piece has the lower priority, the more its position exceeds the assigned length in proportion.
fn list_surplus(lengths: &BTreeMap<ContentId, u32>, inventory: &Inventory) -> Vec<(ContentId, u32)> {
    let assigned = inventory.list_contents().into_iter().map(|content| (content, *lengths.get(&content).unwrap_or(&0)));
    let mut surplus: Vec<_> =
        assigned.filter(|&(content, length)| length < inventory.get_prefix_length(content)).collect();
    surplus.sort_by_cached_key(|&(content, length)| {
        (u64::from(length) << 32) / u64::from(inventory.get_prefix_length(content))
    });
    surplus
}

/// Subtracts up to `count` from `budget`, and returns the subtracted amount.
fn take_from_budget(budget: &mut u64, count: u32) -> u32 {
    let taken_count = u64::from(count).min(*budget);
    *budget -= taken_count;
    taken_count as u32
}
