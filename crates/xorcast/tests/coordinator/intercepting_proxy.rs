//! A proxy in front of a replica that holds each write until the test has said what happens to it.

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::IntoResponse;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use xorcast_cluster::reserve_loopback_address;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_harness::LocalCluster;
use xorcast_net::{AddressExt, HttpsListener, build_https_client, serve_http};

use crate::TIMEOUT;

pub struct InterceptingProxy {
    /// The cluster's configuration, with the proxy's address in place of that of replica 0.
    pub config: ClusterConfig,
    writes: mpsc::UnboundedReceiver<HeldWrite>,
    _server: JoinSet<()>,
}

/// Dropping it gives the client status 503.
pub struct HeldWrite {
    request: reqwest::RequestBuilder,
    response_sender: oneshot::Sender<reqwest::Response>,
}

impl InterceptingProxy {
    pub fn start(cluster: &LocalCluster) -> Result<Self> {
        let (mut config, (write_sender, writes)) = (cluster.setup.config.clone(), mpsc::unbounded_channel());
        let target = std::mem::replace(&mut config.coordinators[0].api_address, reserve_loopback_address()?);
        let listener =
            HttpsListener::new(config.coordinators[0].api_address.listen()?, &cluster.setup.coordinator.tls)?;
        let cluster_config = cluster.setup.config.clone();
        let forward_request = async move |request: Request| {
            let (parts, body) = request.into_parts();
            // A new connection gives the write the latest base revision, as at another replica.
            let client = build_https_client(&cluster_config, ServerRole::Coordinator, None).unwrap();
            let request = client.request(parts.method.clone(), target.format_url(&parts.uri.to_string()));
            let request = request.headers(parts.headers).body(axum::body::to_bytes(body, usize::MAX).await.unwrap());
            let (response_sender, response_receiver) = oneshot::channel();
            let response = if parts.method.is_safe() {
                request.send().await.ok()
            } else {
                _ = write_sender.send(HeldWrite { request, response_sender });
                response_receiver.await.ok()
            };
            match response {
                Some(response) => {
                    let retry_after = response.headers().get(RETRY_AFTER).map(|value| [(RETRY_AFTER, value.clone())]);
                    (response.status(), retry_after, response.bytes().await.unwrap()).into_response()
                }
                None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            }
        };
        let server = serve_http(listener, Router::new().fallback(forward_request), drop, std::future::pending());
        Ok(Self { config, writes, _server: JoinSet::from_iter([server]) })
    }

    pub async fn receive_write(&mut self) -> Result<HeldWrite> {
        tokio::time::timeout(TIMEOUT, self.writes.recv()).await?.context("the proxy has stopped")
    }

    /// Forwards every further write, and never returns.
    pub async fn forward_writes<T>(&mut self) -> Result<T> {
        loop {
            self.receive_write().await?.forward().await?;
        }
    }
}

impl HeldWrite {
    /// Lets the write take effect, without a response to the client.
    pub async fn send_to_replica(&self) -> Result<()> {
        self.request.try_clone().context("the body is a stream")?.send().await?.error_for_status()?;
        Ok(())
    }

    /// Answers like a replica at which the write is not safe yet, and returns the request's body.
    pub fn require_wait(self) -> Result<Vec<u8>> {
        let response = axum::http::Response::builder().status(StatusCode::SERVICE_UNAVAILABLE).header(RETRY_AFTER, 1);
        _ = self.response_sender.send(response.body(r#"{"error":"waiting for the proxy"}"#)?.into());
        Ok(self.request.build()?.body().and_then(reqwest::Body::as_bytes).context("the body is a stream")?.to_vec())
    }

    /// Gives the client status 503, and returns the request, which the replica has not got.
    pub fn abandon_request(self) -> reqwest::RequestBuilder {
        self.request
    }

    pub async fn forward(self) -> Result<()> {
        _ = self.response_sender.send(self.request.send().await?);
        Ok(())
    }
}
