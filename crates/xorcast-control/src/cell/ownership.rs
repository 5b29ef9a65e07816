//! Decides when this replica starts and stops planning one cell.
//!
//! No decision here affects safety: phones obey only the highest epoch, and bring their accepted requests to each new
//! planner. A needless takeover costs about two round trips of airtime, so the rules bound how often phones, which can
//! lie, may cause one.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::timing::{COMMIT_TIMEOUT, PLANNER_TIMEOUT, REPLICA_HEARTBEAT_INTERVAL, REPLICA_TIMEOUT};
use xorcast_proto::{CellId, Epoch, PhoneId, ReplicaIndex, Timestamp};

use crate::{ControlConfig, OwnershipView, PlannerSummary, list_successors};

/// The least time for which a replica is preferred before it takes a cell from a working planner.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(2);
/// The hold-down doubles up to this limit while terms end within [`STABLE_TERM_DURATION`].
const MAX_HOLD_DOWN: Duration = Duration::from_secs(64);
const STABLE_TERM_DURATION: Duration = Duration::from_secs(10);
/// A cell moves back when this share of its current planner's phones have answered a probe.
const MOVE_BACK_ANSWER_SHARE: f64 = 0.9;
/// After a replica has lost a cell although it was preferred, a move back needs every phone for this long. It exceeds
/// [`MINORITY_CLAIM_INTERVAL`], so that a phone that a later move back omits can revert it at once.
const ALL_PHONES_REQUIRED_DURATION: Duration = Duration::from_secs(180);
/// Long enough for the broadcast to a crowded cell.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A replica's busy cells move back this far apart.
const MOVE_BACK_SPACING: Duration = Duration::from_secs(2);
/// Each standby waits this much longer than its predecessor before it acts on `PlannerUnresponsive`.
const STAGGER_DELAY: Duration = Duration::from_millis(150);
/// A phone's report counts for this long.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Reports of this many phones override the failure detector.
const REPORTER_QUORUM: usize = 3;
/// Fewer phones override it after they have reported for this long, at most once in [`MINORITY_CLAIM_INTERVAL`].
/// That limit does not protect a planner that confirms the reports with [`PlannerSummary::is_isolated`].
const MINORITY_REPORT_DURATION: Duration = Duration::from_millis(400);
const MINORITY_CLAIM_INTERVAL: Duration = Duration::from_secs(30);
/// A planner that phones answer is only slow, or fails only some of them. They must report it for this long.
const SLOW_PLANNER_REPORT_DURATION: Duration = Duration::from_secs(1);
/// During congestion, phones must report a planner for this long, and no phone may answer it.
const CONGESTED_REPORT_DURATION: Duration = Duration::from_millis(1500);
/// After a stall of the network, reports arrive together with the planner's answers. Its heartbeat gets this long.
const HEARTBEAT_DELAY: Duration = REPLICA_HEARTBEAT_INTERVAL.saturating_mul(3);
/// The least time between a claim and a further one that phones cause.
const REPORTED_CLAIM_INTERVAL: Duration = Duration::from_secs(2);
/// When takeovers do not end the reports, the network or all replicas are overloaded, and each takeover adds load.
/// The time for which reports cannot replace a running planner then doubles up to this limit.
const MAX_REPORT_BACKOFF: Duration = Duration::from_secs(8);
/// A standby without half of the last planner's phones or sharers waits this long for the phones to call another one.
const INCOMPLETE_STANDBY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Announce this epoch, and start a planner unless one is running.
    Claim(Epoch),
    Probe,
    Resign,
}

/// The phones that have recently made the same report.
#[derive(Default)]
struct Reports {
    /// The times of each phone's first and last report.
    intervals: FxHashMap<PhoneId, (Timestamp, Timestamp)>,
}

impl Reports {
    fn insert(&mut self, now: Timestamp, phone: PhoneId) {
        self.remove_expired(now);
        let (first, last) = self.intervals.entry(phone).or_insert((now, now));
        // After such a gap, the phone has had a reply in between.
        if now - *last >= PLANNER_TIMEOUT {
            *first = now;
        }
        *last = now;
    }

    fn remove_expired(&mut self, now: Timestamp) {
        self.intervals.retain(|_, (_, last)| now - *last < REPORT_LIFETIME);
    }
}

