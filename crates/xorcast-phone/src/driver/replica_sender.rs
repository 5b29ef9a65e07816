//! The two transports to one replica, and the test of its liveness.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_net::{DatagramClient, MessageSender, get_timestamp};
use xorcast_phone_core::{ConnectionLiveness, LivenessAction};
use xorcast_proto::PhoneMessage;

/// The echoes of a resumption have higher IDs.
pub(super) const LIVENESS_ECHO_ID: u64 = 0;

pub(super) struct ReplicaSender {
    pub stream: MessageSender,
    pub datagrams: Arc<DatagramClient>,
    pub liveness: Arc<Mutex<ConnectionLiveness>>,
}

impl ReplicaSender {
    /// Returns false if the connection is ending.
    pub fn send(&self, message: &PhoneMessage) -> bool {
        if message.tolerates_loss() && self.datagrams.send_message(message) {
            return true;
        }
        if !matches!(message, PhoneMessage::Progress(progress) if progress.is_ack_optional) {
            self.liveness.lock().record_sent_message();
        }
        self.stream.send(message)
    }

    pub fn send_echo(&self) {
        if self.liveness.lock().start_echo(get_timestamp()) {
            self.stream.send(&PhoneMessage::Echo { id: LIVENESS_ECHO_ID });
        }
    }

    /// `elapsed` is the app's running time since the previous call.
    pub fn check_liveness(&self, elapsed: Duration) {
        let action = self.liveness.lock().advance_time(elapsed);
        match action {
            Some(LivenessAction::SendEcho) => self.send_echo(),
            Some(LivenessAction::Close) => self.stream.close(),
            None => {}
        }
    }
}
