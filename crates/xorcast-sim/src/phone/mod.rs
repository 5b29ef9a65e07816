//! A simulated phone: its disk, its settings and the process that runs on them.

mod cache;
mod client;
mod external;
mod pause;
mod placement;
mod probes;
mod process;

use std::cmp::Reverse;
use std::time::Duration;

use xorcast_control::Command;
use xorcast_phone_core::{RequestCall, RequestKind};
use xorcast_proto::timing::HANDSHAKE_ROUND_TRIPS;
use xorcast_proto::{Assignment, CellId, ChannelId, PhoneId, ReplicaIndex, RequestSerial, Timestamp};
use xorcast_radio::{Bus, RadioEvent, Station};
use xorcast_workload::{EventKind, Outcome, TrafficRecord};

use self::client::Client;
use self::pause::InputBacklog;
use self::placement::PlacementDriver;
pub(crate) use self::placement::count_held_pieces;
pub(crate) use self::probes::select_polling_phones;
use self::process::Process;
pub(crate) use crate::client_request::ClientRequest;
use crate::context::{Context, to_seconds};
use crate::message::{Message, PhoneInput, ReplicaStatus};
use crate::runtime::Runtime;

/// A phone repeats a failed connection attempt within this time.
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct PhoneNode {
    pub id: PhoneId,
    /// Index into the workload's phones.
    index: usize,
    pub has_consent: bool,
    pub sent_bytes: u64,
    /// The row of traffic.csv that counts this phone's next frames. A change of consent ends it.
    pub open_traffic: Option<TrafficRecord>,
    pub placement_sent_bytes: u64,
    pub client: Client,
    pub placement: PlacementDriver,
    /// `None` outside the venue.
    radio_cell: Option<CellId>,
    channel: Option<ChannelId>,
    frame_loss: Option<f64>,
    is_malicious: bool,
    is_traced: bool,
    rng: fastrand::Rng,
    start_count: u32,
    process: Option<Process>,
    /// Present exactly while the process is paused.
    pause_backlog: Option<InputBacklog>,
    /// The time of this phone's valid entry in the cell's timer heap.
    scheduled_timeout: Option<Timestamp>,
}

impl PhoneNode {
    /// Returns a stopped phone that has filled its cache, and the reports that it made.
    pub fn new(context: &Context, index: usize, assignment: Assignment) -> (Self, Vec<Command>) {
        let phone = &context.workload.phones[index];
        let mut rng = context.create_rng("phone", phone.id.0);
        let (placement, reports) = PlacementDriver::new(context, phone, assignment, rng.u64(..));
        let node = Self {
            id: phone.id,
            index,
            has_consent: phone.is_sharing,
            sent_bytes: 0,
            open_traffic: None,
            placement_sent_bytes: 0,
            client: Client::default(),
            placement,
            radio_cell: phone.cell,
            channel: phone.channel,
            frame_loss: None,
            is_malicious: false,
            is_traced: context.options.traced_phones.contains(&phone.id),
            rng,
            start_count: 0,
            process: None,
            pause_backlog: None,
            scheduled_timeout: None,
        };
        (node, reports)
    }

    /// Does nothing if the process is running.
    pub fn start_process(&mut self, now: Timestamp, bus: &mut Bus, runtime: &mut Runtime) {
        if self.process.is_some() {
            return;
        }
        self.start_count += 1;
        self.process = Some(Process::new(runtime.context, self));
        self.report_channel(now, runtime);
        self.attach_radio(now, Station::default(), bus, runtime);
        self.set_consent(now, self.has_consent, runtime);
        for replica in (0..runtime.context.workload.scenario.coordinator_count).map(ReplicaIndex) {
            self.schedule_connection(now, replica, runtime);
        }
    }

