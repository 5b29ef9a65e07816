//! What origins and the coordinator tell each other about the clips that origins hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::{ChannelId, ContentId, Hash};

/// An origin that can serve sends each replica an [`OriginReport`] at this interval.
pub const ORIGIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// The path at which origins and replicas vote on the shares of the cap.
pub const ORIGIN_SHARES_PATH: &str = "/v1/origin-shares";
/// The path at which an origin lists the ID of every revoked token that it has ever learned of.
pub const REVOKED_TOKENS_PATH: &str = "/v1/revoked-tokens";
/// The path at which a replica takes the revocations that an origin knows and its state lacks.
pub const ORIGIN_REVOCATIONS_PATH: &str = "/v1/origin-revocations";

/// A file that every origin must hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct OriginClip {
    pub clip_id: String,
    pub content: ContentId,
    #[serde(with = "hex")]
    #[schemars(with = "String")]
    pub encoding_hash: Hash,
    pub size_bytes: u64,
    pub forecast_weight: f64,
    /// Phones store the file, but must not play it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_embargoed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<xorcast_proto::Timestamp>,
    /// Of an original, the encoding hashes of the earlier ones since the clip's last takedown, in hexadecimal.
    /// An offline play that has started with one of them may finish it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_hashes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OriginReport {
    pub origin_index: u8,
    /// The files of the catalog that are absent or damaged on this origin.
    pub missing_contents: BTreeSet<ContentId>,
    /// The goodput in bytes per second of each channel on which other traffic leaves less than the configured one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<u64, u64>")]
    pub channel_rates: BTreeMap<ChannelId, u64>,
}

/// The committed view of one origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OriginStatus {
    /// Some replica receives the origin's reports.
    pub is_alive: bool,
    pub missing_clip_count: usize,
}
