//! Properties over files with any interleaving.

use std::io::{Cursor, Read, Seek, SeekFrom};

use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_proto::MAX_EXTENTS;

use super::*;
use crate::movie_builder::{Chunk, Layout, Movie, encode_box};

fn generate_movie() -> impl Strategy<Value = Movie> {
    let sizes = prop_oneof![vec(1..20_000_u32, 1..20), (1..20_usize).prop_map(|count| vec![4096; count])];
    let chunk = (0..3_usize, sizes).prop_map(|(track, sample_sizes)| Chunk { track, sample_sizes });
    let layout = prop::sample::select(&[Layout::MovieFirst, Layout::MovieLast, Layout::Fragmented][..]);
    (layout, vec(10..400_u32, 3), vec(chunk, 1..50)).prop_map(|(layout, sample_durations_ms, chunks)| Movie {
        layout,
        sample_durations_ms,
        chunks,
    })
}

fn create_uniform_movie(layout: Layout, chunk_count: usize, sample_duration_ms: u32, sample_bytes: u32) -> Movie {
    let chunks = vec![Chunk { track: 0, sample_sizes: vec![sample_bytes] }; chunk_count];
    Movie { layout, sample_durations_ms: vec![sample_duration_ms], chunks }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn headers_are_in_the_first_segment_and_no_sample_is_late(movie in generate_movie()) {
        let file = movie.encode_file();
        let manifest = build_manifest(&file.bytes);
        prop_assert_eq!(manifest.playback.as_ref().unwrap().duration, file.duration);
        assert_samples_are_in_time(&manifest, &file.reads);
    }

    #[test]
    fn truncated_file_is_an_error(movie in generate_movie(), index: prop::sample::Index) {
        let bytes = movie.encode_file().bytes;
        let length = 8 + index.index(bytes.len() - 8);
        // Without an index, whole fragments are a valid shorter file.
        prop_assume!(bytes.get(length + 4..length + 8) != Some(b"moof"));
        prop_assert!(probe_bytes(&bytes[..length]).is_err());
    }

    #[test]
    fn damaged_header_gives_an_error_or_a_valid_playback(
        movie in generate_movie(),
        changes in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = Movie { layout: Layout::MovieFirst, ..movie }.encode_file().bytes;
        let header_length = bytes.windows(4).position(|window| window == b"mdat").unwrap();
        changes.into_iter().for_each(|(index, value)| bytes[index.index(header_length)] = value);
        if probe_bytes(&bytes).is_ok() {
            build_manifest(&bytes);
        }
    }
}

#[test]
fn first_segment_has_little_more_than_its_share() {
    for layout in [Layout::MovieFirst, Layout::MovieLast] {
        let manifest = build_manifest(&create_uniform_movie(layout, 1500, 40, 10_000).encode_file().bytes);
        let needed_bytes = SEGMENT_END_TIMES[0].as_millis() as u64 * 250;
        assert!((needed_bytes..needed_bytes + 130_000).contains(&manifest.get_segment_range(0).end), "{layout:?}");
    }
}

#[test]
fn many_fragments_stay_within_the_extent_limit() {
    let file = create_uniform_movie(Layout::Fragmented, 140, 500, 300_000).encode_file();
    let manifest = build_manifest(&file.bytes);
    assert!((MAX_EXTENTS - 2..=MAX_EXTENTS).contains(&manifest.playback.as_ref().unwrap().extents.len()));
    assert!(manifest.get_segment_range(0).end < manifest.size_bytes / 4);
    assert_samples_are_in_time(&manifest, &file.reads);
}

#[test]
fn camera_trailer_is_accepted_but_garbage_between_fragments_is_not() {
    let append_garbage =
        |layout| [create_uniform_movie(layout, 5, 40, 10).encode_file().bytes, b"SEFH trailer".to_vec()].concat();
    assert!(probe_bytes(&append_garbage(Layout::MovieLast)).unwrap().playback.is_some());
    assert!(probe_bytes(&append_garbage(Layout::Fragmented)).is_err());
}

#[test]
fn errors_name_the_damage() {
    let bytes = create_uniform_movie(Layout::MovieFirst, 5, 40, 10).encode_file().bytes;
    let rename_box = |kind: &[u8]| {
        let index = bytes.windows(4).position(|window| window == kind).unwrap();
        [&bytes[..index], b"free", &bytes[index + 4..]].concat()
    };
    let with_trailing_data = [&bytes[..bytes.len() - 58], &encode_box("mdat", &[&[0; 51]])].concat();
    for (file, cause) in [
        (with_trailing_data[..bytes.len()].to_vec(), format!("the mdat box ends at byte {}, but", bytes.len() + 1)),
        (bytes[..bytes.len() - 1].to_vec(), format!("a sample of track 1 ends at byte {}", bytes.len())),
        (rename_box(b"moov"), "it has no moov box".to_owned()),
        (rename_box(b"stco"), "the stbl box has no stco box".to_owned()),
        (rename_box(b"trak"), "it has no samples".to_owned()),
    ] {
        let message = probe_bytes(&file).unwrap_err().to_string();
        assert!(message.contains("truncated or damaged") && message.contains(&cause), "{message}");
    }
}

#[test]
fn media_data_is_not_read() {
    struct CountingReader(Cursor<Vec<u8>>, usize);
    impl Read for CountingReader {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            self.0.read(buffer).inspect(|length| self.1 += length)
        }
    }
    impl Seek for CountingReader {
        fn seek(&mut self, position: SeekFrom) -> std::io::Result<u64> {
            self.0.seek(position)
        }
    }
    for layout in [Layout::MovieLast, Layout::Fragmented] {
        let mut reader =
            CountingReader(Cursor::new(create_uniform_movie(layout, 20, 1000, 1_000_000).encode_file().bytes), 0);
        probe_media(&mut reader, None, GEOMETRY).unwrap();
        assert!(reader.1 < 5000, "{} bytes", reader.1);
    }
}

#[test]
fn samples_are_in_file_order_unless_that_delays_the_start_by_much() {
    // Each fragment has its video, and then its audio. A sample lasts 1 s.
    let create_file = |fragment_s: usize| {
        let fragment =
            [(0, 50_000), (1, 2000)].map(|(track, size)| Chunk { track, sample_sizes: vec![size; fragment_s] });
        let chunks = fragment.iter().cycle().take(2 * 60 / fragment_s).cloned().collect();
        Movie { layout: Layout::MovieFirst, sample_durations_ms: vec![1000; 2], chunks }.encode_file()
    };
    for (fragment_s, expected_extent_count, has_slow_start) in [(1, 1..2, false), (10, 1..2, true), (60, 3..13, true)] {
        let file = create_file(fragment_s);
        let manifest = build_manifest(&file.bytes);
        assert!(expected_extent_count.contains(&manifest.playback.as_ref().unwrap().extents.len()), "{fragment_s}");
        assert!(manifest.get_segment_range(0).end < manifest.size_bytes / 5);
        assert_eq!(probe_bytes(&file.bytes).unwrap().has_slow_start, has_slow_start, "{fragment_s}");
    }
}
