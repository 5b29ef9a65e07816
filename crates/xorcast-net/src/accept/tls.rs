//! The server's side of the TLS handshake. A client that stalls in it holds nothing that another client waits for.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::{AcceptedStream, ConnectionClass};

/// Limit on one listener's handshakes in the runtime's queue, whose CPU time delays the open connections.
const MAX_RUNNABLE_HANDSHAKES: usize = 512;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct ServerTls {
    acceptor: TlsAcceptor,
    permits: Arc<Semaphore>,
}

impl ServerTls {
    pub fn new(acceptor: impl Into<TlsAcceptor>) -> Self {
        Self { acceptor: acceptor.into(), permits: Arc::new(Semaphore::new(MAX_RUNNABLE_HANDSHAKES)) }
    }

    /// Leaves the connection in [`ConnectionClass::Anonymous`]. The caller sets the timeout.
    pub async fn accept_tls(&self, stream: AcceptedStream) -> io::Result<TlsStream<AcceptedStream>> {
        stream.wait_until_readable().await?;
        let connection = stream.get_connection();
        connection.set_class(ConnectionClass::Queued);
        let permit = self.permits.acquire().await;
        tokio::task::yield_now().await;
        // The first poll answers the client's hello, which takes nearly all of the CPU time.
        let mut handshake = self.acceptor.accept(stream);
        let result = std::future::poll_fn(|context| Poll::Ready(handshake.poll_unpin(context))).await;
        drop(permit);
        match result {
            Poll::Ready(result) => result,
            Poll::Pending => {
                if handshake.get_ref().is_some_and(|stream| !stream.has_written) {
                    connection.set_class(ConnectionClass::Silent);
                }
                handshake.await
            }
        }
    }
}
