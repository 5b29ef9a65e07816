//! Counts the messages that test a phone's connections. No simulated connection dies silently, so they are not delivered.

use std::ops::Range;
use std::time::Duration;

use xorcast_phone_core::{LIVENESS_ECHO_ID, LIVENESS_POLL_INTERVAL, ProbeAction, ProbePolicy};
use xorcast_proto::{CoordinatorMessage, PhoneId, PhoneMessage, ReplicaIndex, Timestamp};

use super::PhoneNode;
use crate::runtime::Runtime;

/// The phones poll in this many groups, by their IDs.
const GROUP_COUNT: u64 = 10;

/// Returns the test of whether a phone polls in `window`, unless none does.
pub(crate) fn select_polling_phones(window: &Range<Timestamp>) -> Option<impl Fn(PhoneId) -> bool> {
    let step: Duration = LIVENESS_POLL_INTERVAL / GROUP_COUNT as u32;
    let [start_index, end_index] = [window.start, window.end].map(|time| time.0 / step.as_micros() as u64);
    (start_index < end_index).then_some(move |phone: PhoneId| phone.0 % GROUP_COUNT == end_index % GROUP_COUNT)
}

impl PhoneNode {
    pub fn poll_connections(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let Some(process) = self.process.as_mut().filter(|_| self.pause_backlog.is_none()) else { return };
        let policy = ProbePolicy::new(&process.phone, true, process.sessions.len());
        for (replica, action) in process.liveness.advance_time(now, policy) {
            match action {
                ProbeAction::SendEcho => {
                    count_echo(runtime);
                    process.liveness.record_received_bytes(replica);
                    process.liveness.finish_echo(now, replica);
                }
                ProbeAction::SendStatus => {
                    let message = PhoneMessage::Status(process.phone.get_status());
                    runtime.counters.status_bytes += runtime.counters.add_control_message(&message);
                    process.liveness.record_sent_message(replica, &message);
                }
                ProbeAction::Close => unreachable!("every echo has its reply at once"),
            }
        }
    }

    /// A resumed app tests each of its connections.
    pub(super) fn count_resumption_echoes(&self, runtime: &mut Runtime) {
        let replicas = (0..runtime.context.workload.scenario.coordinator_count).map(ReplicaIndex);
        for _ in replicas.filter(|&replica| self.pause_backlog.is_some() && self.is_connected(replica)) {
            count_echo(runtime);
        }
    }
}

pub(super) fn count_echo(runtime: &mut Runtime) {
    runtime.counters.add_control_message(&PhoneMessage::Echo { id: LIVENESS_ECHO_ID });
    runtime.counters.add_control_message(&CoordinatorMessage::EchoReply { id: LIVENESS_ECHO_ID });
}
