//! An exponentially weighted rate.

use xorcast_proto::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct RateMeter {
    time_constant_s: f64,
    rate: f64,
    updated_at: Timestamp,
}

impl RateMeter {
    pub fn new(time_constant_s: f64) -> Self {
        Self { time_constant_s, rate: 0.0, updated_at: Timestamp::default() }
    }

    /// `amount` can be negative.
    pub fn add_amount(&mut self, now: Timestamp, amount: f64) {
        (self.rate, self.updated_at) = (self.get_rate(now) + amount / self.time_constant_s, now);
    }

    /// Returns the amount per second.
    pub fn get_rate(&self, now: Timestamp) -> f64 {
        self.rate * (-(now - self.updated_at).as_secs_f64() / self.time_constant_s).exp()
    }
}
