//! The HTTP API's types that commands contain.

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub clip_id: String,
    pub manifest: Signed<Manifest>,
    pub forecast_weight: Option<f64>,
    pub details: ClipDetails,
    pub expected_version: ExpectedVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPart {
    pub batch_id: u64,
    pub part_index: u32,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClipUpdate {
    pub clip_id: String,
    pub version: u32,
    pub manifest: Option<Signed<Manifest>>,
    pub details: ClipDetails,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipDetails {
    pub media_type: Option<MediaType>,
    pub named_type: Option<MediaType>,
    pub title: Option<String>,
    pub poster: Option<Poster>,
    pub low_rendition: Option<LowRendition>,
    pub keeps_low_file: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poster {
    pub media_type: MediaType,
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LowRendition {
    pub manifest: Signed<Manifest>,
    pub media_type: MediaType,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clip {
    pub clip_id: String,
    pub version: u32,
    pub content: ContentId,
    pub size_bytes: u64,
    #[serde(with = "hex")]
    pub clip_hash: Hash,
    #[serde(with = "hex")]
    pub encoding_hash: Hash,
    pub forecast_weight: f64,
    pub stored_fraction: f64,
    pub holder_count: usize,
    pub media_type: MediaType,
    pub named_type: Option<MediaType>,
    pub duration_s: Option<f64>,
    pub title: Option<String>,
    pub poster_bytes: Option<usize>,
    pub low_rendition: Option<Box<Clip>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub clip_id: String,
    pub forecast_weight: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpectedVersion {
    #[default]
    Any,
    Current(u32),
    TakenDown(u32),
    Contents(ContentId, Option<ContentId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedFile {
    pub clip_id: String,
    #[serde(with = "hex")]
    pub encoding_hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedToken {
    pub token: StaffToken,
    #[serde(with = "hex")]
    pub signer: [u8; 32],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogRecord {
    pub revision: u64,
    pub history_id: u64,
    pub upgrade_revision: u64,
    pub next_content: ContentId,
    pub current_files: Vec<RecordedFile>,
    pub retained_files: Vec<RecordedFile>,
    pub clip_revisions: BTreeMap<String, u64>,
    pub staff_tokens: Vec<RecordedToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenLayout {
    pub layout: Layout,
    #[serde(with = "hex")]
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedAllocation {
    pub layout: Layout,
    #[serde(with = "hex")]
    pub hash: Hash,
    pub millipiece_count: u32,
}

impl From<FrozenLayout> for RecordedAllocation {
    fn from(FrozenLayout { layout, hash }: FrozenLayout) -> Self {
        Self { layout, hash, millipiece_count: 0 }
    }
}

pub const MAX_TOKEN_LIFETIME_S: u64 = 10 * 365 * 24 * 3600;
pub fn get_phone_group_id(issuer_id: u64) -> u64 {
    issuer_id ^ ((1 << f64::MANTISSA_DIGITS) - 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TokenScope {
    Operator,
    Editor,
    Viewer,
    Origin,
    Phone,
    PhoneIssuer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaffToken {
    pub token_id: u64,
    pub scope: TokenScope,
    pub issuer_token_id: u64,
    pub issued_at_unix_s: u64,
    pub expires_at_unix_s: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub revoked_tokens: Vec<StaffToken>,
    pub kept_tokens: Vec<StaffToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Placement,
    Live,
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewerCounts {
    pub requested_count: u64,
    pub original_count: u64,
    pub low_count: u64,
    pub refused_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginClip {
    pub clip_id: String,
    pub content: ContentId,
    #[serde(with = "hex")]
    pub encoding_hash: Hash,
    pub size_bytes: u64,
    pub forecast_weight: f64,
}
