//! Reduces a planner's work while its replica is short of CPU or network: first the search, then new originals and
//! progress reports, and last all new requests.
//!
//! Late rounds show a shortage of CPU. Lease renewals echo the planner's time, so their delay shows the queues of the
//! whole path to the phones. A median keeps a few slow or lying phones from deciding.

use std::time::Duration;

use xorcast_proto::Timestamp;

/// The search effort falls after a round that ends this long after it was due, and rises below half of this.
const MAX_ROUND_DELAY: Duration = Duration::from_millis(30);
/// The effort stays below this while about a sixth of the rounds are late. Shedding must start before all are,
/// because it does not reduce the work of the requests that have been accepted.
const MIN_USEFUL_EFFORT: f64 = 0.4;
/// A round that is this late leaves the bus idle.
const IDLING_ROUND_DELAY: Duration = Duration::from_millis(90);
/// Limit on the median round trip above its minimum.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// Limit on the ticks of a window in which orders are paused, of 10. Shorter pauses cost less than shedding.
const MAX_PAUSED_TICK_COUNT: u32 = 5;
const MIN_ROUND_TRIP_COUNT: usize = 5;
/// Added to the minimum in each window, so that a slower route stops counting as a queue.
const BASE_ROUND_TRIP_DRIFT: Duration = Duration::from_millis(2);
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The changes of the shed share after a window with and without overload.
const SHEDDING_STEPS: (f64, f64) = (0.2, -0.05);
/// The change after a window whose rounds and echoes all stayed within half of their limits. Nearer to the limits the
/// share falls slowly, because an accepted request causes work for up to a deadline.
const LOW_LOAD_STEP: f64 = -0.1;

pub(super) struct LoadControl {
    pub(super) search_effort: f64,
    /// See [`xorcast_planner::Planner::set_load_shedding`].
    pub(super) shed_share: f64,
    /// The share of new requests that are refused without an admission.
    pub(super) refused_share: f64,
    window_end: Timestamp,
    max_round_delay: Duration,
    /// The window's rounds that have left the bus idle, less those that have not.
    idling_round_excess: i32,
    round_trips: Vec<Duration>,
    base_round_trip: Duration,
    paused_tick_count: u32,
    /// In this window. Without one, the cause of a pause is not overload but crashed sharers.
    has_late_answer: bool,
    has_overload_evidence: bool,
    next_overload_report_at: Timestamp,
}

impl LoadControl {
    pub(super) fn new() -> Self {
        Self {
            search_effort: 1.0,
            shed_share: 0.0,
            refused_share: 0.0,
            window_end: Timestamp(0),
            max_round_delay: Duration::ZERO,
            idling_round_excess: 0,
            round_trips: Vec::new(),
            base_round_trip: Duration::MAX,
            paused_tick_count: 0,
            has_late_answer: false,
            has_overload_evidence: false,
            next_overload_report_at: Timestamp(0),
        }
    }

    /// Additive increase, multiplicative decrease: the cells converge on equal shares of the available CPU time.
    pub(super) fn record_round_delay(&mut self, delay: Duration) {
        self.max_round_delay = self.max_round_delay.max(delay);
        self.idling_round_excess += if delay > IDLING_ROUND_DELAY { 1 } else { -1 };
        self.has_overload_evidence |= delay > IDLING_ROUND_DELAY;
        if delay > MAX_ROUND_DELAY {
            self.search_effort *= 0.8;
        } else if delay < MAX_ROUND_DELAY / 2 {
            self.search_effort = (self.search_effort + 0.02).min(1.0);
        }
    }

    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.push(round_trip);
    }

    pub(super) fn record_paused_tick(&mut self) {
        self.paused_tick_count += 1;
    }

    pub(super) fn record_late_answer(&mut self) {
        (self.has_late_answer, self.has_overload_evidence) = (true, true);
    }

    /// Returns whether the planner has just been slow. It does so at most once in a window.
    pub(super) fn take_overload_report(&mut self, now: Timestamp) -> bool {
        let is_due = std::mem::take(&mut self.has_overload_evidence) && now >= self.next_overload_report_at;
        if is_due {
            self.next_overload_report_at = now + WINDOW_DURATION;
        }
        is_due
    }

    pub(super) fn update_shed_share(&mut self, now: Timestamp) {
        if now < self.window_end {
            return;
        }
        self.window_end = now + WINDOW_DURATION;
        let (round_delay, queue_delay) = (std::mem::take(&mut self.max_round_delay), self.take_queue_delay());
        let lacks_cpu = round_delay > MAX_ROUND_DELAY && self.search_effort < MIN_USEFUL_EFFORT;
        let is_idling = std::mem::take(&mut self.idling_round_excess) > 0;
        let is_saturated = self.shed_share == 1.0 && (is_idling || queue_delay > 2 * MAX_QUEUE_DELAY);
        let (increase, decrease) = SHEDDING_STEPS;
        self.refused_share = add_step(self.refused_share, if is_saturated { increase } else { -increase });
        let is_load_low =
            round_delay < MAX_ROUND_DELAY / 2 && queue_delay < MAX_QUEUE_DELAY / 2 && self.paused_tick_count == 0;
        let is_paused = std::mem::take(&mut self.paused_tick_count) > MAX_PAUSED_TICK_COUNT;
        let has_queue = (std::mem::take(&mut self.has_late_answer) && is_paused) || queue_delay > MAX_QUEUE_DELAY;
        let is_overloaded = lacks_cpu || has_queue || self.refused_share > 0.0;
        let step = if is_idling {
            2.0 * increase
        } else if is_overloaded {
            increase
        } else if is_load_low {
            LOW_LOAD_STEP
        } else {
            decrease
        };
        self.shed_share = add_step(self.shed_share, step);
    }

    fn take_queue_delay(&mut self) -> Duration {
        let mut round_trips = std::mem::take(&mut self.round_trips);
        if round_trips.len() < MIN_ROUND_TRIP_COUNT {
            return Duration::ZERO;
        }
        let middle_index = round_trips.len() / 2;
        let median = *round_trips.select_nth_unstable(middle_index).1;
        self.base_round_trip = self.base_round_trip.saturating_add(BASE_ROUND_TRIP_DRIFT).min(median);
        median - self.base_round_trip
    }
}

