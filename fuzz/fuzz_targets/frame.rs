//! Parsing never panics, and a parsed frame survives a round trip.
#![no_main]

use xorcast_proto::FrameHeader;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok((header, payload)) = FrameHeader::parse(bytes) {
        assert!((1..=header.terms.len()).contains(&header.count_clips()));
        let mut frame = Vec::new();
        header.write_to(&mut frame);
        frame.extend_from_slice(payload);
        assert_eq!(FrameHeader::parse(&frame), Ok((header, payload)));
    }
});
