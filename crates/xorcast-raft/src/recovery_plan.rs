//! Decides, from the positions of the replicas and the archives, what a replica does before it runs Raft.
//!
//! # The rule
//!
//! A disk is *current* if there is local evidence that it has every write (`storage::continuity`). Its replica starts at
//! once. Any other disk is *unchecked*: a reboot looks exactly like the return of an old image, which has forgotten votes
//! and entries. Its replica starts only with the positions of
//!
//! 1. **all replicas**, or
//! 2. **all but one, and every origin's archive**, none of them empty.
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
//! - A log that has reached the floor has the write. This needs a copy that ends at or after an entry that was committed in
//!   its own term, so archives take only such positions (`log_feed`), and only they are confirmed.
//!
//! In case 2 with an old disk, a committed but unconfirmed write can be lost. The absent replica finds that out from its
//! next leader, sets its log aside and copies the state (`server`).
//!
//! # Beyond that
//!
//! If more than `f` directories are visibly new or copied, all replicas and all origins must answer. A confirmed position
//! that the leader's log lacks, or a log of an unrelated [`Generation`], is a conflict. It stops the cluster until an
//! operator removes one side. No clock takes part in any decision.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use xorcast_archive::{ArchiveStatus, Generation};
use xorcast_proto::ReplicaIndex;

use crate::lineage::{Lineage, Timeline, Witness};
use crate::obstacle::Obstacle;
use crate::runtime::generate_random_u64;
use crate::storage::{LogState, RestoreMarker};
use crate::types::{LogId, to_log_id};

/// The response to `GetPosition`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReplicaPosition {
    pub log: LogState,
    pub lineage: Lineage,
    /// The replica takes part in Raft, or can do so without the answers of the others.
    pub is_active: bool,
    /// The leader from which the replica has just heard, or the replica itself while a majority answers it.
    pub leader: Option<usize>,
    /// The generation that `xorcast restore` has put into the directory, and the last entry of its source.
    pub restore: Option<(Generation, LogId)>,
    pub marker: Option<RestoreMarker>,
    /// The revision of the replica's configuration. Above 0, it shows that the cluster has had state.
    pub config_revision: u64,
}

impl ReplicaPosition {
    /// Returns the generation of the replica's log, unless that is empty.
    fn get_log_generation(&self) -> Option<&Generation> {
        self.lineage.generation.as_ref().filter(|_| self.log.last_log_id.is_some())
    }

    fn is_in(&self, generation: &Generation) -> bool {
        self.lineage.get_generation_id() == Some(generation.id)
    }

    /// Returns whether `generation` has settled the replica's restore.
    pub fn is_restore_settled(&self, generation: &Generation) -> bool {
        self.restore.as_ref().is_none_or(|(restored, _)| {
            restored.id == generation.id
                || generation.replaces(restored)
                || generation.initial_directory_ids.contains(&self.lineage.directory_id)
        })
    }
}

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
    CreateGeneration(Generation, Timeline),
    /// The log is of a generation that has been replaced.
    AbandonLog,
    EnterGeneration(Generation, Timeline),
    /// `is_complete` is false if a server is absent, which may only be booting more slowly.
    CreateTimeline {
        timeline: Timeline,
        is_complete: bool,
    },
    EnterTimeline(Timeline),
    RaiseArchiveTimelines,
    ReplayArchive {
        origin_index: usize,
    },
    Start {
        floor: LogState,
    },
}

/// The answers of one poll, by index. `None` is a server that has not answered.
pub struct Poll {
    pub own_index: usize,
    pub replicas: Vec<Option<ReplicaPosition>>,
    /// `None` if the archives have not been asked.
    pub archives: Option<Vec<Option<ArchiveStatus>>>,
}

/// An `Err` is a step that ends the decision early.
type Decision<T> = Result<T, Step>;

impl Poll {
    pub fn select_step(&self, is_current: bool) -> Step {
        let decide = || {
            let generation = self.check_generation(is_current)?;
            self.check_timeline(generation)?;
            if is_current && self.get_own().lineage.timeline.witness.is_none() {
                return Ok(LogState::default());
            }
            self.check_disk(generation)
        };
        decide().map_or_else(|step| step, |floor| Step::Start { floor })
    }

    pub fn get_own(&self) -> &ReplicaPosition {
        self.replicas[self.own_index].as_ref().expect("a poll includes the replica's own position")
    }

    /// Returns the highest timeline of `generation`.
    pub fn find_timeline(&self, generation: &Generation) -> Option<&Timeline> {
        self.list_members(generation).map(|position| &position.lineage.timeline).max_by_key(|timeline| timeline.id)
    }

