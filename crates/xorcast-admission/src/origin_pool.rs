//! The venue's pooled origin budget, which the replicated state owns.
//!
//! The pool is the origin cap less the outage reserve. It carries the pieces that a request needs from the origin even
//! without a fault. A booking commits together with its admission, so no takeover can spend the pool twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::Timestamp;

/// A claim on the whole pool for `duration`, somewhere between `earliest_start` and `latest_end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginBooking {
    pub earliest_start: Timestamp,
    pub duration: Duration,
    pub latest_end: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginPool {
    booked_until: Timestamp,
}

impl OriginPool {
    /// Appends `booking` to the earlier ones if it then ends in time, and returns whether it does.
    pub fn try_book(&mut self, booking: OriginBooking) -> bool {
        let end = self.booked_until.max(booking.earliest_start) + booking.duration;
        let is_in_time = end <= booking.latest_end;
        if is_in_time {
            self.booked_until = end;
        }
        is_in_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_refuses_what_would_end_late_and_frees_up_with_time() {
        let create_booking = |start_s: u64| OriginBooking {
            earliest_start: Timestamp(start_s * 1_000_000),
            duration: Duration::from_secs(7),
            latest_end: Timestamp((start_s + 17) * 1_000_000),
        };
        let mut pool = OriginPool::default();
        let results = [100, 100, 100, 103, 104, 200].map(|start_s| pool.try_book(create_booking(start_s)));
        assert_eq!(results, [true, true, false, false, true, true]);
    }
}
