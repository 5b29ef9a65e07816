//! Consent, its lease, and the execution of orders. The phone alone decides whether it transmits.

use xorcast_coding::xor_into;
use xorcast_proto::timing::MAX_RADIO_DELAY;
use xorcast_proto::{
    FrameHeader, Order, OrderOutcome, PhoneMessage, ReplicaIndex, RoundTag, Terms, Timestamp, Transmission,
};
use xorcast_radio_core::{
    ConfirmationId, FrameBatchBuilder, MAX_BATCH_BYTES, MAX_FRAME_OVERHEAD_BYTES, RadioCommand, TransmitOutcome,
};

use super::Phone;
use crate::{Battery, Output, SharingPolicy};

/// The transmissions of an order beyond this many frame bytes are skipped.
const MAX_ORDER_BYTES: usize = 32 << 20;
/// With more orders than this waiting for the radio's confirmation, the oldest is forgotten.
const MAX_UNCONFIRMED_ORDERS: usize = 64;

struct UnconfirmedOrder {
    id: ConfirmationId,
    issuer: ReplicaIndex,
    round: RoundTag,
    received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Sharing {
    policy: SharingPolicy,
    battery: Option<Battery>,
    uploaded_bytes: u64,
    is_storage_stalled: bool,
    is_suspended: bool,
    is_sharing: bool,
    unconfirmed_orders: Vec<UnconfirmedOrder>,
}

impl Phone {
    /// Returns whether the phone is not suspended, has a radio link and responsive storage, and its [`SharingPolicy`] lets it transmit.
    pub fn is_sharing(&self) -> bool {
        self.sharing.is_sharing
    }

    /// Returns the frame bytes that the phone has passed to its radio.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.sharing.uploaded_bytes
    }

    /// Restores the count after a restart, or resets it for a new budget period.
    pub fn set_uploaded_bytes(&mut self, now: Timestamp, uploaded_bytes: u64, outputs: &mut Vec<Output>) {
        self.sharing.uploaded_bytes = uploaded_bytes;
        self.update_sharing(now, outputs);
    }

    /// Changes only [`SharingPolicy::has_consent`].
    pub fn set_consent(&mut self, now: Timestamp, has_consent: bool, outputs: &mut Vec<Output>) {
        self.set_sharing_policy(now, SharingPolicy { has_consent, ..self.sharing.policy }, outputs);
    }

    pub fn set_sharing_policy(&mut self, now: Timestamp, policy: SharingPolicy, outputs: &mut Vec<Output>) {
        // Frames can still be queued after the budget or the battery has ended sharing.
        if self.sharing.policy.has_consent && !policy.has_consent {
            outputs.push(Output::Radio(RadioCommand::Purge));
        }
        self.sharing.policy = policy;
        self.update_sharing(now, outputs);
        if !policy.has_consent {
            self.decline_unconfirmed_orders(outputs);
        }
    }

    /// Until the first call, the battery does not restrict sharing.
    pub fn set_battery(&mut self, now: Timestamp, battery: Battery, outputs: &mut Vec<Output>) {
        self.sharing.battery = Some(battery);
        self.update_sharing(now, outputs);
    }

    /// A phone whose app is about to be suspended ends its lease, so that its planner sends it no order or poll.
    /// Its requests continue for as long as it runs, and keep their capacity if its connections close.
    pub fn set_suspended(&mut self, now: Timestamp, is_suspended: bool, outputs: &mut Vec<Output>) {
        self.sharing.is_suspended = is_suspended;
        self.update_sharing(now, outputs);
        self.link.send_to_all_replicas(&PhoneMessage::SetSuspended { is_suspended }, outputs);
    }

    /// A new planner or session assumes that the app runs.
    pub(super) fn repeat_suspension_notice(&mut self, replica: ReplicaIndex, outputs: &mut Vec<Output>) {
        if self.sharing.is_suspended {
            self.link.send_to_replica(replica, PhoneMessage::SetSuspended { is_suspended: true }, outputs);
        }
    }

