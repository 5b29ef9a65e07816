//! The calibration with the clock that a phone passes to it.

use xorcast_proto::{Geometry, MAX_SYMBOL_BYTES};

#[test]
fn calibration_returns_a_rate_for_the_smallest_and_the_largest_symbols() {
    for symbol_bytes in [2, MAX_SYMBOL_BYTES] {
        let geometry = Geometry { symbol_bytes, stripe_count: 2 };
        let decode_mb_s = xorcast_phone_core::measure_decode_rate(geometry, xorcast_net::get_thread_cpu_time);
        assert!((1..100_000).contains(&decode_mb_s), "{decode_mb_s} MB/s");
    }
}
