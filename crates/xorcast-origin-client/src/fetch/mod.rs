//! A phone's connections for `OriginRequest` and `OriginResponse`.

mod transfer_meter;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{ConnectError, Connector, Dialer, Token};
use xorcast_proto::timing::{ORIGIN_IDLE_TIMEOUT, ORIGIN_KEEPALIVE_INTERVAL};
use xorcast_proto::{OriginRequest, OriginResponse};

use self::transfer_meter::{ResponseTimer, SocketActivity, TransferMeter};
use crate::protocol::MAX_RESPONSE_BYTES;

/// A connection with this many unsent requests is closed.
const MAX_QUEUED_REQUESTS: usize = 2048;
/// With this many unread responses, the connections stop reading.
const MAX_QUEUED_RESPONSES: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub enum FetchEvent {
    /// While the bytes of a long response arrive, the client adds the keepalives that the origin cannot interleave.
    Response { origin_index: usize, response: OriginResponse },
    /// The connection has failed or ended. Every fetch that was sent to this origin before the event is lost.
    Disconnected { origin_index: usize },
}

/// Connects to each origin at the first request for it. Dropping the client closes the connections.
pub struct FetchClient {
    connector: Connector,
    dialer: Dialer,
    origins: Vec<(Address, Option<Connection>)>,
    tasks: JoinSet<()>,
    meter: Arc<TransferMeter>,
    response_sender: mpsc::Sender<FetchEvent>,
    responses: mpsc::Receiver<FetchEvent>,
}

struct Connection {
    requests: mpsc::Sender<OriginRequest>,
    task: tokio::task::AbortHandle,
}

impl FetchClient {
    pub fn new(config: &ClusterConfig, token: Token) -> Result<Self, ConfigError> {
        let (response_sender, responses) = mpsc::channel(MAX_QUEUED_RESPONSES);
        let dialer = Dialer::new(config);
        Ok(Self {
            connector: Connector::for_phone(config, ServerRole::Origin, token)?.with_dialer(dialer.clone()),
            dialer,
            origins: config.origins.iter().map(|origin| (origin.fetch_address.clone(), None)).collect(),
            tasks: JoinSet::new(),
            meter: Arc::default(),
            response_sender,
            responses,
        })
    }

    /// Shares `dialer` with the phone's other clients.
    pub fn with_dialer(self, dialer: Dialer) -> Self {
        Self { connector: self.connector.with_dialer(dialer.clone()), dialer, ..self }
    }

    /// Uses a later configuration for new connections, and closes those to origins that have moved.
    pub fn update_config(&mut self, config: &ClusterConfig, token: Token) -> Result<(), ConfigError> {
        self.connector = Connector::for_phone(config, ServerRole::Origin, token)?.with_dialer(self.dialer.clone());
        for (index, origin) in config.origins.iter().enumerate() {
            match self.origins.get_mut(index) {
                Some((address, connection)) if *address != origin.fetch_address => {
                    address.clone_from(&origin.fetch_address);
                    connection.iter().for_each(|connection| connection.task.abort());
                }
                Some(_) => {}
                None => self.origins.push((origin.fetch_address.clone(), None)),
            }
        }
        Ok(())
    }

    /// Queues `request` without waiting. Any failure appears as [`FetchEvent::Disconnected`].
    pub fn send_request(&mut self, origin_index: usize, request: OriginRequest) {
        // A fetch can name an origin of an earlier revision, whose addition a restore has lost.
        while self.origins.len() <= origin_index {
            self.origins.push((self.origins[0].0.clone(), None));
        }
        let (address, connection) = &mut self.origins[origin_index];
        let connection = connection.get_or_insert_with(|| {
            let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
            let (connector, address, meter) = (self.connector.clone(), address.clone(), self.meter.clone());
            let reporter =
                ResponseReporter { origin_index, responses: self.response_sender.clone(), reported_at: Instant::now() };
            let task = self.tasks.spawn(async move {
                if let Err(error) = run_connection(connector, &address, receiver, reporter, meter).await {
                    tracing::debug!(%address, %error, "origin connection ended");
                }
            });
            Connection { requests, task }
        });
        if connection.requests.try_send(request).is_err() {
            connection.task.abort();
        }
    }

