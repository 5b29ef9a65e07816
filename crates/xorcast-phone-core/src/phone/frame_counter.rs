//! The frame statistics of [`xorcast_proto::Progress`].

use std::collections::VecDeque;

use xorcast_proto::{MAX_OVERLAPPING_ROUNDS, RoundTag};

/// A frame of one of this many latest rounds does not count as a first appearance of its round.
const RECENT_ROUND_COUNT: usize = 17;

struct HeardRound {
    tag: RoundTag,
    frame_count: u32,
    /// The number of rounds that had appeared after this one when its last frame arrived.
    later_round_count: usize,
}

#[derive(Default)]
pub(super) struct FrameCounter {
    pub frame_count: u32,
    /// In the order of their first appearances, the latest first.
    rounds: VecDeque<HeardRound>,
}

impl FrameCounter {
    pub fn count_frame(&mut self, tag: RoundTag) {
        self.frame_count = self.frame_count.wrapping_add(1);
        match self.rounds.iter_mut().enumerate().find(|(_, round)| round.tag == tag) {
            Some((index, round)) => {
                (round.frame_count, round.later_round_count) = (round.frame_count.wrapping_add(1), index)
            }
            None => {
                self.rounds.truncate(RECENT_ROUND_COUNT - 1);
                self.rounds.push_front(HeardRound { tag, frame_count: 1, later_round_count: 0 });
            }
        }
    }

    pub fn get_latest_round(&self) -> Option<(RoundTag, u32)> {
        self.rounds.front().map(|round| (round.tag, round.frame_count))
    }

    /// Lists the earlier rounds, back to the oldest that has overlapped with one of the last two. `None` on a FIFO medium.
    pub fn list_overlapping_rounds(&self) -> Option<Vec<(RoundTag, u32)>> {
        let is_open = |&index: &usize| self.rounds[index].later_round_count >= (index - 1).max(1);
        let oldest_index = (1..self.rounds.len().min(1 + MAX_OVERLAPPING_ROUNDS)).rfind(is_open)?;
        Some(self.rounds.range(1..=oldest_index).map(|round| (round.tag, round.frame_count)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_round_is_listed_only_while_its_frames_alternate_with_those_of_a_recent_one() {
        let list_rounds = |tags: &[u16]| {
            let mut counter = FrameCounter::default();
            tags.iter().for_each(|&tag| counter.count_frame(RoundTag(tag)));
            Vec::from_iter(counter.list_overlapping_rounds().into_iter().flatten().map(|(tag, count)| (tag.0, count)))
        };
        assert_eq!(list_rounds(&[1, 1, 2, 2, 3]), []);
        assert_eq!(list_rounds(&[1, 2, 1, 2]), [(1, 2)]);
        assert_eq!(list_rounds(&[1, 2, 1, 2, 3]), [(2, 2), (1, 2)]);
        assert_eq!(list_rounds(&[1, 2, 1, 2, 3, 4]), []);
    }
}
