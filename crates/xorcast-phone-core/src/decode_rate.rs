//! The rate at which this phone decodes and verifies a clip, measured on its own jobs (journal/decode-rate.md).

use std::time::Duration;

/// A smaller codeword decodes faster per byte, so its jobs are no samples.
pub(crate) const MIN_SAMPLE_SOURCE_PIECES: u32 = 512;
/// The weight of a sample falls by this factor with each later one.
const DECAY_FACTOR: f64 = 0.8;
/// The rate changes only when the average differs from it by more than this fraction, because each change is sent to
/// every replica.
const HYSTERESIS: f64 = 0.15;

pub(crate) struct DecodeRate {
    mb_s: u32,
    /// The exponentially weighted average of the time per byte.
    microseconds_per_byte: f64,
}

impl DecodeRate {
    pub fn new(mb_s: u32) -> Self {
        Self { mb_s: mb_s.max(1), microseconds_per_byte: f64::from(mb_s.max(1)).recip() }
    }

    pub fn get_mb_s(&self) -> u32 {
        self.mb_s
    }

    /// Returns whether the rate has changed. `byte_count` must be positive.
    pub fn record_sample(&mut self, byte_count: u64, duration: Duration) -> bool {
        let sample = duration.as_secs_f64() * 1e6 / byte_count as f64;
        self.microseconds_per_byte = DECAY_FACTOR * self.microseconds_per_byte + (1.0 - DECAY_FACTOR) * sample;
        let is_changed = (f64::from(self.mb_s) * self.microseconds_per_byte).ln().abs() > HYSTERESIS;
        if is_changed {
            self.mb_s = (self.microseconds_per_byte.recip() as u32).max(1);
        }
        is_changed
    }
}
