//! Accepts clients so that their connections fit the process's limit on open files.
//!
//! A listener never lets a client wait for a connection that does no work. Before it accepts, it reserves a file
//! descriptor, and evicts the least useful connection of any listener if there is none. No limit applies per address,
//! because a venue's phones can share one.

mod gate;
mod http;
mod revision_listener;
mod stream;
mod table;
mod tls;

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

pub use gate::WriteGate;
pub use http::{ClientAddress, HttpListener, classify_request};
pub use revision_listener::RevisionListener;
use rustix::process::{Resource, getrlimit};
pub use stream::AcceptedStream;
pub use table::{ConnectionClass, ConnectionHandle};
pub(crate) use tls::ServerTls;
use tokio::net::{TcpListener, TcpStream};

use crate::accept_connection;

/// A listener without a free descriptor checks again at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// How a listener shares the process's file descriptors.
#[derive(Clone, Copy, Debug)]
pub struct AcceptPolicy {
    /// The descriptors that the listener leaves free, up to a quarter of the limit.
    pub reserved_file_count: u64,
    /// Limit on the process's connections without a token. It bounds their memory.
    pub max_anonymous_count: usize,
    /// The most useful class that a new connection can displace.
    pub max_evicted_class: ConnectionClass,
}

impl AcceptPolicy {
    /// For operators and other servers. It leaves descriptors for the store and for outgoing connections.
    pub const STAFF: Self =
        Self { reserved_file_count: 64, max_anonymous_count: 10_240, max_evicted_class: ConnectionClass::Idle };
    /// For phones. It leaves room for the connections of [`Self::STAFF`].
    pub const PHONES: Self = Self { reserved_file_count: 192, max_anonymous_count: 8192, ..Self::STAFF };

    /// Returns the lowest descriptor that a connection must not have.
    pub fn get_descriptor_limit(self) -> u64 {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        file_limit - self.reserved_file_count.min(file_limit / 4)
    }
}

/// Returns the next connection. Cancel safe.
pub async fn accept_client(listener: &TcpListener, policy: AcceptPolicy) -> (AcceptedStream, SocketAddr) {
    loop {
        let placeholder = reserve_descriptor(listener, policy).await;
        let (stream, address) = accept_connection(listener).await;
        drop(placeholder);
        match lower_descriptor(stream, policy.get_descriptor_limit()) {
            Ok(stream) => return (stream.into(), address),
            Err(error) => tracing::warn!(%error, "cannot keep an accepted connection"),
        }
    }
}

/// The kernel hands out the lowest free descriptor, so one below the limit shows that the reserve is untouched.
async fn reserve_descriptor(listener: &TcpListener, policy: AcceptPolicy) -> OwnedFd {
    loop {
        let max_class = if table::count_anonymous_connections() >= policy.max_anonymous_count {
            ConnectionClass::Anonymous
        } else {
            match listener.as_fd().try_clone_to_owned() {
                Ok(placeholder) if (placeholder.as_raw_fd() as u64) < policy.get_descriptor_limit() => {
                    return placeholder;
                }
                _ => policy.max_evicted_class,
            }
        };
        match table::evict_connection(max_class) {
            Some(connection) => _ = tokio::time::timeout(RETRY_INTERVAL, connection.wait_until_closed()).await,
            None => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Moves `stream` to the lowest free descriptor if its own is in the reserve.
fn lower_descriptor(stream: TcpStream, descriptor_limit: u64) -> std::io::Result<TcpStream> {
    if (stream.as_raw_fd() as u64) < descriptor_limit {
        return Ok(stream);
    }
    TcpStream::from_std(stream.into_std()?.try_clone()?)
}
