//! Detects a truncated or damaged segment or initialization section.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use aes::Aes128;
use aes::cipher::{BlockCipherDecrypt, KeyInit};
use xorcast_media::{SegmentRole, check_segment, read_segment_duration};
use xorcast_proto::MediaType;

use super::playlist::HlsError;

const AES_BLOCK_BYTES: usize = 16;
/// An EXTINF tag can be rounded to whole seconds.
const MAX_DURATION_ERROR: Duration = Duration::from_secs(1);

/// Checks the container of a file that is not encrypted as a whole.
pub(super) fn check_container(path: &Path, role: SegmentRole) -> Result<(), HlsError> {
    let mut file = File::open(path).map_err(HlsError::for_path(path))?;
    check_segment(&mut file, MediaType::from_path(path), role)
        .map_err(|cause| HlsError::Damaged { path: path.to_owned(), cause })
}

/// Returns the part of `stated_duration` that an MPEG-TS segment has no timestamps for, if rounding cannot explain it.
pub(super) fn measure_missing_time(path: &Path, stated_duration: Duration) -> Result<Option<Duration>, HlsError> {
    let duration = File::open(path).and_then(|mut file| read_segment_duration(&mut file, MediaType::from_path(path)));
    let missing_time =
        duration.map_err(HlsError::for_path(path))?.map(|duration| stated_duration.saturating_sub(duration));
    Ok(missing_time.filter(|&time| time > MAX_DURATION_ERROR))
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