    /// Each open connection ends with [`FetchEvent::Disconnected`].
    pub fn close_connections(&mut self) {
        self.tasks.abort_all();
    }

    /// An open connection to the origin ends with [`FetchEvent::Disconnected`].
    pub fn close_connection(&self, origin_index: usize) {
        if let Some((_, Some(connection))) = self.origins.get(origin_index) {
            connection.task.abort();
        }
    }

    /// Returns the bytes that have arrived since the last call while a response was incomplete, and their time.
    pub fn take_transfer_totals(&self) -> Option<(u64, Duration)> {
        self.meter.take_totals()
    }

    /// Waits for the next event. Cancel safe.
    pub async fn receive_event(&mut self) -> FetchEvent {
        let ended_task = tokio::select! {
            biased;
            Some(event) = self.responses.recv() => return event,
            Some(result) = self.tasks.join_next_with_id() => result.map_or_else(|error| error.id(), |(id, ())| id),
        };
        let take_ended = |(_, connection): &mut (_, Option<Connection>)| {
            connection.take_if(|connection| connection.task.id() == ended_task).is_some()
        };
        let origin_index = self.origins.iter_mut().position(take_ended).expect("each task has a connection");
        FetchEvent::Disconnected { origin_index }
    }
}

async fn run_connection(
    connector: Connector,
    address: &Address,
    mut requests: mpsc::Receiver<OriginRequest>,
    mut reporter: ResponseReporter,
    meter: Arc<TransferMeter>,
) -> Result<(), ConnectError> {
    let activity = Arc::new(SocketActivity::default());
    let observer = activity.clone();
    let observe_bytes = move |bytes: &[u8]| observer.record_bytes(bytes.len());
    let mut handshake = pin!(connector.connect_with_observer(address, MAX_RESPONSE_BYTES, observe_bytes));
    let (mut reader, mut writer) = loop {
        tokio::select! {
            biased;
            result = &mut handshake => break result?,
            () = activity.wait_for_bytes() => { activity.take_byte_count(); }
        }
        reporter.send_response(None).await?;
    };
    reporter.reported_at = Instant::now();
    let write_requests = async {
        while let Some(request) = requests.recv().await {
            writer.enqueue(&request);
            if requests.is_empty() {
                writer.flush().await?;
            }
        }
        Ok(())
    };
    let read_responses = async {
        let mut timer = ResponseTimer::default();
        activity.take_byte_count();
        loop {
            tokio::select! {
                biased;
                result = reader.read_bytes() => result?,
                () = activity.wait_for_bytes() => {}
                () = tokio::time::sleep(ORIGIN_IDLE_TIMEOUT) => return Ok(()),
            }
            let (byte_count, mut response) = (activity.take_byte_count(), reader.take_buffered()?);
            meter.add_transfer(timer.record_read(Instant::now(), byte_count, response.as_ref()));
            loop {
                let is_last = response.is_none();
                reporter.send_response(response).await?;
                if is_last {
                    break;
                }
                response = reader.take_buffered()?;
            }
        }
    };
    tokio::select! {
        result = write_requests => result,
        result = read_responses => result,
    }
}

/// Passes one connection's responses to the client.
struct ResponseReporter {
    origin_index: usize,
    responses: mpsc::Sender<FetchEvent>,
    reported_at: Instant,
}

impl ResponseReporter {
    /// `None` stands for bytes that complete no response. It sends a keepalive if one is due.
    async fn send_response(&mut self, response: Option<OriginResponse>) -> io::Result<()> {
        let is_keepalive_due = self.reported_at.elapsed() >= ORIGIN_KEEPALIVE_INTERVAL;
        if let Some(response) = response.or(is_keepalive_due.then_some(OriginResponse::Keepalive)) {
            let event = FetchEvent::Response { origin_index: self.origin_index, response };
            self.responses.send(event).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
            self.reported_at = Instant::now();
        }
        Ok(())
    }
}
