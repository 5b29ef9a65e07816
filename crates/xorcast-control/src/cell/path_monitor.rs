//! Tells when the phones' messages reach the planner late, so that it issues no order while an opt-out may be queued.
//!
//! A lease renewal echoes the time of its request. Messages share the queues of the network and of the replica, so the
//! newest echo bounds the age of what is unread. No single phone can cause a pause, because any answer ends it.
//! Orders are most of the traffic, so a pause also drains the queues. A delay that outlasts it belongs to the route.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::Timestamp;

/// Orders pause while answers are this much later than the usual round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// This many consecutive requests must be overdue, because some phones have crashed.
const MIN_OVERDUE_COUNT: usize = 10;
/// When pauses have exceeded the time between them by this much, the round trip counts as the usual one.
const MAX_NET_PAUSE: Duration = Duration::from_millis(1500);
/// Each faster answer moves the usual round trip by the difference divided by this.
const ROUND_TRIP_SMOOTHING: u32 = 16;

#[derive(Default)]
pub(super) struct PathMonitor {
    /// The times of the requests that are newer than every answered one.
    open_requests: VecDeque<Timestamp>,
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

    /// Returns whether the answer shows a queue: it is the newest so far, and late.
    pub(super) fn record_answer(&mut self, now: Timestamp, requested_at: Timestamp) -> bool {
        let (round_trip, was_delayed) = (now - requested_at, self.is_delayed(now));
        let usual = self.usual_round_trip.get_or_insert(round_trip);
        let answered_count = self.open_requests.partition_point(|&time| time <= requested_at);
        if answered_count == 0 {
            return false;
        }
        self.open_requests.drain(..answered_count);
        self.last_round_trip = round_trip;
        *usual -= usual.saturating_sub(round_trip) / ROUND_TRIP_SMOOTHING;
        was_delayed && round_trip > *usual + MAX_QUEUE_DELAY
    }

    pub(super) fn is_delayed(&self, now: Timestamp) -> bool {
        let oldest = self.open_requests.get(MIN_OVERDUE_COUNT - 1).zip(self.usual_round_trip);
        oldest.is_some_and(|(&time, usual)| now - time > usual + MAX_QUEUE_DELAY)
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
                monitor.record_answer(now, requested_at);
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
    fn queue_pauses_orders_until_it_drains() {
        let pauses_ms =
            list_pauses_ms(|time_ms| Some(if (1000..1900).contains(&time_ms) { 1940 - time_ms } else { 40 }));
        assert!((700..800).contains(&pauses_ms[1]) && pauses_ms.iter().sum::<u64>() == pauses_ms[1], "{pauses_ms:?}");
    }

    #[test]
    fn route_that_becomes_slower_pauses_orders_once() {
        let pauses_ms = list_pauses_ms(|time_ms| Some(if time_ms < 1000 { 40 } else { 400 }));
        assert_eq!((pauses_ms.iter().sum::<u64>() / 100, &pauses_ms[3..]), (14, &[0; 3][..]), "{pauses_ms:?}");
    }
}