    /// Returns the generation whose logs have replaced all others. `Err` has a replica with an unrelated log.
    pub fn find_generation(&self) -> Result<Option<&Generation>, usize> {
        let logs =
            Vec::from_iter(self.list_answers().filter_map(|(index, own)| Some((index, own.get_log_generation()?))));
        let count_logs = |id| logs.iter().filter(|(_, generation)| generation.id == id).count();
        let is_replaced = |generation| logs.iter().any(|(_, other)| other.replaces(generation));
        let latest = logs.iter().map(|&(_, generation)| generation).filter(|&generation| !is_replaced(generation));
        let Some(latest) = latest.max_by_key(|generation| count_logs(generation.id)) else { return Ok(None) };
        let unrelated = logs.iter().find(|(_, other)| other.id != latest.id && !latest.replaces(other));
        unrelated.map_or(Ok(Some(latest)), |&(index, _)| Err(index))
    }

    /// Returns the cluster's generation, if this replica is in it.
    fn check_generation(&self, is_current: bool) -> Decision<&Generation> {
        let own = self.get_own();
        let generation = match (self.find_generation(), &own.lineage.generation) {
            (Ok(Some(generation)), _) if generation.number > 0 => generation,
            // The replica with the other directory is the one that waits.
            (_, Some(generation)) if is_current => return Ok(generation),
            (Ok(legacy), _) => return Err(self.plan_generation(legacy).unwrap_or_else(|step| step)),
            (Err(replica), _) => return Err(wait_for(Obstacle::ReplicaConflict(replica))),
        };
        if !is_current {
            self.check_restores(generation)?;
        }
        if own.is_in(generation) {
            return Ok(generation);
        }
        let is_upgraded = |own_generation: &Generation| {
            own_generation.number == 0 && generation.initial_directory_ids.contains(&own.lineage.directory_id)
        };
        Err(match own.get_log_generation().is_none_or(is_upgraded) {
            true => {
                Step::EnterGeneration(generation.clone(), self.find_timeline(generation).cloned().unwrap_or_default())
            }
            false => Step::AbandonLog,
        })
    }

    /// A restore neither displaces state nor gives way to it.
    fn check_restores(&self, generation: &Generation) -> Decision<()> {
        let restored = self.list_answers().find(|(_, position)| !position.is_restore_settled(generation));
        match restored.zip(self.list_answers().find(|(_, position)| position.log.last_log_id.is_some())) {
            Some(((restored, _), (other, _))) => Err(wait_for(Obstacle::RestoreConflict { restored, other })),
            None => Ok(()),
        }
    }

    /// Plans a first start, a restore or an upgrade from the generation `legacy`. Each needs all replicas.
    fn plan_generation(&self, legacy: Option<&Generation>) -> Decision<Step> {
        legacy.map_or(Ok(()), |legacy| self.check_restores(legacy))?;
        wait_for_all(self.list_absent_replicas().collect())?;
        let restores =
            Vec::from_iter(self.list_answers().filter_map(|(index, own)| Some((index, own.restore.as_ref()?))));
        if let Some(pair) = restores.windows(2).find(|pair| pair[0].1.1 != pair[1].1.1) {
            return Err(wait_for(Obstacle::RestoreConflict { restored: pair[0].0, other: pair[1].0 }));
        }
        let initial_positions = self.list_answers().filter(|(_, own)| {
            own.get_log_generation().is_none_or(|own| Some(own.id) == legacy.map(|legacy| legacy.id))
        });
        let (creator, mut generation) = match (legacy, restores.first()) {
            (None, Some(&(creator, (generation, _)))) => (creator, generation.clone()),
            _ => {
                let logs =
                    initial_positions.clone().map(|(index, position)| (position.log.last_log_id, Reverse(index)));
                let (last_log_id, Reverse(creator)) = logs.max().expect("a generation has a replica");
                let markers = initial_positions.clone().filter_map(|(_, position)| position.marker);
                let restored_at = markers.filter_map(|marker| marker.get_effective_time(last_log_id?)).max();
                (creator, Generation { restored_at, ..Generation::new(generate_random_u64(), legacy) })
            }
        };
        if creator != self.own_index {
            return Err(Step::Wait(Vec::new()));
        }
        let archives = self.get_archives()?;
        if legacy.is_none() && restores.is_empty() {
            let archive =
                archives.iter().position(|archive| archive.as_ref().is_some_and(|own| own.position.is_some()));
            let revised = self.list_answers().find(|(_, position)| position.config_revision > 0);
            let evidence =
                archive.map(|index| format!("origin {index} has a log archive")).or(revised.map(|(index, own)| {
                    format!("the configuration of replica {index} is at revision {}", own.config_revision)
                }));
            evidence.map_or(Ok(()), |evidence| Err(Step::RefuseEmptyCluster { evidence }))?;
        }
        self.check_archive_generations(&generation)?;
        generation.initial_directory_ids = initial_positions.map(|(_, own)| own.lineage.directory_id).collect();
        Ok(Step::CreateGeneration(generation, self.create_timeline(0, false)))
    }

