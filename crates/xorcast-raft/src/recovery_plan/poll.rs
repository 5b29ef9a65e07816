//! What the replicas and the archives have answered.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use xorcast_archive::{ArchiveStatus, Generation};
use xorcast_proto::ReplicaIndex;

use super::{Decision, Step};
use crate::lineage::{Lineage, Timeline};
use crate::storage::{LogState, RestoreMarker};
use crate::types::LogId;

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
    /// The number of replicas in that configuration.
    pub replica_count: usize,
    /// The number of voters at the end of the log. It is below `replica_count` until the log has the added replicas.
    pub voter_count: usize,
}

impl ReplicaPosition {
    /// Returns the generation of the replica's log, unless that is empty.
    pub(super) fn get_log_generation(&self) -> Option<&Generation> {
        self.lineage.generation.as_ref().filter(|_| self.log.last_log_id.is_some())
    }

    pub(super) fn is_in(&self, generation: &Generation) -> bool {
        self.lineage.get_generation_id() == Some(generation.id)
    }

    /// Returns whether `generation` has settled the replica's restore.
    pub(super) fn is_restore_settled(&self, generation: &Generation) -> bool {
        self.restore.as_ref().is_none_or(|(restored, _)| {
            restored.id == generation.id
                || generation.replaces(restored)
                || generation.initial_directory_ids.contains(&self.lineage.directory_id)
        })
    }
}

/// The answers of one poll, by index. `None` is a server that has not answered.
pub struct Poll {
    pub own_index: usize,
    pub replicas: Vec<Option<ReplicaPosition>>,
    /// `None` if the archives have not been asked.
    pub archives: Option<Vec<Option<ArchiveStatus>>>,
}

impl Poll {
    pub(super) fn get_own(&self) -> &ReplicaPosition {
        self.replicas[self.own_index].as_ref().expect("a poll includes the replica's own position")
    }

    /// Returns the highest timeline of `generation`.
    pub(super) fn find_timeline(&self, generation: &Generation) -> Option<&Timeline> {
        self.list_members(generation).map(|position| &position.lineage.timeline).max_by_key(|timeline| timeline.id)
    }

    pub(super) fn find_floor(&self, generation: &Generation) -> LogState {
        self.list_members(generation).map(|position| position.log).fold(LogState::default(), LogState::merge)
    }

    /// Returns the replica with the highest log, if that log lacks some replicas as voters.
    pub(super) fn find_log_without_voters(&self, generation: &Generation) -> Option<usize> {
        let members = self.list_answers().filter(|(_, position)| position.is_in(generation));
        let (index, highest) = members.max_by_key(|&(index, position)| (position.log.last_log_id, Reverse(index)))?;
        (highest.voter_count < self.replicas.len()).then_some(index)
    }

    pub(super) fn create_timeline(&self, previous_lossy_id: u64, is_lossy: bool) -> Timeline {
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

    pub(super) fn get_archives(&self) -> Decision<&[Option<ArchiveStatus>]> {
        self.archives.as_deref().ok_or(Step::PollArchives)
    }

    pub(super) fn list_absent_origins(&self) -> Decision<impl Iterator<Item = usize>> {
        Ok(self.get_archives()?.iter().enumerate().filter(|(_, archive)| archive.is_none()).map(|(index, _)| index))
    }

    pub(super) fn list_answers(&self) -> impl Iterator<Item = (usize, &ReplicaPosition)> + Clone {
        self.replicas.iter().enumerate().filter_map(|(index, position)| Some((index, position.as_ref()?)))
    }

    pub(super) fn list_members<'a>(
        &'a self,
        generation: &Generation,
    ) -> impl Iterator<Item = &'a ReplicaPosition> + Clone + use<'a> {
        let id = generation.id;
        self.replicas.iter().flatten().filter(move |position| position.lineage.get_generation_id() == Some(id))
    }

    /// Lists the replicas in this replica's timeline.
    pub(super) fn list_participants(&self, generation: &Generation) -> impl Iterator<Item = (usize, &ReplicaPosition)> {
        let id = self.get_own().lineage.timeline.id;
        self.list_answers()
            .filter(move |(_, position)| position.is_in(generation) && position.lineage.timeline.id == id)
    }

    pub(super) fn list_absent_replicas(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.replicas.iter().zip(0..).filter(|(position, _)| position.is_none()).map(|(_, index)| ReplicaIndex(index))
    }
}
