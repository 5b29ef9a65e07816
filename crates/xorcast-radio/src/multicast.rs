//! The radio back end on IPv4 UDP multicast.
//!
//! A datagram is a postcard-encoded [`DatagramHeader`] followed by one frame. A [`Bus`] with this phone as its only
//! station paces, expires, purges and confirms the phone's frames; the link layer arbitrates between phones.
//! The pacer stops while the link is congested, so the kernel holds one frame that a purge or its expiry would miss.
//! [`crate::RadioSender::wait_until_drained`] returns when that frame has left.
//! The header's sender is not authenticated, so only the network can vouch for it.
//!
//! Without a usable interface, or while the system rejects its datagrams, the phone has no cell, so no planner counts
//! it as a sharer. The link polls its membership, and joins again after the interface has changed or the system has
//! reclaimed a socket.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use xorcast_net::{ROUTE_POLL_INTERVAL, get_timestamp, sleep_until};
use xorcast_proto::timing::FRAME_LIFETIME;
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
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// With this size, Linux reports a socket as writable only while it holds no full datagram. Each datagram that it holds
/// can wait for one of every other sender on the medium.
const SEND_BUFFER_BYTES: usize = 2 << 10;
/// The pacer makes up for this much of a wait for the socket. It exceeds a frame's airtime at Wi-Fi's lowest rate, which
/// would otherwise be spent twice: in the kernel and in the pacer.
const MAX_CONGESTION_CREDIT: Duration = Duration::from_millis(15);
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
    /// Joins the group whenever the network permits. The caller sets `cell` from the access point that the phone is associated with;
    /// datagrams of other cells are ignored. Requires a Tokio runtime.
    pub fn open_multicast(config: MulticastConfig, cell: watch::Receiver<Option<CellId>>) -> io::Result<Self> {
        if !config.group.ip().is_multicast() {
            let message = format!("group is {}; expected a multicast address", config.group);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let link = MulticastLink {
            config,
            sockets: None,
            cell: None,
            piece_filter: PieceFilter::default(),
            records: Vec::new(),
            has_send_failed: false,
            is_congested: false,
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

/// A full queue loses one datagram. Any other error, such as a missing permission, affects the next ones too.
fn is_transient(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock || Errno::from_io_error(error) == Some(Errno::NOBUFS)
}

/// iOS rejects a datagram from a socket that is bound to the group's address, so each direction has a socket.
struct Sockets {
    receiver: UdpSocket,
    sender: UdpSocket,
}

impl Sockets {
    /// Sends an empty datagram, which receivers ignore, to find out whether the system permits multicast.
    fn open(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<Self> {
        let sender = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        sender.set_nonblocking(true)?;
        sender.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        sender.set_multicast_if_v4(&interface)?;
        sender.set_multicast_ttl_v4(1)?;
        sender.set_multicast_loop_v4(true)?;
        sender.send_to(&[], &group.into())?;

        let receiver = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        receiver.set_reuse_address(true)?;
        receiver.set_nonblocking(true)?;
        receiver.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        // Linux otherwise delivers the group from every interface on which any socket has joined it.
        #[cfg(target_os = "linux")]
        receiver.set_multicast_all_v4(false)?;
        receiver.join_multicast_v4(group.ip(), &interface)?;
        receiver.bind(&group.into())?;
        Ok(Self { receiver: UdpSocket::from_std(receiver.into())?, sender: UdpSocket::from_std(sender.into())? })
    }

    /// After `false`, [`UdpSocket::writable`] waits until the kernel's queue has drained.
    fn is_writable(&self) -> bool {
        let poll_socket =
            || poll(&mut [PollFd::new(&self.sender, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0);
        let check_again = || if poll_socket() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) };
        poll_socket() || self.sender.try_io(Interest::WRITABLE, check_again).is_ok()
    }
}

struct MulticastLink {
    config: MulticastConfig,
    sockets: Option<Sockets>,
    /// `None` without sockets.
    cell: Option<CellId>,
    piece_filter: PieceFilter,
    /// Events that the phone has not been given yet.
    records: Vec<u8>,
    /// The socket has refused a datagram since the last confirmation.
    has_send_failed: bool,
    /// The pacer has the rate 0 until the socket is writable.
    is_congested: bool,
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
                    self.update_link(new_cell, commands);
                    append_event(&mut self.records, RadioEvent::Cell(self.cell));
                }
                () = sleep_until(next_poll_at) => {
                    next_poll_at = get_timestamp() + ROUTE_POLL_INTERVAL;
                    let new_cell = *cell.borrow();
                    if self.update_link(new_cell, commands) {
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
                Some(_) = async { Some(self.sockets.as_ref()?.receiver.readable().await) } => {
                    self.receive_datagrams(commands);
                    self.advance_pacer(&mut pacer, commands);
                }
                Some(_) = async { Some(self.sockets.as_ref()?.sender.writable().await) }, if self.is_congested => {
                    self.is_congested = false;
                    pacer.set_rate(get_timestamp() - MAX_CONGESTION_CREDIT, mbit_s);
                }
                () = sleep_until(pacer.next_timeout()) => self.advance_pacer(&mut pacer, commands),
            }
            commands.set_sending(self.is_congested && self.sockets.is_some());
            if self.sockets.is_none() && self.cell.take().is_some() {
                commands.push_command(RadioCommand::Purge);
                append_event(&mut self.records, RadioEvent::Cell(None));
            }
            let records = std::mem::take(&mut self.records);
            if !records.is_empty() && events.send(EventBatch(records.into())).await.is_err() {
                return;
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Sends the frames that are due, one at a time, until the link is congested or a `Purge` is queued.
    fn advance_pacer(&mut self, pacer: &mut Bus, commands: &CommandQueue) {
        let now = get_timestamp();
        // After a suspension, the pacer must not catch up with expired frames. Setting the rate restarts it at `now`.
        if !self.is_congested && pacer.next_timeout().is_some_and(|timeout| timeout + FRAME_LIFETIME < now) {
            pacer.set_rate(now, self.config.mbit_s);
        }
        while let Some(timeout) = pacer.next_timeout().filter(|&timeout| timeout <= now && commands.begin_sending()) {
            pacer.advance_time(timeout, self);
            if !self.is_congested && self.sockets.as_ref().is_some_and(|sockets| !sockets.is_writable()) {
                self.is_congested = true;
                pacer.set_rate(timeout, 0.0);
            }
        }
    }

    /// Returns whether `self.cell` has changed.
    fn update_link(&mut self, access_point_cell: Option<CellId>, commands: &CommandQueue) -> bool {
        let MulticastConfig { group, interface, .. } = self.config;
        let sockets = self.sockets.take().filter(|sockets| is_member(&sockets.receiver, group, interface));
        match probe_route(group, interface).and_then(|()| sockets.map_or_else(|| Sockets::open(group, interface), Ok)) {
            Ok(sockets) => self.sockets = Some(sockets),
            Err(error) if self.cell.is_some() => tracing::warn!(%group, %interface, %error, "lost the multicast group"),
            Err(error) => tracing::debug!(%group, %interface, %error, "cannot join the multicast group"),
        }
        let cell = access_point_cell.filter(|_| self.sockets.is_some());
        let has_changed = std::mem::replace(&mut self.cell, cell) != cell;
        if has_changed {
            commands.push_command(RadioCommand::Purge);
        }
        has_changed
    }

    fn receive_datagrams(&mut self, commands: &CommandQueue) {
        let Some(Sockets { receiver, .. }) = &self.sockets else { return };
        let (mut datagram, subscriptions) = ([0; MAX_DATAGRAM_BYTES], commands.lock_state().subscriptions.clone());
        for _ in 0..MAX_DATAGRAMS_PER_BATCH {
            let Ok(byte_count) = receiver.try_recv(&mut datagram) else { return };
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
        let Some((cell, sockets)) = self.cell.zip(self.sockets.as_ref()) else {
            self.has_send_failed = true;
            return;
        };
        let MulticastConfig { phone, group, .. } = self.config;
        let header = DatagramHeader { version: DATAGRAM_VERSION, cell, sender: phone, addressee };
        let datagram = [&encode_message(&header), bytes].concat();
        if let Err(error) = SockRef::from(&sockets.sender).send_to(&datagram, &group.into()) {
            self.has_send_failed = true;
            if !is_transient(&error) {
                tracing::warn!(%group, %error, "cannot send to the multicast group");
                self.sockets = None;
            }
        }
    }
}