    /// A phone with stalled storage does not share. The driver discards the frames that wait for the storage.
    pub fn set_storage_stalled(&mut self, now: Timestamp, is_stalled: bool, outputs: &mut Vec<Output>) {
        self.sharing.is_storage_stalled = is_stalled;
        self.update_sharing(now, outputs);
        if is_stalled {
            self.decline_unconfirmed_orders(outputs);
        }
    }

    /// Returns an upper bound on the batch bytes of one transmission.
    fn get_transmission_bytes(&self) -> usize {
        let geometry = self.config.geometry;
        (geometry.symbol_bytes as usize + MAX_FRAME_OVERHEAD_BYTES) * usize::from(geometry.stripe_count)
    }

    /// Returns whether one more transmission fits the upload budget, of which placement may use the first half.
    fn has_upload_budget(&self, is_placement: bool) -> bool {
        let required_bytes = self.sharing.uploaded_bytes.saturating_add(self.get_transmission_bytes() as u64);
        let budget_bytes = self.sharing.policy.upload_budget_bytes;
        budget_bytes.is_none_or(|bytes| required_bytes <= if is_placement { bytes / 2 } else { bytes })
    }

    fn can_transmit(&self) -> bool {
        let Sharing { policy, battery, .. } = self.sharing;
        policy.has_consent
            && !self.sharing.is_storage_stalled
            && !self.sharing.is_suspended
            && self.radio_cell.is_some()
            && battery.is_none_or(|battery| battery.is_charging || battery.percent >= policy.min_battery_percent)
            && self.has_upload_budget(false)
    }

    /// Starts or stops sharing. Returns whether it did, in which case the replicas have been sent the status.
    pub(super) fn update_sharing(&mut self, now: Timestamp, outputs: &mut Vec<Output>) -> bool {
        if self.can_transmit() == self.is_sharing() {
            return false;
        }
        self.sharing.is_sharing ^= true;
        if !self.is_sharing() {
            self.link.send_to_planner(PhoneMessage::EndLease, outputs);
        }
        self.broadcast_status(outputs);
        if self.is_sharing() {
            self.start_recovery_encoding(outputs);
        } else {
            let requested: Vec<_> = self.downloads.iter().map(|download| download.content).collect();
            self.cancel_fetches(now, |fetch| !requested.contains(&fetch.content), outputs);
        }
        true
    }

    /// Answers the lease request that `replica` sent at `requested_at`, if the phone shares and obeys that replica.
    pub(super) fn renew_lease(&self, replica: ReplicaIndex, requested_at: Timestamp, outputs: &mut Vec<Output>) {
        if self.is_sharing() && self.link.get_planner() == Some(replica) {
            let has_placement_budget = self.has_upload_budget(true);
            self.link.send_to_planner(PhoneMessage::RenewLease { requested_at, has_placement_budget }, outputs);
        }
    }

    /// `is_current` says that the order has the phone's cell and epoch.
    pub(super) fn execute_order(
        &mut self,
        now: Timestamp,
        issuer: ReplicaIndex,
        order: Order,
        is_current: bool,
        outputs: &mut Vec<Output>,
    ) {
        let round = order.round;
        if !self.is_sharing() {
            self.link.send_to_replica(issuer, PhoneMessage::EndLease, outputs);
        }
        let last_batch = (is_current && self.is_sharing()).then(|| self.build_frames(&order, outputs));
        self.remove_damaged_clips(outputs);
        // Without a request, the renewal extends nothing, and only tells the planner to order no more placement.
        let has_reached_limit = order.is_placement && !self.has_upload_budget(true);
        if let Some(requested_at) = order.lease_requested_at.or(has_reached_limit.then_some(Timestamp(0))) {
            self.renew_lease(issuer, requested_at, outputs);
        }
        let Some(last_batch) = last_batch.filter(|batch| batch.byte_count() > 0) else {
            if order.is_result_requested {
                let message = PhoneMessage::OrderResult { round, outcome: OrderOutcome::Declined };
                self.link.send_to_replica(issuer, message, outputs);
            }
            return;
        };
        if !order.is_placement {
            self.retained.record_order(now, &order);
        }
        let confirmation = order.is_result_requested.then(|| self.allocate_id() as ConfirmationId);
        if let Some(id) = confirmation {
            if self.sharing.unconfirmed_orders.len() == MAX_UNCONFIRMED_ORDERS {
                self.sharing.unconfirmed_orders.remove(0);
            }
            self.sharing.unconfirmed_orders.push(UnconfirmedOrder { id, issuer, round, received_at: now });
        }
        outputs.push(Output::Radio(RadioCommand::Transmit { frames: last_batch.build(), confirmation }));
        self.update_sharing(now, outputs);
    }

