//! Decides which connections a replica closes, so that its open files follow the running phones and fit its limit.
//!
//! The kernel of a suspended phone still acknowledges packets, so only the absence of messages shows a suspension.
//! A phone with an open request keeps its connection, because a disconnection would release the request's capacity.
//!
//! A replica keeps a quarter of its files free for handshakes and for the phones of a failed peer. In a live match, it
//! does so only at the cost of connections that neither it nor a takeover needs. Below a fifth, it also closes those of
//! its own cells' phones that neither share nor request, whose next request then waits for a handshake.

use std::time::Duration;

use xorcast_proto::timing::{DECISION_TIMEOUT, STATUS_INTERVAL};
use xorcast_proto::{PhoneMessage, Timestamp};

/// Added to the time in which a phone sends its periodic `Status` to each of its replicas.
const STATUS_TOLERANCE: Duration = Duration::from_secs(2);
/// The longest silence outside a live match, where a phone sends no periodic `Status`.
const MAX_IDLE_SILENCE: Duration = Duration::from_secs(120);
/// A phone that has not answered a `Probe` within this time is suspended.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection stays open this long after a message, which can be an undecided request.
const MIN_SILENCE: Duration = DECISION_TIMEOUT;
/// A phone that needs no connection until it resumes, requests or starts to share connects again after about this long.
const UNNEEDED_RECONNECT_DELAY: Duration = Duration::from_secs(600);
/// The same for a phone that has made room for another one.
const DISPLACED_RECONNECT_DELAY: Duration = Duration::from_secs(30);
/// Replaces it where no cell needs the phone as a sender, because each return costs a handshake and another phone.
const IDLE_RECONNECT_DELAY: Duration = Duration::from_secs(90);
/// Dispensable connections are closed above this share of [`SessionLimits::max_session_count`].
const TARGET_SESSION_SHARE: f64 = 0.75;
/// Connections of [`SessionUse::IdlePlanned`] are closed above this share.
const HIGH_SESSION_SHARE: f64 = 0.85;
/// A newer connection is not [`SessionUse::IdlePlanned`], because an app that has just resumed often sends a request.
const MIN_IDLE_AGE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionAction {
    Probe,
    /// Send [`xorcast_proto::CoordinatorMessage::Disconnect`], and ignore the phone's further messages.
    Disconnect {
        reconnect_after: Duration,
    },
}

/// What one connection has shown of its phone.
#[derive(Clone, Copy, Debug)]
pub struct SessionActivity {
    opened_at: Timestamp,
    last_message_at: Timestamp,
    probed_at: Option<Timestamp>,
    has_announced_suspension: bool,
    is_sharing: bool,
    is_disconnected: bool,
}

impl SessionActivity {
    pub fn new(now: Timestamp) -> Self {
        Self {
            opened_at: now,
            last_message_at: now,
            probed_at: None,
            has_announced_suspension: false,
            is_sharing: false,
            is_disconnected: false,
        }
    }

    pub fn record_message(&mut self, now: Timestamp, message: &PhoneMessage) {
        (self.last_message_at, self.probed_at) = (now, None);
        match message {
            PhoneMessage::SetSuspended { is_suspended } => self.has_announced_suspension = *is_suspended,
            PhoneMessage::Status(status) => self.is_sharing = status.is_sharing,
            _ => {}
        }
    }

    /// Returns `false`, and changes nothing, if a message has arrived since `reviewed` was copied from this value.
    pub fn record_action(&mut self, now: Timestamp, reviewed: &Self, action: SessionAction) -> bool {
        let is_current = self.last_message_at == reviewed.last_message_at;
        match action {
            SessionAction::Probe if is_current => self.probed_at = Some(now),
            SessionAction::Disconnect { .. } if is_current => self.is_disconnected = true,
            _ => {}
        }
        is_current
    }

    pub fn is_disconnected(&self) -> bool {
        self.is_disconnected
    }
}

/// A connection that is not disconnected yet.
#[derive(Clone, Copy, Debug)]
pub struct ReviewedSession {
    pub activity: SessionActivity,
    /// This replica plans the phone's cell.
    pub is_planned: bool,
}

/// What a connection is good for, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SessionUse {
    /// The phone's `Status` is overdue.
    Overdue,
    /// A takeover would need nothing from the phone.
    IdleStandby,
    /// The phone does not share, so only its own next request needs the connection.
    IdlePlanned,
    SharerStandby,
    Planned,
}

#[derive(Clone, Copy, Debug)]
pub struct SessionLimits {
    pub max_session_count: usize,
    pub replicas_per_phone: usize,
    pub is_match_live: bool,
}

