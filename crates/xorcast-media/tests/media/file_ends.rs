//! Padding after a complete file, and files that end early.

use super::real_files::run_program;
use super::*;

fn create_video(name: &str, options: &str) -> Vec<u8> {
    encode_file(name, &format!("-g 25 {options}"))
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
fn zeros_in_place_of_intra_frame_video_with_uncompressed_audio_are_damage() {
    let codecs = ["prores", "mjpeg", "png", "dnxhd -profile:v dnxhr_lb -s 256x144 -pix_fmt yuv422p", "mpeg2video"];
    let is_accepted = |codec: &&str| {
        let bytes =
            encode_file("a.mov", &format!("{AUDIO_INPUT} -t 1 -c:v {codec} -c:a pcm_s16le -movflags faststart"));
        probe_bytes(&bytes).unwrap();
        probe_bytes(&zero_second_half(bytes)).is_ok()
    };
    assert_eq!(Vec::from_iter(codecs.into_iter().filter(is_accepted)), [""; 0]);
    let black = "-t 1 -vf format=rgb24,lutrgb=0:0:0 -c:v rawvideo -movflags faststart";
    probe_bytes(&encode_file("a.mov", black)).unwrap();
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
fn cut_matroska_file_without_a_segment_size_has_no_proven_end_and_its_real_duration() {
    for options in ["-live 1", "-t 4 -seekable 0"] {
        let bytes = create_video("a.mkv", options);
        let probe_end = |bytes: &[u8]| {
            let media = probe_bytes(bytes).unwrap();
            (media.has_proven_end, media.playback.unwrap().duration.as_secs_f64().round())
        };
        assert_eq!(probe_end(&bytes), (false, 4.0), "{options}");
        assert_eq!(probe_end(&bytes[..bytes.len() / 2]), (false, 2.0), "{options}");
        assert_eq!(probe_end(&zero_second_half(bytes.clone())), (false, 2.0), "{options}");
        let mut cluster_offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"\x1f\x43\xb6\x75"));
        assert_eq!(probe_end(&bytes[..cluster_offsets.nth(2).unwrap()]), (false, 2.0), "{options}");
    }
}

#[test]
fn transport_stream_that_is_cut_between_packets_has_no_proven_end() {
    for (name, packet_bytes) in [("a.ts", 188), ("a.m2ts", 192)] {
        let bytes = create_video(name, "-crf 5");
        let probe_end = |packet_count: usize| {
            let media = probe_bytes(&bytes[..packet_count * packet_bytes]).unwrap();
            (media.has_proven_end, media.has_no_samples)
        };
        let starts_frame = |packet: &[u8]| packet.windows(4).any(|code| code == [0, 0, 1, 0xe0]);
        let last_frame_index = bytes.chunks(packet_bytes).rposition(starts_frame).unwrap();
        assert_eq!(probe_end(bytes.len() / packet_bytes), (false, false), "{name}");
        assert_eq!(probe_end(last_frame_index + 1), (false, false), "{name}");
        assert!(probe_end(5).1, "{name}");
    }
}

pub(super) const AUDIO_INPUT: &str = "-f lavfi -i sine=d=4";

/// `options` can start with further inputs.
pub(super) fn encode_file(name: &str, options: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), &format!("-f lavfi -i testsrc2=d=4:s=160x90 {options} {name}"));
    std::fs::read(directory.path().join(name)).unwrap()
}

fn is_video_packet(packet: &[u8]) -> bool {
    (packet[1] & 0x1f, packet[2]) == (1, 0)
}

#[test]
fn transport_stream_with_one_picture_and_audio_has_samples() {
    let media = probe_bytes(&encode_file("a.ts", &format!("{AUDIO_INPUT} -vf trim=end_frame=1 -vsync vfr"))).unwrap();
    assert_eq!((media.has_no_samples, media.is_audio_only), (false, false));
}

#[test]
fn extended_stream_id_can_be_video_or_audio() {
    let is_audio_only = |name, options: &str| probe_bytes(&encode_file(name, options)).unwrap().is_audio_only;
    assert!(!is_audio_only("a.ts", "-t 0.2 -c:v vc2 -b:v 5M -strict -1"));
    assert!(is_audio_only("a.m2ts", &format!("{AUDIO_INPUT} -vn -c:a ac3")));
}

#[test]
fn long_last_frame_of_a_piped_matroska_file_counts_for_its_duration() {
    let bytes = encode_file("a.mkv", "-vf fps=0.5 -t 4 -g 1 -seekable 0 -cluster_time_limit 1");
    let last_cluster_offset = bytes.windows(4).rposition(|id| id == b"\x1f\x43\xb6\x75").unwrap();
    assert_eq!([&bytes, &bytes[..last_cluster_offset]].map(measure_duration_s), [4.0, 2.0]);
}

/// Rounds to 0.1 s.
fn measure_duration_s(bytes: &[u8]) -> f64 {
    (10.0 * probe_bytes(bytes).unwrap().playback.unwrap().duration.as_secs_f64()).round() / 10.0
}

