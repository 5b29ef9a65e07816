//! The radio back end on IPv4 UDP multicast.
//!
//! A datagram is a postcard-encoded [`DatagramHeader`] followed by one frame. A [`Bus`] with this phone as its only
//! station paces, expires, purges and confirms the phone's frames; the link layer arbitrates between phones.
//! The pacer stops while the link is congested, so the kernel holds only one [send](sender) that a purge or its expiry
//! would miss. [`crate::RadioSender::wait_until_drained`] returns when that has left.
//! The header's sender is not authenticated, so only the network can vouch for it.
//!
//! Without a usable interface, or while the system rejects its datagrams, the phone has no cell, so no planner counts
//! it as a sharer. The link polls its sockets, and opens them again after the interface has changed or the system has
//! reclaimed one.
//!
//! The phone is a member of the group only while it has subscriptions, so an idle phone's interface discards all frames.

#[cfg(any(target_os = "linux", target_os = "android"))]
mod filter;
mod receiver;
mod sender;

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use tokio::sync::{mpsc, watch};
use xorcast_net::{ROUTE_POLL_INTERVAL, get_timestamp, sleep_until};
use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_proto::wire::encode_message;
use xorcast_proto::{CellId, ContentId, FrameHeader, PhoneId, Timestamp};

use self::receiver::Receiver;
use self::sender::{Sender, is_transient};
use crate::PieceFilter;
use crate::event_batch::append_event;
use crate::radio::CommandQueue;
use crate::{
    BatchedFrame, Bus, BusConfig, BusSink, EventBatch, MAX_SUBSCRIPTIONS, Radio, RadioCommand, RadioEvent, Station,
    TransmitOutcome,
};

const DATAGRAM_VERSION: u8 = 1;
/// The UDP payload of a 1,500-byte packet. Every datagram fits.
const MAX_DATAGRAM_BYTES: usize = 1472;
/// The pacer makes up for this much of a wait for the socket. It exceeds a frame's airtime at Wi-Fi's lowest rate, which
/// would otherwise be spent twice: in the kernel and in the pacer.
const MAX_CONGESTION_CREDIT: Duration = Duration::from_millis(15);
/// The phone leaves the group this long after its last subscription, so consecutive requests need one join.
const LEAVE_DELAY: Duration = Duration::from_secs(2);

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
    /// Uses the group whenever the network permits. The caller sets `cell` from the access point that the phone is associated with;
    /// datagrams of other cells are ignored. Requires a Tokio runtime.
    pub fn open_multicast(config: MulticastConfig, cell: watch::Receiver<Option<CellId>>) -> io::Result<Self> {
        if !config.group.ip().is_multicast() {
            let message = format!("group is {}; expected a multicast address", config.group);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(Self::spawn(async move |commands, events| MulticastLink::new(config, commands).run(events, cell).await))
    }
}

/// Fails if the interface is missing or down. Sends no packet.
fn probe_route(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_multicast_if_v4(&interface)?;
    socket.connect(&group.into())
}

async fn await_if_present<T>(future: Option<impl Future<Output = T>>) -> Option<T> {
    Some(future?.await)
}

struct MulticastLink {
    config: MulticastConfig,
    commands: Arc<CommandQueue>,
    sender: Option<Sender>,
    receiver: Option<Receiver>,
    /// When the phone last had a subscription.
    subscribed_at: Option<Timestamp>,
    /// The datagrams of the next send, of `datagram_bytes` each. It is empty between calls of `advance_pacer`.
    batch: Vec<u8>,
    datagram_bytes: usize,
    /// `None` without `sender`.
    cell: Option<CellId>,
    piece_filter: PieceFilter,
    /// Events that the phone has not been given yet.
    records: Vec<u8>,
    /// The socket has refused a datagram since the last confirmation.
    has_send_failed: bool,
    /// The pacer has the rate 0 until the socket is writable.
    is_congested: bool,
    /// The socket has taken datagrams since it was last found writable.
    has_sent: bool,
}

