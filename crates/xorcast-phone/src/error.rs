//! The errors of the app API.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use xorcast_config::ConfigError;
use xorcast_net::{Rejection, TokenError};
use xorcast_phone_core::{DownloadError, is_out_of_space};
use xorcast_proto::{CellId, PhoneId, RefusalReason};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("invalid phone token: {0}")]
    Token(TokenError),
    #[error("ticket_cell is {ticket_cell}; expected a number below the venue's cell_count of {cell_count}")]
    InvalidTicketCell { ticket_cell: CellId, cell_count: u32 },
    #[error("fill_origin is {index}; expected a number below the origin count of {origin_count}")]
    InvalidFillOrigin { index: usize, origin_count: usize },
    #[error("fill_fraction is {0}; expected a number from 0 to 1")]
    InvalidFillFraction(f64),
    #[error("cannot open the data directory {}: {cause}", path.display())]
    DataDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot start the gateway: {0}")]
    Gateway(io::Error),
    #[error("cannot start the radio: {0}")]
    Radio(io::Error),
}

/// The phone keeps its previous configuration and token.
#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("invalid phone token: {0}")]
    Token(#[from] TokenError),
    #[error("the token is for phone {actual}; expected one for phone {expected}")]
    OtherPhone { expected: PhoneId, actual: PhoneId },
    #[error("the configuration belongs to another cluster; restart the phone to change the cluster")]
    OtherCluster,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    /// The request was never accepted, or a play was not admitted again after a long pause or a jump.
    #[error("the request was refused: {reason}")]
    Refused { reason: RefusalReason, retry_after: Duration },
    #[error("the request was cancelled")]
    Cancelled,
    #[error(transparent)]
    Failed(#[from] DownloadError),
    /// No replica accepts the phone. An accepted request ends this way only if its token is revoked.
    #[error("the coordinators refuse this phone: {0}")]
    Unauthorized(Rejection),
    /// No replica accepts this version of the library. An accepted request never ends this way.
    #[error("the app needs an upgrade: {0}")]
    UpgradeRequired(Rejection),
    #[error("the phone has stopped")]
    Stopped,
    /// Only [`crate::Phone::play_offline_clip`] ends this way.
    #[error(transparent)]
    Offline(#[from] OfflineRefusal),
}

/// Why a clip cannot be played without an admission.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfflineRefusal {
    #[error("the venue permits no offline play: its `max_offline_age_s` is 0")]
    Disabled,
    #[error("the age of the phone's catalog is unknown: no coordinator has confirmed it since the device's boot")]
    AgeUnknown,
    #[error("the phone's catalog was last confirmed {age_s} s ago; the venue's `max_offline_age_s` is {max_age_s}")]
    TooOld { age_s: u64, max_age_s: u64 },
    /// It can also end an accepted play.
    #[error("the phone lacks a part of the clip, and cannot download it: {cause}")]
    Incomplete { cause: String },
}

impl OfflineRefusal {
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Disabled => "offline_disabled",
            Self::AgeUnknown => "age_unknown",
            Self::TooOld { .. } => "too_old",
            Self::Incomplete { .. } => "incomplete",
        }
    }
}

impl From<Rejection> for RequestError {
    fn from(rejection: Rejection) -> Self {
        if rejection.requires_upgrade() { Self::UpgradeRequired(rejection) } else { Self::Unauthorized(rejection) }
    }
}

impl RequestError {
    /// Returns the time after which the same request can succeed, or `None` if a retry is useless.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        use RefusalReason::{Overloaded, RateLimited, TooManyRequests, Unavailable};
        match *self {
            Self::Refused { reason: Overloaded | RateLimited | TooManyRequests | Unavailable, retry_after } => {
                Some(retry_after)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("origin is {0:?}; expected SCHEME://HOST or SCHEME://HOST:PORT")]
pub struct InvalidOrigin(pub String);

/// Why a fill is not progressing. The phone keeps what it has stored, and retries with backoff.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FillError {
    #[error("the disk is full: {0}")]
    DiskFull(String),
    #[error("cannot write the cache: {0}")]
    Storage(String),
    #[error("cannot download pieces: {0}")]
    Origin(String),
}

impl From<io::Error> for FillError {
    fn from(error: io::Error) -> Self {
        match is_out_of_space(&error) {
            true => Self::DiskFull(error.to_string()),
            false => Self::Storage(error.to_string()),
        }
    }
}
