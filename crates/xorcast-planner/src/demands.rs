//! Measures what each segment of each request still needs, as input to the admission model.

use std::ops::Range;

use rustc_hash::FxHashMap;
use xorcast_admission::time_budget::get_origin_time_s;
use xorcast_admission::{Demand, compute_piece_yield};
use xorcast_proto::{MAX_SEGMENTS, Timestamp};

use crate::bits;
use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::flow::Flows;
use crate::relays::has_relay;
use crate::request::{MIN_MEASURED_RATIO, RequestSlot};
use crate::schedule::GRANT_TIME_S;
use crate::weights::{estimate_price, estimate_receiver_count};

/// The bus is not counted on for a receiver whose delivery ratio is below this share of the cell's.
const MIN_RELATIVE_DELIVERY_RATIO: f64 = 0.4;
/// Nor is it counted on below this delivery ratio, at which a relayed piece would cost the origin more than a copy each.
pub const MIN_DELIVERY_RATIO: f64 = 0.2;
/// The share of a shortfall that is fetched twice, because relays opt out, crash or misreport before they have sent it.
const RELAY_MARGIN: f64 = 0.12;
/// A supply is short unless it exceeds the expected need by this factor.
const SUPPLY_MARGIN: f64 = 1.02;

impl Cell {
    /// Returns the delivery ratio below which the bus is not counted on. Admission counts on the configured ratio, so
    /// the limit stays far enough below it that the error of a measurement cannot cross it.
    pub fn get_min_delivery_ratio(&self) -> f64 {
        MIN_DELIVERY_RATIO
            .min(MIN_RELATIVE_DELIVERY_RATIO * (1.0 - self.parameters.bus_loss))
            .max(MIN_MEASURED_RATIO * 2.0)
    }

    /// Like [`Self::list_demands`], for admission, which counts no work of the requests that have lost their booking.
    pub fn list_booked_demands(
        &self,
        clock: &BusClock,
        now: Timestamp,
        is_included: impl Fn(RequestSlot) -> bool,
    ) -> Vec<Demand> {
        self.list_demands(clock, now, |slot| is_included(slot) && self.requests[slot].is_booked(now))
    }

    /// Returns [`Self::list_booked_demands`] for `is_included`, given its result `demands` for all requests.
    pub fn exclude_requests(
        &self,
        clock: &BusClock,
        now: Timestamp,
        demands: &[Demand],
        is_included: impl Fn(RequestSlot) -> bool,
    ) -> Vec<Demand> {
        // A request affects only the demands of its clip and of its phone, and those that they affect.
        let mut is_affected = vec![false; self.requests.capacity()];
        let mut unvisited = Vec::from_iter(self.queue.iter().copied().filter(|&slot| !is_included(slot)));
        while let Some(slot) = unvisited.pop() {
            if !std::mem::replace(&mut is_affected[slot], true) {
                let request = &self.requests[slot];
                unvisited.extend(&self.clips[request.clip].requesters);
                unvisited.extend(self.queue.iter().filter(|&&other| self.requests[other].phone == request.phone));
            }
        }
        let queue = Vec::from_iter(self.queue.iter().copied().filter(|&slot| is_affected[slot]));
        let is_counted = |slot| is_included(slot) && self.requests[slot].is_booked(now);
        let mut result = demands.to_vec();
        let outdated = result.iter_mut().filter(|demand| is_affected[demand.request]);
        outdated.zip(self.measure_demands(clock, now, &queue, is_counted)).for_each(|(old, new)| *old = new);
        result
    }

    /// Returns the demands of the incomplete segments in deadline order, for a schedule that is planned at `now`.
    /// A request for which `is_included` is false keeps its position, but has no work and shares none.
    pub fn list_demands(
        &self,
        clock: &BusClock,
        now: Timestamp,
        is_included: impl Fn(RequestSlot) -> bool,
    ) -> Vec<Demand> {
        self.prefetch_supplies();
        self.measure_demands(clock, now, &self.queue, is_included)
    }

