//! Identifiers, times, manifests and layouts.

use super::*;

pub type Hash = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub payload: T,
    pub signature: [[u8; 32]; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub geometry: Geometry,
    pub source_piece_count: u32,
    pub code_piece_count: u32,
    pub stripe_hashes: Vec<Hash>,
    pub playback: Option<Playback>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rendition {
    #[default]
    Original,
    Low,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SubsetFamily {
    Balanced { role_count: u32 },
    Grouped { group_size: u32 },
    Random,
    Complete { role_count: u32, subset_size: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    pub content: ContentId,
    pub source_piece_count: u32,
    pub placed_piece_count: u32,
    pub family: SubsetFamily,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub content: ContentId,
    pub prefix_length: u32,
    pub retracted: Vec<PieceIndex>,
}

pub const MAX_OPEN_REQUESTS_PER_PHONE: usize = 64;
pub const MAX_CLIP_ID_BYTES: usize = 255;
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolmentOptions {
    pub serial: u64,
    pub cached_role: Option<Role>,
    pub needs_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RefusalReason {
    UnknownClip,
    Overloaded,
    TooManyRequests,
    Unavailable,
    Closed,
    RateLimited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBytes {
    pub cache: u64,
    pub origin: u64,
    pub xor: u64,
    pub plain: u64,
}

pub type PieceIndex = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub phone: PhoneId,
    pub serial: RequestSerial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    pub symbol_bytes: u32,
    pub stripe_count: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Playback {
    pub duration: Duration,
    pub extents: Vec<Range<u64>>,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub source_piece_count: u32,
    pub start_time: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_microseconds(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_microseconds(duration)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn to_microseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

macro_rules! define_ids {
    ($($name:ident($integer:ty)),*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);
    )*};
}

define_ids!(PhoneId(u64), CellId(u32), Role(u32), ContentId(u32), ReplicaIndex(u8), RequestSerial(u64));

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MediaType {
    #[default]
    #[serde(rename = "application/octet-stream")]
    Opaque,
    #[serde(rename = "video/mp4")]
    Mp4,
    #[serde(rename = "video/quicktime")]
    QuickTime,
    #[serde(rename = "video/iso.segment")]
    Mp4Segment,
    #[serde(rename = "video/mp2t")]
    MpegTs,
    #[serde(rename = "video/webm")]
    WebM,
    #[serde(rename = "video/matroska")]
    Matroska,
    #[serde(rename = "audio/mp4")]
    Mp4Audio,
    #[serde(rename = "audio/aac")]
    Aac,
    #[serde(rename = "audio/mpeg")]
    Mp3,
    #[serde(rename = "application/vnd.apple.mpegurl")]
    HlsPlaylist,
    #[serde(rename = "text/vtt")]
    WebVtt,
    #[serde(rename = "image/jpeg")]
    Jpeg,
    #[serde(rename = "image/png")]
    Png,
    #[serde(rename = "image/gif")]
    Gif,
    #[serde(rename = "image/webp")]
    WebP,
    #[serde(rename = "image/avif")]
    Avif,
    #[serde(rename = "image/heif")]
    Heif,
}

impl MediaType {
    pub fn is_image(self) -> bool {
        matches!(self, Self::Jpeg | Self::Png | Self::Gif | Self::WebP | Self::Avif | Self::Heif)
    }
}

impl xorcast_coding::Signable for Manifest {
    const DOMAIN: &'static str = "xorcast manifest v1";

    fn encode_payload(signed: &xorcast_proto::Signed<Self>) -> Vec<u8> {
        let Self { clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes, playback } =
            &signed.payload;
        let fields = (clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes);
        [encode_message(&fields), playback.as_ref().map(encode_message).unwrap_or_default()].concat()
    }
}

impl Signed<Manifest> {
    pub fn is_signed_by(&self, key: VerifyingKey) -> bool {
        key.verify(&xorcast_proto::Signed::new(self.payload.clone(), self.signature)).is_ok()
    }
}

pub fn hash_encoding(manifest: &Manifest) -> Hash {
    match &manifest.playback {
        None => manifest.clip_hash,
        Some(playback) => blake3::derive_key("xorcast encoding v1", &encode_message(&(manifest.clip_hash, playback))),
    }
}
