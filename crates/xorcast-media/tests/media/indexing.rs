//! An added index changes nothing that the file states.

use std::path::Path;

use super::real_files::run_program;
use super::*;

const SOURCE_OPTIONS: &str = "-y -f lavfi -i testsrc2=d=4:s=64x36 -f lavfi -i sine=d=4:r=48000 -g 25";

/// Returns the file as the editor publishes it, if an index is worthwhile.
fn add_index(mut bytes: Vec<u8>) -> Vec<u8> {
    for edit in probe_bytes(&bytes).unwrap().index_edits.into_iter().flatten().rev() {
        bytes.splice(edit.range.start as usize..edit.range.end as usize, edit.bytes);
    }
    bytes
}

/// Writes the file `name` and its indexed form `indexed-{name}`, and returns the bytes of both.
fn create_files(directory: &Path, name: &str, options: &str) -> [Vec<u8>; 2] {
    run_program("ffmpeg", directory, &format!("{options} -frag_duration 400000 {name}"));
    let bytes = std::fs::read(directory.join(name)).unwrap();
    let indexed = add_index(bytes.clone());
    std::fs::write(directory.join(format!("indexed-{name}")), &indexed).unwrap();
    [bytes, indexed]
}

/// Returns the time and the checksum of each decoded frame.
fn decode_frames(directory: &Path, name: &str, stream: &str) -> String {
    run_program("ffmpeg", directory, &format!("-i {name} -map {stream} -vsync passthrough -f framecrc -"))
}

#[test]
fn uncompressed_audio_keeps_its_times() {
    let directory = tempfile::tempdir().unwrap();
    for codec in ["pcm_s16le", "pcm_s24be", "pcm_f32le -ar 96000", "pcm_mulaw", "alac"] {
        let options = format!("{SOURCE_OPTIONS} -c:a {codec} -movflags empty_moov");
        let [bytes, indexed] = create_files(directory.path(), "a.mov", &options);
        let [expected, actual] = ["a.mov", "indexed-a.mov"].map(|name| decode_frames(directory.path(), name, "a"));
        assert!(actual == expected, "{codec}");
        assert_eq!(indexed != bytes, codec == "alac", "{codec}");
    }
}

/// ffmpeg delays a track with negative composition offsets when it reads fragments, so the reference is the source.
#[test]
fn negative_composition_offsets_give_the_frame_times_of_the_source() {
    let directory = tempfile::tempdir().unwrap();
    run_program("ffmpeg", directory.path(), &format!("{SOURCE_OPTIONS} source.mp4"));
    for options in ["-movflags cmaf", "-f ismv", "-movflags empty_moov+negative_cts_offsets"] {
        create_files(directory.path(), "a.mp4", &format!("-y -i source.mp4 -c copy {options}"));
        let [expected, actual] = ["source.mp4", "indexed-a.mp4"].map(|name| decode_frames(directory.path(), name, "v"));
        assert!(actual == expected, "{options}");
    }
}

#[test]
fn sample_groups_are_kept() {
    let directory = tempfile::tempdir().unwrap();
    let [mut bytes, indexed] = create_files(directory.path(), "a.mp4", SOURCE_OPTIONS);
    let count_boxes = |bytes: &[u8], kind: &[u8]| bytes.windows(4).filter(|window| *window == kind).count();
    // The old `moov` box remains within the media data.
    assert_eq!([b"sgpd", b"sbgp"].map(|kind| [&bytes, &indexed].map(|bytes| count_boxes(bytes, kind))), [[1, 2]; 2]);

    let offset = bytes.windows(4).rposition(|kind| kind == b"tfdt").unwrap();
    bytes[offset..offset + 4].copy_from_slice(b"sbgp");
    assert!(add_index(bytes.clone()) == bytes, "a fragment's groups have no equivalent in the index");
}

#[test]
fn start_offset_is_not_part_of_the_duration() {
    let directory = tempfile::tempdir().unwrap();
    for (options, expected_s) in
        [("-output_ts_offset 600", 4.0), ("-itsoffset 5 -f lavfi -i sine=d=1 -map 0 -map 2", 6.0)]
    {
        run_program("ffmpeg", directory.path(), &format!("{} {options} a.mp4", SOURCE_OPTIONS.replace("-g 25", "")));
        let playback = probe_bytes(&std::fs::read(directory.path().join("a.mp4")).unwrap()).unwrap().playback.unwrap();
        assert!((playback.duration.as_secs_f64() - expected_s).abs() < 0.1, "{options}: {:?}", playback.duration);
    }
}

#[test]
fn first_segment_has_what_chromium_analyzes_for_cover_art() {
    let directory = tempfile::tempdir().unwrap();
    let video = "-f lavfi -i testsrc2=d=30:s=160x90,noise=alls=60:allf=t -preset ultrafast -crf 5 plain.mp4";
    run_program("ffmpeg", directory.path(), &format!("{video} -frames:v 1 cover.jpg"));
    let cover = "-i plain.mp4 -i cover.jpg -map 0 -map 1 -c copy -disposition:v:1 attached_pic cover.mp4";
    run_program("ffmpeg", directory.path(), cover);
    for (name, has_cover) in [("plain.mp4", false), ("cover.mp4", true)] {
        let bytes = std::fs::read(directory.path().join(name)).unwrap();
        let first_range = list_ranges_before(&build_manifest(&bytes), SEGMENT_END_TIMES[0]).remove(0);
        assert_eq!((first_range.end > 5_000_000, probe_bytes(&bytes).unwrap().has_slow_start), (has_cover, has_cover));
        assert!(first_range.end < 6_000_000 && bytes.len() > 8_000_000, "{name}: {first_range:?} of {}", bytes.len());
    }
}
