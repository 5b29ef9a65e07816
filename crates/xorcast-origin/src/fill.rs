//! Fills: a signature over the hashes of pieces for placement, followed by the pieces, by their hashes, or by nothing.
//!
//! In the placement phase any phone can download at the link's rate, and what remains after that phase is under the cap.
//! In another phase a fill needs a grant, and its body is paced under the cap at the lowest priority.
//! The download of an offline play is a fill that needs no grant while the match is closed either.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{Extensions, HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::{self, Stream, StreamExt};
use xorcast_api::Phase;
use xorcast_coding::digest_piece_list;
use xorcast_origin_client::protocol::{
    CHANNEL_HEADER, FILL_GRANT_HEADER, FILL_SIGNATURE_BYTES, FillResource, get_max_fill_pieces, parse_fill_grant,
};
use xorcast_origin_core::{ClipPieces, VerifiedFill, verify_fill};
use xorcast_proto::{ChannelId, FetchRejection, Hash, PieceIndex};

use crate::clip::StoredClip;
use crate::codeword::Purpose;
use crate::context::Context;
use crate::http_error::HttpError;
use crate::offline::{get_download_purpose, is_offline_play, require_no_match};
use crate::paced_socket::{get_connection, pace_socket};
use crate::pacer::{Command, PacedConnection};
use crate::request_values::parse_parts;
use crate::run_blocking;
use crate::serving::authorize_download;

/// Upper bound on a response's status line and headers.
pub const HTTP_HEADER_BYTES: usize = 200;
/// A free fill is copied out of the store in chunks of about this size, so a slow phone holds little memory.
pub const FREE_CHUNK_BYTES: usize = 64 << 10;

pub async fn get_fill(
    State(context): State<Arc<Context>>,
    Path((encoding_hashes, resource_name, piece_lists)): Path<(String, String, String)>,
    headers: HeaderMap,
    extensions: Extensions,
) -> Result<Response, HttpError> {
    let resource = FillResource::ALL.into_iter().find(|resource| resource.as_str() == resource_name);
    let resource = resource
        .ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "expected pieces, signature or digests after the hash"))?;
    let capped_fill = authorize_fill(&context, &headers)?;
    let channel = headers.get(CHANNEL_HEADER).map(parse_channel).transpose()?;
    let parts = parse_parts(&encoding_hashes, &piece_lists, get_max_fill_pieces(context.config.venue.geometry))
        .map_err(|message| HttpError::new(StatusCode::BAD_REQUEST, message))?;
    for (encoding_hash, _) in &parts {
        authorize_download(&context, get_download_purpose(&headers), encoding_hash).await?;
    }
    let content =
        BodyContent { has_digests: resource == FillResource::Digests, has_pieces: resource == FillResource::Pieces };
    let reader = load_body(&context, &parts, content).await?;
    if capped_fill.is_none() {
        context.metrics.free_fill_bytes.inc_by(reader.count_remaining() as u64);
        get_connection(&extensions).inspect(|connection| pace_socket(context.clone(), connection, channel));
    }
    let headers = [
        (header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
        (header::CACHE_CONTROL, HeaderValue::from_static("private, max-age=31536000, immutable")),
        (header::CONTENT_LENGTH, reader.count_remaining().into()),
    ];
    let body = match capped_fill {
        Some(fill) => pace_body(&context, fill.with_channel(channel), reader).await?,
        None => Body::from_stream(reader.into_stream()),
    };
    Ok((headers, body).into_response())
}

/// What follows the signature.
pub struct BodyContent {
    pub has_digests: bool,
    pub has_pieces: bool,
}

pub async fn load_body(
    context: &Context,
    parts: &[(Hash, Vec<PieceIndex>)],
    content: BodyContent,
) -> Result<BodyReader, HttpError> {
    let (mut clips, mut pieces) = (Vec::new(), Vec::new());
    for (encoding_hash, clip_pieces) in parts {
        let clip = context.library.load_pieces(*encoding_hash, clip_pieces, Purpose::Fill).await?;
        if clip_pieces.iter().any(|&piece| u32::from(piece) >= clip.get_manifest().code_piece_count) {
            return Err(FetchRejection::InvalidQuery.into());
        }
        pieces.extend(clip_pieces.iter().map(|&piece| (clips.len(), piece)));
        clips.push(clip);
    }
    let digests: Vec<_> = pieces.iter().map(|&(clip_index, piece)| clips[clip_index].get_piece_digest(piece)).collect();
    // The statement names the first clip, and each digest covers the hash of its own clip.
    let signature = context.signing_key.sign(digest_piece_list(&parts[0].0, &digests)).signature;
    let sent_digests = if content.has_digests { digests.as_flattened() } else { &[] };
    pieces.retain(|_| content.has_pieces);
    let buffer = [signature.as_flattened(), sent_digests].concat();
    let reader = BodyReader { clips, pieces: pieces.into_iter(), buffer, offset: 0 };
    // Damage in the first chunk becomes a status code. Later damage aborts the body.
    Ok(reader.fill_buffer(FREE_CHUNK_BYTES).await?)
}