struct Probe {
    expires_at: Timestamp,
    responders: FxHashSet<PhoneId>,
}

pub(super) struct Ownership {
    replica: ReplicaIndex,
    default_planner: Option<ReplicaIndex>,
    stagger_delay: Duration,
    /// Exceeds the `stagger_delay` of every replica.
    last_stagger_delay: Duration,
    /// On a slow network every request causes reports, until its reply arrives after up to this long.
    expected_report_duration: Duration,
    report_backoff: Duration,
    /// When this replica last saw a new epoch of a peer.
    peer_claimed_at: Timestamp,
    /// The hold-down of a cell with open requests. A request sees at most one move back.
    busy_hold_down: Duration,
    hold_down: Duration,
    view: OwnershipView,
    /// Those of the last peer planner, until this replica claims the cell.
    peer_phone_count: usize,
    peer_sharer_count: usize,
    /// When the last peer planner failed or began to leave.
    peer_lost_at: Timestamp,
    own_epoch: Option<Epoch>,
    claimed_at: Option<Timestamp>,
    highest_counter: u64,
    /// The start of the current hold-down.
    waiting_since: Timestamp,
    /// Until then, the absence of a peer planner from `view` does not show that the cell has no planner.
    view_distrusted_until: Timestamp,
    /// Until then, phones may not have heard of the peer planner's epoch.
    reports_ignored_until: Timestamp,
    minority_ignored_until: Timestamp,
    /// Reports that have accumulated during congestion count from then on, at one standby after the other.
    congestion_ignored_until: Timestamp,
    probe: Option<Probe>,
    /// The connected phones that have sent a `Status` since this replica lost the cell although it was preferred.
    /// Any other phone may have caused that takeover, so the cell does not move back without it.
    confirmed_phones: Option<FxHashSet<PhoneId>>,
    /// A planner counts a phone that has left silently for minutes, so `confirmed_phones` may never reach its count.
    confirmations_expire_at: Timestamp,
    unresponsive_reports: Reports,
    /// The phone and the arrival time of a `Request` that this replica has received without planning.
    unanswered_request: Option<(PhoneId, Timestamp)>,
    superseded_reports: Reports,
}

impl Ownership {
    pub(super) fn new(config: &ControlConfig, cell: CellId, now: Timestamp) -> Self {
        let rank = list_successors(cell, config.replica_count).take_while(|&other| other != config.replica).count();
        Self {
            replica: config.replica,
            default_planner: list_successors(cell, config.replica_count).next(),
            stagger_delay: STAGGER_DELAY * rank.saturating_sub(1) as u32,
            last_stagger_delay: STAGGER_DELAY * u32::from(config.replica_count),
            expected_report_duration: config.parameters.control_rtt().saturating_sub(PLANNER_TIMEOUT / 2),
            report_backoff: Duration::ZERO,
            peer_claimed_at: now,
            busy_hold_down: config.parameters.get_deadline()
                + MOVE_BACK_SPACING * (cell.0 / u32::from(config.replica_count)),
            hold_down: MIN_HOLD_DOWN,
            view: OwnershipView::default(),
            peer_phone_count: 0,
            peer_sharer_count: 0,
            peer_lost_at: now,
            own_epoch: None,
            claimed_at: None,
            highest_counter: 0,
            waiting_since: now,
            view_distrusted_until: now,
            reports_ignored_until: now,
            minority_ignored_until: now,
            congestion_ignored_until: now,
            probe: None,
            confirmed_phones: None,
            confirmations_expire_at: now,
            unresponsive_reports: Reports::default(),
            unanswered_request: None,
            superseded_reports: Reports::default(),
        }
    }

    pub(super) fn is_leaving(&self) -> bool {
        !self.view.is_available
    }

    /// Tells whether the passage of time alone can lead to a decision.
    pub(super) fn needs_timer(&self) -> bool {
        self.own_epoch.is_some()
            || self.view.is_preferred
            || !self.unresponsive_reports.intervals.is_empty()
            || self.unanswered_request.is_some()
    }

