//! Asks the cell's sharers to renew their consent leases, while the cell needs senders.
//!
//! A lease starts when the planner sends its request, whose time the phone echoes. The phone consented after that time,
//! so no delay and no phone's clock can make the lease outlast an opt-out by more than [`LEASE_DURATION`].
//!
//! Most apps are suspended most of the time. A request is therefore repeated only once, on the connection, which
//! delivers it whenever the app runs again. The phone is then *silent*, and gets no request until it sends a message.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::{CoordinatorMessage, PhoneId, Timestamp};

use super::context::Context;
use super::path_monitor::PathMonitor;
use super::renewal_pace::RenewalPace;
use super::warm_up::WarmUp;

/// A request is repeated after one round trip and this long.
const RETRY_DELAY: Duration = Duration::from_millis(350);
/// A datagram and its repetition on the connection.
const MAX_UNANSWERED_COUNT: u32 = 2;
/// A sender's answer is overdue this long after its last round trip.
const ANSWER_TOLERANCE: Duration = Duration::from_millis(100);
/// A cell that has been idle admits and plans once this share of its responsive sharers has a lease.
const REQUIRED_LEASE_SHARE: f64 = 0.9;

struct Lease {
    expires_at: Timestamp,
    /// A renewal of an earlier request can precede the phone's `EndLease`.
    ended_at: Timestamp,
    next_request_at: Timestamp,
    /// Requests since the last renewal.
    unanswered_count: u32,
    /// That of the last renewal, if the phone has answered within [`LEASE_DURATION`].
    round_trip: Duration,
    /// The phone gets no orders from then until it answers.
    answer_due_at: Option<Timestamp>,
    /// The phone is among those whose leases the cell renews.
    is_selected: bool,
    /// The current poll waits for this renewal.
    is_awaited: bool,
    has_placement_budget: bool,
}

impl Lease {
    fn record_request(&mut self, context: &Context, path: &mut PathMonitor) {
        if self.unanswered_count == 0 {
            path.record_request(context.now);
            self.answer_due_at = Some(context.now + self.round_trip + ANSWER_TOLERANCE);
        }
        let round_trip = self.round_trip.max(context.shared.config.parameters.control_rtt());
        self.next_request_at = context.now + round_trip + RETRY_DELAY;
        self.unanswered_count = MAX_UNANSWERED_COUNT.min(self.unanswered_count + 1);
    }

    fn is_silent(&self) -> bool {
        self.unanswered_count == MAX_UNANSWERED_COUNT
    }
}

/// The renewals that an idle cell needs before it has senders again.
struct Poll {
    answers: WarmUp,
    missing_count: usize,
}

pub(super) struct Leases {
    /// One for each phone whose last `Status` consents.
    leases: FxHashMap<PhoneId, Lease>,
    /// The number of leases that the cell renews. It only rises until the renewals stop.
    selection_limit: usize,
    poll: Option<Poll>,
    pace: RenewalPace,
    pub(super) path: PathMonitor,
}

impl Leases {
    /// The answers to the term's `Announce` start the first leases.
    pub(super) fn new() -> Self {
        Self {
            leases: FxHashMap::default(),
            selection_limit: usize::MAX,
            poll: None,
            pace: RenewalPace { check_interval: LEASE_DURATION, ..RenewalPace::new(0, false) },
            path: PathMonitor::default(),
        }
    }

    pub(super) fn set_consent(&mut self, now: Timestamp, phone: PhoneId, is_sharing: bool) {
        if !is_sharing {
            return self.remove_phone(phone);
        }
        let is_selected = self.leases.len() < self.selection_limit;
        self.leases.entry(phone).or_insert(Lease {
            expires_at: now,
            ended_at: Timestamp(0),
            next_request_at: now,
            unanswered_count: 0,
            round_trip: Duration::ZERO,
            answer_due_at: None,
            is_selected,
            is_awaited: false,
            has_placement_budget: true,
        });
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.leases.remove(&phone);
    }

