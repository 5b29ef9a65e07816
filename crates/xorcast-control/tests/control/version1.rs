//! Replays a log that release 0.1.0 applied: 400 random commands of every kind, accepted, refused and rejected.

use xorcast_control::{VenueState, Version1State};
use xorcast_proto::wire::{decode_message, encode_message};

/// Returns runs of commands, each with the state that the release had after it.
fn read_fixture() -> Vec<(Vec<&'static [u8]>, &'static [u8])> {
    decode_message(include_bytes!("version1.bin")).unwrap()
}

#[test]
fn replay_from_each_snapshot_reaches_the_next() {
    let mut state = Version1State::default();
    for (commands, snapshot) in read_fixture() {
        commands.iter().for_each(|bytes| state.replay_command(bytes).unwrap());
        let expected = decode_message(snapshot).unwrap();
        assert_eq!(state, expected);
        assert_eq!(decode_message::<Version1State>(&encode_message(&state)).unwrap(), expected);
        assert_eq!(VenueState::from(state), VenueState::from(expected.clone()));
        state = expected;
    }
}
