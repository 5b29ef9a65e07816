//! Decides, from the positions of the replicas and the archives, what a replica does before it runs Raft.
//!
//! # The rule
//!
//! A disk is *current* if there is local evidence that it has every write (`storage::continuity`). Its replica starts at
//! once. Any other disk is *unchecked*: a reboot looks exactly like the return of an old image, which has forgotten votes
//! and entries. Its replica starts only with
//!
//! 1. the positions of **all replicas**,
//! 2. those of **all but one, and of every origin's archive**, none of them empty, or
//! 3. an entry that **a majority of the others** has committed at its request, which takes at least 5 replicas if one is down.
//!
//! It takes the highest vote and the highest last log ID among them as *floors*. It adopts the vote, refuses candidates
//! below the log floor, and does not campaign until its log has reached that. If an archive is ahead of every log, it
//! first replays the archive. Without an active majority, and always in case 2, the positions count only once they are in a
//! [`Timeline`] that was created after the replica's start.
//!
//! # Why no confirmed write is lost
//!
//! A write is *confirmed* once a majority and an archive, or all replicas, have synced it (`confirmation`).
//! Let `f` be the largest minority: 1 of 3 replicas, or 2 of 5. The rule tolerates **`f` old or empty disks**, of replicas
//! and origins together, until all have caught up. A disk that a replica and an origin share counts twice. An empty
//! archive does not count, because it takes part only once a leader with a majority has filled it.
//!
//! - In case 1, each vote and entry that the disk has forgotten came from a replica that had it first. A committed entry
//!   has `f + 1` copies, so the floors cover it.
//! - In case 2, the absent replica can still lead, or hold a forgotten vote. But the new timeline's terms exceed all
//!   earlier ones, and every participant has synced that it rejects earlier timelines. So their positions are final, and the
//!   absent replica can confirm nothing more. A confirmed write has `f + 2` copies, of which it holds one at most.
//! - In case 3, every majority that counts a forgotten vote or acknowledgment includes a replica with the new entry. That
//!   replica refuses every candidacy from before the entry, and has every earlier entry that can still commit.
//! - A log that has reached the floor has the write. This needs a copy that ends at or after an entry that was committed in
//!   its own term, so archives take only such positions (`log_feed`), and only they are confirmed.
//!
//! In case 2 with an old disk, a committed but unconfirmed write can be lost. The absent replica finds that out from its
//! next leader, sets its log aside and copies the state (`server`).
//!
//! # Added replicas
//!
//! A directory is unchecked when its replica first starts with more replicas, and never opens with fewer again. While the
//! highest log lacks them as voters, only case 1 applies, and only answers with the same replica count are valid. Its timeline
//! ends all elections and commits by the earlier voters. The holder of that log then appends the new membership, which becomes
//! everyone's floor. No replica campaigns with an earlier membership, so no joint consensus is needed.
//! A replica that has lost the later configuration with its disk learns of it from the connections of the added replicas.
//!
//! # Beyond that
//!
//! If more than `f` directories are visibly new or copied, all replicas and all origins must answer. That includes a first
//! start, which looks exactly like the loss of every replica's disk. A confirmed position that the leader's log lacks, or a
//! log of an unrelated [`Generation`], is a conflict. It stops the cluster until an operator removes one side. No clock takes
//! part in any decision.

mod disk_check;
mod generation_check;
mod poll;
#[cfg(test)]
mod tests;

pub use poll::{Poll, ReplicaPosition};
use xorcast_archive::{ArchiveStatus, Generation};

use crate::lineage::Timeline;
use crate::obstacle::Obstacle;
use crate::storage::LogState;

#[derive(Debug, PartialEq)]
pub enum Step {
    /// The empty list means that another replica acts next.
    Wait(Vec<Obstacle>),
    /// Repeat the decision with the positions of the archives.
    PollArchives,
    /// No replica has state, but there is evidence that the cluster has had some.
    RefuseEmptyCluster {
        evidence: String,
    },
    CreateGeneration(Box<Generation>, Timeline),
    /// The log is of a generation that has been replaced.
    AbandonLog,
    EnterGeneration(Box<Generation>, Timeline),
    /// `is_complete` is false if a server is absent, which may only be booting more slowly.
    CreateTimeline {
        timeline: Timeline,
        is_complete: bool,
    },
    EnterTimeline(Timeline),
    /// Start once `leader` has committed an entry, which raises `floor`.
    CommitBarrier {
        leader: usize,
        floor: LogState,
    },
    RaiseArchiveTimelines,
    ReplayArchive {
        origin_index: usize,
    },
    /// Append the membership of all replicas to this replica's log, which is the highest.
    AddVoters,
    Start {
        floor: LogState,
    },
}

/// An `Err` is a step that ends the decision early.
type Decision<T> = Result<T, Step>;

impl Poll {
    pub fn select_step(&self, is_current: bool) -> Step {
        let decide = || {
            // This replica restarts once it has read the later configuration.
            if self.list_answers().any(|(_, own)| own.replica_count.max(own.voter_count) > self.replicas.len()) {
                return Err(Step::Wait(Vec::new()));
            }
            let generation = self.check_generation(is_current)?;
            self.check_timeline(generation)?;
            if is_current && self.get_own().lineage.timeline.witness.is_none() {
                return Ok(LogState::default());
            }
            self.check_disk(generation)
        };
        decide().map_or_else(|step| step, |floor| Step::Start { floor })
    }

    /// Lists what `step`, the result of this poll, waits for.
    pub fn list_obstacles(&self, step: &Step) -> Vec<Obstacle> {
        match step {
            Step::Wait(obstacles) => obstacles.clone(),
            Step::RaiseArchiveTimelines => {
                let is_behind = |archive: &ArchiveStatus| archive.timeline < self.get_own().lineage.timeline.id;
                let archives = self.archives.iter().flatten().enumerate();
                let archives = archives.filter(|(_, archive)| archive.as_ref().is_some_and(is_behind));
                archives.map(|(index, _)| Obstacle::UnsyncedArchive(index)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn check_timeline(&self, generation: &Generation) -> Decision<()> {
        match self.find_timeline(generation) {
            Some(timeline) if timeline.id > self.get_own().lineage.timeline.id => {
                Err(Step::EnterTimeline(timeline.clone()))
            }
            _ => Ok(()),
        }
    }
}

fn wait_for_all(obstacles: Vec<Obstacle>) -> Decision<()> {
    if obstacles.is_empty() { Ok(()) } else { Err(Step::Wait(obstacles)) }
}
