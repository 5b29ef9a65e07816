//! What a state learns from the origins' records after it has lost writes.

use xorcast_api::CatalogRecord;
use xorcast_control::{Command, LegacyState, LostChange, VenueState, WriteConditions};
use xorcast_proto::Timestamp;
use xorcast_proto::wire::encode_message;

use crate::venue::create_publication;

const HOUR_US: u64 = 3_600_000_000;

fn get_time(hour: u64) -> Timestamp {
    Timestamp((500_000 + hour) * HOUR_US)
}

/// Release 0.3.0 leaves the origins' records of an abandoned upgrade in place.
#[test]
fn record_from_before_a_restore_by_format_version_3_shows_no_loss() {
    const RESTORE_VARIANT_INDEX: u32 = 15;
    let mut legacy_state = LegacyState::default();
    legacy_state.replay_command(3, &encode_message(&(RESTORE_VARIANT_INDEX, get_time(2), Vec::<u64>::new()))).unwrap();
    let mut state = VenueState::from(legacy_state);
    assert_eq!(state.get_unconfirmed_restore_time(), Some(get_time(2)));
    state.apply(&Command::ConfirmRestore);
    state.apply(&Command::BeginHistory { history_id: 1, now: get_time(4) });
    assert_eq!([1, 3].map(|hour| state.needs_origin_memory(0, get_time(hour).0)), [false, true]);
}

/// Returns the state after a restore of `backup` at `hour`, which has read `records` of origins 0 and up.
fn restore_state(backup: &VenueState, hour: u64, records: &[&CatalogRecord]) -> VenueState {
    let (mut state, now) = (backup.clone(), get_time(hour));
    state.apply(&Command::Restore { restored_at: now, now });
    state.apply(&Command::BeginHistory { history_id: hour, now });
    for (origin_index, &record) in (0..).zip(records) {
        state.apply(&Command::MergeOriginMemory {
            now,
            origin_index,
            revoked_token_ids: vec![],
            catalog: record.clone(),
        });
    }
    state
}

#[test]
fn second_restore_names_the_changes_of_an_origin_that_missed_the_first() {
    let mut backup = VenueState::default();
    backup.apply(&Command::Publish(vec![create_publication("foul", 1, None)]));
    let mut lost_state = backup.clone();
    lost_state.apply(&Command::ApiWrite {
        base_revision: 0,
        conditions: Box::new(WriteConditions::default()),
        command: Box::new(Command::TakeDown { clip_ids: vec!["foul".to_owned()] }),
    });
    let (stale_record, last_record) = (backup.build_catalog_record(), lost_state.build_catalog_record());
    let count_takedowns = |state: VenueState| state.list_lost_changes(LostChange::Takedown).count();
    assert_eq!(count_takedowns(restore_state(&backup, 1, &[&stale_record, &last_record])), 1);

    let later_record = restore_state(&backup, 1, &[&stale_record]).build_catalog_record();
    let takedown_count = count_takedowns(restore_state(&backup, 2, &[&later_record, &last_record]));
    assert_eq!(takedown_count, 1, "known bug: the record of a restore hides that of an origin which was down");
}

fn apply_write(state: &mut VenueState, command: Command) {
    let (base_revision, conditions) = (state.get_write_revision(), Box::default());
    let response = state.apply(&Command::ApiWrite { base_revision, conditions, command: Box::new(command) });
    assert!(!matches!(response, xorcast_control::Response::Rejected(_)), "{response:?}");
}

fn take_down_clip(state: &mut VenueState, clip_id: &str) {
    apply_write(state, Command::TakeDown { clip_ids: vec![clip_id.to_owned()] });
}

/// Returns the clip IDs of the lost takedowns, replacements and publications.
fn list_lost_changes(state: &VenueState) -> [String; 3] {
    [LostChange::Takedown, LostChange::Replacement, LostChange::Publication]
        .map(|kind| Vec::from_iter(state.list_lost_changes(kind)).join(" "))
}

