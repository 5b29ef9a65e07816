//! How a request's time is divided between delivery and reserves.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::{FINAL_FETCH_MARGIN, PROGRESS_INTERVAL};

/// Airtime that a cell loses to one fault: a takeover, or the detection of vanished senders.
pub const FAULT_GAP_S: f64 = 0.6;
/// Replicas fail in turn at least this far apart.
const FAULT_SPACING_S: f64 = 9.0;

/// The fixed reserves include control round trips of up to this length.
const INCLUDED_RTT: Duration = Duration::from_millis(100);
/// Round trips that a takeover and the correction of the last losses take.
const RESERVED_RTT_COUNT: u32 = 4;

/// Returns when the last symbol must have arrived. The remainder covers the phone's own fetch and `decode_time`.
pub fn get_delivery_deadline(deadline: Timestamp, decode_time: Duration, control_rtt: Duration) -> Timestamp {
    let network_time = control_rtt.saturating_sub(INCLUDED_RTT) * RESERVED_RTT_COUNT;
    deadline - (FINAL_FETCH_MARGIN + PROGRESS_INTERVAL + decode_time + network_time)
}

/// Returns the part of `time_left_s` that remains for transmission after the faults of the envelope.
pub fn get_usable_time_s(time_left_s: f64) -> f64 {
    time_left_s - FAULT_GAP_S * (1.0 + (time_left_s / FAULT_SPACING_S).clamp(0.0, 2.0))
}

/// Returns the time in which the origin can send a demand's pieces. It also has the phone's final fetch margin, after
/// the delivery deadline. That makes up for the detection of a fault, and keeps a request's last pieces from setting the rate.
pub fn get_origin_time_s(time_left_s: f64) -> f64 {
    get_usable_time_s(time_left_s).max(2.0 * FINAL_FETCH_MARGIN.as_secs_f64())
}
