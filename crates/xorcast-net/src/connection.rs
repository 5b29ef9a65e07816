//! Authenticated message connections: TCP, TLS, then a handshake with the protocol versions, the capabilities and a token.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client, server};
use tokio_util::io::InspectReader;
use xorcast_coding::VerifyingKey;
use xorcast_config::{Address, ClusterConfig, ConfigError, PhoneListener, ServerRole};
use xorcast_proto::{PeerProtocol, ReleaseVersion};

use crate::delay::delay_stream;
use crate::handshake::{answer_hello, send_hello};
use crate::listener_check::require_listener;
use crate::{
    AcceptedStream, Claims, ConnectError, ConnectionClass, ConnectionPath, Dialer, HANDSHAKE_TIMEOUT, MessageReader,
    MessageWriter, Rejection, ServerTls, TlsIdentity, Token, TokenError, build_client_tls, build_server_tls,
    get_timestamp, is_other_authority, split_stream,
};

/// Opens connections to servers of one role. Cheap to clone.
#[derive(Clone)]
pub struct Connector {
    tls: TlsConnector,
    role: ServerRole,
    token: Option<Token>,
    needs_grace: bool,
    emulated_rtt: Duration,
    dialer: Dialer,
}

impl Connector {
    /// Returns a phone's connector. It adds the configuration's emulated round trip time.
    pub fn for_phone(config: &ClusterConfig, role: ServerRole, token: Token) -> Result<Self, ConfigError> {
        let tls = Arc::new(build_client_tls(&config.trust, role, None)?).into();
        Ok(Self {
            tls,
            role,
            token: Some(token),
            needs_grace: false,
            emulated_rtt: config.get_emulated_rtt(),
            dialer: Dialer::new(config),
        })
    }

    /// Returns a phone's or an operator's connector to bus servers.
    pub fn for_radio(config: &ClusterConfig, token: Token) -> Result<Self, ConfigError> {
        Ok(Self { emulated_rtt: Duration::ZERO, ..Self::for_phone(config, ServerRole::Radio, token)? })
    }

    /// Returns a replica's connector to other replicas, which authenticates with `identity`.
    pub fn for_replica(config: &ClusterConfig, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        let role = ServerRole::Coordinator;
        let tls = Arc::new(build_client_tls(&config.trust, role, Some(identity))?).into();
        Ok(Self { tls, role, token: None, needs_grace: false, emulated_rtt: Duration::ZERO, dialer: Dialer::default() })
    }

    /// Shares `dialer` with the phone's other clients.
    pub fn with_dialer(self, dialer: Dialer) -> Self {
        Self { dialer, ..self }
    }

    /// With `needs_grace`, a replica accepts a phone's token for [`xorcast_proto::timing::TOKEN_GRACE_PERIOD`] after its
    /// expiry, for what the phone has begun before.
    pub fn with_grace(self, needs_grace: bool) -> Self {
        Self { needs_grace, ..self }
    }

    /// Connects to the server that listens on `address`. The reader refuses messages above `max_message_bytes`.
    pub async fn connect(
        &self,
        address: &Address,
        max_message_bytes: usize,
    ) -> Result<(MessageReader, MessageWriter), ConnectError> {
        self.connect_with_observer(address, max_message_bytes, |_| {}).await
    }

    /// Like [`Self::connect`], and passes the bytes of each read below TLS to `observe_bytes`.
    pub async fn connect_with_observer(
        &self,
        address: &Address,
        max_message_bytes: usize,
        observe_bytes: impl FnMut(&[u8]) + Clone + Send + Sync + Unpin + 'static,
    ) -> Result<(MessageReader, MessageWriter), ConnectError> {
        run_handshake(async {
            let (connection, path) = if self.emulated_rtt.is_zero() {
                let wrap_stream = |stream| std::future::ready(InspectReader::new(stream, observe_bytes.clone()));
                let (stream, path) = self.greet_server(address, wrap_stream).await?;
                (split_connection(stream, max_message_bytes), path)
            } else {
                let wrap_stream = |stream| async {
                    // The TCP handshake takes one round trip.
                    tokio::time::sleep(self.emulated_rtt).await;
                    InspectReader::new(delay_stream(stream, self.emulated_rtt / 2), observe_bytes.clone())
                };
                let (stream, path) = self.greet_server(address, wrap_stream).await?;
                (split_connection(stream, max_message_bytes), path)
            };
            let (mut reader, writer) = connection;
            reader.path = Some(Box::new(path));
            Ok((reader, writer))
        })
        .await
    }

