//! Parses the paths of fills and the ranges of downloads.

use std::ops::Range;

use axum::http::{HeaderMap, header};
use xorcast_coding::parse_hash;
use xorcast_origin_client::protocol::{FILL_PART_SEPARATOR, MAX_FILL_PARTS, parse_piece_list};
use xorcast_proto::{Hash, PieceIndex};

pub const INVALID_HASH_MESSAGE: &str = "the hash in the path is not 64 hexadecimal digits";

/// Returns at least one clip, each with at least one piece.
pub fn parse_parts(
    encoding_hashes: &str,
    piece_lists: &str,
    max_pieces: usize,
) -> Result<Vec<(Hash, Vec<PieceIndex>)>, String> {
    let (encoding_hashes, piece_lists) =
        (encoding_hashes.split(FILL_PART_SEPARATOR), piece_lists.split(FILL_PART_SEPARATOR));
    let (hash_count, list_count) = (encoding_hashes.clone().count(), piece_lists.clone().count());
    if hash_count != list_count || hash_count > MAX_FILL_PARTS {
        let message = format!(
            "the path has {hash_count} hashes and {list_count} piece lists; \
             expected equal counts of at most {MAX_FILL_PARTS}"
        );
        return Err(message);
    }
    let (mut parts, mut remaining_count) = (Vec::new(), max_pieces);
    for (encoding_hash, piece_list) in encoding_hashes.zip(piece_lists) {
        let encoding_hash = parse_hash(encoding_hash).ok_or(INVALID_HASH_MESSAGE)?;
        let Some(pieces) = parse_piece_list(piece_list).filter(|pieces| (1..=remaining_count).contains(&pieces.len()))
        else {
            let message = format!("expected non-empty base64url piece lists of at most {max_pieces} indexes in total");
            return Err(message);
        };
        remaining_count -= pieces.len();
        parts.push((encoding_hash, pieces));
    }
    Ok(parts)
}

/// Returns the part of the object in a header with one byte range. Any other header is ignored, as RFC 9110 permits.
pub fn parse_range(headers: &HeaderMap, object_bytes: usize) -> Option<Range<usize>> {
    let (first, last) = headers.get(header::RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    let last: usize = if last.is_empty() { usize::MAX } else { last.parse().ok()? };
    Some(first.parse().ok()?..object_bytes.min(last.saturating_add(1)))
}

/// Returns `N` of `Range: bytes=N-`. HTTP lets a server ignore any other range.
pub fn parse_range_start(headers: &HeaderMap) -> Option<usize> {
    headers.get(header::RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.strip_suffix('-')?.parse().ok()
}