#[test]
fn piped_matroska_recut_that_states_the_duration_of_its_input_has_that_of_its_frames() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("a.mkv"), create_video("a.mkv", "")).unwrap();
    run_program("ffmpeg", directory.path(), "-i a.mkv -ss 2 -seekable 0 recut.mkv");
    assert_eq!(measure_duration_s(&std::fs::read(directory.path().join("recut.mkv")).unwrap()), 2.0);
}

/// No check can accept the complete file and refuse the cut one. Neither is a prefix of the version that it replaces.
#[test]
fn piped_webm_recut_has_the_same_bytes_as_an_export_that_was_cut_between_clusters() {
    let directory = tempfile::tempdir().unwrap();
    let export_video = |arguments: &str, name: &str| {
        run_program("ffmpeg", directory.path(), &format!("{arguments} -threads 1 -bitexact {name}"));
        std::fs::read(directory.path().join(name)).unwrap()
    };
    export_video("-f lavfi -i testsrc2=d=4:s=160x90 -c:v ffv1", "a.mkv");
    let swap_halves = "[0]trim=start=2,setpts=PTS-STARTPTS[end];[1]trim=end=2[start];[end][start]concat";
    export_video(&format!("-i a.mkv -i a.mkv -filter_complex {swap_halves} -c:v ffv1"), "b.mkv");
    let [published, recut, export] =
        [("a.mkv", "published.webm"), ("a.mkv -ss 2", "recut.webm"), ("b.mkv", "export.webm")]
            .map(|(input, name)| export_video(&format!("-i {input} -c:v libvpx -g 25 -seekable 0"), name));
    assert!(export.strip_prefix(&recut[..]).is_some_and(|rest| rest.starts_with(b"\x1f\x43\xb6\x75")));
    assert!(!published.starts_with(&recut));
    assert!(!probe_bytes(&export[..recut.len()]).unwrap().has_proven_end);
}

/// No check can accept the complete file and refuse the cut one (journal/bugs/cut-matroska-without-duration.md).
#[test]
fn complete_webm_without_a_duration_has_the_same_bytes_as_a_longer_one_that_was_cut() {
    let [short, long] = [2, 4].map(|end_s| {
        encode_file("a.webm", &format!("-vf trim=end={end_s} -c:v libvpx -g 25 -threads 1 -bitexact -live 1"))
    });
    assert!(long.strip_prefix(&short[..]).is_some_and(|rest| rest.starts_with(b"\x1f\x43\xb6\x75")));
    assert!(!probe_bytes(&short).unwrap().has_proven_end);
}

/// Asserts that `bytes`, at most the first half of a Matroska file of 4 s, have the duration of their frames.
fn assert_matroska_is_truncated(bytes: &[u8]) {
    let media = probe_bytes(bytes).unwrap();
    let duration = media.playback.unwrap().duration;
    assert!(duration < Duration::from_secs(3), "the duration is {duration:?}");
    assert!(!media.has_proven_end);
}

#[test]
fn long_frame_of_another_track_hides_no_truncation_of_a_matroska_file() {
    let picture = "-f lavfi -i color=d=4:r=0.25:s=16x16 -map 0 -map 1";
    let bytes = encode_file("a.mkv", &format!("{picture} -g 25 -t 4 -seekable 0"));
    assert_eq!(measure_duration_s(&bytes), 4.0);
    assert_matroska_is_truncated(&bytes[..bytes.len() / 2]);
    let cluster_offset = bytes[..bytes.len() / 2].windows(4).rposition(|id| id == b"\x1f\x43\xb6\x75").unwrap();
    assert_matroska_is_truncated(&bytes[..cluster_offset]);
}

#[test]
fn long_caption_hides_no_truncation_of_a_matroska_file() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("a.srt"), "1\n00:00:01,000 --> 00:00:04,000\nCAPTION\n").unwrap();
    run_program("ffmpeg", directory.path(), "-f lavfi -i testsrc2=d=4:s=160x90 -i a.srt -t 4 -seekable 0 a.mkv");
    let bytes = std::fs::read(directory.path().join("a.mkv")).unwrap();
    assert_eq!(measure_duration_s(&bytes), 4.0);
    // The caption and its duration have 11 bytes, so the file ends within the next frame.
    let caption_offset = bytes.windows(7).position(|text| text == b"CAPTION").unwrap();
    assert_matroska_is_truncated(&bytes[..caption_offset + 20]);
}

#[test]
fn transport_stream_with_leading_audio_that_is_cut_after_one_frame_has_no_samples() {
    let bytes = encode_file("a.ts", &format!("{AUDIO_INPUT} -vf setpts=PTS+1/TB -vsync vfr"));
    let starts_frame = |(_, packet): &(usize, &[u8])| is_video_packet(packet) && packet[1] & 0x40 != 0;
    let (second_frame_index, _) = bytes.chunks(188).enumerate().filter(starts_frame).nth(1).unwrap();
    assert!(!probe_bytes(&bytes).unwrap().has_no_samples);
    assert!(probe_bytes(&bytes[..second_frame_index * 188]).unwrap().has_no_samples);
}

