//! The XOR search: the pool of all sets of requests that one transmission can serve.
//!
//! Caches hardly change during a request, so its groups are enumerated once, when it arrives. A set can be a group
//! only if its subsets are, which prunes the enumeration. Rounds then draw on the pool, and remove exhausted groups.

use arrayvec::ArrayVec;
use xorcast_proto::MAX_SEGMENTS;

use crate::bits;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::matcher::Matcher;
use crate::request::{RequestSlot, Stage};

pub const MAX_GROUP_SIZE: usize = 6;
/// A round's time grows with the pool, and plays keep several times as many requests open as downloads do. Above this
/// many groups, the search therefore tests fewer sets, by the square of the excess (journal/streaming.md).
const FULL_SEARCH_GROUP_COUNT: f64 = 30_000.0;

/// A [`Member`] has one bit set for each half of the segments, so that the tables of their values stay small.
const HALF_LENGTH: usize = MAX_SEGMENTS / 2;
const HALF_SET_COUNT: usize = 1 << HALF_LENGTH;
/// A request's entries in a table of values: the sets of its first segments, then those of its last ones.
pub const SEGMENT_SET_COUNT: usize = 2 * HALF_SET_COUNT;
/// Requests in higher slots are served without XORs.
const MAX_MEMBER_SLOT: RequestSlot = u16::MAX as usize / SEGMENT_SET_COUNT - 1;

/// A request, and its segments that the group may still have pieces of, as two indexes into a table of values.
/// The default stands for no member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Member([u16; 2]);

impl Member {
    /// Returns `request` with its incomplete segments.
    fn new(cell: &Cell, request: RequestSlot) -> Self {
        let segments = cell.requests[request].segments.iter().enumerate();
        let first_index = Self::get_first_index(request);
        let mut member = Self([1, 2].map(|half| (first_index + half * HALF_SET_COUNT - 1) as u16));
        member.retain_segments(segments.map(|(index, segment)| u8::from(segment.reported_deficit > 0) << index).sum());
        member
    }

    #[inline]
    pub fn get_request(self) -> RequestSlot {
        self.get_row() - 1
    }

    /// Returns the request's slot plus 1, or 0 for no member.
    #[inline]
    fn get_row(self) -> usize {
        usize::from(self.0[0]) / SEGMENT_SET_COUNT
    }

    #[inline]
    pub fn get_segments(self) -> u8 {
        let [first, last] = self.0.map(|index| (usize::from(index) % HALF_SET_COUNT) as u8);
        first | last << HALF_LENGTH
    }

    #[inline]
    fn retain_segments(&mut self, segments: u8) {
        self.0[0] &= u16::from(segments) | !(HALF_SET_COUNT as u16 - 1);
        self.0[1] &= u16::from(segments >> HALF_LENGTH) | !(HALF_SET_COUNT as u16 - 1);
    }

    pub fn has_segment(self, segment: usize) -> bool {
        self.get_segments() >> segment & 1 == 1
    }

    /// Returns the first of the [`SEGMENT_SET_COUNT`] entries of `request` in a table of values.
    pub fn get_first_index(request: RequestSlot) -> usize {
        (request + 1) * SEGMENT_SET_COUNT
    }

    /// Sets each entry of `request` in `table` to the highest of the `segment_values` in its set.
    /// The entries of the empty sets stay.
    pub fn write_values(table: &mut [f32], request: RequestSlot, segment_values: &[f32]) {
        let halves = table[Self::get_first_index(request)..][..SEGMENT_SET_COUNT].chunks_mut(HALF_SET_COUNT);
        for (entries, values) in halves.zip(segment_values.chunks(HALF_LENGTH)) {
            for (bit, value) in values.iter().enumerate() {
                let (without, with) = entries.split_at_mut(1 << bit);
                with.iter_mut().zip(without).for_each(|(target, other)| *target = value.max(*other));
            }
        }
    }

    /// Pairs each entry of `request` in `table` with 1 if its set has one of `target_segments`.
    pub fn mark_targets(table: &mut [[f32; 2]], request: RequestSlot, target_segments: u8) {
        for (index, entry) in table[Self::get_first_index(request)..][..SEGMENT_SET_COUNT].iter_mut().enumerate() {
            let segments = (index % HALF_SET_COUNT) << (index / HALF_SET_COUNT * HALF_LENGTH);
            entry[1] = f32::from(target_segments & segments as u8 != 0);
        }
    }
}

/// Unlike [`f32::max`], it is one instruction. No value is NaN.
#[inline]
fn select_higher(left: f32, right: f32) -> f32 {
    if left > right { left } else { right }
}

/// Two or more requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Group([Member; MAX_GROUP_SIZE]);

