//! Fills: pieces for placement, preceded by a signature over their hashes.
//!
//! In the placement phase any phone can download without limit. Otherwise a fill needs a grant, and its body is paced
//! under the cap at the lowest priority.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use xorcast_api::Phase;
use xorcast_coding::digest_piece_list;
use xorcast_origin_client::protocol::{
    FILL_GRANT_HEADER, FILL_PART_SEPARATOR, FILL_SIGNATURE_BYTES, MAX_FILL_PARTS, get_max_fill_pieces,
    parse_fill_grant, parse_piece_list,
};
use xorcast_origin_core::{ClipPieces, OriginOutput, VerifiedFill, verify_fill};
use xorcast_proto::{FetchRejection, Hash, OriginResponse, PieceIndex};

use crate::clip::StoredClip;
use crate::http::{HttpError, parse_clip_hash};
use crate::pacer::{Command, PacedConnection};
use crate::server::Context;

/// Upper bound on a response's status line and headers.
const HTTP_HEADER_BYTES: usize = 200;
/// A free fill is copied out of the store in chunks of this size, so a slow phone holds little memory.
const FREE_CHUNK_BYTES: usize = 64 << 10;
const PREFETCH_PIECES: usize = 32;
/// Beyond this offset in a piece, the processor's own prefetcher has taken over.
const PREFETCH_BYTES: usize = 2048;
const CACHE_LINE_BYTES: usize = 64;

