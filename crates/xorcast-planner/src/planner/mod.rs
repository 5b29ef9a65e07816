//! The planner's state machine: admission and phone messages.

mod acknowledgment;
mod channels;
mod reservations;
mod timer;

use std::time::Duration;

use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_admission::{ArrivalReport, Booking, CellLoad};
use xorcast_proto::{
    CellId, ContentId, CoordinatorMessage, Epoch, MAX_OPEN_REQUESTS_PER_PHONE, PhoneId, PhoneMessage, PhoneStatus,
    Progress, RefusalReason, RequestId, Timestamp, VenueParameters, fits_phone_size_limit,
};

use crate::admission::{Admission, Occasion, Overloaded};
use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::clip::{Clip, RELAY_LOSS_MARGIN};
use crate::grants::GrantIssuer;
use crate::groups::GroupPool;
use crate::inherited_pieces::{InheritedPieces, PieceReport};
use crate::links::Link;
use crate::matcher::Matcher;
use crate::prober::Prober;
use crate::request::{Allowances, Request, RequestSlot, Stage};
use crate::schedule::OriginLoad;
use crate::shedding::Shedder;
use crate::silent_requests::MAX_BRIEF_SUSPENSION;
use crate::weights::PACING_BACKLOG_SHARE;
use crate::{Activation, PlacementView, PlannerOutput, PlannerStatistics, Refusal, RequestSpec, Tuning};

/// A cell refuses new requests above this many open ones.
pub const MAX_OPEN_REQUESTS: usize = 2048;
/// The postponements of a request that is late in any case, as multiples of the venue's deadline.
const POSTPONEMENTS: [f64; 7] = [0.125, 0.25, 0.5, 1.0, 2.0, 3.0, 4.0];
/// The postponements for a suspension, as shares of its part beyond the stall reserve.
const SUSPENSION_SHARES: [f64; 4] = [0.25, 0.5, 0.75, 1.0];

#[derive(Debug)]
struct DepartedRequest {
    id: RequestId,
    allowances: Allowances,
    /// Its connection closed while it was reporting, so other requests can have its capacity.
    is_released: bool,
}

/// Plans one cell for one epoch. All of its state is soft: phones resend it to a new planner.
#[derive(Debug)]
pub struct Planner {
    cell_id: CellId,
    epoch: Epoch,
    cell: Cell,
    clock: BusClock,
    pool: GroupPool,
    matcher: Matcher,
    issuer: GrantIssuer,
    inherited_pieces: InheritedPieces,
    admission: Admission,
    shedder: Shedder,
    /// The airtime of the plain schedule at the last round, as a share of the venue's deadline.
    backlog_share: f64,
    next_round_at: Timestamp,
    /// When the bus and loss estimates last got samples or recovered.
    estimated_at: Timestamp,
    /// When a request of another planner last arrived.
    resumed_at: Timestamp,
    prober: Prober,
    /// The requests of phones that have left or fallen silent. A phone that returns gets no new allowances.
    departed_requests: Vec<DepartedRequest>,
    /// The requests that full channels have refused since the last report.
    channel_refusals: std::collections::BTreeMap<xorcast_proto::ChannelId, u64>,
    random: fastrand::Rng,
    counters: PlannerStatistics,
}

impl Planner {
    pub fn new(parameters: &VenueParameters, cell: CellId, epoch: Epoch, now: Timestamp) -> Self {
        Self::with_tuning(parameters, Tuning::default(), cell, epoch, now)
    }

    pub fn with_tuning(
        parameters: &VenueParameters,
        tuning: Tuning,
        cell: CellId,
        epoch: Epoch,
        now: Timestamp,
    ) -> Self {
        let mut random =
            fastrand::Rng::with_seed(epoch.counter << 20 ^ u64::from(cell.0) << 4 ^ u64::from(epoch.replica.0));
        Self {
            cell_id: cell,
            epoch,
            cell: Cell::new(parameters, cell, tuning),
            clock: BusClock::new(parameters, now),
            pool: GroupPool::default(),
            matcher: Matcher::new(random.u64(..)),
            // A random start keeps the grant serials of different planners apart.
            issuer: GrantIssuer::new(random.u64(..1 << 55)),
            inherited_pieces: InheritedPieces::default(),
            admission: Admission::new(cell, now),
            shedder: Shedder::default(),
            backlog_share: 0.0,
            next_round_at: now,
            estimated_at: now,
            resumed_at: Timestamp::default(),
            prober: Prober::default(),
            departed_requests: Vec::new(),
            channel_refusals: Default::default(),
            random,
            counters: PlannerStatistics::default(),
        }
    }

