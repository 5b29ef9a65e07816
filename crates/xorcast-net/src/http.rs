//! HTTPS servers and clients.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::server::TlsStream;
use xorcast_config::{ClusterConfig, ConfigError, InvalidSetting, ServerRole};
use xorcast_proto::PROTOCOL_VERSION;
use xorcast_proto::Timestamp;

use crate::base_revision::BacklogRevision;
use crate::{
    AcceptPolicy, AcceptedStream, BaseRevision, Claims, ClientAddress, ConnectionHandle, HANDSHAKE_TIMEOUT, ServerTls,
    TlsIdentity, Token, TokenError, accept_client, build_client_tls, build_server_tls, get_timestamp,
    install_default_provider,
};

const PROTOCOL_VERSION_HEADER: &str = "xorcast-protocol-version";

/// A listener for [`crate::serve_http`] that runs TLS handshakes concurrently.
pub struct HttpsListener {
    listener: TcpListener,
    tls: ServerTls,
    policy: AcceptPolicy,
    handshakes: JoinSet<io::Result<(TlsStream<AcceptedStream>, HttpsEndpoint)>>,
    backlog_revision: BacklogRevision,
}

/// One end of a connection.
#[derive(Clone, Debug)]
pub struct HttpsEndpoint {
    pub address: SocketAddr,
    base_revision: BaseRevision,
    /// `None` for the listener's own end.
    connection: Option<ConnectionHandle>,
}

impl ClientAddress for HttpsEndpoint {
    fn get_connection(&self) -> Option<ConnectionHandle> {
        self.connection.clone()
    }

    fn get_base_revision(&self) -> Option<BaseRevision> {
        Some(self.base_revision.clone())
    }
}

impl HttpsListener {
    pub fn new(listener: TcpListener, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        Ok(Self {
            listener,
            tls: ServerTls::new(build_server_tls(identity, None)?),
            policy: AcceptPolicy::STAFF,
            handshakes: JoinSet::new(),
            backlog_revision: BacklogRevision::new(watch::channel(0).1),
        })
    }

    /// Replaces [`AcceptPolicy::STAFF`].
    pub fn with_policy(self, policy: AcceptPolicy) -> Self {
        Self { policy, ..self }
    }

    /// Sets the source of each connection's [`BaseRevision`].
    pub fn with_revisions(self, revisions: watch::Receiver<u64>) -> Self {
        Self { backlog_revision: BacklogRevision::new(revisions), ..self }
    }
}

impl axum::serve::Listener for HttpsListener {
    type Io = TlsStream<AcceptedStream>;
    type Addr = HttpsEndpoint;

    async fn accept(&mut self) -> (Self::Io, HttpsEndpoint) {
        loop {
            let accept =
                self.backlog_revision.run_accept(&self.listener, || accept_client(&self.listener, self.policy));
            tokio::select! {
                ((stream, address), base_revision) = accept => {
                    // Ends the connection of a client that does not read its response.
                    stream.set_user_timeout(2 * crate::HTTP_BODY_TIMEOUT);
                    let (tls, connection) = (self.tls.clone(), Some(stream.get_connection()));
                    let peer = HttpsEndpoint { address, base_revision, connection };
                    self.handshakes.spawn(async move {
                        Ok((tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept_tls(stream)).await??, peer))
                    });
                }
                Some(result) = self.handshakes.join_next() => match result.map_err(io::Error::from).flatten() {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<HttpsEndpoint> {
        Ok(HttpsEndpoint {
            address: self.listener.local_addr()?,
            base_revision: self.backlog_revision.create_base_revision(),
            connection: None,
        })
    }
}

/// Verifies the bearer token in `headers`. The caller checks its scope and revocation.
pub fn authenticate_request(headers: &HeaderMap, config: &ClusterConfig) -> Result<Claims, TokenError> {
    authenticate_request_at(headers, config, get_timestamp())
}

/// Like [`authenticate_request`], but checks the expiry against `now`.
pub fn authenticate_request_at(
    headers: &HeaderMap,
    config: &ClusterConfig,
    now: Timestamp,
) -> Result<Claims, TokenError> {
    let value = headers.get(header::AUTHORIZATION).ok_or(TokenError::Missing)?;
    match value.to_str().ok().and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
            Token::from(token).verify(&config.trust.token_key, now)
        }
        _ => Err(TokenError::Malformed),
    }
}

/// Returns whether the request is from a client of [`build_https_client`] with this release's `PROTOCOL_VERSION`.
pub fn has_same_protocol(headers: &HeaderMap) -> bool {
    headers.get(PROTOCOL_VERSION_HEADER) == Some(&PROTOCOL_VERSION.into())
}

/// The bearer tokens that one configuration's key has verified. A signature check costs as much as a small request.
#[derive(Default)]
pub struct TokenCache(Mutex<HashMap<Box<[u8]>, Claims>>);

impl TokenCache {
    /// At this size the cache is emptied.
    const MAX_TOKEN_COUNT: usize = 1 << 17;

