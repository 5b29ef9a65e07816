//! Classifies the failures of a connection attempt.

use std::io;

use crate::{ConnectError, ResolveError};

/// Why a client does not reach a server, in terms that an app can show or act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectionFault {
    #[error("the server's name does not resolve")]
    NameNotResolved,
    #[error("the device has no route to the server")]
    NoRoute,
    #[error("the server's host refuses the connection")]
    Refused,
    #[error("the server or the name server does not answer")]
    Timeout,
    /// A captive portal causes this, as does a server that closes the connection.
    #[error("the handshake has failed")]
    Handshake,
}

impl ConnectError {
    pub fn get_fault(&self) -> ConnectionFault {
        use io::ErrorKind::*;
        match self {
            Self::Io(error) if error.get_ref().is_some_and(|cause| cause.is::<ResolveError>()) => {
                ConnectionFault::NameNotResolved
            }
            Self::Io(error) => match error.kind() {
                NetworkDown | NetworkUnreachable | HostUnreachable | AddrNotAvailable | PermissionDenied => {
                    ConnectionFault::NoRoute
                }
                ConnectionRefused => ConnectionFault::Refused,
                TimedOut => ConnectionFault::Timeout,
                _ => ConnectionFault::Handshake,
            },
            Self::Timeout => ConnectionFault::Timeout,
            _ => ConnectionFault::Handshake,
        }
    }
}
