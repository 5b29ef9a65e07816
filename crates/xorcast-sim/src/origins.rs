//! The origin processes, and the replicas' part in the votes on their shares of the cap.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_control::{ORIGIN_REPORT_INTERVAL, OriginReport, ReplicaInput};
use xorcast_origin_core::{
    CONNECTION_WINDOW_BYTES, ConnectionId, MemorySource, Origin, OriginConfig, OriginOutput, ShareRequest, ShareVote,
    ShareVoter, Voter,
};
use xorcast_proto::timing::{ORIGIN_KEEPALIVE_INTERVAL, ORIGIN_TIMEOUT};
use xorcast_proto::{ChannelId, ContentId, FetchId, OriginResponse, ReplicaIndex, Timestamp, to_bytes_per_second};

use crate::context::{Context, SERVER_DELAY, to_seconds};
use crate::downlinks::{Downlinks, Route};
use crate::message::{
    Mailbox, Message, OriginInput, Outbox, PhoneInput, ProcessInput, ReplicaMessage, ReplicaStatus, find_next_time,
};

/// Distinguishes a process's connection for fills from its connection for fetches.
const FILL_FLAG: u64 = 1;

pub(crate) fn build_connection_id(phone_index: usize, start_count: u32) -> ConnectionId {
    ConnectionId((phone_index as u64) << 32 | u64::from(start_count) << 1)
}

fn get_phone_index(connection: ConnectionId) -> usize {
    (connection.0 >> 32) as usize
}

/// What an origin has written to a connection.
struct Transmission {
    byte_count: u64,
    /// What the phone gets with the last byte, and the earliest time of that. A part of a fill has none.
    input: Option<(Timestamp, ProcessInput)>,
}

struct OpenFill {
    piece_count: u32,
    unsent_bytes: u64,
}

pub(crate) struct Origins<'a> {
    context: &'a Context<'a>,
    pub mailbox: Mailbox,
    pub outbox: Outbox,
    pub bytes_by_second: BTreeMap<i64, u64>,
    /// Keyed by the clip version, and by whether relays fetched the bytes for placement.
    pub bytes_by_content: FxHashMap<(ContentId, bool), u64>,
    pub fill_bytes: u64,
    /// `None` after a crash.
    processes: Vec<Option<Origin<MemorySource>>>,
    /// Indexed by replica; `None` while the replica is not ready.
    voters: Vec<Option<ShareVoter>>,
    fetch_contents: FxHashMap<(ConnectionId, FetchId), (ContentId, bool)>,
    next_report_at: Timestamp,
    open_fills: BTreeMap<(u8, ConnectionId), OpenFill>,
    downlinks: Downlinks<(u8, ConnectionId), Transmission>,
    /// The bytes that have left their link, and that their origin has yet to learn of.
    flushes: VecDeque<((u8, ConnectionId), u64)>,
}

impl<'a> Origins<'a> {
    pub fn new(context: &'a Context<'a>, now: Timestamp) -> Self {
        let (workload, scenario) = (context.workload, &context.workload.scenario);
        let build_route = |phone: &xorcast_workload::Phone| Route {
            link_bytes_per_second: phone.link_mbit_s.map_or(f64::INFINITY, to_bytes_per_second),
            channel: phone.channel.filter(|_| workload.has_channels()),
        };
        let routes = workload.phones.iter().map(build_route).collect();
        let mut origins = Self {
            context,
            mailbox: Mailbox::default(),
            outbox: Vec::new(),
            bytes_by_second: BTreeMap::new(),
            bytes_by_content: FxHashMap::default(),
            fill_bytes: 0,
            processes: (0..scenario.origin_count).map(|_| None).collect(),
            voters: (0..scenario.coordinator_count).map(|_| None).collect(),
            fetch_contents: FxHashMap::default(),
            next_report_at: now,
            open_fills: BTreeMap::new(),
            downlinks: Downlinks::new(routes, to_bytes_per_second(scenario.channel_mbit_s)),
            flushes: VecDeque::new(),
        };
        origins.start_processes(now);
        origins
    }

