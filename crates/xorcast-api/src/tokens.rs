//! The bodies of the requests that issue, list and revoke tokens.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, PhoneId};

pub const MAX_TOKEN_LIFETIME_S: u64 = 10 * 365 * 24 * 3600;

/// Returns the ID whose revocation covers the phone tokens that the token `issuer_id` has issued. Like any token's ID,
/// it is random and below 2^53.
pub fn get_phone_group_id(issuer_id: u64) -> u64 {
    issuer_id ^ ((1 << f64::MANTISSA_DIGITS) - 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
#[cfg_attr(feature = "client", derive(clap::ValueEnum))]
pub enum TokenScope {
    /// Operates the cluster, and may do all that an editor may.
    Operator,
    /// Changes the catalog, and may do all that a viewer may.
    Editor,
    /// Reads the status, the metrics and the dashboard.
    Viewer,
    /// Authenticates an origin at the coordinator.
    Origin,
    /// Acts as one phone, without access to the HTTP API.
    Phone,
    /// Issues and revokes phone tokens, and erases phones; for the app's back end.
    PhoneIssuer,
    /// Takes backups and nothing else, for a scheduled job.
    Backup,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub scope: TokenScope,
    pub lifetime_s: u64,
    /// Required with the scope `phone`, and not allowed with any other.
    pub phone_id: Option<PhoneId>,
    /// A seat of the seat map. The response then has its cell and its channel.
    pub seat: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IssuedToken {
    pub token: String,
    pub token_id: u64,
    pub expires_at_unix_s: u64,
    pub ticket_cell: Option<CellId>,
    /// The seat's Wi-Fi channel, if the seat map has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket_channel: Option<xorcast_proto::ChannelId>,
}

/// A token of any scope but `phone` that the API has issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StaffToken {
    pub token_id: u64,
    pub scope: TokenScope,
    /// The token that requested this one.
    pub issuer_token_id: u64,
    pub issued_at_unix_s: u64,
    pub expires_at_unix_s: u64,
}

/// The staff tokens that a revoked token has issued, directly or through others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Revocation {
    /// The ID is that of a token that is listed, has been issued recently, has connected, or has issued such a token.
    /// Another ID is revoked too, but it can be mistyped.
    #[serde(default)]
    pub is_known: bool,
    pub revoked_tokens: Vec<StaffToken>,
    /// The caller's own token and those of running origins stay valid, with the tokens that they have issued.
    pub kept_tokens: Vec<StaffToken>,
}

/// The response to the erasure of a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Erasure {
    /// It is false for a mistyped ID, and for a repeated request.
    pub had_record: bool,
}

pub const TOKEN_RENEWAL_PATH: &str = "/v1/token-renewal";

/// Whether a key rotation renews the phone tokens from before release 0.4.0, which name no issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenRenewal {
    /// A token that can have issued them has been revoked, and no operator has resumed the renewal since.
    pub is_suspended: bool,
    /// The expected phones that have such a token.
    pub phone_count: usize,
}
