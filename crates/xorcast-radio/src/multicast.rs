//! The radio back end on IPv4 UDP multicast.
//!
//! A datagram is a postcard-encoded [`DatagramHeader`] followed by one frame. A [`Bus`] with this phone as its only
//! station paces, expires, purges and confirms the phone's frames; the link layer arbitrates between phones.
//! The header's sender is not authenticated, so only the network can vouch for it.
//!
//! Without a usable interface the phone has no cell, so no planner counts it as a sharer. The link polls its
//! membership, and joins again after the interface has changed or the system has reclaimed the socket.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use xorcast_net::{ROUTE_POLL_INTERVAL, get_timestamp, sleep_until};
use xorcast_proto::wire::encode_message;
use xorcast_proto::{CellId, FrameHeader, PhoneId, Timestamp};

use crate::PieceFilter;
use crate::event_batch::append_event;
use crate::radio::CommandQueue;
use crate::{
    BatchedFrame, Bus, BusConfig, BusSink, EventBatch, Radio, RadioCommand, RadioEvent, Station, TransmitOutcome,
};

const DATAGRAM_VERSION: u8 = 1;
/// The UDP payload of a 1,500-byte packet. Every datagram fits.
const MAX_DATAGRAM_BYTES: usize = 1472;
/// The kernel lowers this to its own limit.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAMS_PER_BATCH: usize = 128;
const WRITABLE_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MulticastConfig {
    pub phone: PhoneId,
    pub group: SocketAddrV4,
    /// The address of the interface to use, or `0.0.0.0` for the one that routes `group`.
    pub interface: Ipv4Addr,
    /// The phone sends at no more than this rate.
    pub mbit_s: f64,
}

#[derive(Serialize, Deserialize)]
struct DatagramHeader {
    version: u8,
    cell: CellId,
    sender: PhoneId,
    addressee: Option<PhoneId>,
}

