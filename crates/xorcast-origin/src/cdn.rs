//! Fills through a CDN: the objects, the authorizations that phones present for them, and the CDN's check of those.
//!
//! The CDN has no credential. It forwards a phone's authorization, and its misses pass the pacer like any free fill.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{Extensions, HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use futures_util::future::join_all;
use xorcast_api::Phase;
use xorcast_coding::format_hash;
use xorcast_net::{ConnectionClass, get_timestamp};
use xorcast_origin_client::fill_objects::{
    AUTHORIZATION_HEADER, Authorizations, FillAuthorization, MAX_AUTHORIZED_CLIPS, count_object_pieces, format_key_id,
};
use xorcast_origin_client::protocol::FILL_PART_SEPARATOR;
use xorcast_proto::Hash;

use crate::context::Context;
use crate::fill::{BodyContent, load_body};
use crate::http_error::{HttpError, parse_path_hash};
use crate::offline::{get_download_purpose, is_offline_play, require_no_match};
use crate::paced_socket::{get_connection, pace_socket};
use crate::request_values::{parse_parts, parse_range};
use crate::serving::{DownloadPurpose, authorize_download, build_unknown_catalog_error};

/// A CDN may reuse a permission for this many seconds.
const MAX_PERMISSION_AGE_S: u64 = 10;

fn get_unix_seconds() -> u64 {
    get_timestamp().0 / 1_000_000
}

/// Reads the catalog after the request has arrived, so no authorization follows a takedown.
pub async fn issue_authorizations(
    State(context): State<Arc<Context>>,
    Path(encoding_hashes): Path<String>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    context.access.authenticate_request(&headers)?.require_phone()?;
    let encoding_hashes: Vec<_> =
        encoding_hashes.split(FILL_PART_SEPARATOR).map(parse_path_hash).collect::<Result<_, _>>()?;
    if encoding_hashes.len() > MAX_AUTHORIZED_CLIPS {
        let message = format!("the path has {} hashes; the limit is {MAX_AUTHORIZED_CLIPS}", encoding_hashes.len());
        return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
    }
    // The phone then uses the origin without waiting for the catalog's timeout.
    if is_offline_play(&headers) && context.access.get_phase().is_none() {
        return Err(HttpError::for_unknown_phase());
    }
    let catalog = context.surveyor.read_current_catalog().await.ok_or_else(build_unknown_catalog_error)?;
    if is_offline_play(&headers) {
        require_no_match(&context)?;
    } else if context.access.get_phase().ok_or_else(HttpError::for_unknown_phase)? != Phase::Placement {
        return Err(HttpError::new(StatusCode::FORBIDDEN, "a fill needs a grant outside the placement phase"));
    }
    let now_s = get_unix_seconds();
    let decide = async |hash| authorize_download(&context, get_download_purpose(&headers), &hash).await.map(|_| hash);
    // A CDN serves no replaced version. The refused hashes share one further read of the catalog.
    let is_current = |hash: &Hash| catalog.list_clips_with_hash(hash).next().is_some();
    let served_hashes =
        join_all(encoding_hashes.into_iter().filter(is_current).map(decide)).await.into_iter().flatten();
    let authorize = |hash| (format_hash(&hash), FillAuthorization::new(hash, now_s).sign(&context.signing_key));
    let authorizations = served_hashes.map(authorize).collect();
    let answer = Authorizations { key_id: format_key_id(&context.signing_key), authorizations };
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(answer)).into_response())
}