/// Rounds the sum to hundredths, because the shares are compared with exactly 0 and 1.
fn add_step(share: f64, step: f64) -> f64 {
    (((share + step) * 100.0).round() / 100.0).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 60 rounds of 50 ms. `get_delay` gets the search effort. One of three phones is always slow.
    fn run_rounds(control: &mut LoadControl, round_trip_ms: u64, get_delay: impl Fn(f64) -> Duration) {
        let start = control.window_end;
        for index in 0..60 {
            control.record_round_delay(get_delay(control.search_effort));
            for time_ms in [round_trip_ms, round_trip_ms, 3000] {
                control.record_round_trip(Duration::from_millis(time_ms));
            }
            control.update_shed_share(start + Duration::from_millis(50 * index));
        }
    }

    #[test]
    fn cpu_shortage_reduces_the_search_then_sheds_originals_then_refuses() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, 40, |effort| (2 * MAX_ROUND_DELAY).mul_f64(effort));
        assert!((0.25..=0.5).contains(&control.search_effort), "{}", control.search_effort);
        assert_eq!(control.shed_share, 0.0);
        run_rounds(&mut control, 40, |_| 2 * MAX_ROUND_DELAY);
        assert_eq!((control.shed_share, control.refused_share), (1.0, 0.0));
        run_rounds(&mut control, 40, |_| 2 * IDLING_ROUND_DELAY);
        assert_eq!(control.refused_share, 1.0);
        (0..5).for_each(|_| run_rounds(&mut control, 40, |_| Duration::ZERO));
        assert_eq!((control.search_effort, control.shed_share, control.refused_share), (1.0, 0.0, 0.0));
    }

    #[test]
    fn severe_cpu_shortage_reduces_the_search_until_rounds_are_timely() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, 40, |effort| (4 * MAX_ROUND_DELAY).mul_f64(effort));
        assert!((0.125..=0.25).contains(&control.search_effort), "{}", control.search_effort);
        assert_eq!(control.refused_share, 0.0);
    }

    #[test]
    fn search_and_admission_recover_within_60_rounds_of_a_saturation() {
        let mut control = LoadControl::new();
        (0..2).for_each(|_| run_rounds(&mut control, 40, |_| 2 * IDLING_ROUND_DELAY));
        assert_eq!((control.shed_share, control.refused_share), (1.0, 1.0));
        run_rounds(&mut control, 40, |_| Duration::ZERO);
        assert_eq!((control.search_effort, control.refused_share), (1.0, 0.0));
    }

    #[test]
    fn shedding_ends_within_120_rounds_of_a_cpu_shortage() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, 40, |_| 2 * MAX_ROUND_DELAY);
        assert!(control.shed_share > 0.9, "{}", control.shed_share);
        (0..2).for_each(|_| run_rounds(&mut control, 40, |_| Duration::ZERO));
        assert_eq!(control.search_effort, 1.0);
        assert_eq!(control.shed_share, 0.0, "known bug: shedding outlasts a CPU shortage by more than 6 s");
    }

    #[test]
    fn shedding_ends_slowly_while_rounds_are_near_their_limit() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, 40, |_| 2 * MAX_ROUND_DELAY);
        (0..2).for_each(|_| run_rounds(&mut control, 40, |_| MAX_ROUND_DELAY * 3 / 4));
        assert!((0.4..=0.5).contains(&control.shed_share), "{}", control.shed_share);
    }
}
