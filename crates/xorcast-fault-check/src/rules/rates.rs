//! The caps of the origins and of the buses.

use super::{Rule, Violations};
use crate::record::{Key, Record};

/// A frame is counted in the second in which it ends, so a second can have one more.
const MAX_FRAME_BYTES: f64 = 1400.0;

pub fn check_rates(record: &Record, violations: &mut Violations) {
    for (&second, &bytes) in &record.origin_bytes {
        let writes = record
            .writes
            .iter()
            .filter(|write| write.key == Key::OriginCap && write.interval.start_s < second as f64 + 1.0);
        let mbit_s = writes.filter_map(|write| write.value.parse().ok()).fold(record.origin_mbit_s, f64::max);
        if bytes as f64 > mbit_s * 1e6 / 8.0 {
            violations.add(
                Rule::OriginOverCap,
                second as f64,
                format!("the origins sent {bytes} bytes at {mbit_s} Mbit/s"),
            );
        }
    }
    for (cell, seconds) in &record.bus_bytes {
        for (&second, &bytes) in seconds {
            if bytes as f64 > record.bus_mbit_s * 1e6 / 8.0 + MAX_FRAME_BYTES {
                let description = format!("cell {cell} sent {bytes} bytes at {} Mbit/s", record.bus_mbit_s);
                violations.add(Rule::BusOverCap, second as f64, description);
            }
        }
    }
}
