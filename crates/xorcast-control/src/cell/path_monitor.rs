//! Tells when the phones' messages reach the planner late, so that it issues no order while an opt-out may be queued.
//!
//! A lease renewal echoes the time of its request. Messages share the queues of the network and of the replica, so the
//! newest echo bounds the age of what is unread. No single phone can cause a pause, because any answer ends it.
//! Orders are most of the traffic, so a pause also drains the queues. A delay that outlasts it belongs to the route.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::{PhoneId, Timestamp};

/// Orders pause while answers are this much later than the usual round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// This many consecutive requests must be overdue, because some phones have crashed.
const MIN_OVERDUE_COUNT: usize = 10;
/// Their delay counts from at most this long after the first one, so that rarer requests do not postpone a pause.
const MAX_OVERDUE_SPAN: Duration = Duration::from_millis(50);
/// When pauses have exceeded the time between them by this much, the round trip counts as the usual one.
const MAX_NET_PAUSE: Duration = Duration::from_millis(1500);
/// Each faster answer moves the usual round trip by the difference divided by this.
const ROUND_TRIP_SMOOTHING: u32 = 16;
/// Before a pause, this many of the phones that have answered last are asked again at each tick.
const PROBES_PER_TICK: usize = 8;
const MAX_RESPONDER_COUNT: usize = 4 * PROBES_PER_TICK;

#[derive(Default)]
pub(super) struct PathMonitor {
    /// The times of the requests that are newer than every answered one.
    open_requests: VecDeque<Timestamp>,
    /// The phones that have answered last, newest first.
    responders: VecDeque<PhoneId>,
    /// `None` before the first answer.
    usual_round_trip: Option<Duration>,
    last_round_trip: Duration,
    net_pause: Duration,
    updated_at: Timestamp,
}

impl PathMonitor {
    /// Records a lease request to a phone that has answered its previous one.
    pub(super) fn record_request(&mut self, now: Timestamp) {
        self.open_requests.push_back(now);
    }

    pub(super) fn record_answer(&mut self, now: Timestamp, phone: PhoneId, requested_at: Timestamp) {
        self.responders.truncate(MAX_RESPONDER_COUNT - 1);
        self.responders.push_front(phone);
        let round_trip = now - requested_at;
        let usual = self.usual_round_trip.get_or_insert(round_trip);
        let answered_count = self.open_requests.partition_point(|&time| time <= requested_at);
        if answered_count == 0 {
            return;
        }
        self.open_requests.drain(..answered_count);
        self.last_round_trip = round_trip;
        *usual -= usual.saturating_sub(round_trip) / ROUND_TRIP_SMOOTHING;
    }

    pub(super) fn is_delayed(&self, now: Timestamp) -> bool {
        let is_overdue = |(&time, usual): (&Timestamp, Duration)| time + usual < now;
        self.get_queue_delay(now) > MAX_QUEUE_DELAY
            && self.open_requests.get(MIN_OVERDUE_COUNT - 1).zip(self.usual_round_trip).is_some_and(is_overdue)
    }

    /// Returns the phones to ask now, in case the overdue requests all went to phones that have crashed.
    pub(super) fn take_probe_targets(&mut self, now: Timestamp) -> Vec<PhoneId> {
        let count = if self.get_queue_delay(now).is_zero() { 0 } else { PROBES_PER_TICK };
        self.responders.drain(..count.min(self.responders.len())).collect()
    }

    fn get_queue_delay(&self, now: Timestamp) -> Duration {
        let oldest = self.open_requests.get(MIN_OVERDUE_COUNT - 1).zip(self.usual_round_trip);
        oldest
            .map_or(Duration::ZERO, |(&time, usual)| now - (time.min(self.open_requests[0] + MAX_OVERDUE_SPAN) + usual))
    }

