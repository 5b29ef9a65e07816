//! What the phone library's driver adds to the state machines: it opens, probes and reopens the connections, follows
//! the catalog, and asks for proofs.
//!
//! Both connections of a phone end at the measured replica, which thus has as many standby connections as in a venue.
//! The standby connection has another phone ID, and names a cell without phones that another replica plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::Listing;
use xorcast_net::get_timestamp;
use xorcast_phone_core::{
    LIVENESS_ECHO_ID, LIVENESS_POLL_INTERVAL, LivenessMonitor, ProbeAction, ProbePolicy, SessionMessage,
};
use xorcast_proto::timing::HANDSHAKE_ROUND_TRIPS;
use xorcast_proto::{
    CatalogMessage, CatalogRequest, CellId, FillReport, ListingSummary, PhoneMessage, ReplicaIndex, Timestamp,
};
use xorcast_sim::ExternalVenue;
use xorcast_workload::{EventKind, Workload};

use crate::relay::{ConnectionId, RelayCommand, RelayEvent, RelayPool};

/// The phones connect within this time.
const START_DURATION: Duration = Duration::from_secs(6);
const RECONNECT_DELAY: Duration = Duration::from_millis(400);
const MAX_SHARER_DELAY: Duration = Duration::from_secs(90);
const RESUMPTION_ECHO_ID: u64 = 1;

/// The indexes by which the phones know their two replicas.
#[derive(Clone, Copy)]
pub struct Roles {
    pub planner: ReplicaIndex,
    pub standby: ReplicaIndex,
    /// The cell that the standby connections name.
    pub standby_cell: CellId,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum ConnectionState {
    /// The phone opens it from this time on, or earlier on demand.
    Closed(Timestamp),
    #[default]
    Unused,
    Connecting,
    Open,
}

#[derive(Default)]
struct Connection {
    state: ConnectionState,
    serial: u32,
}

struct PhoneConnections {
    /// The planner's, then the standby's, as in `tokens`.
    connections: [Connection; 2],
    tokens: [String; 2],
    /// The events that have arrived during a suspension.
    backlog: Vec<(ConnectionId, RelayEvent)>,
    liveness: LivenessMonitor,
    listing: Arc<Listing>,
    is_listing_requested: bool,
}

enum Action {
    Command(ConnectionId, RelayCommand),
    Poll(usize),
}

pub struct Connections<'a> {
    pub venue: ExternalVenue<'a>,
    workload: &'a Workload,
    roles: Roles,
    relays: RelayPool,
    phones: Vec<PhoneConnections>,
    /// Keyed by the due time and a serial.
    actions: BTreeMap<(Timestamp, u64), Action>,
    action_count: u64,
    rng: fastrand::Rng,
    /// Until then, phones without a planner report that, so that the measured replica takes every cell over.
    start_time: Timestamp,
    pub handshake_count: u64,
    pub message_count: u64,
    /// The number of failed attempts to connect, by error.
    pub failure_counts: BTreeMap<String, u64>,
    pub relay_delays: Vec<(Timestamp, Duration)>,
}

impl<'a> Connections<'a> {
    pub fn new(
        venue: ExternalVenue<'a>,
        workload: &'a Workload,
        roles: Roles,
        relays: RelayPool,
        tokens: Vec<[String; 2]>,
        listing: Listing,
    ) -> Self {
        let (now, listing) = (venue.get_time(), Arc::new(listing));
        let mut rng = fastrand::Rng::with_seed(workload.scenario.seed);
        let create_phone = |tokens| PhoneConnections {
            connections: Default::default(),
            tokens,
            backlog: Vec::new(),
            liveness: LivenessMonitor::new(rng.f64()),
            listing: listing.clone(),
            is_listing_requested: false,
        };
        let mut connections = Self {
            start_time: venue.to_timestamp(workload.get_start_time_s()),
            phones: tokens.into_iter().map(create_phone).collect(),
            venue,
            workload,
            roles,
            relays,
            actions: BTreeMap::new(),
            action_count: 0,
            rng,
            handshake_count: 0,
            message_count: 0,
            failure_counts: BTreeMap::new(),
            relay_delays: Vec::new(),
        };
        // The replica would close the connections of the phones that are suspended from the start.
        let mut is_suspended = vec![false; workload.phones.len()];
        for event in workload.events.iter().take_while(|event| event.time_s <= workload.get_start_time_s()) {
            if let EventKind::PhonePause { phone } = event.kind {
                is_suspended[phone] = true;
            }
        }
        for (index, is_suspended) in is_suspended.into_iter().enumerate() {
            let start = if is_suspended { connections.start_time + LIVENESS_POLL_INTERVAL } else { now };
            let delay = START_DURATION.mul_f64(connections.rng.f64());
            connections.schedule_action(start + delay, Action::Poll(index));
        }
        connections
    }

