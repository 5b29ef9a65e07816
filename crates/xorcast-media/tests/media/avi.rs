//! Complete and truncated AVI files.

use xorcast_proto::MediaType;

use super::real_files::run_program;
use super::*;

/// With `is_seekable = false`, ffmpeg writes as it does to a pipe.
fn create_avi(is_seekable: bool) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let inputs = "-f lavfi -i testsrc2=d=2:s=160x90 -f lavfi -i sine=d=2 -c:v mpeg4 -c:a mp2";
    run_program("ffmpeg", directory.path(), &format!("{inputs} -seekable {} clip.avi", -i8::from(is_seekable)));
    std::fs::read(directory.path().join("clip.avi")).unwrap()
}

fn find_pattern(bytes: &[u8], pattern: &[u8]) -> usize {
    bytes.windows(pattern.len()).rposition(|window| window == pattern).unwrap()
}

fn build_chunk(id: &[u8], parts: &[&[u8]]) -> Vec<u8> {
    let data = parts.concat();
    [id, &(data.len() as u32).to_le_bytes(), &data].concat()
}

/// Appends a second RIFF chunk and enters it in the reserved super index, as ffmpeg does after 1 GiB.
fn create_open_dml_avi() -> Vec<u8> {
    let frames =
        build_chunk(b"LIST", &[b"movi", &build_chunk(b"00dc", &[&[1; 900]]), &build_chunk(b"ix00", &[&[1; 32]])]);
    let mut bytes = [create_avi(true), build_chunk(b"RIFF", &[b"AVIX", &frames])].concat();
    let (super_index, index) = (find_pattern(&bytes, b"\x04\0\0\0\0\0\0\x0000dc") - 8, find_pattern(&bytes, b"ix00"));
    bytes[super_index..][..4].copy_from_slice(b"indx");
    bytes[super_index + 12] = 1;
    bytes[super_index + 32..][..8].copy_from_slice(&(index as u64).to_le_bytes());
    bytes
}

fn is_truncated(bytes: &[u8]) -> bool {
    probe_bytes(bytes).is_err_and(|error| error.to_string().starts_with("the AVI file is truncated"))
}

#[test]
fn complete_avi_is_opaque_with_any_trailer() {
    let mut with_header_in_size = create_avi(true);
    let size_bytes = with_header_in_size.len() as u32;
    with_header_in_size[4..8].copy_from_slice(&size_bytes.to_le_bytes());
    let files = [create_avi(true), create_avi(false), create_open_dml_avi(), with_header_in_size];
    for (bytes, has_proven_end) in files.into_iter().zip([true, false, true, true]) {
        for trailer in [&b""[..], b"\n", b"2027-01-09 camera 4", &[0; 20_000], &[0xff; 100]] {
            let media = probe_bytes(&[&bytes, trailer].concat()).unwrap();
            assert_eq!(media, Media { has_proven_end, ..MediaType::Opaque.into() });
        }
    }
}

#[test]
fn truncated_or_zero_filled_avi_is_an_error() {
    for mut bytes in [create_avi(true), create_open_dml_avi()] {
        let boundaries = [b"00dc", b"idx1"].map(|id| find_pattern(&bytes, id));
        for length in (12..bytes.len()).step_by(97).chain(boundaries).chain([bytes.len() - 1]) {
            assert!(is_truncated(&bytes[..length]), "length = {length}");
        }
        let middle = bytes.len() / 2;
        bytes[middle..].fill(0);
        assert!(is_truncated(&bytes));
    }
}

#[test]
fn open_dml_avi_without_its_last_riff_chunk_is_an_error() {
    let bytes = create_open_dml_avi();
    assert!(is_truncated(&bytes[..find_pattern(&bytes, b"RIFF")]));
}

#[test]
fn piped_avi_that_ends_within_its_headers_or_a_frame_is_an_error() {
    let bytes = create_avi(false);
    for length in
        (12..find_pattern(&bytes, b"movi")).chain([4, 8, 20].map(|count| find_pattern(&bytes, b"00dc") + count))
    {
        assert!(is_truncated(&bytes[..length]), "length = {length}");
    }
}

#[test]
fn truncated_video_of_another_opaque_container_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), "-f lavfi -i testsrc2=d=2:s=160x90 clip.flv");
    let bytes = std::fs::read(directory.path().join("clip.flv")).unwrap();
    assert!(probe_bytes(&bytes[..bytes.len() / 2]).is_err(), "known bug: a truncated FLV file passes as complete");
}
