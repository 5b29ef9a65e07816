//! Detects a truncated or damaged segment or initialization section.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use aes::Aes128;
use aes::cipher::{BlockCipherDecrypt, KeyInit};
use xorcast_media::{SegmentRole, check_segment};
use xorcast_proto::MediaType;

use super::playlist::HlsError;

const AES_BLOCK_BYTES: usize = 16;

/// Checks the container of a file that is not encrypted as a whole.
pub(super) fn check_container(path: &Path, role: SegmentRole) -> Result<(), HlsError> {
    let mut file = File::open(path).map_err(HlsError::for_path(path))?;
    check_segment(&mut file, MediaType::from_path(path), role)
        .map_err(|cause| HlsError::Damaged { path: path.to_owned(), cause })
}

/// Checks that `range` is a complete AES-128-CBC message: its last block must decrypt to PKCS #7 padding.
pub(super) fn check_ciphertext(path: &Path, range: Range<u64>, key_path: &Path) -> Result<(), HlsError> {
    let (mut key, mut blocks) = ([0; AES_BLOCK_BYTES], [[0; AES_BLOCK_BYTES]; 2]);
    let mut key_file = File::open(key_path).map_err(HlsError::for_path(key_path))?;
    key_file.read_exact(&mut key).map_err(|_| HlsError::ShortKey(key_path.to_owned()))?;
    let error = HlsError::Ciphertext { path: path.to_owned(), key_path: key_path.to_owned() };
    let (size_bytes, tail) = (range.end - range.start, blocks.as_flattened_mut());
    if !size_bytes.is_multiple_of(AES_BLOCK_BYTES as u64) {
        return Err(error);
    } else if size_bytes < tail.len() as u64 {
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
