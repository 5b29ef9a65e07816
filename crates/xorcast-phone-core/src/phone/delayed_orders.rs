//! Holds the orders of a starved planner until their time on the bus. Consent, cell and epoch are checked again then.

use std::time::Duration;

use xorcast_proto::timing::{MAX_ORDER_DELAY, MAX_RADIO_DELAY};
use xorcast_proto::{Order, ReplicaIndex, Timestamp};

use super::Phone;
use crate::Output;

/// Further orders are declined.
const MAX_DELAYED_ORDERS: usize = 256;

pub(super) struct DelayedOrder {
    pub due_at: Timestamp,
    issuer: ReplicaIndex,
    order: Order,
}

impl Phone {
    pub(super) fn handle_order(
        &mut self,
        now: Timestamp,
        issuer: ReplicaIndex,
        mut order: Order,
        delay: Duration,
        outputs: &mut Vec<Output>,
    ) {
        let is_current =
            self.is_order_current(&order) || self.adopt_epoch(now, issuer, (order.cell, order.epoch), None, outputs);
        let is_current = is_current && self.link.planner_clock.record_order(now, order.sent_at);
        let can_wait = delay <= MAX_ORDER_DELAY && self.delayed_orders.len() < MAX_DELAYED_ORDERS;
        if !delay.is_zero() && can_wait && is_current && self.is_sharing() {
            // A later answer would measure the delay as a round trip.
            if let Some(requested_at) = order.lease_requested_at.take() {
                self.renew_lease(issuer, requested_at, outputs);
            }
            self.delayed_orders.push(DelayedOrder { due_at: now + delay, issuer, order });
        } else {
            self.execute_order(now, issuer, order, is_current && delay.is_zero(), outputs);
        }
    }

    /// An order whose time has passed during a stall is declined, because later rounds have the bus.
    pub(super) fn execute_due_orders(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        while let Some(index) = self.delayed_orders.iter().position(|delayed| delayed.due_at <= now) {
            let DelayedOrder { due_at, issuer, order } = self.delayed_orders.remove(index);
            let is_current = self.is_order_current(&order) && now - due_at <= MAX_RADIO_DELAY;
            self.execute_order(now, issuer, order, is_current, outputs);
        }
    }

    fn is_order_current(&self, order: &Order) -> bool {
        (order.cell, Some(order.epoch)) == (self.get_cell(), self.get_epoch())
    }
}
