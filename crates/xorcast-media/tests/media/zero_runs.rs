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

#[test]
fn zeros_within_one_h264_or_hevc_sample_are_damage_but_padding_is_not() {
    let noise = "-s 1280x720 -vf scale=1280:720,noise=alls=100 -frames:v 1 -preset ultrafast";
    for options in ["-c:v libx264", "-c:v libx264 -slices 8", "-c:v libx265 -x265-params log-level=none"] {
        let mut bytes = encode_file("a.mp4", &format!("{noise} {options}"));
        probe_bytes(&bytes).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle..middle + 16_384].fill(0);
        bytes[middle + 16_384] |= 2;
        assert!(probe_bytes(&bytes).is_err(), "{options}");
    }
    // AVC-Intra pads each frame with zeros to a constant size.
    let options = "-s 1280x720 -frames:v 2 -r 50 -pix_fmt yuv422p10le -c:v libx264 -avcintra-class 100 -tag:v avc1";
    let bytes = encode_file("a.mp4", options);
    assert!(bytes.split(|&byte| byte != 0).any(|zeros| zeros.len() > 16_384));
    probe_bytes(&bytes).unwrap();
}

#[test]
fn one_zeroed_block_is_damage_anywhere_in_h264_samples() {
    let bytes = encode_file(
        "a.mp4",
        "-vf scale=640:360,noise=alls=20:allf=t -frames:v 12 -c:v libx264 -crf 30 -preset ultrafast -threads 1",
    );
    probe_bytes(&bytes).unwrap();
    let is_accepted = |&offset: &usize| {
        let mut damaged = bytes.clone();
        damaged[offset..offset + 4096].fill(0);
        // After a start code or at the end of a unit, zeros can be padding.
        damaged[offset + 4096] |= 2;
        probe_bytes(&damaged).is_ok()
    };
    let offsets = Vec::from_iter((4096..bytes.len() - 12_288).step_by(4096));
    assert!(offsets.len() > 20, "the file has {} bytes", bytes.len());
    assert_eq!(Vec::from_iter(offsets.into_iter().filter(is_accepted)), [0_usize; 0]);
}
