//! Plans one round: it repeatedly takes transmissions from the group or plain multicast of the highest total weight.
//!
//! Each sender costs the replica a packet, so a choice is worth less if it needs a further one. A new sender makes the
//! choices that it can serve compete at their full value again, which fills its order (journal/order-count.md).

mod choices;

use std::collections::BinaryHeap;
use std::ops::Range;

use xorcast_proto::{MAX_SEGMENTS, Term, Transmission};

use self::choices::{BlockedChoices, Choice, RankedChoice, Receivers, SenderSet};
use crate::bits;
use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::groups::GroupPool;
use crate::matcher::{Match, Matcher};
use crate::obligation::Obligation;
use crate::phones::PhoneSlot;
use crate::ranking::GroupRanking;
use crate::request::{Request, RequestSlot};
use crate::schedule::CellSchedule;
use crate::segments::Part;
use crate::weights::Weights;

/// Transmissions that are taken from one choice before the weights are compared again.
const BATCH_LIMIT: usize = 16;
/// A choice whose value has fallen below this share of its heap key is ranked again.
const STALE_KEY_RATIO: f32 = 0.97;
/// Groups enter the heap once they are worth this share of its best choice. It affects only the planner's time.
const RANKED_VALUE_RATIO: f32 = 0.85;
/// Factor on the value of plain multicast. It remains possible later, whereas an XOR's partners may have finished.
const PLAIN_DISCOUNT: f32 = 0.9;
/// A sender is preferred until its order has this many transmissions, so that no phone sends a whole round.
const PREFERRED_ORDER_LENGTH: usize = 24;
/// The airtime that a further sender counts as, besides its turnaround: for plain multicast, for an XOR for two
/// receivers, and for one for more. The more receivers, the fewer phones can send it, so the less is gained by waiting
/// for one of them. On a slow bus, which has few orders, these hardly matter.
const ORDER_COSTS_S: [f64; 3] = [650e-6, 280e-6, 56e-6];
/// The same in a cell that sends mostly XORs. There, an XOR that waits for a sender gives its airtime to a worse one.
/// In other cells, it gives it to plain multicast that is needed anyway, and is sent later.
const CODED_ORDER_COSTS_S: [f64; 3] = [280e-6, 35e-6, 35e-6];
/// The shares of XORs among the recent transmissions over which the costs change from the former to the latter.
const CODED_SHARES: Range<f64> = 0.48..0.65;
/// The weight of one round in [`GroupPool::coded_share`].
const CODED_SHARE_GAIN: f64 = 0.03;
/// A further sender is worth less by this share at the least effort, because an order costs more CPU than its search.
const REDUCED_EFFORT_DISCOUNT: f64 = 0.3;

/// A round's transmissions by sender, in the order of the senders' first use.
#[derive(Debug, Default)]
pub struct RoundPlan {
    pub orders: Vec<(PhoneSlot, Vec<Transmission>)>,
    pub airtime_s: f64,
}

pub struct RoundPlanner<'a> {
    cell: &'a mut Cell,
    pool: &'a mut GroupPool,
    matcher: &'a mut Matcher,
    clock: &'a BusClock,
    weights: Weights,
    /// Phones that have an order in this round.
    senders: Vec<u64>,
    /// Those among them whose order is shorter than [`PREFERRED_ORDER_LENGTH`].
    preferred_senders: Vec<u64>,
    /// For each of [`ORDER_COSTS_S`], the factor on the value of a choice that needs a further sender.
    /// Plain multicast also has the last one with any sender, so that it displaces no such XOR.
    sender_discounts: [f32; ORDER_COSTS_S.len()],
    blocked_choices: BlockedChoices,
    plan: RoundPlan,
}

