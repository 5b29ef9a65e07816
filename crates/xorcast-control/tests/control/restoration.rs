//! What a state learns from the origins' records after it has lost writes.

use xorcast_control::{Command, LegacyState, VenueState};
use xorcast_proto::Timestamp;
use xorcast_proto::wire::encode_message;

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
