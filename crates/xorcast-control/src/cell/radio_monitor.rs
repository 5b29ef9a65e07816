//! Tells whether a cell's radio works. The planner's estimate of the bus rate does not: it has a lower limit, and it
//! changes only when a sender reports back.

use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use xorcast_proto::{OrderOutcome, PhoneId, PhoneMessage, Timestamp};

use crate::Output;

/// The bus is silent when none of the last [`MIN_UNCONFIRMED_COUNT`] or more sampled orders has been confirmed as
/// sent, and the first of them is this old.
const SILENCE_DURATION: Duration = Duration::from_secs(2);
const MIN_UNCONFIRMED_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RadioState {
    /// Also if the cell is empty, or nothing has been ordered yet.
    #[default]
    Working,
    /// The cell has phones, and none of them has a radio link.
    Disconnected,
    /// Ordered transmissions do not leave the senders' radios.
    Silent,
}

#[derive(Default)]
pub(super) struct RadioMonitor {
    linked_phones: FxHashSet<PhoneId>,
    /// The sampled orders since the last one that was sent: the time of the first, and their count.
    unconfirmed: Option<(Timestamp, u32)>,
}

impl RadioMonitor {
    pub(super) fn record_message(&mut self, phone: PhoneId, message: &PhoneMessage) {
        match message {
            PhoneMessage::Status(status) if status.has_radio => _ = self.linked_phones.insert(phone),
            PhoneMessage::Status(_) => self.remove_phone(phone),
            PhoneMessage::OrderResult { outcome: OrderOutcome::Sent | OrderOutcome::Delayed, .. } => {
                self.clear_orders()
            }
            _ => {}
        }
    }

    pub(super) fn record_outputs(&mut self, now: Timestamp, outputs: &[Output]) {
        for output in outputs {
            if let Output::Phone { message, .. } = output
                && let Some(order) = message.get_order()
                && order.is_result_requested
            {
                let (_, count) = self.unconfirmed.get_or_insert((now, 0));
                *count = count.saturating_add(1);
            }
        }
    }

    pub(super) fn clear_orders(&mut self) {
        self.unconfirmed = None;
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.linked_phones.remove(&phone);
    }

    pub(super) fn get_state(&self, now: Timestamp, phone_count: usize) -> RadioState {
        match self.unconfirmed {
            _ if phone_count == 0 => RadioState::Working,
            _ if self.linked_phones.is_empty() => RadioState::Disconnected,
            Some((first, MIN_UNCONFIRMED_COUNT..)) if now - first >= SILENCE_DURATION => RadioState::Silent,
            _ => RadioState::Working,
        }
    }
}
