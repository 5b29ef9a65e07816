//! What a cell measures of its plays, and how far ahead of their players it delivers (journal/streaming.md).

use xorcast_admission::{Demand, DueWork, FlowMaxima, PlaybackLoad, RateMeter, WatchTimes};
use xorcast_proto::Timestamp;

use crate::cell::Cell;
use crate::request::Request;
use crate::schedule::sort_by_due_time;

/// Time constant of the measured gain.
const GAIN_MEMORY_S: f64 = 8.0;
/// The prior gain of 1 weighs as much as this share of a full measurement.
const PRIOR_GAIN_WEIGHT: f64 = 0.02;
/// The share of the measured gain that a segment's playback time counts on. An urgent segment finds fewer partners.
const URGENT_GAIN_SHARE: f64 = 0.7;
/// A segment's pieces are typically sent after this share of the time until it is due.
const SENDING_TIME_SHARE: f64 = 0.8;
/// On a lightly loaded bus, a segment opens this long before the previous one plays.
const MIN_READ_AHEAD_S: f64 = 5.0;
/// Above this share of the bus that the players need as plain multicast, the read-ahead grows by a second per percent.
const LIGHT_OCCUPANCY: f64 = 0.25;
/// That need counts no segment as due sooner than this, because first segments need their rate only briefly.
const MIN_NEED_TIME_S: f64 = 10.0;
/// A play whose last segment has more than this share of the clip loads the bus like a download. Up to release 0.4.0,
/// that segment had everything after 18.2 s.
const MAX_LAST_SEGMENT_SHARE: f64 = 0.75;

#[derive(Debug)]
pub struct PlayMeter {
    watch_times: WatchTimes,
    /// The airtime of plain multicast at the last round, unless the requests have changed or the bus had time left.
    last_backlog: Option<(Timestamp, f64)>,
    drained_time: RateMeter,
    busy_time: RateMeter,
    /// The seconds of plain multicast that a busy second has recently finished, through XORs and the origin.
    gain: f64,
}

impl Default for PlayMeter {
    fn default() -> Self {
        let (watch_times, meter) = (WatchTimes::default(), RateMeter::new(GAIN_MEMORY_S));
        Self { watch_times, last_backlog: None, drained_time: meter, busy_time: meter, gain: 1.0 }
    }
}

fn get_age_s(now: Timestamp, play: &Request) -> f64 {
    (now - play.playback_start).as_secs_f64()
}

fn has_short_segments(piece_counts: impl Iterator<Item = u32>) -> bool {
    let (total_count, last_count) = piece_counts.fold((0, 0), |(total_count, _), count| (total_count + count, count));
    f64::from(last_count) <= MAX_LAST_SEGMENT_SHARE * f64::from(total_count)
}

impl PlayMeter {
    pub fn record_departure(&mut self, now: Timestamp, play: &Request) {
        self.watch_times.record_departure(get_age_s(now, play));
    }

    pub fn record_watching(&mut self, now: Timestamp, play: &Request, duration_s: f64) {
        self.watch_times.record_watching(get_age_s(now, play), duration_s);
    }

    /// Keeps the next change of the backlog out of the gain.
    pub fn discard_backlog(&mut self) {
        self.last_backlog = None;
    }

    /// Records the `demands` that a round starts with. `bus_rate` is in transmissions per second.
    pub fn record_backlog(&mut self, now: Timestamp, bus_rate: f64, demands: &[Demand]) {
        let mut flows = FlowMaxima::default();
        let counts = demands.iter().map(|part| flows.raise_flow(part.flow, part.bus_piece_count / part.delivery_ratio));
        let count = counts.sum();
        if let Some((time, previous_count)) = self.last_backlog.replace((now, count)) {
            self.drained_time.add_amount(now, (previous_count - count) / bus_rate.max(1.0));
            self.busy_time.add_amount(now, now.seconds_since(time));
            let [drained, busy] =
                [self.drained_time, self.busy_time].map(|time| time.get_rate(now) + PRIOR_GAIN_WEIGHT);
            self.gain = (drained / busy).clamp(1.0, xorcast_proto::MAX_TERMS as f64);
        }
    }
}