    /// The phone's `Status` decides whether it consents. If it does, a later request renews the lease.
    pub(super) fn end_lease(&mut self, now: Timestamp, phone: PhoneId) {
        if let Some(lease) = self.leases.get_mut(&phone) {
            (lease.expires_at, lease.ended_at) = (now, now);
            lease.next_request_at = lease.next_request_at.min(now + RETRY_DELAY);
        }
    }

    /// A silent phone that sends any message gets one more request.
    pub(super) fn record_message(&mut self, phone: PhoneId) {
        self.leases
            .get_mut(&phone)
            .filter(|lease| lease.is_silent())
            .into_iter()
            .for_each(|lease| lease.unanswered_count -= 1);
    }

    pub(super) fn is_silent(&self, phone: PhoneId) -> bool {
        self.leases.get(&phone).is_some_and(Lease::is_silent)
    }

    pub(super) fn is_running(&self, now: Timestamp, phone: PhoneId) -> bool {
        self.leases.get(&phone).is_some_and(|lease| now < lease.expires_at)
    }

    pub(super) fn permits_placement(&self, now: Timestamp, phone: PhoneId) -> bool {
        self.leases
            .get(&phone)
            .is_some_and(|lease| lease.is_selected && lease.has_placement_budget && now < lease.expires_at)
    }

    pub(super) fn set_placement_budget(&mut self, phone: PhoneId, has_placement_budget: bool) {
        self.leases.entry(phone).and_modify(|lease| lease.has_placement_budget = has_placement_budget);
    }

    pub(super) fn record_renewal(&mut self, context: &mut Context, phone: PhoneId, requested_at: Timestamp) {
        let (now, expires_at) = (context.now, requested_at.min(context.now) + LEASE_DURATION);
        let is_newer = |lease: &&mut Lease| lease.expires_at <= expires_at && lease.ended_at < requested_at;
        let Some(lease) = self.leases.get_mut(&phone).filter(is_newer) else { return };
        self.path.record_answer(now, phone, requested_at.min(now));
        // An older answer measures a suspension.
        if now < expires_at {
            lease.round_trip = now - requested_at;
        }
        let round_trip = lease.round_trip.max(context.shared.config.parameters.control_rtt());
        let usual_delay = context.shared.load_control.get_usual_delay();
        let mut margin = (self.pace.margin.max(RETRY_DELAY + 2 * usual_delay) + round_trip).min(LEASE_DURATION / 2);
        if lease.expires_at <= now {
            margin += self.pace.spread.mul_f64(context.shared.random.f64());
        }
        (lease.expires_at, lease.unanswered_count, lease.answer_due_at) = (expires_at, 0, None);
        lease.next_request_at = if now < expires_at { (expires_at - margin).max(now + RETRY_DELAY) } else { now };
        if let Some(poll) = self.poll.as_mut().filter(|_| std::mem::take(&mut lease.is_awaited)) {
            poll.answers.record_answer(now);
            poll.missing_count = poll.missing_count.saturating_sub(1);
        }
    }

    /// Notes a request that the caller sends.
    pub(super) fn record_request(&mut self, context: &Context, phone: PhoneId) {
        self.leases.entry(phone).and_modify(|lease| lease.record_request(context, &mut self.path));
    }

    /// Returns the time that an order to `phone` carries, if its lease is nearly due for renewal.
    pub(super) fn request_with_order(&mut self, context: &Context, phone: PhoneId) -> Option<Timestamp> {
        let lease = self.leases.get_mut(&phone)?;
        let is_due = context.now + self.pace.early_window >= lease.next_request_at
            || context.now + LEASE_DURATION >= lease.expires_at + self.pace.check_interval;
        (lease.unanswered_count == 0 && is_due).then(|| {
            lease.record_request(context, &mut self.path);
            context.now
        })
    }

    pub(super) fn can_extend_renewals(&self) -> bool {
        self.selection_limit < usize::MAX && self.leases.values().any(|lease| !lease.is_selected)
    }

