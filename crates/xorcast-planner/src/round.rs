//! Plans one round: it repeatedly takes transmissions from the group or plain multicast of the highest total weight.

use std::collections::BinaryHeap;

use xorcast_admission::Demand;
use xorcast_proto::{Term, Transmission};

use crate::bits;
use crate::bus_clock::{BusClock, ROUND_DURATION};
use crate::cell::Cell;
use crate::groups::GroupPool;
use crate::guard::{Obligation, find_obligation};
use crate::matcher::{Match, Matcher};
use crate::phones::PhoneSlot;
use crate::request::RequestSlot;
use crate::weights::Weights;

/// Transmissions that are taken from one choice before the weights are compared again.
const BATCH_LIMIT: usize = 16;
/// A choice whose value has fallen below this share of its heap key is ranked again.
const STALE_KEY_RATIO: f32 = 0.97;
/// Groups worth less than this share of the best plain multicast are not ranked.
const MIN_RELATIVE_VALUE: f32 = 0.7;
/// Plain multicast is possible at any time, whereas an XOR needs its partners to be present, so it counts for less.
const PLAIN_DISCOUNT: f32 = 0.75;
/// Candidates per term when transmissions are taken from a group.
const CANDIDATE_LIMIT: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Choice {
    /// Plain multicast of pieces that this request lacks.
    Plain(u32),
    /// An index into the group pool.
    Xor(u32),
}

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
        let senders = vec![0; cell.phones.sharers().len()];
        Self { cell, pool, matcher, clock, weights, senders, plan: RoundPlan::default() }
    }

    pub fn plan_round(mut self, mut demands: Vec<Demand>) -> RoundPlan {
        while self.get_free_airtime_s() > 0.0 {
            for (demand, &slot) in demands.iter_mut().zip(&self.cell.queue) {
                let usable_count = self.weights.count_usable(slot) as f64 * demand.delivery_ratio;
                demand.bus_piece_count = demand.bus_piece_count.min(usable_count);
            }
            let bus_rate = self.clock.get_transmission_rate();
            let Some(obligation) = find_obligation(&demands, bus_rate, self.get_free_airtime_s()) else { break };
            if !self.fill(Some(&obligation)) {
                // No sharer can serve this prefix, which leaves it to the origin.
                demands[..obligation.exclusive_counts.len()].iter_mut().for_each(|demand| demand.bus_piece_count = 0.0);
            }
        }
        while self.get_free_airtime_s() > 0.0 && self.fill(None) {}
        self.pool.remove_exhausted();
        self.plan
    }

    fn get_free_airtime_s(&self) -> f64 {
        ROUND_DURATION.as_secs_f64() - self.plan.airtime_s
    }

    /// Adds transmissions until the round is full or `obligation` is met. Returns whether it added any.
    fn fill(&mut self, obligation: Option<&Obligation>) -> bool {
        let mut exclusive_counts = vec![if obligation.is_some() { 0 } else { usize::MAX }; self.weights.values().len()];
        let mut leader_count = self.cell.queue.len();
        let mut limit = usize::MAX;
        if let Some(obligation) = obligation {
            self.cell
                .queue
                .iter()
                .zip(&obligation.exclusive_counts)
                .for_each(|(&slot, &count)| exclusive_counts[slot] = count);
            (leader_count, limit) = (obligation.exclusive_counts.len(), obligation.transmission_count);
        }
        let mut heap = self.rank_choices(leader_count, &exclusive_counts);
        let batch = BATCH_LIMIT;
        let mut added_count = 0;
        while let Some((key, choice)) = heap.pop().filter(|_| added_count < limit && self.get_free_airtime_s() > 0.0) {
            let value = self.evaluate(choice);
            if value <= 0.0 {
                continue;
            }
            if value < f32::from_bits(key) * STALE_KEY_RATIO {
                heap.push((value.to_bits(), choice));
                continue;
            }
            let batch_limit = (limit - added_count).min(batch);
            let (count, is_exhausted) = match choice {
                Choice::Plain(slot) => self.take_plain(slot as usize, batch_limit),
                Choice::Xor(index) => self.take_xor(index as usize, batch_limit, &mut exclusive_counts),
            };
            added_count += count;
            if !is_exhausted {
                heap.push((self.evaluate(choice).max(0.0).to_bits(), choice));
            }
        }
        added_count > 0
    }

    /// The keys are positive floats, whose bit patterns sort like their values.
    fn rank_choices(&self, leader_count: usize, exclusive_counts: &[usize]) -> BinaryHeap<(u32, Choice)> {
        let plain_choices = self.cell.queue[..leader_count].iter().map(|&slot| Choice::Plain(slot as u32));
        let mut choices: Vec<_> =
            plain_choices.map(|choice| (self.evaluate(choice).max(0.0).to_bits(), choice)).collect();
        let best_plain_value = f32::from_bits(choices.iter().map(|&(key, _)| key).max().unwrap_or(0));
        let threshold = best_plain_value * MIN_RELATIVE_VALUE;
        for (index, group) in self.pool.groups().iter().enumerate() {
            let value = group.sum_weights(self.weights.values());
            if value > threshold && group.members().any(|slot| exclusive_counts[slot] > 0) {
                choices.push((value.to_bits(), Choice::Xor(index as u32)));
            }
        }
        choices.into()
    }

    fn evaluate(&self, choice: Choice) -> f32 {
        match choice {
            Choice::Xor(index) => self.pool.groups()[index as usize].sum_weights(self.weights.values()),
            Choice::Plain(slot) => {
                let own_value = self.weights.get_value(slot as usize);
                if own_value <= 0.0 || !self.cell.is_multicast() {
                    return own_value;
                }
                let requesters = &self.cell.clips[self.cell.requests[slot as usize].clip].requesters;
                let total: f32 = requesters.iter().map(|&other| self.weights.get_value(other).max(0.0)).sum();
                // The most urgent requester of a clip leads, because the leader's lacking pieces are sent.
                (total * 0.999 + own_value * 0.001) * PLAIN_DISCOUNT
            }
        }
    }

    /// Returns the number of transmissions added, and whether the choice has none left.
    fn take_plain(&mut self, leader: RequestSlot, limit: usize) -> (usize, bool) {
        let airtime_limit = (self.get_free_airtime_s() / self.clock.get_airtime_s(1)).ceil() as usize;
        let limit = limit.min(airtime_limit).min(self.weights.count_usable(leader));
        // A sender that is preferred again and again would send a whole round of a popular clip alone.
        let matches = self.matcher.match_plain(self.cell, leader, limit, &vec![0; self.senders.len()]);
        let addressee = (!self.cell.is_multicast()).then_some(leader);
        matches.iter().for_each(|found| self.add_transmission(found, addressee));
        self.update_weights(leader);
        (matches.len(), matches.is_empty())
    }

    fn take_xor(&mut self, index: usize, limit: usize, exclusive_counts: &mut [usize]) -> (usize, bool) {
        let group = self.pool.groups()[index];
        let exclusive_count = group.members().map(|slot| exclusive_counts[slot]).max().unwrap_or(0);
        let limit =
            group.members().map(|slot| self.weights.count_usable(slot)).fold(limit.min(exclusive_count), usize::min);
        if limit == 0 {
            return (0, true);
        }
        let mut count = 0;
        let mut is_exhausted = !self.matcher.load_group(self.cell, &group, CANDIDATE_LIMIT);
        while !is_exhausted && count < limit && self.get_free_airtime_s() > 0.0 {
            match self.matcher.take_match(self.cell, &self.senders) {
                Some(found) => {
                    self.add_transmission(&found, None);
                    count += 1;
                }
                None => is_exhausted = true,
            }
        }
        if is_exhausted {
            self.pool.mark_exhausted(index);
        }
        for slot in group.members().filter(|_| count > 0) {
            exclusive_counts[slot] = exclusive_counts[slot].saturating_sub(count);
            self.update_weights(slot);
        }
        (count, is_exhausted)
    }

    /// Updates the weights of all requesters of the clip of `slot`.
    fn update_weights(&mut self, slot: RequestSlot) {
        let requesters = &self.cell.clips[self.cell.requests[slot].clip].requesters;
        requesters.iter().for_each(|&other| self.weights.update_value(other));
    }

    /// Appends a transmission to its sender's order, and credits it to every requester that can decode it.
    fn add_transmission(&mut self, found: &Match, addressee: Option<RequestSlot>) {
        let Cell { clips, requests, phones, .. } = &mut *self.cell;
        let addressee = addressee.map(|slot| requests[slot].phone);
        for &(clip_slot, piece) in &found.terms {
            for &slot in &clips[clip_slot].requesters {
                let request = &mut requests[slot];
                if request.is_active()
                    && phones[request.phone].has_radio
                    && addressee.is_none_or(|phone| phone == request.phone)
                {
                    let is_useful = bits::contains(&request.unsent, piece.into())
                        && found.terms.iter().all(|&(other_clip, other_piece)| {
                            other_clip == clip_slot
                                || bits::contains(clips[other_clip].side_information(slot), other_piece.into())
                        });
                    request.record_transmission(self.clock.next_index(), is_useful.then_some(piece));
                    if is_useful {
                        self.weights.record_transmission(slot);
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
            order.expect("a phone in `senders` has an order").1.push(transmission);
        } else {
            bits::insert(&mut self.senders, found.sender);
            self.plan.airtime_s += self.clock.turnaround_s();
            self.plan.orders.push((found.sender, vec![transmission]));
        }
    }
}
