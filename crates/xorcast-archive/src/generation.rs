//! The identity of a replicated log.

use serde::{Deserialize, Serialize};
use xorcast_proto::Timestamp;

use crate::LogPosition;

/// A history of format version 4 has its Unix time in milliseconds as its ID. One random ID in four million is as low.
const MAX_LEGACY_ID: u64 = 1 << 42;

/// A cluster's first start, its upgrade to format version 5 and each restore create a generation.
/// [`Generation::replaces`] orders two generations. If neither replaces the other, they conflict.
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
        self.id != other.id && (self.replaced_ids.contains(&other.id) || self.follows_downgrade_from(other))
    }

    /// Returns whether the cluster has gone back from `other` to format version 4, and has been upgraded again. The
    /// earlier release could not record `other`, but it has begun a later history than the one that `other` continues.
    fn follows_downgrade_from(&self, other: &Self) -> bool {
        let [own_id, other_id] = [self, other].map(Self::find_last_legacy_id);
        own_id.zip(other_id).is_some_and(|(own_id, other_id)| {
            own_id > other_id && other.restored_at.is_none_or(|time| time.0 / 1000 < own_id)
        })
    }

    /// Returns the ID of the last history of format version 4 that this generation has replaced.
    fn find_last_legacy_id(&self) -> Option<u64> {
        self.replaced_ids.iter().copied().filter(|&id| self.number > 0 && id < MAX_LEGACY_ID).max()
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

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_HISTORY_MS: u64 = 1_800_000_000_000;

    fn upgrade_history(history_id: u64, id: u64) -> Generation {
        Generation::new(id, [&Generation { id: history_id, ..Generation::default() }])
    }

    /// journal/bugs/second-upgrade-conflicts.md
    #[test]
    fn upgrade_replaces_the_generations_from_before_its_last_history() {
        let first = upgrade_history(FIRST_HISTORY_MS, u64::MAX);
        let second = upgrade_history(FIRST_HISTORY_MS + 2000, u64::MAX - 1);
        assert!(second.replaces(&first) && !first.replaces(&second));
        let restore_first = |time_ms: u64| Generation {
            restored_at: Some(Timestamp(time_ms * 1000)),
            ..Generation::new(u64::MAX - 2, [&first])
        };
        assert!(second.replaces(&restore_first(FIRST_HISTORY_MS + 1000)));
        assert!(!second.replaces(&restore_first(FIRST_HISTORY_MS + 3000)));

        // Copies from before the first upgrade, and a cluster that began without an earlier release, still conflict.
        assert!(!upgrade_history(FIRST_HISTORY_MS, u64::MAX - 3).replaces(&first));
        assert!(!second.replaces(&Generation::new(u64::MAX - 4, [])));
    }
}
