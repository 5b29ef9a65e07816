//! The server's end of the datagram channels. All of them share one socket.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;
use xorcast_proto::{DatagramKey, Timestamp};

use super::cipher::{Cipher, MAX_DATAGRAM_BYTES, Packet, Side, read_channel_id};
use crate::{generate_random_bytes, get_timestamp};

/// A path closes this long after the client's last datagram. A NAT keeps its mapping for at least 30 s.
const PATH_LIFETIME: Duration = Duration::from_secs(25);
/// Holds the answers of several cells' phones. Linux lowers it to `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct DatagramServer(OnceLock<UdpSocket>);

impl DatagramServer {
    /// Passes the channel ID, the source and the bytes of each datagram on `address` to `handle_datagram`.
    /// While the port cannot be opened, all paths stay closed.
    pub async fn receive_datagrams(
        &self,
        address: SocketAddr,
        handle_datagram: impl Fn(u64, SocketAddr, &mut [u8]),
    ) -> Infallible {
        let socket = loop {
            match bind_socket(address) {
                Ok(socket) => break self.0.get_or_init(|| socket),
                Err(error) => tracing::warn!(%address, %error, "cannot open the UDP port; its messages use TCP"),
            }
            tokio::time::sleep(BIND_RETRY_INTERVAL).await;
        };
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await
                && let Some(channel_id) = read_channel_id(&buffer[..byte_count])
            {
                handle_datagram(channel_id, source, &mut buffer[..byte_count]);
            }
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Some systems refuse a size above their limit, and keep their default.
    _ = (socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES), socket.set_send_buffer_size(SOCKET_BUFFER_BYTES));
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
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
    pub fn send_message<T: Serialize>(&self, server: &DatagramServer, message: &T) -> bool {
        let reception = *self.last_reception.lock().expect("no holder of the path panics");
        reception.is_some_and(|(address, received_at)| {
            get_timestamp() - received_at < PATH_LIFETIME
                && self.send_packet(server, address, &Packet::Message(message))
        })
    }

    /// Answers the handshake, and returns the message in `datagram` if it has an authentic one.
    pub fn receive_datagram<T: DeserializeOwned>(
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

    fn send_packet<T: Serialize>(&self, server: &DatagramServer, address: SocketAddr, packet: &Packet<T>) -> bool {
        let datagram = self.cipher.seal_packet(packet).zip(server.0.get());
        datagram.is_some_and(|(datagram, socket)| SockRef::from(socket).send_to(&datagram, &address.into()).is_ok())
    }
}