    /// Returns the demands of `queue`, a subsequence of the cell's that has all requests of its clips and of its phones.
    fn measure_demands(
        &self,
        clock: &BusClock,
        now: Timestamp,
        queue: &[RequestSlot],
        is_included: impl Fn(RequestSlot) -> bool,
    ) -> Vec<Demand> {
        let start = clock.get_start_time(now);
        let is_bus_usable = !bits::is_empty(self.phones.get_sharers()) && !clock.is_down();
        let min_delivery_ratio = (MIN_RELATIVE_DELIVERY_RATIO * self.delivery_ratio).max(self.get_min_delivery_ratio());
        let can_lose_all_relays = self.envelope.can_lose_all_sharers(self.phones.count_sharers());
        let (deadlines, mut kept_pieces) = (self.list_deadlines(queue), Vec::new());
        let mut demands = Vec::with_capacity(deadlines.iter().map(|(.., segments)| segments.len()).sum());
        let mut requester_counts = vec![0; self.clips.capacity()];
        queue.iter().for_each(|&slot| requester_counts[self.requests[slot].clip] += usize::from(is_included(slot)));
        // The pieces that each phone's link carries for its earlier requests.
        let mut link_loads = FxHashMap::<_, f64>::with_capacity_and_hasher(queue.len(), Default::default());
        // For each request, the part of the earlier segments' shortfall that the phone fetches itself.
        let mut fetched_counts = vec![0.0; self.requests.capacity()];
        // And the part of the earlier segments that its link could carry before the player needs them.
        let mut playback_counts = fetched_counts.clone();
        for (delivery_deadline, slot, segments) in deadlines {
            let (request, clip) = (&self.requests[slot], &self.clips[self.requests[slot].clip]);
            let airtime_price = estimate_price(self, clip, self.requests.len() as f64);
            let (link, time_left_s) = (self.get_link(request.phone), delivery_deadline.seconds_since(start));
            let is_reachable = is_bus_usable && self.is_on_bus(request) && request.delivery_ratio >= min_delivery_ratio;
            let link_count = match is_reachable {
                true => self.count_reliable_pieces(request, get_origin_time_s(time_left_s)),
                false => self.estimate_piece_rate(request.phone) * get_origin_time_s(time_left_s),
            };
            let remaining_count: f64 = segments.clone().map(|segment| request.estimate_remaining(segment)).sum();
            let link_load = link_loads.entry(request.phone).or_default();
            let link_share = ((link_count - *link_load) / remaining_count.max(1.0)).clamp(0.0, 1.0);
            *link_load += f64::from(is_included(slot)) * link_share * remaining_count;
            // A phone that never has a bus could not measure its link without an acceptance.
            let is_link_limit_known =
                link.piece_rate.is_some() || (!is_bus_usable && self.is_on_bus(request) && !request.is_active());
            let elapsed_s = self.parameters.deadline_s
                - request.get_next_deadline().seconds_since(now - request.delivery.silence_shift);
            let fetch_delay_s =
                f64::from(request.is_overdue(now) || request.is_fetch_stalled(now)) * elapsed_s.max(0.0);
            bits::assign(&mut kept_pieces, &clip.available);
            bits::subtract(&mut kept_pieces, request.withdrawn_pieces.as_deref().unwrap_or_default());
            let states = segments.map(|segment| (segment, &request.segments[segment]));
            for (segment, state) in states.filter(|(_, state)| state.reported_deficit > 0) {
                let piece_count = request.estimate_remaining(segment);
                // An overdue segment keeps its own airtime, so that a large one does not delay the small ones.
                let airtime_s = piece_count / clock.get_transmission_rate();
                let get_due_in_s = |time| (request.playback_start + time).seconds_since(start).max(airtime_s.min(1.0));
                let direct = Demand {
                    request: slot,
                    segment,
                    phone: request.phone,
                    flow: if self.is_multicast() { request.clip } else { slot } * MAX_SEGMENTS + segment,
                    time_left_s,
                    radio_reserve_s: (request.delivery.stall_reserve.as_secs_f64() - self.parameters.tolerated_stall_s)
                        .max(0.0),
                    fetch_delay_s,
                    due_in_s: state
                        .start_time
                        .map_or(time_left_s, get_due_in_s)
                        .min(time_left_s - request.delivery.recovery_time.as_secs_f64()),
                    piece_count,
                    in_flight_count: f64::from(state.reported_deficit) - piece_count,
                    bus_piece_count: 0.0,
                    link_deficit: (1.0 - link_share) * piece_count,
                    playback_link_deficit: 0.0,
                    is_link_measured: is_link_limit_known,
                    overlap_count: f64::INFINITY,
                    paired_count: 0.0,
                    delivery_ratio: request.delivery_ratio,
                    shortfall: piece_count,
                    shortfall_after_loss: piece_count,
                    unplaced_count: 0.0,
                    fetches_per_piece: 1.0,
                    replacement_count: 0.0,
                    is_reachable: false,
                    can_lose_all_relays,
                    is_shortfall_relayed: false,
                    is_paced: false,
                    is_supply_short: false,
                    is_deferred: false,
                    airtime_price,
                    receiver_count: estimate_receiver_count(self, clip, airtime_price),
                    foreign_request_count: f64::from(self.is_multicast())
                        * clip.request_share
                        * self.queue.len() as f64,
                };
                if !is_included(slot) {
                    demands.push(direct.without_work());
                    continue;
                }
                if !is_reachable {
                    demands.push(direct);
                    continue;
                }
                let supply = bits::count_common_within(&request.unsent, &kept_pieces, clip.segments.get_mask(segment));
                let is_supply_short = f64::from(supply) * direct.delivery_ratio < piece_count * SUPPLY_MARGIN;
                let direct = Demand { is_supply_short, ..direct };
                let fetch_time_s = (direct.due_in_s - link.round_trip.as_secs_f64()).max(GRANT_TIME_S / 2.0);
                let reliable_count = self.count_reliable_pieces(request, fetch_time_s);
                let playback_count = (reliable_count - playback_counts[slot]).clamp(0.0, piece_count);
                playback_counts[slot] += playback_count;
                let direct = Demand { playback_link_deficit: piece_count - playback_count, ..direct };
                let timely_count = (reliable_count - fetched_counts[slot]).max(0.0);
                let demand = self.apply_supply(direct, requester_counts[request.clip], supply.into(), timely_count);
                fetched_counts[slot] += demand.piece_count - demand.bus_piece_count;
                demands.push(demand);
            }
        }
        self.limit_sharing(&mut demands);
        demands
    }

