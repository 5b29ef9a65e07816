//! The positions to which a download's players have jumped, and the bytes that they are about to need.
//!
//! A player reads as far ahead as it can, so its reads do not tell when it needs a byte. Each playhead therefore advances
//! at the clip's playback rate from the time of its jump. Offsets are those of the stream.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use xorcast_proto::{MAX_PLAYBACK_TIME, Manifest, Timestamp};

/// Bytes are due this long before a player needs them: 1 s that it buffers, and 1 s for a busy origin.
const LEAD_TIME: Duration = Duration::from_secs(2);
/// A player reads from the keyframe before its position. Without the app's report, that is assumed to be this far back.
const ASSUMED_KEYFRAME_DISTANCE: Duration = Duration::from_secs(3);
/// The longest keyframe interval of common encoders' defaults.
const MAX_KEYFRAME_DISTANCE: Duration = Duration::from_secs(10);
/// A read and a report of one jump are at most this far apart.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(1);
/// A read that skips at most this much playback, such as another track's data, continues its playhead.
const MAX_SKIPPED_TIME: Duration = Duration::from_secs(1);
/// The least recently read playhead beyond this count is dropped.
const MAX_READER_COUNT: usize = 4;

/// Converts between offsets and playback times, at a constant rate within each segment.
pub(crate) struct Timeline {
    /// The offset and the time in seconds of each segment's start, and of the end.
    points: Vec<(f64, f64)>,
}

impl Timeline {
    /// Content without a duration counts as lasting `default_duration`.
    pub fn new(version: &Manifest, default_duration: Duration) -> Self {
        let duration = version.playback.as_ref().map_or(default_duration, |playback| playback.duration);
        let segments = version.list_segments().into_iter().enumerate();
        let starts = segments.map(|(index, segment)| (version.get_segment_range(index).start, segment.start_time));
        let points = starts.chain([(version.size_bytes, duration)]);
        // Release 0.3.0 stored any time, and the largest have no `Duration` after a conversion to seconds.
        Self {
            points: points.map(|(offset, time)| (offset as f64, time.min(MAX_PLAYBACK_TIME).as_secs_f64())).collect(),
        }
    }

    pub fn get_time(&self, offset: u64) -> Duration {
        Duration::from_secs_f64(interpolate(self.points.iter().copied(), offset as f64))
    }

    pub fn get_offset(&self, time: Duration) -> u64 {
        interpolate(self.points.iter().map(|&(offset, time_s)| (time_s, offset)), time.as_secs_f64()) as u64
    }
}

/// Evaluates the piecewise linear function through `points`, which start at the origin. It is constant after the last.
fn interpolate(points: impl Iterator<Item = (f64, f64)>, argument: f64) -> f64 {
    let mut previous = (0.0, 0.0);
    for point in points {
        if argument < point.0 {
            return previous.1 + (point.1 - previous.1) * (argument - previous.0) / (point.0 - previous.0);
        }
        previous = point;
    }
    previous.1
}

struct Playhead {
    /// The bytes that the player has asked for.
    range: Range<u64>,
    jumped_at: Timestamp,
    /// The playback time at `jumped_at`.
    position: Duration,
    /// `false` for a read that was waiting when the player jumped elsewhere.
    is_jump: bool,
}

pub(crate) struct Playheads {
    pub timeline: Timeline,
    /// The position that the app has reported last. It lasts until the download ends.
    reported: Option<Playhead>,
    /// Positions that reads have revealed, the most recently read last. Each stops soon after its last read.
    readers: Vec<Playhead>,
}

impl Playheads {
    pub fn new(timeline: Timeline) -> Self {
        Self { timeline, reported: None, readers: Vec::new() }
    }

    /// Segments end at whole pieces, so the timeline's offsets can be up to `piece_bytes` too high.
    pub fn report_position(&mut self, now: Timestamp, position: Duration, piece_bytes: u64) {
        let position = position.min(self.timeline.get_time(u64::MAX));
        let range = self.timeline.get_offset(position).saturating_sub(piece_bytes)..u64::MAX;
        self.reported = Some(Playhead { range, jumped_at: now, position, is_jump: true });
        self.include_keyframe();
    }

    /// Drops all playheads, but finishes those of `waiting_reads` that one of them would have served.
    pub fn end_jumps(&mut self, now: Timestamp, waiting_reads: &[Range<u64>]) {
        let playheads = Vec::from_iter(self.reported.take().into_iter().chain(std::mem::take(&mut self.readers)));
        for range in waiting_reads {
            if playheads.iter().any(|playhead| playhead.range.contains(&range.start)) {
                self.finish_waiting_read(now, range.clone());
            }
        }
    }

