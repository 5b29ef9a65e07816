//! The phones' modelled links: proxies on loopback that delay their TCP and UDP traffic to the servers, and limit the rate
//! from the origins. They run in the harness, so the phone's process knows neither value, and needs no privilege.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_config::{Address, ClusterConfig};
use xorcast_net::{MAX_DATAGRAM_BYTES, accept_connection, delay_stream};

use super::link::{Link, lock_value};

/// The payload of a TCP segment on Ethernet. Loopback's 64 kB would give an origin's socket megabytes of buffer.
const SEGMENT_BYTES: u32 = 1448;
/// The queue in front of a link, beyond which TCP stops the origin.
const RECEIVE_BUFFER_BYTES: u32 = 16 << 10;
const FILL_BUFFER_BYTES: usize = 256 << 10;
/// The port that TCP has assigned can be in use for UDP.
const MAX_BIND_ATTEMPTS: usize = 64;
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(2);
const LISTEN_BACKLOG: u32 = 4096;
const FIRST_LINK_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Traffic {
    Control,
    Fetch,
    /// The first fill happens elsewhere, so the link applies only from the start of the replay.
    Fill,
}

type LinkTable = Arc<Mutex<FxHashMap<IpAddr, Arc<Link>>>>;
/// The task that relays the datagrams between one phone and one replica. Dropping it closes its sockets.
type DatagramRelay = JoinSet<Infallible>;

/// One server address. All phones share its listener, which would otherwise be a third of the harness's open files.
struct Route {
    port: u16,
    /// Keeps `port` free for the phones' UDP sockets.
    _reservation: UdpSocket,
}

/// The links of a host's phones. Each phone dials a loopback address of its own. Dropping it closes all connections.
pub struct LinkProxy {
    routes: FxHashMap<Address, Route>,
    links: LinkTable,
    is_live: watch::Receiver<bool>,
    tasks: JoinSet<Infallible>,
}

impl LinkProxy {
    pub fn new(is_live: watch::Receiver<bool>) -> Self {
        Self { routes: FxHashMap::default(), links: LinkTable::default(), is_live, tasks: JoinSet::new() }
    }

    /// Returns `config` with addresses that lead to the replicas and the origins through `link`.
    pub async fn add_phone(&mut self, mut config: ClusterConfig, link: Arc<Link>) -> io::Result<ClusterConfig> {
        let host = self.add_link(link);
        config.emulate_control_rtt = false;
        for coordinator in &mut config.coordinators {
            coordinator.phone_address = self.add_route(host, &coordinator.phone_address, Traffic::Control).await?;
        }
        for origin in &mut config.origins {
            origin.fetch_address = self.add_route(host, &origin.fetch_address, Traffic::Fetch).await?;
            origin.http_address = self.add_route(host, &origin.http_address, Traffic::Fill).await?;
        }
        Ok(config)
    }

    /// Returns the link's loopback address.
    fn add_link(&self, link: Arc<Link>) -> IpAddr {
        let mut links = lock_value(&self.links);
        let host = Ipv4Addr::from_bits(FIRST_LINK_ADDRESS.to_bits() + links.len() as u32).into();
        links.insert(host, link);
        host
    }

    /// Returns the address at which the link of `host` leads to `server`.
    async fn add_route(&mut self, host: IpAddr, server: &Address, traffic: Traffic) -> io::Result<Address> {
        if !self.routes.contains_key(server) {
            let route = self.open_route(server, traffic).await?;
            self.routes.insert(server.clone(), route);
        }
        Ok(SocketAddr::new(host, self.routes[server].port).into())
    }

