//! Padding after a complete file, and files that end early.

use super::real_files::run_program;
use super::*;

fn create_video(name: &str, options: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), &format!("-f lavfi -i testsrc2=d=4:s=160x90 -g 25 {options} {name}"));
    std::fs::read(directory.path().join(name)).unwrap()
}

#[test]
fn padding_is_accepted_but_the_zeros_of_an_unfinished_copy_are_not() {
    for (name, options) in [("a.mp4", "-movflags empty_moov+frag_keyframe"), ("a.ts", ""), ("a.m2ts", "")] {
        let bytes = create_video(name, options);
        let get_duration = |zero_count| {
            probe_bytes(&[bytes.clone(), vec![0; zero_count]].concat())
                .ok()
                .map(|media| media.playback.unwrap().duration)
        };
        let duration = Some(Duration::from_secs(4));
        assert_eq!([0, 4, 4095, 20_000].map(get_duration), [duration, duration, duration, None], "{name}");
        assert!(probe_bytes(&bytes[..bytes.len() - 7]).is_err(), "{name}");
    }
}

/// Returns the bytes before the last fragment.
fn remove_last_fragment(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.windows(4).rposition(|kind| kind == b"moof").unwrap() - 4]
}

#[test]
fn file_that_ends_between_fragments_is_an_error_if_it_states_its_duration() {
    let mut bytes = create_video("a.mp4", "-movflags empty_moov+frag_keyframe+skip_trailer");
    assert!(probe_bytes(remove_last_fragment(&bytes)).is_ok());
    let offset = bytes.windows(4).position(|kind| kind == b"mvhd").unwrap() + 20;
    for (duration_ms, is_stated) in [(4000, true), (u32::MAX, false)] {
        bytes[offset..offset + 4].copy_from_slice(&duration_ms.to_be_bytes());
        assert!(probe_bytes(&bytes).is_ok());
        assert_eq!(probe_bytes(remove_last_fragment(&bytes)).is_err(), is_stated);
    }
}
