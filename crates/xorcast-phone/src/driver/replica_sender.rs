//! The two transports to one replica.

use std::sync::Arc;

use parking_lot::Mutex;
use xorcast_net::{DatagramClient, MessageSender, get_timestamp};
use xorcast_phone_core::{LIVENESS_ECHO_ID, LivenessMonitor};
use xorcast_proto::{PhoneMessage, ReplicaIndex};

pub(super) struct ReplicaSender {
    pub replica: ReplicaIndex,
    pub stream: MessageSender,
    pub datagrams: Arc<DatagramClient>,
    pub liveness: Arc<Mutex<LivenessMonitor>>,
}

impl ReplicaSender {
    /// Returns false if the connection is ending.
    pub fn send(&self, message: &PhoneMessage) -> bool {
        self.liveness.lock().record_sent_message(self.replica, message);
        if message.tolerates_loss() && self.datagrams.send_message(message) {
            return true;
        }
        self.stream.send(message)
    }

    pub fn send_echo(&self) {
        if self.liveness.lock().start_echo(get_timestamp(), self.replica) {
            self.send_started_echo();
        }
    }

    pub fn send_started_echo(&self) {
        self.stream.send(&PhoneMessage::Echo { id: LIVENESS_ECHO_ID });
    }
}