    /// Starts the origins that are not running.
    pub fn start_processes(&mut self, now: Timestamp) {
        let Context { workload, parameters, library, .. } = self.context;
        let mut source = MemorySource::default();
        library.versions.iter().for_each(|version| source.insert_clip(version.pieces.clone()));
        for (process, index) in self.processes.iter_mut().zip(0..) {
            let mut config = OriginConfig::new(
                parameters,
                index,
                workload.scenario.origin_count,
                workload.scenario.coordinator_count,
            );
            config.connection_window_bytes = self.context.has_limited_downlinks.then_some(CONNECTION_WINDOW_BYTES);
            process.get_or_insert_with(|| Origin::new(now, config, source.clone()));
        }
    }

    pub fn crash_process(&mut self, now: Timestamp, origin: u8) {
        self.processes[usize::from(origin)] = None;
        let keys: Vec<_> = self.open_fills.keys().copied().filter(|&(other, _)| other == origin).collect();
        keys.into_iter().for_each(|key| self.finish_fill(now, ORIGIN_TIMEOUT, key));
    }

    /// Moves the phone with index `phone` to `channel`.
    pub fn set_channel(&mut self, now: Timestamp, phone: usize, channel: ChannelId) {
        self.downlinks.set_channel(now, phone, channel);
    }

    pub fn set_link_rate(&mut self, now: Timestamp, phone: usize, mbit_s: f64) {
        self.downlinks.set_link_rate(now, phone, to_bytes_per_second(mbit_s));
    }

    /// Sets the goodput of `channel`, or of all channels if it is `None`.
    pub fn set_channel_rate(&mut self, now: Timestamp, channel: Option<ChannelId>, mbit_s: f64) {
        self.downlinks.set_channel_rate(now, channel, to_bytes_per_second(mbit_s));
    }

    pub fn run_window(&mut self, window: &Range<Timestamp>, statuses: &[ReplicaStatus]) {
        for (voter, status) in self.voters.iter_mut().zip(statuses) {
            *voter = status.is_ready.then(|| voter.take().unwrap_or_else(|| ShareVoter::new(window.start)));
        }
        if window.start >= self.next_report_at {
            self.send_reports(window.start, statuses);
        }
        let (mut earliest, mut outputs) = (window.start, Vec::new());
        loop {
            let timeouts = self.processes.iter().flatten().map(Origin::next_timeout);
            let arrivals = [self.mailbox.get_next_time(), self.downlinks.get_next_time()];
            let Some(now) = find_next_time(timeouts.chain(arrivals), earliest, window.end) else {
                return;
            };
            while let Some(Message::Origin(origin, input)) = self.mailbox.pop(now) {
                self.handle_input(now, origin, *input, &mut outputs);
                self.send_outputs(now, origin, statuses, &mut outputs);
            }
            for origin in 0..self.processes.len() {
                if let Some(process) = &mut self.processes[origin]
                    && process.next_timeout().is_some_and(|time| time <= now)
                {
                    process.handle_timeout(now, &mut outputs);
                    self.send_outputs(now, origin as u8, statuses, &mut outputs);
                }
            }
            while let Some((key, mut transmission, link_time)) = self.downlinks.pop(now) {
                if let Some((_, ProcessInput::Origin { transfer: Some((_, duration)), .. })) = &mut transmission.input {
                    *duration = link_time;
                }
                self.finish_transmission(now, key, transmission);
            }
            while let Some(((origin, connection), byte_count)) = self.flushes.pop_front() {
                if let Some(process) = &mut self.processes[usize::from(origin)] {
                    process.handle_flush(now, connection, byte_count, &mut outputs);
                    self.send_outputs(now, origin, statuses, &mut outputs);
                }
            }
            earliest = Timestamp(now.0 + 1);
        }
    }

