//! Connections to the other replicas, over mutual TLS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::watch;
use xorcast_config::{Address, ClusterConfig, ConfigError};
use xorcast_net::{Connector, MessageReader, MessageWriter, TlsIdentity};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::cbor::DecodeCbor;

/// Limit on one message between replicas. The largest message is a snapshot.
pub const MAX_PEER_MESSAGE_BYTES: usize = 1 << 30;
/// Short, so that a connection attempt that a partition has stalled is soon replaced.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub type Connection = (MessageReader, MessageWriter);

/// What a connection carries.
#[derive(Clone, Copy, Encode, Decode)]
#[cbor(index_only)]
pub enum Channel {
    #[n(0)]
    Raft,
    #[n(1)]
    Heartbeat,
}

/// The first message of a connection.
#[derive(Encode, Decode)]
pub struct Greeting {
    #[n(0)]
    pub source: ReplicaIndex,
    #[n(1)]
    target: ReplicaIndex,
    #[n(2)]
    pub channel: Channel,
    /// The source's latest configuration, in TOML.
    #[n(3)]
    config: String,
}

#[derive(Clone)]
pub struct Peers {
    pub own_index: ReplicaIndex,
    latest_config: watch::Receiver<Arc<ClusterConfig>>,
    connector: Connector,
    /// The latest configuration of a replica that has greeted this one from an address that it does not know yet.
    pub greeted_config: Arc<Mutex<Option<Arc<ClusterConfig>>>>,
    /// For each replica, the Raft connections without a request in progress, and the address that they dialed.
    idle_connections: Arc<[Mutex<ConnectionPool>]>,
}

type ConnectionPool = (Option<Address>, Vec<Connection>);

impl Peers {
    pub fn new(
        latest_config: watch::Receiver<Arc<ClusterConfig>>,
        identity: &TlsIdentity,
        own_index: ReplicaIndex,
    ) -> Result<Self, ConfigError> {
        let config = latest_config.borrow().clone();
        let idle_connections = config.coordinators.iter().map(|_| Mutex::default()).collect();
        Ok(Self {
            own_index,
            latest_config,
            idle_connections,
            greeted_config: Arc::default(),
            connector: Connector::for_replica(&config, identity)?,
        })
    }

    pub fn count_replicas(&self) -> usize {
        self.idle_connections.len()
    }

    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaIndex> + Clone + use<> {
        (0..self.count_replicas() as u8).map(ReplicaIndex)
    }

    pub fn list_others(&self) -> impl Iterator<Item = ReplicaIndex> + Clone {
        self.list_replicas().filter(|&replica| replica != self.own_index)
    }

    pub fn lock_idle_connections(&self, target: ReplicaIndex) -> MappedMutexGuard<'_, Vec<Connection>> {
        let (mut pool, config) = (self.idle_connections[usize::from(target.0)].lock(), self.latest_config.borrow());
        if pool.0.as_ref() != get_address(&config, target) {
            *pool = (get_address(&config, target).cloned(), Vec::new());
        }
        MutexGuard::map(pool, |(_, connections)| connections)
    }

    /// Names `target` in the first message, so that a wrong address cannot make one replica count as two.
    pub async fn connect(&self, target: ReplicaIndex, channel: Channel) -> io::Result<Connection> {
        let config = self.latest_config.borrow().clone();
        let handshake =
            self.connector.connect(&config.coordinators[usize::from(target.0)].peer_address, MAX_PEER_MESSAGE_BYTES);
        let (reader, mut writer) = tokio::time::timeout(CONNECT_TIMEOUT, handshake).await?.map_err(io::Error::other)?;
        writer.enqueue(&Greeting { source: self.own_index, target, channel, config: config.to_toml() });
        Ok((reader, writer))
    }

    /// Refuses a replica with other settings, and one of two processes that have the same index during a move.
    pub fn check_greeting(&self, greeting: &Greeting) -> Result<(), String> {
        let (&Greeting { source, target, .. }, own_index) = (greeting, self.own_index);
        let (config, other) = (self.latest_config.borrow().clone(), ClusterConfig::parse_known_keys(&greeting.config));
        let other = other.map_err(|error| format!("the configuration of replica {source}: {error}"))?;
        if target != own_index {
            Err(format!("replica {source} dialed replica {target} and reached replica {own_index}; check peer_address"))
        } else if other.revision == config.revision {
            config.describe_differences(&other, &format!("replica {source}")).map_or(Ok(()), Err)
        } else if get_address(&other, source) != get_address(&config, source) {
            let reason = format!(
                "revisions {} and {} give replica {source} different addresses",
                config.revision, other.revision
            );
            if config.is_superseded_by(&other) {
                *self.greeted_config.lock() = Some(Arc::new(other));
            }
            Err(reason)
        } else {
            Ok(())
        }
    }

    /// A replica that has lost its data directory learns from this that another has moved, if it reaches no third.
    pub fn find_later_config(&self, current: &ClusterConfig) -> Option<Arc<ClusterConfig>> {
        self.greeted_config.lock().clone().filter(|config| current.is_superseded_by(config))
    }

    /// Returns a future that completes when `replica` gets another address than it has now.
    pub fn wait_until_moved(&self, replica: ReplicaIndex) -> impl Future<Output = io::Error> + use<> {
        let mut configs = self.latest_config.clone();
        let address = get_address(&configs.borrow(), replica).cloned();
        async move {
            drop(configs.wait_for(|config| get_address(config, replica) != address.as_ref()).await);
            io::Error::other(format!("replica {replica} has moved"))
        }
    }
}

fn get_address(config: &ClusterConfig, replica: ReplicaIndex) -> Option<&Address> {
    config.coordinators.get(usize::from(replica.0)).map(|node| &node.peer_address)
}

/// Returns the next message. The timeout frees the connections of a replica that crashed without closing them.
pub async fn receive_from_peer<T: DecodeCbor>(reader: &mut MessageReader) -> io::Result<T> {
    tokio::time::timeout(IDLE_TIMEOUT, reader.receive()).await?.map_err(io::Error::other)
}
