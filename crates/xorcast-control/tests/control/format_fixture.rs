//! Pins format version 5: version5.bin has a command of each kind, and the state after each.
//!
//! A field with a default may be added. Until that format is released, `XORCAST_WRITE_FIXTURE=1` accepts any other change.

use std::collections::BTreeMap;

use minicbor::Decoder;
use minicbor::data::Type;
use xorcast_control::{Command, VenueState, decode_stored, encode_stored};
use xorcast_proto::wire::{decode_message, encode_message};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control/version5.bin");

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
        panic!("{description}: {difference}\nIf format 5 is unreleased, run this test with XORCAST_WRITE_FIXTURE=1");
    }
}

fn read_fixture() -> Vec<(Vec<u8>, Vec<u8>)> {
    if std::env::var_os("XORCAST_WRITE_FIXTURE").is_none() {
        return decode_message(&std::fs::read(FIXTURE_PATH).unwrap()).unwrap();
    }
    let mut state = VenueState::default();
    let encode_step = |command: Command| {
        state.apply(&command);
        (encode_stored(&command), encode_stored(&state))
    };
    let steps = Vec::from_iter(crate::stored_format::list_applicable_commands().into_iter().map(encode_step));
    std::fs::write(FIXTURE_PATH, encode_message(&steps)).unwrap();
    steps
}

#[test]
fn stored_commands_and_snapshots_keep_their_fields_and_effects() {
    let mut state = VenueState::default();
    for (index, (command_bytes, state_bytes)) in read_fixture().into_iter().enumerate() {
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
