//! Tells a replica that its machine starves from one that is busy with its own work.
//!
//! Shedding relieves a busy replica, and its cells would overload the others too. A starved one cannot finish the
//! requests that it has accepted, and another machine can.

use std::time::Duration;

use xorcast_proto::Timestamp;

const WINDOW_DURATION: Duration = Duration::from_millis(750);
/// A process that has been suspended takes fewer samples in a window.
const MIN_LAGGING_SAMPLE_COUNT: u32 = 3;
/// Threads that lag behind their own work use at least one core.
const MAX_STARVED_CORE_SHARE: f64 = 0.5;

pub struct StarvationDetector {
    window_start: Timestamp,
    initial_cpu_time: Duration,
    sample_count: u32,
    lagging_sample_count: u32,
}

impl StarvationDetector {
    /// `cpu_time` is that of the whole process.
    pub fn new(now: Timestamp, cpu_time: Duration) -> Self {
        Self { window_start: now, initial_cpu_time: cpu_time, sample_count: 0, lagging_sample_count: 0 }
    }

    /// Returns true at the end of a window in which the planners' threads have mostly lagged without using the CPU.
    pub fn record_sample(&mut self, now: Timestamp, cpu_time: Duration, is_lagging: bool) -> bool {
        self.sample_count += 1;
        self.lagging_sample_count += u32::from(is_lagging);
        let duration = now - self.window_start;
        if duration < WINDOW_DURATION {
            return false;
        }
        let window = std::mem::replace(self, Self::new(now, cpu_time));
        window.lagging_sample_count >= MIN_LAGGING_SAMPLE_COUNT.max(window.sample_count.div_ceil(2))
            && cpu_time - window.initial_cpu_time < duration.mul_f64(MAX_STARVED_CORE_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples for 3 s at `interval_ms`. Every `lag_period`th sample lags.
    fn is_starved(interval_ms: u64, core_share: f64, lag_period: u64) -> bool {
        let mut detector = StarvationDetector::new(Timestamp(0), Duration::ZERO);
        (1..=3000 / interval_ms).any(|index| {
            let time = Duration::from_millis(index * interval_ms);
            detector.record_sample(Timestamp(0) + time, time.mul_f64(core_share), index % lag_period == 0)
        })
    }

    #[test]
    fn only_a_lasting_lag_without_cpu_time_is_starvation() {
        assert!(is_starved(50, 0.05, 1));
        assert!(!is_starved(50, 1.0, 1), "busy with its own work");
        assert!(!is_starved(50, 0.05, 5), "an occasional lag");
        assert!(!is_starved(3000, 0.0, 1), "a suspension");
    }
}
