//! The progress of one segment of a request.

use std::time::Duration;

#[derive(Debug)]
pub struct SegmentState {
    pub source_piece_count: u32,
    /// When a player needs the segment, after the start of playback. `None` if only the deadline applies.
    pub start_time: Option<Duration>,
    /// How long after the request's deadline the segment is due. It is 0 except in a play.
    pub delay: Duration,
    /// 0 for a segment that ends before the position of a play, and otherwise `source_piece_count`.
    pub(super) max_deficit: u32,
    pub reported_deficit: u32,
    /// Pieces that have arrived for open grants.
    pub open_fetch_piece_count: u32,
    /// Whether unsent pieces may run out, so that the planner needs to know which ones were lost.
    pub is_supply_short: bool,
    pub are_losses_repeated: bool,
    /// The most pieces that the origin would have had to send after the tolerated sharer loss, which admission booked.
    pub peak_exposed_count: f64,
    /// Useful transmissions in the rounds that are not settled.
    pub(super) unsettled_count: u32,
    /// The part of those that the last report does not reflect.
    pub(super) in_flight_count: f64,
}

impl SegmentState {
    /// Returns the different pieces that the phone lacks even if every transmission in flight arrives.
    pub fn count_distinct_remaining(&self) -> f64 {
        f64::from(self.reported_deficit.saturating_sub(self.unsettled_count))
    }
}
