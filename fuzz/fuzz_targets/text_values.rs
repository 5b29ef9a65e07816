//! Any text that staff type gives an error or a value, which can be read again from its own spelling.
#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use xorcast_api::{ClipMetadata, ClipTime, compose_clip_id};
use xorcast_config::{AdvertisedAddress, BaseUrl};
use xorcast_editor::{SubtitleFile, TimeZone, parse_clip_time, parse_clock_duration};
use xorcast_proto::ReleaseVersion;

fn check_round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse::<T>().ok(), Some(value));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    check_round_trip::<ClipTime>(text);
    check_round_trip::<ReleaseVersion>(text);
    check_round_trip::<AdvertisedAddress>(text);
    check_round_trip::<BaseUrl>(text);
    let time_zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    if let Ok(time) = parse_clip_time(text, Some(&time_zone)) {
        assert_eq!(time.to_string().parse::<ClipTime>().ok(), Some(time));
    }
    assert_eq!(compose_clip_id(&compose_clip_id(text)), compose_clip_id(text));
    _ = (text.parse::<ClipMetadata>(), SubtitleFile::parse_argument(text), parse_clock_duration(text));
});
