//! Decides which messages test a phone's connections, and show the replicas that the app runs
//! (journal/connection-liveness.md).
//!
//! Each connection gets only what its other traffic has not shown within one period. A `Status` replaces missing sent
//! messages, and an `Echo` missing received bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_proto::timing::STATUS_INTERVAL;
use xorcast_proto::{PhoneMessage, Progress, ReplicaIndex, Timestamp};

use crate::Phone;
use crate::liveness::{ConnectionLiveness, LivenessAction};

/// The period of [`LivenessMonitor::advance_time`].
pub const LIVENESS_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The `id` of the monitor's echoes. Those of a resumption have higher ones.
pub const LIVENESS_ECHO_ID: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeAction {
    /// The monitor has started the echo.
    SendEcho,
    SendStatus,
    Close,
}

#[derive(Clone, Copy, Debug)]
pub struct ProbePolicy {
    /// Each connection is probed once in this time. `None` saves the battery outside a match.
    period: Option<Duration>,
    planner: Option<ReplicaIndex>,
    /// Only an echo can correct the estimate, so received bytes do not replace one.
    has_long_round_trip: bool,
}

impl ProbePolicy {
    pub fn new(phone: &Phone, is_periodic: bool, replicas_per_phone: usize) -> Self {
        Self {
            period: is_periodic.then_some(STATUS_INTERVAL * replicas_per_phone as u32),
            planner: phone.get_connected_planner(),
            has_long_round_trip: phone.has_long_round_trip(),
        }
    }
}

#[derive(Debug, Default)]
struct Connection {
    liveness: ConnectionLiveness,
    is_open: bool,
    /// The time since the last message. For a standby only a `Status` counts, which also names the planner.
    send_silence: Duration,
    echo_age: Duration,
    /// The time since the first message whose reply is still missing.
    reply_wait: Option<Duration>,
}

#[derive(Debug)]
pub struct LivenessMonitor {
    connections: BTreeMap<ReplicaIndex, Connection>,
    /// That of the last poll.
    policy: ProbePolicy,
    /// The time since a message has reset any connection's `send_silence`.
    idle_time: Duration,
    /// All phones learn of a match's start together, so their first probes follow after random delays.
    start_delay: Duration,
    remaining_start_delay: Duration,
}

impl LivenessMonitor {
    /// `random_share` is uniform from 0 to 1.
    pub fn new(random_share: f64) -> Self {
        let start_delay = (STATUS_INTERVAL - LIVENESS_POLL_INTERVAL).mul_f64(random_share);
        Self {
            connections: BTreeMap::new(),
            policy: ProbePolicy { period: None, planner: None, has_long_round_trip: false },
            idle_time: Duration::ZERO,
            start_delay,
            remaining_start_delay: start_delay,
        }
    }

    /// Returns whether the last poll's policy had periodic probes.
    pub fn is_periodic(&self) -> bool {
        self.policy.period.is_some()
    }

    pub fn set_connected(&mut self, replica: ReplicaIndex, is_open: bool) {
        let connection = self.connections.entry(replica).or_default();
        connection.liveness.record_connection();
        *connection = Connection { liveness: std::mem::take(&mut connection.liveness), is_open, ..Default::default() };
    }

    /// Takes the messages of both transports, except the monitor's own echoes.
    pub fn record_sent_message(&mut self, replica: ReplicaIndex, message: &PhoneMessage) {
        let Some(connection) = self.connections.get_mut(&replica) else { return };
        if self.policy.planner == Some(replica) || matches!(message, PhoneMessage::Status(_)) {
            connection.send_silence = Duration::ZERO;
            self.idle_time = Duration::ZERO;
        }
        if self.policy.period.is_none() && !message.tolerates_loss() {
            connection.liveness.record_sent_message();
        } else if needs_reply(message) {
            self.expect_reply(replica);
        }
    }

