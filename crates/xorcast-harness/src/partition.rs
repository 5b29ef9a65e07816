//! Network partitions of coordinator replicas, made by TCP proxies on every link to a replica.
//!
//! A blocked direction delivers nothing, not even the end of the stream, and resumes after the partition as TCP does.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_cluster::reserve_loopback_address;
use xorcast_config::{Address, ClusterConfig, MAX_COORDINATORS};
use xorcast_net::{AddressExt, accept_connection};
use xorcast_workload::PartitionDirection;

const BUFFER_BYTES: usize = 16 << 10;

/// The faults of each replica's links.
#[derive(Default)]
struct Partitions {
    blocked_directions: [Option<PartitionDirection>; MAX_COORDINATORS],
    /// Limit on each connection toward the replica.
    inbound_bytes_per_second: [Option<u32>; MAX_COORDINATORS],
    /// The pause before each chunk between two replicas is relayed.
    replica_link_delay: Option<Duration>,
    /// If present, only this replica's links have that delay.
    delayed_replica: Option<usize>,
}

/// A direction of a link. Each end is a replica's index, or `None` for a phone or an origin.
#[derive(Clone, Copy)]
struct Link {
    source: Option<usize>,
    destination: Option<usize>,
}

impl Link {
    fn is_open(self, partitions: &Partitions) -> bool {
        let permits = |end: Option<usize>, other_direction| {
            end.and_then(|replica| partitions.blocked_directions[replica])
                .is_none_or(|blocked| blocked == other_direction)
        };
        permits(self.source, PartitionDirection::Inbound) && permits(self.destination, PartitionDirection::Outbound)
    }

    fn get_delay(self, partitions: &Partitions) -> Option<Duration> {
        let ends = [self.source?, self.destination?];
        partitions
            .replica_link_delay
            .filter(|_| partitions.delayed_replica.is_none_or(|replica| ends.contains(&replica)))
    }

    async fn wait_until_open(self, partitions: &mut watch::Receiver<Partitions>) -> io::Result<()> {
        partitions.wait_for(|partitions| self.is_open(partitions)).await.map(drop).map_err(io::Error::other)
    }
}

#[derive(Default)]
pub(crate) struct ProxyNetwork {
    partitions: watch::Sender<Partitions>,
    proxies: JoinSet<()>,
}

impl ProxyNetwork {
    /// Returns the configuration for `source`, in which the addresses that it dials are those of new proxies.
    pub fn add_proxies(&mut self, config: &ClusterConfig, source: Option<usize>) -> io::Result<ClusterConfig> {
        let mut config = config.clone();
        for (index, node) in config.coordinators.iter_mut().enumerate() {
            let addresses = match source {
                None => vec![&mut node.phone_address, &mut node.api_address],
                Some(source) if source == index => vec![],
                Some(_) => vec![&mut node.peer_address, &mut node.api_address],
            };
            for address in addresses {
                let target = std::mem::replace(address, reserve_loopback_address()?);
                let link = Link { source, destination: Some(index) };
                self.proxies.spawn(run_proxy(address.listen()?, target, link, self.partitions.subscribe()));
            }
        }
        Ok(config)
    }

    pub fn partition_replica(&self, replica: usize, direction: PartitionDirection) {
        self.partitions.send_modify(|partitions| {
            let blocked_direction = &mut partitions.blocked_directions[replica];
            let is_only_direction = blocked_direction.is_none_or(|blocked| blocked == direction);
            *blocked_direction = Some(if is_only_direction { direction } else { PartitionDirection::Both });
        });
    }

    pub fn limit_inbound_rate(&self, replica: usize, bytes_per_second: u32) {
        self.partitions.send_modify(|partitions| partitions.inbound_bytes_per_second[replica] = Some(bytes_per_second));
    }

    pub fn delay_replica_links(&self, one_way_delay: Duration) {
        self.partitions.send_modify(|partitions| partitions.replica_link_delay = Some(one_way_delay));
    }

    pub fn delay_links_of_replica(&self, replica: usize, one_way_delay: Duration) {
        self.partitions.send_modify(|partitions| partitions.delayed_replica = Some(replica));
        self.delay_replica_links(one_way_delay);
    }

    pub fn heal_partitions(&self) {
        self.partitions.send_replace(Partitions::default());
    }
}

async fn run_proxy(listener: TcpListener, target: Address, link: Link, partitions: watch::Receiver<Partitions>) {
    loop {
        let (client, _) = accept_connection(&listener).await;
        tokio::spawn(relay_connection(client, target.clone(), link, partitions.clone()));
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: Address,
    link: Link,
    mut partitions: watch::Receiver<Partitions>,
) -> io::Result<()> {
    let reverse_link = Link { source: link.destination, destination: link.source };
    // A TCP handshake needs both directions.
    link.wait_until_open(&mut partitions).await?;
    reverse_link.wait_until_open(&mut partitions).await?;
    let mut server = target.connect().await?;
    let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
    tokio::select! {
        result = relay_bytes(client_reader, server_writer, link, partitions.clone()) => result,
        result = relay_bytes(server_reader, client_writer, reverse_link, partitions) => result,
    }
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    link: Link,
    mut partitions: watch::Receiver<Partitions>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let result = reader.read_buf(&mut buffer).await;
        link.wait_until_open(&mut partitions).await?;
        if result? == 0 {
            return Ok(());
        }
        let rate = link.destination.and_then(|replica| partitions.borrow().inbound_bytes_per_second[replica]);
        if let Some(bytes_per_second) = rate {
            tokio::time::sleep(Duration::from_secs(buffer.len() as u64) / bytes_per_second).await;
        }
        let delay = link.get_delay(&partitions.borrow());
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        writer.write_all(&buffer).await?;
    }
}

#[cfg(test)]
mod tests {
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_net::AddressExt;
    use xorcast_proto::VenueParameters;

    use super::*;

    #[tokio::test]
    async fn partition_blocks_only_its_direction_until_healed() {
        let topology = Topology::allocate_loopback(1, 1, 1).unwrap();
        let config = ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap().config;
        let listener = config.coordinators[0].phone_address.listen().unwrap();
        let mut network = ProxyNetwork::default();
        let phone_config = network.add_proxies(&config, None).unwrap();
        let mut phone = phone_config.coordinators[0].phone_address.connect().await.unwrap();
        let (mut replica, _) = accept_connection(&listener).await;
        for direction in [PartitionDirection::Inbound, PartitionDirection::Outbound] {
            network.partition_replica(0, direction);
            let (blocked_end, open_end) = match direction {
                PartitionDirection::Inbound => (&mut replica, &mut phone),
                _ => (&mut phone, &mut replica),
            };
            blocked_end.write_u8(1).await.unwrap();
            open_end.write_u8(2).await.unwrap();
            assert_eq!(open_end.read_u8().await.unwrap(), 1);
            assert!(tokio::time::timeout(Duration::from_millis(100), blocked_end.read_u8()).await.is_err());
            network.heal_partitions();
            assert_eq!(blocked_end.read_u8().await.unwrap(), 2);
        }
    }
}
