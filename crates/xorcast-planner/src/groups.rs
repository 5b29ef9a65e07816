//! The XOR search: the pool of all sets of requests that one transmission can serve.
//!
//! Caches hardly change during a request, so its groups are enumerated once, when it arrives. A set can be a group
//! only if its subsets are, which prunes the enumeration. Rounds then draw on the pool, and remove exhausted groups.

use crate::cell::Cell;
use crate::matcher::Matcher;
use crate::request::{RequestSlot, Stage};

pub const MAX_GROUP_SIZE: usize = 6;
/// Candidates per term when only the existence of a transmission matters.
const PROBE_CANDIDATE_LIMIT: usize = 24;

/// Two or more requests. Elements hold the request slot plus 1, and 0 where unused, so that sums need no branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Group([u16; MAX_GROUP_SIZE]);

impl Group {
    pub fn members(&self) -> impl Iterator<Item = RequestSlot> {
        self.0.iter().map_while(|&element| usize::from(element).checked_sub(1))
    }

    /// Sums `weights` over the members. `weights[0]` must be 0, and request slot `i` has `weights[i + 1]`.
    #[inline]
    pub fn sum_weights(&self, weights: &[f32]) -> f32 {
        self.0.iter().map(|&element| weights[usize::from(element)]).sum()
    }

    fn with_member(mut self, slot: RequestSlot) -> Self {
        self.0[self.members().count()] = slot as u16 + 1;
        self
    }
}

#[derive(Debug, Default)]
pub struct GroupPool {
    groups: Vec<Group>,
    has_exhausted_groups: bool,
}

impl GroupPool {
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Adds the groups of `slot` with the requests searched before it, small groups first.
    /// Tests at most about `test_limit` sets, and returns how many it tested.
    pub fn add_request(&mut self, cell: &Cell, matcher: &mut Matcher, slot: RequestSlot, test_limit: usize) -> usize {
        let is_partner = |&other: &RequestSlot| {
            let request = &cell.requests[other];
            request.stage == Stage::Searched && cell.is_on_bus(request) && request.estimate_remaining() > 0.0
        };
        let partners: Vec<_> = cell.queue.iter().rev().copied().filter(is_partner).collect();
        let own_clip = cell.requests[slot].clip;
        // Each entry is a set and the requests that may extend it, as a range of `extensions`.
        let mut frontier = std::collections::VecDeque::from([(Group::default().with_member(slot), 0..partners.len())]);
        let mut extensions = partners;
        let mut test_count = 0;
        let max_size = cell.tuning.max_group_size.min(MAX_GROUP_SIZE);
        while let Some((base, range)) = frontier.pop_front().filter(|_| test_count < test_limit) {
            test_count += range.len();
            let start = extensions.len();
            for index in range {
                let group = base.with_member(extensions[index]);
                if matcher.load_group(cell, &group, PROBE_CANDIDATE_LIMIT) {
                    extensions.push(extensions[index]);
                    if group.members().any(|member| cell.requests[member].clip != own_clip) {
                        self.groups.push(group);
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

    pub fn remove_request(&mut self, slot: RequestSlot) {
        self.groups.retain(|group| !group.0.contains(&(slot as u16 + 1)));
    }

    /// Empties the group at `index`. Indexes stay valid until [`Self::remove_exhausted`].
    pub fn mark_exhausted(&mut self, index: usize) {
        self.groups[index] = Group::default();
        self.has_exhausted_groups = true;
    }

    pub fn remove_exhausted(&mut self) {
        if std::mem::take(&mut self.has_exhausted_groups) {
            self.groups.retain(|group| group.0[0] != 0);
        }
    }
}
