//! The one error type of the bindings.

use std::io;
use std::time::Duration;

use xorcast_phone::{DownloadError, OfflineRefusal, PosterError, RefusalReason, RequestError, StartError};

#[derive(Clone, Debug, thiserror::Error, uniffi::Error)]
pub enum PhoneError {
    /// The cluster configuration, the token or another option is invalid.
    #[error("{detail}")]
    InvalidOptions { detail: String },
    /// The data directory is full, in use or inaccessible.
    #[error("{detail}")]
    Storage { detail: String },
    /// The gateway or the radio cannot open its socket, a poster cannot be fetched, or no origin has the accepted version.
    #[error("{detail}")]
    Network { detail: String },
    /// The request was never accepted. Without `retry_after`, a retry is useless.
    #[error("the request was refused: {reason}")]
    Refused { reason: RefusalReason, retry_after: Option<Duration> },
    #[error("the request was cancelled")]
    Cancelled,
    /// The clip or its manifest cannot be verified.
    #[error("{detail}")]
    Verification { detail: String },
    /// No replica accepts the phone. An accepted request ends this way only if its token is revoked.
    #[error("{detail}")]
    Unauthorized { detail: String },
    #[error("the phone has stopped")]
    Stopped,
    /// No replica accepts this version of the library. Ask the fan to update the app.
    #[error("{detail}")]
    UpgradeRequired { detail: String },
    /// Only an offline play ends this way.
    #[error("{detail}")]
    NotPlayableOffline { reason: OfflineReason, detail: String },
}

#[derive(Clone, Copy, Debug, uniffi::Enum)]
pub enum OfflineReason {
    /// The venue's `max_offline_age_s` is 0.
    Disabled,
    /// No coordinator has confirmed the catalog since the device's boot.
    AgeUnknown,
    /// The last confirmation is older than `max_offline_age_s`.
    TooOld,
    /// The phone lacks a part of the clip, and no origin sends it.
    Incomplete,
}

impl From<OfflineRefusal> for PhoneError {
    fn from(refusal: OfflineRefusal) -> Self {
        let reason = match refusal {
            OfflineRefusal::Disabled => OfflineReason::Disabled,
            OfflineRefusal::AgeUnknown => OfflineReason::AgeUnknown,
            OfflineRefusal::TooOld { .. } => OfflineReason::TooOld,
            OfflineRefusal::Incomplete { .. } => OfflineReason::Incomplete,
        };
        Self::NotPlayableOffline { reason, detail: refusal.to_string() }
    }
}

impl From<io::Error> for PhoneError {
    fn from(error: io::Error) -> Self {
        Self::Storage { detail: error.to_string() }
    }
}

impl From<PosterError> for PhoneError {
    fn from(error: PosterError) -> Self {
        Self::Network { detail: error.to_string() }
    }
}

impl From<StartError> for PhoneError {
    fn from(error: StartError) -> Self {
        let detail = error.to_string();
        match error {
            StartError::DataDirectory { .. } => Self::Storage { detail },
            StartError::Gateway(_) | StartError::Radio(_) => Self::Network { detail },
            _ => Self::InvalidOptions { detail },
        }
    }
}

impl From<RequestError> for PhoneError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused { reason, .. } => Self::Refused { reason, retry_after: error.get_retry_delay() },
            RequestError::Cancelled => Self::Cancelled,
            RequestError::Failed(DownloadError::Storage(_)) => Self::Storage { detail: error.to_string() },
            RequestError::Failed(DownloadError::ClipLost | DownloadError::AcceptanceLost) => {
                Self::Network { detail: error.to_string() }
            }
            RequestError::Unauthorized(_) => Self::Unauthorized { detail: error.to_string() },
            RequestError::UpgradeRequired(_) => Self::UpgradeRequired { detail: error.to_string() },
            RequestError::Failed(_) => Self::Verification { detail: error.to_string() },
            RequestError::Stopped => Self::Stopped,
            RequestError::Offline(refusal) => refusal.into(),
        }
    }
}
