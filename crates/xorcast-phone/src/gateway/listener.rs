//! A listening socket that binds its port again. iOS reclaims the sockets of a suspended app.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use xorcast_config::Address;
use xorcast_net::AddressExt;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Listener {
    pub(super) address: SocketAddr,
    socket: Option<TcpListener>,
}

impl Listener {
    pub(super) fn bind(port: u16) -> io::Result<Self> {
        let socket = Address::new("127.0.0.1", port).listen()?;
        Ok(Self { address: socket.local_addr()?, socket: Some(socket) })
    }

    /// For tests: returns the socket, unless it is lost.
    pub fn get_socket(&self) -> Option<&TcpListener> {
        self.socket.as_ref()
    }

    /// A reclaimed socket can stay silent, so each notification of `probes` tests it with a connection.
    pub(super) async fn accept_connection(&mut self, probes: &Notify) -> TcpStream {
        loop {
            let Some(socket) = &self.socket else {
                match Self::bind(self.address.port()) {
                    Ok(listener) => *self = listener,
                    Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
                continue;
            };
            let error = tokio::select! {
                result = socket.accept() => match result {
                    Ok((stream, _)) if stream.set_nodelay(true).is_ok() => return stream,
                    Ok(_) => continue,
                    Err(error) => error,
                },
                () = probes.notified() => io::ErrorKind::NotConnected.into(),
            };
            // Other errors, such as the limit on open files, leave the socket and its queued connections intact.
            match tokio::time::timeout(RETRY_INTERVAL, TcpStream::connect(self.address)).await {
                Ok(Err(probe_error)) if probe_error.kind() == io::ErrorKind::ConnectionRefused => {
                    tracing::warn!(address = %self.address, %error, "the gateway has lost its socket and binds again");
                    self.socket = None;
                }
                _ if error.kind() == io::ErrorKind::NotConnected => {}
                _ => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
