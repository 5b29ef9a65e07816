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

fn zero_second_half(mut bytes: Vec<u8>) -> Vec<u8> {
    let middle = bytes.len() / 2;
    bytes[middle..].fill(0);
    bytes
}

#[test]
fn zeros_in_place_of_compressed_samples_are_damage_but_silence_is_not() {
    for options in ["-movflags faststart", "-movflags empty_moov+skip_trailer -frag_duration 9000000"] {
        let error = probe_bytes(&zero_second_half(create_video("a.mp4", options))).unwrap_err();
        assert!(error.to_string().contains("zeros"), "{options}: {error}");
    }
    let directory = tempfile::tempdir().unwrap();
    let inputs = "-f lavfi -i testsrc2=d=4:s=160x90 -f lavfi -i anullsrc=d=9";
    for (name, codec) in [("pcm.mov", "pcm_s16le"), ("aac.mp4", "aac")] {
        run_program("ffmpeg", directory.path(), &format!("{inputs} -c:a {codec} -movflags faststart {name}"));
        probe_bytes(&std::fs::read(directory.path().join(name)).unwrap()).unwrap();
    }
}

#[test]
fn zeros_in_place_of_the_samples_of_a_cmaf_segment_are_damage() {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), "-f lavfi -i testsrc2=d=4:s=160x90 -hls_segment_type fmp4 a.m3u8");
    let read_file = |name| std::fs::read(directory.path().join(name)).unwrap();
    let is_valid = |bytes| {
        let (mut segment, mut initialization) = (Cursor::new(bytes), Cursor::new(read_file("init.mp4")));
        xorcast_media::summarize_segment(&mut segment, xorcast_proto::MediaType::Mp4Segment, Some(&mut initialization))
            .is_ok()
    };
    assert_eq!([read_file("a0.m4s"), zero_second_half(read_file("a0.m4s"))].map(is_valid), [true, false]);
}

#[test]
fn cut_matroska_file_without_a_segment_size_has_an_unconfirmed_end_and_its_real_duration() {
    for options in ["-live 1", "-t 4 -seekable 0"] {
        let bytes = create_video("a.mkv", options);
        let probe_end = |bytes: &[u8]| {
            let media = probe_bytes(bytes).unwrap();
            (media.has_unconfirmed_end, media.playback.unwrap().duration.as_secs_f64().round())
        };
        assert_eq!(probe_end(&bytes), (false, 4.0), "{options}");
        assert_eq!(probe_end(&bytes[..bytes.len() / 2]), (true, 2.0), "{options}");
        assert_eq!(probe_end(&zero_second_half(bytes.clone())), (true, 2.0), "{options}");
        // Only the stated duration shows a cut between two clusters.
        let mut cluster_offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"\x1f\x43\xb6\x75"));
        assert_eq!(probe_end(&bytes[..cluster_offsets.nth(2).unwrap()]), (options != "-live 1", 2.0), "{options}");
    }
}

#[test]
fn transport_stream_that_is_cut_between_packets_has_an_unconfirmed_end_or_no_samples() {
    for (name, packet_bytes) in [("a.ts", 188), ("a.m2ts", 192)] {
        let bytes = create_video(name, "-crf 5");
        let probe_end = |packet_count: usize| {
            let media = probe_bytes(&bytes[..packet_count * packet_bytes]).unwrap();
            (media.has_unconfirmed_end, media.has_no_samples)
        };
        let starts_frame = |packet: &[u8]| packet.windows(4).any(|code| code == [0, 0, 1, 0xe0]);
        let last_frame_index = bytes.chunks(packet_bytes).rposition(starts_frame).unwrap();
        assert_eq!(probe_end(bytes.len() / packet_bytes), (false, false), "{name}");
        assert_eq!(probe_end(last_frame_index + 1), (true, false), "{name}");
        assert!(probe_end(5).1, "{name}");
    }
}
