//! The planner's knowledge of its cell: phones, requested clips and requests.

use std::time::Duration;

use rustc_hash::FxHashSet;
use slab::Slab;
use xorcast_admission::time_budget::get_delivery_deadline;
use xorcast_admission::{ArrivalForecast, Envelope};
use xorcast_proto::timing::{MAX_PROGRESS_INTERVAL, estimate_decode_time};
use xorcast_proto::{CellId, RequestId, SEGMENT_END_TIMES, Scheme, Timestamp, VenueParameters};

use crate::clip::{Clip, ClipSlot};
use crate::pairing::find_paired_shares;
use crate::phones::{PhoneSlot, PhoneTable};
use crate::plays::PlayMeter;
use crate::relays::iterate_relays;
use crate::request::{ReceptionSamples, Request, RequestSlot};
use crate::segments::Part;
use crate::{PlacementView, RequestSpec, Tuning};

/// Time constant of the long-term delivery ratio, in seconds times pooled samples.
const LONG_TERM_SAMPLE_SECONDS: f64 = 4000.0;
/// The delivery ratio can exceed its configured and long-term values by this much.
const RATIO_TOLERANCE: f64 = 0.03;
const PAIRING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Cell {
    pub parameters: VenueParameters,
    pub tuning: Tuning,
    /// From 0 to 1.
    pub search_effort: f64,
    /// How scarce airtime is, from 0 to 1: the share of typical requests that the price refuses.
    pub refused_share: f64,
    /// The deadline of the last request that was worth its airtime, and that the origin's reserves could not cover.
    pub reserve_short_until: Timestamp,
    pub envelope: Envelope,
    pub phones: PhoneTable,
    pub plays: PlayMeter,
    pub clips: Slab<Clip>,
    pub requests: Slab<Request>,
    /// Has the slots of `requests`, whose scan would miss the processor's cache for each.
    request_ids: Slab<RequestId>,
    /// All requests, in order of delivery deadline.
    pub queue: Vec<RequestSlot>,
    /// Measured share of ordered frames that reach a typical receiver.
    pub delivery_ratio: f64,
    /// Follows `delivery_ratio` slowly, and limits it, because a few lossless samples must not admit a burst of requests.
    long_term_ratio: f64,
    /// For each Wi-Fi channel with little slack, the time until its last tight deadline.
    pub tight_channel_times_s: std::collections::BTreeMap<xorcast_proto::ChannelId, f64>,
    pub refreshed_at: Timestamp,
    paired_at: Timestamp,
    has_bus: bool,
    is_peering: bool,
}

impl Cell {
    pub fn new(parameters: &VenueParameters, id: CellId, tuning: Tuning) -> Self {
        let has_bus = parameters.has_radio_in(id);
        Self {
            parameters: parameters.clone(),
            tuning,
            search_effort: 1.0,
            refused_share: 0.0,
            reserve_short_until: Timestamp::default(),
            envelope: Envelope::new(parameters, parameters.has_radio()),
            phones: PhoneTable::default(),
            plays: PlayMeter::default(),
            clips: Slab::new(),
            requests: Slab::new(),
            request_ids: Slab::new(),
            queue: Vec::new(),
            delivery_ratio: ReceptionSamples::default().estimate_ratio(1.0 - parameters.bus_loss),
            long_term_ratio: 1.0 - parameters.bus_loss,
            tight_channel_times_s: Default::default(),
            refreshed_at: Timestamp::default(),
            paired_at: Timestamp::default(),
            has_bus,
            is_peering: has_bus,
        }
    }

    pub fn set_parameters(&mut self, parameters: &VenueParameters) {
        (self.parameters, self.envelope) = (parameters.clone(), Envelope::new(parameters, parameters.has_radio()));
    }

    /// The envelope stays, because earlier requests need its reserves. Those without airtime add nothing to them.
    pub fn set_peering(&mut self, is_enabled: bool) {
        self.is_peering = is_enabled && self.has_bus;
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
        self.request_ids.iter().find(|&(_, &other)| other == id).map(|(slot, _)| slot)
    }