    async fn open_route(&mut self, server: &Address, traffic: Traffic) -> io::Result<Route> {
        let servers = tokio::net::lookup_host((server.host.as_str(), server.port)).await?;
        let server = servers.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::AddrNotAvailable)?;
        for _ in 0..MAX_BIND_ATTEMPTS {
            let socket = TcpSocket::new_v4()?;
            #[cfg(target_os = "linux")]
            socket.bind_device(Some(b"lo"))?;
            socket.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
            let port = socket.local_addr()?.port();
            let reservation = match UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).await {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
                result => result?,
            };
            let listener = socket.listen(LISTEN_BACKLOG)?;
            self.tasks.spawn(relay_connections(listener, server, traffic, self.links.clone(), self.is_live.clone()));
            return Ok(Route { port, _reservation: reservation });
        }
        Err(io::ErrorKind::AddrInUse.into())
    }
}

async fn relay_connections(
    listener: TcpListener,
    server: SocketAddr,
    traffic: Traffic,
    links: LinkTable,
    is_live: watch::Receiver<bool>,
) -> Infallible {
    let mut connections = JoinSet::new();
    // Datagrams belong to a connection, so a phone without one needs no UDP socket.
    let mut datagram_relays = FxHashMap::<SocketAddr, Weak<DatagramRelay>>::default();
    loop {
        let (phone, _) = accept_connection(&listener).await;
        while connections.try_join_next().is_some() {}
        let Ok(address) = phone.local_addr() else { continue };
        let Some(link) = lock_value(&links).get(&address.ip()).cloned() else { continue };
        let datagram_relay = (traffic == Traffic::Control).then(|| {
            datagram_relays.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
                let relay = Arc::new(JoinSet::from_iter([relay_datagrams(address, server, link.round_trip / 2)]));
                datagram_relays.insert(address, Arc::downgrade(&relay));
                relay
            })
        });
        let connection = relay_connection(phone, server, traffic, link, is_live.clone());
        connections.spawn(async move {
            let _datagram_relay = datagram_relay;
            connection.await
        });
    }
}

async fn relay_connection(
    mut phone: TcpStream,
    server: SocketAddr,
    traffic: Traffic,
    link: Arc<Link>,
    mut is_live: watch::Receiver<bool>,
) -> io::Result<()> {
    if traffic == Traffic::Fill && !*is_live.borrow() {
        let mut server = connect_to_server(server, false).await?;
        return tokio::select! {
            result = tokio::io::copy_bidirectional_with_sizes(&mut phone, &mut server, 1 << 10, FILL_BUFFER_BYTES) => result.map(drop),
            _ = is_live.wait_for(|&is_live| is_live) => Ok(()),
        };
    }
    // The TCP handshake.
    sleep(link.round_trip).await;
    let has_rate = link.has_rate() && traffic != Traffic::Control;
    let mut server = connect_to_server(server, has_rate).await?;
    let (mut server_reader, mut server_writer) = server.split();
    let (mut phone_reader, mut phone_writer) = tokio::io::split(delay_stream(phone, link.round_trip / 2));
    let download = async {
        if has_rate {
            link.copy_at_rate(server_reader, phone_writer).await
        } else {
            tokio::io::copy(&mut server_reader, &mut phone_writer).await.map(drop)
        }
    };
    tokio::select! {
        result = download => result,
        result = tokio::io::copy(&mut phone_reader, &mut server_writer) => result.map(drop),
    }
}

async fn connect_to_server(server: SocketAddr, has_rate: bool) -> io::Result<TcpStream> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if has_rate {
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket2::SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
    }
    socket.connect(server).await
}

/// Relays between `server` and the phone's socket that has sent last. Like a network, it drops what it cannot send.
async fn relay_datagrams(address: SocketAddr, server: SocketAddr, delay: Duration) -> Infallible {
    loop {
        let Err(error) = try_relay_datagrams(address, server, delay).await;
        // The relay of the previous connection can still hold `address`.
        if error.kind() == io::ErrorKind::AddrInUse {
            sleep(BIND_RETRY_INTERVAL).await;
        } else {
            tracing::warn!(%server, %error, "a link no longer relays datagrams");
            return std::future::pending().await;
        }
    }
}

