//! Chooses the senders that a repair withholds when a stripe has too many wrong symbols to locate.
//!
//! Other holders then send the same pieces. Of two senders whose copies differ, at least one is malicious, so the
//! malicious ones are a vertex cover of the conflicts. Every choice is only a guess: the stripe's hash tests it, and
//! nobody is reported for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use xorcast_proto::PhoneId;

/// For each ascending pair of senders that have sent the same pieces: whether some of their copies differ.
pub(crate) type Conflicts = BTreeMap<[PhoneId; 2], bool>;

#[derive(Default)]
pub(crate) struct Withholding {
    /// From the last failed correction.
    pub conflicts: Conflicts,
    /// Oldest first.
    groups: VecDeque<Vec<PhoneId>>,
    /// The sorted sets of senders whose withholding has not repaired the stripe.
    failed_sets: Vec<Vec<PhoneId>>,
}

impl Withholding {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn contains(&self, sender: PhoneId) -> bool {
        self.groups.iter().any(|group| group.contains(&sender))
    }

    /// Call when the remaining senders cannot complete the stripe.
    pub fn release_oldest_group(&mut self) {
        self.record_failure();
        self.groups.pop_front();
    }

    /// Withholds only a cover of the conflicts, unless that has failed before. Otherwise adds the first of the least
    /// often withheld `senders`, until their symbol counts reach `min_symbol_count`.
    pub fn choose_next_senders(&mut self, mut senders: Vec<(PhoneId, u32)>, min_symbol_count: u32) {
        self.record_failure();
        let cover = self.find_conflict_cover();
        if !self.failed_sets.contains(&cover) {
            self.groups = cover.into_iter().rev().map(|sender| vec![sender]).collect();
            return;
        }
        senders.sort_by_cached_key(|&(sender, _)| self.count_failures(sender));
        let mut symbol_count = 0;
        let is_needed = |&(_, count): &(PhoneId, u32)| {
            symbol_count += count;
            symbol_count - count < min_symbol_count
        };
        self.groups.push_back(senders.into_iter().take_while(is_needed).map(|(sender, _)| sender).collect());
    }

    fn record_failure(&mut self) {
        let mut failed_set: Vec<_> = self.groups.iter().flatten().copied().collect();
        failed_set.sort_unstable();
        self.failed_sets.push(failed_set);
    }

    fn count_failures(&self, sender: PhoneId) -> usize {
        self.failed_sets.iter().filter(|set| set.binary_search(&sender).is_ok()).count()
    }

    /// Returns, in ascending order, the party to each conflict that more senders contradict and fewer confirm.
    fn find_conflict_cover(&self) -> Vec<PhoneId> {
        let mut scores: FxHashMap<PhoneId, i32> = FxHashMap::default();
        for (pair, &is_conflict) in &self.conflicts {
            pair.iter().for_each(|&sender| *scores.entry(sender).or_default() += if is_conflict { 1 } else { -1 });
        }
        let get_rank = |sender: &PhoneId| (scores[sender], Reverse(self.count_failures(*sender)));
        let pairs = self.conflicts.iter().filter(|(_, is_conflict)| **is_conflict);
        let mut cover: Vec<_> =
            pairs.map(|(&[first, second], _)| std::cmp::max_by_key(first, second, get_rank)).collect();
        cover.sort_unstable();
        cover.dedup();
        cover
    }
}