    /// Tests the connection unless bytes arrive within one whole poll.
    pub fn expect_reply(&mut self, replica: ReplicaIndex) {
        self.connections.entry(replica).and_modify(|connection| _ = connection.reply_wait.get_or_insert_default());
    }

    /// A datagram does not count, because it shows nothing of the connection's own path.
    pub fn record_received_bytes(&mut self, replica: ReplicaIndex) {
        if let Some(connection) = self.connections.get_mut(&replica) {
            connection.liveness.record_received_bytes();
            connection.reply_wait = None;
        }
    }

    /// Returns whether the driver must send an `Echo`.
    pub fn start_echo(&mut self, now: Timestamp, replica: ReplicaIndex) -> bool {
        self.connections.get_mut(&replica).is_some_and(|connection| connection.start_echo(now))
    }

    /// Returns the echo's round trip.
    pub fn finish_echo(&mut self, now: Timestamp, replica: ReplicaIndex) -> Option<Duration> {
        self.connections.get_mut(&replica)?.liveness.finish_echo(now)
    }

    /// Call it at each [`LIVENESS_POLL_INTERVAL`] in which the app runs. A suspension counts as one interval, so that
    /// the replies which have arrived during it are read in time.
    pub fn advance_time(&mut self, now: Timestamp, mut policy: ProbePolicy) -> Vec<(ReplicaIndex, ProbeAction)> {
        let is_starting = !self.is_periodic() || !self.remaining_start_delay.is_zero();
        self.policy = policy;
        self.remaining_start_delay = match policy.period {
            Some(_) => self.remaining_start_delay.saturating_sub(LIVENESS_POLL_INTERVAL),
            None => self.start_delay,
        };
        policy.period = policy.period.filter(|_| self.remaining_start_delay.is_zero());
        self.idle_time += LIVENESS_POLL_INTERVAL;
        // A replica closes a connection after an outage of 12 s. Each such outage must contain a message that reveals it.
        let idle_target = self.find_most_silent_replica().filter(|_| is_starting || self.idle_time >= STATUS_INTERVAL);
        let mut actions = Vec::new();
        for (&replica, connection) in self.connections.iter_mut().filter(|(_, connection)| connection.is_open) {
            let due_actions = connection.advance_time(now, policy, idle_target == Some(replica));
            actions.extend(due_actions.into_iter().flatten().map(|action| (replica, action)));
        }
        actions
    }

    fn find_most_silent_replica(&self) -> Option<ReplicaIndex> {
        let open_connections = self.connections.iter().filter(|(_, connection)| connection.is_open);
        open_connections.max_by_key(|(_, connection)| connection.send_silence).map(|(&replica, _)| replica)
    }
}

impl Connection {
    fn start_echo(&mut self, now: Timestamp) -> bool {
        self.echo_age = Duration::ZERO;
        self.liveness.start_echo(now)
    }

    fn advance_time(&mut self, now: Timestamp, policy: ProbePolicy, is_idle_target: bool) -> [Option<ProbeAction>; 2] {
        let action = self.liveness.advance_time(LIVENESS_POLL_INTERVAL);
        if action == Some(LivenessAction::Close) {
            return [Some(ProbeAction::Close), None];
        }
        self.send_silence += LIVENESS_POLL_INTERVAL;
        self.echo_age += LIVENESS_POLL_INTERVAL;
        self.reply_wait = self.reply_wait.map(|wait| wait + LIVENESS_POLL_INTERVAL);
        let is_echo_deferred = self.reply_wait > Some(LIVENESS_POLL_INTERVAL);
        let (mut needs_echo, mut needs_status) = (action.is_some(), false);
        if let Some(period) = policy.period {
            let silence = if policy.has_long_round_trip { self.echo_age } else { self.liveness.get_silence() };
            needs_status = is_idle_target || self.send_silence >= period;
            // One that is nearly due shares the packet of the other.
            needs_echo |= silence >= period || (needs_status && silence > period / 2);
            needs_status |= needs_echo && self.send_silence > period / 2;
        }
        let is_echo_started = (needs_echo || is_echo_deferred) && self.start_echo(now);
        if is_echo_started && is_echo_deferred {
            self.liveness.shorten_echo_timeout(LIVENESS_POLL_INTERVAL);
        }
        [is_echo_started.then_some(ProbeAction::SendEcho), needs_status.then_some(ProbeAction::SendStatus)]
    }
}

