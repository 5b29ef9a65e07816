//! Any bytes of a damaged store, archive or backup give an error, or a command or state that can be stored again.
#![no_main]

use xorcast_control::{Command, VenueState, decode_stored, encode_stored};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(command) = decode_stored::<Command>(bytes) {
        decode_stored::<Command>(&encode_stored(&command)).unwrap();
    }
    if let Ok(state) = decode_stored::<VenueState>(bytes) {
        decode_stored::<VenueState>(&encode_stored(&state)).unwrap();
    }
});
