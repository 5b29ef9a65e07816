//! The task that drives the state machine, and the tasks that carry its share requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use xorcast_api::Phase;
use xorcast_config::Address;
use xorcast_net::{ConnectionClass, ConnectionHandle, get_timestamp, sleep_until};
use xorcast_origin_client::protocol::send_request;
use xorcast_origin_core::{
    CONNECTION_WINDOW_BYTES, ConnectionId, MIN_SHARE_REQUEST_INTERVAL, Origin, OriginConfig, OriginOutput,
    ShareRequest, ShareVote, VOTE_DURATION, VerifiedFill, VerifiedRequest, Voter,
};
use xorcast_proto::{ChannelId, FetchRejection, OriginResponse, Priority, Timestamp};

use crate::access::AccessControl;
use crate::egress_log::EgressLog;
use crate::library_source::LibrarySource;
use crate::metrics::Metrics;
use crate::read_pool::ReadPool;

const SHARE_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Per voter. It sustains the renewal interval at every round trip that is shorter than a vote.
const MAX_PENDING_SHARE_REQUESTS: usize = (VOTE_DURATION.as_millis() / MIN_SHARE_REQUEST_INTERVAL.as_millis()) as usize;
/// A connection with this many unwritten messages is closed.
const MAX_QUEUED_OUTPUTS: usize = 32_768;
/// With this many commands waiting, connections stop reading.
const MAX_QUEUED_COMMANDS: usize = 1024;

pub enum Command {
    Connect(ConnectionId, mpsc::Sender<OriginOutput>),
    /// From now on, the connection's class follows its open fetches.
    Classify(ConnectionId, ConnectionHandle),
    Handshake {
        byte_count: u64,
    },
    Request(ConnectionId, VerifiedRequest),
    Fill {
        connection: ConnectionId,
        fill: VerifiedFill,
        byte_count: u64,
        header_bytes: u64,
    },
    /// See [`Origin::handle_write`].
    Write {
        connection: ConnectionId,
        channel: Option<ChannelId>,
        byte_count: u64,
    },
    Flush {
        connection: ConnectionId,
        charged_bytes: u64,
    },
    ShareRequest(ShareRequest, oneshot::Sender<Option<ShareVote>>),
    ShareVote((Voter, ShareRequest), ShareVote),
    ListChannelRates(oneshot::Sender<BTreeMap<ChannelId, u64>>),
    RaiseCap {
        bytes_per_second: f64,
        config_revision: u64,
    },
    /// The pacer puts its newest share request for this voter into the channel.
    SetVoter(Voter, watch::Sender<Option<ShareRequest>>),
}

#[derive(Clone)]
pub struct PacerHandle {
    commands: mpsc::Sender<Command>,
    /// Holds at most one element per connection.
    disconnects: mpsc::UnboundedSender<ConnectionId>,
    connection_count: Arc<AtomicU64>,
    is_link_unlimited: Arc<AtomicBool>,
}

/// Dropping it cancels the connection's transfers.
pub struct PacedConnection {
    pub id: ConnectionId,
    pub outputs: mpsc::Receiver<OriginOutput>,
    pacer: PacerHandle,
}

impl PacerHandle {
    /// Returns whether the pacer would permit any write of the placement phase at once, so that none needs to ask.
    pub fn is_link_unlimited(&self) -> bool {
        self.is_link_unlimited.load(Ordering::Relaxed)
    }

    pub async fn send_command(&self, command: Command) {
        // The pacer ends only at shutdown, which also closes every connection's outputs.
        let _ = self.commands.send(command).await;
    }

    /// See [`Origin::list_channel_rates`].
    pub async fn list_channel_rates(&self) -> BTreeMap<ChannelId, u64> {
        let (reply, rates) = oneshot::channel();
        self.send_command(Command::ListChannelRates(reply)).await;
        rates.await.unwrap_or_default()
    }

