//! Listening and connected sockets.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use xorcast_config::{Address, ClusterConfig, ServerRole};

use crate::resolver::{ResolveError, SYSTEM_RESOLVER};

/// A connection attempt gets this long before that to the next address of its name begins.
pub(crate) const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// Every phone reconnects when a server restarts. The kernel lowers this to its own limit.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A client finds a half-open connection, such as one to a server that lost power, after this idle time.
const CLIENT_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(8)).with_interval(Duration::from_secs(1));
/// Replaces it between a phone and a replica, where probes would be most of an idle venue's packets.
/// A running phone sends an `Echo` before this time, so only a suspended app's connections get probes.
pub(crate) const PHONE_KEEPALIVE: TcpKeepalive = CLIENT_KEEPALIVE.with_time(Duration::from_secs(70));
/// A client reconnects when its data has been unacknowledged for this long.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CLIENT_USER_TIMEOUT: Duration = Duration::from_secs(12);
/// A server only has to free the connections of phones that have left.
const SERVER_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(120)).with_interval(Duration::from_secs(4));

/// The sockets of an [`Address`].
pub trait AddressExt {
    /// Listens on the port: on loopback if the host is a loopback address, and otherwise on every interface.
    /// A name can have addresses of either family, so its listener accepts both if the system has IPv6.
    fn listen(&self) -> io::Result<TcpListener>;

    /// Returns at least one address, first that of the last connection. While DNS fails, they are the last known ones.
    fn resolve_peers(&self) -> impl Future<Output = Result<Vec<SocketAddr>, ResolveError>> + Send;

    /// Starts to resolve the host, so that the first connection does not depend on DNS.
    fn prefetch_name(&self);

    /// Opens a TCP connection with `TCP_NODELAY` and keepalive.
    fn connect(&self) -> impl Future<Output = io::Result<TcpStream>> + Send;
}

impl AddressExt for Address {
    fn listen(&self) -> io::Result<TcpListener> {
        let ip: IpAddr = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
            Err(_) if TcpSocket::new_v6().is_ok() => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let open_listener = || {
            let socket = if ip.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if ip.is_ipv6() {
                SockRef::from(&socket).set_only_v6(false)?;
            }
            socket.set_reuseaddr(true)?;
            socket.bind(SocketAddr::new(ip, self.port))?;
            socket.listen(LISTEN_BACKLOG)
        };
        open_listener().map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {self}: {error}")))
    }

    async fn resolve_peers(&self) -> Result<Vec<SocketAddr>, ResolveError> {
        let addresses = SYSTEM_RESOLVER.resolve_host(&self.host).await?;
        Ok(addresses.into_iter().map(|address| SocketAddr::new(address, self.port)).collect())
    }

    fn prefetch_name(&self) {
        SYSTEM_RESOLVER.prefetch_host(&self.host);
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let peers = self.resolve_peers().await.map_err(io::Error::other)?;
        let (peer, stream) = connect_to_any(peers, TcpStream::connect).await?;
        SYSTEM_RESOLVER.record_connection(&self.host, peer.ip());
        configure_stream(&stream, &CLIENT_KEEPALIVE)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        SockRef::from(&stream).set_tcp_user_timeout(Some(CLIENT_USER_TIMEOUT))?;
        Ok(stream)
    }
}

/// Waits for a first lookup of every replica's and origin's name, so that no later timeout has to cover one.
pub async fn resolve_server_names(config: &ClusterConfig) {
    let addresses = [ServerRole::Coordinator, ServerRole::Origin].map(|role| config.list_http_addresses(role));
    futures_util::future::join_all(addresses.concat().into_iter().map(Address::resolve_peers)).await;
}

/// Tries the next of `peers` after each failure, and after [`ATTEMPT_DELAY`] without a result (RFC 8305).
async fn connect_to_any<S, F: Future<Output = io::Result<S>>>(
    peers: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<(SocketAddr, S)> {
    let (mut peers, mut attempts) = (peers.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(peers.next().map(|peer| connect(peer).map_ok(move |stream| (peer, stream))));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if peers.len() > 0 => {}
        }
    }
}

/// Returns the next connection, with `TCP_NODELAY` and keepalive. Logs and retries after errors, such as the file limit.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, peer)) if configure_stream(&stream, &SERVER_KEEPALIVE).is_ok() => {
                return (stream, SocketAddr::new(peer.ip().to_canonical(), peer.port()));
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

fn configure_stream(stream: &TcpStream, keepalive: &TcpKeepalive) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(keepalive)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Port 0 drops packets, port 1 refuses connections, and port 2 accepts them after 1 s.
    async fn connect_to_ports(ports: &[u16]) -> (Result<u16, io::ErrorKind>, u128) {
        let connect = async |peer: SocketAddr| match peer.port() {
            0 => std::future::pending().await,
            1 => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => tokio::time::sleep(Duration::from_secs(1)).map(Ok).await,
        };
        let (peers, started_at) =
            (ports.iter().map(|&port| (Ipv4Addr::LOCALHOST, port).into()), tokio::time::Instant::now());
        let result = connect_to_any(peers.collect(), connect).await;
        (result.map(|(peer, ())| peer.port()).map_err(|error| error.kind()), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn broken_address_delays_the_next_one_only_briefly() {
        assert_eq!(connect_to_ports(&[0, 2]).await, (Ok(2), 1250));
        assert_eq!(connect_to_ports(&[1, 2]).await, (Ok(2), 1000));
        assert_eq!(connect_to_ports(&[2, 0, 1]).await, (Ok(2), 1000));
        assert_eq!(connect_to_ports(&[1, 1]).await, (Err(io::ErrorKind::ConnectionRefused), 0));
    }

    #[tokio::test]
    async fn listener_of_a_name_accepts_every_family_that_loopback_has() {
        let listener = Address::new("replica.test", 0).listen().unwrap();
        let addresses = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
        for ip in addresses.into_iter().filter(|&ip| std::net::UdpSocket::bind((ip, 0)).is_ok()) {
            let _client = TcpStream::connect((ip, listener.local_addr().unwrap().port())).await.unwrap();
            assert_eq!(accept_connection(&listener).await.1.ip(), ip);
        }
    }
}
