//! The values of all groups, from which a round's heap takes the best ones in bands.

use std::ops::Range;

use crate::bits;
use crate::groups::{Group, GroupPool, Member, Signature, get_signature};

/// The value of a group without a target, which no band has.
const UNRANKED: f32 = f32::NEG_INFINITY;

/// The members keep the values that they had at its creation.
pub struct GroupRanking {
    /// Each [`Member`]'s value beside 1 if it may be the target of an XOR, else 0.
    member_pairs: Vec<[f32; 2]>,
    /// Parallels the pool's groups.
    values: Vec<f32>,
}

impl GroupRanking {
    /// `target_segments` has, for each request, the segments that may be the target of an XOR.
    pub fn new(pool: &GroupPool, member_values: &[f32], target_segments: &[u8]) -> Self {
        let mut member_pairs = Vec::from_iter(member_values.iter().map(|&value| [value, 0.0]));
        let mut signature: Signature = 0;
        for (request, &segments) in target_segments.iter().enumerate().filter(|&(_, &segments)| segments != 0) {
            Member::mark_targets(&mut member_pairs, request, segments);
            signature |= get_signature(request);
        }
        let (groups, mut values) = (pool.groups(), vec![UNRANKED; pool.groups().len()]);
        pool.visit_matching_groups(signature, |index| values[index] = evaluate_group(&groups[index], &member_pairs));
        Self { member_pairs, values }
    }

    /// Follows a change of the group at `index`, and adds the groups that the pool has appended.
    pub fn update_group(&mut self, pool: &GroupPool, index: usize) {
        let evaluate = |group| evaluate_group(group, &self.member_pairs);
        self.values.extend(pool.groups()[self.values.len()..].iter().map(evaluate));
        self.values[index] = evaluate(&pool.groups()[index]);
    }

    /// Passes the index and the value of each group whose value is in `band` to `visit`.
    pub fn visit_band(&self, band: Range<f32>, mut visit: impl FnMut(usize, f32)) {
        let mut members = Vec::new();
        bits::assign_band(&mut members, &self.values, band.start, band.end);
        bits::iterate(&members).for_each(|index| visit(index, self.values[index]));
    }
}

#[inline]
fn evaluate_group(group: &Group, member_pairs: &[[f32; 2]]) -> f32 {
    let [value, target_count] = group.sum_pairs(member_pairs);
    std::hint::select_unpredictable(target_count > 0.0, value, UNRANKED)
}
