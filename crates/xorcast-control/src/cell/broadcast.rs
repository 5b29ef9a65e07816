//! Sends one message to all of a cell's phones, over several ticks.
//!
//! Every phone answers. Sent at once for several cells, these packets delay orders and heartbeats enough to cause
//! further takeovers (journal/takeover-storm.md).

use xorcast_proto::{CoordinatorMessage, PhoneId};

use crate::Output;

/// Enough for the requesters, and for the sharers that a planner needs to start.
pub(super) const FIRST_BATCH_SIZE: usize = 300;
const BATCH_SIZE: usize = 50;
/// For a message whose answer can be a TLS handshake.
const SLOW_BATCH_SIZE: usize = 15;

pub(super) struct Broadcast {
    message: CoordinatorMessage,
    phones: std::vec::IntoIter<PhoneId>,
    batch_size: usize,
    later_batch_size: usize,
}

impl Broadcast {
    /// `phones` is in sending order.
    pub(super) fn new(message: CoordinatorMessage, phones: Vec<PhoneId>) -> Self {
        Self { message, phones: phones.into_iter(), batch_size: FIRST_BATCH_SIZE, later_batch_size: BATCH_SIZE }
    }

    pub(super) fn new_slow(message: CoordinatorMessage, phones: Vec<PhoneId>) -> Self {
        Self { batch_size: SLOW_BATCH_SIZE, later_batch_size: SLOW_BATCH_SIZE, ..Self::new(message, phones) }
    }

    /// Returns the remainder, if any.
    pub(super) fn send_batch(mut self, outputs: &mut Vec<Output>) -> Option<Self> {
        let batch = self.phones.by_ref().take(std::mem::replace(&mut self.batch_size, self.later_batch_size));
        outputs.extend(batch.map(|phone| Output::Phone { phone, message: self.message.clone() }));
        (self.phones.len() > 0).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_phone_gets_the_message_in_bounded_batches() {
        let mut broadcast = Some(Broadcast::new(CoordinatorMessage::Probe, (0..420).map(PhoneId).collect()));
        let mut batch_sizes = Vec::new();
        while let Some(remainder) = broadcast {
            let mut outputs = Vec::new();
            broadcast = remainder.send_batch(&mut outputs);
            batch_sizes.push(outputs.len());
        }
        assert_eq!(batch_sizes, [300, 50, 50, 20]);
    }
}
