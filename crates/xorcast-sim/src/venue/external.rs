//! A venue whose replicas are real processes. The caller advances it with the real clock, and carries the messages
//! between them and the phones. A process can have one such venue, and no other simulation.

use std::path::Path;
use std::time::Duration;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use xorcast_coding::SigningKey;
use xorcast_control::Command;
use xorcast_phone_core::placement::Placement;
use xorcast_phone_core::{Output, Phone, RoutedMessage, SessionMessage, route_message};
use xorcast_proto::{Assignment, CoordinatorMessage, PhoneId, PhoneMessage, ReplicaIndex, Timestamp};
use xorcast_workload::{EventKind, Workload, WorkloadError};

use super::Venue;
use crate::context::{Context, set_time_zero, to_timestamp};
use crate::message::{Message, PhoneInput, ReplicaStatus};
use crate::phone::PhoneNode;
use crate::runtime::Runtime;
use crate::{SimulationError, SimulationOptions};

pub struct ExternalContext<'a>(Context<'a>);

/// A stopped phone with a filled cache.
pub struct FilledPhone(PhoneNode);

impl<'a> ExternalContext<'a> {
    /// The keys are the real cluster's. It encodes every clip now, because that would delay a window.
    pub fn new(
        workload: &'a Workload,
        options: &'a SimulationOptions,
        coordinator_key: SigningKey,
        origin_key: SigningKey,
    ) -> Self {
        let context = Context::with_keys(workload, options, coordinator_key, origin_key, true);
        context.library.versions.par_iter().for_each(|version| _ = version.pieces.get_piece(0));
        Self(context)
    }

    /// Returns the workload's phone with `index`, and one report that has the effect of all those of its fill.
    pub fn fill_phone(&self, index: usize, assignment: Assignment) -> (FilledPhone, PhoneMessage) {
        let (node, reports) = PhoneNode::new(&self.0, index, assignment);
        let mut latest_holdings = std::collections::BTreeMap::new();
        for report in reports {
            if let Command::RecordPlacement { holdings, .. } = report {
                latest_holdings.extend(holdings.into_iter().map(|holding| (holding.content, holding)));
            }
        }
        let (sequence, holdings) = (node.placement.recorded_sequence, latest_holdings.into_values().collect());
        (FilledPhone(node), PhoneMessage::ReportPlacement { sequence, is_full: true, holdings })
    }
}

/// Its methods take the index of a phone in the workload.
pub struct ExternalVenue<'a> {
    venue: Venue<'a>,
    phone_indexes: FxHashMap<PhoneId, usize>,
}

impl<'a> ExternalVenue<'a> {
    /// The venue's time starts [`super::CONNECTION_TIME_S`] before the workload's.
    pub fn new(
        context: &'a ExternalContext<'a>,
        phones: Vec<FilledPhone>,
        time_zero: Timestamp,
        output_directory: &Path,
    ) -> Result<Self, SimulationError> {
        set_time_zero(time_zero);
        let mut venue = Venue::create_empty(&context.0, output_directory)?;
        for FilledPhone(node) in phones {
            venue.cells[venue.phone_cells[&node.id].0 as usize].add_phone(venue.now, node);
        }
        Ok(Self { venue, phone_indexes: context.0.workload.phones.iter().map(|phone| phone.id).zip(0..).collect() })
    }

    /// Returns the end of the last window.
    pub fn get_time(&self) -> Timestamp {
        self.venue.now
    }

    pub fn to_timestamp(&self, time_s: f64) -> Timestamp {
        to_timestamp(time_s)
    }

    pub fn are_requests_finished(&self) -> bool {
        self.venue.finished_requests.len() == self.venue.request_count
    }

