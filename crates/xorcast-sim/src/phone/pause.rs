//! A suspended phone process. It runs no timer and misses every frame; all other input waits in its sockets.
//!
//! The servers keep its connections. A replica closes one only at 1 MiB of unsent messages, and stops sending orders
//! when the consent lease expires. An origin closes one only when it is idle, which loses no response.

use xorcast_proto::Timestamp;
use xorcast_radio::{Bus, RadioEvent};

use super::PhoneNode;
use crate::message::{PhoneInput, ReplicaStatus};
use crate::runtime::Runtime;

/// What has arrived for a paused process, in order.
#[derive(Default)]
pub(super) struct InputBacklog(Vec<QueuedInput>);

enum QueuedInput {
    Message(PhoneInput),
    Radio(RadioEvent<'static>),
}

impl InputBacklog {
    pub fn push_message(&mut self, input: PhoneInput) {
        self.0.push(QueuedInput::Message(input));
    }

    pub fn push_radio_event(&mut self, event: RadioEvent<'_>) {
        self.0.push(QueuedInput::Radio(match event {
            RadioEvent::Frame { .. } => return,
            RadioEvent::Cell(cell) => RadioEvent::Cell(cell),
            RadioEvent::Confirmation { id, outcome } => RadioEvent::Confirmation { id, outcome },
        }));
    }
}

impl PhoneNode {
    /// Does nothing unless the process is paused.
    pub(super) fn resume_process(
        &mut self,
        now: Timestamp,
        statuses: &[ReplicaStatus],
        bus: &mut Bus,
        runtime: &mut Runtime,
    ) {
        let Some(InputBacklog(inputs)) = self.pause_backlog.take() else { return };
        self.placement.machine.handle_resumption(now);
        // In a real process, the expired timers race with the readable sockets.
        if self.rng.bool() {
            self.handle_timeouts(now, runtime);
        }
        for input in inputs {
            match input {
                // A handshake makes no progress during the pause.
                QueuedInput::Message(PhoneInput::Connect(replica)) => self.schedule_connection(now, replica, runtime),
                QueuedInput::Message(input) => self.handle_input(now, input, statuses, bus, runtime),
                QueuedInput::Radio(event) => self.handle_radio_event(now, event, runtime),
            }
        }
        self.handle_timeouts(now, runtime);
    }
}
