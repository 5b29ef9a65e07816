//! Reads the cached pieces of an order or of received frames into the page cache, before the state machine needs them.
//!
//! Slow storage then delays only that input, and uses up none of the state machine's wait limit.

use std::sync::Arc;

use tokio::sync::mpsc;
use xorcast_net::get_timestamp;
use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::{CoordinatorMessage, FrameHeader, ReplicaIndex, Term, Timestamp};
use xorcast_radio::{EventBatch, RadioEvent};

use super::Driver;

/// A further order reaches the state machine without a read-ahead.
pub(super) const MAX_QUEUED_ORDERS: usize = 256;

pub(super) struct QueuedOrder {
    received_at: Timestamp,
    issuer: ReplicaIndex,
    message: CoordinatorMessage,
    terms: Vec<Term>,
}

impl Driver {
    /// Returns `message` unless it is an order that has to wait for the storage, or a lease request.
    /// A renewal that overtook the queued orders would make the planner send further ones.
    pub(super) fn queue_order(&self, issuer: ReplicaIndex, message: CoordinatorMessage) -> Option<CoordinatorMessage> {
        let transmissions = message.get_order().into_iter().flat_map(|order| &order.transmissions);
        let terms = transmissions.flat_map(|transmission| transmission.terms.iter().copied());
        let terms: Vec<_> = terms.filter(|&term| self.storage.cache.can_read_block(term)).collect();
        if (!terms.is_empty() || matches!(message, CoordinatorMessage::RequestLease { .. }))
            && let Ok(permit) = self.queued_orders.try_reserve()
        {
            permit.send(QueuedOrder { received_at: get_timestamp(), issuer, message, terms });
            return None;
        }
        Some(message)
    }

    pub(super) async fn run_queued_orders(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedOrder>) {
        while let Some(QueuedOrder { received_at, issuer, mut message, terms }) = queue.recv().await {
            self.read_pieces_ahead(&terms, || self.status.borrow().is_sharing).await;
            self.update_delivery_state(|state, now| {
                if now - received_at > LEASE_DURATION {
                    state.pause_sharing(now);
                }
                if let CoordinatorMessage::DelayedOrder { delay, .. } = &mut message {
                    *delay = delay.saturating_sub(now - received_at);
                }
                state.machine.handle_coordinator_message(now, issuer, message, &mut state.outputs);
            });
        }
    }

    /// Returns the terms that the phone can need to decode the XOR frames of `events`, and whose reads can block.
    pub(super) fn list_blocking_terms(&self, events: &EventBatch) -> Vec<Term> {
        let mut transmissions = Vec::new();
        for event in events.iter() {
            if let RadioEvent::Frame { frame, .. } = event
                && let Ok((FrameHeader { terms, .. }, _)) = FrameHeader::parse(frame)
                && terms.len() > 1
                && !transmissions.iter().rev().any(|earlier| *earlier == terms)
            {
                transmissions.push(terms);
            }
        }
        let state = self.delivery.lock();
        transmissions.retain(|terms| state.machine.count_needed_terms(terms) == 1);
        drop(state);
        transmissions.into_iter().flatten().filter(|&term| self.storage.cache.can_read_block(term)).collect()
    }

    /// Stops when `is_needed` returns `false`, or a read times out. The state machine then finds the stall at once.
    pub(super) async fn read_pieces_ahead(&self, terms: &[Term], is_needed: impl Fn() -> bool) {
        for &term in terms {
            let storage = self.storage.clone();
            if !is_needed() || !self.wait_limit.await_operation(move || storage.cache.read_piece_ahead(term)).await {
                return;
            }
        }
    }
}