async fn try_relay_datagrams(address: SocketAddr, server: SocketAddr, delay: Duration) -> io::Result<Infallible> {
    let socket = UdpSocket::bind(address).await?;
    // Most phones send datagrams to one replica only.
    socket.peek_sender().await?;
    let server_socket = match server {
        SocketAddr::V4(_) if server.ip().is_loopback() => UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?,
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).await?,
    };
    let (mut queue, mut phone) = (std::collections::VecDeque::<(Instant, &UdpSocket, _, Vec<u8>)>::new(), None);
    let (mut upload, mut download) = ([0; MAX_DATAGRAM_BYTES], [0; MAX_DATAGRAM_BYTES]);
    loop {
        let due_at = queue.front().map(|entry| entry.0);
        tokio::select! {
            result = socket.recv_from(&mut upload) => {
                let (byte_count, sender) = result?;
                phone = Some(sender);
                queue.push_back((Instant::now() + delay, &server_socket, server, upload[..byte_count].to_vec()));
            }
            result = server_socket.recv_from(&mut download) => {
                let datagram = download[..result?.0].to_vec();
                queue.extend(phone.map(|phone| (Instant::now() + delay, &socket, phone, datagram)));
            }
            () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {}
        }
        while let Some((_, sender, receiver, datagram)) = queue.pop_front_if(|entry| entry.0 <= Instant::now()) {
            _ = sender.send_to(&datagram, receiver).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use xorcast_net::AddressExt;

    use super::super::link::MAX_BURST;
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    #[tokio::test]
    async fn connections_share_the_rate_and_stop_a_faster_origin() {
        let (_sender, is_live) = watch::channel(true);
        let (mut proxy, listener) = (LinkProxy::new(is_live), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (server, started_at) = (listener.local_addr().unwrap().into(), Instant::now());
        let host = proxy.add_link(Link::new(ROUND_TRIP, Some(100e3), Arc::default()));
        let mut connect = async || {
            let phone = proxy.add_route(host, &server, Traffic::Fetch).await.unwrap().connect().await.unwrap();
            (phone, accept_connection(&listener).await.0)
        };
        let transfer_bytes = async |(mut phone, mut origin): (TcpStream, TcpStream)| {
            let (sent, mut received) = (Vec::from_iter((0..=250).cycle().take(1 << 20)), vec![0; 30_000]);
            tokio::select! {
                _ = origin.write_all(&sent) => panic!("the origin has written 1 MiB without backpressure"),
                result = phone.read_exact(&mut received) => assert_eq!(received[..result.unwrap()], sent[..30_000]),
            }
        };
        let (first, second) = (connect().await, connect().await);
        tokio::join!(transfer_bytes(first), transfer_bytes(second));
        let least_duration = ROUND_TRIP * 5 / 2 + Duration::from_millis(600) - MAX_BURST;
        assert!(started_at.elapsed() >= least_duration, "{:?}", started_at.elapsed());
    }

    #[tokio::test]
    async fn datagrams_take_the_round_trip() {
        let mut proxy = LinkProxy::new(watch::channel(false).1);
        let host = proxy.add_link(Link::new(ROUND_TRIP, Some(1.0), Arc::default()));
        let phone = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (listener, replica) = loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, socket);
            }
        };
        let address = proxy.add_route(host, &replica.local_addr().unwrap().into(), Traffic::Control).await.unwrap();
        let _connection = (address.connect().await.unwrap(), accept_connection(&listener).await);
        let (started_at, mut buffer) = (Instant::now(), [0; 8]);
        phone.send_to(b"report", address.to_string()).await.unwrap();
        let (byte_count, sender) = replica.recv_from(&mut buffer).await.unwrap();
        assert_eq!(&buffer[..byte_count], b"report");
        replica.send_to(b"order", sender).await.unwrap();
        assert_eq!(phone.recv_from(&mut buffer).await.unwrap(), (5, address.to_string().parse().unwrap()));
        assert!(started_at.elapsed() >= ROUND_TRIP, "{:?}", started_at.elapsed());
    }
}