    /// Advances the venue to the current time, and exchanges its messages with the relays.
    pub fn run_window(&mut self) -> anyhow::Result<()> {
        for (id, event) in self.relays.take_events() {
            self.message_count += u64::from(matches!(event, RelayEvent::Message(_) | RelayEvent::Datagram(_)));
            self.handle_relay_event(id, event);
        }
        let events = self.venue.run_window(get_timestamp())?;
        events.into_iter().for_each(|kind| self.handle_workload_event(kind));
        for (time, index, replica, message) in self.venue.take_sent_messages() {
            self.send_message(time, index, replica == self.roles.standby, message);
        }
        let now = get_timestamp();
        while let Some(entry) = self.actions.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                Action::Command(id, command) => self.relays.queue_command(id, command),
                Action::Poll(index) => self.poll_phone(index),
            }
        }
        self.relays.flush_commands()
    }

    pub fn ping_relays(&self) {
        for phone_index in 0..self.relays.count_relays() {
            let id = ConnectionId { phone_index, is_standby: false, serial: 0 };
            self.relays.queue_command(id, RelayCommand::Ping(get_timestamp()));
        }
    }

    fn schedule_action(&mut self, time: Timestamp, action: Action) {
        self.action_count += 1;
        self.actions.insert((time, self.action_count), action);
    }

    fn get_connection(&mut self, index: usize, is_standby: bool) -> &mut Connection {
        &mut self.phones[index].connections[usize::from(is_standby)]
    }

    fn get_replica(&self, is_standby: bool) -> ReplicaIndex {
        if is_standby { self.roles.standby } else { self.roles.planner }
    }

    fn schedule_command(&mut self, time: Timestamp, phone_index: usize, is_standby: bool, command: RelayCommand) {
        let serial = self.get_connection(phone_index, is_standby).serial;
        self.schedule_action(time, Action::Command(ConnectionId { phone_index, is_standby, serial }, command));
    }

    /// `time` is when the phone has sent `message`.
    fn send_message(&mut self, time: Timestamp, index: usize, is_standby: bool, mut message: PhoneMessage) {
        let mut proof_range = None;
        match &mut message {
            PhoneMessage::Status(status) if is_standby => {
                status.cell = self.roles.standby_cell;
                status.planner = status.planner.map(|_| self.roles.standby);
            }
            // They concern the measured replica itself.
            PhoneMessage::PlannerUnresponsive { .. } | PhoneMessage::Superseded { .. } if is_standby => return,
            PhoneMessage::Fill(FillReport::Missing { content, pieces }) if !pieces.is_empty() => {
                proof_range = self.venue.get_placement(index).find_missing_range(*content);
            }
            _ => {}
        }
        if self.get_connection(index, is_standby).state != ConnectionState::Open {
            return;
        }
        if !matches!(message, PhoneMessage::Echo { .. } | PhoneMessage::Catalog(_)) {
            let replica = self.get_replica(is_standby);
            self.phones[index].liveness.record_sent_message(replica, &message);
        }
        self.message_count += 1;
        self.schedule_command(time + self.venue.get_delay(index), index, is_standby, RelayCommand::Send(message));
        if let Some(range) = proof_range {
            self.send_message(time, index, is_standby, PhoneMessage::RequestProof { range, is_urgent: false });
        }
    }

    fn send_echo(&mut self, index: usize, is_standby: bool) {
        self.send_message(self.venue.get_time(), index, is_standby, PhoneMessage::Echo { id: LIVENESS_ECHO_ID });
    }

    /// The relay's handshake takes no round trip, so it starts that much later.
    fn open_connection(&mut self, index: usize, is_standby: bool) {
        let connection = self.get_connection(index, is_standby);
        if matches!(connection.state, ConnectionState::Closed(_) | ConnectionState::Unused) {
            (connection.state, connection.serial) = (ConnectionState::Connecting, connection.serial + 1);
            let time = self.venue.get_time() + 2 * HANDSHAKE_ROUND_TRIPS * self.venue.get_delay(index);
            let token = self.phones[index].tokens[usize::from(is_standby)].clone();
            self.schedule_command(time, index, is_standby, RelayCommand::Connect(token));
        }
    }

    fn close_connection(&mut self, index: usize, is_standby: bool, reconnect_delay: Duration) {
        let now = self.venue.get_time();
        self.get_connection(index, is_standby).state = ConnectionState::Closed(now + reconnect_delay);
        self.phones[index].is_listing_requested &= is_standby;
        self.schedule_command(now + self.venue.get_delay(index), index, is_standby, RelayCommand::Close);
        let replica = self.get_replica(is_standby);
        self.phones[index].liveness.set_connected(replica, false);
        self.venue.close_session(index, replica);
    }

    fn poll_phone(&mut self, index: usize) {
        let now = self.venue.get_time();
        self.schedule_action(now + LIVENESS_POLL_INTERVAL, Action::Poll(index));
        let Some(phone) = self.venue.get_running_phone(index) else { return };
        let policy = ProbePolicy::new(phone, true, self.phones[index].connections.len());
        if now < self.start_time && phone.get_connected_planner().is_none() {
            let message = PhoneMessage::PlannerUnresponsive { cell: phone.get_cell(), epoch: None };
            self.send_message(now, index, false, message);
        }
        for is_standby in [false, true] {
            let connection = self.get_connection(index, is_standby);
            match connection.state {
                ConnectionState::Closed(reconnect_at) if reconnect_at > now => {}
                ConnectionState::Closed(_) | ConnectionState::Unused => self.open_connection(index, is_standby),
                ConnectionState::Connecting | ConnectionState::Open => {}
            }
        }
        for (replica, action) in self.phones[index].liveness.advance_time(now, policy) {
            let is_standby = replica == self.roles.standby;
            match action {
                ProbeAction::SendEcho => self.send_echo(index, is_standby),
                ProbeAction::SendStatus => {
                    self.venue.call_phone(index, |phone, _, outputs| phone.send_status(replica, outputs))
                }
                ProbeAction::Close => self.close_connection(index, is_standby, RECONNECT_DELAY),
            }
        }
    }

    fn handle_workload_event(&mut self, kind: EventKind) {
        let Some(index) = kind.get_phone().filter(|&index| self.venue.get_running_phone(index).is_some()) else {
            return;
        };
        match kind {
            EventKind::PhoneResume { .. } => {
                for (id, event) in std::mem::take(&mut self.phones[index].backlog) {
                    self.handle_relay_event(id, event);
                }
                for is_standby in [false, true] {
                    let echo = PhoneMessage::Echo { id: RESUMPTION_ECHO_ID };
                    self.send_message(self.venue.get_time(), index, is_standby, echo);
                }
            }
            // In a venue, the new cell mostly has another replica.
            EventKind::Move { .. } if self.get_connection(index, true).state == ConnectionState::Open => {
                self.close_connection(index, true, Duration::ZERO);
            }
            EventKind::OptOut { .. } => return,
            _ => {}
        }
        self.open_connection(index, false);
        self.open_connection(index, true);
    }

    fn handle_relay_event(&mut self, id: ConnectionId, event: RelayEvent) {
        let ConnectionId { phone_index: index, is_standby, serial } = id;
        if let RelayEvent::Pong(sent_at) = event {
            return self.relay_delays.push((sent_at, get_timestamp() - sent_at));
        }
        let connection = self.get_connection(index, is_standby);
        if connection.serial != serial || matches!(connection.state, ConnectionState::Closed(_)) {
            return;
        }
        if self.venue.get_running_phone(index).is_none() {
            return self.phones[index].backlog.push((id, event));
        }
        if matches!(event, RelayEvent::Message(_)) {
            let replica = self.get_replica(is_standby);
            self.phones[index].liveness.record_received_bytes(replica);
        }
        match event {
            RelayEvent::Connected => self.handle_connection(index, is_standby),
            RelayEvent::Message(message) | RelayEvent::Datagram(message) => {
                if let Some(message) = self.venue.receive_message(index, self.get_replica(is_standby), message) {
                    self.handle_session_message(index, is_standby, message);
                }
            }
            RelayEvent::Failed(error) => {
                *self.failure_counts.entry(error).or_default() += 1;
                self.close_connection(index, is_standby, RECONNECT_DELAY);
            }
            RelayEvent::Closed => self.close_connection(index, is_standby, RECONNECT_DELAY),
            RelayEvent::Pong(_) => {}
        }
    }

    fn handle_connection(&mut self, index: usize, is_standby: bool) {
        self.handshake_count += 1;
        self.get_connection(index, is_standby).state = ConnectionState::Open;
        let (replica, round_trip, mut needs_echo) =
            (self.get_replica(is_standby), 2 * self.venue.get_delay(index), false);
        self.phones[index].liveness.set_connected(replica, true);
        self.venue
            .call_phone(index, |phone, now, outputs| needs_echo = phone.record_handshake(now, round_trip, outputs));
        if needs_echo && self.phones[index].liveness.start_echo(self.venue.get_time(), replica) {
            self.send_echo(index, is_standby);
        }
        // Only the planner's connection has the phone's own ID, which the placement needs.
        self.venue.open_session(index, self.get_replica(is_standby), !is_standby);
    }

    fn handle_session_message(&mut self, index: usize, is_standby: bool, message: SessionMessage) {
        match message {
            SessionMessage::Disconnect { reconnect_after } => {
                let limit = if self.workload.phones[index].is_sharing { MAX_SHARER_DELAY } else { Duration::MAX };
                let delay = (reconnect_after.min(limit) / 3).mul_f64(2.0 + self.rng.f64());
                self.close_connection(index, is_standby, delay);
                // The replica knows no request of the standby's ID, so it would close a new connection again.
                if !is_standby && self.venue.has_open_requests(index) {
                    self.open_connection(index, is_standby);
                }
            }
            SessionMessage::EchoReply { id: LIVENESS_ECHO_ID } => {
                let arrival = self.venue.get_time() + self.venue.get_delay(index);
                let replica = self.get_replica(is_standby);
                if let Some(sample) = self.phones[index].liveness.finish_echo(arrival, replica) {
                    self.venue.call_phone(index, |phone, now, outputs| phone.record_echo(now, sample, outputs));
                }
            }
            SessionMessage::Catalog(message) if !is_standby => match *message {
                CatalogMessage::Summary(summary) => self.update_listing(index, summary),
                CatalogMessage::Buckets { summary, buckets } => {
                    Arc::make_mut(&mut self.phones[index].listing).replace_buckets(buckets);
                    self.phones[index].is_listing_requested = false;
                    self.update_listing(index, summary);
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn update_listing(&mut self, index: usize, summary: ListingSummary) {
        let phone = &mut self.phones[index];
        if !phone.is_listing_requested && phone.listing.compute_digest() != summary.digest {
            phone.is_listing_requested = true;
            let request = CatalogRequest::Buckets(phone.listing.get_bucket_digests().to_vec());
            let arrival = self.venue.get_time() + self.venue.get_delay(index);
            self.send_message(arrival, index, false, PhoneMessage::Catalog(request));
        }
    }
}
