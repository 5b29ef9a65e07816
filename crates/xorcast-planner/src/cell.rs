//! The planner's knowledge of its cell: phones, requested clips and requests.

use rustc_hash::FxHashMap;
use slab::Slab;
use xorcast_admission::time_budget::get_delivery_deadline;
use xorcast_admission::{Demand, Envelope};
use xorcast_proto::{RequestId, Scheme, Timestamp, VenueParameters};

use crate::bits;
use crate::clip::{Clip, ClipSlot, count_held_pieces};
use crate::flow::Flow;
use crate::phones::{PhoneSlot, PhoneTable};
use crate::request::{ReceptionSamples, Request, RequestSlot};
use crate::{PlacementView, RequestSpec, Tuning};

/// The bus is not counted on for a receiver whose delivery ratio is below this share of the cell's.
const MIN_RELATIVE_DELIVERY_RATIO: f64 = 0.4;
/// Time constant of the long-term delivery ratio, in seconds times pooled samples.
const LONG_TERM_SAMPLE_SECONDS: f64 = 4000.0;
/// The delivery ratio can exceed its configured and long-term values by this much.
const RATIO_TOLERANCE: f64 = 0.03;

#[derive(Debug)]
pub struct Cell {
    pub parameters: VenueParameters,
    pub tuning: Tuning,
    pub envelope: Envelope,
    pub phones: PhoneTable,
    pub clips: Slab<Clip>,
    pub requests: Slab<Request>,
    /// All requests, in order of delivery deadline.
    pub queue: Vec<RequestSlot>,
    /// Measured share of ordered frames that reach a typical receiver.
    pub delivery_ratio: f64,
    /// Follows `delivery_ratio` slowly, and limits it, because a few lossless samples must not admit a crowd.
    long_term_ratio: f64,
    refreshed_at: Timestamp,
    is_peering: bool,
}

impl Cell {
    pub fn new(parameters: &VenueParameters, tuning: Tuning) -> Self {
        let mut cell = Self {
            parameters: parameters.clone(),
            tuning,
            envelope: Envelope::new(parameters, false),
            phones: PhoneTable::default(),
            clips: Slab::new(),
            requests: Slab::new(),
            queue: Vec::new(),
            delivery_ratio: ReceptionSamples::default().estimate_ratio(1.0 - parameters.bus_loss),
            long_term_ratio: 1.0 - parameters.bus_loss,
            refreshed_at: Timestamp::default(),
            is_peering: false,
        };
        cell.set_peering(true);
        cell
    }

    pub fn set_peering(&mut self, is_enabled: bool) {
        self.is_peering = is_enabled && self.parameters.scheme != Scheme::Origin && self.parameters.bus_mbit_s > 0.0;
        self.envelope = Envelope::new(&self.parameters, self.is_peering);
    }

    pub fn is_peering(&self) -> bool {
        self.is_peering
    }

    pub fn is_multicast(&self) -> bool {
        self.parameters.scheme != Scheme::Unicast
    }

    pub fn is_coding(&self) -> bool {
        matches!(self.parameters.scheme, Scheme::Grouped | Scheme::Random | Scheme::Coded)
    }

    pub fn find_request(&self, id: RequestId) -> Option<RequestSlot> {
        self.requests.iter().find(|(_, request)| request.id == id).map(|(slot, _)| slot)
    }