    /// Like [`Self::connect`], but returns the TLS stream and adds no emulated round trip time.
    pub async fn connect_stream(&self, address: &Address) -> Result<client::TlsStream<TcpStream>, ConnectError> {
        let ((stream, _), _) = run_handshake(self.greet_server(address, std::future::ready)).await?;
        Ok(stream)
    }

    async fn greet_server<S, F>(
        &self,
        address: &Address,
        wrap_stream: impl Fn(TcpStream) -> F,
    ) -> Result<((client::TlsStream<S>, PeerProtocol), ConnectionPath), ConnectError>
    where
        S: AsyncRead + AsyncWrite + Unpin,
        F: Future<Output = S>,
    {
        let wrap_stream = &wrap_stream;
        let run_tls_handshake = |stream: TcpStream, server_name: Option<_>| async move {
            if self.role == ServerRole::Coordinator && self.token.is_some() {
                socket2::SockRef::from(&stream).set_tcp_keepalive(&crate::address::PHONE_KEEPALIVE)?;
            }
            let server_name = server_name.unwrap_or_else(|| self.role.get_server_name());
            self.tls.connect(server_name, wrap_stream(stream).await).await
        };
        let (mut stream, path) = self.dialer.connect(address, run_tls_handshake).await.map_err(|error| {
            if is_other_authority(&error) { ConnectError::Rejected(Rejection::OutdatedConfig) } else { error.into() }
        })?;
        let protocol = send_hello(&mut stream, self.token.clone(), self.needs_grace).await?;
        Ok(((stream, protocol), path))
    }
}

/// Accepts connections of clients that present a token. Cheap to clone.
#[derive(Clone)]
pub struct Acceptor {
    tls: ServerTls,
    token_key: Arc<VerifyingKey>,
    clock_lead: Duration,
    min_release: ReleaseVersion,
}

impl Acceptor {
    pub fn new(config: &ClusterConfig, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        Ok(Self {
            tls: ServerTls::new(build_server_tls(identity, None)?),
            token_key: Arc::new(config.trust.token_key),
            clock_lead: Duration::ZERO,
            min_release: ReleaseVersion::default(),
        })
    }

    /// Like [`Self::new`], but fails the TLS handshake of a client that has dialed another listener than `listener`.
    pub fn for_listener(
        config: &ClusterConfig,
        identity: &TlsIdentity,
        listener: PhoneListener,
    ) -> Result<Self, ConfigError> {
        let tls = ServerTls::new(require_listener(build_server_tls(identity, None)?, listener));
        Ok(Self { tls, ..Self::new(config, identity)? })
    }

    /// Rejects the clients of an earlier release than `min_release`.
    pub fn with_min_release(self, min_release: ReleaseVersion) -> Self {
        Self { min_release, ..self }
    }

    /// Checks expiries by a clock that is `clock_lead` behind this process's.
    pub fn with_clock_lead(self, clock_lead: Duration) -> Self {
        Self { clock_lead, ..self }
    }

    /// Runs the server's side of the handshake. `authorize` gets the claims of an authentic, unexpired token;
    /// it checks their scope and revocation. An accepted connection is [`ConnectionClass::Active`].
    pub async fn accept<T>(
        &self,
        stream: impl Into<AcceptedStream>,
        max_message_bytes: usize,
        authorize: impl FnOnce(Claims) -> Result<T, TokenError>,
    ) -> Result<(T, MessageReader, MessageWriter), ConnectError> {
        self.accept_with_grace(stream, max_message_bytes, |claims, _| authorize(claims)).await
    }

