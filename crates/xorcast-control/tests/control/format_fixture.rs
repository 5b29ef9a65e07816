//! Pins format version 5: version5.bin has a command of each kind, and the state after each. version5_level2.bin has
//! what command level 2 adds.
//!
//! A field with a default may be added. Until level 2 is released, `XORCAST_WRITE_FIXTURE=1` accepts any other change of it.

use std::collections::BTreeMap;

use minicbor::Decoder;
use minicbor::data::Type;
use xorcast_control::{Command, VenueState, decode_stored, encode_stored};
use xorcast_proto::wire::{decode_message, encode_message};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control/version5.bin");
const LEVEL_2_FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control/version5_level2.bin");

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    Map(BTreeMap<Value, Value>),
    Array(Vec<Value>),
    Text(String),
    Other(Vec<u8>),
}

fn parse_value(decoder: &mut Decoder) -> Value {
    let parse_items = |decoder: &mut Decoder, count: Option<u64>| {
        let mut items = Vec::new();
        while count.map_or_else(|| decoder.datatype().unwrap() != Type::Break, |count| (items.len() as u64) < count) {
            items.push(parse_value(decoder));
        }
        decoder.set_position(decoder.position() + usize::from(count.is_none()));
        items
    };
    match decoder.datatype().unwrap() {
        Type::Map | Type::MapIndef => {
            let count = decoder.map().unwrap().map(|count| 2 * count);
            Value::Map(parse_items(decoder, count).chunks(2).map(|pair| (pair[0].clone(), pair[1].clone())).collect())
        }
        Type::Array | Type::ArrayIndef => {
            let count = decoder.array().unwrap();
            Value::Array(parse_items(decoder, count))
        }
        Type::String => Value::Text(decoder.str().unwrap().to_owned()),
        _ => {
            let start = decoder.position();
            decoder.skip().unwrap();
            Value::Other(decoder.input()[start..decoder.position()].to_vec())
        }
    }
}

/// Returns the path of the first part of `stored` that `actual` lacks. The elements of a hash set have any order.
fn find_difference(stored: &Value, actual: &Value) -> Option<String> {
    match (stored, actual) {
        (Value::Map(stored), Value::Map(actual)) => stored.iter().find_map(|(key, value)| {
            let path = actual.get(key).map_or(Some(" is missing".to_owned()), |own| find_difference(value, own))?;
            Some(format!("/{key:?}{path}"))
        }),
        (Value::Array(stored), Value::Array(actual)) if stored.len() == actual.len() => {
            let is_permutation = stored.iter().all(|item| actual.contains(item));
            stored.iter().zip(actual).find_map(|(item, own)| find_difference(item, own)).filter(|_| !is_permutation)
        }
        _ => (stored != actual).then(|| format!(" is {actual:?}; expected {stored:?}")),
    }
}

fn assert_includes(stored: &[u8], actual: &[u8], description: &str) {
    let [stored, actual] = [stored, actual].map(|bytes| parse_value(&mut Decoder::new(bytes)));
    if let Some(difference) = find_difference(&stored, &actual) {
        panic!(
            "{description}: {difference}\nFor an unreleased command level, run this test with XORCAST_WRITE_FIXTURE=1"
        );
    }
}

fn write_fixture(path: &str, mut state: VenueState, commands: Vec<Command>) {
    let encode_step = |command: Command| {
        state.apply(&command);
        (encode_stored(&command), encode_stored(&state))
    };
    let steps = Vec::from_iter(commands.into_iter().map(encode_step));
    std::fs::write(path, encode_message(&steps)).unwrap();
}

#[test]
fn stored_commands_and_snapshots_keep_their_fields_and_effects() {
    check_fixture(FIXTURE_PATH, VenueState::default());
}

#[test]
fn stored_commands_and_snapshots_of_level_2_keep_their_fields_and_effects() {
    // A restore sets this field without a command.
    let mut state = VenueState::default();
    state.set_restored_config_revision(1);
    if std::env::var_os("XORCAST_WRITE_FIXTURE").is_some() {
        write_fixture(LEVEL_2_FIXTURE_PATH, state.clone(), crate::stored_format::list_level_2_commands());
    }
    check_fixture(LEVEL_2_FIXTURE_PATH, state);
}

/// The encoding omits a field that has its default, so the fixture pins only those that its commands have set.
#[test]
fn fixture_of_level_2_has_each_new_name() {
    let steps = read_fixture(LEVEL_2_FIXTURE_PATH);
    let (commands, snapshots): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
    let command_names = "RecordPhoneTokenRequest WithToken CancelWrite requested_at is_generated";
    let snapshot_names =
        "cancelled_ids config_revision kept_token_ids retired_day_count returned_phones ErasureBucket Weight";
    for (values, names) in [(commands, command_names), (snapshots, snapshot_names)] {
        let bytes = values.concat();
        for name in names.split(' ') {
            let encoded_name = encode_stored(&name);
            assert!(bytes.windows(encoded_name.len()).any(|window| window == encoded_name), "{name} is missing");
        }
    }
}

/// Returns each encoded command with the snapshot after it.
fn read_fixture(path: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
    decode_message(&std::fs::read(path).unwrap()).unwrap()
}

/// `state` precedes the first command.
fn check_fixture(path: &str, mut state: VenueState) {
    for (index, (command_bytes, state_bytes)) in read_fixture(path).into_iter().enumerate() {
        let command: Command = decode_stored(&command_bytes).unwrap();
        assert_includes(&command_bytes, &encode_stored(&command), &format!("command {index}"));
        // The API's bodies refuse unknown fields, so an earlier replica could not read one that has its default.
        if matches!(command, Command::Publish(_) | Command::UpdateClips(_) | Command::SetForecast(_)) {
            assert_includes(&encode_stored(&command), &command_bytes, "a new field needs `skip_serializing_if`");
        }
        let snapshot: VenueState = decode_stored(&state_bytes).unwrap();
        assert_includes(&state_bytes, &encode_stored(&snapshot), &format!("snapshot {index}"));
        state.apply(&command);
        assert_includes(&state_bytes, &encode_stored(&state), &format!("the effect of command {index}"));
    }
}
