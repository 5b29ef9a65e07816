//! The identity of a replicated log.

use serde::{Deserialize, Serialize};
use xorcast_proto::Timestamp;

use crate::LogPosition;

/// A cluster's first start, its upgrade to format version 5 and each restore create a generation.
/// Only `replaced_ids` orders two generations. If neither replaces the other, they conflict.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    /// Drawn at random.
    pub id: u64,
    /// Counts the generations from 1. A directory of format version 4 or earlier has 0.
    pub number: u64,
    /// The generations that this one has replaced, directly or not.
    pub replaced_ids: Vec<u64>,
    /// The time of the restore that has created the generation.
    pub restored_at: Option<Timestamp>,
    /// The last entry that this restore, or an earlier one that it continues, has replayed, with its generation's ID.
    pub replayed_positions: Vec<(u64, LogPosition)>,
    /// The positions of the archives that the restore has read, and whose logs it does not include.
    pub discarded_positions: Vec<LogPosition>,
    /// The IDs of the data directories with which the generation has begun.
    pub initial_directory_ids: Vec<u64>,
}

impl Generation {
    /// Returns a generation that replaces each of `predecessors`.
    pub fn new<'a>(id: u64, predecessors: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut generation = Self { id, number: 1, ..Self::default() };
        for predecessor in predecessors {
            generation.number = generation.number.max(predecessor.number + 1);
            generation.replaced_ids.extend(predecessor.replaced_ids.iter().chain([&predecessor.id]));
        }
        generation.replaced_ids.sort_unstable();
        generation.replaced_ids.dedup();
        generation
    }

    pub fn replaces(&self, other: &Self) -> bool {
        self.id != other.id && self.replaced_ids.contains(&other.id)
    }

    /// Returns whether a restore has replayed the log of the generation `id` up to `position`.
    pub fn has_replayed(&self, id: u64, position: LogPosition) -> bool {
        let is_included = |&(replayed_id, last): &(u64, LogPosition)| {
            replayed_id == id && position <= last && position.index <= last.index
        };
        self.replayed_positions.iter().any(is_included) && !self.discarded_positions.contains(&position)
    }
}

impl std::fmt::Display for Generation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "generation {} ({:016x})", self.number, self.id)
    }
}
