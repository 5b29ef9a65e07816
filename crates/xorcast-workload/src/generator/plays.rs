//! Fans who swipe through a feed, and taps that are plays. Both steps end the stage of the requests, so they change
//! none of its earlier choices.

use super::{Attendee, Generator, round_time};
use crate::Event;
use crate::EventKind::{Cancel, Play, Request};
use crate::check::STARTUP_TARGET_S;

/// The shortest time for which a fan watches a clip.
const MIN_WATCH_TIME_S: f64 = 1.0;
/// The time from leaving a clip to the next tap.
const SWIPE_S: f64 = 0.002;

impl Generator<'_> {
    /// Makes each request the first of up to `feed_tap_count` taps, of which none begins after the burst.
    pub(super) fn add_feed_taps(&mut self, attendees: &[Attendee]) {
        let mut by_phone = vec![None; self.workload.phones.len()];
        attendees.iter().for_each(|attendee| by_phone[attendee.phone] = Some(attendee));
        for (mut time_s, phone, mut clip) in Vec::from_iter(self.workload.list_requests()) {
            for tap_number in 1..=self.options.feed_tap_count {
                let duration_s = self.workload.clips[clip].duration_s;
                let watch_time_s = self.draw_watch_time_s(duration_s);
                time_s += watch_time_s.unwrap_or(STARTUP_TARGET_S + duration_s);
                if watch_time_s.is_some() {
                    self.add_event(time_s, Cancel { phone, clip });
                }
                time_s = round_time(time_s + SWIPE_S);
                let can_tap = by_phone[phone].is_some_and(|attendee| attendee.can_request_at(time_s));
                if tap_number == self.options.feed_tap_count || time_s > self.options.burst_s || !can_tap {
                    break;
                }
                clip = self.draw_clip(time_s);
                self.add_event(time_s, Request { phone, clip });
            }
        }
    }

    /// Returns a log-uniform time, or `None` if the fan watches to the end.
    fn draw_watch_time_s(&mut self, duration_s: f64) -> Option<f64> {
        let watch_time_s = MIN_WATCH_TIME_S * (duration_s / MIN_WATCH_TIME_S).max(1.0).powf(self.rng.f64());
        (!self.draw_bool(self.options.full_watch_share)).then_some(watch_time_s)
    }

    pub(super) fn convert_requests_to_plays(&mut self) {
        for index in 0..self.workload.events.len() {
            if let Event { kind: Request { phone, clip }, .. } = self.workload.events[index]
                && self.draw_bool(self.options.play_share)
            {
                self.workload.events[index].kind = Play { phone, clip };
            }
        }
    }
}
