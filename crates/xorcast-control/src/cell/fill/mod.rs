//! Placement over the radio: broadcasts the pieces that the cell's phones lack, while no request needs the bus.
//!
//! Each clip version is a [`Broadcast`]. A piece comes from a sharer that has recorded it, or else from the origin
//! through one relay, so the origin's cost does not depend on the number of phones that store it. All state is soft.

mod broadcast;
mod demands;
mod pacer;
mod relays;
mod sharers;
mod volunteers;

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_planner::{PlacementView, Planner};
use xorcast_proto::{
    ContentId, CoordinatorMessage, Epoch, FillCommand, FillReport, Order, PhoneId, PhoneMessage, Term, Timestamp,
    Transmission, VenueParameters,
};

use self::broadcast::Broadcast;
use self::demands::Demands;
use self::pacer::{Pacer, ROUND_INTERVAL};
use self::relays::{Outcome, Relays, count_grantable_pieces};
use self::sharers::Sharers;
use self::volunteers::Volunteers;
use super::context::Context;
use super::leases::Leases;
use crate::Phase;

/// Clip versions that are broadcast at once, so that one uses the bus while others wait for phones or the origin.
const MAX_BROADCASTS: usize = 4;
/// The same limit for a version that was published during the match, which therefore does not wait for older ones.
const MAX_LIVE_BROADCASTS: usize = 6;
/// Demands that allow no broadcast are examined again after this long.
const SELECTION_INTERVAL: Duration = Duration::from_millis(250);
/// The delay between two broadcasts of one version doubles from the first value to the second. It bounds the
/// transmissions that a phone can cause by never completing.
const BACKOFF_RANGE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(64));
/// A version that no sharer holds yet needs only relays, so the cell first renews only this many leases.
pub(super) const INITIAL_LEASE_COUNT: usize = 48;
/// It renews more while fewer sharers than this have one, or too few to fetch the pieces in one pass.
const MIN_SHARER_COUNT: usize = INITIAL_LEASE_COUNT / 2;
/// It then renews this many times the number that would just suffice.
const LEASE_SURPLUS_FACTOR: f64 = 1.2;

#[derive(Clone, Copy)]
struct Backoff {
    delay: Duration,
    ends_at: Timestamp,
    outcome: Outcome,
}

pub(super) struct FillScheduler {
    demands: Demands,
    volunteers: Volunteers,
    /// By descending priority.
    broadcasts: Vec<Broadcast>,
    backoffs: FxHashMap<ContentId, Backoff>,
    relays: Relays,
    pacer: Pacer,
    next_round_at: Timestamp,
    next_selection_at: Timestamp,
}

impl FillScheduler {
    pub(super) fn new(now: Timestamp, parameters: &VenueParameters) -> Self {
        Self {
            demands: Demands::default(),
            volunteers: Volunteers::default(),
            broadcasts: Vec::new(),
            backoffs: FxHashMap::default(),
            relays: Relays::default(),
            pacer: Pacer::new(parameters),
            next_round_at: now,
            next_selection_at: now,
        }
    }

    pub(super) fn set_parameters(&mut self, parameters: &VenueParameters) {
        self.pacer.set_parameters(parameters);
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.demands.0.remove(&phone);
        self.relays.remove_phone(phone);
    }

    /// Returns whether `message` belongs to this scheduler.
    pub(super) fn handle_message(
        &mut self,
        now: Timestamp,
        planner: &mut Planner,
        phone: PhoneId,
        message: &PhoneMessage,
    ) -> bool {
        match *message {
            PhoneMessage::Fill(FillReport::Demand { ref contents, ref wrong_senders }) => {
                planner.report_senders(phone, wrong_senders);
                self.demands.set_contents(phone, contents.clone());
            }
            PhoneMessage::Fill(FillReport::Missing { content, ref pieces }) => {
                if pieces.is_empty() {
                    self.demands.remove_content(phone, content);
                }
                match self.find_broadcast(content).filter(|broadcast| broadcast.has_polled()) {
                    Some(broadcast) => broadcast.record_answer(phone, pieces),
                    None if pieces.is_empty() => {}
                    None => self.volunteers.insert_answer(now, phone, content, pieces),
                }
            }
            PhoneMessage::FetchResult { grant, fetched_count } if Relays::is_fill_grant(grant) => {
                if let Some((content, pieces)) = self.relays.record_fetch(phone, grant, fetched_count)
                    && let Some(broadcast) = self.find_broadcast(content)
                {
                    broadcast.enqueue_pieces(phone, pieces);
                }
            }
            PhoneMessage::Fill(FillReport::Fetched { content, ref pieces }) => {
                self.relays.inherit_relay(now, phone, content, pieces);
            }
            PhoneMessage::OrderResult { round, outcome } => {
                return self.pacer.record_result(now, phone, round, outcome);
            }
            _ => return false,
        }
        true
    }

    fn find_broadcast(&mut self, content: ContentId) -> Option<&mut Broadcast> {
        self.broadcasts.iter_mut().find(|broadcast| broadcast.content == content)
    }

    pub(super) fn next_timeout(&self) -> Option<Timestamp> {
        match self.broadcasts.is_empty() {
            true => (!self.demands.0.is_empty()).then_some(self.next_round_at.max(self.next_selection_at)),
            false => Some(self.next_round_at),
        }
    }

