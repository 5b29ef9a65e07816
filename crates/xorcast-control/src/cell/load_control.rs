//! Reduces a planner's work while its replica is short of CPU.
//!
//! First its effort falls: rounds become longer, are planned earlier, and have a smaller search and fewer senders. That
//! lets rounds be late without an idle bus, and beyond that slack several rounds are planned at once. Only a standing
//! queue that also outdates the phones' reports sheds new originals, in proportion to its length. New requests get the
//! time that rounds leave, and only one that has itself waited too long for it is refused (journal/overload.md).
//!
//! The only evidence is the replica's own queue: how late its rounds end, and how long its inputs wait. A phone's delay
//! is never evidence, because a suspended app or a slow link causes it beside an idle replica.

use std::ops::Range;
use std::time::Duration;

use xorcast_planner::get_round_duration;
use xorcast_proto::Timestamp;

/// The effort falls after a round whose delay exceeds this share of its slack, and rises below half of this.
const MAX_SLACK_SHARE: f64 = 0.6;
/// The least effort while no original is shed. A lower one loses most XORs of three, and saves little CPU time.
const MIN_USEFUL_EFFORT: f64 = 0.4;
/// A replica with a round that is this late tells its peers that it is overloaded.
const REPORTED_ROUND_DELAY: Duration = Duration::from_millis(90);
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The standing delays over which the shed share rises from 0 to 1. Beyond them, phones report an unresponsive planner.
const SHEDDING_DELAYS: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(500);
/// The most that the shed share falls in a window, because an accepted request causes work for up to a deadline.
const MAX_SHED_DECREASE: f64 = 0.1;
/// Rounds are planned this many times the median delay ahead of the bus, which covers most delays.
const LEAD_FACTOR: f64 = 1.5;
/// Limit on [`LoadControl::lookahead`]. A new request's first frames wait that much longer.
const MAX_LOOKAHEAD: Duration = Duration::from_millis(600);

/// The most that the standing delay sheds of the originals that have a low rendition. Theirs would cost about as much.
const MAX_DOWNGRADED_SHARE: f64 = 0.7;
/// A request that has waited this long for its admission shows that others may be refused, and has the second limit.
const URGENT_ADMISSION_WAIT: Duration = Duration::from_millis(300);
const URGENT_DOWNGRADED_SHARE: f64 = 0.9;
/// A request is refused after this wait. Its arrival and its commit each take a further turn, within the phone's timeout.
pub(super) const MAX_ADMISSION_WAIT: Duration = Duration::from_millis(700);

/// A cell with a lookahead plans up to this many rounds in one turn, because its next turn can be several rounds away.
pub const MAX_ROUNDS_PER_TURN: usize = 5;
/// A turn ends with admissions for this much CPU time. In elapsed time, one preemption would end them.
pub const ADMISSION_TIME_SLICE: Duration = Duration::from_millis(10);

pub(super) struct LoadControl {
    pub(super) search_effort: f64,
    /// From 0 to 1; see [`Self::get_shed_share`].
    pub(super) shed_share: f64,
    /// See [`xorcast_planner::Planner::set_lookahead`].
    pub(super) lookahead: Duration,
    window_end: Timestamp,
    window_delays: Vec<Duration>,
    previous_median_delay: Duration,
    has_overload_evidence: bool,
    next_overload_report_at: Timestamp,
}

impl LoadControl {
    pub(super) fn new() -> Self {
        Self {
            search_effort: 1.0,
            shed_share: 0.0,
            lookahead: Duration::ZERO,
            window_end: Timestamp(0),
            window_delays: Vec::new(),
            previous_median_delay: Duration::ZERO,
            has_overload_evidence: false,
            next_overload_report_at: Timestamp(0),
        }
    }

    /// Additive increase, multiplicative decrease: the cells converge on equal shares of the available CPU time.
    pub(super) fn record_round_delay(&mut self, delay: Duration) {
        self.window_delays.push(delay);
        self.has_overload_evidence |= delay > REPORTED_ROUND_DELAY;
        let max_delay = get_round_duration(self.search_effort).mul_f64(MAX_SLACK_SHARE);
        if delay > max_delay {
            self.search_effort = (0.85 * self.search_effort).max(MIN_USEFUL_EFFORT * (1.0 - self.shed_share));
        } else if delay < max_delay / 2 {
            self.search_effort = (self.search_effort + 0.02).min(1.0);
        }
    }

    /// Orders can pause because turns are late. A window without a round would then show no delay, and end the shedding.
    pub(super) fn record_turn_delay(&mut self, delay: Duration) {
        if delay > REPORTED_ROUND_DELAY && self.window_delays.is_empty() {
            self.window_delays.push(delay);
            self.has_overload_evidence = true;
        }
    }

    /// Returns the median delay of the last window.
    pub(super) fn get_usual_delay(&self) -> Duration {
        self.previous_median_delay
    }