#[test]
fn restore_names_the_last_change_of_each_clip_from_the_records_of_two_histories() {
    let publish_clip = |state: &mut _, clip_id, seed| {
        apply_write(state, Command::Publish(vec![create_publication(clip_id, seed, None)]));
    };
    let mut backup = VenueState::default();
    for (clip_id, seed) in [("foul", 1), ("lineup", 2), ("interview", 3), ("preview", 4)] {
        publish_clip(&mut backup, clip_id, seed);
    }
    let mut first_history = backup.clone();
    for (clip_id, seed) in [("lineup", 5), ("goal", 6), ("interview", 7)] {
        publish_clip(&mut first_history, clip_id, seed);
    }
    take_down_clip(&mut first_history, "foul");
    take_down_clip(&mut first_history, "preview");

    let mut second_history = restore_state(&backup, 1, &[&backup.build_catalog_record()]);
    apply_write(&mut second_history, Command::ConfirmRestore);
    let second_backup = second_history.clone();
    take_down_clip(&mut second_history, "interview");
    publish_clip(&mut second_history, "preview", 8);

    let (first_record, second_record) = (first_history.build_catalog_record(), second_history.build_catalog_record());
    for backup in [&backup, &second_backup] {
        for records in [[&first_record, &second_record], [&second_record, &first_record]] {
            let mut state = restore_state(backup, 2, &records);
            assert_eq!(list_lost_changes(&state), ["foul interview", "lineup preview", "goal"]);

            // The changes that the operator has accepted as lost are not named again.
            apply_write(&mut state, Command::SetPhase(xorcast_control::Phase::Live));
            let state = restore_state(backup, 3, &[&first_record, &state.build_catalog_record()]);
            assert_eq!(list_lost_changes(&state), ["", "", ""]);
        }
    }
}

#[test]
fn revocation_reaches_a_token_that_was_issued_after_the_backup() {
    let (backup, scope) = (VenueState::default(), xorcast_api::TokenScope::Operator);
    let token =
        xorcast_api::StaffToken { token_id: 5, scope, issuer_token_id: 9, issued_at_unix_s: 1, expires_at_unix_s: 2 };
    let mut lost_state = backup.clone();
    apply_write(&mut lost_state, Command::RecordToken { token, signer: [6; 32] });
    let mut state = restore_state(&backup, 1, &[&lost_state.build_catalog_record()]);
    apply_write(&mut state, Command::RevokeToken { token_id: 9, kept_token_ids: vec![], keeps_phone_tokens: false });
    assert!(state.get_revoked_token_ids().contains(&5));
}

#[test]
fn restore_of_a_backup_without_phones_changes_no_layout() {
    let [first_parameters, parameters] = [1000, 30].map(|phones_per_cell| xorcast_proto::VenueParameters {
        phones_per_cell,
        typical_quota_bytes: 5_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    });
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(f64::from(index).powf(-1.5)));
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish((1..=20).map(create_clip).collect()));
    backup.apply(&backup.compute_allocation(&first_parameters));
    let has_same_layouts = |mut state: VenueState| {
        take_down_clip(&mut state, "clip-1");
        assert_eq!(state.apply(&state.compute_allocation(&parameters)), xorcast_control::Response::Done);
        let layouts = Vec::from_iter(backup.get_allocation().clips.iter().map(|clip| clip.layout));
        state.get_allocation().clips.iter().all(|clip| layouts.contains(&clip.layout))
    };
    assert_eq!([backup.clone(), restore_state(&backup, 1, &[])].map(has_same_layouts), [false, true]);
}

#[test]
fn stale_record_in_a_discarded_restore_hides_no_takedown() {
    let (first_backup, mut second_backup) = (VenueState::default(), VenueState::default());
    apply_write(&mut second_backup, Command::Publish(vec![create_publication("foul", 1, None)]));
    let mut lost_state = second_backup.clone();
    take_down_clip(&mut lost_state, "foul");
    let (stale_record, last_record) = (second_backup.build_catalog_record(), lost_state.build_catalog_record());
    for records in [[&stale_record, &last_record], [&last_record, &stale_record]] {
        let record = restore_state(&first_backup, 1, &records).build_catalog_record();
        assert_eq!(list_lost_changes(&restore_state(&second_backup, 2, &[&record])), ["foul", "", ""]);
    }
}

