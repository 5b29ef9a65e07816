//! Tells a data directory that belongs to the running cluster from one that has been superseded.
//!
//! Raft assumes that what was committed stays committed. A restore, a first start on empty directories, and a start
//! without a majority of current disks can each drop committed entries. Each therefore begins a new [`History`], and
//! replicas exchange Raft messages only within one history.
//!
//! A replica takes a new *incarnation* whenever it starts without evidence that its disk is current, and every other
//! replica stores it before the first vote. Any majority therefore includes a replica that recognizes an earlier
//! directory of that replica, on whichever host it returns.

use serde::{Deserialize, Serialize};

use super::types::LogId;

/// A directory from before this many histories is set aside, although its log may be compatible.
const MAX_ANCESTOR_COUNT: usize = 16;
pub const DEFAULT_HISTORY_ID: u64 = 0;

/// The default is the history of a directory from before format version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The Raft term that precedes the history's first election: the Unix time of its creation, in milliseconds.
    pub id: u64,
    /// The histories that this one continues, newest first, each with the last entry that it took over.
    /// The default history has one element for each replica's log.
    ancestors: Vec<(u64, LogId)>,
    /// The ID of the last history, among this one and its ancestors, that continued a log after a majority of the
    /// directories had been replaced, or zero. Only an origin can tell whether that history lacks writes.
    pub replacement_id: u64,
    /// The [`Lineage::upgrade_id`] of each directory with which the cluster has left the default history.
    pub upgrade_ids: Vec<u64>,
}

impl History {
    /// Returns a history that continues no other.
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// Returns a history that continues this one after `last_log_id`. The replicas' logs end at `replica_log_ids`.
    pub fn create_successor(&self, id: u64, last_log_id: LogId, replica_log_ids: &[LogId]) -> Self {
        let log_ids = if self.id == DEFAULT_HISTORY_ID { replica_log_ids } else { &[last_log_id] };
        let ancestors = log_ids.iter().map(|&log_id| (self.id, log_id)).chain(self.ancestors.iter().copied());
        Self { id, ancestors: ancestors.take(MAX_ANCESTOR_COUNT).collect(), ..self.clone() }
    }

    /// Returns whether a log of `other` that ends at `last_log_id` has committed nothing that this history lacks.
    pub fn contains_log(&self, other: &Self, last_log_id: LogId) -> bool {
        self.list_ids(last_log_id).any(|id| other.list_ids(last_log_id).any(|other_id| other_id == id))
    }

    /// Lists this history, and the ancestors whose log it shares up to `log_id`.
    fn list_ids(&self, log_id: LogId) -> impl Iterator<Item = u64> {
        let ancestors = self.ancestors.iter().filter(move |&&(id, last_log_id)| match id {
            // Restores before format version 4 reused log IDs, so a shorter log can be of an abandoned branch.
            DEFAULT_HISTORY_ID => log_id == last_log_id,
            _ => log_id <= last_log_id,
        });
        std::iter::once(self.id).chain(ancestors.map(|&(id, _)| id))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnations {
    /// That of this data directory.
    pub own: u64,
    /// The highest known one of each replica, by index. Absent ones are 0.
    known: Vec<u64>,
}

impl Incarnations {
    /// Returns whether replica `index` has had a later incarnation than `incarnation`.
    pub fn is_superseded(&self, index: usize, incarnation: u64) -> bool {
        self.get_known(index) > incarnation
    }

    /// Gives replica `own_index` an incarnation of at least `min_incarnation` that supersedes every known one.
    pub fn advance_own(&mut self, own_index: usize, min_incarnation: u64) {
        self.own = min_incarnation.max(self.get_known(own_index) + 1);
        self.record_incarnation(own_index, self.own);
    }

    pub fn merge_known(&mut self, other: &Self) {
        other.known.iter().enumerate().for_each(|(index, &incarnation)| self.record_incarnation(index, incarnation));
    }

    fn get_known(&self, index: usize) -> u64 {
        self.known.get(index).copied().unwrap_or_default()
    }

    fn record_incarnation(&mut self, index: usize, incarnation: u64) {
        self.known.resize(self.known.len().max(index + 1), 0);
        self.known[index] = self.known[index].max(incarnation);
    }
}

/// Stored with the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub history: History,
    pub incarnations: Incarnations,
    /// The directory is new, a copy or rolled back, and has not caught up since.
    pub is_replaced: bool,
    /// A random number that a directory from before format version 4 gets at its first start.
    pub upgrade_id: Option<u64>,
}

impl Lineage {
    /// Returns whether the directory is from before format version 4, and has not taken part in the upgrade to `history`.
    /// A restore can then have abandoned it, even if its log ends at the same ID as that of a participant.
    pub fn has_missed_upgrade(&self, history: &History) -> bool {
        let is_behind = self.history.id == DEFAULT_HISTORY_ID && history.id != DEFAULT_HISTORY_ID;
        is_behind && self.upgrade_id.is_some_and(|id| !history.upgrade_ids.contains(&id))
    }
}
