//! HTTPS servers and clients.

use std::io;
use std::net::SocketAddr;

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::{
    Claims, ClusterConfig, ConfigError, HANDSHAKE_TIMEOUT, InvalidSetting, ServerRole, TlsIdentity, Token, TokenError,
    accept_connection, build_client_tls, build_server_tls, get_timestamp, install_default_provider,
};

/// At this many TLS handshakes in progress, further connections wait in the listen backlog.
const MAX_PENDING_HANDSHAKES: usize = 4096;

/// A listener for `axum::serve` that runs TLS handshakes concurrently.
pub struct HttpsListener {
    listener: TcpListener,
    tls: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl HttpsListener {
    pub fn new(listener: TcpListener, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        Ok(Self { listener, tls: build_server_tls(identity, None)?.into(), handshakes: JoinSet::new() })
    }
}

impl axum::serve::Listener for HttpsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, peer) = accept_connection(&self.listener), if self.handshakes.len() < MAX_PENDING_HANDSHAKES => {
                    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.tls.accept(stream));
                    self.handshakes.spawn(async move { Ok((handshake.await??, peer)) });
                }
                Some(result) = self.handshakes.join_next() => match result.map_err(io::Error::from).flatten() {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

/// Verifies the bearer token in `headers`. The caller checks its scope and revocation.
pub fn authenticate_request(headers: &HeaderMap, config: &ClusterConfig) -> Result<Claims, TokenError> {
    let value = headers.get(header::AUTHORIZATION).ok_or(TokenError::Missing)?;
    match value.to_str().ok().and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
            Token::from(token).verify(&config.trust.token_key, get_timestamp())
        }
        _ => Err(TokenError::Malformed),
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
        .no_proxy()
        .connect_timeout(HANDSHAKE_TIMEOUT)
        .default_headers(headers))
}

/// Returns a plain HTTP client, for a phone's loopback gateway.
pub fn build_loopback_client() -> reqwest::Client {
    install_default_provider();
    reqwest::Client::builder().tls_certs_only([]).no_proxy().build().expect("the options are constant and valid")
}