    /// A simulated origin holds every clip. It reports while it has a quorum, or a majority that could give it one.
    fn send_reports(&mut self, now: Timestamp, statuses: &[ReplicaStatus]) {
        self.next_report_at = now + ORIGIN_REPORT_INTERVAL;
        let replicas = Vec::from_iter(statuses.iter().zip(0..).filter(|(status, _)| status.is_reachable()));
        let can_serve = |process: &Origin<_>| process.is_serving(now) || 2 * replicas.len() > statuses.len();
        for (process, origin_index) in self.processes.iter_mut().zip(0..) {
            let Some(process) = process.as_mut().filter(|process| can_serve(process)) else { continue };
            let channel_rates = process.list_channel_rates(now);
            let report = OriginReport { origin_index, missing_contents: Default::default(), channel_rates };
            for &(_, replica) in &replicas {
                let input = ReplicaInput::OriginReport(report.clone());
                let message = Message::Replica(ReplicaIndex(replica), ReplicaMessage::Input(input));
                self.outbox.push((now + self.context.network_delay, message));
            }
        }
    }

    fn handle_input(&mut self, now: Timestamp, origin: u8, input: OriginInput, outputs: &mut Vec<OriginOutput>) {
        let piece_bytes = self.context.parameters.geometry.piece_bytes();
        match (input, &mut self.processes[usize::from(origin)]) {
            (OriginInput::Fill { connection, fill, piece_count, header_bytes }, process) => {
                let (connection, byte_count) =
                    (ConnectionId(connection.0 | FILL_FLAG), u64::from(piece_count) * piece_bytes);
                self.open_fills
                    .insert((origin, connection), OpenFill { piece_count, unsent_bytes: header_bytes + byte_count });
                match process {
                    Some(process) => process.handle_fill(now, connection, fill, byte_count, header_bytes, outputs),
                    None => self.finish_fill(now, ORIGIN_TIMEOUT, (origin, connection)),
                }
            }
            (_, None) => {}
            (OriginInput::Request { connection, request, fetch }, Some(process)) => {
                self.fetch_contents.extend(fetch.map(|(id, content, is_fill)| ((connection, id), (content, is_fill))));
                process.handle_request(now, connection, request, outputs);
            }
            (OriginInput::ShareRequest(request), Some(process)) => {
                if let Some(vote) = process.handle_share_request(now, request) {
                    self.send_vote(now, Voter::Origin(origin), request, vote);
                }
            }
            (OriginInput::ShareVote(request, vote), Some(process)) => {
                process.handle_share_vote(now, request, vote, outputs)
            }
        }
    }

    fn send_outputs(
        &mut self,
        now: Timestamp,
        origin: u8,
        statuses: &[ReplicaStatus],
        outputs: &mut Vec<OriginOutput>,
    ) {
        for output in outputs.drain(..) {
            if let OriginOutput::Send { charged_bytes, .. } | OriginOutput::SendFill { charged_bytes, .. } = output {
                *self.bytes_by_second.entry(to_seconds(now).floor() as i64).or_default() += charged_bytes;
            }
            match output {
                OriginOutput::Send { connection, response, charged_bytes } if connection.0 & FILL_FLAG != 0 => {
                    self.transmit_bytes(now, (origin, connection), charged_bytes, None);
                    if matches!(response, OriginResponse::Rejected { .. }) {
                        self.finish_fill(now, Duration::ZERO, (origin, connection));
                    }
                }
                OriginOutput::Send { connection, response, charged_bytes } => {
                    if let OriginResponse::Symbols { id, .. }
                    | OriginResponse::SymbolHashes { id, .. }
                    | OriginResponse::BlockHashes { id, .. } = response
                    {
                        *self.bytes_by_content.entry(self.fetch_contents[&(connection, id)]).or_default() +=
                            charged_bytes;
                    }
                    self.transmit_response(now, (origin, connection), charged_bytes, response);
                }
                OriginOutput::SendFill { connection, byte_count, charged_bytes } => {
                    self.fill_bytes += charged_bytes;
                    self.transmit_bytes(now, (origin, connection), charged_bytes, None);
                    let fill =
                        self.open_fills.get_mut(&(origin, connection)).expect("the origin sends only open fills");
                    fill.unsent_bytes -= byte_count;
                    if fill.unsent_bytes == 0 {
                        self.finish_fill(now, Duration::ZERO, (origin, connection));
                    }
                }
                OriginOutput::RequestShares { voter: Voter::Origin(voter), request } => {
                    self.mailbox
                        .push(now + SERVER_DELAY, Message::Origin(voter, Box::new(OriginInput::ShareRequest(request))));
                }
                OriginOutput::RequestShares { voter: voter @ Voter::Replica(replica), request } => {
                    let index = usize::from(replica.0);
                    let reachable = self.voters[index].as_mut().filter(|_| statuses[index].is_reachable());
                    if let Some(vote) = reachable.and_then(|voter| voter.handle_request(now + SERVER_DELAY, request)) {
                        self.send_vote(now + SERVER_DELAY, voter, request, vote);
                    }
                }
            }
        }
    }

