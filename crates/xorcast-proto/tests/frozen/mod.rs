//! Messages as release 0.5.0 sends them. Apps stay months behind, and servers upgrade one at a time, so every later
//! release must decode them. Each crate's tests include this module for their own types.
//!
//! A line of protocol5.txt has a name and an encoding in hexadecimal. Never change one: give a new field a default
//! instead. Add a line for each new kind of message.
#![allow(dead_code)]

use xorcast_proto::cbor::{DecodeCbor, decode_cbor, encode_cbor};

/// Exceeds the number of every variant.
const KIND_LIMIT: u8 = u8::MAX;

/// Returns the encodings with `name`, of which there must be one.
pub fn list_encodings(name: &str) -> Vec<Vec<u8>> {
    let decode_hex = |text: &str| {
        (0..text.len()).step_by(2).map(|index| u8::from_str_radix(&text[index..][..2], 16).unwrap()).collect()
    };
    let texts = include_str!("protocol5.txt").lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let encodings = Vec::from_iter(texts.map(decode_hex));
    assert!(!encodings.is_empty(), "protocol5.txt has no {name}");
    encodings
}

pub fn assert_decodable<T: DecodeCbor>(name: &str) {
    for (index, bytes) in list_encodings(name).iter().enumerate() {
        let result = decode_cbor::<T>(bytes).map(|message| message.is_some());
        assert!(matches!(result, Ok(true)), "{name} with index {index}: {result:?}");
    }
}

/// Like [`assert_decodable`] for an enum, and requires an encoding of each of its variants.
pub fn assert_variants_decodable<T: DecodeCbor>(name: &str) {
    assert_decodable::<T>(name);
    let encodings = list_encodings(name);
    for kind in 0..KIND_LIMIT {
        let empty_message = encode_cbor(&(kind, [0u8; 0]));
        let is_frozen = encodings.iter().any(|bytes| bytes.starts_with(empty_message.split_last().unwrap().1));
        let is_unknown = matches!(decode_cbor::<T>(&empty_message), Ok(None));
        assert!(is_frozen || is_unknown, "protocol5.txt lacks the {name} of kind {kind}");
    }
}
