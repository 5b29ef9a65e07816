//! The socket that is a member of the group.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::{ContentId, Timestamp, to_bytes_per_second};

use super::{MAX_DATAGRAM_BYTES, MulticastConfig};

/// The kernel lowers this to its own limit.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// One call of [`Receiver::receive_datagrams`] ends after this many bytes.
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;
/// After it has emptied the socket, the receiver lets datagrams accumulate for this long, so that one wakeup serves many.
const READ_INTERVAL: Duration = Duration::from_millis(2);
/// The socket's buffer must hold this many intervals of the full bus rate, because the kernel's overhead doubles a
/// datagram's size and timers are late.
const MIN_BUFFERED_INTERVALS: f64 = 8.0;

pub(super) struct Receiver {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Room for [`BATCH_SIZE`] results of receive offload. Only the pages that are written take memory.
    buffer: Vec<u8>,
    read_interval: Option<Duration>,
    paused_until: Option<Timestamp>,
}

impl Receiver {
    pub fn join_group(&MulticastConfig { group, interface, mbit_s, .. }: &MulticastConfig) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        // Linux otherwise delivers the group from every interface on which any socket has joined it.
        #[cfg(target_os = "linux")]
        socket.set_multicast_all_v4(false)?;
        socket.join_multicast_v4(group.ip(), &interface)?;
        socket.bind(&group.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        let interval_bytes = to_bytes_per_second(mbit_s) * READ_INTERVAL.as_secs_f64();
        let has_room = socket.recv_buffer_size()? as f64 >= MIN_BUFFERED_INTERVALS * interval_bytes;
        Ok(Self {
            socket: UdpSocket::from_std(socket.into())?,
            buffer: vec![0; BATCH_SIZE * MAX_DATAGRAM_BYTES * state.gro_segments()],
            state,
            read_interval: has_room.then_some(READ_INTERVAL),
            paused_until: None,
        })
    }

    /// A second join fails with `EADDRINUSE` only if `interface` still selects the device of the first.
    pub fn is_member(&self, group: SocketAddrV4, interface: Ipv4Addr) -> bool {
        let result = self.socket.join_multicast_v4(*group.ip(), interface);
        result.is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
    }

    /// Lets the kernel discard the datagrams without a term of `contents`, where it can.
    #[cfg_attr(not(any(target_os = "linux", target_os = "android")), expect(unused_variables))]
    pub fn filter_contents(&self, contents: &[ContentId]) {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        {
            let socket = socket2::SockRef::from(&self.socket);
            if let Err(error) = socket.attach_filter(&super::filter::build_filter(contents)) {
                tracing::debug!(%error, content_count = contents.len(), "cannot attach the socket filter");
                // The previous filter would discard the new subscriptions.
                _ = socket.detach_filter();
            }
        }
    }

    pub async fn wait_for_datagrams(&self) {
        if self.paused_until.is_some_and(|paused_until| paused_until > get_timestamp()) {
            sleep_until(self.paused_until).await;
        }
        _ = self.socket.readable().await;
    }

    pub fn receive_datagrams(&mut self, mut handle_datagram: impl FnMut(&[u8])) {
        let (slot_bytes, mut received_bytes) = (self.buffer.len() / BATCH_SIZE, 0);
        let mut slots = Vec::from_iter(self.buffer.chunks_mut(slot_bytes).map(IoSliceMut::new));
        let mut results = [RecvMeta::default(); BATCH_SIZE];
        self.paused_until = None;
        while received_bytes < MAX_BATCH_BYTES {
            let receive = || self.state.recv((&self.socket).into(), &mut slots, &mut results);
            let Ok(slot_count) = self.socket.try_io(Interest::READABLE, receive) else {
                self.paused_until = self.read_interval.map(|interval| get_timestamp() + interval);
                return;
            };
            for (slot, result) in slots.iter().zip(&results[..slot_count]) {
                slot[..result.len.min(slot_bytes)].chunks(result.stride.max(1)).for_each(&mut handle_datagram);
                received_bytes += result.len.max(MAX_DATAGRAM_BYTES);
            }
        }
    }
}
