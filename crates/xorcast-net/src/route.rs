//! Detects a change of the device's network.
//!
//! Android denies apps the netlink socket that announces changes, so the route is polled. A probe sends no packet.

use crate::AddressExt;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use xorcast_config::Address;

pub const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the local address from which `peer` is reached, or `None` without a route.
fn find_source_address(peer: SocketAddr) -> Option<IpAddr> {
    let any_address: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_address, 0)).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// Calls `handle_change` whenever the device reaches `server` from another local address than before, or regains its
/// route. Connections from the previous address are then dead, which TCP takes many seconds to find. Returns if
/// `server` is on loopback.
pub async fn watch_route(server: &Address, handle_change: impl Fn()) {
    let mut peers = server.resolve_peers().await.unwrap_or_default();
    let find_source = |peers: &[SocketAddr]| peers.iter().copied().find_map(find_source_address);
    let mut source = find_source(&peers);
    while !peers.iter().any(|peer| peer.ip().is_loopback()) {
        tokio::time::sleep(ROUTE_POLL_INTERVAL).await;
        if source.is_none() {
            peers = server.resolve_peers().await.unwrap_or(peers);
        }
        let previous_source = std::mem::replace(&mut source, find_source(&peers));
        if source.is_some() && source != previous_source {
            tracing::info!(?previous_source, ?source, "the network has changed");
            handle_change();
        }
    }
}