    pub(super) fn handle_tick(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.net_pause =
            if self.is_delayed(now) { self.net_pause + elapsed } else { self.net_pause.saturating_sub(elapsed) };
        if self.net_pause >= MAX_NET_PAUSE {
            self.open_requests.clear();
            (self.usual_round_trip, self.net_pause) = (Some(self.last_round_trip), Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request every 5 ms for 6 s, and returns the paused time in each second.
    /// `get_round_trip_ms` gets the request's time in milliseconds; `None` is no answer.
    fn list_pauses_ms(get_round_trip_ms: impl Fn(u64) -> Option<u64>) -> [u64; 6] {
        let (mut monitor, mut answers, mut pauses_ms) = (PathMonitor::default(), Vec::new(), [0; 6]);
        for time_ms in (0..6000).step_by(5) {
            let now = Timestamp(time_ms * 1000);
            monitor.record_request(now);
            answers.extend(get_round_trip_ms(time_ms).map(|round_trip_ms| (time_ms + round_trip_ms, now)));
            for (_, requested_at) in answers.extract_if(.., |&mut (due_ms, _)| due_ms <= time_ms) {
                monitor.record_answer(now, PhoneId(1), requested_at);
            }
            monitor.handle_tick(now);
            pauses_ms[time_ms as usize / 1000] += 5 * u64::from(monitor.is_delayed(now));
        }
        pauses_ms
    }

    #[test]
    fn slow_route_and_slow_or_crashed_phones_cause_no_pause() {
        assert_eq!(list_pauses_ms(|_| Some(600)), [0; 6]);
        assert_eq!(list_pauses_ms(|time_ms| [Some(40), None, Some(900), None][time_ms as usize / 5 % 4]), [0; 6]);
    }

    #[test]
    fn recent_responders_are_asked_before_crashed_phones_cause_a_pause() {
        let (mut monitor, at_ms) = (PathMonitor::default(), |time_ms: u64| Timestamp(time_ms * 1000));
        monitor.record_answer(at_ms(40), PhoneId(7), at_ms(0));
        (0..MIN_OVERDUE_COUNT).for_each(|_| monitor.record_request(at_ms(100)));
        assert_eq!([140, 150].map(|time_ms| monitor.take_probe_targets(at_ms(time_ms))), [vec![], vec![PhoneId(7)]]);
        assert!(monitor.is_delayed(at_ms(300)));
        monitor.record_request(at_ms(150));
        monitor.record_answer(at_ms(190), PhoneId(7), at_ms(150));
        assert!(!monitor.is_delayed(at_ms(300)));
    }

    #[test]
    fn queue_pauses_orders_until_it_drains() {
        let pauses_ms =
            list_pauses_ms(|time_ms| Some(if (1000..1900).contains(&time_ms) { 1940 - time_ms } else { 40 }));
        assert!((750..800).contains(&pauses_ms[1]) && pauses_ms.iter().sum::<u64>() == pauses_ms[1], "{pauses_ms:?}");
    }

    #[test]
    fn pause_starts_as_early_with_70_requests_per_second_as_with_200() {
        let find_pause_start_ms = |interval_ms: u64| {
            let (mut monitor, at_ms) = (PathMonitor::default(), |time_ms: u64| Timestamp(time_ms * 1000));
            monitor.record_answer(at_ms(40), PhoneId(1), at_ms(0));
            for time_ms in 0..1000 {
                if time_ms % interval_ms == 0 {
                    monitor.record_request(at_ms(1000 + time_ms));
                }
                if monitor.is_delayed(at_ms(1000 + time_ms)) {
                    return Some(time_ms);
                }
            }
            None
        };
        assert_eq!([5, 14].map(find_pause_start_ms), [Some(186), Some(191)]);
    }

    #[test]
    fn route_that_becomes_slower_pauses_orders_once() {
        let pauses_ms = list_pauses_ms(|time_ms| Some(if time_ms < 1000 { 40 } else { 400 }));
        assert_eq!((pauses_ms.iter().sum::<u64>() / 100, &pauses_ms[3..]), (14, &[0; 3][..]), "{pauses_ms:?}");
    }
}
