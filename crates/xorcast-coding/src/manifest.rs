//! Building and validating manifests, and verifying a clip against one.

use std::ops::Range;

use xorcast_proto::{Geometry, Hash, MAX_SYMBOL_BYTES, Manifest, Signed, StripeIndex, count_code_pieces};

use crate::{SignatureError, VerifyingKey, format_hash, hash_bytes};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    #[error("invalid {0:?}; symbol_bytes must be even and from 2 to {MAX_SYMBOL_BYTES}, and stripe_count at least 1")]
    InvalidGeometry(Geometry),
    #[error("the clip is empty")]
    EmptyClip,
    #[error("the clip has {size_bytes} bytes; the venue's limit is {max_bytes}")]
    ClipTooLarge { size_bytes: u64, max_bytes: u64 },
    #[error("the manifest's {field} is {actual}; its size and geometry require {expected}")]
    InconsistentCount { field: &'static str, expected: u64, actual: u64 },
    #[error("the clip hash is {}; expected {}", format_hash(.actual), format_hash(.expected))]
    ClipHashMismatch { expected: Hash, actual: Hash },
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

/// Returns the source piece count of a clip of `size_bytes`, or the reason that `geometry` cannot hold it.
pub fn validate_clip_size(geometry: Geometry, size_bytes: u64) -> Result<u32, ManifestError> {
    let Geometry { symbol_bytes, stripe_count } = geometry;
    if !(2..=MAX_SYMBOL_BYTES).contains(&symbol_bytes) || !symbol_bytes.is_multiple_of(2) || stripe_count == 0 {
        return Err(ManifestError::InvalidGeometry(geometry));
    }
    geometry.count_source_pieces(size_bytes).ok_or(match size_bytes {
        0 => ManifestError::EmptyClip,
        _ => ManifestError::ClipTooLarge { size_bytes, max_bytes: geometry.max_clip_bytes() },
    })
}

pub fn build_manifest(clip: &[u8], geometry: Geometry) -> Result<Manifest, ManifestError> {
    let source_piece_count = validate_clip_size(geometry, clip.len() as u64)?;
    let mut manifest = Manifest {
        clip_hash: hash_bytes(clip),
        size_bytes: clip.len() as u64,
        geometry,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: Vec::new(),
    };
    manifest.stripe_hashes = match geometry.stripe_count {
        1 => vec![manifest.clip_hash],
        count => (0..count).map(|stripe| hash_bytes(&clip[get_stripe_range(&manifest, stripe)])).collect(),
    };
    Ok(manifest)
}

/// Checks that the fields agree with each other. The other functions of this crate require such a manifest.
pub fn validate_manifest(manifest: &Manifest) -> Result<(), ManifestError> {
    let source_piece_count = validate_clip_size(manifest.geometry, manifest.size_bytes)?;
    let counts: [(_, u64, u64); 3] = [
        ("source_piece_count", source_piece_count.into(), manifest.source_piece_count.into()),
        ("code_piece_count", count_code_pieces(source_piece_count).into(), manifest.code_piece_count.into()),
        ("stripe hash count", manifest.geometry.stripe_count.into(), manifest.stripe_hashes.len() as u64),
    ];
    match counts.into_iter().find(|(_, expected, actual)| expected != actual) {
        Some((field, expected, actual)) => Err(ManifestError::InconsistentCount { field, expected, actual }),
        None => Ok(()),
    }
}

/// Returns the manifest if `origin_key` signed it, it is valid, and it describes the clip with `clip_hash`.
pub fn verify_manifest<'a>(
    origin_key: &VerifyingKey,
    signed: &'a Signed<Manifest>,
    clip_hash: &Hash,
) -> Result<&'a Manifest, ManifestError> {
    let manifest = origin_key.verify(signed)?;
    validate_manifest(manifest)?;
    compare_clip_hashes(*clip_hash, manifest.clip_hash)?;
    Ok(manifest)
}

/// Checks the whole clip against the manifest's clip hash.
pub fn verify_clip(manifest: &Manifest, clip: &[u8]) -> Result<(), ManifestError> {
    compare_clip_hashes(manifest.clip_hash, hash_bytes(clip))
}

fn compare_clip_hashes(expected: Hash, actual: Hash) -> Result<(), ManifestError> {
    if expected == actual { Ok(()) } else { Err(ManifestError::ClipHashMismatch { expected, actual }) }
}

/// Returns the bytes of the clip that `stripe` holds. Padding is excluded, so the last stripes can be short or empty.
pub fn get_stripe_range(manifest: &Manifest, stripe: StripeIndex) -> Range<usize> {
    let stripe_bytes = u64::from(manifest.source_piece_count) * u64::from(manifest.geometry.symbol_bytes);
    let get_offset = |stripe: u64| (stripe * stripe_bytes).min(manifest.size_bytes) as usize;
    get_offset(stripe.into())..get_offset(u64::from(stripe) + 1)
}

/// Checks the clip hash of stripes that [`crate::Coder::decode_stripe`] has verified, without holding the clip.
#[derive(Clone, Debug, Default)]
pub struct ClipVerifier(blake3::Hasher);

impl ClipVerifier {
    /// Adds the next verified stripe, in ascending order.
    pub fn add_stripe(&mut self, manifest: &Manifest, stripe_bytes: &[u8]) {
        if manifest.stripe_hashes.len() > 1 {
            self.0.update(stripe_bytes);
        }
    }

    /// Call after the last stripe.
    pub fn finish(&self, manifest: &Manifest) -> Result<(), ManifestError> {
        // A single stripe is the clip, and its hash has already been computed.
        let actual = if let [hash] = manifest.stripe_hashes[..] { hash } else { self.0.finalize().into() };
        compare_clip_hashes(manifest.clip_hash, actual)
    }
}
