//! Reduces a planner's work while its replica is short of CPU: first the search, then new originals and
//! progress reports, and last all new requests.
//!
//! The only evidence is the replica's own queue: how late its rounds end, and how long its inputs wait. A phone's delay
//! is never evidence, because a suspended app or a slow link causes it beside an idle replica.

use std::time::Duration;

use xorcast_proto::Timestamp;

/// The search effort falls after a round that ends this long after it was due, and rises below half of this.
const MAX_ROUND_DELAY: Duration = Duration::from_millis(30);
/// The effort stays below this while about a sixth of the rounds are late. Shedding must start before all are,
/// because it does not reduce the work of the requests that have been accepted.
const MIN_USEFUL_EFFORT: f64 = 0.4;
/// A round that is this late leaves the bus idle.
const IDLING_ROUND_DELAY: Duration = Duration::from_millis(90);
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The changes of the shed share after a window with and without overload.
const SHEDDING_STEPS: (f64, f64) = (0.2, -0.05);
/// The change after a window whose rounds all stayed within half of [`MAX_ROUND_DELAY`]. Nearer to that limit the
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
        let round_delay = std::mem::take(&mut self.max_round_delay);
        let lacks_cpu = round_delay > MAX_ROUND_DELAY && self.search_effort < MIN_USEFUL_EFFORT;
        let is_idling = std::mem::take(&mut self.idling_round_excess) > 0;
        let is_saturated = self.shed_share == 1.0 && is_idling;
        let (increase, decrease) = SHEDDING_STEPS;
        self.refused_share = add_step(self.refused_share, if is_saturated { increase } else { -increase });
        let step = if is_idling {
            2.0 * increase
        } else if lacks_cpu || self.refused_share > 0.0 {
            increase
        } else if round_delay < MAX_ROUND_DELAY / 2 {
            LOW_LOAD_STEP
        } else {
            decrease
        };
        self.shed_share = add_step(self.shed_share, step);
    }
}

/// Rounds the sum to hundredths, because the shares are compared with exactly 0 and 1.
fn add_step(share: f64, step: f64) -> f64 {
    (((share + step) * 100.0).round() / 100.0).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 60 rounds of 50 ms. `get_delay` gets the search effort.
    fn run_rounds(control: &mut LoadControl, get_delay: impl Fn(f64) -> Duration) {
        let start = control.window_end;
        for index in 0..60 {
            control.record_round_delay(get_delay(control.search_effort));
            control.update_shed_share(start + Duration::from_millis(50 * index));
        }
    }

    #[test]
    fn cpu_shortage_reduces_the_search_then_sheds_originals_then_refuses() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |effort| (2 * MAX_ROUND_DELAY).mul_f64(effort));
        assert!((0.25..=0.5).contains(&control.search_effort), "{}", control.search_effort);
        assert_eq!(control.shed_share, 0.0);
        run_rounds(&mut control, |_| 2 * MAX_ROUND_DELAY);
        assert_eq!((control.shed_share, control.refused_share), (1.0, 0.0));
        run_rounds(&mut control, |_| 2 * IDLING_ROUND_DELAY);
        assert_eq!(control.refused_share, 1.0);
        (0..5).for_each(|_| run_rounds(&mut control, |_| Duration::ZERO));
        assert_eq!((control.search_effort, control.shed_share, control.refused_share), (1.0, 0.0, 0.0));
    }

    #[test]
    fn severe_cpu_shortage_reduces_the_search_until_rounds_are_timely() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |effort| (4 * MAX_ROUND_DELAY).mul_f64(effort));
        assert!((0.125..=0.25).contains(&control.search_effort), "{}", control.search_effort);
        assert_eq!(control.refused_share, 0.0);
    }

    #[test]
    fn search_and_admission_recover_within_60_rounds_of_a_saturation() {
        let mut control = LoadControl::new();
        (0..2).for_each(|_| run_rounds(&mut control, |_| 2 * IDLING_ROUND_DELAY));
        assert_eq!((control.shed_share, control.refused_share), (1.0, 1.0));
        run_rounds(&mut control, |_| Duration::ZERO);
        assert_eq!((control.search_effort, control.refused_share), (1.0, 0.0));
    }

    #[test]
    fn shedding_ends_within_120_rounds_of_a_cpu_shortage() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |_| 2 * MAX_ROUND_DELAY);
        assert!(control.shed_share > 0.9, "{}", control.shed_share);
        (0..2).for_each(|_| run_rounds(&mut control, |_| Duration::ZERO));
        assert_eq!(control.search_effort, 1.0);
        assert_eq!(control.shed_share, 0.0, "known bug: shedding outlasts a CPU shortage by more than 6 s");
    }

    #[test]
    fn shedding_ends_slowly_while_rounds_are_near_their_limit() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |_| 2 * MAX_ROUND_DELAY);
        (0..2).for_each(|_| run_rounds(&mut control, |_| MAX_ROUND_DELAY * 3 / 4));
        assert!((0.4..=0.5).contains(&control.shed_share), "{}", control.shed_share);
    }
}