    pub(super) fn set_view(&mut self, now: Timestamp, view: OwnershipView) {
        let previous = std::mem::replace(&mut self.view, view);
        if let Some(planner) = view.peer_planner {
            self.peer_phone_count = planner.phone_count as usize;
            self.peer_sharer_count = planner.sharer_count as usize;
        }
        if previous.peer_planner.is_some_and(|planner| !planner.is_leaving) {
            self.peer_lost_at = now;
        }
        if previous.is_congested || previous.is_overloaded {
            self.congestion_ignored_until = now + self.stagger_delay;
        }
        if !previous.is_preferred {
            self.waiting_since = now;
        }
        if let Some(PlannerSummary { epoch, .. }) = view.peer_planner
            && previous.peer_planner.is_none_or(|planner| planner.epoch < epoch)
        {
            self.highest_counter = self.highest_counter.max(epoch.counter);
            self.waiting_since = now;
            self.view_distrusted_until = now;
            self.reports_ignored_until = now + PLANNER_TIMEOUT;
            // Reports may have caused this takeover, and their limit applies to all replicas together.
            if self.own_epoch.is_some() || !self.unresponsive_reports.intervals.is_empty() {
                // A move back can omit a few phones, which must be able to revert it.
                if Some(epoch.replica) != self.default_planner || !self.unresponsive_reports.intervals.is_empty() {
                    self.minority_ignored_until = now + MINORITY_CLAIM_INTERVAL;
                }
                let doubled = (2 * self.report_backoff).clamp(REPORTED_CLAIM_INTERVAL, MAX_REPORT_BACKOFF);
                let is_repeated = now - self.peer_claimed_at < 3 * MAX_REPORT_BACKOFF;
                self.report_backoff =
                    if is_repeated && !self.report_backoff.is_zero() { doubled } else { PLANNER_TIMEOUT };
            }
            self.peer_claimed_at = now;
            (self.unresponsive_reports, self.unanswered_request) = (Reports::default(), None);
        }
    }

    /// The process was suspended, so its view is outdated and it has probably been replaced. The caller resigns.
    pub(super) fn record_stall(&mut self, now: Timestamp) {
        self.own_epoch = None;
        self.view_distrusted_until = now + REPLICA_TIMEOUT;
        self.reports_ignored_until = now + REPLICA_TIMEOUT;
    }

    pub(super) fn record_status(&mut self, phone: PhoneId) {
        if let Some(probe) = &mut self.probe {
            probe.responders.insert(phone);
        }
        if let Some(phones) = &mut self.confirmed_phones {
            phones.insert(phone);
        }
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        if let Some(phones) = &mut self.confirmed_phones {
            phones.remove(&phone);
        }
    }

    pub(super) fn record_superseded(&mut self, now: Timestamp, phone: PhoneId, epoch: Epoch) {
        if self.own_epoch.is_some_and(|own_epoch| own_epoch < epoch) && self.observe_epoch(now, epoch) {
            self.superseded_reports.insert(now, phone);
        }
    }

    pub(super) fn record_unresponsive(&mut self, now: Timestamp, phone: PhoneId, epoch: Option<Epoch>) {
        let is_about_other_planner = self.own_epoch.is_none() || self.own_epoch < epoch;
        let is_plausible = epoch.is_none_or(|epoch| self.observe_epoch(now, epoch));
        if is_about_other_planner && is_plausible && now >= self.reports_ignored_until {
            self.unresponsive_reports.insert(now, phone);
        }
    }

    /// Records a message that phones send only to their planner. If a peer plans instead, and has fewer phones than
    /// `phone_count`, `phone` may not reach it. The message then counts as the report that its planner never gets.
    pub(super) fn record_planner_message(&mut self, now: Timestamp, phone: PhoneId, phone_count: usize) {
        if self.view.peer_planner.is_some_and(|planner| (planner.phone_count as usize) < phone_count) {
            self.record_unresponsive(now, phone, None);
        }
    }

    /// Like [`Self::record_planner_message`]. A phone sends `Request` once and then waits, so the report lasts for
    /// [`COMMIT_TIMEOUT`]. Only one request's does at a time, so that [`MINORITY_CLAIM_INTERVAL`] applies.
    pub(super) fn record_request(&mut self, now: Timestamp, phone: PhoneId, phone_count: usize) {
        self.record_planner_message(now, phone, phone_count);
        // Only a former planner can receive a stale request before `reports_ignored_until`.
        if self.claimed_at.is_none() || self.unresponsive_reports.intervals.contains_key(&phone) {
            self.unanswered_request.get_or_insert((phone, now));
        }
    }