/// Returns the seconds for which the request's authorization stays valid.
async fn check_authorization(context: &Context, encoding_hash: Hash, headers: &HeaderMap) -> Result<u64, HttpError> {
    let refuse = |cause: &str| HttpError::new(StatusCode::FORBIDDEN, cause);
    let text = headers.get(AUTHORIZATION_HEADER).and_then(|value| value.to_str().ok());
    let text = text.ok_or_else(|| refuse("the request has no header Xorcast-Fill-Authorization"))?;
    let authorization = FillAuthorization::verify(text, encoding_hash, &context.config.trust.origin_key)
        .ok_or_else(|| refuse("the authorization is not valid for this clip version"))?;
    let validity = match authorize_download(context, DownloadPurpose::Fill, &encoding_hash).await {
        Ok(validity) => validity,
        // A cache's check takes any status but 401 and 403 for a fault.
        Err(error) if error.status == StatusCode::NOT_FOUND => {
            return Err(refuse("the clip version is not in the catalog"));
        }
        Err(error) => return Err(error),
    };
    match authorization.expires_at_s.saturating_sub(get_unix_seconds()) {
        0 => Err(refuse("the authorization has expired")),
        remaining_s => Ok(remaining_s.min(validity.as_secs())),
    }
}

pub async fn get_permission(
    State(context): State<Arc<Context>>,
    Path(encoding_hash): Path<String>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    // A cache counts whole seconds.
    let remaining_s =
        check_authorization(&context, parse_path_hash(&encoding_hash)?, &headers).await?.saturating_sub(1);
    let cache_control = format!("max-age={}", remaining_s.min(MAX_PERMISSION_AGE_S));
    Ok(([(header::CACHE_CONTROL, cache_control.as_str()), (header::VARY, AUTHORIZATION_HEADER)], "ok\n")
        .into_response())
}

pub async fn get_object(
    State(context): State<Arc<Context>>,
    Path((key_id, encoding_hash, piece_list)): Path<(String, String, String)>,
    headers: HeaderMap,
    extensions: Extensions,
) -> Result<Response, HttpError> {
    check_authorization(&context, parse_path_hash(&encoding_hash)?, &headers).await?;
    if key_id != format_key_id(&context.signing_key) {
        return Err(HttpError::new(StatusCode::NOT_FOUND, "this origin signs with another key than the path names"));
    }
    let connection = get_connection(&extensions);
    connection.inspect(|connection| connection.set_class(ConnectionClass::Preemptible));
    let parts = parse_parts(&encoding_hash, &piece_list, count_object_pieces(context.config.venue.geometry))
        .map_err(|message| HttpError::new(StatusCode::BAD_REQUEST, message))?;
    let reader = load_body(&context, &parts, BodyContent { has_digests: true, has_pieces: true }).await?;
    let object_bytes = reader.count_remaining();
    let mut response = Response::builder()
        .header(header::CONTENT_TYPE, "application/octet-stream")
        .header(header::ACCEPT_RANGES, "bytes")
        .header(header::ETAG, format!("\"{key_id}\""));
    let range = match parse_range(&headers, object_bytes) {
        Some(range) if range.is_empty() => {
            let error =
                HttpError::new(StatusCode::RANGE_NOT_SATISFIABLE, format!("the object has {object_bytes} bytes"));
            return Ok(([(header::CONTENT_RANGE, format!("bytes */{object_bytes}"))], error).into_response());
        }
        Some(range) => {
            let content_range = format!("bytes {}-{}/{object_bytes}", range.start, range.end - 1);
            response = response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
            range
        }
        None => 0..object_bytes,
    };
    context.metrics.cdn_fill_bytes.inc_by(range.len() as u64);
    connection.inspect(|connection| pace_socket(context.clone(), connection, None));
    let response = response
        .header(header::CACHE_CONTROL, "public, max-age=31536000, immutable, no-transform")
        .header(header::CONTENT_LENGTH, range.len());
    let mut offset = 0;
    let chunks = reader.into_stream().map_ok(move |chunk| {
        let [start, end] = [range.start, range.end].map(|limit| limit.saturating_sub(offset).min(chunk.len()));
        offset += chunk.len();
        chunk.slice(start..end)
    });
    Ok(response.body(Body::from_stream(chunks)).expect("the headers are ASCII"))
}