    /// Records that a player waits for `range`, whose first byte is not in `readable`.
    /// Unless `can_be_jump`, the read counts only if it continues a playhead.
    pub fn record_read(&mut self, now: Timestamp, range: Range<u64>, readable: &RangeSet<u64>, can_be_jump: bool) {
        let time = self.timeline.get_time(range.start);
        let position = time + ASSUMED_KEYFRAME_DISTANCE;
        let end = range.end.min(self.timeline.get_offset(position + LEAD_TIME));
        let is_continued = |playhead: &Playhead| {
            let start = playhead.range.start;
            let frontier = readable.get(&start).map_or(start, |run| run.end);
            start <= range.start && time <= self.timeline.get_time(frontier) + MAX_SKIPPED_TIME
        };
        if self.reported.as_ref().is_some_and(is_continued) {
            return;
        }
        let playhead = match self.readers.iter().rposition(is_continued) {
            Some(index) => self.readers.remove(index),
            None if can_be_jump => Playhead { range: range.start..end, jumped_at: now, position, is_jump: true },
            None => return,
        };
        self.push_reader(Playhead { range: playhead.range.start..playhead.range.end.max(end), ..playhead });
        self.include_keyframe();
    }

    /// Makes `range` due at once if it is as short as one file of a playlist, and otherwise its start. Chromium can
    /// start a jump only when its open request for such a file, or its read of the next packet, has ended.
    pub fn finish_waiting_read(&mut self, now: Timestamp, mut range: Range<u64>) {
        let start_time = self.timeline.get_time(range.start);
        if self.timeline.get_time(range.end) > start_time + MAX_KEYFRAME_DISTANCE {
            range.end = self.timeline.get_offset(start_time + MAX_SKIPPED_TIME);
        }
        let position = self.timeline.get_time(range.end);
        self.push_reader(Playhead { range, jumped_at: now, position, is_jump: false });
    }

    fn push_reader(&mut self, playhead: Playhead) {
        self.readers.push(playhead);
        self.readers.drain(..self.readers.len().saturating_sub(MAX_READER_COUNT));
    }

    /// Moves the start of the reported playhead back to the read of the same jump.
    fn include_keyframe(&mut self) {
        let Some(reported) = &mut self.reported else { return };
        for reader in self.readers.iter().filter(|reader| reader.is_jump) {
            let delay = (reader.jumped_at - reported.jumped_at).max(reported.jumped_at - reader.jumped_at);
            let is_near = self.timeline.get_time(reader.range.start) + MAX_KEYFRAME_DISTANCE >= reported.position;
            if delay <= MAX_REPORT_DELAY && is_near {
                reported.range.start = reported.range.start.min(reader.range.start);
            }
        }
    }

    /// Returns the bytes that are due at `now`, those of the reported playhead first. The ranges can overlap.
    pub fn list_due_ranges(&self, now: Timestamp) -> impl Iterator<Item = Range<u64>> {
        let get_due_range = move |playhead: &Playhead| {
            let due_end = self.timeline.get_offset(playhead.position + (now - playhead.jumped_at) + LEAD_TIME);
            playhead.range.start..playhead.range.end.min(due_end)
        };
        self.reported.iter().chain(self.readers.iter().rev()).map(get_due_range).filter(|range| !range.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{Geometry, Playback, Segment};

    use super::*;

    #[test]
    fn seek_in_a_clip_with_the_largest_playback_time_is_due() {
        let segments = [Duration::ZERO, Duration::MAX].map(|start_time| Segment { source_piece_count: 5, start_time });
        let (extents, segments) = (std::iter::once(0..640).collect(), segments.into_iter().collect());
        let playback = Playback { duration: Duration::MAX, extents, segments };
        let geometry = Geometry { symbol_bytes: 64, stripe_count: 1 };
        let manifest = xorcast_coding::build_manifest(&[0; 640], geometry, Some(playback)).unwrap();
        let mut playheads = Playheads::new(Timeline::new(&manifest, Duration::ZERO));
        playheads.record_read(Timestamp(0), 400..500, &RangeSet::new(), true);
        assert_eq!(playheads.list_due_ranges(Timestamp(0)).next(), Some(400..500));
    }
}