    /// Returns whether a peer plans the cell, and has had the time to announce that to every phone that reaches it.
    pub(super) fn has_announced_peer(&self, now: Timestamp) -> bool {
        self.own_epoch.is_none() && self.view.peer_planner.is_some() && now - self.peer_claimed_at >= PROBE_TIMEOUT
    }

    /// Makes the next claim exceed an `epoch` that a phone reports. Returns false if no replica can have used it.
    fn observe_epoch(&mut self, now: Timestamp, epoch: Epoch) -> bool {
        let is_plausible = epoch.counter <= self.highest_counter || epoch.is_plausible_at(now);
        if is_plausible {
            self.highest_counter = self.highest_counter.max(epoch.counter);
        }
        is_plausible
    }

    /// Returns what the caller must do now. The counts are those of the cell's phones that are connected to this replica.
    pub(super) fn poll_decision(
        &mut self,
        now: Timestamp,
        (phone_count, sharer_count): (usize, usize),
        is_live: bool,
    ) -> Option<Decision> {
        self.unanswered_request.take_if(|(_, received_at)| now - *received_at >= COMMIT_TIMEOUT);
        if let Some((phone, received_at)) = self.unanswered_request {
            self.record_planner_message(now, phone, phone_count);
            // The phone has also waited before `reports_ignored_until`.
            if let Some((first, _)) = self.unresponsive_reports.intervals.get_mut(&phone) {
                *first = received_at.min(*first);
            }
        }
        self.unresponsive_reports.remove_expired(now);
        if let Some(own_epoch) = self.own_epoch {
            // Phones need not connect to every replica, and a planner without phones yields whatever its epoch.
            let own_rank = (phone_count > 0, own_epoch);
            if self.view.peer_planner.is_some_and(|planner| (planner.phone_count > 0, planner.epoch) > own_rank) {
                return Some(self.resign_cell(now));
            }
            if self.superseded_reports.intervals.len() >= REPORTER_QUORUM.min(phone_count / 2 + 1) {
                self.view_distrusted_until = now + self.hold_down;
                return Some(self.resign_cell(now));
            }
        }
        // The other phones would get no orders. They have not noticed that a partition ended their connections.
        // A standby that is short of files has only the sharers and the requesters.
        let is_incomplete =
            phone_count > 0 && 2 * phone_count < self.peer_phone_count && 2 * sharer_count <= self.peer_sharer_count;
        let stagger_delay = self.stagger_delay + if is_incomplete { self.last_stagger_delay } else { Duration::ZERO };
        if self.view.is_available && self.accept_unresponsive_reports(now, stagger_delay) {
            return Some(self.claim_cell(now));
        }
        if self.own_epoch.is_some() || !self.view.is_preferred {
            self.probe = None;
            return None;
        }
        match self.view.peer_planner {
            Some(planner) if phone_count == 0 && planner.phone_count > 0 => None,
            Some(planner) if !planner.is_leaving && (phone_count == 0 || planner.phone_count > 0) => {
                // No replica can know whether every phone reaches it, so an even load alone justifies no move in a match.
                let is_move_permitted = !is_live || self.view.is_overloaded || planner.phone_count == 0;
                self.poll_move_back(now, planner, is_move_permitted)
            }
            _ if is_incomplete && now - self.peer_lost_at < INCOMPLETE_STANDBY_DELAY => None,
            _ => (now >= self.view_distrusted_until).then(|| self.claim_cell(now)),
        }
    }

