//! The radio back end that connects to the bus server of the phone's cell.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc;
use xorcast_config::{ClusterConfig, ConfigError, RadioConfig};
use xorcast_net::{Backoff, ConnectError, Connector, MessageWriter, ReceiveError, Token, get_timestamp};
use xorcast_proto::CellId;

use crate::bus_protocol::StampedCommand;
use crate::radio::CommandQueue;
use crate::{EventBatch, Radio, RadioCommand, RadioEvent};

const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(2);
/// Two servers disagree about a phone's cell only while an operator's request is on its way to one of them.
const REDIRECT_DELAY: Duration = Duration::from_millis(2);
/// A phone that has moved reports the loss of its radio if the next server has not answered within this time. An earlier
/// report would send every mover to the planner of its ticket's cell for the duration of a handshake.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_READ_BYTES: usize = 16 << 10;
const MAX_READ_BYTES: usize = 256 << 10;

impl Radio {
    /// Connects in the background, and again after a failure or a move to a cell of another server.
    /// The phone is in `default_cell` unless an operator has set its cell. Requires a Tokio runtime.
    pub fn connect_to_bus(config: &ClusterConfig, token: Token, default_cell: CellId) -> Result<Self, ConfigError> {
        Ok(Self::connect_with(Connector::for_radio(config, token)?, config.radios.clone(), default_cell))
    }

    /// Like [`Self::connect_to_bus`], with a `connector` from [`Connector::for_radio`].
    pub fn connect_with(connector: Connector, servers: Vec<RadioConfig>, default_cell: CellId) -> Self {
        Self::spawn(async move |commands, events| {
            let backoff = Backoff::new(get_timestamp(), RETRY_DELAYS);
            let mut client = BusClient {
                commands: &commands,
                events,
                cell: default_cell,
                has_link: false,
                is_outage_logged: false,
                backoff,
            };
            // Any server knows the phone's cell, so the first one stands in for a cell that has none.
            let find_server = |cell: CellId| servers.iter().find(|server| server.cells.contains(&cell.0));
            while let Some(server) = find_server(client.cell).or(servers.first()) {
                let stream = client.connect_with_retries(server, &connector).await;
                match client.run_connection(server, stream, default_cell).await {
                    Ok(()) => tokio::time::sleep(REDIRECT_DELAY).await,
                    Err(error) => client.handle_failure(server, error).await,
                }
            }
        })
    }
}

struct BusClient<'a> {
    commands: &'a CommandQueue,
    events: mpsc::Sender<EventBatch>,
    /// The latest cell that a server named.
    cell: CellId,
    has_link: bool,
    is_outage_logged: bool,
    backoff: Backoff,
}

impl BusClient<'_> {
    async fn connect_with_retries(&mut self, server: &RadioConfig, connector: &Connector) -> TcpStream {
        loop {
            let mut attempt = std::pin::pin!(open_stream(server, connector));
            let result = match tokio::time::timeout(HANDOVER_TIMEOUT, &mut attempt).await {
                Ok(result) => result,
                Err(_) => {
                    self.report_lost_link().await;
                    attempt.await
                }
            };
            match result {
                Ok(stream) => return stream,
                Err(error) => self.handle_failure(server, error).await,
            }
        }
    }

    /// Cancellation loses no report.
    async fn report_lost_link(&mut self) {
        if self.has_link {
            let _ = self.events.send(EventBatch::from_event(RadioEvent::Cell(None))).await;
            (self.has_link, self.is_outage_logged) = (false, false);
        }
    }

    /// Returns when the next attempt is due.
    async fn handle_failure(&mut self, server: &RadioConfig, error: ConnectError) {
        self.report_lost_link().await;
        if !std::mem::replace(&mut self.is_outage_logged, true) {
            tracing::warn!(address = %server.address, %error, "no connection to the radio");
        }
        tokio::time::sleep(self.backoff.draw_delay(get_timestamp())).await;
    }

    /// Returns `Ok` when the phone has moved to a cell of another server.
    async fn run_connection(
        &mut self,
        server: &RadioConfig,
        stream: TcpStream,
        default_cell: CellId,
    ) -> Result<(), ConnectError> {
        let (reader, writer) = stream.into_split();
        let mut writer = MessageWriter::new(writer);
        self.commands.push_command(RadioCommand::Purge);
        // These are flushed with the `Purge` above.
        writer.enqueue(&default_cell);
        writer
            .enqueue(&StampedCommand::from(RadioCommand::Subscribe(self.commands.lock_state().subscriptions.clone())));
        tokio::select! {
            Err(error) = send_commands(self.commands, writer) => Err(error.into()),
            result = self.receive_events(server, reader) => result,
        }
    }

    async fn receive_events(&mut self, server: &RadioConfig, mut reader: OwnedReadHalf) -> Result<(), ConnectError> {
        let (mut stream, mut read_bytes) = (BytesMut::new(), 0);
        loop {
            // Waiting first lets the phone drop the previous batch, so that its allocation is reused.
            reader.readable().await?;
            stream.reserve((2 * read_bytes).clamp(MIN_READ_BYTES, MAX_READ_BYTES));
            read_bytes = reader.read_buf(&mut stream).await?;
            if read_bytes == 0 {
                return Err(ReceiveError::Closed.into());
            }
            let (batch, mut is_redirected) = (EventBatch::take_from_stream(&mut stream), false);
            for event in batch.iter() {
                if let RadioEvent::Cell(cell) = event {
                    (self.cell, self.has_link) = (cell.unwrap_or(self.cell), true);
                    self.backoff.record_connection(get_timestamp());
                    is_redirected = cell.is_some_and(|cell| !server.cells.contains(&cell.0));
                }
            }
            if is_redirected {
                // The phone learns its cell from the new server, once it can transmit there.
                return Ok(());
            }
            self.events.send(batch).await.map_err(|_| ReceiveError::Closed)?;
        }
    }
}

async fn open_stream(server: &RadioConfig, connector: &Connector) -> Result<TcpStream, ConnectError> {
    Ok(connector.connect_stream(&server.address).await?.into_inner().0)
}

async fn send_commands(commands: &CommandQueue, mut writer: MessageWriter) -> std::io::Result<Infallible> {
    loop {
        writer.send(&StampedCommand::from(commands.pop_command().await)).await?;
    }
}