/// Release 0.3.0 has continued on copies from before the first upgrade, and has taken `foul` down.
#[test]
fn second_upgrade_names_only_the_changes_of_the_abandoned_one() {
    const API_WRITE_VARIANT_INDEX: u32 = 21;
    let mut first_upgrade = VenueState::default();
    let publications = [("foul", 1), ("goal", 2)].map(|(clip_id, seed)| create_publication(clip_id, seed, None));
    first_upgrade.apply(&Command::BeginHistory { history_id: 1, now: get_time(1) });
    apply_write(&mut first_upgrade, Command::Publish(publications.into()));
    let mut catalog = first_upgrade.build_catalog_record();
    catalog.clip_revisions.remove("foul");

    let mut legacy_state = LegacyState::default();
    legacy_state
        .replay_command(3, &encode_message(&(API_WRITE_VARIANT_INDEX, 0u64, Command::SetPeering(true))))
        .unwrap();
    let mut state = VenueState::from(legacy_state);
    state.apply(&Command::MergeOriginMemory { now: get_time(2), origin_index: 0, revoked_token_ids: vec![], catalog });
    assert_eq!(list_lost_changes(&state), ["", "", "goal"]);
}

#[test]
fn empty_cluster_beside_used_origins_changes_layouts_until_a_phone_enrols() {
    let parameters = xorcast_proto::VenueParameters {
        phones_per_cell: 30,
        typical_quota_bytes: 5_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let first_parameters = xorcast_proto::VenueParameters { phones_per_cell: 1000, ..parameters.clone() };
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(f64::from(index).powf(-1.5)));
    let allocate_layouts = |state: &mut VenueState, parameters| {
        assert_eq!(state.apply(&state.compute_allocation(parameters)), xorcast_control::Response::Done);
        Vec::from_iter(state.get_allocation().clips.iter().map(|clip| clip.layout))
    };
    let (mut state, mut lost_state) = (VenueState::default(), VenueState::default());
    apply_write(&mut lost_state, Command::Publish(vec![create_clip(21)]));
    let catalog = lost_state.build_catalog_record();
    state.apply(&Command::MergeOriginMemory { now: get_time(1), origin_index: 0, revoked_token_ids: vec![], catalog });
    apply_write(&mut state, Command::Publish((1..=20).map(create_clip).collect()));
    let [first, second] = [&first_parameters, &parameters].map(|venue| allocate_layouts(&mut state, venue));
    assert!(second.iter().any(|layout| !first.contains(layout)));
}

#[test]
fn restore_names_a_replacement_that_a_confirmed_restore_of_an_earlier_backup_has_dropped() {
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish(vec![create_publication("goal", 1, None)]));
    for (seed, expected) in [(1, ""), (2, "goal")] {
        let mut lost_state = backup.clone();
        take_down_clip(&mut lost_state, "goal");
        apply_write(&mut lost_state, Command::Publish(vec![create_publication("goal", seed, None)]));
        let mut first_restore = restore_state(&VenueState::default(), 1, &[&lost_state.build_catalog_record()]);
        apply_write(&mut first_restore, Command::SetPhase(xorcast_control::Phase::Placement));
        let state = restore_state(&backup, 2, &[&first_restore.build_catalog_record()]);
        assert_eq!(list_lost_changes(&state), ["", expected, ""]);
        let mut records = [first_restore.build_catalog_record(), first_restore.build_catalog_record()];
        records[1].revision += 1;
        assert_eq!(list_lost_changes(&restore_state(&backup, 2, &records.each_ref())), ["", expected, ""]);
    }
}

/// Replicas with replaced directories read an origin before they commit `BeginHistory`.
#[test]
fn record_from_before_a_restore_by_format_version_3_shows_no_loss_before_the_first_history() {
    const RESTORE_VARIANT_INDEX: u32 = 15;
    let mut legacy_state = LegacyState::default();
    legacy_state.replay_command(3, &encode_message(&(RESTORE_VARIANT_INDEX, get_time(2), Vec::<u64>::new()))).unwrap();
    let mut state = VenueState::from(legacy_state);
    state.apply(&Command::ConfirmRestore);
    assert_eq!([1, 3].map(|hour| state.needs_origin_memory(0, get_time(hour).0)), [false, true]);
}