    /// Completes a move. `station` is what the previous cell's bus returned. An absent phone starts now.
    pub fn enter_cell(&mut self, now: Timestamp, station: Option<Station>, bus: &mut Bus, runtime: &mut Runtime) {
        (self.radio_cell, self.scheduled_timeout) = (Some(runtime.cell), None);
        match self.start_count {
            0 => self.start_process(now, bus, runtime),
            _ => self.attach_radio(now, station.unwrap_or_default(), bus, runtime),
        }
        // The timer has stayed in the previous cell, and without a radio no event schedules it again.
        if self.scheduled_timeout.is_none()
            && self.pause_backlog.is_none()
            && runtime.context.parameters.bus_mbit_s == 0.0
        {
            self.handle_timeouts(now, runtime);
        }
    }

    pub fn get_radio_cell(&self) -> Option<CellId> {
        self.radio_cell
    }

    fn attach_radio(&mut self, now: Timestamp, station: Station, bus: &mut Bus, runtime: &mut Runtime) {
        if self.process.is_some() && self.radio_cell.is_some() && runtime.context.parameters.bus_mbit_s > 0.0 {
            bus.attach_phone(self.id, station);
            self.frame_loss.inspect(|&loss| bus.set_phone_loss(self.id, loss));
            // A phone has left its previous cell, but learns its new one only from a radio that answers.
            let mut cell = self.radio_cell;
            if let Some(events) = &mut runtime.withheld_radio_events {
                events.push((self.id, RadioEvent::Cell(cell.take())));
            }
            self.handle_radio_event(now, RadioEvent::Cell(cell), runtime);
        }
    }

    /// The phone does not notice the crash of `replica`. It connects again when a new process is ready.
    pub fn handle_readiness(&mut self, now: Timestamp, replica: ReplicaIndex, is_ready: bool, runtime: &mut Runtime) {
        let Some(process) = &mut self.process else { return };
        process.sessions[usize::from(replica.0)] = None;
        process.liveness.set_connected(replica, false);
        if is_ready {
            let delay = MAX_RECONNECT_DELAY.mul_f64(self.rng.f64());
            self.schedule_connection(now + delay, replica, runtime);
        }
    }

    fn schedule_connection(&self, start: Timestamp, replica: ReplicaIndex, runtime: &mut Runtime) {
        let time = start + 2 * HANDSHAKE_ROUND_TRIPS * runtime.context.get_delay(self.id);
        runtime.mailbox.push(time, Message::Phone(self.id, PhoneInput::Connect(replica)));
    }

    pub fn handle_input(
        &mut self,
        now: Timestamp,
        input: PhoneInput,
        statuses: &[ReplicaStatus],
        bus: &mut Bus,
        runtime: &mut Runtime,
    ) {
        if let Some(backlog) = self.pause_backlog.as_mut().filter(|_| !matches!(input, PhoneInput::Event(_))) {
            return backlog.push_message(input);
        }
        if self.is_traced {
            tracing::info!("{:.3} s: phone {} in cell {} <- {input:?}", to_seconds(now), self.id, runtime.cell);
        }
        match input {
            PhoneInput::Event(index) => self.handle_event(now, index, statuses, bus, runtime),
            PhoneInput::WarmUpChanged => self.update_fill_setting(now, runtime),
            PhoneInput::Connect(replica) if self.is_connected(replica) => {}
            PhoneInput::Connect(replica) => match statuses[usize::from(replica.0)] {
                status if status.is_reachable() => self.open_session(now, replica, runtime),
                status => self.handle_readiness(now, replica, status.is_ready, runtime),
            },
            PhoneInput::Coordinator(replica, message) => {
                self.handle_coordinator_message(now, replica, message, runtime)
            }
            PhoneInput::Process(connection, input) => self.handle_process_input(now, connection, input, runtime),
        }
    }

