//! The cases in which an unchecked disk gets its floors.

use xorcast_archive::{ArchiveStatus, Generation};

use super::{Decision, Poll, Step, wait_for_all};
use crate::lineage::Witness;
use crate::obstacle::Obstacle;
use crate::storage::LogState;
use crate::types::to_log_id;

impl Poll {
    /// Returns the floors, if the positions of this poll give valid ones.
    pub(super) fn check_disk(&self, generation: &Generation) -> Decision<LogState> {
        let (timeline, replica_count) = (&self.get_own().lineage.timeline, self.replicas.len());
        let has_active_majority = timeline.witness.is_none()
            && self.list_participants(generation).filter(|(_, position)| position.is_active).count()
                > replica_count / 2;
        let floor = self.find_floor(generation);
        let log_without_voters = self.find_log_without_voters(generation);
        if log_without_voters.is_some() {
            wait_for_all(self.list_absent_replicas().map(Obstacle::AbsentReplicaAtGrowth).collect())?;
        } else if has_active_majority && self.list_members(generation).count() == replica_count {
            // A replica that has not entered the generation has not stored this one's incarnation.
            return Ok(floor);
        }
        let is_fresh =
            timeline.incarnations.get(self.own_index) == Some(&Some(self.get_own().lineage.incarnations.own));
        let absent_replicas = Vec::from_iter(self.list_absent_replicas().map(Obstacle::AbsentReplica));
        let leader = self.list_participants(generation).find(|&(index, position)| position.leader == Some(index));
        if let Some((leader, _)) = leader.filter(|_| !absent_replicas.is_empty()) {
            return Err(Step::CommitBarrier { leader, floor });
        }
        // A new timeline would interrupt a cluster that serves.
        if !is_fresh && (has_active_majority || self.has_leader() && !absent_replicas.is_empty()) {
            return Err(Step::Wait(absent_replicas));
        }
        self.check_answers(generation)?;

        let archives = self.get_archives()?.iter().enumerate();
        let archives = archives.filter_map(|(index, archive)| Some((index, archive.as_ref()?)));
        let archives = archives
            .filter_map(|(index, own)| Some((to_log_id(own.get_position_in(generation)?), index, own.timeline)));
        let longest = archives.clone().max().filter(|&(log_id, ..)| Some(log_id) > floor.last_log_id);
        // An entry of this timeline shows that a leader has the archive's log. It has advanced since the replicas answered.
        let replayed = longest.filter(|(log_id, ..)| log_id.leader_id.term < timeline.id || !is_fresh);
        let is_lossy = !absent_replicas.is_empty()
            || self.is_majority_replaced(generation)
            || replayed.is_some()
            || timeline.witness.is_some();
        let is_outdated =
            archives.clone().any(|(.., id)| id > timeline.id) || is_lossy && timeline.lossy_id != timeline.id;
        if !is_fresh || is_outdated && !has_active_majority {
            let is_complete = absent_replicas.is_empty() && self.get_archives()?.iter().all(Option::is_some);
            Err(Step::CreateTimeline { timeline: self.create_timeline(timeline.lossy_id, is_lossy), is_complete })
        } else if is_outdated || self.list_participants(generation).count() + absent_replicas.len() < replica_count {
            Err(Step::Wait(absent_replicas))
        } else if !absent_replicas.is_empty() && archives.clone().any(|(.., id)| id < timeline.id) {
            Err(Step::RaiseArchiveTimelines)
        } else if let Some((_, origin_index, _)) = replayed {
            Err(Step::ReplayArchive { origin_index })
        } else if let Some(index) = log_without_voters {
            Err(if index == self.own_index { Step::AddVoters } else { Step::Wait(Vec::new()) })
        } else {
            Ok(LogState { last_log_id: longest.map(|(log_id, ..)| log_id).or(floor.last_log_id), ..floor })
        }
    }

    /// Succeeds if enough servers have answered for case 1 or 2 of the rule, and none has a conflict.
    fn check_answers(&self, generation: &Generation) -> Decision<()> {
        let absent_replicas = Vec::from_iter(self.list_absent_replicas().map(Obstacle::AbsentReplica));
        let witness = self.get_own().lineage.timeline.witness.filter(|&witness| !self.is_witness_removed(witness));
        let conflicts = Vec::from_iter(witness.map(describe_witness));
        if absent_replicas.len() > self.count_minority().min(1) {
            return Err(Step::Wait([conflicts, absent_replicas].concat()));
        }
        let archives = self.get_archives()?;
        wait_for_all(conflicts)?;
        self.check_archive_generations(generation)?;
        if self.list_members(generation).count() + absent_replicas.len() < self.replicas.len() {
            return Err(Step::Wait(Vec::new()));
        }
        let is_majority_replaced = self.is_majority_replaced(generation);
        let absent_origins = Vec::from_iter(self.list_absent_origins()?.map(Obstacle::AbsentOrigin));
        if absent_replicas.is_empty() {
            return if is_majority_replaced { wait_for_all(absent_origins) } else { Ok(()) };
        } else if is_majority_replaced || archives.is_empty() {
            return Err(Step::Wait(absent_replicas));
        }
        let is_empty = |archive: &ArchiveStatus| archive.get_position_in(generation).is_none();
        let empty_archives = archives.iter().enumerate().filter(|(_, archive)| archive.as_ref().is_some_and(is_empty));
        let obstacles =
            [absent_origins, empty_archives.map(|(index, _)| Obstacle::EmptyArchive(index)).collect()].concat();
        if obstacles.is_empty() { Ok(()) } else { Err(Step::Wait([absent_replicas, obstacles].concat())) }
    }

    /// A follower counts only if its leader has not answered.
    fn has_leader(&self) -> bool {
        self.list_answers().any(|(index, position)| {
            position
                .leader
                .is_some_and(|leader| leader == index || self.replicas.get(leader).is_some_and(Option::is_none))
        })
    }

    fn is_majority_replaced(&self, generation: &Generation) -> bool {
        self.list_members(generation).filter(|position| position.lineage.is_replaced).count() > self.count_minority()
    }

    fn count_minority(&self) -> usize {
        (self.replicas.len() - 1) / 2
    }

    /// Returns whether the operator has removed one side of the conflict.
    fn is_witness_removed(&self, witness: Witness) -> bool {
        match witness {
            Witness::Replica { index, directory_id } => {
                let empty_count =
                    self.list_answers().filter(|(_, position)| position.log.last_log_id.is_none()).count();
                let mut answers = self.list_answers();
                empty_count + 1 == self.replicas.len()
                    || answers.any(|(other, position)| other == index && position.lineage.directory_id != directory_id)
            }
            Witness::Origin { index, position } => self.archives.as_ref().is_some_and(|archives| {
                archives.get(index).is_none_or(|own| own.as_ref().is_some_and(|own| own.position != position))
            }),
        }
    }
}

fn describe_witness(witness: Witness) -> Obstacle {
    match witness {
        Witness::Replica { index, .. } => Obstacle::ReplicaConflict(index),
        Witness::Origin { index, .. } => Obstacle::ArchiveConflict(index),
    }
}
