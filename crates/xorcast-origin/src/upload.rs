//! Whole clips: uploads from editors, and downloads by other origins.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use futures_util::TryStreamExt;
use tokio::sync::Semaphore;
use xorcast_coding::{ManifestError, build_manifest, validate_clip_size};
use xorcast_net::Scope;
use xorcast_proto::{Geometry, Manifest, Signed};

use crate::clip::build_clip_file;
use crate::http::{HttpError, parse_clip_hash};
use crate::run_blocking;
use crate::server::Context;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns permits, in KiB, for the uploads in memory: as much as the largest clip. Further uploads wait.
pub fn create_upload_permits(geometry: Geometry) -> Semaphore {
    Semaphore::new(geometry.max_clip_bytes().div_ceil(1024) as usize)
}

/// Stores a clip durably and returns its signed manifest. Repeating an upload replaces a damaged copy.
pub async fn put_clip(
    State(context): State<Arc<Context>>,
    Path(clip_hash): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Signed<Manifest>>, HttpError> {
    check_editor(State(context.clone()), headers).await?;
    let (clip_hash, geometry) = (parse_clip_hash(&clip_hash)?, context.config.venue.geometry);
    let size_bytes = (body.size_hint().exact())
        .ok_or_else(|| HttpError::new(StatusCode::LENGTH_REQUIRED, "the upload has no Content-Length"))?;
    validate_clip_size(geometry, size_bytes)?;
    let _permit = context.upload_permits.acquire_many(size_bytes.div_ceil(1024) as u32).await;
    let (clip, context) = (read_body(body, size_bytes as usize).await?, context.clone());
    run_blocking(move || {
        let manifest = build_manifest(&clip, geometry, None)?;
        if manifest.clip_hash != clip_hash {
            return Err(ManifestError::ClipHashMismatch { expected: clip_hash, actual: manifest.clip_hash }.into());
        }
        context.collector.record_upload(&clip_hash);
        context.library.store.write_clip(&clip_hash, &build_clip_file(&manifest, &clip))?;
        Ok(Json(context.signing_key.sign(manifest)))
    })
    .await
}

/// Succeeds if the token may upload. A client that is refused in the middle of an upload can miss the reason.
pub async fn check_editor(State(context): State<Arc<Context>>, headers: HeaderMap) -> Result<(), HttpError> {
    Ok(context.access.authenticate_request(&headers)?.require_scope(Scope::Editor)?)
}

async fn read_body(body: Body, size_bytes: usize) -> Result<Vec<u8>, HttpError> {
    let (mut chunks, mut content) = (body.into_data_stream(), Vec::with_capacity(size_bytes));
    loop {
        match tokio::time::timeout(READ_TIMEOUT, chunks.try_next()).await {
            Ok(Ok(Some(chunk))) => content.extend_from_slice(&chunk),
            Ok(Ok(None)) => return Ok(content),
            Ok(Err(error)) => return Err(HttpError::new(StatusCode::BAD_REQUEST, error)),
            Err(_) => {
                return Err(HttpError::new(
                    StatusCode::REQUEST_TIMEOUT,
                    format!("no data arrived for {READ_TIMEOUT:?}"),
                ));
            }
        }
    }
}

pub async fn get_clip(
    State(context): State<Arc<Context>>,
    Path(clip_hash): Path<String>,
    headers: HeaderMap,
) -> Result<Bytes, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    Ok(context.library.read_content(parse_clip_hash(&clip_hash)?).await?)
}
