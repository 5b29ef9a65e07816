//! A phone's connections to replicas that are real processes.

use xorcast_control::Session;
use xorcast_phone_core::placement::Placement;
use xorcast_phone_core::{Output, Phone};
use xorcast_proto::{ReplicaIndex, Timestamp};

use super::PhoneNode;
use crate::runtime::Runtime;

impl PhoneNode {
    pub fn get_running_phone(&self) -> Option<&Phone> {
        self.process.as_ref().filter(|_| self.pause_backlog.is_none()).map(|process| &process.phone)
    }

    pub fn get_placement(&self) -> &Placement {
        &self.placement.machine
    }

    pub fn call_external(
        &mut self,
        now: Timestamp,
        runtime: &mut Runtime,
        call: impl FnOnce(&mut Phone, Timestamp, &mut Vec<Output>),
    ) {
        self.call_phone(now, runtime, |phone, outputs| call(phone, now, outputs));
    }

    pub fn open_external_session(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        carries_placement: bool,
        runtime: &mut Runtime,
    ) {
        let Some(process) = &mut self.process else { return };
        // The session only marks the connection as open.
        let session = Session::open(&runtime.context.parameters, self.id, now.0, &mut Vec::new());
        process.sessions[usize::from(replica.0)] = Some(session);
        self.call_phone(now, runtime, |phone, outputs| phone.handle_replica_connected(now, replica, outputs));
        self.placement.machine.set_replica_connected(replica, carries_placement);
        self.poll_placement(now, runtime);
    }

    pub fn close_external_session(&mut self, now: Timestamp, replica: ReplicaIndex, runtime: &mut Runtime) {
        let Some(process) = &mut self.process else { return };
        process.sessions[usize::from(replica.0)] = None;
        self.call_phone(now, runtime, |phone, _| phone.handle_replica_disconnected(replica));
        self.placement.machine.set_replica_connected(replica, false);
        self.poll_placement(now, runtime);
    }
}
