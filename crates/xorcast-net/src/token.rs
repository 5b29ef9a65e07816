//! Bearer tokens: signed, scoped and expiring.
//!
//! [`Token::verify`] checks the signature and the expiry. The caller checks the scope, and the ID against the
//! revocation list in the replicated state.

use std::path::Path;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_coding::{Signable, SigningKey, VerifyingKey};
use xorcast_config::ConfigError;
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{PhoneId, Signed, Timestamp, VenueParameters};

use crate::get_timestamp;

/// Identifies the token format.
const TOKEN_PREFIX: &str = "xc1.";
/// Identifies the format of a token with a group.
const GROUP_TOKEN_PREFIX: &str = "xc2.";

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
    /// Reads the origins' log archives, and nothing else. The API does not issue it.
    Archive,
    /// Downloads a backup, and nothing else.
    Backup,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Names the token for revocation. Random, and below 2^53 so that every JSON reader keeps it exact.
    pub id: u64,
    pub scope: Scope,
    pub expires_at: Timestamp,
    /// Revoking this ID revokes the token too. The phone tokens of one issuer share it. [`GroupClaims`] encodes it.
    #[serde(skip)]
    pub group_id: Option<u64>,
}

/// The payload of a token with a group. Any other token has the format of earlier releases.
#[derive(Serialize, Deserialize)]
struct GroupClaims(Claims, u64);

impl Signable for GroupClaims {
    const DOMAIN: &'static str = "xorcast token v2";

    fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
        encode_message(&signed.payload)
    }
}

impl Signable for Claims {
    const DOMAIN: &'static str = "xorcast token v1";

    fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
        encode_message(&signed.payload)
    }
}

impl Claims {
    /// Returns claims with a new ID that expire `lifetime` from now.
    pub fn new(scope: Scope, lifetime: Duration) -> Self {
        let id = u64::from_le_bytes(generate_random_bytes()) >> 11;
        Self { id, scope, expires_at: get_timestamp() + lifetime, group_id: None }
    }

    pub fn is_revoked(&self, is_revoked_id: impl Fn(&u64) -> bool) -> bool {
        is_revoked_id(&self.id) || self.group_id.as_ref().is_some_and(is_revoked_id)
    }

    /// Checks that the scope includes `required`.
    pub fn require_scope(&self, required: Scope) -> Result<(), ScopeError> {
        let is_included = match (self.scope, required) {
            (Scope::Operator | Scope::Recovery, Scope::Operator | Scope::PhoneIssuer | Scope::Backup) => true,
            (Scope::Operator | Scope::Recovery | Scope::Editor, Scope::Editor | Scope::Viewer) => true,
            (scope, _) => scope == required,
        };
        if is_included { Ok(()) } else { Err(ScopeError { required }) }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
pub enum TokenError {
    #[error("the request has no bearer token")]
    #[n(0)]
    Missing,
    #[error("the token is malformed")]
    #[n(1)]
    Malformed,
    #[error("the token was not issued by this cluster, or its key has been retired")]
    #[n(2)]
    InvalidSignature,
    #[error("the token has expired")]
    #[n(3)]
    Expired,
    #[error("the token has been revoked")]
    #[n(4)]
    Revoked,
    #[error("the token's scope does not permit this operation")]
    #[n(5)]
    WrongScope,
}

/// A [`TokenError::WrongScope`] that names the scopes which would be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}; expected {}", TokenError::WrongScope, self.describe_accepted_tokens())]
pub struct ScopeError {
    required: Scope,
}

impl ScopeError {
    fn describe_accepted_tokens(&self) -> &'static str {
        match self.required {
            Scope::Operator => "an operator token",
            Scope::Editor => "an editor or operator token",
            Scope::Viewer => "a viewer, editor or operator token",
            Scope::PhoneIssuer => "a phone-issuer or operator token",
            Scope::Backup => "a backup or operator token",
            Scope::Origin => "an origin's token",
            Scope::Phone(_) => "the phone's own token",
            Scope::Recovery => "a recovery token",
            Scope::Archive => "an archive token",
        }
    }
}

impl From<ScopeError> for TokenError {
    fn from(_: ScopeError) -> Self {
        Self::WrongScope
    }
}

/// The text of a token. `Debug` hides it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(String);

impl Token {
    pub fn issue(claims: Claims, token_key: &SigningKey) -> Self {
        let (prefix, bytes) = match claims.group_id {
            Some(group_id) => (GROUP_TOKEN_PREFIX, encode_message(&token_key.sign(GroupClaims(claims, group_id)))),
            None => (TOKEN_PREFIX, encode_message(&token_key.sign(claims))),
        };
        Self(format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes)))
    }

    /// Reads a file that holds one token.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Ok(std::fs::read_to_string(path).map_err(ConfigError::from_io(path))?.as_str().into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn verify(&self, token_key: &VerifyingKey, now: Timestamp) -> Result<Claims, TokenError> {
        let claims = self.read_claims(Some(token_key))?;
        if now < claims.expires_at { Ok(claims) } else { Err(TokenError::Expired) }
    }

    /// Returns the claims without checking them. A phone reads its own ID this way.
    pub fn read_unverified_claims(&self) -> Result<Claims, TokenError> {
        self.read_claims(None)
    }

    fn read_claims(&self, token_key: Option<&VerifyingKey>) -> Result<Claims, TokenError> {
        if let Some(text) = self.0.strip_prefix(GROUP_TOKEN_PREFIX) {
            let GroupClaims(claims, group_id) = decode_payload(text, token_key)?;
            return Ok(Claims { group_id: Some(group_id), ..claims });
        }
        decode_payload(self.0.strip_prefix(TOKEN_PREFIX).ok_or(TokenError::Malformed)?, token_key)
    }
}

/// Checks the signature if there is a `token_key`.
fn decode_payload<T: Signable + DeserializeOwned>(
    text: &str,
    token_key: Option<&VerifyingKey>,
) -> Result<T, TokenError> {
    let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| TokenError::Malformed)?;
    let signed: Signed<T> = decode_message(&bytes).map_err(|_| TokenError::Malformed)?;
    if token_key.is_some_and(|key| key.verify(&signed).is_err()) {
        Err(TokenError::InvalidSignature)
    } else {
        Ok(signed.payload)
    }
}

/// Removes surrounding white space.
impl From<&str> for Token {
    fn from(text: &str) -> Self {
        Self(text.trim_start_matches('\u{feff}').trim().to_owned())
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
