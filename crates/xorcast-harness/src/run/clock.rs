//! Conversion between workload time and the system's time.

use std::time::Duration;

use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;

/// Hosts' clocks can differ by this much. Events are replayed this late, so that none is early on any host's clock.
pub const CLOCK_TOLERANCE_S: f64 = 0.075;

#[derive(Clone, Copy, Debug)]
pub struct MatchClock {
    /// The Unix time of the workload's time 0. It is a whole second because origins record their egress by second.
    pub zero_unix_s: i64,
    replay_delay_s: f64,
}

impl MatchClock {
    /// Returns the clock that reaches `start_s` within one second after `earliest`.
    pub fn new(start_s: f64, earliest: Timestamp, replay_delay_s: f64) -> Self {
        Self { zero_unix_s: (earliest.seconds_since(Timestamp(0)) - start_s).ceil() as i64, replay_delay_s }
    }

    pub fn to_timestamp(self, time_s: f64) -> Timestamp {
        Timestamp((self.zero_unix_s * 1_000_000 + (time_s * 1e6).ceil() as i64) as u64)
    }

    pub fn to_time_s(self, timestamp: Timestamp) -> f64 {
        (timestamp.0 as i64 - self.zero_unix_s * 1_000_000) as f64 / 1e6
    }

    pub fn convert_unix_time(self, unix_s: f64) -> f64 {
        self.to_time_s(Timestamp(0) + Duration::try_from_secs_f64(unix_s).unwrap_or_default())
    }

    pub fn get_time_s(self) -> f64 {
        self.to_time_s(get_timestamp())
    }

    pub async fn sleep_until(self, time_s: f64) {
        let time_s = time_s + self.replay_delay_s;
        // Even an expired timer can wait for the next millisecond tick, which would limit the event rate.
        if self.get_time_s() < time_s {
            xorcast_net::sleep_until(self.to_timestamp(time_s)).await;
        }
    }
}