    /// Transmits each batch that becomes full, and returns the last one.
    ///
    /// A term that the phone does not hold is left out of its XOR, which still serves the other receivers.
    fn build_frames(&mut self, order: &Order, outputs: &mut Vec<Output>) -> FrameBatchBuilder {
        let (geometry, transmission_bytes) = (self.config.geometry, self.get_transmission_bytes());
        let batch_capacity = MAX_BATCH_BYTES.min(order.transmissions.len() * transmission_bytes);
        let mut batch = FrameBatchBuilder::with_capacity(batch_capacity);
        let mut scratch = vec![0; 2 * geometry.piece_bytes() as usize];
        let (sum, operand) = scratch.split_at_mut(geometry.piece_bytes() as usize);
        for Transmission { terms, addressee } in order.transmissions.iter().take(MAX_ORDER_BYTES / transmission_bytes) {
            if !self.has_upload_budget(order.is_placement) {
                break;
            }
            let mut header = FrameHeader { round: order.round, stripe: 0, terms: Terms::new() };
            for &term in terms {
                let is_first = header.terms.is_empty();
                if self.read_verified_piece(term, if is_first { sum } else { operand }, outputs) {
                    header.terms.push(term);
                    if !is_first {
                        xor_into(sum, operand);
                    }
                }
            }
            if header.terms.is_empty() {
                continue;
            }
            if batch.byte_count() + transmission_bytes > MAX_BATCH_BYTES {
                let frames = std::mem::replace(&mut batch, FrameBatchBuilder::with_capacity(batch_capacity)).build();
                outputs.push(Output::Radio(RadioCommand::Transmit { frames, confirmation: None }));
            }
            let previous_bytes = batch.byte_count();
            for (stripe, symbol) in (0..geometry.stripe_count).zip(sum.chunks(geometry.symbol_bytes as usize)) {
                header.stripe = stripe;
                batch.push_frame(*addressee, &header, symbol);
            }
            self.sharing.uploaded_bytes += (batch.byte_count() - previous_bytes) as u64;
        }
        batch
    }

    pub(super) fn confirm_order(
        &mut self,
        now: Timestamp,
        id: ConfirmationId,
        outcome: TransmitOutcome,
        outputs: &mut Vec<Output>,
    ) {
        let is_delayed = |order: &UnconfirmedOrder| order.id == id && now - order.received_at > MAX_RADIO_DELAY;
        let outcome = match outcome {
            TransmitOutcome::Sent if self.sharing.unconfirmed_orders.iter().any(is_delayed) => OrderOutcome::Delayed,
            TransmitOutcome::Sent => OrderOutcome::Sent,
            TransmitOutcome::Dropped => OrderOutcome::Dropped,
        };
        self.report_order_results(|order| order.id == id, outcome, outputs);
    }

    /// Answers the orders whose frames the radio has discarded.
    pub(super) fn decline_unconfirmed_orders(&mut self, outputs: &mut Vec<Output>) {
        self.report_order_results(|_| true, OrderOutcome::Declined, outputs);
    }

    fn report_order_results(
        &mut self,
        predicate: impl Fn(&mut UnconfirmedOrder) -> bool,
        outcome: OrderOutcome,
        outputs: &mut Vec<Output>,
    ) {
        for UnconfirmedOrder { issuer, round, .. } in self.sharing.unconfirmed_orders.extract_if(.., predicate) {
            self.link.send_to_replica(issuer, PhoneMessage::OrderResult { round, outcome }, outputs);
        }
    }
}
