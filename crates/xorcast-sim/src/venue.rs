//! The whole venue: set-up, the serial step between windows, and the result files.

pub(crate) mod external;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use xorcast_coding::format_hash;
use xorcast_control::{CellForecast, ClipDetails, Command, LowRendition, Phase, Publication, Response};
use xorcast_proto::{CellId, ContentId, PhoneId, Timestamp};
use xorcast_workload::{
    EventKind, FrameRecord, OrderRecord, OriginRecord, PlacementAckRecord, PlacementStateRecord, PlaybackRecord,
    RecordWriter, RemainderRecord, Report, SenderRecord, TrafficRecord, VersionRecord, WorkloadError, write_records,
    write_report,
};

use crate::SimulationError;
use crate::cell::Cell;
use crate::context::{Context, to_seconds, to_timestamp};
use crate::coordinator::Coordinator;
use crate::library::Version;
use crate::message::{Message, Outbox, PhoneInput, ReplicaMessage, ReplicaStatus};
use crate::origins::Origins;
use crate::phone::{ClientRequest, PhoneNode, count_held_pieces};
use crate::statistics::{ByteSummary, Statistics};

/// Bounds the delay of commits, moves and server faults, which take effect between windows.
const MAX_WINDOW: Duration = Duration::from_millis(20);
/// Phones connect and planners claim their cells during this time before the first event.
pub const CONNECTION_TIME_S: f64 = 10.0;
/// Requests that are still open this long after the last event are unfinished.
const DRAIN_TIMEOUT_S: f64 = 900.0;
/// Bounds the memory of placement reports that have not been applied yet.
const FILL_BATCH_PHONES: usize = 2048;
/// A window that starts with fewer queued messages is too short to pay for waking other threads.
const MIN_PARALLEL_MESSAGES: usize = 100;

pub(crate) struct Venue<'a> {
    context: &'a Context<'a>,
    now: Timestamp,
    coordinator: Coordinator<'a>,
    origins: Origins<'a>,
    cells: Vec<Cell<'a>>,
    phone_cells: FxHashMap<PhoneId, CellId>,
    next_event_index: usize,
    /// Events of the last window that take effect at its end.
    deferred_events: Vec<EventKind>,
    /// The library's versions that have been published, indexed by content ID.
    versions: Vec<VersionRecord>,
    request_count: usize,
    finished_requests: Vec<ClientRequest>,
    completed_seeks: Vec<(xorcast_proto::RequestSerial, f64, f64)>,
    frame_writer: Option<RecordWriter<FrameRecord>>,
    traffic_writer: Option<RecordWriter<TrafficRecord>>,
    order_writer: RecordWriter<OrderRecord>,
}

impl<'a> Venue<'a> {
    /// Returns a live venue whose placement has ended.
    pub fn new(context: &'a Context<'a>, output_directory: &Path) -> Result<Self, SimulationError> {
        let mut venue = Self::create_empty(context, output_directory)?;
        venue.publish_due_versions()?;
        venue.place_clips()?;
        venue.apply_command(&Command::SetPhase(Phase::Live))?;
        Ok(venue)
    }

    /// Returns a venue without clips and phones.
    fn create_empty(context: &'a Context<'a>, output_directory: &Path) -> Result<Self, SimulationError> {
        let workload = context.workload;
        let now = to_timestamp(workload.get_start_time_s() - CONNECTION_TIME_S);
        let (labels, is_tracing_frames) = (&workload.phone_labels, context.options.is_tracing_frames);
        Ok(Self {
            context,
            now,
            coordinator: Coordinator::new(context),
            origins: Origins::new(context, now),
            cells: (0..workload.scenario.cell_count).map(|cell| Cell::new(context, CellId(cell))).collect(),
            phone_cells: workload
                .phones
                .iter()
                .map(|phone| (phone.id, phone.cell.unwrap_or(phone.ticket_cell)))
                .collect(),
            next_event_index: 0,
            deferred_events: Vec::new(),
            versions: Vec::new(),
            request_count: workload.list_requests().count(),
            finished_requests: Vec::new(),
            completed_seeks: Vec::new(),
            frame_writer: is_tracing_frames.then(|| RecordWriter::create(output_directory, labels)).transpose()?,
            traffic_writer: (!is_tracing_frames).then(|| RecordWriter::create(output_directory, labels)).transpose()?,
            order_writer: RecordWriter::create(output_directory, labels)?,
        })
    }

