//! Files whose middle is zeros, as after an unfinished download in several parts.

use xorcast_media::{SegmentRole, check_segment};
use xorcast_proto::MediaType;

use super::file_ends::{AUDIO_INPUT, encode_file};
use super::*;

pub(super) fn zero_middle(mut bytes: Vec<u8>) -> Vec<u8> {
    let size_bytes = bytes.len();
    bytes[size_bytes / 3..size_bytes * 2 / 3].fill(0);
    bytes
}

#[test]
fn zeros_in_the_middle_of_a_video_are_damage() {
    let files = [
        ("a.mp4", ""),
        ("a.mp4", "-movflags faststart"),
        ("a.mp4", "-movflags empty_moov -frag_duration 9000000"),
        ("a.mov", "-c:v mjpeg -c:a pcm_s16le -af volume=0"),
        ("a.ts", ""),
        ("a.m2ts", ""),
        ("a.avi", ""),
        ("a.avi", "-seekable 0"),
        ("a.mkv", ""),
    ];
    let is_accepted = |(name, options): &(&str, &str)| {
        let bytes = encode_file(name, &format!("{AUDIO_INPUT} {options}"));
        probe_bytes(&bytes).unwrap();
        probe_bytes(&zero_middle(bytes)).is_ok()
    };
    assert_eq!(Vec::from_iter(files.into_iter().filter(is_accepted)), []);
}

#[test]
fn zeros_in_the_middle_of_a_transport_stream_segment_are_damage() {
    let bytes = encode_file("a.ts", "");
    let is_valid = |bytes| check_segment(&mut Cursor::new(bytes), MediaType::MpegTs, SegmentRole::Media).is_ok();
    assert_eq!([bytes.clone(), zero_middle(bytes)].map(is_valid), [true, false]);
}

#[test]
fn padding_between_concatenated_transport_streams_is_no_damage() {
    let bytes = encode_file("a.ts", "");
    let is_valid = |zero_count| probe_bytes(&[&bytes[..], &vec![0; zero_count], &bytes].concat()).is_ok();
    assert_eq!([4095, 8000, 8192].map(is_valid), [true, true, false]);
}

#[test]
fn zeros_in_a_cmaf_file_with_its_own_initialization_section_are_damage() {
    let bytes = encode_file("a.mp4", "-movflags empty_moov+cmaf -frag_duration 9000000");
    let is_valid = |bytes| check_segment(&mut Cursor::new(bytes), MediaType::Mp4, SegmentRole::Initialization).is_ok();
    assert_eq!([bytes.clone(), zero_middle(bytes)].map(is_valid), [true, false]);
}
