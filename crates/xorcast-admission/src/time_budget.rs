//! How a request's time is divided between delivery and reserves.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::{DEFAULT_DECODE_MB_S, FINAL_FETCH_MARGIN, PROGRESS_INTERVAL, estimate_decode_time};

/// Airtime that a cell loses to one fault: a takeover, or the detection of vanished senders.
pub const FAULT_GAP_S: f64 = 0.6;
/// Replicas fail in turn at least this far apart.
const FAULT_SPACING_S: f64 = 9.0;
/// Time to detect a radio outage and to start the grants that replace the radio.
pub const OUTAGE_DETECTION_S: f64 = 1.0;

/// The fixed reserves include control round trips of up to this length.
const INCLUDED_RTT: Duration = Duration::from_millis(100);
/// Round trips that a takeover and the correction of the last losses take.
const RESERVED_RTT_COUNT: u32 = 4;

/// Returns when the last symbol must have arrived. The remainder covers one decoding, a repair and a second decoding.
pub fn get_delivery_deadline(deadline: Timestamp, clip_bytes: u64, control_rtt: Duration) -> Timestamp {
    let decode_time = estimate_decode_time(clip_bytes, DEFAULT_DECODE_MB_S);
    let network_time = control_rtt.saturating_sub(INCLUDED_RTT) * RESERVED_RTT_COUNT;
    deadline - (FINAL_FETCH_MARGIN + PROGRESS_INTERVAL + decode_time.mul_f64(1.5) + network_time)
}

/// Returns the part of `time_left_s` that remains for transmission after the faults of the envelope.
pub fn get_usable_time_s(time_left_s: f64) -> f64 {
    time_left_s - FAULT_GAP_S * (1.0 + (time_left_s / FAULT_SPACING_S).clamp(0.0, 2.0))
}
