//! A *play* is a request whose segments have their own deadlines (journal/streaming.md).
//!
//! A segment decodes only as a whole, so it is due when its first byte is: at the request's deadline plus the playback
//! time from the play's position to the segment's start.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::{MAX_PLAYBACK_TIME, PerSegment, Segment};

/// What an [`crate::Acceptance`] of a play has in addition to that of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, Encode, Decode)]
pub struct PlayTerms {
    /// See [`crate::PlayRequest::position`].
    #[n(0)]
    pub position: Duration,
    /// The time from the first deadline to the last segment's.
    #[n(1)]
    pub span: Duration,
}

impl PlayTerms {
    pub fn new(segments: &[Segment], position: Duration) -> Self {
        let position = position.min(MAX_PLAYBACK_TIME);
        Self { position, span: segments.last().map_or(Duration::ZERO, |last| get_delay(last, position)) }
    }

    /// Returns how long after the first deadline each of `segments` is due, or `None` if it ends before the position.
    pub fn list_segment_delays(self, segments: &[Segment]) -> PerSegment<Option<Duration>> {
        let first_index = segments.iter().rposition(|segment| segment.start_time < self.position).unwrap_or(0);
        let is_skipped = |index: usize| {
            index < first_index
                || (index == first_index
                    && !self.position.is_zero()
                    && segments.get(index + 1).is_some_and(|next| next.start_time == self.position))
        };
        let get_own_delay = |(index, segment)| (!is_skipped(index)).then(|| get_delay(segment, self.position));
        segments.iter().enumerate().map(get_own_delay).collect()
    }
}

/// Release 0.3.0 stored any start time.
fn get_delay(segment: &Segment, position: Duration) -> Duration {
    segment.start_time.min(MAX_PLAYBACK_TIME).saturating_sub(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_delays_s(start_times_s: &[u64], position_s: u64) -> (Vec<Option<u64>>, u64) {
        let build_segment = |&time_s| Segment { source_piece_count: 1, start_time: Duration::from_secs(time_s) };
        let segments: Vec<_> = start_times_s.iter().map(build_segment).collect();
        let terms = PlayTerms::new(&segments, Duration::from_secs(position_s));
        let delays = terms.list_segment_delays(&segments).into_iter();
        (delays.map(|delay| delay.map(|delay| delay.as_secs())).collect(), terms.span.as_secs())
    }

    #[test]
    fn segments_are_due_at_their_playback_time_after_the_position() {
        assert_eq!(list_delays_s(&[0, 3, 8], 0), (vec![Some(0), Some(3), Some(8)], 8));
        assert_eq!(list_delays_s(&[0, 0, 8], 0), (vec![Some(0), Some(0), Some(8)], 8));
        assert_eq!(list_delays_s(&[0, 3, 8], 3), (vec![None, Some(0), Some(5)], 5));
        assert_eq!(list_delays_s(&[0, 3, 8], 5), (vec![None, Some(0), Some(3)], 3));
        assert_eq!(list_delays_s(&[0, 3, 8], 99), (vec![None, None, Some(0)], 0));
    }
}
