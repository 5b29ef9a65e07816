//! The server's end of the datagram channels. All of them share one socket.

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor};
use xorcast_proto::{DatagramKey, Timestamp};

use super::cipher::{Cipher, MAX_DATAGRAM_BYTES, Packet, Side, read_channel_id};
use crate::{generate_random_bytes, get_timestamp};

/// A path closes this long after the client's last datagram. A NAT keeps its mapping for at least 30 s.
const PATH_LIFETIME: Duration = Duration::from_secs(25);
/// Holds the answers of several cells' phones. Linux lowers it to `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A reader returns after this many datagrams, so that a flood cannot keep its thread.
const MAX_READ_COUNT: usize = 1024;
const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const REGISTRATION_RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct DatagramServer {
    socket: OnceLock<UdpSocket>,
    /// While datagrams keep arriving, the socket is read at this interval, so that they wake no thread.
    poll_interval: Option<Duration>,
    /// A datagram has been read since the last poll.
    is_active: AtomicBool,
    /// Locked from the reception of a datagram until it has been handled.
    buffer: Mutex<Vec<u8>>,
}

impl DatagramServer {
    /// Returns a server whose datagrams can wait for up to `poll_interval`.
    pub fn with_poll_interval(poll_interval: Duration) -> Self {
        Self { poll_interval: Some(poll_interval), ..Self::default() }
    }

    /// Passes the channel ID, the source and the bytes of each datagram on `address` to `handle_datagram`.
    /// While the port cannot be opened, all paths stay closed.
    pub async fn receive_datagrams(
        &self,
        address: SocketAddr,
        handle_datagram: impl Fn(u64, SocketAddr, &mut [u8]),
    ) -> Infallible {
        let socket = loop {
            match bind_socket(address) {
                Ok(socket) => break self.socket.get_or_init(|| socket),
                Err(error) => tracing::warn!(%address, %error, "cannot open the UDP port; its messages use TCP"),
            }
            tokio::time::sleep(BIND_RETRY_INTERVAL).await;
        };
        loop {
            match self.poll_interval {
                Some(interval) if self.is_active.swap(false, Ordering::Relaxed) => {
                    tokio::time::sleep(interval).await;
                    while !self.read_queued_datagrams(&handle_datagram) {
                        tokio::task::yield_now().await;
                    }
                }
                _ => {
                    if let Err(error) = self.read_on_arrival(socket, &handle_datagram).await {
                        tracing::debug!(%address, %error, "cannot wait for datagrams");
                        tokio::time::sleep(REGISTRATION_RETRY_INTERVAL).await;
                        self.read_queued_datagrams(&handle_datagram);
                    }
                }
            }
        }
    }

    /// Reads each datagram at once. With a `poll_interval`, it returns after the first ones.
    async fn read_on_arrival(
        &self,
        socket: &UdpSocket,
        handle_datagram: impl Fn(u64, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        // While it exists, each received and each sent datagram wakes a thread.
        let registration = tokio::net::UdpSocket::from_std(socket.try_clone()?)?;
        loop {
            let read_datagrams = || match self.read_queued_datagrams(&handle_datagram) {
                true if self.poll_interval.is_none() || !self.is_active.load(Ordering::Relaxed) => {
                    Err(io::ErrorKind::WouldBlock.into())
                }
                _ => Ok(()),
            };
            registration.async_io(Interest::READABLE, read_datagrams).await?;
            if self.poll_interval.is_some() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns `None` until [`Self::receive_datagrams`] has opened the port.
    pub fn get_local_address(&self) -> Option<SocketAddr> {
        self.socket.get()?.local_addr().ok()
    }

    /// Handles the datagrams in the socket's queue without waiting for more. Returns whether it has reached the end.
    pub fn read_queued_datagrams(&self, handle_datagram: impl Fn(u64, SocketAddr, &mut [u8])) -> bool {
        let Some(socket) = self.socket.get() else { return true };
        let buffer = &mut *self.buffer.lock().expect("no holder of the buffer panics");
        buffer.resize(MAX_DATAGRAM_BYTES, 0);
        for _ in 0..MAX_READ_COUNT {
            match socket.recv_from(buffer) {
                Ok((byte_count, source)) => {
                    self.is_active.store(true, Ordering::Relaxed);
                    let datagram = &mut buffer[..byte_count];
                    read_channel_id(datagram).into_iter().for_each(|id| handle_datagram(id, source, datagram));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return true,
                Err(_) => {}
            }
        }
        false
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Some systems refuse a size above their limit, and keep their default.
    _ = (socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES), socket.set_send_buffer_size(SOCKET_BUFFER_BYTES));
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The channel to one client.
pub struct DatagramPath {
    cipher: Cipher,
    /// While the path is open, the source and the time of the client's last datagram.
    last_reception: Mutex<Option<(SocketAddr, Timestamp)>>,
}

impl DatagramPath {
    /// Returns a closed path, and the key that its client needs.
    pub fn generate() -> (Self, DatagramKey) {
        let key =
            DatagramKey { channel_id: u64::from_le_bytes(generate_random_bytes()), secret: generate_random_bytes() };
        (Self { cipher: Cipher::new(&key, Side::Server), last_reception: Mutex::default() }, key)
    }

    /// Returns false if the caller must use the connection: the path is closed, or the message does not fit.
    pub fn send_message<T: EncodeCbor>(&self, server: &DatagramServer, message: &T) -> bool {
        self.get_address().is_some_and(|address| self.send_packet(server, address, &Packet::Message(message)))
    }

    /// Returns the client's address while the path is open.
    pub fn get_address(&self) -> Option<SocketAddr> {
        let (address, received_at) = (*self.last_reception.lock().expect("no holder of the path panics"))?;
        (get_timestamp() - received_at < PATH_LIFETIME).then_some(address)
    }

    /// Answers the handshake, and returns the message in `datagram` if it has an authentic one.
    pub fn receive_datagram<T: DecodeCbor>(
        &self,
        server: &DatagramServer,
        source: SocketAddr,
        datagram: &mut [u8],
    ) -> Option<T> {
        let message = match self.cipher.open_packet(datagram)? {
            Packet::Hello => {
                self.send_packet(server, source, &Packet::<()>::Confirmation);
                return None;
            }
            Packet::Confirmation => None,
            Packet::Message(message) => Some(message),
        };
        self.set_last_reception(Some((source, get_timestamp())));
        message
    }

    /// Closes the path until the client's next datagram that is not a `Hello`.
    pub fn close_path(&self) {
        self.set_last_reception(None);
    }

    fn set_last_reception(&self, reception: Option<(SocketAddr, Timestamp)>) {
        *self.last_reception.lock().expect("no holder of the path panics") = reception;
    }

    fn send_packet<T: EncodeCbor>(&self, server: &DatagramServer, address: SocketAddr, packet: &Packet<T>) -> bool {
        let datagram = self.cipher.seal_packet(packet).zip(server.socket.get());
        datagram.is_some_and(|(datagram, socket)| socket.send_to(&datagram, address).is_ok())
    }
}