    fn apply_command(&mut self, command: &Command) -> Result<Response, SimulationError> {
        match self.coordinator.view.state.apply(command) {
            Response::Rejected(error) => Err(SimulationError::Rejected(error)),
            response => Ok(response),
        }
    }

    fn publish_due_versions(&mut self) -> Result<(), SimulationError> {
        let (context, now_s) = (self.context, to_seconds(self.now));
        let workload = context.workload;
        let unpublished = context.library.versions[self.versions.len()..].chunks(workload.list_renditions().len());
        for renditions in unpublished.take_while(|renditions| renditions[0].publish_time_s <= now_s) {
            let (original, clip) = (&renditions[0], &workload.clips[renditions[0].clip]);
            let describe_low =
                |low: &Version| LowRendition { manifest: low.manifest.clone(), media_type: Default::default() };
            let publication = Publication {
                clip_id: clip.id.clone(),
                manifest: original.manifest.clone(),
                forecast_weight: Some(clip.forecast_weight),
                details: ClipDetails { low_rendition: renditions.get(1).map(describe_low), ..Default::default() },
                expected_version: Default::default(),
            };
            let response = self.apply_command(&Command::Publish(vec![publication]))?;
            let Response::Published(published) = response else { unreachable!("{response:?} does not answer Publish") };
            assert_eq!(published[0].content.0 as usize, self.versions.len(), "content IDs index the library");
            self.versions.extend(renditions.iter().map(|file| VersionRecord {
                clip_id: clip.id.clone(),
                version: published[0].version,
                size_bytes: workload.get_rendition_size(file.clip, file.rendition),
                hash: format_hash(&file.manifest.payload.clip_hash),
                published_at_s: file.publish_time_s.is_finite().then_some(now_s),
                rendition: file.rendition,
            }));
        }
        Ok(())
    }

