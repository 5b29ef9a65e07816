//! The queues and records of one cell, to which its phones write.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use xorcast_phone_core::JobWorkspace;
use xorcast_proto::{CellId, PhoneId, ReplicaIndex, Timestamp};
use xorcast_radio::{RadioCommand, RadioEvent};
use xorcast_workload::{FrameRecord, OrderRecord, TrafficRecord};

use crate::context::Context;
use crate::message::{Mailbox, Message, OriginInput, Outbox};
use crate::phone::ClientRequest;
use crate::statistics::Counters;

/// What a phone uses of its cell.
pub(crate) struct Runtime<'a> {
    pub context: &'a Context<'a>,
    pub cell: CellId,
    pub mailbox: Mailbox,
    /// Messages for nodes outside this cell.
    pub outbox: Outbox,
    pub timers: BinaryHeap<Reverse<(Timestamp, PhoneId)>>,
    /// Buffered, because the bus is borrowed while it delivers frames.
    pub radio_commands: Vec<(PhoneId, RadioCommand)>,
    /// Present exactly while the radio is paused. It has what the radio will tell the phones afterwards.
    pub withheld_radio_events: Option<Vec<(PhoneId, RadioEvent<'static>)>>,
    pub phone_outputs: Vec<xorcast_phone_core::Output>,
    pub control_outputs: Vec<xorcast_control::Output>,
    pub workspace: JobWorkspace,
    pub accepted_request_count: usize,
    /// Airtime of the frames that have ended in the current window.
    pub window_airtime_s: f64,
    pub records: Records,
    pub counters: Counters,
}

/// The venue collects these after each window.
#[derive(Default)]
pub(crate) struct Records {
    pub requests: Vec<ClientRequest>,
    /// The request, the time and the share of each seek in a clip that was already complete.
    pub completed_seeks: Vec<(xorcast_proto::RequestSerial, f64, f64)>,
    pub frames: Vec<FrameRecord>,
    pub traffic: Vec<TrafficRecord>,
    pub orders: Vec<OrderRecord>,
    /// For real replicas, each with the time at which its phone has sent it.
    pub external_messages: Vec<(Timestamp, PhoneId, ReplicaIndex, xorcast_proto::PhoneMessage)>,
    pub error: Option<crate::SimulationError>,
}

impl Runtime<'_> {
    /// Sends `control_outputs`, which the session of `phone` at `replica` has pushed, over the control network.
    pub fn send_session_outputs(&mut self, now: Timestamp, phone: PhoneId, replica: ReplicaIndex) {
        let time = now + self.context.get_delay(phone);
        for output in self.control_outputs.drain(..) {
            match Message::from_output(replica, output) {
                message @ Message::Controller(cell, ..) if cell == self.cell => self.mailbox.push(time, message),
                message => self.outbox.push((time, message)),
            }
        }
    }

    pub fn send_to_origin(&mut self, now: Timestamp, phone: PhoneId, origin: u8, input: OriginInput) {
        self.outbox.push((now + self.context.get_delay(phone), Message::Origin(origin, Box::new(input))));
    }
}
