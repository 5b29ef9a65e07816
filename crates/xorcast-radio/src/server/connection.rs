//! One client's connection. A phone's token determines the sender of its frames.

use std::convert::Infallible;

use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc;
use xorcast_net::{
    AcceptedStream, Claims, ConnectError, HANDSHAKE_TIMEOUT, MessageReader, MessageWriter, ReceiveError, Rejection,
    Scope, TokenError, split_stream,
};
use xorcast_proto::{CellId, PhoneId};

use super::ServerState;
use super::cell::{Cell, ChunkSender};
use super::traffic_log::log_command;
use crate::bus_protocol::{MAX_MESSAGE_BYTES, StampedCommand};
use crate::{EventBatch, RadioCommand, RadioEvent};

/// Holds the frames of a typical order, so that they cost one read.
const READ_BUFFER_BYTES: usize = 8 << 10;
/// A phone that is this many chunks behind loses further events.
const MAX_QUEUED_CHUNKS: usize = 256;

enum Client {
    Operator(MessageReader, MessageWriter),
    Phone(PhoneId, TcpStream),
}

pub(super) async fn serve_connection(server: &ServerState, stream: AcceptedStream) -> Result<(), ConnectError> {
    let (claims, client) = authenticate_client(server, stream).await?;
    tokio::select! {
        result = serve_client(server, client) => result,
        () = server.revocations.wait_for_revocation(claims) => Err(ConnectError::Rejected(Rejection::Token(TokenError::Revoked))),
    }
}

async fn serve_client(server: &ServerState, client: Client) -> Result<(), ConnectError> {
    let (phone, (reader, writer)) = match client {
        Client::Phone(phone, stream) => (phone, stream.into_split()),
        Client::Operator(mut reader, mut writer) => loop {
            writer.send(&server.handle_control_request(reader.receive().await?)).await?;
        },
    };
    let mut reader = MessageReader::new(BufReader::with_capacity(READ_BUFFER_BYTES, reader), MAX_MESSAGE_BYTES);
    let default_cell: CellId =
        tokio::time::timeout(HANDSHAKE_TIMEOUT, reader.receive()).await.map_err(|_| ConnectError::Timeout)??;
    let (chunk_sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let mut link = PhoneLink { server, phone, chunk_sender, cell: None };
    tokio::select! {
        result = link.serve_commands(reader, default_cell) => Ok(result?),
        Err(error) = write_chunks(writer, chunks) => Err(error.into()),
    }
}

async fn authenticate_client(server: &ServerState, stream: AcceptedStream) -> Result<(Claims, Client), ConnectError> {
    let authorize = |claims: Claims| match server.revocations.check_claims(claims)?.scope {
        Scope::Phone(phone) => Ok((claims, Some(phone))),
        _ => claims.require_scope(Scope::Operator).map(|()| (claims, None)).map_err(TokenError::from),
    };
    Ok(match server.acceptor.accept_stream(stream, authorize).await? {
        ((claims, Some(phone)), stream) => (claims, Client::Phone(phone, stream.into_inner().0.into_socket())),
        ((claims, None), stream) => {
            let (reader, writer) = split_stream(stream, MAX_MESSAGE_BYTES);
            (claims, Client::Operator(reader, writer))
        }
    })
}

async fn write_chunks(mut writer: OwnedWriteHalf, mut chunks: mpsc::Receiver<Vec<u8>>) -> std::io::Result<Infallible> {
    loop {
        writer.write_all(&chunks.recv().await.expect("the link holds a sender")).await?;
    }
}

/// Dropping the link removes the phone from its cell, and discards its queued frames.
struct PhoneLink<'a> {
    server: &'a ServerState,
    phone: PhoneId,
    chunk_sender: ChunkSender,
    cell: Option<&'a Cell>,
}

impl PhoneLink<'_> {
    /// Returns `Ok` when a newer connection of the phone replaces this one.
    async fn serve_commands(&mut self, mut reader: MessageReader, default_cell: CellId) -> Result<(), ReceiveError> {
        let mut connection_count = 0;
        let mut settings_watch = self.server.update_phone(self.phone, |settings| {
            settings.connection_count += 1;
            connection_count = settings.connection_count;
        });
        settings_watch.mark_changed();
        let (mut announced_cell, mut subscribe_command) = (None, RadioCommand::Subscribe(Vec::new()));
        loop {
            tokio::select! {
                biased;
                _ = settings_watch.changed() => {
                    let settings = *settings_watch.borrow_and_update();
                    if settings.connection_count != connection_count {
                        return Ok(());
                    }
                    let cell = settings.cell.unwrap_or(Some(default_cell));
                    let cell = cell.filter(|&cell| self.server.config.find_radio(cell).is_some());
                    if announced_cell.replace(cell) != Some(cell) {
                        self.move_phone(cell).await;
                        self.forward_command(subscribe_command.clone());
                    }
                    if let Some((cell, loss)) = self.cell.zip(settings.loss) {
                        cell.update_bus(|bus, _| bus.set_phone_loss(self.phone, loss));
                    }
                }
                command = reader.receive::<StampedCommand>() => {
                    let StampedCommand { command, sent_at } = command?;
                    if let Some(log) = &self.server.command_log {
                        log_command(log, self.phone, &command, sent_at);
                    }
                    if matches!(command, RadioCommand::Subscribe(_)) {
                        subscribe_command = command.clone();
                    }
                    self.forward_command(command);
                }
            }
        }
    }

    fn forward_command(&self, command: RadioCommand) {
        if let Some(cell) = self.cell {
            cell.handle_command(self.phone, command);
        }
    }

    /// If another server simulates `cell`, the phone reconnects there.
    async fn move_phone(&mut self, cell: Option<CellId>) {
        self.leave_cell();
        let _ = self.chunk_sender.send(EventBatch::from_event(RadioEvent::Cell(cell)).0.into()).await;
        self.cell = cell.and_then(|cell| self.server.find_cell(cell));
        if let Some(cell) = self.cell {
            cell.attach_phone(self.phone, self.chunk_sender.clone());
        }
    }

    fn leave_cell(&mut self) {
        if let Some(cell) = self.cell.take() {
            cell.detach_phone(self.phone, &self.chunk_sender);
        }
    }
}

impl Drop for PhoneLink<'_> {
    fn drop(&mut self) {
        self.leave_cell();
    }
}
