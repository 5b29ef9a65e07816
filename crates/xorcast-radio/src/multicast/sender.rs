//! The socket that sends to the group. iOS rejects a datagram from a socket that is bound to the group's address.
//!
//! No call takes a datagram back from the kernel, so an opt-out must wait for what the socket holds. That is one
//! datagram, or one batch on a link that has just proved that it sends such a batch within [`MAX_DRAIN_TIME`].

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use quinn_udp::{Transmit, UdpSocketState};
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use xorcast_proto::Timestamp;
use xorcast_proto::timing::FRAME_LIFETIME;

/// With this size, a socket is writable only while it holds no full datagram, or the last one of a batch. Each datagram
/// that it holds can wait for one of every other sender on the medium.
const SEND_BUFFER_BYTES: usize = 2 << 10;
/// No system promises a wakeup when a writable socket becomes empty.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BATCH_DATAGRAMS: usize = 25;
/// A socket that takes longer to drain sends single datagrams again.
const MAX_DRAIN_TIME: Duration = Duration::from_millis(2);
/// A batch grows by one datagram for this many that have drained in time. The burst of a token bucket thus counts little.
const DATAGRAMS_PER_INCREMENT: usize = 16;

pub(super) struct Sender {
    socket: UdpSocket,
    group: SocketAddrV4,
    /// `None` without segmentation offload.
    offload: Option<UdpSocketState>,
    /// The datagrams since the last slow drain or idle period.
    timely_datagram_count: usize,
    sent_at: Timestamp,
}

/// A full queue loses one send. Any other error, such as a missing permission, affects the next ones too.
pub(super) fn is_transient(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock || Errno::from_io_error(error) == Some(Errno::NOBUFS)
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn enable_offload(socket: &Socket) -> Option<UdpSocketState> {
    use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
    let state = UdpSocketState::new(socket.into());
    // The library forbids fragmentation, which a link with a small MTU needs.
    _ = set_ip_mtu_discover(socket, Ipv4PathMtuDiscovery::WANT);
    state.ok().filter(|state| state.max_gso_segments() >= MAX_BATCH_DATAGRAMS)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn enable_offload(_socket: &Socket) -> Option<UdpSocketState> {
    None
}

/// Linux charges the segments of a batch less than single datagrams, so a writable socket can still hold one.
#[cfg(any(target_os = "linux", target_os = "android"))]
#[allow(unsafe_code, reason = "no library has a safe call for SIOCOUTQ")]
fn is_queue_empty(socket: &UdpSocket) -> bool {
    use rustix::ioctl::{Getter, Opcode, ioctl};
    const SIOCOUTQ: Opcode = 0x5411;
    // SAFETY: on a socket, this request only writes one `int`.
    let queued_bytes = unsafe { ioctl(socket, Getter::<SIOCOUTQ, std::ffi::c_int>::new()) };
    queued_bytes.unwrap_or(0) == 0
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn is_queue_empty(socket: &UdpSocket) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
}

impl Sender {
    /// Sends an empty datagram, which receivers ignore, to find out whether the system permits multicast.
    pub fn open(group: SocketAddrV4, interface: Ipv4Addr) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        socket.set_multicast_if_v4(&interface)?;
        socket.set_multicast_ttl_v4(1)?;
        socket.set_multicast_loop_v4(true)?;
        socket.send_to(&[], &group.into())?;
        let (offload, socket) = (enable_offload(&socket), UdpSocket::from_std(socket.into())?);
        Ok(Self { socket, group, offload, timely_datagram_count: 0, sent_at: Timestamp::default() })
    }

    /// Selects the device that now has the address `interface`. Fails if the system has reclaimed the socket.
    pub fn select_interface(&self, interface: Ipv4Addr) -> io::Result<()> {
        SockRef::from(&self.socket).set_multicast_if_v4(&interface)
    }

    /// Returns how many datagrams the next [`Self::send_datagrams`] may have.
    pub fn get_batch_limit(&self, now: Timestamp) -> usize {
        let is_measured = self.offload.is_some() && now - self.sent_at <= FRAME_LIFETIME;
        if is_measured { MAX_BATCH_DATAGRAMS.min(1 + self.timely_datagram_count / DATAGRAMS_PER_INCREMENT) } else { 1 }
    }

    /// Sends `datagrams`, of `datagram_bytes` each, in one system call if the device permits.
    pub fn send_datagrams(&mut self, now: Timestamp, datagrams: &[u8], datagram_bytes: usize) -> io::Result<()> {
        if now - std::mem::replace(&mut self.sent_at, now) > FRAME_LIFETIME {
            self.timely_datagram_count = 0;
        }
        self.timely_datagram_count += datagrams.len() / datagram_bytes;
        if let Some(state) = self.offload.as_ref().filter(|_| datagrams.len() > datagram_bytes) {
            let (destination, segment_size) = (self.group.into(), Some(datagram_bytes));
            let transmit = Transmit { destination, ecn: None, contents: datagrams, segment_size, src_ip: None };
            match state.try_send((&self.socket).into(), &transmit) {
                // The device computes no checksums, or has a small MTU.
                Err(error) if !is_transient(&error) => self.offload = None,
                result => return result,
            }
        }
        let (socket, group) = (SockRef::from(&self.socket), self.group.into());
        datagrams.chunks(datagram_bytes).try_for_each(|datagram| socket.send_to(datagram, &group).map(drop))
    }

    /// After `false`, the socket does not count as writable until the kernel has sent another datagram.
    pub fn is_drained(&self) -> bool {
        let check_again = || if is_queue_empty(&self.socket) { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) };
        is_queue_empty(&self.socket) || self.socket.try_io(Interest::WRITABLE, check_again).is_ok()
    }

    pub async fn wait_until_drained(&self) {
        while !self.is_drained() {
            _ = tokio::time::timeout(DRAIN_POLL_INTERVAL, self.socket.writable()).await;
        }
    }

    /// Follows [`Self::wait_until_drained`].
    pub fn record_drain(&mut self, now: Timestamp) {
        if now - self.sent_at > MAX_DRAIN_TIME {
            self.timely_datagram_count = 0;
        }
    }
}
