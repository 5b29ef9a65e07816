//! Any bytes from another replica give an error, or a request that survives a round trip.
#![no_main]

use xorcast_archive::{decode_record, encode_record};
use xorcast_raft::{Request, RequestHeader};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = decode_record::<(RequestHeader, Request)>(bytes) {
        let encoded = encode_record(&request);
        assert_eq!(encode_record(&decode_record::<(RequestHeader, Request)>(&encoded).unwrap()), encoded);
    }
});