impl<'a> RoundPlanner<'a> {
    pub fn new(
        cell: &'a mut Cell,
        pool: &'a mut GroupPool,
        matcher: &'a mut Matcher,
        clock: &'a BusClock,
        weights: Weights,
    ) -> Self {
        let senders = vec![0; cell.phones.get_sharers().len()];
        let effort_factor = 1.0 - REDUCED_EFFORT_DISCOUNT * (1.0 - cell.search_effort);
        let position =
            ((pool.coded_share - CODED_SHARES.start) / (CODED_SHARES.end - CODED_SHARES.start)).clamp(0.0, 1.0);
        let sender_discounts = std::array::from_fn(|index| {
            let cost_s = ORDER_COSTS_S[index] + position * (CODED_ORDER_COSTS_S[index] - ORDER_COSTS_S[index]);
            (effort_factor / (1.0 + (cost_s + clock.turnaround_s()) / clock.get_airtime_s(1))) as f32
        });
        Self {
            cell,
            pool,
            matcher,
            clock,
            weights,
            preferred_senders: senders.clone(),
            sender_discounts,
            blocked_choices: BlockedChoices::default(),
            senders,
            plan: RoundPlan::default(),
        }
    }

    pub fn plan_round(mut self, schedule: &mut CellSchedule) -> RoundPlan {
        self.pool.expire_sender_lists(self.cell);
        while self.get_free_airtime_s() > 0.0
            && let Some(obligation) = schedule.find_obligation(|part| self.weights.count_usable(part))
        {
            if !self.add_transmissions(Some(&obligation)) {
                schedule.remove_targets(&obligation);
            }
        }
        while self.add_transmissions(None) {}
        if self.weights.resume_deferred_parts() {
            while self.add_transmissions(None) {}
        }
        self.pool.remove_exhausted();
        let transmissions = self.plan.orders.iter().flat_map(|(_, transmissions)| transmissions);
        if let count @ 1.. = transmissions.clone().count() {
            let coded_count = transmissions.filter(|transmission| transmission.terms.len() > 1).count();
            self.pool.coded_share += CODED_SHARE_GAIN * (coded_count as f64 / count as f64 - self.pool.coded_share);
        }
        self.plan
    }

    fn get_free_airtime_s(&self) -> f64 {
        self.clock.round_duration.as_secs_f64() - self.plan.airtime_s
    }

    /// Adds transmissions until the round is full or `obligation` is met. Returns whether it added any.
    fn add_transmissions(&mut self, obligation: Option<&Obligation>) -> bool {
        if self.get_free_airtime_s() <= 0.0 {
            return false;
        }
        // For each part that may be the target of a transmission, how many XORs it may be the target of.
        let mut xor_limits = vec![obligation.is_none().then_some(usize::MAX); self.weights.part_count()];
        for (demand, exclusive_count) in obligation.iter().flat_map(|obligation| &obligation.targets) {
            xor_limits[Part::from(demand).to_index()] = Some(*exclusive_count);
        }
        let limit = obligation.map_or(usize::MAX, |obligation| obligation.transmission_count);
        let (mut heap, mut ranking) = self.rank_parts(&xor_limits);
        self.blocked_choices.clear();
        // The groups below `ranked_value` are not in the heap yet.
        let (mut added_count, mut ranked_value) = (0, f32::INFINITY);
        while added_count < limit && self.get_free_airtime_s() > 0.0 {
            let best_value = heap.peek().map_or(0.0, |ranked| ranked.get_value());
            if best_value < ranked_value {
                let values = best_value * RANKED_VALUE_RATIO..ranked_value;
                ranked_value = values.start;
                let mut choices = Vec::new();
                ranking.visit_band(values, |index, value| {
                    let choice = Choice { receivers: Receivers::Xor(index), senders: SenderSet::Current };
                    choices.push(RankedChoice::new(value, choice));
                });
                heap.extend(choices);
            }
            let Some(ranked) = heap.pop() else { break };
            let (choice, min_value) = (ranked.get_choice(), ranked.get_value() * STALE_KEY_RATIO);
            let value = self.evaluate_choice(choice);
            let batch_limit = (limit - added_count).min(BATCH_LIMIT);
            let order_count = self.plan.orders.len();
            let (count, next_choice) = match choice.receivers {
                _ if value <= 0.0 => continue,
                _ if value < min_value => (0, Some(RankedChoice::new(value, choice))),
                Receivers::Plain(part) if obligation.is_none() && self.weights.is_waiting_for_partners(part) => {
                    continue;
                }
                Receivers::Plain(part) => self.take_plain(part, choice, batch_limit),
                Receivers::Xor(index) => {
                    let group = self.pool.groups()[index];
                    let result = self.take_xor((index, choice), min_value, batch_limit, &mut xor_limits);
                    if group != self.pool.groups()[index] {
                        ranking.update_group(self.pool, index);
                    }
                    result
                }
            };
            added_count += count;
            if count > 0 && obligation.is_some_and(|obligation| !self.can_serve(obligation)) {
                break;
            }
            heap.extend(next_choice);
            for &(sender, _) in &self.plan.orders[order_count..] {
                heap.extend(self.blocked_choices.iterate_choices(sender).filter_map(|choice| self.rank_choice(choice)));
            }
        }
        added_count > 0
    }

