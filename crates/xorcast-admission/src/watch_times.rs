//! Measures how long a cell's fans watch their plays.
//!
//! A play that is open, or has completed, only shows that its fan has stayed so far. The estimate is therefore a rate of
//! leaving for each range of ages: the fans that have left at such an age, over the time that plays have spent in it.

/// The range with index `i` ends at an age of `2^(i + 1)` seconds. The last one has no end.
const RANGE_COUNT: usize = 8;
/// Each range starts as if plays had spent this many of its lengths in it without a fan leaving.
const PRIOR_PLAY_COUNT: f64 = 4.0;
/// A range keeps the samples of about this many plays.
const MEMORY_PLAY_COUNT: f64 = 200.0;

#[derive(Clone, Debug, Default)]
pub struct WatchTimes {
    ranges: [RangeSamples; RANGE_COUNT],
}

#[derive(Clone, Copy, Debug, Default)]
struct RangeSamples {
    watched_s: f64,
    departure_count: f64,
}

fn find_range(age_s: f64) -> usize {
    ((age_s as u64).max(1).ilog2() as usize).min(RANGE_COUNT - 1)
}

fn get_start_s(range: usize) -> f64 {
    if range == 0 { 0.0 } else { f64::from(1 << range) }
}

fn get_length_s(range: usize) -> f64 {
    get_start_s(range + 1) - get_start_s(range)
}

impl WatchTimes {
    /// Records that a play of `age_s` has stayed open for `duration_s`.
    pub fn record_watching(&mut self, age_s: f64, duration_s: f64) {
        let range = find_range(age_s);
        let samples = &mut self.ranges[range];
        let kept_share = 1.0 - (duration_s / (MEMORY_PLAY_COUNT * get_length_s(range))).min(1.0);
        samples.watched_s = samples.watched_s * kept_share + duration_s;
        samples.departure_count *= kept_share;
    }

    pub fn record_departure(&mut self, age_s: f64) {
        self.ranges[find_range(age_s)].departure_count += 1.0;
    }

    /// Returns the probability that a play of `age_s` is still open `duration_s` later.
    pub fn estimate_survival(&self, age_s: f64, duration_s: f64) -> f64 {
        let end_s = age_s + duration_s.max(0.0);
        let count_departures = |range: usize| {
            let RangeSamples { watched_s, departure_count } = self.ranges[range];
            let range_end_s = if range + 1 < RANGE_COUNT { get_start_s(range + 1) } else { f64::INFINITY };
            let overlap_s = end_s.min(range_end_s) - age_s.max(get_start_s(range));
            overlap_s * departure_count / (watched_s + PRIOR_PLAY_COUNT * get_length_s(range))
        };
        (-(find_range(age_s)..=find_range(end_s)).map(count_departures).sum::<f64>()).exp()
    }
}