    /// Sends the newest share request to `voter`, without waiting for the previous answer.
    pub async fn request_votes(self, voter: Voter, address: Address, http_client: reqwest::Client) {
        let ((sender, mut requests), url) = (watch::channel(None), address.format_url(xorcast_api::ORIGIN_SHARES_PATH));
        self.send_command(Command::SetVoter(voter, sender)).await;
        let mut pending_requests = JoinSet::new();
        while requests.changed().await.is_ok() {
            // A finished task stays in the set until it is joined.
            if pending_requests.len() >= MAX_PENDING_SHARE_REQUESTS {
                pending_requests.join_next().await;
            }
            let Some(request) = *requests.borrow_and_update() else { continue };
            let http_request = http_client.post(&url).json(&request).timeout(SHARE_REQUEST_TIMEOUT);
            let pacer = self.clone();
            pending_requests.spawn(async move {
                if let Ok(response) = send_request(http_request).await
                    && let Ok(Some(vote)) = response.json().await
                {
                    pacer.send_command(Command::ShareVote((voter, request), vote)).await;
                }
            });
        }
    }

    pub async fn open_connection(&self) -> PacedConnection {
        let id = ConnectionId(self.connection_count.fetch_add(1, Ordering::Relaxed));
        let (sender, outputs) = mpsc::channel(MAX_QUEUED_OUTPUTS);
        self.send_command(Command::Connect(id, sender)).await;
        PacedConnection { id, outputs, pacer: self.clone() }
    }
}

impl PacedConnection {
    /// Returns the number of bytes that the connection's fill may send next.
    pub async fn receive_permit(&mut self) -> Result<usize, FetchRejection> {
        match self.outputs.recv().await {
            Some(OriginOutput::SendFill { byte_count, charged_bytes, .. }) => {
                self.report_flush(charged_bytes).await;
                Ok(byte_count as usize)
            }
            Some(OriginOutput::Send { response: OriginResponse::Rejected { reason, .. }, .. }) => Err(reason),
            _ => Err(FetchRejection::Unavailable),
        }
    }

    pub async fn report_flush(&self, charged_bytes: u64) {
        self.pacer.send_command(Command::Flush { connection: self.id, charged_bytes }).await;
    }
}

impl Drop for PacedConnection {
    fn drop(&mut self) {
        self.outputs.close();
        let _ = self.pacer.disconnects.send(self.id);
    }
}

pub struct Pacer {
    pub handle: PacerHandle,
    origin: Origin<LibrarySource>,
    read_pool: Arc<ReadPool>,
    commands: mpsc::Receiver<Command>,
    disconnects: mpsc::UnboundedReceiver<ConnectionId>,
    connections: FxHashMap<ConnectionId, mpsc::Sender<OriginOutput>>,
    fetch_connections: FxHashMap<ConnectionId, ConnectionHandle>,
    voters: FxHashMap<Voter, watch::Sender<Option<ShareRequest>>>,
    access: Arc<AccessControl>,
    egress_log: Option<EgressLog>,
    metrics: Metrics,
}