    fn place_clips(&mut self) -> Result<(), SimulationError> {
        let (context, phones) = (self.context, &self.context.workload.phones);
        let forecasts = context.workload.cell_forecasts.iter().cloned();
        let forecasts =
            forecasts.map(|(cell, clip_id, forecast_weight)| CellForecast { cell, clip_id, forecast_weight });
        self.apply_command(&Command::SetCellForecasts(forecasts.collect()))?;
        let command = self.coordinator.view.state.compute_allocation(&context.parameters);
        self.apply_command(&command)?;
        for phone in phones {
            self.apply_command(&Command::Enrol {
                phone: phone.id,
                ticket_cell: phone.ticket_cell,
                quota_bytes: phone.storage_bytes,
                options: Default::default(),
            })?;
        }
        for start in (0..phones.len()).step_by(FILL_BATCH_PHONES) {
            let state = &self.coordinator.view.state;
            let fill_phone = |index: usize| {
                PhoneNode::new(context, index, state.get_assignment(phones[index].id).expect("the phone is enrolled"))
            };
            let filled: Vec<_> =
                (start..phones.len()).into_par_iter().take(FILL_BATCH_PHONES).map(fill_phone).collect();
            for (node, reports) in filled {
                reports.iter().try_for_each(|report| self.apply_command(report).map(drop))?;
                self.cells[self.phone_cells[&node.id].0 as usize].add_phone(self.now, node);
            }
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        let (events, versions) = (&self.context.workload.events, &self.context.library.versions);
        let last_times =
            [events.last().map(|event| event.time_s), versions.last().map(|version| version.publish_time_s)];
        let drain_time_s = to_seconds(self.now) - last_times.into_iter().flatten().fold(0.0, f64::max);
        let is_idle = self.finished_requests.len() == self.request_count && self.versions.len() == versions.len();
        drain_time_s > if is_idle { 0.0 } else { DRAIN_TIMEOUT_S }
    }

    pub fn run_window(&mut self) -> Result<(), SimulationError> {
        let window = self.now..self.now + self.context.min_delay.min(MAX_WINDOW);
        self.dispatch_window_events(&window);
        self.coordinator.run_window(&window);
        if self.coordinator.has_leader() {
            self.publish_due_versions()?;
        }
        self.route_outbox(|venue| &mut venue.coordinator.outbox);
        self.run_cells(&window, &self.coordinator.view.statuses.clone())
    }

    fn dispatch_window_events(&mut self, window: &Range<Timestamp>) {
        std::mem::take(&mut self.deferred_events).into_iter().for_each(|kind| self.apply_deferred_event(kind));
        self.dispatch_events(window.end);
        self.dispatch_warm_up_changes(window);
    }

    /// Runs the origins too, to which the replicas have `statuses`.
    fn run_cells(&mut self, window: &Range<Timestamp>, statuses: &[ReplicaStatus]) -> Result<(), SimulationError> {
        let cluster = &self.coordinator.view;
        let mut run_origins = || self.origins.run_window(window, statuses);
        let run_cell = |cell: &mut Cell| cell.run_window(window, cluster);
        let message_count: usize = self.cells.iter().map(|cell| cell.runtime.mailbox.count_messages()).sum();
        if self.cells.len() > 1 && message_count >= MIN_PARALLEL_MESSAGES {
            rayon::join(|| self.cells.par_iter_mut().with_max_len(1).for_each(run_cell), run_origins);
        } else {
            self.cells.iter_mut().for_each(run_cell);
            run_origins();
        }

        self.route_outbox(|venue| &mut venue.origins.outbox);
        for index in 0..self.cells.len() {
            self.route_outbox(|venue| &mut venue.cells[index].runtime.outbox);
            let records = &mut self.cells[index].runtime.records;
            records.error.take().map_or(Ok(()), Err)?;
            self.finished_requests.append(&mut records.requests);
            self.completed_seeks.append(&mut records.completed_seeks);
            records.orders.drain(..).try_for_each(|order| self.order_writer.write(&order))?;
            if let Some(writer) = &mut self.traffic_writer {
                records.traffic.drain(..).try_for_each(|traffic| writer.write(&traffic))?;
            }
            if let Some(writer) = &mut self.frame_writer {
                records.frames.drain(..).try_for_each(|frame| writer.write(&frame))?;
            }
        }
        self.now = window.end;
        Ok(())
    }

    /// Passes the events before `end` to their nodes.
    fn dispatch_events(&mut self, end: Timestamp) {
        let workload = self.context.workload;
        for event in
            workload.events[self.next_event_index..].iter().take_while(|event| to_timestamp(event.time_s) < end)
        {
            let time = to_timestamp(event.time_s);
            match (event.kind, event.kind.get_phone()) {
                (EventKind::Republish { .. }, _) => {}
                (
                    EventKind::BusLoss { cell, .. }
                    | EventKind::BusRate { cell, .. }
                    | EventKind::BusPause { cell }
                    | EventKind::BusResume { cell },
                    _,
                ) => {
                    let cells = cell.map_or(0..workload.scenario.cell_count, |cell| cell.0..cell.0 + 1);
                    cells.for_each(|cell| self.route_message(time, Message::Bus(CellId(cell), event.kind)));
                }
                (EventKind::Move { channel: None, .. } | EventKind::LinkRate { .. }, _) | (_, None) => {
                    self.deferred_events.push(event.kind)
                }
                (kind, Some(phone)) => {
                    // The app learns of its new channel, and the network changes at the end of the window.
                    self.deferred_events.extend(matches!(kind, EventKind::Move { .. }).then_some(kind));
                    self.route_message(
                        time,
                        Message::Phone(workload.phones[phone].id, PhoneInput::Event(self.next_event_index)),
                    );
                }
            }
            self.next_event_index += 1;
        }
    }

    fn dispatch_warm_up_changes(&mut self, window: &Range<Timestamp>) {
        let workload = self.context.workload;
        for time in workload.list_warm_up_changes().map(to_timestamp).filter(|time| window.contains(time)) {
            for phone in workload.phones.iter().filter(|phone| phone.fill_fraction < 1.0) {
                self.route_message(time, Message::Phone(phone.id, PhoneInput::WarmUpChanged));
            }
        }
    }

    fn apply_deferred_event(&mut self, kind: EventKind) {
        match kind {
            EventKind::Move { phone, cell, channel } => {
                if let Some(channel) = channel.filter(|_| self.context.workload.has_channels()) {
                    self.origins.set_channel(self.now, phone, channel);
                }
                let phone = self.context.workload.phones[phone].id;
                let source = &mut self.cells[self.phone_cells[&phone].0 as usize];
                if source.phones[&phone].get_radio_cell() != Some(cell) {
                    let moving = source.remove_phone(self.now, phone);
                    self.cells[cell.0 as usize].receive_phone(self.now, moving);
                    self.phone_cells.insert(phone, cell);
                }
            }
            EventKind::LinkRate { phone, mbit_s } => self.origins.set_link_rate(self.now, phone, mbit_s),
            EventKind::ChannelRate { channel, mbit_s } => self.origins.set_channel_rate(self.now, channel, mbit_s),
            EventKind::OriginCrash { origin } => self.origins.crash_process(self.now, origin),
            EventKind::OriginRecover => self.origins.start_processes(self.now),
            _ => self.coordinator.handle_event(self.now, kind),
        }
    }

    fn route_outbox(&mut self, select_outbox: impl Fn(&mut Self) -> &mut Outbox) {
        let mut outbox = std::mem::take(select_outbox(self));
        outbox.drain(..).for_each(|(time, message)| self.route_message(time, message));
        *select_outbox(self) = outbox;
    }

    fn route_message(&mut self, time: Timestamp, message: Message) {
        let mailbox = match message {
            Message::Phone(phone, _) => &mut self.cells[self.phone_cells[&phone].0 as usize].runtime.mailbox,
            Message::Controller(cell, ..) | Message::Bus(cell, _) => &mut self.cells[cell.0 as usize].runtime.mailbox,
            Message::Replica(replica, ReplicaMessage::Propose(id, command)) => {
                return self.coordinator.add_proposal(time, replica, id, command);
            }
            Message::Replica(..) => &mut self.coordinator.mailbox,
            Message::Origin(..) => &mut self.origins.mailbox,
        };
        mailbox.push(time, message);
    }

    pub fn write_results(self, directory: &Path) -> Result<Report, WorkloadError> {
        let Context { workload, options, .. } = self.context;
        write_report(workload, options.scheme, directory, self.write_result_files(directory)?)
    }

    /// Returns the statistics.
    fn write_result_files(mut self, directory: &Path) -> Result<serde_json::Value, WorkloadError> {
        self.order_writer.flush()?;
        self.frame_writer.as_mut().map(RecordWriter::flush).transpose()?;
        let statistics = serde_json::json!(self.take_statistics());
        let workload = self.context.workload;
        let get_node =
            |phone: &xorcast_workload::Phone| &self.cells[self.phone_cells[&phone.id].0 as usize].phones[&phone.id];
        if let Some(writer) = &mut self.traffic_writer {
            let mut open_rows = workload.phones.iter().filter_map(|phone| get_node(phone).open_traffic.as_ref());
            open_rows.try_for_each(|traffic| writer.write(traffic))?;
            writer.flush()?;
        }
        let (mut senders, mut acks) = (Vec::new(), Vec::new());
        for node in workload.phones.iter().map(get_node) {
            let (phone_id, placement) = (node.id, &node.placement);
            self.finished_requests.extend_from_slice(&node.client.open_requests);
            senders.push(SenderRecord { phone_id, sent_bytes: node.sent_bytes });
            acks.push(PlacementAckRecord {
                phone_id,
                sequence: placement.recorded_sequence,
                piece_count: placement.count_recorded_pieces(),
            });
        }
        let state = &self.coordinator.view.state;
        let placements = workload.phones.par_iter().filter_map(|phone| state.get_phone_placement(phone.id));
        let placements = placements.map(|placement| PlacementStateRecord {
            phone_id: placement.phone,
            sequence: placement.sequence,
            piece_count: placement.holdings.iter().map(count_held_pieces).sum(),
        });
        let egress =
            self.origins.bytes_by_second.iter().map(|(&second, &sent_bytes)| OriginRecord { second, sent_bytes });
        self.finished_requests.sort_by_key(|request| request.serial);
        for &(serial, time_s, share) in &self.completed_seeks {
            let index = self.finished_requests.partition_point(|request| request.serial < serial);
            self.finished_requests[index].seeks.start_seek(time_s, share);
        }
        let requests = self.finished_requests.iter().enumerate();
        let seeks = requests.flat_map(|(index, request)| request.seeks.list_records(index, &request.record));
        write_records(directory, &workload.phone_labels, &Vec::from_iter(seeks))?;
        let remainders = self.finished_requests.iter().enumerate().flat_map(|(request_index, request)| {
            request.remainders.iter().map(move |record| RemainderRecord { request_index, ..*record })
        });
        write_records(directory, &workload.phone_labels, &Vec::from_iter(remainders))?;
        let progress = self.finished_requests.iter().map(|request| &request.progress[..]);
        write_records(directory, &workload.phone_labels, &PlaybackRecord::from_progress(progress))?;
        let labels = &workload.phone_labels;
        write_records(directory, labels, &senders)?;
        write_records(directory, labels, &acks)?;
        write_records(directory, labels, &placements.collect::<Vec<_>>())?;
        write_records(directory, labels, &egress.collect::<Vec<_>>())?;
        write_records(directory, labels, &self.versions)?;
        write_records(
            directory,
            labels,
            &self.finished_requests.into_iter().map(|request| request.record).collect::<Vec<_>>(),
        )?;
        self.cells.into_par_iter().for_each(drop);
        Ok(statistics)
    }

    fn take_statistics(&mut self) -> Statistics {
        let mut counters = std::mem::take(&mut self.coordinator.counters);
        self.cells.iter_mut().for_each(|cell| counters.add_counters(cell.take_counters()));
        let [origin_bytes_by_clip, placement_origin_bytes_by_clip] = [false, true].map(|is_fill| {
            let mut bytes_by_clip = BTreeMap::new();
            for (content, record) in (0..).map(ContentId).zip(&self.versions) {
                if let Some(byte_count) = self.origins.bytes_by_content.get(&(content, is_fill)) {
                    *bytes_by_clip.entry(record.clip_id.clone()).or_default() += byte_count;
                }
            }
            bytes_by_clip
        });
        let nodes = self.cells.iter().flat_map(|cell| cell.phones.values());
        Statistics {
            placement_sent_bytes: ByteSummary::new(nodes.clone().map(|node| node.placement_sent_bytes)),
            placement_received_bytes: ByteSummary::new(nodes.map(|node| node.placement.received_bytes)),
            bus_utilization: counters.airtime_s / counters.active_time_s.max(f64::MIN_POSITIVE),
            counters,
            simulated_time_s: to_seconds(self.now) - self.context.workload.get_start_time_s() + CONNECTION_TIME_S,
            election_count: self.coordinator.election_count,
            origin_fill_bytes: self.origins.fill_bytes,
            origin_bytes_by_clip,
            placement_origin_bytes_by_clip,
        }
    }
}