    fn can_serve(&self, obligation: &Obligation) -> bool {
        obligation.targets.iter().any(|(demand, _)| self.weights.count_usable(demand.into()) > 0)
    }

    /// Returns the plain choices, and the values of the groups.
    fn rank_parts(&self, xor_limits: &[Option<usize>]) -> (BinaryHeap<RankedChoice>, GroupRanking) {
        let mut choices = Vec::new();
        // For each request, the segments that may be the target of an XOR.
        let mut target_segments = vec![0_u8; xor_limits.len() / MAX_SEGMENTS];
        for &request in &self.cell.queue {
            for part in (0..self.cell.requests[request].segments.len()).map(|segment| Part { request, segment }) {
                if let Some(exclusive_count) =
                    xor_limits[part.to_index()].filter(|_| self.weights.get_value(part) > 0.0)
                {
                    let choice = Choice { receivers: Receivers::Plain(part), senders: SenderSet::Current };
                    choices.extend(self.rank_choice(choice));
                    target_segments[request] |= u8::from(exclusive_count > 0) << part.segment;
                }
            }
        }
        (choices.into(), GroupRanking::new(self.pool, self.weights.member_values(), &target_segments))
    }

    fn rank_choice(&self, choice: Choice) -> Option<RankedChoice> {
        let value = self.evaluate_choice(choice);
        (value > 0.0).then(|| RankedChoice::new(value, choice))
    }

    /// Returns the factor on the value of `choice` for its sender.
    fn get_discount(&self, choice: Choice) -> f32 {
        let receiver_count = match choice.receivers {
            _ if choice.senders != SenderSet::Any => return 1.0,
            // Only their relay can send the pieces that no cache has, so they would wait until their deadline is tight.
            Receivers::Plain(part) if self.cell.clips[self.cell.requests[part.request].clip].cached_supply < 1.0 => {
                ORDER_COSTS_S.len()
            }
            Receivers::Plain(_) => 1,
            Receivers::Xor(index) => self.pool.groups()[index].members().take(ORDER_COSTS_S.len()).count(),
        };
        self.sender_discounts[receiver_count - 1]
    }

    /// The value of an XOR is an upper bound, because it counts each member's best segment.
    fn evaluate_choice(&self, choice: Choice) -> f32 {
        match choice.receivers {
            Receivers::Xor(index) => {
                self.pool.groups()[index].sum_weights(self.weights.member_values()) * self.get_discount(choice)
            }
            Receivers::Plain(part) => {
                let own_value = self.weights.get_value(part);
                if own_value <= 0.0 || !self.cell.is_multicast() {
                    return own_value;
                }
                let requesters = &self.cell.clips[self.cell.requests[part.request].clip].requesters;
                let total: f32 =
                    requesters.iter().map(|&request| self.weights.get_value(Part { request, ..part }).max(0.0)).sum();
                let [.., xor_discount] = self.sender_discounts;
                // The most urgent requester of a clip is the target, because the target's lacking pieces are sent.
                (total * 0.999 + own_value * 0.001) * PLAIN_DISCOUNT * xor_discount * self.get_discount(choice)
            }
        }
    }

