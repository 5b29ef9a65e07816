//! The rates of the shares, and the limiter's settings for a number of them.
//!
//! In any second, an origin sends at most its rate plus the credit that it had before. The shares therefore sum to the cap
//! less all possible credit. An origin that sends alone needs no such margin, because its sliding window is exact.

use super::SHARE_COUNT;
use crate::OriginConfig;
use crate::wire_bytes::count_wire_bytes;

/// A chunk holds at most this many bytes, unless one piece is larger.
const MAX_CHUNK_BYTES: f64 = 256.0 * 1024.0;
/// If one piece for each origin exceeds a fraction of a second's cap, the origins send one at a time. That wastes more
/// with more origins, so the fraction is this much for each origin.
const PIECE_FRACTION_PER_ORIGIN: f64 = 0.006;
/// Limits on that fraction. With the upper one, the shares still have the 90% of the cap that admission books.
const MIN_PIECE_FRACTION: f64 = 0.03;
const MAX_PIECE_FRACTION: f64 = 0.07;

#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// An origin sends only while it holds every share.
    pub is_exclusive: bool,
    /// For keepalives and rejections. It needs no vote. In bytes per second, like the next two.
    pub base_rate: f64,
    /// Of all shares together.
    pub total_rate: f64,
    link_rate: f64,
    piece_bytes: u64,
    /// A driver can be this late without losing capacity.
    burst_s: f64,
    /// A chunk takes at most this long, unless one piece is larger.
    chunk_s: f64,
}

impl Budget {
    pub fn new(config: &OriginConfig) -> Self {
        let (cap, piece_bytes) = (config.cap_bytes_per_second, config.charged_geometry.piece_bytes());
        let (origin_count, link_rate) = (f64::from(config.origin_count), config.link_bytes_per_second.unwrap_or(cap));
        let piece_margin = origin_count * count_wire_bytes(piece_bytes) as f64;
        let piece_fraction = (origin_count * PIECE_FRACTION_PER_ORIGIN).clamp(MIN_PIECE_FRACTION, MAX_PIECE_FRACTION);
        let is_exclusive = config.origin_count == 1 || piece_margin > cap * piece_fraction;
        let (base_fraction, burst_s, chunk_s) = match is_exclusive {
            true => (if config.origin_count == 1 { 0.0 } else { 0.01 }, 0.025, 0.02),
            false => (0.005, 0.008, 0.012),
        };
        let chunk_margin = count_wire_bytes((cap * chunk_s).min(origin_count * MAX_CHUNK_BYTES) as u64) as f64;
        let margin = if is_exclusive { 0.0 } else { cap * burst_s + chunk_margin + piece_margin };
        let (base_rate, total_rate) = (cap * base_fraction / origin_count, cap * (1.0 - base_fraction) - margin);
        Self { is_exclusive, base_rate, total_rate, link_rate, piece_bytes, burst_s, chunk_s }
    }

    pub fn get_share_rate(&self) -> f64 {
        self.total_rate / SHARE_COUNT as f64
    }

    /// Returns the number of shares that fill the origin's link.
    pub fn count_max_shares(&self) -> usize {
        ((self.link_rate / self.get_share_rate()).ceil() as usize).clamp(1, SHARE_COUNT)
    }

    pub fn get_rate(&self, share_count: usize) -> f64 {
        let usable_count = if self.is_exclusive && share_count < SHARE_COUNT { 0 } else { share_count };
        self.link_rate.min(usable_count as f64 * self.get_share_rate())
    }

    pub fn get_max_chunk_bytes(&self, rate: f64) -> u64 {
        (rate * self.chunk_s).min(MAX_CHUNK_BYTES) as u64
    }

    pub fn get_max_credit(&self, rate: f64) -> f64 {
        rate * self.burst_s + count_wire_bytes(self.get_max_chunk_bytes(rate).max(self.piece_bytes)) as f64
    }
}