    /// Applies higher rates, and another forecast of requests. Any other change needs a new planner.
    pub fn set_parameters(&mut self, parameters: &VenueParameters) {
        self.cell.set_parameters(parameters);
        self.clock.set_configured_rate(parameters.bus_mbit_s);
    }

    /// Adds `phone` to the cell, or updates its consent and completed clips.
    pub fn update_phone(&mut self, now: Timestamp, view: &dyn PlacementView, phone: PhoneId, status: &PhoneStatus) {
        let slot = self.cell.phones.update_phone(now, phone, status);
        self.cell.reload_phone(view, slot);
    }

    /// Forgets a phone that has left the cell or disconnected, and its requests. It resumes them when it returns.
    pub fn remove_phone(&mut self, phone: PhoneId) {
        let Some(slot) = self.cell.phones.find_slot(phone) else { return };
        let requests = self.cell.requests.iter().filter(|(_, request)| request.phone == slot);
        if requests.clone().next().is_some() {
            self.admission.record_departure((&self.cell, &self.clock), slot);
        }
        self.suspend_requests(|request| request.phone == slot);
        self.issuer.open.remove_phone(slot);
        self.cell.clips.iter_mut().for_each(|(_, clip)| clip.remove_fetched_pieces(slot));
        self.cell.phones.remove_phone(slot);
    }

    /// Counts a phone that has moved out of or into the cell, as opposed to connecting or disconnecting.
    pub fn record_move(&mut self, now: Timestamp, is_departure: bool) {
        self.admission.net_departures.add_amount(now, if is_departure { 1.0 } else { -1.0 });
    }

    /// Lists the phones that may be ordered to transmit at `now`, and that no receiver has reported.
    pub fn list_trusted_sharers(&self, now: Timestamp) -> impl Iterator<Item = PhoneId> {
        let phones = &self.cell.phones;
        phones.iter().filter(move |&(slot, _)| phones.is_trusted_sharer(now, slot)).map(|(_, phone)| phone.id)
    }

    pub fn is_trusted_sharer(&self, now: Timestamp, phone: PhoneId) -> bool {
        self.cell.phones.find_slot(phone).is_some_and(|slot| self.cell.phones.is_trusted_sharer(now, slot))
    }

    /// Returns what is known of the link of `phone`, if it is in the cell.
    pub fn get_link(&self, phone: PhoneId) -> Option<Link> {
        self.cell.phones.find_slot(phone).map(|slot| self.cell.get_link(slot))
    }

    /// Orders nothing more from `phone` until it renews its lease.
    pub fn end_lease(&mut self, now: Timestamp, phone: PhoneId) {
        self.cell.phones.find_slot(phone).into_iter().for_each(|slot| self.cell.phones.shorten_lease(slot, now));
    }

    /// Records that `reporter` has received wrong pieces from `senders` outside a request.
    pub fn report_senders(&mut self, reporter: PhoneId, senders: &[PhoneId]) {
        senders.iter().for_each(|&sender| _ = self.cell.phones.report_sender(reporter, sender));
    }

    /// Rereads the records of `phone` after a commit has changed them.
    pub fn refresh_records(&mut self, view: &dyn PlacementView, phone: PhoneId) {
        if let Some(slot) = self.cell.phones.find_slot(phone) {
            self.cell.reload_phone(view, slot);
        }
    }

    /// With peering off, the origin serves every new request. Accepted ones finish on the radio.
    pub fn set_peering(&mut self, is_enabled: bool) {
        self.cell.set_peering(is_enabled);
    }

    /// Sets the search effort, from 0 (least) to 1 (the default). The driver lowers it when it is short of CPU.
    pub fn set_search_effort(&mut self, effort: f64) {
        self.cell.search_effort = effort.clamp(0.0, 1.0);
    }

    /// Returns whether an original of `piece_count` pieces is among the `shed_share`, from 0 to 1, that an overloaded
    /// replica turns down instead of calling [`Self::admit_request`]. Call it once for each new request.
    pub fn shed_original(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        (content, piece_count): (ContentId, u32),
        is_retry: bool,
        shed_share: f64,
    ) -> bool {
        let is_delivering = self.cell.clips.iter().any(|(_, clip)| clip.content == content);
        let is_shed =
            self.shedder.should_shed(piece_count, view.get_forecast_share(content), is_delivering, shed_share);
        if is_shed && !is_retry {
            self.admission.pricing.count_shed_arrival(now, view.get_arrival_history());
        }
        is_shed
    }

