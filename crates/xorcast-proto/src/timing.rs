//! Protocol timers. The admission time budget is derived from them.

use std::time::Duration;

/// A consent lease ends this long after the planner has requested it. The planner orders only phones that have one.
pub const LEASE_DURATION: Duration = Duration::from_secs(5);
/// A phone reports each accepted request's progress at this interval.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The same interval in a busy cell, while the request has no segment that is due soon.
pub const MAX_PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The same interval while a segment that a player needs within 0.5 s is incomplete.
pub const URGENT_PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
/// Limit on the interval that a report announces.
pub const MAX_ANNOUNCED_INTERVAL: Duration = Duration::from_millis(1500);
/// Limit on the interval at which a request asks for an acknowledgment.
pub const MAX_ACK_INTERVAL: Duration = Duration::from_secs(3);
/// A report has the phone's pieces if the last such report is this old, so that a lost piece can join an XOR again.
pub const PIECE_SET_INTERVAL: Duration = Duration::from_secs(1);
/// A phone that has waited this long for any reply of its planner tells the other replicas.
pub const PLANNER_TIMEOUT: Duration = Duration::from_millis(500);
/// A phone that has waited this long for any reply of any planner fetches from the origin with its acceptance.
pub const FALLBACK_TIMEOUT: Duration = Duration::from_millis(2500);
/// This long before decoding must start, a phone fetches what it still lacks from the origin with its acceptance.
pub const FINAL_FETCH_MARGIN: Duration = Duration::from_millis(1000);
/// A request is overdue from this long after its deadline. Until then, its last pieces keep their rank at the origin.
pub const OVERDUE_MARGIN: Duration = Duration::from_millis(1000);
/// The origin serves an overdue request as if it were due this much later, which is after all other requests' rescues.
pub const OVERDUE_DELAY: Duration = Duration::from_secs(300);
/// A phone whose progress report is overdue by this long has been suspended.
pub const MIN_SUSPENSION: Duration = Duration::from_secs(1);
/// The coordinator refuses a request whose admission has not committed within this time of the request.
pub const COMMIT_TIMEOUT: Duration = Duration::from_millis(2400);
/// A phone refuses a request itself when no decision has arrived within this time.
pub const DECISION_TIMEOUT: Duration = Duration::from_millis(2800);
/// The clocks of coordinators and origins must agree within this many seconds.
pub const MAX_CLOCK_OFFSET_S: f64 = 0.1;
/// Replicas send each other heartbeats at this interval.
pub const REPLICA_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A standby takes over the cells of a replica whose last heartbeat is older than this.
pub const REPLICA_TIMEOUT: Duration = Duration::from_millis(350);
/// During a match, a phone sends `Status` to its replicas in turn, to one at each such interval.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(10);
/// A bus that keeps up with its planner sends an order within this time.
pub const MAX_RADIO_DELAY: Duration = Duration::from_millis(200);
/// A starved planner orders up to this far ahead of the bus.
pub const MAX_ORDER_DELAY: Duration = Duration::from_secs(1);
/// The radio drops a frame that has waited this long for airtime.
pub const FRAME_LIFETIME: Duration = Duration::from_millis(500);
/// An origin sends a phone with a queued fetch some message at least this often.
pub const ORIGIN_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(150);
/// A phone moves its fetches to another origin after this long without a message.
pub const ORIGIN_TIMEOUT: Duration = Duration::from_millis(450);
/// A phone closes its connection to an origin after this long without a byte.
pub const ORIGIN_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A phone's token identifies it for this long after its expiry, so that its accepted requests and plays can finish.
pub const TOKEN_GRACE_PERIOD: Duration = Duration::from_hours(24);
/// TCP, TLS and authentication take one round trip each.
pub const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// The decoding rate in MB/s that is assumed for a phone whose rate is unknown.
pub const DEFAULT_DECODE_MB_S: u32 = 300;

/// Returns the time that a phone needs to decode and verify `byte_count` bytes at `decode_mb_s`.
pub fn estimate_decode_time(byte_count: u64, decode_mb_s: u32) -> Duration {
    Duration::from_micros(byte_count / u64::from(decode_mb_s.max(1)))
}
