//! The newest connection of each phone, and its datagram channel.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use xorcast_control::SessionId;
use xorcast_net::{Claims, DatagramPath, MAX_DATAGRAM_BYTES, MessageSender, bind_datagram_socket, read_channel_id};
use xorcast_proto::{CoordinatorMessage, PhoneId, PhoneMessage};

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub struct Connection {
    pub session: SessionId,
    pub claims: Claims,
    pub sender: MessageSender,
    pub channel_id: u64,
    pub path: Arc<DatagramPath>,
    /// Passes the messages of datagrams to the connection's task. They are dropped while it is full.
    pub datagram_messages: mpsc::Sender<Box<PhoneMessage>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    Stream,
    Datagram,
}

#[derive(Default)]
struct Connections {
    by_phone: FxHashMap<PhoneId, Connection>,
    phones_by_channel: FxHashMap<u64, PhoneId>,
}

#[derive(Default)]
pub struct PhoneTable {
    connections: RwLock<Connections>,
    socket: OnceLock<UdpSocket>,
}

impl PhoneTable {
    /// Sends or queues `message`, or drops it if `phone` is not connected.
    pub fn send_message(&self, phone: PhoneId, message: &CoordinatorMessage) -> Transport {
        if let Some(connection) = self.connections.read().by_phone.get(&phone) {
            let socket = self.socket.get().filter(|_| message.tolerates_loss());
            if socket.is_some_and(|socket| connection.path.send_message(socket, message)) {
                return Transport::Datagram;
            }
            connection.sender.send(message);
        }
        Transport::Stream
    }

    pub fn count_phones(&self) -> usize {
        self.connections.read().by_phone.len()
    }

    pub fn visit_connections(&self, visit: impl FnMut(&Connection)) {
        self.connections.read().by_phone.values().for_each(visit);
    }

    /// Keeps the connection that was accepted later, and closes the other.
    pub fn insert_connection(&self, phone: PhoneId, connection: Connection) -> bool {
        let Connections { by_phone, phones_by_channel } = &mut *self.connections.write();
        phones_by_channel.insert(connection.channel_id, phone);
        let is_newest = by_phone.get(&phone).is_none_or(|current| current.session < connection.session);
        if let Some(obsolete) = if is_newest { by_phone.insert(phone, connection) } else { Some(connection) } {
            phones_by_channel.remove(&obsolete.channel_id);
            obsolete.sender.close();
        }
        is_newest
    }

    pub fn remove_connection(&self, phone: PhoneId, session: SessionId) {
        let Connections { by_phone, phones_by_channel } = &mut *self.connections.write();
        if let Some(connection) = by_phone.get(&phone).filter(|connection| connection.session == session) {
            phones_by_channel.remove(&connection.channel_id);
            by_phone.remove(&phone);
        }
    }

    /// Receives the datagrams of all phones on the UDP port of `address`.
    pub async fn receive_datagrams(&self, address: SocketAddr) -> Infallible {
        let socket = loop {
            match bind_datagram_socket(address) {
                Ok(socket) => break self.socket.get_or_init(|| socket),
                Err(error) => tracing::warn!(%address, %error, "cannot open the UDP port; orders use TCP"),
            }
            tokio::time::sleep(BIND_RETRY_INTERVAL).await;
        };
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await {
                self.forward_datagram(socket, source, &mut buffer[..byte_count]);
            }
        }
    }

    fn forward_datagram(&self, socket: &UdpSocket, source: SocketAddr, datagram: &mut [u8]) -> Option<()> {
        let connections = self.connections.read();
        let connection = &connections.by_phone[connections.phones_by_channel.get(&read_channel_id(datagram)?)?];
        let message =
            connection.path.receive_datagram(socket, source, datagram).filter(PhoneMessage::tolerates_loss)?;
        connection.datagram_messages.try_send(Box::new(message)).ok()
    }
}
