//! The radio back end on IPv4 UDP multicast.
//!
//! A datagram is a postcard-encoded [`DatagramHeader`] followed by one frame. A [`Bus`] with this phone as its only
//! station paces, expires, purges and confirms the phone's frames; the link layer arbitrates between phones.
//! The header's sender is not authenticated, so only the network can vouch for it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::wire::encode_message;
use xorcast_proto::{CellId, FrameHeader, PhoneId, Timestamp};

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
    /// Joins the group. The caller sets `cell` from the access point that the phone is associated with;
    /// datagrams of other cells are ignored. Requires a Tokio runtime.
    pub fn open_multicast(config: MulticastConfig, cell: watch::Receiver<Option<CellId>>) -> io::Result<Self> {
        let MulticastConfig { group, interface, .. } = config;
        let socket = open_socket(group, interface).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot join multicast group {group} on {interface}: {error}"))
        })?;
        let link = MulticastLink { config, socket, cell: None, records: Vec::new(), has_send_failed: false };
        Ok(Self::spawn(async move |commands, events| link.run(&commands, events, cell).await))
    }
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
    socket: UdpSocket,
    cell: Option<CellId>,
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
        // A non-blocking send fails until the runtime has seen the socket writable.
        let _ = self.socket.writable().await;
        loop {
            // Commands come first, so that no frame is sent after a `Purge` has been queued.
            tokio::select! {
                biased;
                Ok(()) = cell.changed() => {
                    let new_cell = *cell.borrow_and_update();
                    if std::mem::replace(&mut self.cell, new_cell) != new_cell {
                        commands.push_command(RadioCommand::Purge);
                    }
                    append_event(&mut self.records, RadioEvent::Cell(new_cell));
                }
                command = commands.pop_command() => {
                    if !matches!(command, RadioCommand::Subscribe(_)) {
                        pacer.handle_command(get_timestamp(), phone, command);
                    }
                }
                _ = self.socket.readable() => {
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

    fn receive_datagrams(&mut self, commands: &CommandQueue) {
        let (mut datagram, subscriptions) = ([0; MAX_DATAGRAM_BYTES], commands.lock_state().subscriptions.clone());
        for _ in 0..MAX_DATAGRAMS_PER_BATCH {
            let Ok(byte_count) = self.socket.try_recv(&mut datagram) else { return };
            if let Ok((header, frame)) = postcard::take_from_bytes::<DatagramHeader>(&datagram[..byte_count])
                && (header.version, Some(header.cell)) == (DATAGRAM_VERSION, self.cell)
                && header.addressee.is_none_or(|addressee| addressee == self.config.phone)
                && let Ok((FrameHeader { terms, .. }, _)) = FrameHeader::parse(frame)
                && terms.iter().any(|term| subscriptions.contains(&term.content))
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
        let is_sent = self.cell.is_some_and(|cell| {
            let header = DatagramHeader { version: DATAGRAM_VERSION, cell, sender: self.config.phone, addressee };
            let datagram = [&encode_message(&header), bytes].concat();
            self.socket.try_send_to(&datagram, SocketAddr::V4(self.config.group)).is_ok()
        });
        self.has_send_failed |= !is_sent;
    }
}
