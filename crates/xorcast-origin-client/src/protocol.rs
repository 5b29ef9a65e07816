//! Paths, headers and limits that the origin and its clients share.
//!
//! docs/http-api.md describes the endpoints for staff and CDNs. Only xorcast's own clients call these:
//!
//! | Request | Scope | Response |
//! | --- | --- | --- |
//! | `GET /v1/clips/HASH/pieces/LIST` | phone | A signature over the pieces' hashes, then the pieces |
//! | `GET /v1/clips/HASH/signature/LIST`, `.../digests/LIST` | phone | That signature alone; with the pieces' digests |
//! | `GET /v1/fill-authorizations/HASH` | phone | The key ID, and a CDN authorization for each of up to 64 hashes |
//! | `GET /v1/manifests/CONTENT` | phone | Outside `live`, the signed manifest of a file in the catalog |
//! | `GET /v1/upload-permission` | editor | 200 if the token may upload, and the disk has not stalled |
//! | `POST /v1/inspections` | editor, origin | Each stored file's type, duration and proof of its end |
//! | `GET /v1/piece-digests/HASH/COUNT` | origin | The digests of the first `COUNT` pieces, outside the cap |
//! | `POST /v1/retention` | origin | Restarts the files' retention times, and lists those that are stored |
//! | `POST /v1/copies` | origin | The same, after copying the missing files from other origins |
//! | `GET /v1/stored-files` | origin | Each intact file's hash, size and elapsed retention time |
//! | `POST /v1/origin-shares` | origin | This origin's vote on the shares of the cap |
//! | `POST /v1/archive` | signed by a replica or a restore | The log archive's status or content, in CBOR |
//!
//! `HASH` is the encoding hash, and `LIST` is unpadded base64url of 16-bit little-endian piece indexes. Outside
//! `placement`, a fill needs a grant in [`FILL_GRANT_HEADER`]; in `closed`, [`OFFLINE_PLAY_HEADER`] replaces it.
//! A fill's response is `private, immutable`, because it needs a token.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use reqwest::header::{HeaderMap, HeaderName};
use xorcast_api::ErrorBody;
use xorcast_coding::{VerifyingKey, digest_piece_list, format_hash};
use xorcast_proto::{FillGrant, Geometry, Hash, PieceIndex, Playback, Signed, cbor};

/// Limit on an `OriginRequest`: 65,536 piece indexes of 3 bytes, and an authorization.
pub const MAX_REQUEST_BYTES: usize = 200_000;
/// Limit on an `OriginResponse`. The largest piece has 1,376,256 bytes.
pub const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// A fill response is a signature of this length, followed by the pieces.
pub const FILL_SIGNATURE_BYTES: usize = 64;
pub use xorcast_api::UPLOAD_CHECK_PATH;
/// Carries a clip's `Playback` as JSON, in an upload and in a download of the whole clip.
pub const PLAYBACK_HEADER: &str = "xorcast-playback";
pub const FILL_GRANT_HEADER: &str = "xorcast-fill-grant";
/// Marks a fill, or a request for authorizations, as that of an offline play.
pub const OFFLINE_PLAY_HEADER: &str = "xorcast-offline-play";
/// Followed by a content ID. The response is the signed manifest in CBOR.
pub const MANIFESTS_PATH: &str = "/v1/manifests";
/// Carries the Wi-Fi channel of a phone that fills under a grant.
pub const CHANNEL_HEADER: &str = "xorcast-channel";

/// Limit on the clips of one fill request.
pub const MAX_FILL_PARTS: usize = 16;
/// Separates the clip hashes of a fill path, and its piece lists.
pub const FILL_PART_SEPARATOR: &str = ",";

/// With [`MAX_FILL_PARTS`], keeps a URL below the 8 kB that common proxies accept.
const MAX_FILL_PIECES: u64 = 2560;
const MAX_FILL_BYTES: u64 = 4 << 20;

/// The pieces of one clip in a fill request.
#[derive(Clone, Copy, Debug)]
pub struct FillPart<'a> {
    pub encoding_hash: &'a Hash,
    pub pieces: &'a [PieceIndex],
}