#[test]
fn clips_that_a_backup_has_not_allocated_keep_their_pieces() {
    let parameters = xorcast_proto::VenueParameters {
        phones_per_cell: 10,
        typical_quota_bytes: 18_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(1.0));
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish((1..=3).map(create_clip).collect()));
    backup.apply(&backup.compute_allocation(&parameters));
    apply_write(&mut backup, Command::Publish((4..=33).map(create_clip).collect()));
    let mut lost_state = backup.clone();
    lost_state.apply(&lost_state.compute_allocation(&parameters));
    lost_state.apply(&Command::Enrol {
        phone: xorcast_proto::PhoneId(1),
        ticket_cell: xorcast_proto::CellId(0),
        quota_bytes: parameters.typical_quota_bytes,
        options: Default::default(),
    });
    let mut state = restore_state(&backup, 1, &[]);
    state.apply(&Command::AdoptLayouts(lost_state.list_frozen_layouts().collect()));
    assert_eq!(state.apply(&state.compute_allocation(&parameters)), xorcast_control::Response::Done);
    assert_eq!(state.get_allocation().clips, lost_state.get_allocation().clips);
}

/// See journal/bugs/restore-adopts-layouts-of-lost-catalog.md.
#[test]
#[should_panic(expected = "known bug: the adopted layouts do not suit the restored catalog")]
fn clips_that_a_lost_publication_displaced_get_their_allocation_back() {
    let parameters = xorcast_proto::VenueParameters {
        phones_per_cell: 10,
        typical_quota_bytes: 18_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let create_clip = |index, weight| create_publication(&format!("clip-{index}"), index, Some(weight));
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish((1..=33).map(|index| create_clip(index, 1.0)).collect()));
    backup.apply(&backup.compute_allocation(&parameters));
    let mut lost_state = backup.clone();
    apply_write(&mut lost_state, Command::Publish((34..=73).map(|index| create_clip(index, 50.0)).collect()));
    lost_state.apply(&lost_state.compute_allocation(&parameters));
    lost_state.apply(&Command::Enrol {
        phone: xorcast_proto::PhoneId(1),
        ticket_cell: xorcast_proto::CellId(0),
        quota_bytes: parameters.typical_quota_bytes,
        options: Default::default(),
    });
    let mut state = restore_state(&backup, 1, &[]);
    state.apply(&Command::AdoptLayouts(lost_state.list_frozen_layouts().collect()));
    state.apply(&state.compute_allocation(&parameters));
    assert_eq!(
        state.get_allocation().clips[0],
        backup.get_allocation().clips[0],
        "known bug: the adopted layouts do not suit the restored catalog"
    );
}

/// See journal/bugs/restore-evicts-refilled-pieces.md.
#[test]
fn restore_keeps_the_pieces_that_phones_have_stored_since_the_backup() {
    use xorcast_control::Phase;
    let parameters = xorcast_proto::VenueParameters {
        cell_count: 1,
        phones_per_cell: 200,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let count_assigned_pieces = |state: &VenueState| -> u32 {
        state.get_assignment(xorcast_proto::PhoneId(0)).unwrap().entries.iter().map(|entry| entry.piece_count).sum()
    };
    let mut backup = crate::venue::create_filled_state(&parameters, 100);
    apply_write(&mut backup, Command::TakeDown { clip_ids: (0..40).map(|index| format!("clip-{index}")).collect() });
    backup.apply(&backup.compute_allocation(&parameters));
    let mut lost_state = backup.clone();
    for _ in 0..5 {
        for phase in [Phase::Live, Phase::Closed, Phase::Placement] {
            apply_write(&mut lost_state, Command::SetPhase(phase));
        }
        lost_state.apply(&lost_state.compute_allocation(&parameters));
    }
    let mut state = restore_state(&backup, 1, &[]);
    state.apply(&Command::AdoptLayouts(lost_state.list_frozen_layouts().collect()));
    state.apply(&state.compute_allocation(&parameters));
    let (actual, expected) = (count_assigned_pieces(&state), count_assigned_pieces(&lost_state));
    assert!(
        100 * actual >= 99 * expected,
        "a restore assigns fewer pieces than phones have stored since the backup: {actual} of {expected}"
    );
}