    pub fn insert_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        phone: PhoneSlot,
        spec: &RequestSpec,
    ) -> RequestSlot {
        let mut pieces = Vec::new();
        let clip = match self.clips.iter().find(|(_, clip)| clip.content == spec.content) {
            Some((slot, _)) => slot,
            None => {
                let overlap = self.estimate_overlap(view.get_forecast_share(spec.content));
                let mut clip = Clip::new(view, &self.phones, spec, overlap, self.delivery_ratio);
                for (slot, request) in &self.requests {
                    clip.load_side_information(slot, request.phone, &mut pieces);
                }
                self.clips.insert(clip)
            }
        };
        if spec.intact_pieces.is_some()
            || count_held_pieces(view, &self.phones[phone], spec.content) < spec.source_piece_count
        {
            self.clips[clip].load_holders();
        }
        self.clips[clip].list_held_pieces(phone, &mut pieces);
        pieces.retain(|&piece| spec.intact_pieces.as_ref().is_none_or(|intact| intact.contains(piece)));
        let clip_bytes = u64::from(spec.source_piece_count) * self.parameters.geometry.piece_bytes();
        let delivery_deadline = get_delivery_deadline(spec.deadline, clip_bytes, self.parameters.control_rtt());
        let mut request = Request::new(now, spec, (phone, clip), delivery_deadline, &pieces, self.delivery_ratio);
        if !self.is_peering {
            request.airtime_allowance = 0;
        }
        let slot = self.requests.insert(request);
        self.clips[clip].requesters.push(slot);
        self.clips.iter_mut().for_each(|(_, clip)| clip.load_side_information(slot, phone, &mut pieces));
        self.enqueue_request(slot);
        slot
    }

    fn enqueue_request(&mut self, slot: RequestSlot) {
        let deadline = self.requests[slot].delivery_deadline;
        let position = self.queue.partition_point(|&other| self.requests[other].delivery_deadline <= deadline);
        self.queue.insert(position, slot);
    }

    pub fn postpone_request(&mut self, slot: RequestSlot, deadline: Timestamp) {
        let request = &mut self.requests[slot];
        request.delivery_deadline += deadline - request.deadline;
        request.deadline = deadline;
        self.queue.retain(|&other| other != slot);
        self.enqueue_request(slot);
    }

    fn estimate_overlap(&self, forecast_share: f64) -> f64 {
        let VenueParameters { forecast_request_share, forecast_burst_s, deadline_s, .. } = self.parameters;
        let request_rate = self.phones.phone_count() as f64 * forecast_request_share / forecast_burst_s;
        if self.is_multicast() { forecast_share * request_rate * deadline_s / 2.0 } else { 0.0 }
    }

    /// Removes a request, and its clip if it was the last requester. Returns the removed clip's slot.
    pub fn remove_request(&mut self, slot: RequestSlot) -> Option<ClipSlot> {
        let request = self.requests.remove(slot);
        self.queue.retain(|&other| other != slot);
        let clip = &mut self.clips[request.clip];
        clip.requesters.retain(|&other| other != slot);
        if clip.requesters.is_empty() {
            self.clips.remove(request.clip);
            return Some(request.clip);
        }
        // A phone that has completed keeps its pieces as a seed; one that has cancelled discards them.
        if request.estimate_remaining() > 0.0 {
            clip.remove_fetched_pieces(request.phone);
        }
        None
    }

    /// Rereads what `phone` holds of every requested clip.
    pub fn reload_phone(&mut self, view: &dyn PlacementView, phone: PhoneSlot) {
        for (_, clip) in &mut self.clips {
            if clip.update_phone(view, &self.phones, phone) {
                for (slot, _) in self.requests.iter().filter(|(_, request)| request.phone == phone) {
                    clip.load_side_information(slot, phone, &mut Vec::new());
                }
            }
        }
    }

    /// Brings leases, delivery ratios and piece availability up to date.
    pub fn refresh(&mut self, now: Timestamp) {
        self.phones.expire_leases(now);
        let sharer_count = self.phones.count_sharers();
        let survival_probability = self.envelope.get_survival_probability(self.phones.phone_count(), sharer_count);
        for (_, clip) in &mut self.clips {
            clip.refresh_availability(now, &self.phones, sharer_count, survival_probability);
        }
        // Each receiver's weight is capped, so that one lossy or lying receiver cannot set the cell's ratio.
        let mut pooled = ReceptionSamples::default();
        for (_, request) in &self.requests {
            let scale = (128.0 / request.samples.ordered).min(1.0);
            pooled.ordered += request.samples.ordered * scale;
            pooled.heard += request.samples.heard * scale;
        }
        let (measured_ratio, elapsed) = (pooled.estimate_ratio(self.delivery_ratio), now - self.refreshed_at);
        let weight = (elapsed.as_secs_f64().min(1.0) * pooled.ordered / LONG_TERM_SAMPLE_SECONDS).min(1.0);
        self.long_term_ratio += weight * (measured_ratio - self.long_term_ratio);
        self.refreshed_at = now;
        self.delivery_ratio =
            measured_ratio.min(self.long_term_ratio.max(1.0 - self.parameters.bus_loss) + RATIO_TOLERANCE);
        for (_, request) in &mut self.requests {
            request.delivery_ratio = request.samples.estimate_ratio(self.delivery_ratio);
        }
    }

    /// Returns how many more pieces `slot` needs than any requester with which it shares plain transmissions.
    pub fn count_unshared_pieces(&self, slot: RequestSlot) -> f64 {
        let requesters = &self.clips[self.requests[slot].clip].requesters;
        let others = requesters.iter().filter(|&&other| other != slot && self.is_multicast());
        let shared_count = others.map(|&other| self.requests[other].estimate_remaining()).fold(0.0, f64::max);
        (self.requests[slot].estimate_remaining() - shared_count).max(0.0)
    }

    /// Returns whether transmissions may be ordered for `request`.
    pub fn is_on_bus(&self, request: &Request) -> bool {
        self.phones[request.phone].has_radio && request.airtime_allowance > 0
    }

    /// Returns the demand of each request in `queue`, for a schedule that starts at `start`.
    pub fn list_demands(&mut self, start: Timestamp) -> Vec<Demand> {
        let has_sharers = !bits::is_empty(self.phones.sharers());
        let mut demands: Vec<_> = (0..self.queue.len())
            .map(|position| self.measure_demand(start, self.queue[position], has_sharers))
            .collect();
        if self.is_multicast() {
            self.limit_sharing(&mut demands);
        }
        demands
    }

    /// Sets each `shareable_count` from the pieces that the earlier requesters of the clip lack too.
    fn limit_sharing(&self, demands: &mut [Demand]) {
        let mut flows: FxHashMap<ClipSlot, Flow> = FxHashMap::default();
        for (request, demand) in self.queue.iter().map(|&slot| &self.requests[slot]).zip(demands) {
            let clip = &self.clips[request.clip];
            if clip.requesters.len() > 1 && demand.bus_piece_count > 0.0 {
                flows.entry(request.clip).or_insert_with(|| Flow::new(&clip.available)).append_request(
                    request,
                    demand,
                    1.0 - self.delivery_ratio,
                );
            }
        }
    }

    fn measure_demand(&mut self, start: Timestamp, slot: RequestSlot, has_sharers: bool) -> Demand {
        let request = &self.requests[slot];
        let clip = &self.clips[request.clip];
        let piece_count = request.estimate_remaining();
        let is_reachable = has_sharers
            && self.is_on_bus(request)
            && request.delivery_ratio >= MIN_RELATIVE_DELIVERY_RATIO * self.delivery_ratio;
        let mut demand = Demand {
            flow: if self.is_multicast() { request.clip } else { slot },
            time_left_s: request.delivery_deadline.seconds_since(start),
            piece_count,
            in_flight_count: f64::from(request.reported_deficit) - piece_count,
            bus_piece_count: 0.0,
            shareable_count: f64::INFINITY,
            booked_count: 0.0,
            delivery_ratio: request.delivery_ratio,
            shortfall: piece_count,
            shortfall_after_loss: piece_count,
            fetches_per_piece: 1.0,
            is_reachable,
        };
        // A piece of which most symbols have arrived is not repeated, so its lost symbols need another piece.
        let unrepeated_share = (1.0 - 2.0 / f64::from(self.parameters.geometry.stripe_count)).max(0.0);
        let piece_yield = 1.0 - (1.0 - request.delivery_ratio).min(0.5) * unrepeated_share;
        let supply = f64::from(bits::count_common(&request.unsent, &clip.available));
        if is_reachable {
            demand.booked_count =
                piece_count.min(request.booked_count.saturating_sub(request.open_fetch_piece_count).into());
            let peer_count = piece_count - demand.booked_count;
            demand.shortfall =
                (request.count_distinct_remaining() - demand.booked_count - supply * piece_yield).max(0.0);
            demand.shortfall_after_loss = (peer_count - supply * piece_yield * clip.surviving_share).max(0.0);
            if clip.has_many_requesters() {
                let max_copy_count = clip.bus_piece_count as f64 / f64::from(clip.source_piece_count);
                demand.fetches_per_piece = request.delivery_ratio.recip().min(max_copy_count).max(piece_yield.recip());
            } else if clip.requesters.len() > 1 {
                demand.fetches_per_piece = piece_yield.recip();
            }
            // A sole requester fetches its shortfall for itself. Otherwise one phone fetches it and broadcasts it.
            demand.bus_piece_count = peer_count - if clip.requesters.len() == 1 { demand.shortfall } else { 0.0 };
        }
        self.requests[slot].is_piece_set_needed = is_reachable && supply * demand.delivery_ratio < piece_count * 1.02;
        demand
    }
}
