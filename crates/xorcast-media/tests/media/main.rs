//! Probing of generated files, and of those that ffmpeg writes.

mod avi;
mod file_ends;
mod generated;
mod indexing;
mod movie_builder;
mod opaque;
mod real_files;
mod seek_points;
mod signatures;
mod zero_runs;

use std::io::Cursor;
use std::ops::Range;
use std::time::Duration;

use xorcast_media::{Media, MediaError, probe_media};
use xorcast_proto::{Geometry, Manifest, SEGMENT_END_TIMES};

const GEOMETRY: Geometry = Geometry { symbol_bytes: 1344, stripe_count: 1 };

fn probe_bytes(bytes: &[u8]) -> Result<Media, MediaError> {
    probe_media(&mut Cursor::new(bytes), None, GEOMETRY)
}

/// Also validates the playback.
fn build_manifest(bytes: &[u8]) -> Manifest {
    xorcast_coding::build_manifest(bytes, GEOMETRY, probe_bytes(bytes).unwrap().playback).unwrap()
}

/// Returns the merged parts of the file that are in the segments that start before `time`.
fn list_ranges_before(manifest: &Manifest, time: Duration) -> Vec<Range<u64>> {
    let last_segment = manifest.list_segments().iter().rposition(|segment| segment.start_time < time).unwrap();
    let mut ranges = manifest.list_file_ranges(0..manifest.get_segment_range(last_segment).end);
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| (previous.end == next.start).then(|| previous.end = next.end).is_some());
    ranges
}

/// Asserts that no sample, given as its presentation time and its bytes, is in a segment that starts after that time.
fn assert_samples_are_in_time(manifest: &Manifest, samples: &[(Duration, Range<u64>)]) {
    for end_time in SEGMENT_END_TIMES {
        let ranges = list_ranges_before(manifest, end_time);
        for (time, bytes) in samples.iter().filter(|(time, bytes)| *time < end_time && !bytes.is_empty()) {
            let is_covered = ranges.iter().any(|range| range.start <= bytes.start && bytes.end <= range.end);
            assert!(is_covered, "the sample at {time:?} with the bytes {bytes:?} is not in {ranges:?}");
        }
    }
}
