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

fn apply_write(state: &mut VenueState, command: Command) {
    let (base_revision, conditions) = (state.get_write_revision(), Box::default());
    let response = state.apply(&Command::ApiWrite { base_revision, conditions, command: Box::new(command) });
    assert!(!matches!(response, xorcast_control::Response::Rejected(_)), "{response:?}");
}

fn take_down_clip(state: &mut VenueState, clip_id: &str) {
    apply_write(state, Command::TakeDown { clip_ids: vec![clip_id.to_owned()] });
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
    state.apply(&state.compute_allocation(&parameters));
    let (actual, expected) = (count_assigned_pieces(&state), count_assigned_pieces(&lost_state));
    assert!(
        100 * actual >= 99 * expected,
        "a restore assigns fewer pieces than phones have stored since the backup: {actual} of {expected}"
    );
}