impl Group {
    pub fn members(&self) -> impl Iterator<Item = Member> + Clone {
        self.0.into_iter().take_while(|member| member.get_row() != 0)
    }

    pub fn requests(&self) -> impl Iterator<Item = RequestSlot> + Clone {
        self.members().map(Member::get_request)
    }

    /// Sums `member_values` over the members, without a branch. Its first element must be 0.
    #[inline]
    pub fn sum_weights(&self, member_values: &[f32]) -> f32 {
        let values = self.0.iter().map(|member| member.0.map(|index| member_values[usize::from(index)]));
        values.map(|[first, last]| select_higher(first, last)).sum()
    }

    /// Like [`Self::sum_weights`], for two values at once.
    #[inline]
    pub fn sum_pairs(&self, member_values: &[[f32; 2]]) -> [f32; 2] {
        let mut sums = [0.0; 2];
        for &Member([first, last]) in &self.0 {
            let (first, last) = (member_values[usize::from(first)], member_values[usize::from(last)]);
            sums = [sums[0] + select_higher(first[0], last[0]), sums[1] + select_higher(first[1], last[1])];
        }
        sums
    }

    /// Keeps only `segments` for the members that request `clip`.
    pub fn retain_segments(&mut self, cell: &Cell, clip: ClipSlot, segments: u8) {
        for member in
            self.0.iter_mut().filter(|member| member.get_row() != 0 && cell.requests[member.get_request()].clip == clip)
        {
            member.retain_segments(segments);
        }
    }

    fn compute_signature(&self) -> Signature {
        self.requests().map(get_signature).fold(0, |union, signature| union | signature)
    }

    fn with_member(mut self, member: Member) -> Self {
        self.0[self.members().count()] = member;
        self
    }

    fn is_exhausted(&self) -> bool {
        self.0.iter().fold(false, |is_any, member| is_any | (member.get_row() != 0) & (member.get_segments() == 0))
    }
}

/// For each clip of a group, a bit set of its segments.
pub type TermSegments = ArrayVec<(ClipSlot, u8), MAX_GROUP_SIZE>;

/// A Bloom filter of requests. A scan for a few requests skips most groups by theirs.
pub type Signature = u64;

pub fn get_signature(request: RequestSlot) -> Signature {
    1 << (request % Signature::BITS as usize)
}

/// The sharers that may have been able to send for a group when it was enumerated. It is empty if they do not fit.
pub type SenderList = ArrayVec<u16, 14>;

#[derive(Debug, Default)]
pub struct GroupPool {
    groups: Vec<Group>,
    /// Parallels `groups`, which a ranking reads alone.
    sender_lists: Vec<SenderList>,
    /// Parallels `groups`.
    signatures: Vec<Signature>,
    /// The fewest sharers that the cell has had when one of `sender_lists` was made.
    min_sharer_count: usize,
    exhausted_indexes: Vec<usize>,
    /// The share of XORs among the recent transmissions.
    pub coded_share: f64,
}

impl GroupPool {
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Passes the index of each group that has a request of `signature` to `visit`, and those of some other groups.
    #[inline]
    pub fn visit_matching_groups(&self, signature: Signature, visit: impl FnMut(usize)) {
        let mut matching = Vec::new();
        bits::assign_intersecting_words(&mut matching, &self.signatures, signature);
        bits::iterate(&matching).for_each(visit);
    }

    fn push_group(&mut self, group: Group, senders: SenderList) {
        self.groups.push(group);
        self.signatures.push(group.compute_signature());
        self.sender_lists.push(senders);
    }

    pub fn get_senders(&self, index: usize) -> &SenderList {
        &self.sender_lists[index]
    }

    /// Forgets the listed senders if the sharers have grown by a quarter, as they do after a takeover.
    pub fn expire_sender_lists(&mut self, cell: &Cell) {
        let sharer_count = cell.phones.count_sharers();
        if sharer_count > self.min_sharer_count + self.min_sharer_count / 4 {
            self.sender_lists.iter_mut().for_each(SenderList::clear);
            self.min_sharer_count = sharer_count;
        }
    }

