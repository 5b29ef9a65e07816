//! The newest connection of each phone, and its datagram channel.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use xorcast_control::SessionId;
use xorcast_net::{Claims, DatagramPath, DatagramServer, MessageSender};
use xorcast_proto::{CoordinatorMessage, PhoneId, PhoneMessage};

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
    datagrams: DatagramServer,
}

impl PhoneTable {
    /// Sends or queues `message`, or drops it if `phone` is not connected.
    pub fn send_message(&self, phone: PhoneId, message: &CoordinatorMessage) -> Transport {
        if let Some(connection) = self.connections.read().by_phone.get(&phone) {
            if message.tolerates_loss() && connection.path.send_message(&self.datagrams, message) {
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
        let forward_datagram = |channel_id, source, datagram: &mut [u8]| {
            let Connections { by_phone, phones_by_channel } = &*self.connections.read();
            if let Some(connection) = phones_by_channel.get(&channel_id).map(|phone| &by_phone[phone])
                && let Some(message) = connection.path.receive_datagram(&self.datagrams, source, datagram)
                && PhoneMessage::tolerates_loss(&message)
            {
                drop(connection.datagram_messages.try_send(Box::new(message)));
            }
        };
        self.datagrams.receive_datagrams(address, forward_datagram).await
    }
}
