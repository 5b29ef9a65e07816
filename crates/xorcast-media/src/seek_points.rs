//! The positions from which a player can start an MPEG-TS clip, and their encoding in the clip's manifest.
//!
//! A phone needs them before the download, but a manifest's stored layout has no field for them. Splitting an extent
//! does not change the stream, so each seek point is stored as two splits: one at its offset, unless that is 0, and one
//! that is `3 * duration_units + kind` bytes later, where the duration lasts until the next seek point.

use std::time::Duration;

use xorcast_proto::{MAX_EXTENTS, Playback};

const TIME_UNIT: Duration = Duration::from_millis(10);
/// Closer seek points would enlarge a manifest without making a seek faster.
const MIN_STORED_INTERVAL: Duration = Duration::from_millis(500);
/// The kind of any other seek point is 0.
const RESTART_KIND: u32 = 1;
const RECOVERY_POINT_KIND: u32 = 2;
const KIND_COUNT: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeekPoints {
    /// The offsets and times from which a player can start, the first being the file's start. Both increase.
    pub starts: Vec<(u64, Duration)>,
    /// Likewise for the H.264 key frames that are no IDR frames. ffmpeg can start there, but Chromium cannot.
    pub recovery_points: Vec<(u64, Duration)>,
    /// The ascending offsets at which the timestamps are discontinuous, as between concatenated recordings.
    pub restart_offsets: Vec<u64>,
    /// The time at the file's end.
    pub duration: Duration,
}

impl SeekPoints {
    /// Returns the seek points that `playback` stores, with times in multiples of 10 ms.
    pub fn from_playback(playback: &Playback) -> Option<Self> {
        let adjacent_pairs = playback.extents.windows(2).filter(|pair| pair[0].end == pair[1].start);
        let mut splits = Vec::from_iter(adjacent_pairs.map(|pair| pair[0].end).chain([0]));
        splits.sort_unstable();
        let (pairs, []) = splits.as_chunks() else { return None };
        let mut points = Self::default();
        for &[offset, next_split] in pairs {
            let distance = u32::try_from(next_split - offset).ok()?;
            let kind = distance % KIND_COUNT;
            let list = if kind == RECOVERY_POINT_KIND { &mut points.recovery_points } else { &mut points.starts };
            list.push((offset, points.duration));
            points.restart_offsets.extend((kind == RESTART_KIND).then_some(offset));
            points.duration += TIME_UNIT * (distance / KIND_COUNT);
        }
        // Another publisher can split extents for other reasons.
        (count_time_units(points.duration) == count_time_units(playback.duration)).then_some(points)
    }

    /// Stores every restart, and as many other seek points as [`MAX_EXTENTS`] allows. If the restarts do not fit,
    /// `playback` is returned unchanged.
    pub(crate) fn add_to_playback(&self, playback: Playback) -> Playback {
        let intervals = std::iter::successors(Some(MIN_STORED_INTERVAL), |&interval| {
            (interval < self.duration).then_some(interval * 2)
        });
        let mut candidates = intervals.map(|interval| self.select_points(interval));
        candidates.find_map(|points| points.split_extents(&playback)).unwrap_or(playback)
    }

    /// Moves the recovery points into `starts`.
    pub fn merge_recovery_points(&mut self) {
        self.starts.append(&mut self.recovery_points);
        self.starts.sort_unstable();
    }

    pub fn is_restart(&self, offset: u64) -> bool {
        self.restart_offsets.binary_search(&offset).is_ok()
    }

    /// Returns the restarts and the points that are `min_interval` apart, with times in multiples of [`TIME_UNIT`].
    fn select_points(&self, min_interval: Duration) -> Self {
        let round_time = |time| TIME_UNIT * count_time_units(time);
        let [starts, recovery_points] = [&self.starts, &self.recovery_points].map(|points| {
            let mut points = Vec::from_iter(points.iter().map(|&(offset, time)| (offset, round_time(time))));
            points.dedup_by(|next, previous| next.1 - previous.1 < min_interval && !self.is_restart(next.0));
            points
        });
        let restart_offsets = starts.iter().map(|start| start.0).filter(|&offset| self.is_restart(offset)).collect();
        Self { starts, recovery_points, restart_offsets, duration: round_time(self.duration) }
    }

    /// Returns `None` unless [`Self::from_playback`] would return exactly these points.
    fn split_extents(&self, playback: &Playback) -> Option<Playback> {
        let (mut playback, mut merged) = (playback.clone(), self.clone());
        merged.merge_recovery_points();
        let end_times = merged.starts.iter().skip(1).map(|start| start.1).chain([self.duration]);
        let splits = merged.starts.iter().zip(end_times).flat_map(|(&(offset, time), end_time)| {
            let kind = match self.recovery_points.binary_search(&(offset, time)) {
                Ok(_) => RECOVERY_POINT_KIND,
                Err(_) if self.is_restart(offset) => RESTART_KIND,
                Err(_) => 0,
            };
            [offset, offset + u64::from(KIND_COUNT) * u64::from(count_time_units(end_time - time)) + u64::from(kind)]
        });
        for split in splits.skip(1) {
            let extents = Some(&mut playback.extents).filter(|extents| extents.len() < MAX_EXTENTS)?;
            let index = extents.iter().position(|extent| extent.start < split && split < extent.end)?;
            let end = std::mem::replace(&mut extents[index].end, split);
            extents.insert(index + 1, split..end);
        }
        (Self::from_playback(&playback).as_ref() == Some(self)).then_some(playback)
    }
}

/// Rounds down, because after a seek ffmpeg discards a key frame that precedes its stated time.
fn count_time_units(time: Duration) -> u32 {
    (time.as_millis() / TIME_UNIT.as_millis()) as u32
}