    /// Returns the workload's events of the window. A message between a phone and an origin can be a window late.
    pub fn run_window(&mut self, end: Timestamp) -> Result<Vec<EventKind>, SimulationError> {
        let venue = &mut self.venue;
        let (window, first_index) = (venue.now..end.max(venue.now), venue.next_event_index);
        venue.dispatch_window_events(&window);
        // The modelled replicas never start, but the modelled origins need their votes.
        let status = ReplicaStatus { is_ready: true, ..ReplicaStatus::default() };
        venue.run_cells(&window, &vec![status; venue.coordinator.view.statuses.len()])?;
        venue.coordinator.mailbox = Default::default();
        Ok(venue.context.workload.events[first_index..venue.next_event_index].iter().map(|event| event.kind).collect())
    }

    /// Returns each message with the time at which its phone has sent it.
    pub fn take_sent_messages(&mut self) -> Vec<(Timestamp, usize, ReplicaIndex, PhoneMessage)> {
        let messages = self.venue.cells.iter_mut().flat_map(|cell| cell.runtime.records.external_messages.drain(..));
        messages.map(|(time, phone, replica, message)| (time, self.phone_indexes[&phone], replica, message)).collect()
    }

    /// Returns the one-way delay between the phone and a server.
    pub fn get_delay(&self, index: usize) -> Duration {
        self.venue.context.get_delay(self.venue.context.workload.phones[index].id)
    }

    fn get_node(&self, index: usize) -> &PhoneNode {
        let id = self.venue.context.workload.phones[index].id;
        &self.venue.cells[self.venue.phone_cells[&id].0 as usize].phones[&id]
    }

    fn update_node(&mut self, index: usize, update: impl FnOnce(&mut PhoneNode, Timestamp, &mut Runtime)) {
        let (id, now) = (self.venue.context.workload.phones[index].id, self.venue.now);
        let cell = &mut self.venue.cells[self.venue.phone_cells[&id].0 as usize];
        update(cell.phones.get_mut(&id).expect("the venue knows each phone's cell"), now, &mut cell.runtime);
    }

    /// Returns `None` while the phone is stopped or paused.
    pub fn get_running_phone(&self, index: usize) -> Option<&Phone> {
        self.get_node(index).get_running_phone()
    }

    pub fn get_placement(&self, index: usize) -> &Placement {
        self.get_node(index).get_placement()
    }

    pub fn has_open_requests(&self, index: usize) -> bool {
        !self.get_node(index).client.open_requests.is_empty()
    }

    pub fn call_phone(&mut self, index: usize, call: impl FnOnce(&mut Phone, Timestamp, &mut Vec<Output>)) {
        self.update_node(index, |node, now, runtime| node.call_external(now, runtime, call));
    }

    /// The phone's placement uses the connection only with `carries_placement`.
    pub fn open_session(&mut self, index: usize, replica: ReplicaIndex, carries_placement: bool) {
        self.update_node(index, |node, now, runtime| {
            node.open_external_session(now, replica, carries_placement, runtime)
        });
    }

    pub fn close_session(&mut self, index: usize, replica: ReplicaIndex) {
        self.update_node(index, |node, now, runtime| node.close_external_session(now, replica, runtime));
    }

    /// Passes `message` to a running phone after its link's delay. Returns a message that no state machine handles.
    pub fn receive_message(
        &mut self,
        index: usize,
        replica: ReplicaIndex,
        message: CoordinatorMessage,
    ) -> Option<SessionMessage> {
        let phone = self.get_running_phone(index)?;
        match route_message(replica, message, || phone) {
            RoutedMessage::Session(message) => return Some(message),
            RoutedMessage::Stale => {}
            RoutedMessage::Delivery(message) | RoutedMessage::Placement(message) => {
                let (id, time) = (self.get_node(index).id, self.venue.now + self.get_delay(index));
                self.venue.route_message(time, Message::Phone(id, PhoneInput::Coordinator(replica, message)));
            }
        }
        None
    }

    /// Returns the statistics. The caller replaces the files of the orders, the placement state and the versions.
    pub fn write_result_files(self, directory: &Path) -> Result<serde_json::Value, WorkloadError> {
        self.venue.write_result_files(directory)
    }
}