    /// Returns the entry that follows `choice` when the round's senders have no more for it.
    /// If it is a choice with [`SenderSet::Current`], the matcher must have its possible senders.
    fn block_choice(&mut self, choice: Choice) -> Option<RankedChoice> {
        match choice.senders {
            SenderSet::Added => return None,
            SenderSet::Current => self.blocked_choices.insert(choice.receivers, self.matcher.get_senders()),
            SenderSet::Any => {}
        }
        self.rank_choice(choice.with_senders(SenderSet::Any))
    }

    /// Adds up to `limit` transmissions for `target`. Returns their number, and the choice that may have more.
    fn take_plain(&mut self, target: Part, choice: Choice, limit: usize) -> (usize, Option<RankedChoice>) {
        let airtime_limit = (self.get_free_airtime_s() / self.clock.get_airtime_s(1)).ceil() as usize;
        let limit = limit.min(airtime_limit).min(self.weights.count_usable(target));
        let (clip, may_add_sender) = (self.cell.requests[target.request].clip, choice.senders == SenderSet::Any);
        let matches = self.matcher.match_plain(self.cell, target, limit, &self.preferred_senders, may_add_sender);
        let addressee = (!self.cell.is_multicast()).then_some(target.request);
        matches.iter().for_each(|found| self.add_transmission(found, addressee));
        if !matches.is_empty() {
            self.update_weights(clip);
        }
        let next_choice = match choice.senders {
            SenderSet::Any | SenderSet::Added if matches.is_empty() => None,
            _ if matches.len() == limit => self.rank_choice(choice),
            SenderSet::Current => {
                self.matcher.load_plain_senders(self.cell, clip);
                self.block_choice(choice)
            }
            SenderSet::Any | SenderSet::Added => self.block_choice(choice),
        };
        (matches.len(), next_choice)
    }

    /// Like [`Self::take_plain`], for the group at `index`. It adds none if its segments are worth less than `min_value`.
    fn take_xor(
        &mut self,
        (index, choice): (usize, Choice),
        min_value: f32,
        limit: usize,
        xor_limits: &mut [Option<usize>],
    ) -> (usize, Option<RankedChoice>) {
        let may_add_sender = choice.senders == SenderSet::Any;
        let listed_senders = self.pool.get_senders(index);
        let is_preferred = |&phone: &u16| bits::contains(&self.preferred_senders, phone.into());
        if !may_add_sender && !listed_senders.is_empty() && !listed_senders.iter().any(is_preferred) {
            self.load_senders(index, choice.senders);
            return (0, self.block_choice(choice));
        }
        let mut group = self.pool.groups()[index];
        let is_eligible = |part: Part| xor_limits[part.to_index()] > Some(0);
        let Some(selection) = self.weights.select_segments(self.cell, &group, is_eligible) else { return (0, None) };
        let value = selection.value * self.get_discount(choice);
        if value < min_value {
            return (0, Some(RankedChoice::new(value, choice)));
        }
        let is_loaded = self.matcher.load_group(self.cell, &mut group);
        let is_changed = group != self.pool.groups()[index];
        self.pool.update_group(index, group);
        if is_changed || !is_loaded {
            return (0, self.rank_choice(choice).filter(|_| is_changed));
        }
        self.matcher.select_segments(self.cell, &selection.terms);
        self.load_senders(index, choice.senders);
        let mut count = 0;
        // Only the first transmission may add a sender. A further one competes with the other choices again.
        let has_more = loop {
            let found = self.matcher.take_match(self.cell, &self.preferred_senders, may_add_sender && count == 0);
            let Some(found) = found else { break false };
            self.add_transmission(&found, None);
            count += 1;
            let xor_limit = xor_limits[found.get_part(self.cell, selection.target).to_index()].get_or_insert(1);
            *xor_limit -= 1;
            let is_needed = group.requests().all(|slot| self.weights.count_usable(found.get_part(self.cell, slot)) > 0);
            if count == limit || *xor_limit == 0 || self.get_free_airtime_s() <= 0.0 || !is_needed {
                break true;
            }
        };
        if count > 0 {
            selection.terms.iter().for_each(|&(clip, _)| self.update_weights(clip));
        }
        let next_choice = match (may_add_sender, has_more) {
            (true, false) if count == 0 => {
                self.pool.exclude_segments(self.cell, index, &selection.terms);
                self.rank_choice(choice.with_senders(SenderSet::Current))
            }
            (true, true) => self.rank_choice(choice.with_senders(SenderSet::Current)),
            (false, true) => self.rank_choice(choice),
            (_, false) => self.block_choice(choice),
        };
        (count, next_choice)
    }

