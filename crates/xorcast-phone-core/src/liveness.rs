//! Decides when a connection to a replica is dead (journal/connection-liveness.md).
//!
//! A load balancer or a proxy acknowledges packets for a dead server, and so does the kernel of a hung one. Only the
//! replica's own bytes show that it runs. A phone therefore sends an `Echo` when a message has no reply or the connection
//! is idle, and ends the connection if no byte follows. The driver passes only the time in which the app has run.

use std::time::Duration;

use xorcast_proto::Timestamp;

/// A connection without a received byte is tested after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// It equals the time after which TCP ends a direct connection.
const MIN_ECHO_TIMEOUT: Duration = Duration::from_secs(12);
/// The timeout doubles up to this limit, so that phones do not keep reconnecting to a replica that is only slow.
const MAX_ECHO_TIMEOUT: Duration = Duration::from_secs(96);
/// A doubled timeout applies for this much connected time.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LivenessAction {
    /// Call [`ConnectionLiveness::start_echo`].
    SendEcho,
    Close,
}

/// The state of the successive connections to one replica.
#[derive(Debug)]
pub struct ConnectionLiveness {
    /// The time since the last received byte, or since the open echo if that is later.
    silence: Duration,
    has_unanswered_message: bool,
    echo_sent_at: Option<Timestamp>,
    echo_timeout: Duration,
    remaining_backoff: Duration,
}

impl Default for ConnectionLiveness {
    fn default() -> Self {
        Self {
            silence: Duration::ZERO,
            has_unanswered_message: false,
            echo_sent_at: None,
            echo_timeout: MIN_ECHO_TIMEOUT,
            remaining_backoff: Duration::ZERO,
        }
    }
}

impl ConnectionLiveness {
    pub fn record_connection(&mut self) {
        self.record_received_bytes();
        self.echo_sent_at = None;
    }

    pub fn record_sent_message(&mut self) {
        self.has_unanswered_message = true;
    }

    /// Any bytes count, because an echo's reply can wait behind a long message.
    pub fn record_received_bytes(&mut self) {
        self.silence = Duration::ZERO;
        self.has_unanswered_message = false;
    }

    /// Returns whether the driver must send an `Echo`. At most one is open.
    pub fn start_echo(&mut self, now: Timestamp) -> bool {
        if self.echo_sent_at.is_some() {
            return false;
        }
        self.echo_sent_at = Some(now);
        self.silence = Duration::ZERO;
        true
    }

    /// Counts `duration` toward the timeout of the open echo, which has been started that much late.
    pub fn shorten_echo_timeout(&mut self, duration: Duration) {
        self.silence += duration;
    }

    pub fn get_silence(&self) -> Duration {
        self.silence
    }

    /// Returns the echo's round trip.
    pub fn finish_echo(&mut self, now: Timestamp) -> Option<Duration> {
        self.echo_sent_at.take().map(|sent_at| now - sent_at)
    }

    /// `elapsed` is the app's running time since the previous call.
    pub fn advance_time(&mut self, elapsed: Duration) -> Option<LivenessAction> {
        self.silence += elapsed;
        self.remaining_backoff = self.remaining_backoff.saturating_sub(elapsed);
        if self.echo_sent_at.is_none() {
            if self.remaining_backoff.is_zero() {
                self.echo_timeout = MIN_ECHO_TIMEOUT;
            }
            return (self.has_unanswered_message || self.silence >= IDLE_TIMEOUT).then_some(LivenessAction::SendEcho);
        }
        if self.silence < self.echo_timeout {
            return None;
        }
        self.echo_timeout = MAX_ECHO_TIMEOUT.min(2 * self.echo_timeout);
        self.remaining_backoff = BACKOFF_LIFETIME;
        Some(LivenessAction::Close)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_000_000_000);

    /// Returns the seconds until the next action, which must be `expected`.
    fn wait_for_action(liveness: &mut ConnectionLiveness, expected: LivenessAction) -> u64 {
        let advance_second = |time_s| Some((time_s, liveness.advance_time(Duration::from_secs(1))?));
        let (time_s, action) = (1..1000).find_map(advance_second).unwrap();
        assert_eq!(action, expected);
        time_s
    }

    #[test]
    fn silent_connection_is_tested_and_then_closed() {
        for (has_sent_message, expected_delay_s) in [(false, 60), (true, 1)] {
            let mut liveness = ConnectionLiveness::default();
            if has_sent_message {
                liveness.record_sent_message();
            }
            assert_eq!(wait_for_action(&mut liveness, LivenessAction::SendEcho), expected_delay_s);
            assert!(liveness.start_echo(NOW) && !liveness.start_echo(NOW));
            assert_eq!(wait_for_action(&mut liveness, LivenessAction::Close), 12);
        }
    }

    #[test]
    fn reply_behind_a_long_message_keeps_the_connection() {
        let mut liveness = ConnectionLiveness::default();
        liveness.start_echo(NOW);
        for _ in 0..10 {
            assert_eq!(liveness.advance_time(Duration::from_secs(10)), None);
            liveness.record_received_bytes();
        }
        assert_eq!(liveness.finish_echo(NOW + Duration::from_secs(100)), Some(Duration::from_secs(100)));
        assert_eq!(wait_for_action(&mut liveness, LivenessAction::SendEcho), 60);
    }

    #[test]
    fn timeout_doubles_for_a_slow_replica_and_returns_to_its_minimum() {
        let mut liveness = ConnectionLiveness::default();
        let measure_timeout_s = |liveness: &mut ConnectionLiveness| {
            liveness.start_echo(NOW);
            let timeout_s = wait_for_action(liveness, LivenessAction::Close);
            liveness.record_connection();
            timeout_s
        };
        assert_eq!([(); 5].map(|()| measure_timeout_s(&mut liveness)), [12, 24, 48, 96, 96]);
        liveness.advance_time(BACKOFF_LIFETIME);
        assert_eq!(measure_timeout_s(&mut liveness), 12);
    }
}
