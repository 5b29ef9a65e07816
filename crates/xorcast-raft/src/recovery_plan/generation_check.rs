//! Finds the cluster's generation, or plans a new one.

use std::cmp::Reverse;

use xorcast_archive::{ArchiveStatus, Generation};

use super::{Decision, Poll, Step, wait_for_all};
use crate::obstacle::Obstacle;
use crate::runtime::generate_random_u64;

impl Poll {
    /// Returns the cluster's generation, if this replica is in it.
    pub(super) fn check_generation(&self, is_current: bool) -> Decision<&Generation> {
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
            true => Step::EnterGeneration(
                Box::new(generation.clone()),
                self.find_timeline(generation).cloned().unwrap_or_default(),
            ),
            false => Step::AbandonLog,
        })
    }

    /// Returns the generation whose logs have replaced all others. `Err` has a replica with an unrelated log.
    fn find_generation(&self) -> Result<Option<&Generation>, usize> {
        let logs =
            Vec::from_iter(self.list_answers().filter_map(|(index, own)| Some((index, own.get_log_generation()?))));
        let count_logs = |id| logs.iter().filter(|(_, generation)| generation.id == id).count();
        let is_replaced = |generation| logs.iter().any(|(_, other)| other.replaces(generation));
        let latest = logs.iter().map(|&(_, generation)| generation).filter(|&generation| !is_replaced(generation));
        let Some(latest) = latest.max_by_key(|generation| count_logs(generation.id)) else { return Ok(None) };
        let unrelated = logs.iter().find(|(_, other)| other.id != latest.id && !latest.replaces(other));
        unrelated.map_or(Ok(Some(latest)), |&(index, _)| Err(index))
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
        wait_for_all(self.list_absent_replicas().map(Obstacle::AbsentReplica).collect())?;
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
        if legacy.is_none() && restores.is_empty() {
            self.check_first_start(creator)?;
        }
        if creator != self.own_index {
            return Err(Step::Wait(Vec::new()));
        }
        self.check_archive_generations(&generation)?;
        generation.initial_directory_ids = initial_positions.map(|(_, own)| own.lineage.directory_id).collect();
        Ok(Step::CreateGeneration(Box::new(generation), self.create_timeline(0, false)))
    }

    /// Succeeds if every origin has answered that its archive is empty, and no configuration has been changed.
    /// One empty archive proves nothing about the others, because its disk can have been replaced too.
    fn check_first_start(&self, creator: usize) -> Decision<()> {
        let archives = self.get_archives()?;
        let archive = archives.iter().position(|archive| archive.as_ref().is_some_and(|own| own.position.is_some()));
        let revised = self.list_answers().find(|(_, position)| position.config_revision > 0);
        let evidence =
            archive.map(|index| format!("origin {index} has a log archive")).or(revised.map(|(index, own)| {
                format!("the configuration of replica {index} is at revision {}", own.config_revision)
            }));
        match evidence {
            Some(evidence) if creator == self.own_index => Err(Step::RefuseEmptyCluster { evidence }),
            Some(_) => Err(Step::Wait(Vec::new())),
            None => wait_for_all(self.list_absent_origins()?.map(Obstacle::AbsentOriginAtFirstStart).collect()),
        }
    }

    pub(super) fn check_archive_generations(&self, generation: &Generation) -> Decision<()> {
        let has_conflict = |own: &Option<ArchiveStatus>| own.as_ref().is_some_and(|own| own.conflicts_with(generation));
        let origin_index = self.get_archives()?.iter().position(has_conflict);
        wait_for_all(Vec::from_iter(origin_index.map(Obstacle::ArchiveConflict)))
    }
}

fn wait_for(obstacle: Obstacle) -> Step {
    Step::Wait(vec![obstacle])
}
