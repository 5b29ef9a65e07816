//! The rate at which this phone decodes and verifies a clip (journal/decode-rate.md).

use std::time::Duration;

use xorcast_coding::{Coder, hash_bytes};
use xorcast_proto::{Geometry, Manifest, PieceIndex, count_code_pieces};

use crate::PhoneConfig;
use crate::rate_sample::RateSample;

/// The weight of a sample falls by this factor with each later one of its kind.
const DECAY_FACTOR: f64 = 0.8;
/// The rate changes only when the average differs from it by more than this fraction, because each change is sent to
/// every replica.
const HYSTERESIS: f64 = 0.15;
/// About the size of a typical clip's last segment.
const CALIBRATION_SOURCE_PIECES: u32 = 1536;
/// The time of a download's jobs, which also read and write files, over that of the calibration's arithmetic.
const STORAGE_COST_FACTOR: f64 = 1.5;

/// Decodes and hashes one stripe in memory, and returns the rate for [`PhoneConfig::decode_mb_s`].
/// It takes 5 to 50 ms, and also builds the coder's tables, for which the first download would otherwise wait.
/// `get_cpu_time` reads the thread's CPU clock: the load at an app's start says nothing about that at its requests.
pub fn measure_decode_rate(geometry: Geometry, mut get_cpu_time: impl FnMut() -> Duration) -> u32 {
    let symbol = vec![1; geometry.symbol_bytes as usize];
    let mut output = vec![0; CALIBRATION_SOURCE_PIECES as usize * symbol.len()];
    let manifest = Manifest {
        clip_hash: Default::default(),
        size_bytes: output.len() as u64,
        geometry: Geometry { stripe_count: 1, ..geometry },
        source_piece_count: CALIBRATION_SOURCE_PIECES,
        code_piece_count: count_code_pieces(CALIBRATION_SOURCE_PIECES),
        stripe_hashes: Vec::new(),
        playback: None,
    };
    let mut coder = Coder::default();
    // The cost does not depend on the bytes, so the symbols are arbitrary and the stripe's hash does not match.
    let mut time_decoding = || {
        let symbols = (0..CALIBRATION_SOURCE_PIECES as PieceIndex).map(|index| (2 * index, &symbol));
        let started_at = get_cpu_time();
        std::hint::black_box((coder.decode_stripe(&manifest, 0, symbols, &mut output).is_ok(), hash_bytes(&output)));
        get_cpu_time() - started_at
    };
    let duration = time_decoding().min(time_decoding());
    ((manifest.size_bytes as f64 / 1e6 / (STORAGE_COST_FACTOR * duration.as_secs_f64())) as u32).max(1)
}

pub(crate) struct DecodeRate {
    mb_s: u32,
    /// Exponentially weighted averages, in microseconds per byte.
    decoding_time: f64,
    hashing_time: f64,
}

impl DecodeRate {
    pub fn new(mb_s: u32) -> Self {
        Self { mb_s: mb_s.max(1), decoding_time: f64::from(mb_s.max(1)).recip(), hashing_time: 0.0 }
    }

    pub fn get_mb_s(&self) -> u32 {
        self.mb_s
    }

    /// Returns whether the rate has changed. The sample's byte count must be positive.
    pub fn record_sample(&mut self, sample: RateSample, duration: Duration, config: &PhoneConfig) -> bool {
        let (average, byte_count) = match sample {
            RateSample::Decoding(byte_count) => (&mut self.decoding_time, byte_count),
            RateSample::Hashing(byte_count) => (&mut self.hashing_time, byte_count),
        };
        let time_per_byte = duration.as_secs_f64() * 1e6 / config.to_nominal_bytes(byte_count) as f64;
        *average = DECAY_FACTOR * *average + (1.0 - DECAY_FACTOR) * time_per_byte;
        let (measured_mb_s, previous_mb_s) = ((self.decoding_time + self.hashing_time).recip(), self.mb_s);
        if (measured_mb_s / f64::from(previous_mb_s)).ln().abs() > HYSTERESIS {
            self.mb_s = (measured_mb_s as u32).max(1);
        }
        self.mb_s != previous_mb_s
    }
}
