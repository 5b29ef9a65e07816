//! The newest connection of each phone, and its datagram channel.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use xorcast_control::{Session, SessionActivity, SessionId, TokenIds};
use xorcast_net::{Claims, DatagramPath, DatagramServer, MessageSender, get_timestamp};
use xorcast_proto::{CoordinatorMessage, PhoneId, PhoneMessage};

/// No opt-out waits for it, because each round first reads the socket.
const DATAGRAM_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Connection {
    pub session: SessionId,
    pub claims: Claims,
    /// The token had expired at the handshake, and the phone has asked for its grace period.
    pub has_grace: bool,
    pub sender: MessageSender,
    pub channel_id: u64,
    pub path: Arc<DatagramPath>,
    pub state: Arc<Mutex<SessionState>>,
    /// One for each datagram that may wait in a cell's mailbox. Further ones are dropped.
    pub datagram_permits: Arc<Semaphore>,
}

pub struct SessionState {
    /// Routes the messages of both transports.
    pub router: Session,
    pub activity: SessionActivity,
}

impl SessionState {
    /// Returns `false` if the phone has been sent `Disconnect`.
    pub fn record_message(&mut self, message: &PhoneMessage) -> bool {
        self.activity.record_message(get_timestamp(), message);
        !self.activity.is_disconnected()
    }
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

pub struct PhoneTable {
    connections: RwLock<Connections>,
    datagrams: DatagramServer,
}

impl Default for PhoneTable {
    fn default() -> Self {
        Self { connections: RwLock::default(), datagrams: DatagramServer::with_poll_interval(DATAGRAM_POLL_INTERVAL) }
    }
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

    pub fn has_datagram_path(&self, phone: PhoneId) -> bool {
        self.connections.read().by_phone.get(&phone).is_some_and(|connection| connection.path.get_address().is_some())
    }

    pub fn count_phones(&self) -> usize {
        self.connections.read().by_phone.len()
    }

    pub fn list_token_ids(&self) -> Vec<(PhoneId, TokenIds)> {
        self.connections
            .read()
            .by_phone
            .iter()
            .map(|(&phone, Connection { claims, .. })| (phone, (claims.id, claims.group_id)))
            .collect()
    }

    pub fn visit_connections(&self, visit: impl FnMut(&Connection)) {
        self.connections.read().by_phone.values().for_each(visit);
    }

    pub fn visit_connection(&self, phone: PhoneId, visit: impl FnMut(&Connection)) {
        self.connections.read().by_phone.get(&phone).into_iter().for_each(visit);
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
    pub async fn receive_datagrams(
        &self,
        address: SocketAddr,
        forward: impl Fn(&Connection, PhoneMessage),
    ) -> Infallible {
        self.datagrams.receive_datagrams(address, self.create_datagram_handler(forward)).await
    }

    /// Forwards the datagrams that have arrived, even if the task of [`Self::receive_datagrams`] gets no CPU time.
    pub fn read_queued_datagrams(&self, forward: impl Fn(&Connection, PhoneMessage)) {
        self.datagrams.read_queued_datagrams(self.create_datagram_handler(forward));
    }

    fn create_datagram_handler(
        &self,
        forward: impl Fn(&Connection, PhoneMessage),
    ) -> impl Fn(u64, SocketAddr, &mut [u8]) {
        move |channel_id, source, datagram| {
            let Connections { by_phone, phones_by_channel } = &*self.connections.read();
            if let Some(connection) = phones_by_channel.get(&channel_id).map(|phone| &by_phone[phone])
                && let Some(message) = connection.path.receive_datagram(&self.datagrams, source, datagram)
                && PhoneMessage::tolerates_loss(&message)
            {
                forward(connection, message);
            }
        }
    }
}
