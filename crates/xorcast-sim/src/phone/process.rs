//! The driver of a phone's delivery state machine. A crash drops the [`Process`].

use std::ops::Range;
use std::time::Duration;

use xorcast_control::Session;
use xorcast_origin_core::{ConnectionId, verify_request};
use xorcast_phone_core::{
    Job, LivenessMonitor, Output, Phone, PhoneConfig, RequestEvent, RoutedMessage, route_message,
};
use xorcast_proto::timing::{DEFAULT_DECODE_MB_S, HANDSHAKE_ROUND_TRIPS, ORIGIN_IDLE_TIMEOUT};
use xorcast_proto::{
    CoordinatorMessage, FetchAuthorization, FetchQuery, OriginRequest, PhoneMessage, Priority, ReplicaIndex, Timestamp,
};
use xorcast_radio::{RadioCommand, RadioEvent};

use super::PhoneNode;
use super::probes::count_echo;
use crate::SimulationError;
use crate::context::{Context, to_seconds};
use crate::message::{Message, OriginInput, PhoneInput, ProcessInput};
use crate::origins::build_connection_id;
use crate::runtime::Runtime;

const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub(super) struct Process {
    pub(super) phone: Phone,
    /// Each replica's end of the connection. It runs here, when the phone sends: a connection preserves order,
    /// so the result is the same, and the session follows the phone from cell to cell.
    pub sessions: Vec<Option<Session>>,
    pub liveness: LivenessMonitor,
    pub connection: ConnectionId,
    /// For each origin, the times from the end of the last handshake to the end of that connection.
    origin_connections: Vec<Range<Timestamp>>,
    decode_mb_s: f64,
    /// Jobs run one at a time, in order.
    last_job_end: Timestamp,
}

impl Process {
    pub fn new(context: &Context, node: &mut PhoneNode) -> Self {
        let scenario = &context.workload.scenario;
        let stated_mb_s = context.workload.phones[node.index].decode_mb_s.or(scenario.decode_mb_s);
        let decode_mb_s = stated_mb_s.unwrap_or(DEFAULT_DECODE_MB_S.into());
        let config = PhoneConfig {
            phone: node.id,
            ticket_cell: context.workload.phones[node.index].ticket_cell,
            geometry: context.payload_geometry,
            nominal_symbol_bytes: context.parameters.geometry.symbol_bytes,
            deadline: context.parameters.get_deadline(),
            control_rtt: context.parameters.control_rtt(),
            tolerated_stall: std::time::Duration::from_secs_f64(context.parameters.tolerated_stall_s),
            origin_count: scenario.origin_count.into(),
            origin_mbit_s: context.parameters.origin_mbit_s,
            decode_mb_s: (decode_mb_s as u32).max(1),
            origin_key: context.origin_public_key.clone(),
            secret: std::array::from_fn(|_| node.rng.u8(..)),
        };
        Self {
            phone: Phone::new(config, node.placement.cache.clone()),
            sessions: vec![None; scenario.coordinator_count.into()],
            liveness: LivenessMonitor::new(context.create_rng("liveness", node.id.0).f64()),
            connection: build_connection_id(node.index, node.start_count),
            origin_connections: vec![Range::default(); scenario.origin_count.into()],
            decode_mb_s,
            last_job_end: Timestamp::default(),
        }
    }
}

impl PhoneNode {
    /// Calls the state machine if the process is running, and performs its outputs.
    pub(super) fn call_phone(
        &mut self,
        now: Timestamp,
        runtime: &mut Runtime,
        call: impl FnOnce(&mut Phone, &mut Vec<Output>),
    ) {
        if let Some(process) = &mut self.process {
            call(&mut process.phone, &mut runtime.phone_outputs);
            self.perform_outputs(now, runtime);
        }
    }

    pub fn handle_radio_event(&mut self, now: Timestamp, event: RadioEvent<'_>, runtime: &mut Runtime) {
        if let Some(backlog) = &mut self.pause_backlog {
            return backlog.push_radio_event(event);
        }
        let Some(process) = &mut self.process else { return };
        process.phone.handle_radio_event(now, event, &mut runtime.phone_outputs);
        if !(runtime.phone_outputs.is_empty() && matches!(event, RadioEvent::Frame { .. })) {
            self.perform_outputs(now, runtime);
        }
        self.pass_radio_event_to_placement(now, event, runtime);
    }

    /// `scheduled` is the time of the timer heap's entry, which can be obsolete.
    pub fn handle_timer(&mut self, now: Timestamp, scheduled: Timestamp, runtime: &mut Runtime) {
        match (self.scheduled_timeout == Some(scheduled), &self.pause_backlog) {
            (true, None) => self.handle_timeouts(now, runtime),
            // The entry has left the heap, so the resumed or restarted process must schedule a new one.
            (true, Some(_)) => self.scheduled_timeout = None,
            (false, _) => {}
        }
    }