impl Radio {
    /// Joins the group whenever the network permits. The caller sets `cell` from the access point that the phone is associated with;
    /// datagrams of other cells are ignored. Requires a Tokio runtime.
    pub fn open_multicast(config: MulticastConfig, cell: watch::Receiver<Option<CellId>>) -> io::Result<Self> {
        if !config.group.ip().is_multicast() {
            let message = format!("group is {}; expected a multicast address", config.group);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let link = MulticastLink {
            config,
            socket: None,
            cell: None,
            piece_filter: PieceFilter::default(),
            records: Vec::new(),
            has_send_failed: false,
        };
        Ok(Self::spawn(async move |commands, events| link.run(&commands, events, cell).await))
    }
}

/// Fails if the interface is missing or down. Sends no packet.
fn probe_route(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_multicast_if_v4(&interface)?;
    socket.connect(&group.into())
}

/// A second join fails with `EADDRINUSE` only if `interface` still selects the device of the first.
fn is_member(socket: &UdpSocket, group: SocketAddrV4, interface: Ipv4Addr) -> bool {
    socket.join_multicast_v4(*group.ip(), interface).is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
}

fn open_socket(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_multicast_if_v4(&interface)?;
    socket.set_multicast_ttl_v4(1)?;
    socket.set_multicast_loop_v4(true)?;
    socket.join_multicast_v4(group.ip(), &interface)?;
    socket.bind(&group.into())?;
    UdpSocket::from_std(socket.into())
}

struct MulticastLink {
    config: MulticastConfig,
    socket: Option<UdpSocket>,
    /// `None` without a socket.
    cell: Option<CellId>,
    piece_filter: PieceFilter,
    /// Events that the phone has not been given yet.
    records: Vec<u8>,
    /// The socket has refused a datagram since the last confirmation.
    has_send_failed: bool,
}

impl MulticastLink {
    async fn run(
        mut self,
        commands: &CommandQueue,
        events: mpsc::Sender<EventBatch>,
        mut cell: watch::Receiver<Option<CellId>>,
    ) {
        let MulticastConfig { phone, mbit_s, .. } = self.config;
        let mut pacer = Bus::new(BusConfig {
            mbit_s,
            loss: 0.0,
            loss_burst_frames: 1.0,
            turnaround: Duration::ZERO,
            nominal_payload_bytes: None,
            seed: 0,
        });
        pacer.attach_phone(phone, Station::default());
        cell.mark_changed();
        let mut next_poll_at = get_timestamp() + ROUTE_POLL_INTERVAL;
        loop {
            // Commands come first, so that no frame is sent after a `Purge` has been queued.
            tokio::select! {
                biased;
                Ok(()) = cell.changed() => {
                    let new_cell = *cell.borrow_and_update();
                    self.update_link(new_cell, commands).await;
                    append_event(&mut self.records, RadioEvent::Cell(self.cell));
                }
                () = sleep_until(next_poll_at) => {
                    next_poll_at = get_timestamp() + ROUTE_POLL_INTERVAL;
                    let new_cell = *cell.borrow();
                    if self.update_link(new_cell, commands).await {
                        append_event(&mut self.records, RadioEvent::Cell(self.cell));
                    }
                }
                command = commands.pop_command() => match command {
                    RadioCommand::Subscribe(_) => {}
                    RadioCommand::SubscribePieces { content, pieces } => {
                        self.piece_filter.set_pieces(phone, content, pieces);
                    }
                    command => pacer.handle_command(get_timestamp(), phone, command),
                },
                Some(_) = async { Some(self.socket.as_ref()?.readable().await) } => {
                    self.receive_datagrams(commands);
                    pacer.advance(get_timestamp(), &mut self);
                }
                () = sleep_until(pacer.next_timeout()) => pacer.advance(get_timestamp(), &mut self),
            }
            let records = std::mem::take(&mut self.records);
            if !records.is_empty() && events.send(EventBatch(records.into())).await.is_err() {
                return;
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Returns whether `self.cell` has changed.
    async fn update_link(&mut self, access_point_cell: Option<CellId>, commands: &CommandQueue) -> bool {
        let MulticastConfig { group, interface, .. } = self.config;
        let socket = self.socket.take().filter(|socket| is_member(socket, group, interface));
        match probe_route(group, interface).and_then(|()| socket.map_or_else(|| open_socket(group, interface), Ok)) {
            Ok(socket) => {
                // A non-blocking send fails until the runtime has seen the socket writable.
                _ = tokio::time::timeout(WRITABLE_TIMEOUT, socket.writable()).await;
                self.socket = Some(socket);
            }
            Err(error) if self.cell.is_some() => tracing::warn!(%group, %interface, %error, "lost the multicast group"),
            Err(error) => tracing::debug!(%group, %interface, %error, "cannot join the multicast group"),
        }
        let cell = access_point_cell.filter(|_| self.socket.is_some());
        let has_changed = std::mem::replace(&mut self.cell, cell) != cell;
        if has_changed {
            commands.push_command(RadioCommand::Purge);
        }
        has_changed
    }

    fn receive_datagrams(&mut self, commands: &CommandQueue) {
        let Some(socket) = &self.socket else { return };
        let (mut datagram, subscriptions) = ([0; MAX_DATAGRAM_BYTES], commands.lock_state().subscriptions.clone());
        for _ in 0..MAX_DATAGRAMS_PER_BATCH {
            let Ok(byte_count) = socket.try_recv(&mut datagram) else { return };
            if let Ok((header, frame)) = postcard::take_from_bytes::<DatagramHeader>(&datagram[..byte_count])
                && (header.version, Some(header.cell)) == (DATAGRAM_VERSION, self.cell)
                && header.addressee.is_none_or(|addressee| addressee == self.config.phone)
                && let Ok((frame_header, _)) = FrameHeader::parse(frame)
                && (frame_header.terms.iter().any(|term| subscriptions.contains(&term.content))
                    || !self.piece_filter.list_receivers(&frame_header).is_empty())
            {
                append_event(&mut self.records, RadioEvent::Frame { sender: header.sender, frame });
            }
        }
    }
}

impl BusSink for MulticastLink {
    fn deliver_event(&mut self, _time: Timestamp, _receiver: PhoneId, mut event: RadioEvent<'_>) {
        if let RadioEvent::Confirmation { outcome, .. } = &mut event
            && std::mem::take(&mut self.has_send_failed)
        {
            *outcome = TransmitOutcome::Dropped;
        }
        append_event(&mut self.records, event);
    }

    fn forward_frame(&mut self, BatchedFrame { addressee, bytes }: BatchedFrame<'_>) {
        let is_sent = self.cell.zip(self.socket.as_ref()).is_some_and(|(cell, socket)| {
            let header = DatagramHeader { version: DATAGRAM_VERSION, cell, sender: self.config.phone, addressee };
            let datagram = [&encode_message(&header), bytes].concat();
            socket.try_send_to(&datagram, SocketAddr::V4(self.config.group)).is_ok()
        });
        self.has_send_failed |= !is_sent;
    }
}