    /// A request that stays for a round also needs [`Self::load_side_information`].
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
                let mut clip = Clip::new(view, &self.phones, spec, self.delivery_ratio);
                let related = self.clips.iter().find(|(_, other)| view.is_same_clip(other.content, spec.content));
                clip.family = related.map_or(spec.content, |(_, other)| other.family);
                self.clips.insert(clip)
            }
        };
        let request_share = view.get_forecast_share(spec.content);
        self.clips[clip].request_share = request_share;
        self.clips[clip].list_held_pieces(phone, &mut pieces);
        pieces.retain(|&piece| spec.intact_pieces.as_ref().is_none_or(|intact| intact.contains(piece)));
        let mut request = Request::new(now, spec, (phone, clip), &self.clips[clip], &pieces, self.delivery_ratio);
        if request.sum_deficits() > 0 {
            self.clips[clip].load_holders();
        }
        request.has_peering = self.is_peering || (request.has_peering && self.has_bus);
        self.set_request_times(&mut request);
        let configured_ratio = (1.0 - self.parameters.bus_loss).max(self.get_min_delivery_ratio());
        request.allowances.airtime =
            if request.has_peering { (request.allowances.airtime as f64 / configured_ratio) as i64 } else { 0 };
        self.request_ids.insert(request.id);
        let slot = self.requests.insert(request);
        self.clips[clip].requesters.push(slot);
        self.enqueue_request(slot);
        slot
    }

    /// Lists what the phone of `slot`, the last inserted request, holds of every clip. If its clip is new, it also lists
    /// what the other requesters hold of that.
    pub fn load_side_information(&mut self, slot: RequestSlot) {
        let (request, mut pieces) = (&self.requests[slot], Vec::new());
        let clip = &mut self.clips[request.clip];
        if clip.requesters.len() == 1 {
            // The highest slot allocates all rows.
            for (other_slot, other) in self.requests.iter().rev() {
                clip.load_side_information(other_slot, other.phone, &mut pieces);
            }
        }
        self.clips.iter().for_each(|(_, clip)| clip.prefetch_source(request.phone));
        self.clips.iter_mut().for_each(|(_, clip)| clip.load_side_information(slot, request.phone, &mut pieces));
    }

    /// Reserves the time to decode the clip, to decode half of it again after a repair, and to decode the phone's other
    /// clips that can complete at the same time, and the time for a stall. For a play, its largest segment stands for the clip.
    fn set_request_times(&self, request: &mut Request) {
        let due_together = request.segments.chunk_by(|left, right| left.delay == right.delay);
        let piece_counts = due_together.map(|segments| segments.iter().map(|segment| segment.source_piece_count).sum());
        let due_bytes = u64::from(piece_counts.fold(0, u32::max)) * self.parameters.geometry.piece_bytes();
        request.decode_time = estimate_decode_time(due_bytes, self.phones[request.phone].decode_mb_s);
        let others = self.queue.iter().rev().map(|&slot| &self.requests[slot]);
        let add_overlap = |time: Duration, other: &Request| {
            time + other
                .decode_time
                .min(other.get_deadline(other.segments.len() - 1) - (request.deadline - time - other.decode_time))
        };
        let others = others.filter(|other| other.phone == request.phone && other.clip != request.clip);
        let decode_time = others.fold(request.decode_time.mul_f64(1.5), add_overlap);
        let stall_time = Duration::from_secs_f64(self.parameters.tolerated_stall_s);
        request.cache_hit_time = decode_time - request.decode_time / 2 + stall_time;
        // The phone and the radio can both stall. The origin makes up for a radio only if it is booked for an outage.
        let stall_count = 1 + u32::from(request.has_peering && !self.envelope.has_outage_reserve());
        request.delivery.stall_reserve = stall_count * stall_time;
        let round_trip = self.get_link(request.phone).round_trip;
        request.delivery.deadline =
            get_delivery_deadline(request.deadline, decode_time + request.delivery.stall_reserve, round_trip);
    }

    fn enqueue_request(&mut self, slot: RequestSlot) {
        let deadline = self.requests[slot].delivery.deadline;
        let position = self.queue.partition_point(|&other| self.requests[other].delivery.deadline <= deadline);
        self.queue.insert(position, slot);
    }

    pub fn postpone_request(&mut self, slot: RequestSlot, deadline: Timestamp) {
        let request = &mut self.requests[slot];
        request.delivery.deadline += deadline - request.deadline;
        request.deadline = deadline;
        self.requeue_request(slot);
    }

    /// A phone that stays silent beyond its stall reserve may be suspended. Its remaining work then stays equally far
    /// in the future. That delays no other request, and keeps new ones from the capacity that it needs on its return.
    fn shift_silent_requests(&mut self, now: Timestamp) {
        let max_silence = self.get_max_silence();
        let silent = self.requests.iter().filter(|(_, request)| request.is_active());
        let shifts = silent.map(|(slot, request)| (slot, now - (request.reports.get_silence_start() + max_silence)));
        let shifts: Vec<_> = shifts.filter(|(_, shift)| !shift.is_zero()).collect();
        shifts.into_iter().for_each(|(slot, shift)| self.set_silence_shift(slot, shift));
    }

    /// Returns the longest time between two reports of a phone that is not suspended.
    pub fn get_max_silence(&self) -> Duration {
        Duration::from_secs_f64(self.parameters.tolerated_stall_s) + MAX_PROGRESS_INTERVAL
    }

    pub fn set_silence_shift(&mut self, slot: RequestSlot, shift: Duration) {
        if self.requests[slot].delivery.set_silence_shift(shift) {
            self.requeue_request(slot);
        }
    }

    /// Gives `slot` as much of its stall reserve as a stall of `duration` has taken from it.
    pub fn record_stall(&mut self, slot: RequestSlot, duration: Duration) {
        let request = &mut self.requests[slot];
        request.delivery.release_stall_reserve(duration);
        request.loss.discard_samples();
        self.requeue_request(slot);
    }

    /// The frames that a stalled radio has dropped say nothing about the loss of the next ones.
    pub fn end_radio_stall(&mut self, duration: Duration) {
        self.queue.clone().into_iter().for_each(|slot| self.record_stall(slot, duration));
        self.long_term_ratio = 1.0 - self.parameters.bus_loss;
        self.delivery_ratio = self.long_term_ratio;
    }

    /// Excludes a phone that offers the clip of request `slot`, or is its only relay, if most requesters do not hear it.
    /// They would otherwise seem to be out of range, and each would cost the origin a copy instead of sharing one.
    pub fn exclude_unheard_sender(&mut self, now: Timestamp, slot: RequestSlot) {
        let clip_slot = self.requests[slot].clip;
        let clip = &self.clips[clip_slot];
        let Some(sender) = self.requests[slot].find_unheard_sender(clip) else { return };
        let count_phones = |predicate: &dyn Fn(&&Request) -> bool| {
            let requests = clip.requesters.iter().map(|&other| &self.requests[other]);
            requests.filter(predicate).map(|request| request.phone).collect::<FxHashSet<_>>().len()
        };
        if self.phones.is_sharer(sender)
            && (self.phones[sender].completed_clips.iter().any(|offer| offer.content == clip.content)
                || iterate_relays(self, clip_slot).eq([sender]))
            && 2 * count_phones(&|request| request.find_unheard_sender(clip) == Some(sender))
                > count_phones(&|_| true).max(2)
            && self.phones.count_sharers() > 1
        {
            self.phones.exclude_sender(now, sender, self.parameters.get_deadline());
            self.clips[clip_slot].excluded_holder = Some(sender);
            for &other in &self.clips[clip_slot].requesters {
                self.requests[other].discard_ordered_samples();
                self.requests[other].allowances.refund_shared_airtime();
            }
        }
    }

    fn requeue_request(&mut self, slot: RequestSlot) {
        self.queue.retain(|&other| other != slot);
        self.enqueue_request(slot);
    }

    /// Returns the time within which a typical request must be delivered: for its player, or for its deadline.
    pub fn get_playback_window_s(&self) -> f64 {
        self.parameters.deadline_s.min(SEGMENT_END_TIMES[SEGMENT_END_TIMES.len() - 1].as_secs_f64())
    }

    pub fn update_overlaps(&mut self, forecast: &ArrivalForecast) {
        // A later requester shares half of the transmissions, on average.
        let request_count =
            f64::from(self.is_multicast()) * forecast.count_requests(self.get_playback_window_s()) / 2.0;
        self.clips.iter_mut().for_each(|(_, clip)| clip.expected_overlap = clip.request_share * request_count);
    }

    /// Removes a request, and its clip if it was the last requester. Returns the removed clip's slot.
    pub fn remove_request(&mut self, slot: RequestSlot) -> Option<ClipSlot> {
        self.request_ids.remove(slot);
        let request = self.requests.remove(slot);
        if request.is_active() && request.sum_remaining() > 0.0 {
            self.plays.discard_backlog();
        }
        self.queue.retain(|&other| other != slot);
        let clip = &mut self.clips[request.clip];
        clip.requesters.retain(|&other| other != slot);
        if clip.requesters.is_empty() {
            self.clips.remove(request.clip);
            return Some(request.clip);
        }
        // A phone that has completed keeps its pieces and offers them; one that has cancelled discards them.
        if request.sum_remaining() > 0.0 {
            clip.remove_fetched_pieces(request.phone);
        }
        None
    }

    /// Rereads what `phone` holds of every requested clip.
    pub fn reload_phone(&mut self, view: &dyn PlacementView, phone: PhoneSlot) {
        if !self.phones.records[phone].update_shared(view) {
            return;
        }
        self.clips.iter().for_each(|(_, clip)| clip.prefetch_source(phone));
        for (_, clip) in &mut self.clips {
            if clip.update_phone(view, &self.phones, phone) {
                for (slot, _) in self.requests.iter().filter(|(_, request)| request.phone == phone) {
                    clip.load_side_information(slot, phone, &mut Vec::new());
                }
            }
        }
    }

    /// A clip with few requesters yields too few reports for a quarantine. A sender that all of them have reported
    /// supplies none of them, and a false report costs no other requester a sender.
    fn update_ignored_senders(&mut self) {
        for (_, clip) in self.clips.iter_mut().filter(|(_, clip)| clip.is_loaded()) {
            let requests = clip.requesters.iter().map(|&slot| &self.requests[slot]);
            let mut waiting = requests.filter(|request| request.sum_deficits() > 0);
            let reported = waiting.next().into_iter().flat_map(|request| &request.reported_senders);
            let ignored =
                reported.filter(|sender| waiting.clone().all(|other| other.reported_senders.contains(sender)));
            let senders = ignored.filter_map(|&sender| self.phones.find_slot(sender)).collect();
            // The discarded frames would count as losses, and move the requests to the origin, if there is one.
            if clip.set_ignored_senders(senders) && self.envelope.origin_share_rate > 0.0 {
                clip.requesters.iter().for_each(|&slot| self.requests[slot].discard_ordered_samples());
            }
        }
    }

    /// Updates the pieces that the sharers hold. Returns the probability that a sharer survives the tolerated loss.
    pub fn refresh_availability(&mut self, now: Timestamp) -> f64 {
        let sharer_count = self.phones.count_sharers();
        let survival_probability =
            self.envelope.get_survival_probability(self.phones.estimate_running_count(), sharer_count);
        self.clips.iter().for_each(|(_, clip)| clip.prefetch_phone_sets());
        for (_, clip) in &mut self.clips {
            clip.refresh_availability(now, &self.phones, sharer_count, survival_probability);
        }
        survival_probability
    }

    /// Brings leases, delivery ratios and piece availability up to date.
    pub fn update_estimates(&mut self, now: Timestamp) {
        self.shift_silent_requests(now);
        self.phones.expire_leases(now, !self.requests.is_empty());
        self.update_ignored_senders();
        let survival_probability = self.refresh_availability(now);
        // Each receiver's weight is capped, so that one lossy or misreporting receiver cannot set the cell's ratio.
        let mut pooled = ReceptionSamples::default();
        for (_, request) in &self.requests {
            let scale = (128.0 / request.loss.samples.ordered).min(1.0);
            pooled.ordered += request.loss.samples.ordered * scale;
            pooled.heard += request.loss.samples.heard * scale;
        }
        // A bus that is not counted on yields few samples, so such an estimate must not be its own prior.
        let prior_ratio = if self.delivery_ratio < self.get_min_delivery_ratio() {
            self.long_term_ratio
        } else {
            self.delivery_ratio
        };
        let (measured_ratio, elapsed) = (pooled.estimate_ratio(prior_ratio), now - self.refreshed_at);
        let weight = (elapsed.as_secs_f64().min(1.0) * pooled.ordered / LONG_TERM_SAMPLE_SECONDS).min(1.0);
        self.long_term_ratio += weight * (measured_ratio - self.long_term_ratio);
        self.refreshed_at = now;
        self.delivery_ratio =
            measured_ratio.min(self.long_term_ratio.max(1.0 - self.parameters.bus_loss) + RATIO_TOLERANCE);
        for (_, request) in &mut self.requests {
            request.delivery_ratio = request.loss.samples.estimate_ratio(self.delivery_ratio);
            request.delay_playback(now);
            if request.is_play {
                self.plays.record_watching(now, request, elapsed.as_secs_f64().min(1.0));
            }
        }
        if now - self.paired_at >= PAIRING_INTERVAL && self.is_coding() && self.tuning.counts_found_xors {
            self.paired_at = now;
            let shares = find_paired_shares(self, survival_probability);
            self.requests.iter_mut().for_each(|(_, request)| request.paired_share = 0.0);
            // Larger groups make up for the pairs that the rounds miss, and a reduced search finds fewer of them.
            let factor = (1.0 + self.search_effort) / 2.0;
            shares.into_iter().for_each(|(slot, share)| self.requests[slot].paired_share = factor * share);
        }
    }

    /// Returns how many more pieces `part` needs than any requester with which it shares plain transmissions.
    pub fn count_exclusive_pieces(&self, Part { request: slot, segment }: Part) -> f64 {
        let requesters = &self.clips[self.requests[slot].clip].requesters;
        let others = requesters.iter().filter(|&&other| other != slot && self.is_multicast());
        let common_count = others.map(|&other| self.requests[other].estimate_remaining(segment)).fold(0.0, f64::max);
        (self.requests[slot].estimate_remaining(segment) - common_count).max(0.0)
    }

    /// Returns whether transmissions may be ordered for `request`.
    pub fn is_on_bus(&self, request: &Request) -> bool {
        self.phones[request.phone].has_radio && request.allowances.airtime > 0
    }
}