    /// Prefetches the requesters, and the sets from which each incomplete segment's supply is counted. A round reads them too.
    fn prefetch_supplies(&self) {
        for (_, request) in &self.requests {
            let clip = &self.clips[request.clip];
            bits::prefetch(&self.phones[request.phone]);
            bits::prefetch(&request.unsent[..clip.available.len()]);
            bits::prefetch(&clip.available[..]);
            request.withdrawn_pieces.as_deref().into_iter().for_each(bits::prefetch);
            for (segment, _) in request.segments.iter().enumerate().filter(|(_, state)| state.reported_deficit > 0) {
                bits::prefetch(&clip.segments.get_mask(segment)[..clip.available.len()]);
            }
        }
    }

    /// Lists each request's delivery deadlines with the incomplete segments that have them, earliest first.
    fn list_deadlines(&self, queue: &[RequestSlot]) -> Vec<(Timestamp, RequestSlot, Range<usize>)> {
        let mut deadlines = Vec::with_capacity(queue.len());
        for &slot in queue {
            let (request, mut end) = (&self.requests[slot], 0);
            for segments in request.segments.chunk_by(|left, right| left.delay == right.delay) {
                end += segments.len();
                if segments.iter().any(|segment| segment.reported_deficit > 0) {
                    deadlines.push((request.delivery.deadline + segments[0].delay, slot, end - segments.len()..end));
                }
            }
        }
        deadlines.sort_by_key(|&(deadline, ..)| deadline);
        deadlines
    }

