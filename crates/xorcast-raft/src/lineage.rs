//! What a data directory records about its place in the cluster's history. [`crate::recovery_plan`] has the rules.

use serde::{Deserialize, Serialize};
use xorcast_archive::{Generation, LogPosition};

use crate::runtime::generate_random_u64;

/// The terms of a timeline precede those of the next, unless it has more elections than this.
const MIN_TERM_SKIP: u64 = 1 << 20;
/// Two numbers that are drawn after the same one, by a disk and by its earlier copy, differ within this range.
const RANDOM_SKIP_RANGE: u64 = 1 << 32;

/// A period of a generation that begins with a start without an active majority.
/// Replicas exchange Raft messages only within one timeline, and only ever move to a higher one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The Raft term that precedes the timeline's first election.
    pub id: u64,
    /// The incarnation of each replica that has answered the creator. No earlier one can have voted in this timeline.
    pub incarnations: Vec<Option<u64>>,
    /// The last timeline, up to this one, that can lack unconfirmed writes of its predecessor, or zero.
    pub lossy_id: u64,
    /// The server that has shown a loss of confirmed writes. No replica runs Raft in such a timeline.
    pub witness: Option<Witness>,
}

/// The conflict lasts while the server has this directory or position. A report of it can arrive after its removal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Witness {
    Replica { index: usize, directory_id: u64 },
    Origin { index: usize, position: Option<LogPosition> },
}

impl Timeline {
    /// Returns an ID that exceeds every term of the timelines in which `max_term` or an earlier term has occurred.
    pub fn generate_id(max_term: u64) -> u64 {
        max_term + MIN_TERM_SKIP + generate_random_u64() % RANDOM_SKIP_RANGE
    }
}

/// A replica takes a new incarnation whenever it starts without evidence that its disk is current, and the replicas
/// that check it store that before its first vote. They then recognize its earlier directory, on whichever host.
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

    pub fn advance_own(&mut self, own_index: usize) {
        self.own = self.get_known(own_index) + 1 + generate_random_u64() % RANDOM_SKIP_RANGE;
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
    /// Drawn at random with the database, or at its upgrade to format version 5.
    pub directory_id: u64,
    pub generation: Option<Generation>,
    /// It changes only while the replica does not run Raft.
    pub timeline: Timeline,
    /// The timeline that the replica enters at its next start.
    pub next_timeline: Option<Timeline>,
    pub incarnations: Incarnations,
    /// The directory is new, a copy or rolled back, and has not caught up since.
    pub is_replaced: bool,
    /// The next start sets the log and the snapshot aside.
    pub is_abandoned: bool,
}

impl Lineage {
    pub fn get_generation_id(&self) -> Option<u64> {
        self.generation.as_ref().map(|generation| generation.id)
    }

    /// Returns the lineage of the empty database that replaces an abandoned one.
    pub fn carry_over(&self, directory_id: u64) -> Self {
        Self { directory_id, is_abandoned: false, ..self.clone() }
    }

    /// Ignores another generation's replicas, whose incarnations are unrelated.
    pub fn record_incarnations(&mut self, generation_id: Option<u64>, incarnations: &Incarnations) {
        if generation_id == self.get_generation_id() {
            self.incarnations.merge_known(incarnations);
        }
    }
}