impl Cell {
    pub fn count_plays(&self) -> usize {
        self.requests.iter().filter(|(_, request)| request.is_play).count()
    }

    /// Returns whether most open requests are plays with short segments. The cell then prices by playback times, and
    /// otherwise by its backlog.
    pub fn is_streaming(&self) -> bool {
        let is_streamed = |request: &Request| {
            request.is_play && has_short_segments(request.segments.iter().map(|segment| segment.source_piece_count))
        };
        2 * self.requests.iter().filter(|(_, request)| is_streamed(request)).count() > self.requests.len()
    }

    /// Returns the factor by which playback times count on XORs.
    pub fn get_playback_gain(&self) -> f64 {
        1.0 + f64::from(self.is_streaming()) * URGENT_GAIN_SHARE * (self.plays.gain - 1.0)
    }

    /// Returns the probability that the fan of `request` stays until the bus delivers what is due in `due_in_s`.
    pub fn estimate_watched_share(&self, request: &Request, due_in_s: f64) -> f64 {
        if !request.is_play {
            return 1.0;
        }
        self.plays.watch_times.estimate_survival(get_age_s(self.refreshed_at, request), SENDING_TIME_SHARE * due_in_s)
    }

    /// Returns what the players of `demands` are expected to need.
    pub fn measure_playback_load(&self, bus_rate: f64, demands: &[Demand]) -> PlaybackLoad {
        let (demands, mut accepted_work) = (sort_by_due_time(demands, 1.0), DueWork::default());
        for (demand, count) in demands.iter().zip(xorcast_admission::list_transmission_counts(&demands)) {
            let watched_share = self.estimate_watched_share(&self.requests[demand.request], demand.due_in_s);
            accepted_work.add_work(demand.due_in_s, count * watched_share);
        }
        PlaybackLoad { accepted_work, rate: bus_rate * self.plays.gain }
    }

    /// Removes the segments of plays that can wait, because their fans may leave. A segment opens before the previous
    /// one plays, so it needs about the rate that admission has booked. One that its phone's link limits is always open.
    pub fn limit_read_ahead(&self, bus_rate: f64, demands: &mut Vec<Demand>) {
        let mut needs = vec![(0.0, 0.0_f64); self.requests.capacity()];
        for demand in demands.iter() {
            let (count, rate) = &mut needs[demand.request];
            *count += demand.count_transmissions();
            *rate = rate.max(*count / demand.due_in_s.max(MIN_NEED_TIME_S));
        }
        let occupancy = needs.iter().map(|(_, rate)| rate).sum::<f64>() / bus_rate.max(1.0);
        let read_ahead_s = MIN_READ_AHEAD_S + 100.0 * (occupancy - LIGHT_OCCUPANCY).max(0.0);
        demands.retain(|demand| {
            let segments = &self.requests[demand.request].segments;
            let window =
                segments[demand.segment].delay.saturating_sub(segments[demand.segment.saturating_sub(1)].delay);
            let is_timed = self.requests[demand.request].is_timed();
            let needed_in_s = if is_timed { demand.due_in_s } else { demand.time_left_s - self.parameters.deadline_s };
            !self.requests[demand.request].is_play
                || needed_in_s <= window.as_secs_f64() + read_ahead_s
                || (demand.link_deficit > 0.0 && demand.bus_piece_count < demand.piece_count)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use xorcast_proto::{Playback, VenueParameters};

    use super::*;

    #[test]
    fn long_clip_has_short_segments_unless_its_last_one_starts_after_18_seconds() {
        for duration_s in [96, 600, 1800] {
            let geometry = VenueParameters::reference(50).geometry;
            let playback = Playback::at_constant_rate(geometry, 3_000_000, Duration::from_secs(duration_s));
            let counts = Vec::from_iter(playback.segments.iter().map(|segment| segment.source_piece_count));
            assert!(has_short_segments(counts.iter().copied()), "{counts:?}");
            let stored_counts = counts[..4].iter().copied().chain([counts[4..].iter().sum()]);
            assert!(!has_short_segments(stored_counts), "{counts:?}");
        }
    }
}
