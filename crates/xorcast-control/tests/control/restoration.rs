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
#[should_panic(expected = "known bug: the record of a restore hides that of an origin which was down")]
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
