//! Building and validating manifests, and verifying a clip against one.

use std::borrow::Cow;
use std::ops::Range;

use xorcast_proto::{
    Geometry, Hash, MAX_EXTENTS, MAX_SYMBOL_BYTES, Manifest, Playback, Signed, StripeIndex, count_code_pieces, wire,
};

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
    #[error("the manifest's encoding hash is {}; expected {}", format_hash(.actual), format_hash(.expected))]
    EncodingHashMismatch { expected: Hash, actual: Hash },
    #[error("the manifest's extents must be 1 to {MAX_EXTENTS} ranges that partition its {0} bytes")]
    InvalidExtents(u64),
    #[error("the manifest's segments must each have a piece, start at time 0 and be in playback order")]
    InvalidSegments,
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

pub fn build_manifest(clip: &[u8], geometry: Geometry, playback: Option<Playback>) -> Result<Manifest, ManifestError> {
    let source_piece_count = validate_clip_size(geometry, clip.len() as u64)?;
    let mut manifest = Manifest {
        clip_hash: hash_bytes(clip),
        size_bytes: clip.len() as u64,
        geometry,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: Vec::new(),
        playback,
    };
    validate_playback(&manifest)?;
    for segment in 0..manifest.list_segments().len() {
        let (codeword, bytes) = (manifest.extract_segment(segment), read_segment(&manifest, clip, segment));
        let stripes = (0..geometry.stripe_count).map(|stripe| &bytes[get_stripe_range(&codeword, stripe)]);
        manifest.stripe_hashes.extend(stripes.map(hash_bytes));
    }
    Ok(manifest)
}

/// Returns the bytes of `segment`, given those of the whole file.
pub fn read_segment<'a>(manifest: &Manifest, clip: &'a [u8], segment: usize) -> Cow<'a, [u8]> {
    let ranges = manifest.list_file_ranges(manifest.get_segment_range(segment));
    let parts: Vec<_> = ranges.iter().map(|range| &clip[range.start as usize..range.end as usize]).collect();
    if let [part] = parts[..] { Cow::Borrowed(part) } else { Cow::Owned(parts.concat()) }
}

/// Returns the hash that names the clip's pieces in stores, grants and assignments.
/// One file has different pieces if its extents or segment sizes differ.
pub fn hash_encoding(manifest: &Manifest) -> Hash {
    match &manifest.playback {
        None => manifest.clip_hash,
        // Key derivation keeps the result apart from the hash of any file.
        Some(playback) => {
            blake3::derive_key("xorcast encoding v1", &wire::encode_message(&(manifest.clip_hash, playback)))
        }
    }
}

/// Checks that the fields agree with each other. The other functions of this crate require such a manifest.
pub fn validate_manifest(manifest: &Manifest) -> Result<(), ManifestError> {
    let source_piece_count = validate_clip_size(manifest.geometry, manifest.size_bytes)?;
    compare_counts("source_piece_count", source_piece_count.into(), manifest.source_piece_count.into())?;
    compare_counts("code_piece_count", count_code_pieces(source_piece_count).into(), manifest.code_piece_count.into())?;
    validate_playback(manifest)?;
    let stripe_count = u64::from(manifest.geometry.stripe_count) * manifest.list_segments().len() as u64;
    compare_counts("stripe hash count", stripe_count, manifest.stripe_hashes.len() as u64)
}

fn validate_playback(manifest: &Manifest) -> Result<(), ManifestError> {
    let Some(Playback { extents, segments, .. }) = &manifest.playback else { return Ok(()) };
    let mut sorted_extents = extents.clone();
    sorted_extents.sort_unstable_by_key(|extent| extent.start);
    let append = |end, extent: &Range<u64>| (extent.start == end && extent.end > end).then_some(extent.end);
    if extents.len() > MAX_EXTENTS || sorted_extents.iter().try_fold(0, append) != Some(manifest.size_bytes) {
        return Err(ManifestError::InvalidExtents(manifest.size_bytes));
    }
    if !segments.first().is_some_and(|first| first.start_time.is_zero())
        || !segments.is_sorted_by_key(|segment| segment.start_time)
        || segments.iter().any(|segment| segment.source_piece_count == 0)
    {
        return Err(ManifestError::InvalidSegments);
    }
    let piece_count = segments.iter().map(|segment| u64::from(segment.source_piece_count)).sum();
    compare_counts("sum of the segments' pieces", manifest.source_piece_count.into(), piece_count)
}

fn compare_counts(field: &'static str, expected: u64, actual: u64) -> Result<(), ManifestError> {
    if expected == actual { Ok(()) } else { Err(ManifestError::InconsistentCount { field, expected, actual }) }
}

/// Returns the manifest if `origin_key` signed it, it is valid, and it has `encoding_hash`.
pub fn verify_manifest<'a>(
    origin_key: &VerifyingKey,
    signed: &'a Signed<Manifest>,
    encoding_hash: &Hash,
) -> Result<&'a Manifest, ManifestError> {
    let manifest = origin_key.verify(signed)?;
    validate_manifest(manifest)?;
    match hash_encoding(manifest) {
        actual if actual == *encoding_hash => Ok(manifest),
        actual => Err(ManifestError::EncodingHashMismatch { expected: *encoding_hash, actual }),
    }
}

/// Checks the whole clip against the manifest's clip hash.
pub fn verify_clip(manifest: &Manifest, clip: &[u8]) -> Result<(), ManifestError> {
    let (expected, actual) = (manifest.clip_hash, hash_bytes(clip));
    if expected == actual { Ok(()) } else { Err(ManifestError::ClipHashMismatch { expected, actual }) }
}

/// Returns the bytes of an unsegmented clip that `stripe` holds.
/// Padding is excluded, so the last stripes can be short or empty.
pub fn get_stripe_range(manifest: &Manifest, stripe: StripeIndex) -> Range<usize> {
    let stripe_bytes = u64::from(manifest.source_piece_count) * u64::from(manifest.geometry.symbol_bytes);
    let get_offset = |stripe: u64| (stripe * stripe_bytes).min(manifest.size_bytes) as usize;
    get_offset(stripe.into())..get_offset(u64::from(stripe) + 1)
}