    /// Runs the timeouts that are due, and schedules the next one.
    pub(super) fn handle_timeouts(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let is_due = |timeout: Option<Timestamp>| timeout.is_some_and(|time| time <= now);
        self.call_phone(now, runtime, |phone, outputs| {
            if is_due(phone.next_timeout()) {
                phone.handle_timeout(now, outputs);
            }
        });
        if is_due(self.placement.machine.next_timeout()) {
            self.poll_placement(now, runtime);
        }
        self.scheduled_timeout = None;
        let Some(process) = &self.process else { return };
        if runtime.context.has_limited_downlinks {
            self.client.sample_remainders(runtime.context, now, &process.phone);
        }
        let timeouts = [process.phone.next_timeout(), self.placement.machine.next_timeout()];
        let timeout = timeouts.into_iter().flatten().min();
        self.schedule_timeout(timeout.map(|time| time.max(now + TIMER_RESOLUTION)), runtime);
    }

    pub(super) fn is_connected(&self, replica: ReplicaIndex) -> bool {
        self.process.as_ref().is_some_and(|process| process.sessions[usize::from(replica.0)].is_some())
    }

    pub(super) fn open_session(&mut self, now: Timestamp, replica: ReplicaIndex, runtime: &mut Runtime) {
        let Some(process) = &mut self.process else { return };
        let session = Session::open(&runtime.context.parameters, self.id, now.0, &mut runtime.control_outputs);
        process.sessions[usize::from(replica.0)] = Some(session);
        runtime.send_session_outputs(now, self.id, replica);
        process.liveness.set_connected(replica, true);
        let (round_trip, mut needs_echo) = (2 * runtime.context.get_delay(self.id), false);
        self.call_phone(now, runtime, |phone, outputs| {
            needs_echo = phone.record_handshake(now, round_trip, outputs);
            phone.handle_replica_connected(now, replica, outputs)
        });
        if needs_echo {
            count_echo(runtime);
        }
        self.placement.machine.set_replica_connected(replica, true);
        self.poll_placement(now, runtime);
    }

    pub(super) fn handle_coordinator_message(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        message: CoordinatorMessage,
        runtime: &mut Runtime,
    ) {
        let is_connected = self.is_connected(replica);
        let Some(process) = self.process.as_mut().filter(|_| is_connected) else { return };
        if !message.tolerates_loss() {
            process.liveness.record_received_bytes(replica);
        }
        match route_message(replica, message, || &process.phone) {
            RoutedMessage::Placement(message) => {
                self.placement.machine.handle_message(now, replica, message);
                self.poll_placement(now, runtime);
            }
            RoutedMessage::Delivery(message) => self.call_phone(now, runtime, |phone, outputs| {
                phone.handle_coordinator_message(now, replica, message, outputs)
            }),
            // The simulator has no listing, proofs, rehearsals, datagrams or changes of the configuration.
            RoutedMessage::Session(_) | RoutedMessage::Stale => {}
        }
    }

    pub(super) fn handle_process_input(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        input: ProcessInput,
        runtime: &mut Runtime,
    ) {
        let Some(process) = self.process.as_mut().filter(|process| process.connection == connection) else { return };
        let outputs = &mut runtime.phone_outputs;
        match input {
            ProcessInput::Origin { origin, response, transfer } => {
                transfer.inspect(|&(byte_count, duration)| {
                    process.phone.record_transfer(now, byte_count, duration, outputs)
                });
                let end = &mut process.origin_connections[usize::from(origin)].end;
                *end = (*end).max(now + ORIGIN_IDLE_TIMEOUT);
                process.phone.handle_origin_response(now, origin.into(), response, outputs)
            }
            ProcessInput::JobEnded(result) => process.phone.handle_job_result(now, *result, outputs),
            ProcessInput::ScrubEnded => return self.finish_scrub(now, runtime),
            ProcessInput::FillEnded { piece_count, has_failed } => {
                return self.finish_fill(now, piece_count, has_failed, runtime);
            }
        }
        self.perform_outputs(now, runtime);
    }

