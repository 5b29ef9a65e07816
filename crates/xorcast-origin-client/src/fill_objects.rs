//! The objects in which a CDN carries the fill, and the authorizations to read them (docs/cdn.md).
//!
//! An object is the origin's signature over the digests of up to [`count_object_pieces`] pieces, those digests, and the
//! pieces. Its path names the signing key, the clip version and the pieces, so its bytes never change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xorcast_coding::{Signable, SigningKey, VerifyingKey, format_hash, hash_bytes};
use xorcast_proto::{Geometry, Hash, PieceIndex, Signed};

use crate::protocol::{FILL_SIGNATURE_BYTES, FillPart, format_piece_list, get_max_fill_pieces};

pub const OBJECTS_PATH: &str = "/v1/fill-objects";
/// Followed by encoding hashes, joined by commas.
pub const AUTHORIZATIONS_PATH: &str = "/v1/fill-authorizations";
/// Followed by an encoding hash. A CDN asks here whether an authorization is valid.
pub const PERMISSIONS_PATH: &str = "/v1/fill-permissions";
pub const AUTHORIZATION_HEADER: &str = "xorcast-fill-authorization";
/// Limit on the clip versions of one request for authorizations.
pub const MAX_AUTHORIZED_CLIPS: usize = 64;
/// An authorization is valid for at least this long, and for at most a minute more.
pub const AUTHORIZATION_LIFETIME: Duration = Duration::from_mins(4);

/// A cache fetches whole objects, so on average half of an object is wasted for each clip and role (journal/cdn-fill.md).
const OBJECT_PIECES: usize = 8;

/// Returns the pieces of an object. Only the last object of a role's list has fewer.
pub fn count_object_pieces(geometry: Geometry) -> usize {
    OBJECT_PIECES.min(get_max_fill_pieces(geometry))
}

/// The pieces that a phone needs of one object.
#[derive(Clone, Debug)]
pub struct ObjectPart<'a> {
    pub encoding_hash: &'a Hash,
    pub object_pieces: &'a [PieceIndex],
    /// Indexes in `object_pieces`.
    pub needed: Range<usize>,
}

impl ObjectPart<'_> {
    pub fn as_fill_part(&self) -> FillPart<'_> {
        FillPart { encoding_hash: self.encoding_hash, pieces: &self.object_pieces[self.needed.clone()] }
    }

    pub fn format_path(&self, key_id: &str) -> String {
        format!("{OBJECTS_PATH}/{key_id}/{}/{}", format_hash(self.encoding_hash), format_piece_list(self.object_pieces))
    }

    pub fn count_header_bytes(&self) -> usize {
        FILL_SIGNATURE_BYTES + size_of::<Hash>() * self.object_pieces.len()
    }
}

/// After a rotation, the objects have other paths, so no cache serves those of a retired key.
pub fn format_key_id(key: &SigningKey) -> String {
    format_hash(&hash_bytes(&key.verifying_key().to_bytes()))[..8].to_owned()
}

/// The answer to a request for authorizations.
#[derive(Debug, Serialize, Deserialize)]
pub struct Authorizations {
    pub key_id: String,
    /// By encoding hash, for the clip versions that are in the catalog.
    pub authorizations: BTreeMap<String, String>,
}

/// Permits the download of one clip version's objects. Its text is `expires_at_s`, a period, and the signature in base64url.
pub struct FillAuthorization {
    pub encoding_hash: Hash,
    /// Seconds since the Unix epoch.
    pub expires_at_s: u64,
}

impl Signable for FillAuthorization {
    const DOMAIN: &'static str = "xorcast fill authorization v1";

    fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
        format!("{} {}", format_hash(&signed.payload.encoding_hash), signed.payload.expires_at_s).into()
    }
}

impl FillAuthorization {
    /// All phones get the same authorization within a minute, so a CDN can cache its check.
    pub fn new(encoding_hash: Hash, now_s: u64) -> Self {
        Self { encoding_hash, expires_at_s: (now_s + AUTHORIZATION_LIFETIME.as_secs() + 1).next_multiple_of(60) }
    }

    pub fn sign(self, key: &SigningKey) -> String {
        let signed = key.sign(self);
        format!("{}.{}", signed.payload.expires_at_s, URL_SAFE_NO_PAD.encode(signed.signature.as_flattened()))
    }

    /// Returns the authorization if `key` has signed `text` for `encoding_hash`. The caller checks the expiry.
    pub fn verify(text: &str, encoding_hash: Hash, key: &VerifyingKey) -> Option<Self> {
        let (expires_at_s, signature) = text.split_once('.')?;
        let (&[first, second], []) = URL_SAFE_NO_PAD.decode(signature).ok()?.as_chunks() else { return None };
        let signed = Signed::new(Self { encoding_hash, expires_at_s: expires_at_s.parse().ok()? }, [first, second]);
        key.verify(&signed).is_ok().then_some(signed.payload)
    }
}
