//! Connections to the other replicas, over mutual TLS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_net::{Address, ClusterConfig, ConfigError, Connector, MessageReader, MessageWriter, TlsIdentity};
use xorcast_proto::ReplicaIndex;

/// Limit on one message between replicas. The largest message is a snapshot.
pub const MAX_PEER_MESSAGE_BYTES: usize = 1 << 30;
/// Short, so that a connection attempt that a partition has stalled is soon replaced.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub type Connection = (MessageReader, MessageWriter);

/// The first message of a connection, which states what it carries.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Channel {
    Raft,
    Heartbeat { source: ReplicaIndex },
}

#[derive(Clone)]
pub struct Peers {
    pub own_index: ReplicaIndex,
    addresses: Arc<[Address]>,
    connector: Connector,
    /// For each replica, the Raft connections without a request in progress.
    idle_connections: Arc<[Mutex<Vec<Connection>>]>,
}

impl Peers {
    pub fn new(config: &ClusterConfig, identity: &TlsIdentity, own_index: ReplicaIndex) -> Result<Self, ConfigError> {
        let addresses = config.coordinators.iter().map(|coordinator| coordinator.peer_address.clone()).collect();
        let idle_connections = config.coordinators.iter().map(|_| Mutex::default()).collect();
        Ok(Self { own_index, addresses, idle_connections, connector: Connector::for_replica(config, identity)? })
    }

    pub fn count_replicas(&self) -> usize {
        self.addresses.len()
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaIndex> + Clone + use<> {
        (0..self.addresses.len() as u8).map(ReplicaIndex)
    }

    pub fn list_others(&self) -> impl Iterator<Item = ReplicaIndex> + Clone {
        self.list_replicas().filter(|&replica| replica != self.own_index)
    }

    pub fn lock_idle_connections(&self, target: ReplicaIndex) -> MutexGuard<'_, Vec<Connection>> {
        self.idle_connections[usize::from(target.0)].lock()
    }

    /// Names `target` in the first message, so that a wrong address cannot make one replica count as two.
    pub async fn connect(&self, target: ReplicaIndex, channel: Channel) -> io::Result<Connection> {
        let handshake = self.connector.connect(&self.addresses[usize::from(target.0)], MAX_PEER_MESSAGE_BYTES);
        let (reader, mut writer) = tokio::time::timeout(CONNECT_TIMEOUT, handshake).await?.map_err(io::Error::other)?;
        writer.enqueue(&(target, channel));
        Ok((reader, writer))
    }
}

/// Returns the next message. The timeout frees the connections of a replica that crashed without closing them.
pub async fn receive_from_peer<T: DeserializeOwned>(reader: &mut MessageReader) -> io::Result<T> {
    tokio::time::timeout(IDLE_TIMEOUT, reader.receive()).await?.map_err(io::Error::other)
}