impl MulticastLink {
    fn new(config: MulticastConfig, commands: Arc<CommandQueue>) -> Self {
        Self {
            config,
            commands,
            sender: None,
            receiver: None,
            subscribed_at: None,
            batch: Vec::new(),
            datagram_bytes: 0,
            cell: None,
            piece_filter: PieceFilter::default(),
            records: Vec::new(),
            has_send_failed: false,
            is_congested: false,
            has_sent: false,
        }
    }

    async fn run(mut self, events: mpsc::Sender<EventBatch>, mut cell: watch::Receiver<Option<CellId>>) {
        let commands = self.commands.clone();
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
                    self.update_link(new_cell);
                    append_event(&mut self.records, RadioEvent::Cell(self.cell));
                }
                () = sleep_until(next_poll_at) => {
                    next_poll_at = get_timestamp() + ROUTE_POLL_INTERVAL;
                    let new_cell = *cell.borrow();
                    if self.update_link(new_cell) {
                        append_event(&mut self.records, RadioEvent::Cell(self.cell));
                    }
                }
                command = commands.pop_command() => match command {
                    RadioCommand::Subscribe(_) => self.update_subscriptions(),
                    RadioCommand::SubscribePieces { content, pieces } => {
                        self.piece_filter.set_pieces(phone, content, pieces);
                        self.update_subscriptions();
                    }
                    command => pacer.handle_command(get_timestamp(), phone, command),
                },
                Some(()) = await_if_present(self.receiver.as_ref().map(Receiver::wait_for_datagrams)) => {
                    self.receive_datagrams();
                    self.advance_pacer(&mut pacer);
                }
                Some(()) = await_if_present(self.sender.as_ref().map(Sender::wait_until_drained)), if self.is_congested => {
                    let now = get_timestamp();
                    self.sender.iter_mut().for_each(|sender| sender.record_drain(now));
                    self.is_congested = false;
                    pacer.set_rate(now - MAX_CONGESTION_CREDIT, mbit_s);
                    self.advance_pacer(&mut pacer);
                }
                () = sleep_until(pacer.next_timeout()) => self.advance_pacer(&mut pacer),
            }
            commands.set_sending(self.is_congested && self.sender.is_some());
            if self.sender.is_none() && self.cell.take().is_some() {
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

    /// Sends the frames that are due, until the link is congested or a `Purge` is queued.
    fn advance_pacer(&mut self, pacer: &mut Bus) {
        let now = get_timestamp();
        // After a suspension, the pacer must not catch up with expired frames. Setting the rate restarts it at `now`.
        if !self.is_congested && pacer.next_timeout().is_some_and(|timeout| timeout + FRAME_LIFETIME < now) {
            pacer.set_rate(now, self.config.mbit_s);
        }
        let is_due = |timeout: &Timestamp| *timeout <= now;
        while let Some(timeout) = pacer.next_timeout().filter(is_due).filter(|_| self.commands.begin_sending()) {
            pacer.advance_time(timeout, self);
            let batch_limit = self.sender.as_ref().map_or(1, |sender| sender.get_batch_limit(now));
            if self.has_sent
                || self.batch.len() >= batch_limit * self.datagram_bytes
                || pacer.next_timeout().filter(is_due).is_none()
            {
                self.send_batch();
            }
            if std::mem::take(&mut self.has_sent) && self.sender.as_ref().is_some_and(|sender| !sender.is_drained()) {
                self.is_congested = true;
                pacer.set_rate(timeout, 0.0);
            }
        }
        // A queued `Purge` has ended the loop.
        self.batch.clear();
    }

    fn send_batch(&mut self) {
        if !self.batch.is_empty() && self.commands.begin_sending() {
            let send = |sender: &mut Sender| sender.send_datagrams(get_timestamp(), &self.batch, self.datagram_bytes);
            let result = self.sender.as_mut().map(send);
            self.has_sent = true;
            self.has_send_failed |= !matches!(result, Some(Ok(())));
            if let Some(error) = result.and_then(Result::err).filter(|error| !is_transient(error)) {
                tracing::warn!(group = %self.config.group, %error, "cannot send to the multicast group");
                self.sender = None;
            }
        }
        self.batch.clear();
    }

    /// Returns whether `self.cell` has changed.
    fn update_link(&mut self, access_point_cell: Option<CellId>) -> bool {
        let MulticastConfig { group, interface, .. } = self.config;
        self.receiver.take_if(|receiver| !receiver.is_member(group, interface));
        let sender = self.sender.take().filter(|sender| sender.select_interface(interface).is_ok());
        let result = probe_route(group, interface).and_then(|()| self.update_membership());
        match result.and_then(|()| sender.map_or_else(|| Sender::open(group, interface), Ok)) {
            Ok(sender) => self.sender = Some(sender),
            Err(error) if self.cell.is_some() => tracing::warn!(%group, %interface, %error, "lost the multicast group"),
            Err(error) => tracing::debug!(%group, %interface, %error, "cannot join the multicast group"),
        }
        let cell = access_point_cell.filter(|_| self.sender.is_some());
        let has_changed = std::mem::replace(&mut self.cell, cell) != cell;
        if has_changed {
            self.commands.push_command(RadioCommand::Purge);
        }
        has_changed
    }

    fn list_subscriptions(&self) -> Vec<ContentId> {
        self.commands.lock_state().subscriptions.iter().take(MAX_SUBSCRIPTIONS).copied().collect()
    }

    fn list_received_contents(&self) -> Vec<ContentId> {
        self.list_subscriptions().into_iter().chain(self.piece_filter.list_contents()).collect()
    }

    /// Joins or leaves the group.
    fn update_membership(&mut self) -> io::Result<()> {
        let (contents, now) = (self.list_received_contents(), get_timestamp());
        if contents.is_empty() {
            self.receiver.take_if(|_| self.subscribed_at.is_none_or(|time| now - time > LEAVE_DELAY));
            return Ok(());
        }
        self.subscribed_at = Some(now);
        if self.receiver.is_none() {
            self.receiver.insert(Receiver::join_group(&self.config)?).filter_contents(&contents);
        }
        Ok(())
    }

    fn update_subscriptions(&mut self) {
        if let Some(receiver) = &self.receiver {
            receiver.filter_contents(&self.list_received_contents());
        }
        // The next poll logs the error, and until then the phone has no cell.
        if self.update_membership().is_err() {
            self.sender = None;
        }
    }

    fn receive_datagrams(&mut self) {
        let subscriptions = self.list_subscriptions();
        let Some(receiver) = &mut self.receiver else { return };
        // Growth would copy each frame again. Only the pages that are written take memory.
        self.records.reserve(2 * receiver::MAX_BATCH_BYTES);
        receiver.receive_datagrams(|datagram| {
            if let Ok((header, frame)) = postcard::take_from_bytes::<DatagramHeader>(datagram)
                && (header.version, Some(header.cell)) == (DATAGRAM_VERSION, self.cell)
                && header.addressee.is_none_or(|addressee| addressee == self.config.phone)
                && let Ok((frame_header, _)) = FrameHeader::parse(frame)
                && (frame_header.terms.iter().any(|term| subscriptions.contains(&term.content))
                    || !self.piece_filter.list_receivers(&frame_header).is_empty())
            {
                append_event(&mut self.records, RadioEvent::Frame { sender: header.sender, frame });
            }
        });
    }
}

impl BusSink for MulticastLink {
    fn deliver_event(&mut self, _time: Timestamp, _receiver: PhoneId, mut event: RadioEvent<'_>) {
        if let RadioEvent::Confirmation { outcome, .. } = &mut event {
            self.send_batch();
            if std::mem::take(&mut self.has_send_failed) {
                *outcome = TransmitOutcome::Dropped;
            }
        }
        append_event(&mut self.records, event);
    }

    fn forward_frame(&mut self, BatchedFrame { addressee, bytes }: BatchedFrame<'_>) {
        let Some(cell) = self.cell else {
            self.has_send_failed = true;
            return;
        };
        let header = DatagramHeader { version: DATAGRAM_VERSION, cell, sender: self.config.phone, addressee };
        let header = encode_message(&header);
        if header.len() + bytes.len() != self.datagram_bytes {
            self.send_batch();
            self.datagram_bytes = header.len() + bytes.len();
        }
        self.batch.extend_from_slice(&header);
        self.batch.extend_from_slice(bytes);
    }
}