impl Pacer {
    pub fn new(
        config: OriginConfig,
        source: LibrarySource,
        access: Arc<AccessControl>,
        egress_log: Option<EgressLog>,
        metrics: Metrics,
    ) -> Self {
        let (command_sender, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let (disconnect_sender, disconnects) = mpsc::unbounded_channel();
        metrics.cap_bytes_per_second.set(config.cap_bytes_per_second as i64);
        let config = OriginConfig { connection_window_bytes: Some(CONNECTION_WINDOW_BYTES), ..config };
        Self {
            handle: PacerHandle {
                commands: command_sender,
                disconnects: disconnect_sender,
                connection_count: Arc::default(),
                is_link_unlimited: Arc::default(),
            },
            access,
            read_pool: source.read_pool.clone(),
            origin: Origin::new(get_timestamp(), config, source),
            commands,
            disconnects,
            connections: FxHashMap::default(),
            fetch_connections: FxHashMap::default(),
            voters: FxHashMap::default(),
            egress_log,
            metrics,
        }
    }

    pub async fn run(mut self) {
        let mut outputs = Vec::new();
        loop {
            let command = tokio::select! {
                command = self.commands.recv() => command,
                Some(connection) = self.disconnects.recv() => {
                    self.close_connection(connection);
                    None
                }
                () = self.read_pool.completion_signal.notified() => None,
                () = sleep_until(self.origin.next_timeout()) => None,
            };
            let now = get_timestamp();
            self.origin.set_placement(now, self.access.get_phase() == Some(Phase::Placement));
            match command {
                Some(command) => self.handle_command(now, command, &mut outputs),
                None => self.origin.handle_timeout(now, &mut outputs),
            }
            self.handle.is_link_unlimited.store(self.origin.is_link_unlimited(), Ordering::Relaxed);
            self.record_outputs(now, &outputs);
            outputs.drain(..).for_each(|output| self.deliver_output(output));
        }
    }

    fn handle_command(&mut self, now: Timestamp, command: Command, outputs: &mut Vec<OriginOutput>) {
        match command {
            // A disconnect can overtake the connection's commands.
            Command::Connect(_, sender) if sender.is_closed() => {}
            Command::Request(connection, _)
            | Command::Classify(connection, _)
            | Command::Fill { connection, .. }
            | Command::Write { connection, .. }
                if !self.connections.contains_key(&connection) => {}
            Command::Connect(connection, sender) => _ = self.connections.insert(connection, sender),
            Command::Classify(connection, handle) => _ = self.fetch_connections.insert(connection, handle),
            Command::Handshake { byte_count } => self.origin.handle_handshake(now, byte_count),
            Command::Request(connection, request) => {
                self.origin.handle_request(now, connection, request, outputs);
                // This restarts the grace period, also if the fetch has been answered at once.
                self.fetch_connections.get(&connection).inspect(|handle| handle.set_class(ConnectionClass::Active));
                self.update_class(connection);
            }
            Command::Fill { connection, fill, byte_count, header_bytes } => {
                self.origin.handle_fill(now, connection, fill, byte_count, header_bytes, outputs);
            }
            Command::Write { connection, channel, byte_count } => {
                self.origin.set_channel(connection, channel);
                self.origin.handle_write(now, connection, byte_count, outputs);
            }
            Command::Flush { connection, charged_bytes } => {
                self.origin.handle_flush(now, connection, charged_bytes, outputs);
                self.update_class(connection);
            }
            Command::ShareRequest(request, reply) => _ = reply.send(self.origin.handle_share_request(now, request)),
            Command::ShareVote(request, vote) => self.origin.handle_share_vote(now, request, vote, outputs),
            Command::ListChannelRates(reply) => _ = reply.send(self.origin.list_channel_rates(now)),
            Command::SetVoter(voter, requests) => _ = self.voters.insert(voter, requests),
            Command::RaiseCap { bytes_per_second, config_revision } => {
                self.origin.raise_cap(now, bytes_per_second, config_revision);
                self.metrics.cap_bytes_per_second.set(bytes_per_second as i64);
            }
        }
    }

    fn update_class(&self, connection: ConnectionId) {
        if let Some(handle) = self.fetch_connections.get(&connection) {
            handle.set_class(match self.origin.get_highest_priority(connection) {
                Some(Priority::Rescue) => ConnectionClass::Active,
                Some(_) => ConnectionClass::Preemptible,
                None => ConnectionClass::Idle,
            });
        }
    }

    fn record_outputs(&mut self, now: Timestamp, outputs: &[OriginOutput]) {
        let sent_bytes = outputs.iter().map(OriginOutput::charged_bytes).sum();
        if let (Some(egress_log), 1..) = (&mut self.egress_log, sent_bytes) {
            egress_log.record_bytes(now, sent_bytes);
        }
        self.metrics.capped_bytes.inc_by(sent_bytes);
        self.metrics.open_transfers.set(self.origin.count_open_transfers() as i64);
        self.metrics.cap_shares.set(self.origin.count_shares(now) as i64);
        let is_serving = self.origin.is_serving(now);
        if self.metrics.holds_lease.set(is_serving.into()) != i64::from(is_serving) {
            tracing::info!(is_serving, "the quorum for shares of the cap has changed");
        }
    }

    fn deliver_output(&mut self, output: OriginOutput) {
        if let OriginOutput::Send { response: OriginResponse::Rejected { reason, .. }, .. } = output {
            self.metrics.rejections.get_or_create(&[("reason", format!("{reason:?}"))]).inc();
        }
        match output {
            OriginOutput::RequestShares { voter, request } => {
                _ = self.voters.get(&voter).map(|requests| requests.send_replace(Some(request)));
            }
            OriginOutput::Send { connection, .. } | OriginOutput::SendFill { connection, .. } => {
                if self.connections.get(&connection).is_some_and(|sender| sender.try_send(output).is_err()) {
                    self.close_connection(connection);
                }
            }
        }
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
        self.fetch_connections.remove(&connection);
        self.origin.handle_disconnect(connection);
    }
}