    pub(super) fn extend_renewals(&mut self, context: &mut Context, factor: f64) {
        self.start_renewals(context, (self.selection_limit.max(1) as f64 * factor).ceil() as usize);
    }

    /// Renews the leases of `selection_limit` random phones, with a poll if too many of them have ended. Idempotent.
    pub(super) fn start_renewals(&mut self, context: &mut Context, selection_limit: usize) {
        let added_count @ 1.. = selection_limit.saturating_sub(self.selection_limit) else { return };
        self.selection_limit = selection_limit;
        let mut unselected = Vec::from_iter(self.leases.values_mut().filter(|lease| !lease.is_selected));
        if unselected.len() > added_count {
            context.shared.random.shuffle(&mut unselected);
            unselected.sort_by_key(|lease| lease.is_silent());
        }
        unselected.into_iter().take(added_count).for_each(|lease| lease.is_selected = true);
        let (now, round_trip) = (context.now, context.shared.config.parameters.control_rtt());
        let mut awaited_count = 0;
        for lease in self.leases.values_mut() {
            lease.is_awaited =
                lease.is_selected && lease.expires_at <= now + round_trip + RETRY_DELAY && !lease.is_silent();
            if lease.is_awaited {
                lease.next_request_at = now;
                awaited_count += 1;
            }
        }
        let selected_count = self.leases.values().filter(|lease| lease.is_selected && !lease.is_silent()).count();
        let dispensable_count = ((1.0 - REQUIRED_LEASE_SHARE) * selected_count as f64) as usize;
        self.poll = (awaited_count > dispensable_count).then(|| Poll {
            answers: WarmUp::new(now, round_trip, awaited_count),
            missing_count: awaited_count - dispensable_count,
        });
        self.send_requests(context);
    }

    fn count_responsive_phones(&self) -> usize {
        self.leases.values().filter(|lease| !lease.is_silent()).count()
    }

    /// Returns the senders whose answers have just become overdue.
    pub(super) fn take_overdue_phones(&mut self, now: Timestamp) -> impl Iterator<Item = PhoneId> {
        self.leases
            .iter_mut()
            .filter_map(move |(&phone, lease)| lease.answer_due_at.take_if(|time| *time <= now).map(|_| phone))
    }

    pub(super) fn stop_renewals(&mut self) {
        self.poll = None;
        if std::mem::take(&mut self.selection_limit) > 0 {
            self.leases.values_mut().for_each(|lease| lease.is_selected = false);
        }
    }

    pub(super) fn send_requests(&mut self, context: &mut Context) {
        // While all answers are late, retries would only lengthen the queue, and move the phones' orders to TCP.
        let (now, is_delayed) = (context.now, self.path.is_delayed(context.now));
        for phone in self.path.take_probe_targets(now) {
            let answered_lease = self.leases.get_mut(&phone).filter(|lease| lease.unanswered_count == 0);
            answered_lease.into_iter().for_each(|lease| lease.next_request_at = now);
        }
        self.pace = RenewalPace::new(self.count_responsive_phones(), context.shared.load_control.search_effort < 1.0);
        let is_due = |lease: &Lease| {
            lease.is_selected
                && lease.next_request_at <= now
                && !lease.is_silent()
                && !(is_delayed && lease.unanswered_count > 0)
        };
        for (&phone, lease) in self.leases.iter_mut().filter(|(_, lease)| is_due(lease)) {
            let is_retry = lease.unanswered_count > 0;
            lease.record_request(context, &mut self.path);
            context.send_message(phone, CoordinatorMessage::RequestLease { sent_at: now, is_retry });
        }
    }

    /// Returns when the current poll ends, if there is one.
    pub(super) fn get_poll_end(&self) -> Option<Timestamp> {
        self.poll.as_ref().map(|poll| if poll.missing_count == 0 { Timestamp(0) } else { poll.answers.get_end() })
    }

    /// Returns whether a poll has just ended.
    pub(super) fn finish_poll(&mut self, now: Timestamp) -> bool {
        self.get_poll_end().is_some_and(|end| now >= end) && self.poll.take().is_some()
    }
}