/// Returns whether the phone cannot proceed without a reply to `message`.
fn needs_reply(message: &PhoneMessage) -> bool {
    matches!(
        message,
        PhoneMessage::Enrol { .. }
            | PhoneMessage::RefreshAssignment { .. }
            | PhoneMessage::ReportPlacement { .. }
            | PhoneMessage::WithdrawPieces { .. }
            | PhoneMessage::Request { .. }
            | PhoneMessage::Resume { .. }
            | PhoneMessage::Progress(Progress { is_ack_optional: false, .. })
            | PhoneMessage::PlannerUnresponsive { .. }
            | PhoneMessage::ReportRequests { .. }
    )
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{CellId, PhoneStatus, RequestSerial};

    use super::ProbeAction::{Close, SendEcho, SendStatus};
    use super::*;

    const PLANNER: ReplicaIndex = ReplicaIndex(0);
    const STANDBY: ReplicaIndex = ReplicaIndex(1);
    const POLICY: ProbePolicy =
        ProbePolicy { period: Some(Duration::from_secs(20)), planner: Some(PLANNER), has_long_round_trip: false };
    const RENEWAL: PhoneMessage = PhoneMessage::RenewLease { requested_at: Timestamp(0), has_placement_budget: true };
    const STATUS: PhoneMessage = PhoneMessage::Status(PhoneStatus {
        cell: CellId(0),
        has_radio: true,
        is_sharing: true,
        decode_mb_s: 300,
        offers: Vec::new(),
        downlink_bytes_per_second: None,
        round_trip_ms: None,
        channel: None,
        planner: None,
    });
    const UNRESPONSIVE: PhoneMessage = PhoneMessage::PlannerUnresponsive { cell: CellId(0), epoch: None };

    type Log = Vec<(u64, ReplicaIndex, ProbeAction)>;

    /// Polls for 240 s. Both replicas answer echoes before `death_s`. `add_traffic` gets the time of the next poll.
    fn run_polls(policy: ProbePolicy, death_s: u64, add_traffic: impl Fn(&mut LivenessMonitor, u64)) -> Log {
        let (mut monitor, mut log) = (LivenessMonitor { policy, ..LivenessMonitor::new(0.0) }, Vec::new());
        [PLANNER, STANDBY].into_iter().for_each(|replica| monitor.set_connected(replica, true));
        for time_s in (2..=240).step_by(2) {
            let now = Timestamp(time_s * 1_000_000);
            add_traffic(&mut monitor, time_s);
            for (replica, action) in monitor.advance_time(now, policy) {
                match action {
                    SendEcho if time_s < death_s => {
                        monitor.record_received_bytes(replica);
                        monitor.finish_echo(now, replica);
                    }
                    SendEcho => {}
                    SendStatus => monitor.record_sent_message(replica, &STATUS),
                    Close => monitor.set_connected(replica, false),
                }
                log.push((time_s, replica, action));
            }
        }
        log
    }

    fn list_times(log: &Log, replica: ReplicaIndex, action: ProbeAction) -> Vec<u64> {
        log.iter().filter(|entry| (entry.1, entry.2) == (replica, action)).map(|entry| entry.0).collect()
    }

    /// Returns the planner's echoes and statuses, and then the standby's.
    fn count_probes(log: &Log) -> [usize; 4] {
        [(PLANNER, SendEcho), (PLANNER, SendStatus), (STANDBY, SendEcho), (STANDBY, SendStatus)]
            .map(|(replica, action)| list_times(log, replica, action).len())
    }

    fn renew_lease(monitor: &mut LivenessMonitor, time_s: u64) {
        if time_s.is_multiple_of(4) {
            monitor.record_sent_message(PLANNER, &RENEWAL);
        }
    }

    #[test]
    fn idle_phone_sends_a_status_every_10_s_to_its_replicas_in_turn() {
        let log = run_polls(POLICY, u64::MAX, |_, _| {});
        assert_eq!(list_times(&log, STANDBY, SendStatus), Vec::from_iter((10..240).step_by(20)));
        assert_eq!(list_times(&log, PLANNER, SendStatus), Vec::from_iter((20..=240).step_by(20)));
        assert_eq!(list_times(&log, PLANNER, SendEcho), list_times(&log, PLANNER, SendStatus));
    }

    #[test]
    fn renewals_replace_the_status_and_received_bytes_the_echo() {
        assert_eq!(count_probes(&run_polls(POLICY, u64::MAX, renew_lease)), [12, 0, 12, 12]);
        // Each reply is under way at a poll.
        let exchange_messages = |monitor: &mut LivenessMonitor, _| {
            monitor.record_received_bytes(PLANNER);
            monitor.record_sent_message(PLANNER, &PhoneMessage::Progress(Default::default()));
        };
        assert_eq!(count_probes(&run_polls(POLICY, u64::MAX, exchange_messages)), [0, 0, 12, 12]);
        let policy = ProbePolicy { has_long_round_trip: true, ..POLICY };
        assert_eq!(count_probes(&run_polls(policy, u64::MAX, exchange_messages)), [12, 0, 12, 12]);
    }

    #[test]
    fn dead_replicas_are_found_within_a_period_and_the_timeout() {
        for death_s in 1..130 {
            for log in [run_polls(POLICY, death_s, |_, _| {}), run_polls(POLICY, death_s, renew_lease)] {
                for replica in [PLANNER, STANDBY] {
                    let close_times_s = list_times(&log, replica, Close);
                    assert!(close_times_s.len() == 1 && close_times_s[0] - death_s < 32, "{death_s}: {log:?}");
                }
            }
        }
    }

    #[test]
    fn standby_that_dies_alone_is_found_within_a_period_and_the_timeout() {
        for death_s in 1..130 {
            let log = run_polls(POLICY, death_s, |monitor, _| monitor.record_received_bytes(PLANNER));
            assert!(list_times(&log, STANDBY, Close)[0] - death_s < 32, "{death_s}: {log:?}");
        }
    }

    #[test]
    fn missing_reply_closes_a_connection_12_s_after_the_next_poll() {
        let close = PhoneMessage::Close { serial: RequestSerial(1) };
        for (policy, message) in [(POLICY, UNRESPONSIVE), (ProbePolicy { period: None, ..POLICY }, close)] {
            let log = run_polls(policy, 0, |monitor, time_s| {
                if time_s == 4 {
                    monitor.record_sent_message(STANDBY, &message);
                }
            });
            assert_eq!(list_times(&log, STANDBY, Close), [16]);
        }
    }

    #[test]
    fn phone_outside_a_match_sends_only_an_echo_each_minute() {
        assert_eq!(count_probes(&run_polls(ProbePolicy { period: None, ..POLICY }, u64::MAX, |_, _| {})), [4, 0, 4, 0]);
    }

    #[test]
    fn first_probes_of_a_match_are_spread_over_several_polls() {
        let count_polls = |random_share| {
            let mut monitor = LivenessMonitor::new(random_share);
            monitor.set_connected(PLANNER, true);
            (0..2).for_each(|_| drop(monitor.advance_time(Timestamp(0), ProbePolicy { period: None, ..POLICY })));
            (1..10).find(|_| !monitor.advance_time(Timestamp(0), POLICY).is_empty())
        };
        assert_eq!([0.1, 0.5, 0.9].map(count_polls), [Some(1), Some(2), Some(4)]);
    }
}
