//! The two transports to one replica.

use std::sync::Arc;

use xorcast_net::{DatagramClient, MessageSender};
use xorcast_proto::PhoneMessage;

pub(super) struct ReplicaSender {
    pub stream: MessageSender,
    pub datagrams: Arc<DatagramClient>,
}

impl ReplicaSender {
    /// Returns false if the connection is ending.
    pub fn send(&self, message: &PhoneMessage) -> bool {
        (message.tolerates_loss() && self.datagrams.send_message(message)) || self.stream.send(message)
    }
}
