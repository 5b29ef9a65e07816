//! The messages that follow the TLS handshake, in one round trip.
//!
//! | Sender | Preamble, which no version may change | Then, unless the server's preamble is a rejection |
//! | --- | --- | --- |
//! | client | its highest version, and a zero byte | [`Hello`] |
//! | server | a zero byte; or 1, 0 and the two versions that do not match | a [`PeerProtocol`] or a [`Rejection`] |

use std::io;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use xorcast_proto::cbor::{Named, decode_cbor, encode_cbor};
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{Capabilities, PROTOCOL_VERSION, PeerProtocol, ReleaseVersion, SUPPORTED_VERSIONS, select_version};

use crate::framing::{read_frame, write_frames};
use crate::{ReceiveError, Token, TokenError, read_message};

/// Both ends abandon a connection whose handshake takes longer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Receive(#[from] ReceiveError),
    #[error("the handshake took longer than {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    /// A retry with the same configuration, token and program version fails again.
    #[error("the handshake was refused: {0}")]
    Rejected(Rejection),
    /// Unlike `Rejected`, it may be temporary.
    #[error("the handshake was refused for a reason that this release does not know")]
    UnknownRejection,
}

const MAX_HANDSHAKE_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct ClientPreamble {
    max_version: u16,
    /// `None`. Versions before 5 have their token here.
    token: Option<Token>,
}

#[derive(Serialize, Deserialize)]
enum PreambleError {
    ProtocolVersion { client_version: u16, server_version: u16 },
}

#[derive(Encode, Decode)]
struct Hello {
    #[n(0)]
    min_version: u16,
    #[n(1)]
    capabilities: Capabilities,
    #[n(2)]
    token: Option<Named<Token>>,
    #[n(3)]
    #[cbor(default)]
    release: ReleaseVersion,
    /// See [`crate::Connector::with_grace`].
    #[n(4)]
    #[cbor(default)]
    needs_grace: bool,
}

/// Why a handshake cannot succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
pub enum Rejection {
    /// The two sides' ranges do not overlap. These are the ends that are nearest to each other.
    #[error("the client has protocol version {client_version} and the server has {server_version}")]
    #[n(0)]
    ProtocolVersion {
        #[n(0)]
        client_version: u16,
        #[n(1)]
        server_version: u16,
    },
    #[error(transparent)]
    #[n(1)]
    Token(
        #[from]
        #[n(0)]
        TokenError,
    ),
    /// The client finds this itself, so no server sends it.
    #[error(
        "the configuration is outdated or of another cluster, and does not trust the server's certificate; \
         get the current cluster.toml and a new token"
    )]
    #[n(2)]
    OutdatedConfig,
    #[error("the library has version {version}, and the venue requires {min_version}")]
    #[n(3)]
    OutdatedRelease {
        #[n(0)]
        version: ReleaseVersion,
        #[n(1)]
        min_version: ReleaseVersion,
    },
}

impl Rejection {
    /// Returns whether only a later release of the client can connect.
    pub fn requires_upgrade(self) -> bool {
        match self {
            Self::ProtocolVersion { client_version, server_version } => client_version < server_version,
            rejection => matches!(rejection, Self::OutdatedRelease { .. }),
        }
    }
}

/// Runs the client's side, and returns the server's protocol.
pub async fn send_hello(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    token: Option<Token>,
    needs_grace: bool,
) -> Result<PeerProtocol, ConnectError> {
    let preamble = ClientPreamble { max_version: PROTOCOL_VERSION, token: None };
    let (min_version, capabilities) = (*SUPPORTED_VERSIONS.start(), Capabilities::list_own());
    let hello =
        Hello { min_version, capabilities, token: token.map(Named), release: ReleaseVersion::get_own(), needs_grace };
    write_frames(stream, &[encode_message(&preamble), encode_cbor(&hello)]).await?;
    let preamble: Result<(), PreambleError> = read_preamble(stream).await?;
    if let Err(PreambleError::ProtocolVersion { client_version, server_version }) = preamble {
        return Err(ConnectError::Rejected(Rejection::ProtocolVersion { client_version, server_version }));
    }
    let answer = decode_cbor::<Result<_, _>>(&read_frame(stream, MAX_HANDSHAKE_BYTES).await?);
    answer.map_err(ReceiveError::from)?.ok_or(ConnectError::UnknownRejection)?.map_err(ConnectError::Rejected)
}

/// Runs the server's side, and returns the result of `check_token` and the client's protocol.
/// `check_token` also gets the client's `needs_grace`.
pub async fn answer_hello<T>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    min_release: ReleaseVersion,
    check_token: impl FnOnce(Option<Token>, bool) -> Result<T, TokenError>,
) -> Result<(T, PeerProtocol), ConnectError> {
    let ClientPreamble { max_version, .. } = read_preamble(stream).await?;
    if max_version < *SUPPORTED_VERSIONS.start() {
        return Err(reject_version(stream, max_version, *SUPPORTED_VERSIONS.start()).await);
    }
    let Hello { min_version, capabilities, token, release, needs_grace } =
        read_message(stream, MAX_HANDSHAKE_BYTES).await?;
    let Some(version) = select_version(&(min_version..=max_version)) else {
        return Err(reject_version(stream, min_version, PROTOCOL_VERSION).await);
    };
    let verdict = match release < min_release {
        true => Err(Rejection::OutdatedRelease { version: release, min_version: min_release }),
        false => check_token(token.map(|Named(token)| token), needs_grace).map_err(Rejection::Token),
    };
    let answer = verdict.as_ref().map(|_| PeerProtocol::describe_own(version));
    write_frames(stream, &[encode_message(&Ok::<(), PreambleError>(())), encode_cbor(&answer)]).await?;
    Ok((verdict.map_err(ConnectError::Rejected)?, PeerProtocol { version, capabilities, release }))
}

async fn read_preamble<T: serde::de::DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<T, ReceiveError> {
    Ok(decode_message(&read_frame(stream, MAX_HANDSHAKE_BYTES).await?)?)
}

async fn reject_version(
    stream: &mut (impl AsyncWrite + Unpin),
    client_version: u16,
    server_version: u16,
) -> ConnectError {
    let preamble = Err::<(), _>(PreambleError::ProtocolVersion { client_version, server_version });
    match write_frames(stream, &[encode_message(&preamble)]).await {
        Ok(()) => ConnectError::Rejected(Rejection::ProtocolVersion { client_version, server_version }),
        Err(error) => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frozen_messages_decode() {
        crate::frozen_messages::assert_decodable::<Hello>("Hello");
        crate::frozen_messages::assert_decodable::<Result<PeerProtocol, Rejection>>("PeerProtocol");
        crate::frozen_messages::assert_variants_decodable::<Rejection>("Rejection");
    }
}