/// Returns `None` for a free fill.
fn authorize_fill(context: &Context, headers: &HeaderMap) -> Result<Option<VerifiedFill>, HttpError> {
    let phone = context.access.authenticate_request(headers)?.require_phone()?;
    match (context.access.get_phase(), headers.get(FILL_GRANT_HEADER)) {
        (Some(Phase::Placement), _) => Ok(None),
        _ if is_offline_play(headers) => require_no_match(context).map(|()| None),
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

fn parse_channel(value: &HeaderValue) -> Result<ChannelId, HttpError> {
    let channel = value.to_str().ok().and_then(|text| text.parse().ok()).map(ChannelId);
    let message = || format!("the header {CHANNEL_HEADER} is {value:?}; expected an unsigned 64-bit integer");
    channel.ok_or_else(|| HttpError::new(StatusCode::BAD_REQUEST, message()))
}

/// Waits for the first chunk, so that a rejection becomes a status code.
async fn pace_body(context: &Context, fill: VerifiedFill, reader: BodyReader) -> Result<Body, FetchRejection> {
    let connection = context.pacer.open_connection().await;
    let byte_count = (reader.count_remaining() - FILL_SIGNATURE_BYTES) as u64;
    let header_bytes = (HTTP_HEADER_BYTES + FILL_SIGNATURE_BYTES) as u64;
    context.pacer.send_command(Command::Fill { connection: connection.id, fill, byte_count, header_bytes }).await;
    let (first_chunk, paced) = PacedReader { reader, connection, permitted_bytes: 0 }.receive_chunk().await?;
    let later_chunks = stream::try_unfold(paced, |paced| async move {
        match paced.reader.count_remaining() {
            0 => Ok(None),
            _ => paced.receive_chunk().await.map(Some),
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
    async fn receive_chunk(mut self) -> Result<(Bytes, Self), FetchRejection> {
        self.permitted_bytes += self.connection.receive_permit().await?;
        let chunk_bytes = self.permitted_bytes.saturating_sub(HTTP_HEADER_BYTES) - self.reader.offset;
        let (chunk, reader) = self.reader.read_chunk(chunk_bytes, chunk_bytes).await?;
        Ok((chunk, Self { reader, ..self }))
    }
}

pub struct BodyReader {
    clips: Vec<Arc<StoredClip>>,
    /// Each unread piece with its index in `clips`.
    pieces: std::vec::IntoIter<(usize, PieceIndex)>,
    /// The body's bytes from `offset` up to the unread pieces.
    buffer: Vec<u8>,
    offset: usize,
}

impl BodyReader {
    fn piece_bytes(&self) -> usize {
        self.clips[0].get_manifest().geometry.piece_bytes() as usize
    }

    pub fn count_remaining(&self) -> usize {
        self.buffer.len() + self.pieces.len() * self.piece_bytes()
    }

    /// Reads on a blocking thread, so that a slow disk holds up no other task.
    async fn fill_buffer(mut self, min_bytes: usize) -> Result<Self, FetchRejection> {
        let piece_count =
            min_bytes.saturating_sub(self.buffer.len()).div_ceil(self.piece_bytes()).min(self.pieces.len());
        if piece_count == 0 {
            return Ok(self);
        }
        self.buffer.reserve_exact(piece_count * self.piece_bytes());
        run_blocking(move || {
            for (clip_index, piece) in self.pieces.by_ref().take(piece_count) {
                self.clips[clip_index]
                    .append_piece(piece, &mut self.buffer)
                    .map_err(|_| FetchRejection::Unavailable)?;
            }
            Ok(self)
        })
        .await
    }

    /// Returns at least `min_bytes` unless the body ends, and at most `max_bytes`.
    async fn read_chunk(self, min_bytes: usize, max_bytes: usize) -> Result<(Bytes, Self), FetchRejection> {
        let mut reader = self.fill_buffer(min_bytes).await?;
        let remainder = reader.buffer.split_off(max_bytes.min(reader.buffer.len()));
        reader.offset += reader.buffer.len();
        Ok((std::mem::replace(&mut reader.buffer, remainder).into(), reader))
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes, FetchRejection>> {
        stream::try_unfold(self, |reader| async move {
            match reader.count_remaining() {
                0 => Ok(None),
                _ => reader.read_chunk(FREE_CHUNK_BYTES, usize::MAX).await.map(Some),
            }
        })
    }
}