    fn accept_unresponsive_reports(&mut self, now: Timestamp, stagger_delay: Duration) -> bool {
        let intervals = self.unresponsive_reports.intervals.values();
        let OwnershipView { is_congested, is_overloaded, is_standby_overloaded, .. } = self.view;
        if is_overloaded || (!is_congested && now < self.congestion_ignored_until) {
            return false;
        }
        let (min_duration, min_age) = match self.view.peer_planner {
            Some(planner) if planner.is_answered && is_congested => return false,
            _ if is_congested => (CONGESTED_REPORT_DURATION, Duration::ZERO),
            Some(planner) if planner.is_answered => (SLOW_PLANNER_REPORT_DURATION, Duration::ZERO),
            Some(_) => (Duration::ZERO, HEARTBEAT_DELAY),
            None => (Duration::ZERO, Duration::ZERO),
        };
        let mut intervals =
            intervals.filter(|&&(first, last)| last - first >= self.expected_report_duration + min_duration);
        if !intervals.clone().any(|&(first, _)| now - first >= stagger_delay + min_duration + min_age)
            || self.claimed_at.is_some_and(|claimed_at| now - claimed_at < REPORTED_CLAIM_INTERVAL)
            || (self.view.peer_planner.is_some() && now - self.peer_claimed_at < self.report_backoff + stagger_delay)
        {
            return false;
        }
        let has_known_planner =
            self.own_epoch.is_some() || self.view.peer_planner.is_some_and(|planner| planner.phone_count > 0);
        if !has_known_planner || intervals.clone().count() >= REPORTER_QUORUM {
            return true;
        }
        if is_standby_overloaded && self.view.peer_planner.is_some_and(|planner| planner.is_answered) {
            return false;
        }
        let required_duration = MINORITY_REPORT_DURATION + stagger_delay;
        let is_confirmed = self.view.peer_planner.is_some_and(|planner| planner.is_isolated);
        let is_accepted = (is_confirmed || now >= self.minority_ignored_until)
            && intervals.any(|&(first, last)| last - first >= required_duration);
        if is_accepted {
            self.minority_ignored_until = now + MINORITY_CLAIM_INTERVAL;
        }
        is_accepted
    }

    fn poll_move_back(&mut self, now: Timestamp, planner: PlannerSummary, is_permitted: bool) -> Option<Decision> {
        self.probe.take_if(|probe| now >= probe.expires_at);
        self.confirmed_phones.take_if(|_| now >= self.confirmations_expire_at);
        if let Some(probe) = &self.probe {
            let required_count = MOVE_BACK_ANSWER_SHARE * f64::from(planner.phone_count);
            let has_all_phones =
                self.confirmed_phones.as_ref().is_none_or(|phones| phones.len() >= planner.phone_count as usize);
            return (has_all_phones && probe.responders.len() as f64 >= required_count).then(|| self.claim_cell(now));
        }
        let waited = now - self.waiting_since;
        if !is_permitted
            || waited < self.hold_down.max(self.report_backoff)
            || (planner.has_open_requests && waited < self.busy_hold_down)
        {
            return None;
        }
        // Failed probes back off too, because each one costs every phone a message.
        self.waiting_since = now;
        self.hold_down = (2 * self.hold_down).min(MAX_HOLD_DOWN);
        self.probe = Some(Probe { expires_at: now + PROBE_TIMEOUT, responders: FxHashSet::default() });
        Some(Decision::Probe)
    }

    fn claim_cell(&mut self, now: Timestamp) -> Decision {
        self.highest_counter = (self.highest_counter + 1).max(Epoch::get_min_counter(now));
        let epoch = Epoch { counter: self.highest_counter, replica: self.replica };
        self.own_epoch = Some(epoch);
        (self.peer_phone_count, self.peer_sharer_count) = (0, 0);
        self.claimed_at = Some(now);
        self.confirmed_phones = None;
        self.probe = None;
        (self.unresponsive_reports, self.unanswered_request) = (Reports::default(), None);
        self.superseded_reports = Reports::default();
        Decision::Claim(epoch)
    }

    fn resign_cell(&mut self, now: Timestamp) -> Decision {
        let was_stable = self.claimed_at.is_some_and(|claimed_at| now - claimed_at >= STABLE_TERM_DURATION);
        self.hold_down = if was_stable { MIN_HOLD_DOWN } else { (2 * self.hold_down).min(MAX_HOLD_DOWN) };
        self.own_epoch = None;
        self.waiting_since = now;
        self.confirmed_phones = self.view.is_preferred.then(FxHashSet::default);
        self.confirmations_expire_at = now + ALL_PHONES_REQUIRED_DURATION;
        Decision::Resign
    }
}
