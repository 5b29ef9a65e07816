//! Estimates when a player needs each segment. It starts with the first segment, and waits for a late one.

use std::time::Duration;

use xorcast_proto::{Manifest, PerSegment, TYPICAL_SOURCE_PIECES, Timestamp};

/// A segment is urgent from this long before a player needs it (journal/segmented-downloads.md).
pub(crate) const URGENCY_LEAD_TIME: Duration = Duration::from_millis(500);
/// A segment that is overdue by this long is no longer urgent: the planner paces it for the request's deadline.
const URGENCY_TIMEOUT: Duration = Duration::from_secs(3);
/// Content without a duration is needed at once if it has at most this many source pieces.
const MAX_SMALL_FILE_PIECES: u32 = TYPICAL_SOURCE_PIECES.div_ceil(50) as u32;

pub(crate) struct PlaybackClock {
    /// The time that corresponds to the position at which the player has started.
    started_at: Timestamp,
    /// Counted from that position. Empty if only the request's deadline applies.
    start_times: PerSegment<Duration>,
}

impl PlaybackClock {
    pub fn new(now: Timestamp, version: &Manifest, position: Duration) -> Self {
        let has_due_times = version.playback.is_some() || version.source_piece_count <= MAX_SMALL_FILE_PIECES;
        let segments = version.list_segments().into_iter().filter(|_| has_due_times);
        Self {
            started_at: now,
            start_times: segments.map(|segment| segment.start_time.saturating_sub(position)).collect(),
        }
    }

    pub fn record_decoded_segment(&mut self, now: Timestamp, segment: usize) {
        if let Some(needed_at) = self.get_needed_time(segment) {
            self.started_at += now - needed_at;
        }
    }

    fn get_needed_time(&self, segment: usize) -> Option<Timestamp> {
        Some(self.started_at + *self.start_times.get(segment)?)
    }

    pub fn is_urgent(&self, now: Timestamp, segment: usize) -> bool {
        let is_near = |needed_at| now + URGENCY_LEAD_TIME >= needed_at && now < needed_at + URGENCY_TIMEOUT;
        self.get_needed_time(segment).is_some_and(is_near)
    }

    pub fn is_overdue(&self, now: Timestamp, segment: usize) -> bool {
        self.get_needed_time(segment).is_some_and(|needed_at| now >= needed_at)
    }
}
