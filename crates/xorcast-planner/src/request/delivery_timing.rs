//! When the pieces of a request must have arrived, and how stalls and suspensions move that time.

use std::time::Duration;

use xorcast_proto::Timestamp;

#[derive(Clone, Copy, Debug, Default)]
pub struct DeliveryTiming {
    /// The request's deadline, less the time for decoding, stalls and a round trip.
    pub deadline: Timestamp,
    /// The part of the time after `deadline` that is kept for stalls.
    pub stall_reserve: Duration,
    /// The part of that reserve that stalls have used. Rounds regain it if they can, for a further stall.
    pub recovery_time: Duration,
    /// How far `deadline` has followed the phone's silence. The next report undoes it.
    pub silence_shift: Duration,
    /// From the last report.
    pub stalled_ms: u32,
}

impl DeliveryTiming {
    /// Returns whether `deadline` has changed.
    pub fn set_silence_shift(&mut self, shift: Duration) -> bool {
        let previous_shift = std::mem::replace(&mut self.silence_shift, shift);
        self.deadline = self.deadline + shift - previous_shift;
        shift != previous_shift
    }

    /// Moves `deadline` by as much of the stall reserve as a stall of `duration` has taken.
    pub fn release_stall_reserve(&mut self, duration: Duration) {
        let released_time = duration.min(self.stall_reserve);
        self.stall_reserve -= released_time;
        self.recovery_time += released_time;
        self.deadline += released_time;
    }

    /// Takes the `stalled_ms` of a report, and returns the increase, if there is one.
    pub fn record_stalled_time(&mut self, stalled_ms: u32) -> Option<Duration> {
        let added_ms = stalled_ms.saturating_sub(self.stalled_ms);
        self.stalled_ms += added_ms;
        (added_ms > 0).then(|| Duration::from_millis(added_ms.into()))
    }
}
