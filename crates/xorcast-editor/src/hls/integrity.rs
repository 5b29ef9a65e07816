//! Detects a truncated or damaged segment or initialization section.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use aes::Aes128;
use aes::cipher::{BlockCipherDecrypt, KeyInit};
use xorcast_media::{SegmentRole, SegmentSummary, check_segment, summarize_segment};
use xorcast_proto::MediaType;

use super::error::HlsError;

const AES_BLOCK_BYTES: usize = 16;
/// An EXTINF tag can be rounded to whole seconds.
const MAX_DURATION_ERROR: Duration = Duration::from_secs(1);

/// Checks the container of a file that is not encrypted as a whole.
pub(super) fn check_container(path: &Path, role: SegmentRole) -> Result<(), HlsError> {
    let mut file = File::open(path).map_err(HlsError::for_path(path))?;
    check_segment(&mut file, MediaType::from_path(path), role)
        .map_err(|cause| HlsError::Damaged { path: path.to_owned(), cause })
}

/// A segment whose duration can be compared with its EXTINF tag.
pub(super) struct MeasuredSegment {
    path: PathBuf,
    stated_duration: Duration,
    summary: SegmentSummary,
}

impl MeasuredSegment {
    /// Returns `None` for a format whose duration cannot be read.
    pub(super) fn read(
        path: PathBuf,
        initialization_path: Option<&Path>,
        stated_duration: Duration,
    ) -> Result<Option<Self>, HlsError> {
        let open_file = |path: &Path| File::open(path).map_err(HlsError::for_path(path));
        let mut initialization = initialization_path.map(open_file).transpose()?;
        let summary = summarize_segment(&mut open_file(&path)?, MediaType::from_path(&path), initialization.as_mut())
            .map_err(|cause| HlsError::Damaged { path: path.clone(), cause })?;
        Ok(summary.map(|summary| Self { path, stated_duration, summary }))
    }
}

/// Returns each of a playlist's `segments` that seems to lack its end, with the missing time.
///
/// A still picture at a segment's end also makes it shorter than stated, so the next segment's numbering decides.
pub(super) fn list_short_segments(segments: &[Option<MeasuredSegment>]) -> Vec<(PathBuf, Duration)> {
    let (mut short_segments, mut has_stills) = (Vec::new(), false);
    for (index, segment) in segments.iter().enumerate() {
        let Some(MeasuredSegment { path, stated_duration, summary }) = segment else { continue };
        let is_short = |duration| stated_duration.saturating_sub(duration) > MAX_DURATION_ERROR;
        let next = segments.get(index + 1).and_then(Option::as_ref).map(|next| &next.summary);
        // Audio that continues would cover a still picture.
        let may_end_with_still = summary.video_duration.is_some()
            && !next.is_some_and(|next| next.has_audio)
            && (has_stills || (next.is_some() && !summary.has_audio));
        let is_truncated =
            is_short(summary.duration) && next.and_then(|next| summary.detect_gap(next)).unwrap_or(!may_end_with_still);
        has_stills |= !is_truncated && summary.video_duration.is_some_and(is_short);
        let missing_time = stated_duration.saturating_sub(summary.duration);
        short_segments.extend(is_truncated.then(|| (path.clone(), missing_time)));
    }
    short_segments
}

pub(super) fn check_block_alignment(path: &Path, range: &Range<u64>) -> Result<(), HlsError> {
    let is_aligned = (range.end - range.start).is_multiple_of(AES_BLOCK_BYTES as u64);
    if is_aligned { Ok(()) } else { Err(HlsError::PartialBlock(path.to_owned())) }
}

/// Checks that `range` is a complete AES-128-CBC message: its last block must decrypt to PKCS #7 padding.
pub(super) fn check_ciphertext(path: &Path, range: Range<u64>, key_path: &Path) -> Result<(), HlsError> {
    let (mut key, mut blocks) = ([0; AES_BLOCK_BYTES], [[0; AES_BLOCK_BYTES]; 2]);
    let mut key_file = File::open(key_path).map_err(HlsError::for_path(key_path))?;
    key_file.read_exact(&mut key).map_err(|_| HlsError::ShortKey(key_path.to_owned()))?;
    let error = HlsError::Ciphertext { path: path.to_owned(), key_path: key_path.to_owned() };
    let (size_bytes, tail) = (range.end - range.start, blocks.as_flattened_mut());
    check_block_alignment(path, &range)?;
    if size_bytes < tail.len() as u64 {
        // A single block depends on the initialization vector.
        return Ok(());
    }
    let read_tail = |file: File| file.read_exact_at(tail, range.end - 2 * AES_BLOCK_BYTES as u64);
    File::open(path).and_then(read_tail).map_err(HlsError::for_path(path))?;
    let (previous, mut last) = (blocks[0], blocks[1].into());
    Aes128::new(&key.into()).decrypt_block(&mut last);
    let plaintext: [u8; AES_BLOCK_BYTES] = std::array::from_fn(|index| last[index] ^ previous[index]);
    let padding_bytes = plaintext[AES_BLOCK_BYTES - 1];
    let is_padded = padding_bytes > 0 && plaintext.ends_with(&vec![padding_bytes; padding_bytes.into()]);
    if is_padded { Ok(()) } else { Err(error) }
}
