//! The cases that the simulation does not generate: upgrades, unrelated generations and operators' mistakes.

use xorcast_archive::{ArchiveStatus, LogPosition};
use xorcast_proto::{ReplicaIndex, Timestamp};

use super::*;
use crate::types::to_log_id;

const POSITION: LogPosition = LogPosition { term: 5, leader: 0, index: 90 };

fn create_member(generation: &Generation) -> ReplicaPosition {
    let mut position = ReplicaPosition { voter_count: 3, ..ReplicaPosition::default() };
    (position.lineage.generation, position.log.last_log_id) = (Some(generation.clone()), Some(to_log_id(POSITION)));
    position
}

fn create_restored(generation: &Generation, index: u64) -> ReplicaPosition {
    let restore = Some((generation.clone(), to_log_id(LogPosition { index, ..POSITION })));
    ReplicaPosition { restore, ..ReplicaPosition::default() }
}

fn create_archive(generation: &Generation) -> Option<ArchiveStatus> {
    Some(ArchiveStatus { generation: generation.clone(), position: Some(POSITION), ..ArchiveStatus::default() })
}

/// Each directory's ID is its replica's index.
fn select_step(own_index: usize, replicas: [Option<&ReplicaPosition>; 3], archive: Option<ArchiveStatus>) -> Step {
    let mut replicas = Vec::from(replicas.map(Option::<&_>::cloned));
    replicas.iter_mut().zip(0..).for_each(|(own, id)| own.iter_mut().for_each(|own| own.lineage.directory_id = id));
    Poll { own_index, replicas, archives: Some(vec![archive]) }.select_step(false)
}

#[test]
fn upgrade_needs_all_replicas_and_keeps_only_the_logs_of_their_latest_history() {
    let ancestor = Generation { id: 9_000_000, ..Generation::default() };
    let latest = Generation { id: 5000, replaced_ids: vec![ancestor.id], ..Generation::default() };
    let [lagging, member] = [&ancestor, &latest].map(create_member);
    let absence = Step::Wait(vec![Obstacle::AbsentReplica(ReplicaIndex(0))]);
    assert_eq!(select_step(1, [None, Some(&member), Some(&member)], None), absence);
    let step = select_step(1, [&lagging, &member, &member].map(Some), None);
    let Step::CreateGeneration(generation, _) = step else { panic!("{step:?}") };
    assert_eq!((generation.number, &generation.initial_directory_ids), (1, &vec![1, 2]));

    // Restores by earlier releases reused log IDs, so a directory that has missed the upgrade is never continued.
    let upgraded = create_member(&generation);
    assert!(matches!(select_step(2, [&lagging, &upgraded, &member].map(Some), None), Step::EnterGeneration(..)));
    for returned in [&lagging, &member] {
        assert_eq!(select_step(0, [returned, &upgraded, &upgraded].map(Some), None), Step::AbandonLog);
    }
}

#[test]
fn unrelated_generations_conflict_whatever_their_numbers_and_terms() {
    for number in [0, 1] {
        let generation = Generation { id: 1, number, ..Generation::default() };
        let (member, mut stray) =
            (create_member(&generation), create_member(&Generation { id: 2, number: 3 * number, ..generation }));
        stray.log.last_log_id = Some(to_log_id(LogPosition { term: u64::MAX / 2, ..POSITION }));
        for own_index in 0..3 {
            let step = select_step(own_index, [&member, &member, &stray].map(Some), None);
            assert_eq!(step, Step::Wait(vec![Obstacle::ReplicaConflict(2)]));
        }
    }
    let [member, other] = [1, 2].map(|id| Generation::new(id, []));
    let step = select_step(0, [Some(&create_member(&member)); 3], create_archive(&other));
    assert_eq!(step, Step::Wait(vec![Obstacle::ArchiveConflict(0)]));
}

#[test]
fn restore_begins_only_beside_empty_directories_and_copies_of_itself() {
    let previous = Generation::new(1, []);
    let generation = Generation { restored_at: Some(Timestamp(1)), ..Generation::new(2, [&previous]) };
    let (empty, member, restored) =
        (ReplicaPosition::default(), create_member(&previous), create_restored(&generation, 90));
    let conflict = Step::Wait(vec![Obstacle::RestoreConflict { restored: 1, other: 2 }]);
    for own_index in 0..3 {
        assert_eq!(select_step(own_index, [&empty, &restored, &member].map(Some), None), conflict);
    }
    let [copy, other] = [90, 91].map(|index| create_restored(&Generation::new(3, [&previous]), index));
    assert_eq!(select_step(1, [&empty, &restored, &other].map(Some), None), conflict);
    let step = select_step(1, [&empty, &restored, &copy].map(Some), create_archive(&previous));
    assert!(matches!(&step, Step::CreateGeneration(created, _) if created.id == generation.id), "{step:?}");
}

#[test]
fn empty_replicas_begin_no_cluster_beside_an_archive_or_a_changed_configuration() {
    let empty = ReplicaPosition::default();
    let revised = ReplicaPosition { config_revision: 4, ..ReplicaPosition::default() };
    assert!(matches!(select_step(0, [Some(&empty); 3], Some(ArchiveStatus::default())), Step::CreateGeneration(..)));
    for own_index in 0..3 {
        let archives = Some(vec![Some(ArchiveStatus::default()), None]);
        let step = Poll { own_index, replicas: vec![Some(empty.clone()); 3], archives }.select_step(false);
        assert_eq!(step, Step::Wait(vec![Obstacle::AbsentOriginAtFirstStart(1)]));
    }
    for (last, archive) in [(&revised, None), (&empty, create_archive(&Generation::new(1, [])))] {
        assert!(matches!(select_step(0, [&empty, &empty, last].map(Some), archive), Step::RefuseEmptyCluster { .. }));
    }
}

#[test]
fn majority_of_copied_directories_needs_all_replicas_and_all_origins() {
    let generation = Generation::new(1, []);
    let (member, mut copy) = (create_member(&generation), create_member(&generation));
    copy.lineage.is_replaced = true;
    let step = select_step(0, [Some(&copy), Some(&copy), None], create_archive(&generation));
    assert_eq!(step, Step::Wait(vec![Obstacle::AbsentReplica(ReplicaIndex(2))]));
    let replicas = [&copy, &copy, &member].map(Some);
    assert_eq!(select_step(0, replicas, None), Step::Wait(vec![Obstacle::AbsentOrigin(0)]));
    assert!(matches!(select_step(0, replicas, Some(ArchiveStatus::default())), Step::CreateTimeline { .. }));
}