    /// Like [`authenticate_request`]. Every call must pass the same `config`.
    pub fn authenticate_request(&self, headers: &HeaderMap, config: &ClusterConfig) -> Result<Claims, TokenError> {
        let (now, value) = (get_timestamp(), headers.get(header::AUTHORIZATION).ok_or(TokenError::Missing)?);
        let lock_tokens = || self.0.lock().expect("no holder of the tokens panics");
        if let Some(&claims) = lock_tokens().get(value.as_bytes()).filter(|claims| now < claims.expires_at) {
            return Ok(claims);
        }
        let claims = authenticate_request(headers, config)?;
        let mut tokens = lock_tokens();
        if tokens.len().is_power_of_two() {
            let is_full = tokens.len() == Self::MAX_TOKEN_COUNT;
            tokens.retain(|_, claims| !is_full && now < claims.expires_at);
        }
        tokens.insert(value.as_bytes().into(), claims);
        Ok(claims)
    }
}

impl TokenError {
    pub fn get_http_status(self) -> StatusCode {
        if self == Self::WrongScope { StatusCode::FORBIDDEN } else { StatusCode::UNAUTHORIZED }
    }
}

/// Returns a client that accepts only servers of `role`, and sends `token` with each request.
/// It has a connect timeout; the caller sets each request's timeout.
pub fn build_https_client(
    config: &ClusterConfig,
    role: ServerRole,
    token: Option<&Token>,
) -> Result<reqwest::Client, ConfigError> {
    create_https_client_builder(config, role, token)?.build().map_err(ConfigError::from_tls)
}

/// Returns the builder of [`build_https_client`], for further options.
pub fn create_https_client_builder(
    config: &ClusterConfig,
    role: ServerRole,
    token: Option<&Token>,
) -> Result<reqwest::ClientBuilder, ConfigError> {
    let mut headers = HeaderMap::new();
    headers.insert(PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION.into());
    if let Some(token) = token {
        let mut value = HeaderValue::try_from(format!("Bearer {}", token.as_str())).map_err(|_| InvalidSetting {
            key: "token".to_owned(),
            actual: "text with control characters".to_owned(),
            expected: "one token on one line".to_owned(),
        })?;
        value.set_sensitive(true);
        headers.insert(header::AUTHORIZATION, value);
    }
    Ok(reqwest::Client::builder()
        .tls_backend_preconfigured(build_client_tls(&config.trust, role, None)?)
        .https_only(true)
        .dns_resolver(crate::resolver::HttpResolver)
        .no_proxy()
        .connect_timeout(HANDSHAKE_TIMEOUT)
        .pool_idle_timeout(crate::HTTP_HEADER_TIMEOUT / 2)
        .default_headers(headers))
}

/// Returns a client for hosts outside the cluster, with the system's authorities and proxy.
pub fn build_public_client() -> reqwest::Result<reqwest::Client> {
    install_default_provider();
    let builder = reqwest::Client::builder().user_agent(concat!("xorcast/", env!("CARGO_PKG_VERSION")));
    // `Referer` would disclose a presigned URL to the target of a redirect.
    builder.referer(false).connect_timeout(HANDSHAKE_TIMEOUT).read_timeout(crate::HTTP_BODY_TIMEOUT).build()
}

/// Returns a plain HTTP client, for a phone's loopback gateway.
pub fn build_loopback_client() -> reqwest::Client {
    install_default_provider();
    reqwest::Client::builder().tls_certs_only([]).no_proxy().build().expect("the options are constant and valid")
}