    /// Loads the possible senders of the group at `index`. Unless they are listed, the matcher must have that group.
    fn load_senders(&mut self, index: usize, senders: SenderSet) {
        // `blocked_choices` needs all of them.
        let phones = if senders == SenderSet::Added { &self.preferred_senders } else { self.cell.phones.get_sharers() };
        match self.pool.get_senders(index) {
            listed_senders if listed_senders.is_empty() => _ = self.matcher.load_senders(self.cell, phones),
            listed_senders => self.matcher.load_listed_senders(listed_senders, phones),
        }
    }

    fn update_weights(&mut self, clip: ClipSlot) {
        self.cell.clips[clip].requesters.iter().for_each(|&slot| self.weights.update_values(slot));
    }

    /// Appends a transmission to its sender's order, and credits it to every requester that can decode it.
    fn add_transmission(&mut self, found: &Match, addressee: Option<RequestSlot>) {
        let Cell { clips, requests, phones, .. } = &mut *self.cell;
        let addressee = addressee.map(|slot| requests[slot].phone);
        for &(clip_slot, piece) in &found.terms {
            let segment = clips[clip_slot].segments.get_segment(piece);
            let is_receiver = |request: &Request| {
                request.is_active()
                    && phones[request.phone].has_radio
                    && addressee.is_none_or(|phone| phone == request.phone)
            };
            let can_use_term = |slot: RequestSlot, request: &Request| {
                bits::contains(&request.unsent, piece.into())
                    && found.terms.iter().all(|&(other_clip, other_piece)| {
                        other_clip == clip_slot
                            || bits::contains(clips[other_clip].side_information(slot), other_piece.into())
                    })
            };
            let is_payer = |&&slot: &&RequestSlot| {
                let request = &requests[slot];
                request.allowances.airtime > 0
                    && request.segments[segment].reported_deficit > 0
                    && is_receiver(request)
                    && can_use_term(slot, request)
            };
            let payer_count = clips[clip_slot].requesters.iter().filter(is_payer).count();
            for &slot in &clips[clip_slot].requesters {
                let request = &mut requests[slot];
                if is_receiver(request) {
                    let is_useful = can_use_term(slot, request);
                    request.record_transmission(
                        self.clock.next_index(),
                        &clips[clip_slot],
                        found.sender,
                        is_useful.then_some((piece, segment)),
                    );
                    if is_useful {
                        request.allowances.record_shared_airtime(payer_count);
                        self.weights.record_transmission(Part { request: slot, segment });
                    }
                }
            }
        }
        let transmission = Transmission {
            terms: found.terms.iter().map(|&(clip, piece)| Term { content: clips[clip].content, piece }).collect(),
            addressee: addressee.map(|phone| phones[phone].id),
        };
        phones.record_transmission(found.sender);
        self.plan.airtime_s += self.clock.get_airtime_s(found.terms.len());
        if bits::contains(&self.senders, found.sender) {
            let order = self.plan.orders.iter_mut().rfind(|(sender, _)| *sender == found.sender);
            let (_, transmissions) = order.expect("a phone in `senders` has an order");
            transmissions.push(transmission);
            if transmissions.len() >= PREFERRED_ORDER_LENGTH {
                bits::remove(&mut self.preferred_senders, found.sender);
            }
        } else {
            bits::insert(&mut self.preferred_senders, found.sender);
            bits::insert(&mut self.senders, found.sender);
            self.plan.airtime_s += self.clock.turnaround_s();
            self.plan.orders.push((found.sender, vec![transmission]));
        }
    }
}
