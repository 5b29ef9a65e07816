//! The HTTP/1.1 connection over which a phone fills its cache.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http1;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::BufReader;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::pki_types::ServerName;
use xorcast_config::Address;
use xorcast_net::{Dialer, HANDSHAKE_TIMEOUT};

/// A fill fails after this long without a byte.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// A paused download reads once after this long, so it always progresses and the server keeps its connection.
const MAX_PAUSE: Duration = Duration::from_secs(4);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_ERROR_BODY_BYTES: usize = 4096;
/// rustls reads 4 kB at a time; this buffer saves most of those system calls.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;

pub(crate) type TransportError = Box<dyn std::error::Error + Send + Sync>;

/// How the phone reaches its servers, and when its fills yield the link.
pub(crate) struct Transport {
    pub dialer: Dialer,
    pub is_paused: Box<dyn Fn() -> bool + Send + Sync>,
    /// A request fails after this long without a byte.
    pub read_timeout: Duration,
    /// Changes whenever bytes of pieces arrive.
    pub progress: watch::Sender<()>,
}

impl Transport {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, is_paused: Box::new(|| false), read_timeout: READ_TIMEOUT, progress: watch::Sender::default() }
    }

    /// Waits until the fills have not been paused for `duration` in all, to the second.
    pub async fn sleep_unpaused(&self, duration: Duration) {
        for _ in 0..duration.as_secs() {
            sleep(Duration::from_secs(1)).await;
            self.wait_while_paused().await;
        }
    }

    async fn wait_while_paused(&self) {
        while (self.is_paused)() {
            sleep(PAUSE_POLL_INTERVAL).await;
        }
    }
}

/// Connects at the first request, and again after an error.
pub(crate) struct HttpConnection {
    tls: TlsConnector,
    sender: Option<http1::SendRequest<Empty<Bytes>>>,
}

impl HttpConnection {
    pub fn new(tls: ClientConfig) -> Self {
        Self { tls: Arc::new(tls).into(), sender: None }
    }

    /// Returns a closed connection with the same TLS configuration.
    pub fn clone_closed(&self) -> Self {
        Self { tls: self.tls.clone(), sender: None }
    }

    pub fn is_open(&self) -> bool {
        self.sender.is_some()
    }

    pub fn close(&mut self) {
        self.sender = None;
    }

    /// Passes each longer prefix of the body to `inspect_prefix`. `address` is that of the previous request, unless the
    /// connection has been closed. Cancel safe.
    pub async fn send_request(
        &mut self,
        transport: &Transport,
        address: &Address,
        request: Request<Empty<Bytes>>,
        max_body_bytes: usize,
        is_pausable: bool,
        mut inspect_prefix: impl FnMut(&[u8]),
    ) -> Result<(StatusCode, Vec<u8>), TransportError> {
        let mut sender = timeout(HANDSHAKE_TIMEOUT, self.take_sender(transport, address)).await??;
        let mut response = timeout(transport.read_timeout, sender.send_request(request)).await??;
        let mut body = Vec::with_capacity(max_body_bytes);
        let has_pieces = is_pausable && response.status().is_success();
        while !hyper::body::Body::is_end_stream(response.body()) {
            if has_pieces {
                _ = timeout(MAX_PAUSE, transport.wait_while_paused()).await;
            }
            let Some(frame) = timeout(transport.read_timeout, response.frame()).await? else { break };
            body.extend_from_slice(&frame?.into_data().unwrap_or_default());
            if body.len() > max_body_bytes.max(MAX_ERROR_BODY_BYTES) {
                return Err(format!("the response exceeds the expected {max_body_bytes} bytes").into());
            }
            transport.progress.send_if_modified(|()| has_pieces);
            inspect_prefix(&body);
        }
        self.sender = Some(sender);
        Ok((response.status(), body))
    }

    async fn take_sender(
        &mut self,
        transport: &Transport,
        address: &Address,
    ) -> Result<http1::SendRequest<Empty<Bytes>>, TransportError> {
        if let Some(mut sender) = self.sender.take()
            && sender.ready().await.is_ok()
        {
            return Ok(sender);
        }
        let (tls, host_name) = (&self.tls, ServerName::try_from(address.host.clone())?);
        let run_tls_handshake = |stream, server_name: Option<_>| {
            let stream = BufReader::with_capacity(SOCKET_BUFFER_BYTES, stream);
            tls.connect(server_name.unwrap_or_else(|| host_name.clone()), stream)
        };
        let (stream, _) = Box::pin(transport.dialer.connect(address, run_tls_handshake)).await?;
        let (sender, driver) = http1::Builder::new()
            .read_buf_exact_size(Some(SOCKET_BUFFER_BYTES))
            .handshake(TokioIo::new(Box::new(stream)))
            .await?;
        tokio::spawn(driver);
        Ok(sender)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// See journal/bugs/cdn-timeouts.md.
    #[tokio::test(start_paused = true)]
    async fn pause_does_not_count_against_a_timeout() {
        let started_at = Instant::now();
        let is_paused = Box::new(move || (5..65).contains(&started_at.elapsed().as_secs()));
        let transport = Transport { is_paused, ..Transport::new(Dialer::default()) };
        transport.sleep_unpaused(Duration::from_secs(30)).await;
        assert_eq!(started_at.elapsed().as_secs(), 90);
    }
}