fn list_restart_offsets(bytes: &[u8]) -> Vec<u64> {
    xorcast_media::list_seek_points(&mut Cursor::new(bytes), bytes.len() as u64).unwrap().restart_offsets
}

#[test]
fn forward_timestamp_step_between_concatenated_recordings_is_a_discontinuity() {
    let recordings =
        [0, 600].map(|offset_s| encode_file("a.ts", &format!("{AUDIO_INPUT} -output_ts_offset {offset_s}")));
    assert_eq!(list_restart_offsets(&recordings.concat()).len(), 1, "known bug: a forward discontinuity is not marked");
}

#[test]
fn long_frame_with_continuous_audio_is_no_discontinuity() {
    let bytes = encode_file("a.ts", "-f lavfi -i sine=d=16 -vf setpts=PTS+floor(N/50)*12/TB -vsync vfr -g 1");
    assert_eq!(list_restart_offsets(&bytes), [0; 0]);
}

#[test]
fn dropped_frames_between_segments_with_continuous_audio_are_no_discontinuity() {
    for dropped_count in [2, 5, 27, 40] {
        let directory = tempfile::tempdir().unwrap();
        let video = format!("-vf select='not(between(n,{},49))' -vsync vfr -c:v libx264 -bf 0", 50 - dropped_count);
        let output = "-c:a aac -force_key_frames 2 -f segment -segment_time 2 %d.ts";
        let arguments = format!("-f lavfi -i testsrc2=d=4:s=160x90 {AUDIO_INPUT} {video} {output}");
        run_program("ffmpeg", directory.path(), &arguments);
        let segments = ["0.ts", "1.ts"].map(|name| std::fs::read(directory.path().join(name)).unwrap());
        assert_eq!(list_restart_offsets(&segments.concat()), [0; 0], "{dropped_count} frames");
    }
}

#[test]
fn gap_of_all_streams_that_is_shorter_than_their_skew_is_a_discontinuity() {
    let recordings =
        [0.0, 4.8].map(|offset_s| encode_file("a.ts", &format!("{AUDIO_INPUT} -c:a aac -output_ts_offset {offset_s}")));
    assert_eq!(list_restart_offsets(&recordings.concat()).len(), 1);
}

#[test]
fn subtitles_that_outlast_the_video_do_not_change_its_duration() {
    let directory = tempfile::tempdir().unwrap();
    let text = "1\n00:00:03,000 --> 00:00:06,000\nFIRST\n\n2\n00:00:07,000 --> 00:00:09,000\nSECOND\n";
    std::fs::write(directory.path().join("a.srt"), text).unwrap();
    for options in ["a.mkv", "-seekable 0 piped.mkv", "-c:s mov_text a.mp4", "-c:s mov_text -movflags empty_moov b.mp4"]
    {
        run_program("ffmpeg", directory.path(), &format!("-f lavfi -i testsrc2=d=4:s=160x90 -i a.srt {options}"));
        let bytes = std::fs::read(directory.path().join(options.rsplit(' ').next().unwrap())).unwrap();
        assert_eq!(measure_duration_s(&bytes), 4.0, "{options}");
    }
}

#[test]
fn time_code_of_a_cut_recording_does_not_change_its_duration() {
    let directory = tempfile::tempdir().unwrap();
    let durations_s = ["", "-timecode 01:00:00:00"].map(|options| {
        run_program("ffmpeg", directory.path(), &format!("-y -f lavfi -i testsrc2=d=8:s=160x90 -g 50 {options} a.mp4"));
        run_program("ffmpeg", directory.path(), "-y -ss 3.7 -i a.mp4 -t 3 -c copy cut.mp4");
        measure_duration_s(&std::fs::read(directory.path().join("cut.mp4")).unwrap())
    });
    assert_eq!(durations_s[0], durations_s[1]);
}

#[test]
fn late_packet_of_a_transport_stream_changes_its_duration_only_if_it_is_no_subtitle() {
    let bytes = encode_file("a.ts", "");
    let measure_with_stream = |frame_start: &[u8]| {
        let build_packet = |time_s: u64| {
            let ticks = 90_000 * time_s;
            let timestamp =
                [0x21, (ticks >> 22) as u8, (ticks >> 14) as u8 | 1, (ticks >> 7) as u8, (ticks << 1) as u8 | 1];
            let mut packet = [b"\x47\x42\0\x10\0\0\x01\xbd\0\xb2\x80\x80\x05", &timestamp[..], frame_start].concat();
            packet.resize(188, 0xff);
            packet
        };
        measure_duration_s(&[bytes.clone(), (2..=10).flat_map(build_packet).collect()].concat())
    };
    // DVB subtitles and AC-3 audio.
    assert_eq!([&b"\x20\0\x0f"[..], b"\x0b\x77"].map(measure_with_stream), [4.0, 9.0]);
}
