//! Complete and truncated FLV, ASF, Ogg, MXF and MPEG program stream files.

use xorcast_proto::MediaType;

use super::file_ends::{AUDIO_INPUT, encode_file};
use super::zero_runs::zero_middle;
use super::*;

/// Each name with its options.
const FORMATS: [(&str, &str); 6] =
    [("a.flv", ""), ("a.wmv", ""), ("a.mxf", "-ar 48000"), ("a.ogv", ""), ("a.mpg", ""), ("a.vob", "-f vob")];

/// Returns the offset of the last tag, packet, page or pack that starts in the first half of `bytes`.
fn find_unit_boundary(name: &str, bytes: &[u8]) -> Option<usize> {
    let unit_id: &[u8] = match name {
        "a.flv" => {
            let skip_tag = |&offset: &usize| {
                Some(offset + 15 + (u32::from_be_bytes(*bytes[offset..].first_chunk()?) & 0xff_ffff) as usize)
            };
            return std::iter::successors(Some(13), skip_tag).take_while(|&offset| offset < bytes.len() / 2).last();
        }
        "a.wmv" => b"\x82\0\0",
        "a.mxf" => b"\x06\x0e\x2b\x34\x01\x02",
        "a.ogv" => b"OggS",
        _ => b"\0\0\x01\xba",
    };
    bytes[..bytes.len() / 2].windows(unit_id.len()).rposition(|id| id == unit_id)
}

fn is_truncated(bytes: &[u8]) -> bool {
    matches!(probe_bytes(bytes), Err(MediaError::OpaqueVideo { .. }))
}

#[test]
fn opaque_video_is_an_error_only_if_truncated_or_zero_filled() {
    for ((name, options), seekable) in FORMATS.into_iter().flat_map(|format| [(format, -1), (format, 0)]) {
        // ffmpeg can still enter the size of an FLV file that fits its buffer.
        let options = if (name, seekable) == ("a.flv", 0) { "-flvflags no_duration_filesize" } else { options };
        let bytes = encode_file(name, &format!("{AUDIO_INPUT} {options} -t 2 -seekable {seekable}"));
        let case = format!("{name}, seekable = {seekable}");
        for trailer in [&b""[..], b"\n", b"2027-01-09 camera 4", &[0; 4000], &[0xff; 100]] {
            assert_eq!(probe_bytes(&[&bytes, trailer].concat()).unwrap().media_type, MediaType::Opaque, "{case}");
        }
        let boundary = find_unit_boundary(name, &bytes).unwrap();
        assert!(is_truncated(&bytes[..boundary + 40]), "{case}");
        assert!(is_truncated(&[&bytes[..boundary], &vec![0; bytes.len() - boundary]].concat()), "{case}");
        if seekable != 0 && ["a.flv", "a.wmv", "a.mxf"].contains(&name) {
            assert!(is_truncated(&bytes[..boundary]), "{case}");
            let expected = Media { has_proven_end: true, ..MediaType::Opaque.into() };
            assert_eq!(probe_bytes(&[&bytes[..], &[0; 20_000]].concat()).unwrap(), expected, "{case}");
        } else {
            assert!(!probe_bytes(&bytes[..boundary]).unwrap().has_proven_end, "{case}");
        }
        assert!(is_truncated(&zero_middle(bytes)), "{case}");
    }
}

#[test]
fn empty_sectors_of_a_video_cd_are_no_damage() {
    let bytes = encode_file("a.mpg", "-f vcd -packetsize 2324");
    let (start, end) = bytes.split_at(10 * 2324);
    probe_bytes(&[start, &[0; 5 * 2324], end].concat()).unwrap();
}

#[test]
fn other_content_with_the_leading_bytes_of_a_video_is_opaque() {
    let mut random = fastrand::Rng::with_seed(1);
    let signatures = [
        &b"FLV\x01\x05\0\0\0\x09"[..],
        b"OggS\0\x02",
        b"\0\0\x01\xba\x44",
        b"\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c",
        b"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02\x04\0",
    ];
    for signature in signatures {
        let random_contents = (0..200).map(|length| Vec::from_iter((0..length * 5).map(|_| random.u8(..))));
        for content in random_contents.chain([vec![0; 20_000], b" is a format\n".repeat(100)]) {
            assert_eq!(probe_bytes(&[signature, &content].concat()).unwrap(), MediaType::Opaque.into());
        }
    }
}

#[test]
fn zeros_within_the_first_pack_of_a_program_stream_are_damage() {
    let mut bytes = encode_file("a.mpg", "");
    let second_pack = 4 + bytes[4..].windows(4).position(|id| id == b"\0\0\x01\xba").unwrap();
    assert!(second_pack > 8000, "the second pack is at byte {second_pack}");
    bytes[5000..25_000].fill(0);
    assert!(is_truncated(&bytes));
}
