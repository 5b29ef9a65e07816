//! Gives a replica the digests of a clip's placed pieces, so that phones need no origin for pieces from the radio.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use xorcast_net::Scope;
use xorcast_origin_core::ClipPieces;
use xorcast_proto::{FetchRejection, PieceIndex};

use crate::codeword::Purpose;
use crate::context::Context;
use crate::http_error::{HttpError, parse_path_hash};

pub async fn get_piece_digests(
    State(context): State<Arc<Context>>,
    Path((encoding_hash, piece_count)): Path<(String, u32)>,
    headers: HeaderMap,
) -> Result<Vec<u8>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    let pieces = Vec::from_iter((0..=PieceIndex::MAX).take(piece_count as usize));
    let clip = context.library.load_pieces(parse_path_hash(&encoding_hash)?, &pieces, Purpose::Fill).await?;
    if piece_count > clip.get_manifest().code_piece_count {
        return Err(FetchRejection::InvalidQuery.into());
    }
    Ok(pieces.into_iter().flat_map(|piece| clip.get_piece_digest(piece)).collect())
}