    /// Returns the argument of [`xorcast_planner::Planner::shed_original`] for a request that has been queued for `wait`.
    pub(super) fn get_shed_share(&self, wait: Duration, has_low_rendition: bool) -> f64 {
        match has_low_rendition {
            true if wait > URGENT_ADMISSION_WAIT => URGENT_DOWNGRADED_SHARE,
            true => MAX_DOWNGRADED_SHARE * self.shed_share,
            false => self.shed_share,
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

    /// The standing delay is the lower median of two consecutive windows, so a single stall sheds nothing.
    pub(super) fn update_shed_share(&mut self, now: Timestamp) {
        if now < self.window_end {
            return;
        }
        self.window_end = now + WINDOW_DURATION;
        let mut delays = std::mem::take(&mut self.window_delays);
        delays.sort_unstable();
        let median_delay = delays.get(delays.len() / 2).copied().unwrap_or_default();
        let standing_delay = median_delay.min(std::mem::replace(&mut self.previous_median_delay, median_delay));
        self.shed_share = compute_share(standing_delay, SHEDDING_DELAYS, self.shed_share - MAX_SHED_DECREASE);
        let lead = median_delay.mul_f64(LEAD_FACTOR);
        self.lookahead = lead.saturating_sub(get_round_duration(0.0)).min(MAX_LOOKAHEAD);
    }
}

/// Returns the position of `delay` in `delays`, from 0 to 1, or `min_share` if that is higher.
/// It is rounded to hundredths, because the shares are compared with exactly 0.
fn compute_share(delay: Duration, delays: Range<Duration>, min_share: f64) -> f64 {
    let share = delay.saturating_sub(delays.start).div_duration_f64(delays.end - delays.start);
    (share.max(min_share).min(1.0) * 100.0).round() / 100.0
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

    fn to_duration(time_ms: u64) -> Duration {
        Duration::from_millis(time_ms)
    }

    #[test]
    fn cpu_shortage_reduces_the_search_then_sheds_originals() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |_| to_duration(60));
        assert!((0.4..=0.75).contains(&control.search_effort), "{}", control.search_effort);
        assert_eq!(control.shed_share, 0.0);
        for (delay_ms, expected_share) in [(200, 0.0), (290, 0.3), (700, 1.0), (1100, 1.0), (1500, 1.0)] {
            run_rounds(&mut control, |_| to_duration(delay_ms));
            assert_eq!(control.shed_share, expected_share, "{delay_ms} ms");
            let excess_effort = control.search_effort - MIN_USEFUL_EFFORT * (1.0 - control.shed_share);
            assert!(excess_effort.abs() < 0.01, "{}", control.search_effort);
        }
        (0..2).for_each(|_| run_rounds(&mut control, |_| Duration::ZERO));
        assert_eq!((control.search_effort, control.shed_share), (1.0, 0.0));
    }

    #[test]
    fn severe_cpu_shortage_reduces_the_search_until_the_lookahead_suffices() {
        let mut control = LoadControl::new();
        (0..3).for_each(|_| run_rounds(&mut control, |effort| to_duration(360).mul_f64(effort)));
        assert_eq!((control.search_effort, control.shed_share), (MIN_USEFUL_EFFORT, 0.0));
        assert!(!control.lookahead.is_zero());
    }

    #[test]
    fn search_recovers_within_60_rounds_of_a_saturation() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |_| to_duration(1500));
        assert_eq!(control.shed_share, 1.0);
        run_rounds(&mut control, |_| Duration::ZERO);
        assert_eq!(control.search_effort, 1.0);
    }

    #[test]
    fn shedding_ends_within_120_rounds_of_a_cpu_shortage() {
        let mut control = LoadControl::new();
        run_rounds(&mut control, |_| SHEDDING_DELAYS.end);
        assert!(control.shed_share > 0.9, "{}", control.shed_share);
        run_rounds(&mut control, |_| Duration::ZERO);
        assert!((0.4..=0.5).contains(&control.shed_share), "{}", control.shed_share);
        run_rounds(&mut control, |_| Duration::ZERO);
        assert_eq!((control.search_effort, control.shed_share), (1.0, 0.0));
    }

    #[test]
    fn lookahead_covers_the_delay_that_long_rounds_do_not() {
        let mut control = LoadControl::new();
        for (delay_ms, expected_ms) in [(100, 0), (200, 150), (900, 600), (10, 0)] {
            run_rounds(&mut control, |_| to_duration(delay_ms));
            assert_eq!(control.lookahead, to_duration(expected_ms), "{delay_ms} ms");
        }
    }

    #[test]
    fn late_turns_without_rounds_keep_shedding() {
        let mut control = LoadControl::new();
        for index in 0..10 {
            control.record_turn_delay(to_duration(800));
            control.update_shed_share(Timestamp(0) + to_duration(800 * index));
            assert_eq!(control.shed_share, f64::from(index > 0));
        }
    }

    #[test]
    fn single_stall_and_a_minority_of_late_rounds_shed_nothing() {
        let mut control = LoadControl::new();
        control.record_round_delay(to_duration(900));
        control.update_shed_share(Timestamp(0));
        assert_eq!(control.shed_share, 0.0);
        for index in 1..200 {
            control.record_round_delay(to_duration(if index % 3 == 0 { 300 } else { 10 }));
            control.update_shed_share(Timestamp(0) + to_duration(50 * index));
            assert_eq!(control.shed_share, 0.0);
        }
    }
}