    fn check_timeline(&self, generation: &Generation) -> Decision<()> {
        match self.find_timeline(generation) {
            Some(timeline) if timeline.id > self.get_own().lineage.timeline.id => {
                Err(Step::EnterTimeline(timeline.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the floors, if the positions of this poll give valid ones.
    fn check_disk(&self, generation: &Generation) -> Decision<LogState> {
        let (timeline, replica_count) = (&self.get_own().lineage.timeline, self.replicas.len());
        let has_active_majority = timeline.witness.is_none()
            && self.list_participants(generation).filter(|position| position.is_active).count() > replica_count / 2;
        let floor = self.find_floor(generation);
        // A replica that has not entered the generation has not stored this one's incarnation.
        if has_active_majority && self.list_members(generation).count() == replica_count {
            return Ok(floor);
        }
        let is_fresh =
            timeline.incarnations.get(self.own_index) == Some(&Some(self.get_own().lineage.incarnations.own));
        let absent_replicas = Vec::from_iter(self.list_absent_replicas());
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
        } else {
            Ok(LogState { last_log_id: longest.map(|(log_id, ..)| log_id).or(floor.last_log_id), ..floor })
        }
    }

    /// Succeeds if enough servers have answered for one of the rule's two cases, and none has a conflict.
    fn check_answers(&self, generation: &Generation) -> Decision<()> {
        let absent_replicas = Vec::from_iter(self.list_absent_replicas());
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
        let absent_origins = archives.iter().enumerate().filter(|(_, archive)| archive.is_none());
        let absent_origins = Vec::from_iter(absent_origins.map(|(index, _)| Obstacle::AbsentOrigin(index)));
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

    fn check_archive_generations(&self, generation: &Generation) -> Decision<()> {
        let has_conflict = |own: &Option<ArchiveStatus>| own.as_ref().is_some_and(|own| own.conflicts_with(generation));
        let origin_index = self.get_archives()?.iter().position(has_conflict);
        wait_for_all(Vec::from_iter(origin_index.map(Obstacle::ArchiveConflict)))
    }

    fn create_timeline(&self, previous_lossy_id: u64, is_lossy: bool) -> Timeline {
        let replica_terms = self.list_answers().flat_map(|(_, position)| {
            let log_ids = [position.log.last_log_id, position.restore.as_ref().map(|&(_, log_id)| log_id)];
            let leader_ids = log_ids.into_iter().flatten().map(|log_id| log_id.leader_id);
            let leader_ids = leader_ids.chain(position.log.vote.map(|vote| vote.leader_id));
            leader_ids.map(|leader_id| leader_id.term).chain([position.lineage.timeline.id])
        });
        let archive_terms = self.archives.iter().flatten().flatten().map(|archive| archive.timeline);
        let id = Timeline::generate_id(replica_terms.chain(archive_terms).max().unwrap_or_default());
        let incarnations = self.replicas.iter().map(|own| own.as_ref().map(|own| own.lineage.incarnations.own));
        Timeline {
            id,
            incarnations: incarnations.collect(),
            lossy_id: if is_lossy { id } else { previous_lossy_id },
            witness: None,
        }
    }

    fn find_floor(&self, generation: &Generation) -> LogState {
        self.list_members(generation).fold(LogState::default(), |floor, ReplicaPosition { log, .. }| LogState {
            vote: if log.vote > floor.vote { log.vote } else { floor.vote },
            last_log_id: floor.last_log_id.max(log.last_log_id),
        })
    }

    fn get_archives(&self) -> Decision<&[Option<ArchiveStatus>]> {
        self.archives.as_deref().ok_or(Step::PollArchives)
    }

    fn list_answers(&self) -> impl Iterator<Item = (usize, &ReplicaPosition)> + Clone {
        self.replicas.iter().enumerate().filter_map(|(index, position)| Some((index, position.as_ref()?)))
    }

    fn list_members<'a>(
        &'a self,
        generation: &Generation,
    ) -> impl Iterator<Item = &'a ReplicaPosition> + Clone + use<'a> {
        let id = generation.id;
        self.replicas.iter().flatten().filter(move |position| position.lineage.get_generation_id() == Some(id))
    }

    /// Lists the replicas in this replica's timeline.
    fn list_participants(&self, generation: &Generation) -> impl Iterator<Item = &ReplicaPosition> {
        let id = self.get_own().lineage.timeline.id;
        self.list_members(generation).filter(move |position| position.lineage.timeline.id == id)
    }

    fn list_absent_replicas(&self) -> impl Iterator<Item = Obstacle> {
        let absent_replicas = self.replicas.iter().zip(0..).filter(|(position, _)| position.is_none());
        absent_replicas.map(|(_, index)| Obstacle::AbsentReplica(ReplicaIndex(index)))
    }
}

fn wait_for_all(obstacles: Vec<Obstacle>) -> Decision<()> {
    if obstacles.is_empty() { Ok(()) } else { Err(Step::Wait(obstacles)) }
}

fn wait_for(obstacle: Obstacle) -> Step {
    Step::Wait(vec![obstacle])
}

fn describe_witness(witness: Witness) -> Obstacle {
    match witness {
        Witness::Replica { index, .. } => Obstacle::ReplicaConflict(index),
        Witness::Origin { index, .. } => Obstacle::ArchiveConflict(index),
    }
}
