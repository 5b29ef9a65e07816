//! Carries the messages of `xorcast-archive` over HTTPS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::watch;
use xorcast_archive::{STALL_TIMEOUT, Transport};
use xorcast_coding::SigningKey;
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{Claims, Scope, Token, create_https_client_builder};

use crate::client::send_once;

/// The path at which a replica answers an archive's pull.
pub const LOG_PATH: &str = "/v1/log";
/// The path at which an origin answers requests for its archive.
pub const ARCHIVE_PATH: &str = "/v1/archive";
/// On a pull: the `http_address` at which the origin runs, which a restored configuration can lack.
pub const ORIGIN_ADDRESS_HEADER: &str = "xorcast-origin-address";
/// A replica reads the archives before its clock has been checked, so no plausible offset may expire its token.
const READER_TOKEN_LIFETIME: Duration = Duration::from_hours(100 * 365 * 24);

/// Reaches the servers of one role at the addresses of the latest configuration.
pub struct ArchiveTransport {
    client: reqwest::Client,
    configs: watch::Receiver<Arc<ClusterConfig>>,
    role: ServerRole,
    path: &'static str,
    origin_address: Option<Address>,
}

impl ArchiveTransport {
    /// `token` and `http_address` are an origin's.
    pub fn to_replicas(
        configs: watch::Receiver<Arc<ClusterConfig>>,
        token: &Token,
        http_address: Address,
    ) -> Result<Self, ConfigError> {
        Ok(Self { origin_address: Some(http_address), ..Self::new(configs, ServerRole::Coordinator, LOG_PATH, token)? })
    }

    /// `token_key` is the coordinators'. The token that the origins get permits nothing but reading their archives.
    pub fn to_origins(
        configs: watch::Receiver<Arc<ClusterConfig>>,
        token_key: &SigningKey,
    ) -> Result<Self, ConfigError> {
        let token = Token::issue(Claims::new(Scope::Archive, READER_TOKEN_LIFETIME), token_key);
        Self::new(configs, ServerRole::Origin, ARCHIVE_PATH, &token)
    }

    fn new(
        configs: watch::Receiver<Arc<ClusterConfig>>,
        role: ServerRole,
        path: &'static str,
        token: &Token,
    ) -> Result<Self, ConfigError> {
        let builder = create_https_client_builder(&configs.borrow(), role, Some(token))?.read_timeout(STALL_TIMEOUT);
        let client = builder.build().map_err(|error| ConfigError::Tls(error.to_string()))?;
        Ok(Self { client, configs, role, path, origin_address: None })
    }
}

impl Transport for ArchiveTransport {
    fn count_servers(&self) -> usize {
        self.configs.borrow().list_http_addresses(self.role).len()
    }

    fn send_request(&self, index: usize, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>> {
        let url = self
            .configs
            .borrow()
            .list_http_addresses(self.role)
            .get(index)
            .map(|address| address.format_url(self.path));
        Box::pin(async move {
            let url = url.ok_or_else(|| io::Error::other(format!("the configuration has no server {index}")))?;
            let mut request = self.client.post(url).body(request);
            if let Some(address) = &self.origin_address {
                request = request.header(ORIGIN_ADDRESS_HEADER, address.to_string());
            }
            let result = async { Ok(send_once(request).await?.bytes().await?) };
            result.await.map_err(|error| match error {
                crate::ApiError::Unavailable { causes } => io::Error::other(causes.concat()),
                crate::ApiError::Rejected { message, .. }
                | crate::ApiError::Waiting { message }
                | crate::ApiError::Unresolved { message } => io::Error::other(message),
            })
        })
    }
}
