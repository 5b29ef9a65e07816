//! A phone's connections for `OriginRequest` and `OriginResponse`.

use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use xorcast_net::{Address, ClusterConfig, ConfigError, ConnectError, Connector, ServerRole, Token};
use xorcast_proto::timing::ORIGIN_KEEPALIVE_INTERVAL;
use xorcast_proto::{OriginRequest, OriginResponse};

use crate::protocol::MAX_RESPONSE_BYTES;

/// A connection with this many unsent requests is closed.
const MAX_QUEUED_REQUESTS: usize = 2048;
/// With this many unread responses, the connections stop reading.
const MAX_QUEUED_RESPONSES: usize = 16;
/// A connection is closed after this long without a byte.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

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
    origins: Vec<(Address, Option<Connection>)>,
    tasks: JoinSet<()>,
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
        Ok(Self {
            connector: Connector::for_phone(config, ServerRole::Origin, token)?,
            origins: config.origins.iter().map(|origin| (origin.fetch_address.clone(), None)).collect(),
            tasks: JoinSet::new(),
            response_sender,
            responses,
        })
    }

    /// Uses a later configuration for new connections, and closes those to origins that have moved.
    pub fn update_config(&mut self, config: &ClusterConfig, token: Token) -> Result<(), ConfigError> {
        self.connector = Connector::for_phone(config, ServerRole::Origin, token)?;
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
            let (connector, address, responses) =
                (self.connector.clone(), address.clone(), self.response_sender.clone());
            let task = self.tasks.spawn(async move {
                if let Err(error) = run_connection(connector, &address, origin_index, receiver, responses).await {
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
    origin_index: usize,
    mut requests: mpsc::Receiver<OriginRequest>,
    responses: mpsc::Sender<FetchEvent>,
) -> Result<(), ConnectError> {
    let (mut reader, mut writer) = connector.connect(address, MAX_RESPONSE_BYTES).await?;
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
        let mut reported_at = Instant::now();
        while let Ok(result) = tokio::time::timeout(IDLE_TIMEOUT, reader.read_bytes()).await {
            result?;
            let is_keepalive_due = |reported_at: Instant| reported_at.elapsed() >= ORIGIN_KEEPALIVE_INTERVAL;
            while let Some(response) =
                reader.take_buffered()?.or(is_keepalive_due(reported_at).then_some(OriginResponse::Keepalive))
            {
                if responses.send(FetchEvent::Response { origin_index, response }).await.is_err() {
                    return Ok(());
                }
                reported_at = Instant::now();
            }
        }
        Ok(())
    };
    tokio::select! {
        result = write_requests => result,
        result = read_responses => result,
    }
}