    /// The caller has checked that no request needs the bus.
    pub(super) fn run_round(&mut self, context: &mut Context, planner: &Planner, leases: &mut Leases, epoch: Epoch) {
        let (now, state) = (context.now, context.state);
        self.next_round_at = now + ROUND_INTERVAL;
        self.volunteers.remove_expired(now);
        let sharers = Sharers { now, planner, leases };
        if leases.can_extend_renewals() {
            let piece_ratio = self.volunteers.count_pieces() as f64 / count_grantable_pieces(&sharers).max(1) as f64;
            let shortage_ratio = piece_ratio.max(MIN_SHARER_COUNT as f64 / sharers.iter().count().max(1) as f64);
            if shortage_ratio > 1.0 {
                return leases.extend_renewals(context, shortage_ratio * LEASE_SURPLUS_FACTOR);
            }
        }
        let is_radio_usable = state.get_phase() == Phase::Live
            && state.is_peering_enabled()
            && context.shared.config.parameters.has_radio_in(context.shared.cell)
            && sharers.iter().next().is_some();
        if !is_radio_usable {
            self.broadcasts.clear();
            for (phone, _) in self.demands.0.drain() {
                context.send_message(phone, CoordinatorMessage::Fill(FillCommand::UseOrigin));
            }
            return;
        }
        self.relays.remove_unavailable(&sharers);
        if self.start_broadcast(context).is_some_and(|content| !self.volunteers.contains(content))
            && leases.can_extend_renewals()
        {
            return leases.start_renewals(context, usize::MAX);
        }
        self.advance_broadcasts(context, &sharers);
        self.issue_orders(context, planner, leases, epoch);
    }

    /// Starts to broadcast the version that would serve the most requests from a cache, and returns it.
    fn start_broadcast(&mut self, context: &Context) -> Option<ContentId> {
        let (now, state) = (context.now, context.state);
        if now < self.next_selection_at || self.broadcasts.len() == MAX_LIVE_BROADCASTS {
            return None;
        }
        let oldest_content = match self.broadcasts.len() {
            ..MAX_BROADCASTS => ContentId(0),
            _ => state.get_first_live_content(),
        };
        let mut phone_counts: FxHashMap<ContentId, u32> = FxHashMap::default();
        for contents in self.demands.0.values() {
            let eligible = &contents[contents.partition_point(|&content| content < oldest_content)..];
            eligible.iter().for_each(|&content| *phone_counts.entry(content).or_default() += 1);
        }
        self.backoffs.retain(|_, backoff| now < backoff.ends_at + BACKOFF_RANGE.1);
        let is_startable = |&(content, _): &(ContentId, u32)| {
            self.broadcasts.iter().all(|broadcast| broadcast.content != content)
                && self.backoffs.get(&content).is_none_or(|backoff| now >= backoff.ends_at)
                && state.get_layout(content).is_some()
        };
        let get_priority = |(content, phone_count): (ContentId, u32)| {
            let hit_share = state.get_forecast_share(content) * f64::from(phone_count);
            (f64::from(content >= state.get_first_live_content()) * f64::from(u32::MAX) + hit_share, content)
        };
        let candidates = phone_counts.into_iter().filter(is_startable).map(get_priority);
        match candidates.max_by(|left, right| left.0.total_cmp(&right.0)) {
            Some((priority, content)) => {
                let index = self.broadcasts.partition_point(|broadcast| broadcast.priority >= priority);
                let previous_outcome = self.backoffs.get(&content).map(|backoff| backoff.outcome);
                self.broadcasts.insert(index, Broadcast::new(content, priority, previous_outcome));
                Some(content)
            }
            None => {
                self.next_selection_at = now + SELECTION_INTERVAL;
                None
            }
        }
    }

    fn advance_broadcasts(&mut self, context: &mut Context, sharers: &Sharers) {
        let Self { broadcasts, demands, volunteers, relays, pacer, backoffs, next_selection_at, .. } = self;
        broadcasts.retain_mut(|broadcast| {
            let Some(outcome) = broadcast.advance_stage(context, sharers, (demands, volunteers), relays, pacer) else {
                return true;
            };
            let content = broadcast.content;
            relays.release_content(content, outcome);
            let delay = backoffs.get(&content).map_or(BACKOFF_RANGE.0, |last| (last.delay * 2).min(BACKOFF_RANGE.1));
            backoffs.insert(content, Backoff { delay, ends_at: context.now + delay, outcome });
            *next_selection_at = context.now;
            false
        });
    }

    fn issue_orders(&mut self, context: &mut Context, planner: &Planner, leases: &mut Leases, epoch: Epoch) {
        let Some(round) = self.pacer.start_round(context.now) else { return };
        let sharers = Sharers { now: context.now, planner, leases };
        let mut orders = Vec::new();
        for broadcast in &mut self.broadcasts {
            let content = broadcast.content;
            while let max_count @ 1.. = self.pacer.count_permitted_pieces()
                && let Some((sender, pieces)) = broadcast.take_pieces(round, max_count)
            {
                // The next pass assigns the pieces of a phone that has stopped sharing to another one.
                if sharers.contains(sender) {
                    let round_trip = planner.get_link(sender).map_or(Duration::ZERO, |link| link.round_trip);
                    self.pacer.charge_order(pieces.len(), round_trip);
                    let build_transmission = |piece| Transmission {
                        terms: [Term { content, piece }].into_iter().collect(),
                        addressee: None,
                    };
                    orders.push((sender, pieces.into_iter().map(build_transmission).collect()));
                }
            }
        }
        let Some(&(last_sender, _)) = orders.last() else { return };
        let (cell, round, order_count) = (context.shared.cell, self.pacer.finish_round(last_sender), orders.len());
        for (index, (sender, transmissions)) in orders.into_iter().enumerate() {
            let (is_result_requested, lease_requested_at) =
                (index + 1 == order_count, leases.request_with_order(context, sender));
            let order = Order {
                cell,
                epoch,
                round,
                is_result_requested,
                is_placement: true,
                sent_at: context.now,
                lease_requested_at,
                transmissions,
            };
            context.send_message(sender, CoordinatorMessage::Order(order));
        }
    }
}
