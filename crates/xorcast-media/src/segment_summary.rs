//! What the parsers of the containers find in one file of an HLS video.

use std::collections::BTreeMap;
use std::time::Duration;

/// What a playlist uses a file for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentRole {
    /// It starts with an initialization section. Media can follow.
    Initialization,
    Media,
}

/// The numbering of one stream's packets or fragments within a segment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counter {
    pub(crate) first: u32,
    /// The number that follows the last one.
    pub(crate) next: u32,
}

/// What a media segment says about its own end.
#[derive(Clone, Debug)]
pub struct SegmentSummary {
    /// The time that the timestamps or frames cover. It lacks the display time of a still picture at the end.
    pub duration: Duration,
    /// By stream.
    pub(crate) counters: BTreeMap<u16, Counter>,
    /// The time that an MPEG-TS segment's video covers, if each stream ends with a whole frame.
    pub video_duration: Option<Duration>,
    /// An MPEG-TS segment has a stream other than video.
    pub has_audio: bool,
}

impl From<Duration> for SegmentSummary {
    fn from(duration: Duration) -> Self {
        Self { duration, counters: BTreeMap::new(), video_duration: None, has_audio: false }
    }
}

impl SegmentSummary {
    /// Returns whether packets or fragments are missing between this segment and `next`, or `None` if their numbers do
    /// not tell, as when each segment is numbered separately.
    pub fn detect_gap(&self, next: &Self) -> Option<bool> {
        let pairs =
            Vec::from_iter(next.counters.iter().map(|(id, later)| Some((*self.counters.get(id)?, later.first))));
        if pairs.iter().flatten().any(|(counter, first)| ![counter.next, counter.first, 0].contains(first)) {
            return Some(true);
        }
        let is_continuous = pairs.iter().all(|pair| pair.is_some_and(|(counter, first)| first == counter.next));
        (is_continuous && !pairs.is_empty()).then_some(false)
    }
}