    /// Adds the groups of `slot` with the requests searched before it, small groups first.
    /// Tests at most about `test_limit` sets, and returns how many it tested.
    pub fn add_request(&mut self, cell: &Cell, matcher: &mut Matcher, slot: RequestSlot, test_limit: usize) -> usize {
        self.remove_complete_segments(cell);
        let tested_share = (FULL_SEARCH_GROUP_COUNT / self.groups.len() as f64).min(1.0).powi(2);
        let test_limit = (test_limit as f64 * tested_share).ceil() as usize;
        self.min_sharer_count = self.min_sharer_count.min(cell.phones.count_sharers());
        let is_partner = |&other: &RequestSlot| {
            let request = &cell.requests[other];
            other.max(slot) <= MAX_MEMBER_SLOT
                && request.stage == Stage::Searched
                && cell.is_on_bus(request)
                && request.sum_remaining() > 0.0
        };
        let partners = cell.queue.iter().rev().copied().filter(is_partner);
        let mut extensions: Vec<_> = partners.map(|partner| Member::new(cell, partner)).collect();
        // Receivers count a frame of several contents as coded, which is true only if it combines different clips.
        let get_family = |slot: RequestSlot| cell.clips[cell.requests[slot].clip].family;
        // Each entry is a set and the requests that may extend it, as a range of `extensions`.
        let mut frontier = std::collections::VecDeque::from([(
            Group::default().with_member(Member::new(cell, slot)),
            0..extensions.len(),
        )]);
        let (mut test_count, mut candidates) = (0, Vec::new());
        let max_size = cell.tuning.max_group_size.min(MAX_GROUP_SIZE);
        while let Some((mut base, range)) = frontier.pop_front().filter(|_| test_count < test_limit) {
            test_count += range.len();
            let start = extensions.len();
            if !matcher.load_group(cell, &mut base) {
                continue;
            }
            candidates
                .extend(extensions[range].iter().filter(|member| matcher.can_extend_group(cell, member.get_request())));
            for member in candidates.drain(..) {
                let mut group = base.with_member(member);
                if matcher.load_group(cell, &mut group) && matcher.load_senders(cell, cell.phones.get_sharers()) {
                    extensions.push(group.members().last().expect("a member has just been added"));
                    if group.requests().any(|member| get_family(member) != get_family(slot)) {
                        self.push_group(group, matcher.list_senders());
                    }
                }
            }
            let end = extensions.len();
            if base.members().count() + 1 < max_size {
                frontier.extend((start + 1..end).map(|index| (base.with_member(extensions[index]), start..index)));
            }
        }
        test_count
    }

    /// Removes the groups that have only complete segments of some member, which shortens each ranking.
    fn remove_complete_segments(&mut self, cell: &Cell) {
        let mut masks = vec![u8::MAX; cell.requests.capacity().min(MAX_MEMBER_SLOT + 1) + 1];
        for &slot in cell.queue.iter().filter(|&&slot| slot <= MAX_MEMBER_SLOT) {
            masks[slot + 1] = Member::new(cell, slot).get_segments();
        }
        for (index, group) in self.groups.iter_mut().enumerate() {
            group.0.iter_mut().for_each(|member| member.retain_segments(masks[member.get_row()]));
            self.exhausted_indexes.extend(group.is_exhausted().then_some(index));
        }
        self.remove_exhausted();
    }

    pub fn remove_request(&mut self, slot: RequestSlot) {
        let mut indexes = Vec::new();
        self.visit_matching_groups(get_signature(slot), |index| indexes.push(index));
        indexes.retain(|&index| self.groups[index].requests().any(|request| request == slot));
        self.exhausted_indexes.append(&mut indexes);
        self.remove_exhausted();
    }

    /// Replaces the group at `index` with `group`, which has no further segments.
    /// Indexes stay valid until [`Self::remove_exhausted`].
    pub fn update_group(&mut self, index: usize, group: Group) {
        if group.is_exhausted() && !self.groups[index].is_exhausted() {
            self.exhausted_indexes.push(index);
        }
        self.groups[index] = group;
    }

    /// Removes the combinations of the segments in `terms` from the group at `index`. Its other combinations remain, and
    /// need one group for each clip with a further segment.
    pub fn exclude_segments(&mut self, cell: &Cell, index: usize, terms: &TermSegments) {
        let (mut rest, mut remainders) = (self.groups[index], ArrayVec::<_, MAX_GROUP_SIZE>::new());
        for &(clip, segments) in terms {
            let mut remainder = rest;
            remainder.retain_segments(cell, clip, !segments);
            rest.retain_segments(cell, clip, segments);
            remainders.push(remainder);
        }
        remainders.sort_by_key(Group::is_exhausted);
        self.update_group(index, remainders[0]);
        for &remainder in remainders[1..].iter().filter(|remainder| !remainder.is_exhausted()) {
            self.push_group(remainder, self.sender_lists[index].clone());
        }
    }

    pub fn remove_exhausted(&mut self) {
        self.exhausted_indexes.sort_unstable();
        for index in self.exhausted_indexes.drain(..).rev() {
            self.groups.swap_remove(index);
            self.signatures.swap_remove(index);
            self.sender_lists.swap_remove(index);
        }
    }
}