    fn perform_outputs(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let Some(process) = &self.process else { return };
        let connection = process.connection;
        self.schedule_timeout(process.phone.next_timeout(), runtime);
        let (mut outputs, mut accepted_serials) = (std::mem::take(&mut runtime.phone_outputs), Vec::new());
        for output in outputs.drain(..) {
            if self.is_traced {
                tracing::info!("{:.3} s: phone {} in cell {} -> {output:?}", to_seconds(now), self.id, runtime.cell);
            }
            match output {
                Output::SendToReplica { replica, message } => self.send_to_replica(now, replica, message, runtime),
                Output::SendToOrigin { origin, request } => {
                    self.send_fetch(now, origin as u8, connection, request, runtime)
                }
                Output::Radio(mut command) => {
                    if let (true, RadioCommand::Transmit { frames, .. }) = (self.is_malicious, &mut command) {
                        *frames = frames.corrupt_payloads();
                    }
                    runtime.radio_commands.push((self.id, command));
                }
                Output::RunJob(job) => self.run_job(now, connection, job, runtime),
                Output::Request { serial, event } => {
                    accepted_serials.extend(matches!(event, RequestEvent::Accepted(_)).then_some(serial));
                    self.client.handle_event(now, serial, event, runtime)
                }
                Output::PieceDamaged(_) => self.start_scrub(now, connection, runtime),
            }
        }
        runtime.phone_outputs = outputs;
        // A seek that precedes the acceptance takes effect now.
        for serial in accepted_serials {
            if let Some(position) = self.client.get_position(runtime.context, serial) {
                self.call_phone(now, runtime, |phone, outputs| phone.seek_request(now, serial, position, outputs));
            }
        }
    }

    pub(super) fn send_to_replica(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        message: PhoneMessage,
        runtime: &mut Runtime,
    ) {
        let Some(process) = &mut self.process else { return };
        let Some(session) = &mut process.sessions[usize::from(replica.0)] else { return };
        process.liveness.record_sent_message(replica, &message);
        if runtime.context.has_external_replicas {
            return runtime.records.external_messages.push((now, self.id, replica, message));
        }
        let byte_count = runtime.counters.add_control_message(&message);
        if matches!(message, PhoneMessage::Status(_) | PhoneMessage::RenewLease { .. }) {
            runtime.counters.status_bytes += byte_count;
        }
        if let Err(cause) = session.handle_message(message, &mut runtime.control_outputs) {
            runtime.records.error.get_or_insert(SimulationError::Protocol {
                phone: self.id,
                time_s: to_seconds(now),
                cause,
            });
        }
        runtime.send_session_outputs(now, self.id, replica);
    }

    /// Verifies the signature here, because the cells have more threads than the origins.
    fn send_fetch(
        &mut self,
        now: Timestamp,
        origin: u8,
        connection: ConnectionId,
        request: OriginRequest,
        runtime: &mut Runtime,
    ) {
        let mut fetch = None;
        if let OriginRequest::Fetch { id, authorization, query, .. } = &request {
            match (&**authorization, query) {
                (FetchAuthorization::Acceptance(_), FetchQuery::Symbols { pieces, .. }) => {
                    runtime.counters.unplanned_piece_count += pieces.len() as u64
                }
                (FetchAuthorization::Acceptance(_), _) => runtime.counters.hash_fetch_count += 1,
                _ => {}
            }
            let is_fill = matches!(&**authorization, FetchAuthorization::Grant(grant) if grant.payload.priority == Priority::Fill);
            fetch = Some((*id, authorization.get_content(), is_fill));
        }
        let request = verify_request(&runtime.context.coordinator_public_key, self.id, request);
        let sent_at = self.connect_to_origin(now, origin, runtime.context);
        runtime.send_to_origin(sent_at, self.id, origin, OriginInput::Request { connection, request, fetch });
    }

    /// Returns the time at which a request can leave. Only a phone with `link_rtt_ms` waits for a handshake.
    fn connect_to_origin(&mut self, now: Timestamp, origin: u8, context: &Context) -> Timestamp {
        let has_link = context.workload.phones[self.index].link_rtt_ms.is_some();
        let Some(process) = self.process.as_mut().filter(|_| has_link) else { return now };
        let lifetime = &mut process.origin_connections[usize::from(origin)];
        if lifetime.end <= now {
            let start = now + 2 * HANDSHAKE_ROUND_TRIPS * context.get_delay(self.id);
            *lifetime = start..start + ORIGIN_IDLE_TIMEOUT;
        }
        lifetime.start.max(now)
    }

    fn run_job(&mut self, now: Timestamp, connection: ConnectionId, job: Job, runtime: &mut Runtime) {
        let Some(process) = &mut self.process else { return };
        let byte_count =
            job.count_decoded_symbols() as u64 * u64::from(runtime.context.parameters.geometry.symbol_bytes);
        let mut result = job.run(&mut runtime.workspace);
        result.duration = Duration::from_secs_f64(byte_count as f64 / 1e6 / process.decode_mb_s);
        process.last_job_end = process.last_job_end.max(now) + result.duration;
        let end = process.last_job_end + TIMER_RESOLUTION;
        let input = ProcessInput::JobEnded(Box::new(result));
        runtime.mailbox.push(end, Message::Phone(self.id, PhoneInput::Process(connection, input)));
    }
}
