//! Decoding never panics, and a decoded message survives a round trip and a session's validation.
#![no_main]

use xorcast_control::{Heartbeat, Session};
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor, decode_cbor, encode_cbor};
use xorcast_proto::{
    CoordinatorMessage, ListedClip, OriginRequest, OriginResponse, PhoneId, PhoneMessage, VenueParameters,
};
use xorcast_radio_core::{FrameBatch, RadioCommand};

fn check_round_trip<T: EncodeCbor + DecodeCbor + PartialEq + std::fmt::Debug>(bytes: &[u8]) {
    if let Ok(Some(message)) = decode_cbor::<T>(bytes) {
        assert_eq!(decode_cbor::<T>(&encode_cbor(&message)).unwrap(), Some(message));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip::<PhoneMessage>(bytes);
    check_round_trip::<CoordinatorMessage>(bytes);
    check_round_trip::<OriginRequest>(bytes);
    check_round_trip::<OriginResponse>(bytes);
    check_round_trip::<Heartbeat>(bytes);
    check_round_trip::<Vec<ListedClip>>(bytes);
    check_round_trip::<RadioCommand>(bytes);
    if let Ok(Some(batch)) = decode_cbor::<FrameBatch>(bytes) {
        assert!(batch.iter().map(|frame| frame.bytes.len()).sum::<usize>() <= batch.byte_count());
    }
    if let Ok(Some(messages)) = decode_cbor::<Vec<PhoneMessage>>(bytes) {
        let mut outputs = Vec::new();
        let mut session = Session::open(&VenueParameters::reference(50), PhoneId(1), 1, &mut outputs);
        _ = messages.into_iter().try_for_each(|message| session.handle_message(message, &mut outputs));
        session.close(&mut outputs);
    }
});
