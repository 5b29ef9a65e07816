//! Connections with bulk responses, which a server can pause or reset together.
//!
//! Both act on the socket, because much of a response waits in the buffers of HTTP, TLS and the kernel.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::time::Instant;

use super::ConnectionHandle;
use super::table::lock_mutex;

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct BulkGroup(Arc<GroupState>);

#[derive(Debug, Default)]
struct GroupState {
    paused_until: Mutex<Option<Instant>>,
    /// By connection ID.
    resettable_connections: Mutex<BTreeMap<u64, ConnectionHandle>>,
}

/// Keeps a connection in its group until it is dropped.
#[derive(Debug)]
pub(super) struct Membership {
    group: BulkGroup,
    connection_id: u64,
}

impl BulkGroup {
    /// Adds `connection` until it closes, or until [`ConnectionHandle::leave_bulk_group`].
    pub fn add_connection(&self, connection: &ConnectionHandle, is_resettable: bool) {
        connection.join_bulk_group(|connection_id| {
            if is_resettable {
                lock_mutex(&self.0.resettable_connections).insert(connection_id, connection.clone());
            }
            Membership { group: self.clone(), connection_id }
        });
    }

    /// Stops the connections' writes until `pause_end`.
    pub fn pause_until(&self, pause_end: Instant) {
        *lock_mutex(&self.0.paused_until) = Some(pause_end);
    }

    /// Aborts the resettable connections, and discards the data that their sockets have not sent.
    pub fn reset_connections(&self) {
        let connections = std::mem::take(&mut *lock_mutex(&self.0.resettable_connections));
        connections.values().for_each(ConnectionHandle::reset_connection);
    }
}

impl Membership {
    /// Returns the end of the group's latest pause, which can have passed.
    pub(super) fn get_pause_end(&self) -> Option<Instant> {
        *lock_mutex(&self.group.0.paused_until)
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        lock_mutex(&self.group.0.resettable_connections).remove(&self.connection_id);
    }
}