/// What follows the signature in a fill response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillResource {
    Pieces,
    /// Nothing. The phone has received the pieces from the radio.
    Signature,
    /// The digest of each piece, for a phone whose pieces do not match the signature.
    Digests,
}

impl FillResource {
    pub const ALL: [Self; 3] = [Self::Pieces, Self::Signature, Self::Digests];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pieces => "pieces",
            Self::Signature => "signature",
            Self::Digests => "digests",
        }
    }
}

/// Returns the limit on the pieces of one fill request.
pub fn get_max_fill_pieces(geometry: Geometry) -> usize {
    (MAX_FILL_BYTES / geometry.piece_bytes()).clamp(1, MAX_FILL_PIECES) as usize
}

/// `hash` is the file's hash in an upload, and the encoding hash in a download.
pub fn format_clip_path(hash: &Hash) -> String {
    format!("/v1/clips/{}", format_hash(hash))
}

/// Returns no header for `None`.
pub fn format_playback_header(playback: Option<&Playback>) -> HeaderMap {
    let format_header = |playback| {
        let json = serde_json::to_string(playback).expect("a playback has only numbers");
        (HeaderName::from_static(PLAYBACK_HEADER), json.try_into().expect("JSON without strings is ASCII"))
    };
    playback.map(format_header).into_iter().collect()
}

pub fn parse_playback_header(headers: &HeaderMap) -> Result<Option<Playback>, String> {
    let playback = headers.get(PLAYBACK_HEADER).map(|value| serde_json::from_slice(value.as_bytes()));
    playback.transpose().map_err(|error| format!("invalid header {PLAYBACK_HEADER}: {error}"))
}

/// The response depends only on this path, so a cache can keep it forever.
pub fn format_resource_path(parts: &[FillPart], resource: FillResource) -> String {
    let (hashes, lists): (Vec<_>, Vec<_>) =
        parts.iter().map(|part| (format_hash(part.encoding_hash), format_piece_list(part.pieces))).unzip();
    format!("/v1/clips/{}/{}/{}", hashes.join(FILL_PART_SEPARATOR), resource.as_str(), lists.join(FILL_PART_SEPARATOR))
}

pub fn format_piece_list(pieces: &[PieceIndex]) -> String {
    URL_SAFE_NO_PAD.encode(pieces.iter().flat_map(|piece| piece.to_le_bytes()).collect::<Vec<u8>>())
}

/// Inverse of [`format_piece_list`].
pub fn parse_piece_list(segment: &str) -> Option<Vec<PieceIndex>> {
    let list = URL_SAFE_NO_PAD.decode(segment).ok()?;
    let (pieces, []) = list.as_chunks() else { return None };
    Some(pieces.iter().copied().map(PieceIndex::from_le_bytes).collect())
}

pub fn format_fill_grant(grant: &Signed<FillGrant>) -> String {
    URL_SAFE_NO_PAD.encode(cbor::encode_cbor(grant))
}

pub fn parse_fill_grant(header_value: &[u8]) -> Option<Signed<FillGrant>> {
    cbor::decode_cbor(&URL_SAFE_NO_PAD.decode(header_value).ok()?).ok()?
}

/// Returns a successful response, or the origin's error message, or the root cause of a transport error.
pub async fn send_request(request: reqwest::RequestBuilder) -> Result<reqwest::Response, String> {
    let response = request.send().await.map_err(|error| {
        let sources = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        sources.last().map(ToString::to_string).unwrap_or_default()
    })?;
    match response.status() {
        status if status.is_success() => Ok(response),
        status => Err(response.json().await.map_or_else(|_| status.to_string(), |body: ErrorBody| body.error)),
    }
}

/// Returns whether `body` starts with the origin's signature over `digests`.
pub(crate) fn is_list_signed(origin_key: &VerifyingKey, body: &[u8], encoding_hash: &Hash, digests: &[Hash]) -> bool {
    let Some(&signature) = body.as_chunks().0.first_chunk() else { return false };
    origin_key.verify(&Signed::new(digest_piece_list(encoding_hash, digests), signature)).is_ok()
}