    /// Lets rounds be planned up to `lookahead` early. Senders must then hold orders for [`Self::get_order_delay`].
    pub fn set_lookahead(&mut self, lookahead: Duration) {
        self.clock.lookahead = lookahead;
    }

    /// Returns the delay of the orders of the next round, if it is planned at `now`.
    pub fn get_order_delay(&self, now: Timestamp) -> Duration {
        self.clock.get_order_delay(now)
    }

    /// Makes the next round due at once if the lookahead has room for it. Call it only after a round with orders.
    pub fn advance_next_round(&mut self, now: Timestamp) {
        if !self.clock.lookahead.is_zero() && self.clock.get_next_round_time() <= now {
            self.next_round_at = now;
        }
    }

    /// Returns whether requests compete for the bus or for the origin.
    pub fn is_busy(&self) -> bool {
        !self.cell.queue.is_empty()
            && (self.backlog_share > PACING_BACKLOG_SHARE || self.admission.get_origin_load() != OriginLoad::Slack)
    }

    /// Reserves capacity for a request of a known phone while its admission commits.
    /// The commit must also enter the returned booking, if any, in the origin ledger.
    pub fn admit_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        spec: RequestSpec,
    ) -> Result<Option<Booking>, Refusal> {
        self.close_request(spec.id);
        let phone =
            self.cell.phones.find_slot(spec.id.phone).ok_or_else(|| self.draw_refusal(RefusalReason::Unavailable))?;
        let own_requests = self.cell.requests.iter().filter(|(_, request)| request.phone == phone);
        let piece_counts = own_requests.map(|(_, request)| self.cell.clips[request.clip].source_piece_count);
        if piece_counts.clone().count() >= MAX_OPEN_REQUESTS_PER_PHONE
            || !fits_phone_size_limit(piece_counts.chain([spec.count_source_pieces()]))
        {
            return Err(self.draw_refusal(RefusalReason::TooManyRequests));
        }
        if self.cell.requests.len() >= MAX_OPEN_REQUESTS {
            return Err(self.draw_refusal(RefusalReason::Overloaded));
        }
        self.recover_estimates(now);
        let slot = self.cell.insert_request(now, view, phone, &spec);
        let clip = &mut self.cell.clips[self.cell.requests[slot].clip];
        self.cell.requests[slot].withdrawn_pieces = clip.collect_withdrawn_pieces(&self.cell.phones);
        let Ok(booking) = self.check_request(now, view, slot, Occasion::Arrival(&spec)) else {
            self.remove_request(slot);
            return Err(self.draw_refusal(RefusalReason::Overloaded));
        };
        self.cell.load_side_information(slot);
        self.cell.plays.discard_backlog();
        Ok(booking)
    }

    /// Returns the cell's load if faults, moves or progress have changed it enough to record it. Call it periodically.
    pub fn measure_load(&mut self, now: Timestamp, view: &dyn PlacementView) -> Option<CellLoad> {
        let load = self.admission.measure_load(now, view, (&mut self.cell, &self.clock));
        for (peak, utilization) in self.counters.peak_origin_percents.iter_mut().zip(self.admission.utilizations) {
            *peak = (*peak).max((100.0 * utilization).round() as u32);
        }
        load
    }

    /// Returns the cell's arrivals if the history should record them. Call it several times a second.
    pub fn take_arrival_report(&mut self, now: Timestamp) -> Option<ArrivalReport> {
        self.admission.pricing.take_report(now)
    }

    /// Starts to deliver an admitted request, or refuses and forgets it if the capacity has vanished since.
    pub fn activate_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        request: RequestId,
    ) -> Result<Activation, Refusal> {
        let slot = self.cell.find_request(request).ok_or_else(|| self.draw_refusal(RefusalReason::Unavailable))?;
        if !self.cell.requests[slot].is_active() {
            // A commit of ordinary length changes no schedule, unless other planners' requests have arrived meanwhile.
            let admitted_at = self.cell.requests[slot].reports.reported_at;
            let is_outdated = now.seconds_since(admitted_at) > FAULT_GAP_S / 2.0 || self.resumed_at >= admitted_at;
            if is_outdated && self.check_request(now, view, slot, Occasion::Activation).is_err() {
                self.remove_request(slot);
                return Err(self.draw_refusal(RefusalReason::Overloaded));
            }
            self.cell.requests[slot].stage = Stage::Activated;
            let extra_delay = self.cell.get_extra_delay(self.cell.requests[slot].phone);
            let request = &mut self.cell.requests[slot];
            (request.reports.listens_at, request.reports.reported_at) = (now + extra_delay, now + 2 * extra_delay);
        }
        let clip = &self.cell.clips[self.cell.requests[slot].clip];
        let count = clip.source_piece_count;
        Ok(Activation {
            offer_piece_count: if clip.cached_supply < 2.0 { Clip::count_encoded_pieces(count) } else { count },
            admitted_deficit: self.cell.requests[slot].sum_deficits(),
            has_peering: self.cell.requests[slot].has_peering,
        })
    }

    /// Takes over a request of a known phone that some planner has accepted, and returns its deadline. Idempotent.
    ///
    /// An overdue request, or one of a suspended phone, has missed the capacity that was reserved for it. It gets a
    /// later deadline if the original one would take capacity from other requests.
    pub fn resume_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        spec: RequestSpec,
        progress: &Progress,
        was_suspended: bool,
    ) -> Timestamp {
        let Some(phone) = self.cell.phones.find_slot(spec.id.phone) else { return spec.deadline };
        let known_slot = self.cell.find_request(spec.id);
        let slot = known_slot.unwrap_or_else(|| self.cell.insert_request(now, view, phone, &spec));
        self.admission.silent_requests.remove_request(spec.id);
        let mut is_released = spec.is_released && known_slot.is_none();
        for departed in self.departed_requests.extract_if(.., |departed| departed.id == spec.id) {
            self.cell.requests[slot].allowances.restore_from(departed.allowances);
            is_released |= departed.is_released;
        }
        // The request can have left before `peering off`.
        if !self.cell.requests[slot].has_peering {
            self.cell.requests[slot].allowances.airtime = 0;
        }
        if !self.cell.requests[slot].is_active() {
            self.cell.requests[slot].stage = Stage::Activated;
        }
        if known_slot.is_none() {
            self.cell.load_side_information(slot);
            self.resumed_at = now;
            self.cell.plays.discard_backlog();
            self.cell.requests[slot].is_resumed = true;
            self.cell.requests[slot].playback_start = spec.deadline - self.cell.parameters.get_deadline();
        }
        self.handle_progress(now, slot, progress);
        // A report that has crossed an earlier postponement still includes it.
        self.cell.requests[slot].delivery.stalled_ms = progress.stalled_ms;
        let is_late = if was_suspended {
            !self.absorb_suspension(now, view, slot, is_released)
        } else {
            self.cell.requests[slot].get_next_deadline() <= now
        };
        if is_late {
            self.postpone_late_request(now, view, slot);
        }
        let request = &mut self.cell.requests[slot];
        // As the phone will.
        request.delivery.stalled_ms =
            request.delivery.stalled_ms.saturating_sub((request.deadline - spec.deadline).as_millis() as u32);
        request.deadline
    }

    /// Postpones the request by at most the part of its suspension beyond the stall reserve, and returns whether it
    /// fits. While the planner has the request, [`Cell::update_estimates`] reserves its capacity at that time. For a
    /// removed one, admission leaves what it needs without faults, so it takes the reserves for those.
    /// It leaves nothing for one that `is_released`.
    fn absorb_suspension(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        slot: RequestSlot,
        is_released: bool,
    ) -> bool {
        let Request { deadline, delivery, .. } = self.cell.requests[slot];
        let (stalled_time, parameters) = (Duration::from_millis(delivery.stalled_ms.into()), &self.cell.parameters);
        if self.cell.requests[slot].get_next_deadline() + stalled_time <= now {
            return false;
        }
        let excess_time = stalled_time.saturating_sub(Duration::from_secs_f64(parameters.tolerated_stall_s));
        let max_postponement = excess_time.min(now + parameters.get_deadline() - deadline);
        for share in SUSPENSION_SHARES {
            if self.check_request(now, view, slot, Occasion::Suspension).is_ok() {
                return true;
            }
            self.cell.postpone_request(slot, deadline + max_postponement.mul_f64(share));
        }
        (stalled_time <= MAX_BRIEF_SUSPENSION && !is_released)
            || (self.admission.fits_without_faults(now, view, (&mut self.cell, &self.clock))
                && self.fits_channel(now, view, slot))
    }

    /// Postpones the request until it takes no capacity from others.
    fn postpone_late_request(&mut self, now: Timestamp, view: &dyn PlacementView, slot: RequestSlot) {
        let request = &self.cell.requests[slot];
        let start = request.deadline.max(now - request.get_next_delay());
        for postponement in POSTPONEMENTS {
            if self.check_request(now, view, slot, Occasion::Resumption).is_ok() {
                break;
            }
            self.cell.postpone_request(slot, start + self.cell.parameters.get_deadline().mul_f64(postponement));
        }
    }

    pub fn has_request(&self, request: RequestId) -> bool {
        self.cell.find_request(request).is_some()
    }

    /// Returns whether [`Self::resume_request`] would continue the allowances that `request` had when its phone left.
    pub fn is_returning(&self, request: RequestId) -> bool {
        self.departed_requests.iter().any(|departed| departed.id == request)
    }

    /// Forgets a request, whether admitted or active. Idempotent.
    pub fn close_request(&mut self, request: RequestId) {
        let Some(slot) = self.cell.find_request(request) else { return };
        let open = &self.cell.requests[slot];
        if open.is_play && open.is_active() && open.sum_remaining() > 0.0 {
            self.cell.plays.record_departure(self.cell.refreshed_at, open);
        }
        self.remove_request(slot);
    }

    /// Handles `RenewLease`, `Progress`, `OrderResult`, `FetchResult`, `FetchedPieces` and `ReportSenders` only.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        phone: PhoneId,
        message: &PhoneMessage,
        outputs: &mut Vec<PlannerOutput>,
    ) {
        let Some(phone_slot) = self.cell.phones.find_slot(phone) else { return };
        match *message {
            PhoneMessage::RenewLease { requested_at, .. } => {
                self.cell.phones.renew_lease(now, phone_slot, requested_at)
            }
            PhoneMessage::Progress(ref progress) => {
                let Some(slot) = self.cell.find_request(RequestId { phone, serial: progress.serial }) else { return };
                self.handle_progress(now, slot, progress);
                let acknowledgment = self.build_progress_ack(now, slot, progress);
                outputs.extend(acknowledgment.map(|message| PlannerOutput::Send { phone, message }));
            }
            PhoneMessage::OrderResult { round, outcome } => {
                if let Some(duration) = self.clock.handle_result(now, phone, round, outcome) {
                    self.cell.end_radio_stall(duration);
                }
            }
            PhoneMessage::FetchResult { grant, fetched_count } => {
                self.issuer.open.handle_result(now, &mut self.cell, phone_slot, grant, fetched_count);
            }
            PhoneMessage::FetchedPieces { content, ref pieces } => {
                let pieces = pieces.clone();
                self.inherited_pieces.insert_report(PieceReport { received_at: now, phone, content, pieces });
            }
            PhoneMessage::ReportSenders { serial, ref senders } => {
                let Some(slot) = self.cell.find_request(RequestId { phone, serial }) else { return };
                self.cell.requests[slot].record_reported_senders(senders);
                self.handle_sender_report(phone, senders.clone(), outputs);
            }
            _ => {}
        }
    }

    pub fn get_statistics(&self) -> PlannerStatistics {
        PlannerStatistics {
            phone_count: self.cell.phones.phone_count(),
            sharer_count: self.cell.phones.count_sharers(),
            quarantined_count: self.cell.phones.count_quarantined(),
            open_request_count: self.cell.requests.len(),
            may_order_frames: self.cell.is_peering()
                || self.cell.requests.iter().any(|(_, request)| request.has_peering),
            bus_mbit_s: self.clock.bytes_per_s() / xorcast_proto::to_bytes_per_second(1.0),
            delivery_ratio: self.cell.delivery_ratio,
            ..self.counters
        }
    }

    fn check_request(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        slot: RequestSlot,
        occasion: Occasion,
    ) -> Result<Option<Booking>, Overloaded> {
        let booking = self.admission.check_request(now, view, (&mut self.cell, &self.clock), slot, occasion)?;
        // The commit of a new request tests its channel.
        let is_returning = matches!(occasion, Occasion::Resumption | Occasion::Suspension);
        if is_returning && !self.fits_channel(now, view, slot) { Err(Overloaded) } else { Ok(booking) }
    }

    fn draw_refusal(&mut self, reason: RefusalReason) -> Refusal {
        Refusal { reason, retry_after: Duration::from_millis(self.random.u64(2000..10_000)) }
    }

    fn remove_request(&mut self, slot: RequestSlot) {
        if self.cell.requests[slot].stage == Stage::Searched {
            self.pool.remove_request(slot);
        }
        let removed_clip = self.cell.remove_request(slot);
        self.issuer.open.remove_request(slot, removed_clip);
    }

    fn remove_requests(&mut self, is_removed: impl Fn(&Request) -> bool) {
        while let Some((slot, _)) = self.cell.requests.iter().find(|(_, request)| is_removed(request)) {
            self.remove_request(slot);
        }
    }

    /// Removes requests, and keeps their allowances for a resumption.
    fn suspend_requests(&mut self, is_suspended: impl Fn(&Request) -> bool) {
        let requests = self.cell.requests.iter().filter(|(_, request)| is_suspended(request));
        self.departed_requests.extend(requests.map(|(_, &Request { id, allowances, .. })| DepartedRequest {
            id,
            allowances,
            is_released: false,
        }));
        self.departed_requests.drain(..self.departed_requests.len().saturating_sub(MAX_OPEN_REQUESTS));
        self.remove_requests(is_suspended);
    }

    /// Tells the other requesters of each sender against which the report counts.
    fn handle_sender_report(&mut self, reporter: PhoneId, mut senders: Vec<PhoneId>, outputs: &mut Vec<PlannerOutput>) {
        senders.retain(|&sender| self.cell.phones.report_sender(reporter, sender));
        // A relay can have too few receivers for a quarantine. One report has its pieces fetched again by another phone.
        for slot in senders.iter().filter_map(|&sender| self.cell.phones.find_slot(sender)) {
            for (_, request) in self.cell.requests.iter().filter(|(_, request)| request.id.phone == reporter) {
                self.cell.clips[request.clip].remove_fetched_pieces(slot);
            }
        }
        let requesters = self.cell.requests.iter().map(|(_, request)| request.id.phone);
        for phone in requesters.filter(|&phone| phone != reporter && !senders.is_empty()) {
            let message = CoordinatorMessage::SuspectSenders { senders: senders.clone() };
            outputs.push(PlannerOutput::Send { phone, message });
        }
    }

    fn handle_progress(&mut self, now: Timestamp, slot: RequestSlot, progress: &Progress) {
        self.cell.set_silence_shift(slot, Duration::ZERO);
        if let Some(duration) = self.cell.requests[slot].delivery.record_stalled_time(progress.stalled_ms) {
            self.cell.record_stall(slot, duration);
        }
        let extra_delay = self.cell.get_extra_delay(self.cell.requests[slot].phone);
        let request = &mut self.cell.requests[slot];
        request.handle_progress(now, &self.clock, &self.cell.parameters, progress, extra_delay);
        if progress.sum_deficits() > 0 {
            self.cell.clips[request.clip].load_holders();
        }
        if let Some(pieces) = &progress.pieces {
            // The origin's reserve has no replacements for the excess losses of a lossy receiver.
            let is_typical = request.delivery_ratio > self.cell.delivery_ratio - RELAY_LOSS_MARGIN;
            let is_airtime_scarce =
                self.admission.get_origin_load() == OriginLoad::Slack || self.backlog_share > PACING_BACKLOG_SHARE;
            request.handle_piece_set(now, &self.cell.clips[request.clip], pieces, is_typical && is_airtime_scarce);
            self.issuer.open.mark_granted_pieces(now, &mut self.cell, slot);
            self.cell.replace_unheard_relays(now, slot, pieces);
        }
        self.cell.exclude_unheard_sender(now, slot);
    }

    /// Lets the estimates of an idle bus double each second. The next accepted request then measures them again.
    fn recover_estimates(&mut self, now: Timestamp) {
        let idle_s = (now - self.estimated_at).as_secs_f64();
        if idle_s > 1.0 {
            let factor = idle_s.min(16.0).exp2();
            self.clock.recover_speed(factor);
            let configured_ratio = 1.0 - self.cell.parameters.bus_loss;
            self.cell.delivery_ratio =
                (self.cell.delivery_ratio * factor).min(configured_ratio).max(self.cell.delivery_ratio);
            self.estimated_at = now;
        }
    }
}