    /// Returns what remains of the `direct` demand on the origin when the sharers hold `supply` pieces that it lacks.
    /// The phone's link can carry `timely_count` pieces before its player needs them.
    fn apply_supply(&self, mut direct: Demand, requester_count: usize, supply: f64, timely_count: f64) -> Demand {
        let request = &self.requests[direct.request];
        let clip = &self.clips[request.clip];
        let can_replace_losses = clip.can_replace_losses(requester_count);
        let piece_yield = compute_piece_yield(request.delivery_ratio, self.parameters.geometry.stripe_count);
        let distinct_count = request.segments[direct.segment].count_distinct_remaining();
        let shortfall = (distinct_count - supply * piece_yield).max(0.0);
        let max_copy_count = clip.bus_piece_count as f64 / f64::from(clip.source_piece_count);
        let mut own_count = shortfall.min(timely_count).min(direct.piece_count - direct.link_deficit);
        if requester_count == 1 && own_count < shortfall && !has_relay(self, request.clip) {
            own_count = shortfall;
            direct.link_deficit = (direct.link_deficit - f64::from(!direct.is_link_measured) * shortfall).max(0.0);
        }
        let (bus_piece_count, fetches_per_piece) = match requester_count {
            // A sole requester fetches what its link can carry. Otherwise one phone fetches it and broadcasts it.
            1 if own_count >= shortfall => ((direct.piece_count - shortfall).max(0.0), 1.0),
            1 => (
                (direct.piece_count - own_count).max(0.0),
                (own_count + (shortfall - own_count) / piece_yield) / shortfall,
            ),
            _ if can_replace_losses => {
                (direct.piece_count, request.delivery_ratio.recip().min(max_copy_count).max(piece_yield.recip()))
            }
            _ => (direct.piece_count, piece_yield.recip()),
        };
        let shortfall_after_loss = (direct.piece_count - supply * piece_yield * clip.surviving_share).max(0.0);
        let supplied_count = f64::from(can_replace_losses) * (direct.piece_count - shortfall).max(0.0);
        let replacement_count =
            (supplied_count * fetches_per_piece - supply.max(supplied_count)).max(0.0) + RELAY_MARGIN * shortfall;
        let is_pairable = request.get_pairable_segments().contains(&direct.segment);
        let paired_count = f64::from(is_pairable) * request.paired_share * bus_piece_count;
        Demand {
            bus_piece_count,
            paired_count,
            replacement_count,
            shortfall,
            shortfall_after_loss,
            unplaced_count: (distinct_count * (1.0 - clip.cached_supply) - shortfall.max(shortfall_after_loss))
                .max(0.0),
            fetches_per_piece,
            is_reachable: true,
            is_shortfall_relayed: requester_count > 1,
            is_paced: requester_count > 1
                && clip.cached_supply < 1.0
                && shortfall_after_loss > 0.0
                && self.envelope.exceeds_final_fetch(clip.source_piece_count.into()),
            ..direct
        }
    }

    /// Sets each `overlap_count` from the pieces that the earlier demands of the flow lack too.
    fn limit_sharing(&self, demands: &mut [Demand]) {
        let mut flows = Flows::new(self);
        for demand in demands.iter_mut().filter(|demand| demand.bus_piece_count > 0.0 && self.is_multicast()) {
            let request = &self.requests[demand.request];
            let clip = &self.clips[request.clip];
            if clip.requesters.len() > 1 {
                flows.append_demand(clip, request, demand, 1.0 - self.delivery_ratio);
            }
        }
    }
}
