//! Decoding never panics, and a decoded message survives a round trip.
#![no_main]

use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{CoordinatorMessage, OriginRequest, OriginResponse, PhoneMessage};

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(bytes: &[u8]) {
    if let Ok(message) = decode_message::<T>(bytes) {
        assert_eq!(decode_message::<T>(&encode_message(&message)).unwrap(), message);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip::<PhoneMessage>(bytes);
    check_round_trip::<CoordinatorMessage>(bytes);
    check_round_trip::<OriginRequest>(bytes);
    check_round_trip::<OriginResponse>(bytes);
});
