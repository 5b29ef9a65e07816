//! Replays logs that releases 0.1.0 to 0.4.0 applied: random commands of every kind, accepted, refused and rejected.

use xorcast_control::{LegacyState, VenueState};
use xorcast_proto::wire::decode_message;

/// `fixture` holds runs of commands, each with the state that the release had after it.
fn check_replay(mut state: LegacyState, format_version: u32, fixture: &[u8]) -> LegacyState {
    for (commands, snapshot) in decode_message::<Vec<(Vec<&[u8]>, &[u8])>>(fixture).unwrap() {
        commands.iter().for_each(|bytes| state.replay_command(format_version, bytes).unwrap());
        let expected = LegacyState::decode_state(format_version, snapshot).unwrap();
        assert_eq!(state, expected);
        let (saved_version, saved_bytes) = state.encode_state();
        assert_eq!(LegacyState::decode_state(saved_version, &saved_bytes).unwrap(), expected);
        assert_eq!(VenueState::from(state), VenueState::from(expected.clone()));
        state = expected;
    }
    state
}

/// Each release continued the log of the one before.
#[test]
fn replay_from_each_snapshot_reaches_the_next() {
    let state = check_replay(LegacyState::default(), 1, include_bytes!("version1.bin"));
    let state = check_replay(state, 2, include_bytes!("version2.bin"));
    let state = check_replay(state, 3, include_bytes!("version3.bin"));
    check_replay(state, 4, include_bytes!("version4.bin"));
}

#[test]
fn empty_state_converts_to_the_initial_one() {
    assert_eq!(VenueState::from(LegacyState::default()), VenueState::default());
}
