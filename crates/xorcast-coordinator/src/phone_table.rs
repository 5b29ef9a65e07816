//! The newest connection of each phone.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use xorcast_control::SessionId;
use xorcast_net::{Claims, MessageSender};
use xorcast_proto::{CoordinatorMessage, PhoneId};

pub struct Connection {
    pub session: SessionId,
    pub claims: Claims,
    pub sender: MessageSender,
}

#[derive(Default)]
pub struct PhoneTable(RwLock<FxHashMap<PhoneId, Connection>>);

impl PhoneTable {
    /// Queues `message`, or drops it if `phone` is not connected.
    pub fn send_message(&self, phone: PhoneId, message: &CoordinatorMessage) {
        if let Some(connection) = self.0.read().get(&phone) {
            connection.sender.send(message);
        }
    }

    pub fn count_phones(&self) -> usize {
        self.0.read().len()
    }

    pub fn visit_connections(&self, visit: impl FnMut(&Connection)) {
        self.0.read().values().for_each(visit);
    }

    /// Keeps the connection that was accepted later, and closes the other.
    pub fn insert_connection(&self, phone: PhoneId, connection: Connection) -> bool {
        let mut connections = self.0.write();
        let is_newest = connections.get(&phone).is_none_or(|current| current.session < connection.session);
        let obsolete = if is_newest { connections.insert(phone, connection) } else { Some(connection) };
        obsolete.inspect(|connection| connection.sender.close());
        is_newest
    }

    pub fn remove_connection(&self, phone: PhoneId, session: SessionId) {
        let mut connections = self.0.write();
        if connections.get(&phone).is_some_and(|connection| connection.session == session) {
            connections.remove(&phone);
        }
    }
}