    /// Like [`Self::accept`], and also passes the client's value of [`Connector::with_grace`] to `authorize`.
    pub async fn accept_with_grace<T>(
        &self,
        stream: impl Into<AcceptedStream>,
        max_message_bytes: usize,
        authorize: impl FnOnce(Claims, bool) -> Result<T, TokenError>,
    ) -> Result<(T, MessageReader, MessageWriter), ConnectError> {
        let (identity, stream) = self.authenticate_client(stream.into(), authorize).await?;
        let (reader, writer) = split_connection(stream, max_message_bytes);
        Ok((identity, reader, writer))
    }

    /// Like [`Self::accept`], but returns the TLS stream.
    pub async fn accept_stream<T>(
        &self,
        stream: impl Into<AcceptedStream>,
        authorize: impl FnOnce(Claims) -> Result<T, TokenError>,
    ) -> Result<(T, server::TlsStream<AcceptedStream>), ConnectError> {
        let (identity, (stream, _)) = self.authenticate_client(stream.into(), |claims, _| authorize(claims)).await?;
        Ok((identity, stream))
    }

    async fn authenticate_client<T>(
        &self,
        stream: AcceptedStream,
        authorize: impl FnOnce(Claims, bool) -> Result<T, TokenError>,
    ) -> Result<(T, (server::TlsStream<AcceptedStream>, PeerProtocol)), ConnectError> {
        let check_token = |token: Option<Token>, needs_grace| {
            let claims =
                token.ok_or(TokenError::Missing)?.verify(&self.token_key, get_timestamp() - self.clock_lead)?;
            authorize(claims, needs_grace)
        };
        run_handshake(accept_client(&self.tls, stream, self.min_release, check_token)).await
    }
}

/// Accepts connections of other replicas, over mutual TLS. Cheap to clone.
#[derive(Clone)]
pub struct ReplicaAcceptor(ServerTls);

impl ReplicaAcceptor {
    pub fn new(config: &ClusterConfig, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        Ok(Self(ServerTls::new(build_server_tls(identity, Some(&config.trust))?)))
    }

    pub async fn accept(
        &self,
        stream: impl Into<AcceptedStream>,
        max_message_bytes: usize,
    ) -> Result<(MessageReader, MessageWriter), ConnectError> {
        let ((), stream) =
            run_handshake(accept_client(&self.0, stream.into(), Default::default(), |_, _| Ok(()))).await?;
        Ok(split_connection(stream, max_message_bytes))
    }
}

/// Applies the timeout. The future is boxed, so that its several kilobytes are freed when the handshake ends.
fn run_handshake<T>(
    handshake: impl Future<Output = Result<T, ConnectError>>,
) -> impl Future<Output = Result<T, ConnectError>> {
    Box::pin(async { tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| ConnectError::Timeout)? })
}

async fn accept_client<T>(
    tls: &ServerTls,
    stream: AcceptedStream,
    min_release: ReleaseVersion,
    check_token: impl FnOnce(Option<Token>, bool) -> Result<T, TokenError>,
) -> Result<(T, (server::TlsStream<AcceptedStream>, PeerProtocol)), ConnectError> {
    let connection = stream.get_connection();
    let mut stream = tls.accept_tls(stream).await?;
    let admit_client =
        |token, needs_grace| check_token(token, needs_grace).inspect(|_| connection.set_class(ConnectionClass::Active));
    let (identity, protocol) = answer_hello(&mut stream, min_release, admit_client).await?;
    Ok((identity, (stream, protocol)))
}

fn split_connection<S>(
    (stream, protocol): (S, PeerProtocol),
    max_message_bytes: usize,
) -> (MessageReader, MessageWriter)
where
    S: AsyncRead + AsyncWrite + Send + Sync + 'static,
{
    let (mut reader, writer) = split_stream(stream, max_message_bytes);
    reader.peer_protocol = protocol;
    (reader, writer)
}