    fn handle_event(
        &mut self,
        now: Timestamp,
        index: usize,
        statuses: &[ReplicaStatus],
        bus: &mut Bus,
        runtime: &mut Runtime,
    ) {
        let workload = runtime.context.workload;
        match workload.events[index].kind {
            kind @ (EventKind::Request { clip, .. } | EventKind::Play { clip, .. }) => {
                if self.start_count == 0 {
                    self.start_process(now, bus, runtime);
                }
                let (serial, clip_id) = (RequestSerial(index as u64 + 1), &workload.clips[clip].id);
                self.client.open_request(serial, self.id, clip, clip_id, kind.is_play());
                if self.process.is_none() {
                    self.client.close_requests(now, Outcome::Refused, |_, _| true, runtime);
                }
                let kind = if kind.is_play() { RequestKind::Play } else { RequestKind::Download };
                let call = RequestCall { kind, clip_id: clip_id.clone(), allows_low_rendition: true };
                self.call_phone(now, runtime, |phone, outputs| phone.open_request(now, serial, call, outputs));
            }
            EventKind::Cancel { clip, .. } => {
                for serial in self.client.list_open_requests(clip) {
                    let source_bytes = self.process.as_ref().and_then(|process| process.phone.get_source_bytes(serial));
                    self.client.cancel_request(now, serial, source_bytes.unwrap_or_default(), runtime);
                    self.call_phone(now, runtime, |phone, outputs| _ = phone.cancel_request(now, serial, outputs));
                }
            }
            EventKind::Seek { clip, share, .. } => {
                if let Some((serial, position)) = self.client.start_seek(now, clip, share, runtime) {
                    self.call_phone(now, runtime, |phone, outputs| phone.seek_request(now, serial, position, outputs));
                }
            }
            EventKind::Prefetch { clip, .. } => {
                let clip_id = workload.clips[clip].id.clone();
                self.call_phone(now, runtime, |phone, outputs| phone.prefetch_clip(now, clip_id, outputs));
            }
            EventKind::OptOut { .. } => self.set_consent(now, false, runtime),
            EventKind::OptIn { .. } => self.set_consent(now, true, runtime),
            EventKind::PhoneCrash { .. } => {
                (self.process, self.pause_backlog) = (None, None);
                self.placement.reset_process_state();
                self.client.close_requests(now, Outcome::Interrupted, |_, _| true, runtime);
                bus.detach_phone(now, self.id);
            }
            EventKind::PhoneRestart { .. } => self.start_process(now, bus, runtime),
            EventKind::PhonePause { .. } => _ = self.pause_backlog.get_or_insert_default(),
            EventKind::PhoneResume { .. } => {
                self.count_resumption_echoes(runtime);
                self.resume_process(now, statuses, bus, runtime);
                self.report_channel(now, runtime);
            }
            EventKind::Move { channel, .. } => {
                self.channel = channel;
                self.report_channel(now, runtime);
            }
            EventKind::PhoneCorrupt { share, .. } => self.placement.cache.damage_pieces(share, self.rng.u64(..)),
            EventKind::PhoneMalicious { .. } => self.is_malicious = true,
            EventKind::PhoneLoss { loss, .. } => {
                self.frame_loss = Some(loss);
                bus.set_phone_loss(self.id, loss);
            }
            kind => unreachable!("{kind:?} is not routed to a phone"),
        }
    }

    /// Does what the app does at its start, after a suspension and when the phone roams.
    fn report_channel(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let (workload, channel) = (runtime.context.workload, self.channel);
        if workload.has_channels() && workload.phones[self.index].reports_channel && self.pause_backlog.is_none() {
            self.call_phone(now, runtime, |phone, outputs| {
                phone.enable_channels(now, true, outputs);
                phone.set_channel(now, channel, outputs)
            });
        }
    }

    fn set_consent(&mut self, now: Timestamp, has_consent: bool, runtime: &mut Runtime) {
        self.has_consent = has_consent;
        runtime.records.traffic.extend(self.open_traffic.take());
        self.call_phone(now, runtime, |phone, outputs| phone.set_consent(now, has_consent, outputs));
        self.update_fill_setting(now, runtime);
    }

    /// A timeout that has moved later keeps its earlier heap entry, which then schedules the later one.
    fn schedule_timeout(&mut self, timeout: Option<Timestamp>, runtime: &mut Runtime) {
        if let Some(time) = timeout.filter(|&time| self.scheduled_timeout.is_none_or(|scheduled| time < scheduled)) {
            self.scheduled_timeout = Some(time);
            runtime.timers.push(Reverse((time, self.id)));
        }
    }
}