    fn send_vote(&mut self, now: Timestamp, voter: Voter, request: ShareRequest, vote: ShareVote) {
        let vote = Box::new(OriginInput::ShareVote((voter, request), vote));
        self.mailbox.push(now + SERVER_DELAY, Message::Origin(request.origin_index, vote));
    }

    /// The fill has failed if it has unsent bytes; the phone then keeps the pieces that have arrived.
    /// It notices the end no earlier than after `delay`.
    fn finish_fill(&mut self, now: Timestamp, delay: Duration, key: (u8, ConnectionId)) {
        let Some(fill) = self.open_fills.remove(&key) else { return };
        let missing_count = fill.unsent_bytes.div_ceil(self.context.parameters.geometry.piece_bytes()) as u32;
        let (piece_count, has_failed) = (fill.piece_count.saturating_sub(missing_count), missing_count > 0);
        self.transmit_bytes(now, key, 0, Some((now + delay, ProcessInput::FillEnded { piece_count, has_failed })));
    }

    fn transmit_response(
        &mut self,
        now: Timestamp,
        key: (u8, ConnectionId),
        mut byte_count: u64,
        response: OriginResponse,
    ) {
        let is_measured = matches!(response, OriginResponse::Symbols { .. });
        let build_input = |response, byte_count| {
            let transfer = is_measured.then_some((byte_count, Duration::ZERO));
            Some((now, ProcessInput::Origin { origin: key.0, response, transfer }))
        };
        // While the bytes of a response arrive, the phone's client adds keepalives.
        let bytes_per_second = self.downlinks.estimate_rate(get_phone_index(key.1));
        let part_bytes = (bytes_per_second * ORIGIN_KEEPALIVE_INTERVAL.as_secs_f64()).ceil() as u64;
        while byte_count > part_bytes {
            self.transmit_bytes(now, key, part_bytes, build_input(OriginResponse::Keepalive, part_bytes));
            byte_count -= part_bytes;
        }
        self.transmit_bytes(now, key, byte_count, build_input(response, byte_count));
    }

    fn transmit_bytes(
        &mut self,
        now: Timestamp,
        key: (u8, ConnectionId),
        byte_count: u64,
        input: Option<(Timestamp, ProcessInput)>,
    ) {
        let (phone, transmission) = (get_phone_index(key.1), Transmission { byte_count, input });
        match self.downlinks.estimate_rate(phone).is_finite() {
            true => self.downlinks.push(now, phone, key, byte_count, transmission),
            false => self.finish_transmission(now, key, transmission),
        }
    }

    fn finish_transmission(&mut self, now: Timestamp, key: (u8, ConnectionId), transmission: Transmission) {
        if self.context.has_limited_downlinks && transmission.byte_count > 0 {
            self.flushes.push_back((key, transmission.byte_count));
        }
        let Some((earliest, input)) = transmission.input else { return };
        let phone = self.context.workload.phones[get_phone_index(key.1)].id;
        let input = PhoneInput::Process(ConnectionId(key.1.0 & !FILL_FLAG), input);
        self.outbox.push((now.max(earliest) + self.context.get_delay(phone), Message::Phone(phone, input)));
    }
}
