//! The timeline and the key frames of MPEG-TS files.

use xorcast_media::SeekPoints;

use super::file_ends::{AUDIO_INPUT, encode_file};
use super::*;

fn list_seek_points(bytes: &[u8]) -> SeekPoints {
    xorcast_media::list_seek_points(&mut Cursor::new(bytes), bytes.len() as u64).unwrap()
}

fn list_times_s(points: &SeekPoints) -> Vec<f64> {
    points.starts.iter().map(|(_, time)| time.as_secs_f64().round()).collect()
}

#[test]
fn duration_includes_audio_that_outlasts_the_video() {
    for options in ["", "-vf trim=end_frame=1 -vsync vfr"] {
        let media = probe_bytes(&encode_file("a.ts", &format!("-f lavfi -i sine=d=16 {options}"))).unwrap();
        assert_eq!(media.playback.map(|playback| playback.duration.as_secs_f64().round()), Some(16.0), "{options}");
    }
}

#[test]
fn long_frame_with_continuous_audio_delays_the_later_seek_points() {
    let options = "-f lavfi -i sine=d=16 -vf setpts=PTS+floor(N/50)*12/TB -vsync vfr -g 25";
    assert_eq!(list_times_s(&list_seek_points(&encode_file("a.ts", options))), [0.0, 1.0, 14.0, 15.0]);
}

#[test]
fn short_forward_step_is_a_discontinuity_only_between_concatenated_recordings() {
    let recordings =
        [0, 10].map(|offset_s| encode_file("a.ts", &format!("{AUDIO_INPUT} -output_ts_offset {offset_s}")));
    let points = list_seek_points(&recordings.concat());
    assert_eq!((points.restart_offsets.len(), points.duration), (1, Duration::from_secs(8)));
    let points =
        list_seek_points(&encode_file("a.ts", "-f lavfi -i sine=d=2 -vf setpts=PTS+floor(N/50)*6/TB -vsync vfr"));
    assert_eq!((points.restart_offsets.len(), points.duration), (0, Duration::from_secs(10)));
}

#[test]
fn frame_headers_give_the_key_frames_that_random_access_indicators_mark() {
    for codec in ["libx264 -sc_threshold 0", "libx265 -x265-params log-level=none:scenecut=0", "mpeg2video", "mpeg4"] {
        let marked = encode_file("a.ts", &format!("{AUDIO_INPUT} -g 25 -c:v {codec}")).repeat(2);
        let mut unmarked = marked.clone();
        for packet in unmarked.chunks_mut(188).filter(|packet| packet[3] & 0x20 != 0 && packet[4] > 0) {
            packet[5] &= !0x40;
        }
        assert_eq!(list_seek_points(&marked).starts.len(), 8, "{codec}");
        assert_eq!(list_seek_points(&unmarked).starts, list_seek_points(&marked).starts, "{codec}");
    }
}

#[test]
fn manifest_stores_the_seek_points_without_changing_the_stream() {
    for name in ["a.ts", "a.m2ts"] {
        let bytes = encode_file(name, "-c:v libx264 -force_key_frames 1,3.2 -sc_threshold 0").repeat(2);
        let (manifest, expected) = (build_manifest(&bytes), list_seek_points(&bytes));
        assert_eq!((expected.starts.len(), expected.restart_offsets.len()), (6, 1), "{name}");
        assert_eq!(SeekPoints::from_playback(manifest.playback.as_ref().unwrap()), Some(expected), "{name}");
        assert_eq!(manifest.locate_file_range(0..manifest.size_bytes), Some(0..manifest.size_bytes), "{name}");
    }
}

#[test]
fn manifest_of_a_long_clip_stores_every_restart_and_a_subset_of_the_key_frames() {
    let bytes = encode_file("a.ts", "-vf setpts=25*PTS -r 1 -g 1 -frames:v 99").repeat(3);
    let stored = SeekPoints::from_playback(&build_manifest(&bytes).playback.unwrap()).unwrap();
    let points = list_seek_points(&bytes);
    assert_eq!((points.starts.len(), stored.starts.len()), (297, 75));
    assert!(stored.starts.iter().all(|start| points.starts.contains(start)));
    assert_eq!(stored.restart_offsets, points.restart_offsets);
}

#[test]
fn extents_that_were_split_for_other_reasons_are_no_seek_points() {
    let mut playback = xorcast_proto::Playback::at_constant_rate(GEOMETRY, 9000, Duration::from_secs(4));
    assert_eq!(SeekPoints::from_playback(&playback), None);
    playback.extents = vec![0..3000, 3000..9000];
    assert_eq!(SeekPoints::from_playback(&playback), None);
}

/// journal/bugs/open-gop-seek-hangs.md
#[test]
fn open_groups_of_pictures_have_no_seek_points() {
    let bytes = encode_file("a.ts", "-c:v libx264 -g 25 -sc_threshold 0 -x264-params open-gop=1");
    assert_eq!(list_times_s(&list_seek_points(&bytes)), [0.0], "known bug: a frame that is not IDR is a seek point");
}

#[test]
fn manifest_stores_recovery_points_apart_from_idr_frames() {
    for parameter in ["open-gop=1", "intra-refresh=1"] {
        let marked =
            encode_file("a.ts", &format!("-c:v libx264 -g 25 -sc_threshold 0 -x264-params {parameter}")).repeat(2);
        let points = list_seek_points(&marked);
        assert_eq!((list_times_s(&points), points.recovery_points.len()), (vec![0.0, 4.0], 6), "{parameter}");
        let mut unmarked = marked.clone();
        for packet in unmarked.chunks_mut(188).filter(|packet| packet[3] & 0x20 != 0 && packet[4] > 0) {
            packet[5] &= !0x40;
        }
        assert_eq!(list_seek_points(&unmarked), points, "{parameter}");
        assert_eq!(SeekPoints::from_playback(&build_manifest(&marked).playback.unwrap()), Some(points), "{parameter}");
    }
}