pub async fn get_pieces(
    State(context): State<Arc<Context>>,
    Path((clip_hashes, piece_lists)): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let capped_fill = authorize_fill(&context, &headers)?;
    let parts = parse_parts(&clip_hashes, &piece_lists, get_max_fill_pieces(context.config.venue.geometry))?;
    let (mut clips, mut pieces) = (Vec::new(), Vec::new());
    for (clip_hash, clip_pieces) in &parts {
        let clip = context.library.load_pieces(*clip_hash, clip_pieces).await?;
        if clip_pieces.iter().any(|&piece| u32::from(piece) >= clip.get_manifest().code_piece_count) {
            return Err(FetchRejection::InvalidQuery.into());
        }
        pieces.extend(clip_pieces.iter().map(|&piece| (clips.len(), piece)));
        clips.push(clip);
    }
    let digests: Vec<_> = pieces.iter().map(|&(clip_index, piece)| clips[clip_index].get_piece_digest(piece)).collect();
    // The statement names the first clip, and each digest covers the hash of its own clip.
    let signature = context.signing_key.sign(digest_piece_list(&parts[0].0, &digests)).signature;
    let mut reader = BodyReader { signature, clips, pieces, checked_count: 0, offset: 0 };
    // Damage in the first group becomes a status code. Later damage aborts the body.
    reader.check_next_group()?;
    let headers = [
        (header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
        (header::CACHE_CONTROL, HeaderValue::from_static("public, max-age=31536000, immutable")),
        (header::CONTENT_LENGTH, reader.count_remaining().into()),
    ];
    if capped_fill.is_none() {
        context.metrics.free_fill_bytes.inc_by(reader.count_remaining() as u64);
    }
    let body = match capped_fill {
        Some(fill) => pace_body(&context, fill, reader).await?,
        None => Body::from_stream(stream::iter(std::iter::from_fn(move || {
            (reader.count_remaining() > 0).then(|| reader.read_chunk(FREE_CHUNK_BYTES))
        }))),
    };
    Ok((headers, body).into_response())
}

/// Reads one byte of each leading cache line, so that the cache and TLB misses of scattered `pieces` overlap.
fn prefetch_pieces(pieces: &[&[u8]]) {
    for offset in (0..PREFETCH_BYTES).step_by(CACHE_LINE_BYTES) {
        std::hint::black_box(pieces.iter().map_while(|piece| piece.get(offset)).fold(0, |parity, byte| parity ^ byte));
    }
}

/// Returns at least one clip, each with at least one piece.
fn parse_parts(
    clip_hashes: &str,
    piece_lists: &str,
    max_pieces: usize,
) -> Result<Vec<(Hash, Vec<PieceIndex>)>, HttpError> {
    let (clip_hashes, piece_lists) = (clip_hashes.split(FILL_PART_SEPARATOR), piece_lists.split(FILL_PART_SEPARATOR));
    let (hash_count, list_count) = (clip_hashes.clone().count(), piece_lists.clone().count());
    if hash_count != list_count || hash_count > MAX_FILL_PARTS {
        let message = format!(
            "the path has {hash_count} clip hashes and {list_count} piece lists; \
             expected equal counts of at most {MAX_FILL_PARTS}"
        );
        return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
    }
    let (mut parts, mut remaining_count) = (Vec::new(), max_pieces);
    for (clip_hash, piece_list) in clip_hashes.zip(piece_lists) {
        let clip_hash = parse_clip_hash(clip_hash)?;
        let Some(pieces) = parse_piece_list(piece_list).filter(|pieces| (1..=remaining_count).contains(&pieces.len()))
        else {
            let message = format!("expected non-empty base64url piece lists of at most {max_pieces} indexes in total");
            return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
        };
        remaining_count -= pieces.len();
        parts.push((clip_hash, pieces));
    }
    Ok(parts)
}

/// Returns `None` for a free fill.
fn authorize_fill(context: &Context, headers: &HeaderMap) -> Result<Option<VerifiedFill>, HttpError> {
    let phone = context.access.authenticate_request(headers)?.require_phone()?;
    match (context.access.get_phase(), headers.get(FILL_GRANT_HEADER)) {
        (Some(Phase::Placement), _) => Ok(None),
        (_, Some(value)) => {
            let grant = parse_fill_grant(value.as_bytes()).ok_or(FetchRejection::Unauthorized)?;
            Ok(Some(verify_fill(&context.config.trust.coordinator_key, phone, &grant)?))
        }
        (Some(_), None) => {
            Err(HttpError::new(StatusCode::FORBIDDEN, "a fill needs a grant outside the placement phase"))
        }
        (None, None) => Err(HttpError::for_unknown_phase()),
    }
}

/// Waits for the first chunk, so that a rejection becomes a status code.
async fn pace_body(context: &Context, fill: VerifiedFill, reader: BodyReader) -> Result<Body, FetchRejection> {
    let connection = context.pacer.open_connection().await;
    let byte_count = (reader.count_remaining() - FILL_SIGNATURE_BYTES) as u64;
    let header_bytes = (HTTP_HEADER_BYTES + FILL_SIGNATURE_BYTES) as u64;
    context.pacer.send_command(Command::Fill { connection: connection.id, fill, byte_count, header_bytes }).await;
    let mut paced = PacedReader { reader, connection, permitted_bytes: 0 };
    let first_chunk = paced.receive_chunk().await?;
    let later_chunks = stream::try_unfold(paced, |mut paced| async move {
        match paced.reader.count_remaining() {
            0 => Ok(None),
            _ => paced.receive_chunk().await.map(|chunk| Some((chunk, paced))),
        }
    });
    Ok(Body::from_stream(stream::iter([Ok(first_chunk)]).chain(later_chunks)))
}

struct PacedReader {
    reader: BodyReader,
    connection: PacedConnection,
    /// Includes the HTTP header.
    permitted_bytes: usize,
}

impl PacedReader {
    async fn receive_chunk(&mut self) -> Result<Bytes, FetchRejection> {
        match self.connection.outputs.recv().await {
            Some(OriginOutput::SendFill { byte_count, charged_bytes, .. }) => {
                self.connection.report_flush(charged_bytes).await;
                self.permitted_bytes += byte_count as usize;
                self.reader.read_chunk(self.permitted_bytes.saturating_sub(HTTP_HEADER_BYTES) - self.reader.offset)
            }
            Some(OriginOutput::Send { response: OriginResponse::Rejected { reason, .. }, .. }) => Err(reason),
            _ => Err(FetchRejection::Unavailable),
        }
    }
}

struct BodyReader {
    signature: [[u8; 32]; 2],
    clips: Vec<Arc<StoredClip>>,
    /// Each piece with its index in `clips`.
    pieces: Vec<(usize, PieceIndex)>,
    /// This many leading `pieces` have passed their checksum.
    checked_count: usize,
    offset: usize,
}

impl BodyReader {
    fn piece_bytes(&self) -> usize {
        self.clips[0].get_manifest().geometry.piece_bytes() as usize
    }

    fn count_remaining(&self) -> usize {
        FILL_SIGNATURE_BYTES + self.pieces.len() * self.piece_bytes() - self.offset
    }

    fn get_piece(&self, (clip_index, piece): (usize, PieceIndex)) -> &[u8] {
        self.clips[clip_index].get_piece(piece)
    }

    /// A group is checked just before it is copied, so that it is read from memory only once.
    fn check_next_group(&mut self) -> Result<(), FetchRejection> {
        let group = &self.pieces[self.checked_count..self.pieces.len().min(self.checked_count + PREFETCH_PIECES)];
        prefetch_pieces(&Vec::from_iter(group.iter().map(|&piece| self.get_piece(piece))));
        if !group.iter().all(|&(clip_index, piece)| self.clips[clip_index].is_piece_intact(piece)) {
            return Err(FetchRejection::Unavailable);
        }
        self.checked_count += group.len();
        Ok(())
    }

    fn read_chunk(&mut self, max_bytes: usize) -> Result<Bytes, FetchRejection> {
        let (chunk_bytes, piece_bytes) = (max_bytes.min(self.count_remaining()), self.piece_bytes());
        let mut chunk = Vec::with_capacity(chunk_bytes);
        while chunk.len() < chunk_bytes {
            let available = match self.offset.checked_sub(FILL_SIGNATURE_BYTES) {
                Some(offset) => {
                    if offset / piece_bytes >= self.checked_count {
                        self.check_next_group()?;
                    }
                    &self.get_piece(self.pieces[offset / piece_bytes])[offset % piece_bytes..]
                }
                None => &self.signature.as_flattened()[self.offset..],
            };
            let byte_count = available.len().min(chunk_bytes - chunk.len());
            chunk.extend_from_slice(&available[..byte_count]);
            self.offset += byte_count;
        }
        Ok(chunk.into())
    }
}