impl SessionLimits {
    /// Returns the actions for `sessions`, by index. `has_open_request` also takes an index.
    ///
    /// It displaces sessions in the order of [`SessionUse`], and among equal ones those with the longest silence.
    /// Of [`SessionUse::IdlePlanned`], the oldest go first, so that each phone still learns of new clips in its turn.
    pub fn review_sessions(
        self,
        now: Timestamp,
        sessions: &[ReviewedSession],
        has_open_request: impl Fn(usize) -> bool,
    ) -> Vec<(usize, SessionAction)> {
        let (max_silence, displaced_delay) = match self.is_match_live {
            true => (STATUS_INTERVAL * self.replicas_per_phone as u32 + STATUS_TOLERANCE, DISPLACED_RECONNECT_DELAY),
            false => (MAX_IDLE_SILENCE, IDLE_RECONNECT_DELAY),
        };
        let [target_count, high_count] = [TARGET_SESSION_SHARE, HIGH_SESSION_SHARE]
            .map(|share| (share * self.max_session_count as f64).ceil() as usize);
        let (mut actions, mut displaceable) = (Vec::new(), Vec::new());
        let disconnect = |index, reconnect_after| (index, SessionAction::Disconnect { reconnect_after });
        for (index, &ReviewedSession { activity, is_planned }) in sessions.iter().enumerate() {
            let silence = now - activity.last_message_at;
            if silence < MIN_SILENCE {
                continue;
            }
            if activity.has_announced_suspension {
                actions.extend((!has_open_request(index)).then(|| disconnect(index, UNNEEDED_RECONNECT_DELAY)));
            } else if activity.probed_at.is_some_and(|probed_at| now - probed_at >= PROBE_TIMEOUT) {
                // The phone reads the message only when it runs again.
                actions.extend((!has_open_request(index)).then(|| disconnect(index, Duration::ZERO)));
            } else if silence >= max_silence || sessions.len() > target_count {
                let session_use = match (is_planned, activity.is_sharing) {
                    _ if silence >= max_silence => SessionUse::Overdue,
                    (false, false) => SessionUse::IdleStandby,
                    (false, true) => SessionUse::SharerStandby,
                    (true, false) if now - activity.opened_at >= MIN_IDLE_AGE => SessionUse::IdlePlanned,
                    (true, _) => SessionUse::Planned,
                };
                let since =
                    if session_use == SessionUse::IdlePlanned { activity.opened_at } else { activity.last_message_at };
                displaceable.push((session_use, since, index));
            }
        }
        let mut session_count = sessions.len() - actions.len();
        displaceable.sort_unstable();
        for (session_use, _, index) in displaceable {
            let (max_count, reconnect_after) = match session_use {
                SessionUse::IdleStandby => (target_count, UNNEEDED_RECONNECT_DELAY),
                SessionUse::IdlePlanned if self.is_match_live => (high_count, IDLE_RECONNECT_DELAY),
                SessionUse::SharerStandby | SessionUse::Planned if self.is_match_live => {
                    (self.max_session_count, displaced_delay)
                }
                _ => (target_count, displaced_delay),
            };
            if session_count > max_count && !has_open_request(index) {
                session_count -= 1;
                actions.push(disconnect(index, reconnect_after));
            } else if session_use == SessionUse::Overdue && sessions[index].activity.probed_at.is_none() {
                actions.push((index, SessionAction::Probe));
            }
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: SessionLimits = SessionLimits { max_session_count: 100, replicas_per_phone: 2, is_match_live: true };

    fn to_timestamp(time_s: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(time_s)
    }

    /// Reviews one session every second for 200 s. `get_message` gets the time, and whether a probe is unanswered.
    fn list_actions(
        limits: SessionLimits,
        request_end_s: u64,
        get_message: impl Fn(u64, bool) -> Option<PhoneMessage>,
    ) -> Vec<(u64, SessionAction)> {
        let (mut activity, mut actions) = (SessionActivity::new(to_timestamp(0)), Vec::new());
        for time_s in 0..200 {
            let now = to_timestamp(time_s);
            get_message(time_s, activity.probed_at.is_some()).inspect(|message| activity.record_message(now, message));
            let sessions = [ReviewedSession { activity, is_planned: true }];
            for (_, action) in limits.review_sessions(now, &sessions, |_| time_s < request_end_s) {
                assert!(activity.record_action(now, &sessions[0].activity, action));
                actions.push((time_s, action));
            }
            if activity.is_disconnected() {
                break;
            }
        }
        actions
    }

    #[test]
    fn silent_phone_gets_one_probe_and_is_disconnected_after_its_requests() {
        let disconnect = SessionAction::Disconnect { reconnect_after: Duration::ZERO };
        assert_eq!(list_actions(LIMITS, 0, |_, _| None), [(22, SessionAction::Probe), (27, disconnect)]);
        assert_eq!(list_actions(LIMITS, 50, |_, _| None), [(22, SessionAction::Probe), (50, disconnect)]);
    }

    #[test]
    fn running_phone_keeps_its_connection() {
        assert_eq!(list_actions(LIMITS, 0, |time_s, _| (time_s % 20 == 0).then_some(PhoneMessage::EndLease)), []);
        let limits = SessionLimits { is_match_live: false, ..LIMITS };
        let actions = list_actions(limits, 0, |_, is_probed| is_probed.then_some(PhoneMessage::EndLease));
        assert_eq!(actions, [(120, SessionAction::Probe)]);
    }

    #[test]
    fn announced_suspension_needs_no_probe() {
        let get_message = |time_s, _| (time_s == 5).then_some(PhoneMessage::SetSuspended { is_suspended: true });
        let disconnect = SessionAction::Disconnect { reconnect_after: UNNEEDED_RECONNECT_DELAY };
        assert_eq!(list_actions(LIMITS, 0, get_message), [(8, disconnect)]);
        assert_eq!(list_actions(LIMITS, 15, get_message), [(15, disconnect)]);
    }

    #[test]
    fn message_after_the_review_cancels_its_action() {
        let reviewed = SessionActivity::new(to_timestamp(0));
        let (mut activity, action) = (reviewed, SessionAction::Disconnect { reconnect_after: Duration::ZERO });
        activity.record_message(to_timestamp(30), &PhoneMessage::EndLease);
        assert!(!activity.record_action(to_timestamp(30), &reviewed, action) && !activity.is_disconnected());
    }

    #[test]
    fn excess_displaces_overdue_then_standby_sessions_but_no_requester() {
        // Session 0 has a request, and session 5 may have an undecided one.
        let sessions =
            [(1, false), (15, true), (20, false), (5, true), (18, false), (29, false)].map(|(time_s, is_planned)| {
                let activity = SessionActivity { is_sharing: true, ..SessionActivity::new(to_timestamp(time_s)) };
                ReviewedSession { activity, is_planned }
            });
        for max_session_count in 0..=6 {
            let limits = SessionLimits { max_session_count, ..LIMITS };
            let mut actions = limits.review_sessions(to_timestamp(30), &sessions, |index| index == 0);
            actions.retain(|(_, action)| *action != SessionAction::Probe);
            let indexes = Vec::from_iter(actions.into_iter().map(|(index, _)| index));
            assert_eq!(indexes, [3, 4, 2, 1][..(6 - max_session_count).clamp(1, 4)]);
        }
    }

    /// Each of five replicas has a fifth of 45,000 running phones as their planner, and a fifth as their standby.
    #[test]
    fn largest_venue_keeps_its_sharers_and_a_fifth_of_the_files_free() {
        let sessions = Vec::from_iter((0..18_000).map(|index| ReviewedSession {
            activity: SessionActivity { is_sharing: index % 10 < 7, ..SessionActivity::new(to_timestamp(20)) },
            is_planned: index < 9000,
        }));
        let limits = SessionLimits { max_session_count: 18_900, ..LIMITS };
        let actions = limits.review_sessions(to_timestamp(30), &sessions, |_| false);
        assert_eq!(sessions.len() - actions.len(), 15_300);
        for (index, action) in actions {
            assert!(!sessions[index].is_planned && !sessions[index].activity.is_sharing);
            assert_eq!(action, SessionAction::Disconnect { reconnect_after: UNNEEDED_RECONNECT_DELAY });
        }
        let limits = SessionLimits { is_match_live: false, ..limits };
        assert_eq!(sessions.len() - limits.review_sessions(to_timestamp(30), &sessions, |_| false).len(), 14_175);
    }

    /// At the peak, resumed apps raise the running phones to 55,000. A failed replica's standbys plan its cells.
    #[test]
    fn peak_keeps_its_sharers_and_a_fifth_of_the_files_free_also_after_a_failure() {
        for planned_count in [11_000, 13_750] {
            let sessions = Vec::from_iter((0..22_000).map(|index| {
                // Some phones that do not share have just resumed.
                let opened_at = to_timestamp(if index % 100 == 99 { 90 } else { index % 50 });
                let activity = SessionActivity {
                    is_sharing: index % 10 < 7,
                    last_message_at: to_timestamp(90),
                    ..SessionActivity::new(opened_at)
                };
                ReviewedSession { activity, is_planned: index < planned_count }
            }));
            let limits = SessionLimits { max_session_count: 18_900, ..LIMITS };
            let has_open_request = |index| index % 100 == 8;
            let actions = limits.review_sessions(to_timestamp(100), &sessions, has_open_request);
            assert_eq!(sessions.len() - actions.len(), 16_065);
            for (index, _) in actions {
                let ReviewedSession { activity, is_planned } = sessions[index];
                assert!(!activity.is_sharing && !has_open_request(index));
                assert!(!is_planned || activity.opened_at < to_timestamp(90));
            }
        }
    }
}
