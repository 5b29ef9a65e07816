//! Bearer tokens: signed, scoped and expiring.
//!
//! [`Token::verify`] checks the signature and the expiry. The caller checks the scope, and the ID against the
//! revocation list in the replicated state.

use std::path::Path;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xorcast_coding::{Signable, SigningKey, VerifyingKey};
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{PhoneId, Signed, Timestamp, VenueParameters};

use crate::{ConfigError, get_timestamp};

/// Identifies the token format.
const TOKEN_PREFIX: &str = "xc1.";

/// The lifetime of every token with [`Scope::Recovery`], from which its time of issue follows.
pub const RECOVERY_TOKEN_LIFETIME: Duration = Duration::from_hours(1);

/// Covers the detection of a silent origin, and requests that finish after their deadline.
const LATE_REQUEST_MARGIN: Duration = Duration::from_secs(30);

/// What a token's holder may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Operates the cluster, and may do all that an editor may.
    Operator,
    /// Changes the catalog.
    Editor,
    /// An origin that reads the coordinator's state.
    Origin,
    /// Acts as this phone only.
    Phone(PhoneId),
    /// Reads the status, the metrics and the dashboard, as operators and editors also may.
    Viewer,
    /// Issues phone tokens, and nothing else.
    PhoneIssuer,
    /// An operator who holds the coordinators' key. The API does not issue it.
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Names the token for revocation. Random, and below 2^53 so that every JSON reader keeps it exact.
    pub id: u64,
    pub scope: Scope,
    pub expires_at: Timestamp,
}

impl Signable for Claims {
    const DOMAIN: &'static str = "xorcast token v1";
}

impl Claims {
    /// Returns claims with a new ID that expire `lifetime` from now.
    pub fn new(scope: Scope, lifetime: Duration) -> Self {
        let id = u64::from_le_bytes(generate_random_bytes()) >> 11;
        Self { id, scope, expires_at: get_timestamp() + lifetime }
    }

    /// Checks that the scope includes `required`.
    pub fn require_scope(&self, required: Scope) -> Result<(), TokenError> {
        let is_included = match (self.scope, required) {
            (Scope::Operator | Scope::Recovery, Scope::Operator | Scope::PhoneIssuer) => true,
            (Scope::Operator | Scope::Recovery | Scope::Editor, Scope::Editor | Scope::Viewer) => true,
            (scope, _) => scope == required,
        };
        if is_included { Ok(()) } else { Err(TokenError::WrongScope) }
    }

    /// Returns whether the token stays valid until a request that is accepted now has been served.
    pub fn outlasts_requests(&self, venue: &VenueParameters) -> bool {
        self.expires_at > get_timestamp() + venue.get_deadline() + LATE_REQUEST_MARGIN
    }

    pub fn is_recovery_since(&self, time: Timestamp) -> bool {
        self.scope == Scope::Recovery && self.expires_at >= time + RECOVERY_TOKEN_LIFETIME
    }

    pub fn require_phone(&self) -> Result<PhoneId, TokenError> {
        match self.scope {
            Scope::Phone(phone) => Ok(phone),
            _ => Err(TokenError::WrongScope),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TokenError {
    #[error("the request has no bearer token")]
    Missing,
    #[error("the token is malformed")]
    Malformed,
    #[error("the token was not issued by this cluster, or its key has been retired")]
    InvalidSignature,
    #[error("the token has expired")]
    Expired,
    #[error("the token has been revoked")]
    Revoked,
    #[error("the token's scope does not permit this operation")]
    WrongScope,
}

/// The text of a token. `Debug` hides it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(String);

impl Token {
    pub fn issue(claims: Claims, token_key: &SigningKey) -> Self {
        Self(format!("{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(encode_message(&token_key.sign(claims)))))
    }

    /// Reads a file that holds one token.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Ok(std::fs::read_to_string(path).map_err(ConfigError::from_io(path))?.as_str().into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn verify(&self, token_key: &VerifyingKey, now: Timestamp) -> Result<Claims, TokenError> {
        let signed = self.decode()?;
        token_key.verify(&signed).map_err(|_| TokenError::InvalidSignature)?;
        if now < signed.payload.expires_at { Ok(signed.payload) } else { Err(TokenError::Expired) }
    }

    /// Returns the claims without checking them. A phone reads its own ID this way.
    pub fn read_unverified_claims(&self) -> Result<Claims, TokenError> {
        Ok(self.decode()?.payload)
    }

    fn decode(&self) -> Result<Signed<Claims>, TokenError> {
        let text = self.0.strip_prefix(TOKEN_PREFIX).ok_or(TokenError::Malformed)?;
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| TokenError::Malformed)?;
        decode_message(&bytes).map_err(|_| TokenError::Malformed)
    }
}

/// Removes surrounding white space.
impl From<&str> for Token {
    fn from(text: &str) -> Self {
        Self(text.trim().to_owned())
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Token(..)")
    }
}

/// Returns bytes from the operating system's cryptographic random generator.
pub fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a random generator");
    bytes
}
