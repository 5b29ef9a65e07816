//! Whole clips: uploads from editors, and downloads by editors and other origins.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use xorcast_coding::{ManifestError, hash_encoding};
use xorcast_net::Scope;
use xorcast_origin_client::Inspection;
use xorcast_origin_client::protocol::{format_playback_header, parse_playback_header};
use xorcast_proto::{Hash, Manifest, Playback, Signed};

use crate::clip_file::{ContentReader, draft_manifest};
use crate::context::Context;
use crate::disk_monitor::DiskFault;
use crate::http_error::{HttpError, parse_path_hash};
use crate::ingest::receive_content;
use crate::inspection::inspect_content;
use crate::surveyor::Survey;
use crate::{lock_mutex, run_blocking};

/// Stores a clip durably and returns its signed manifest. Repeating an upload replaces a damaged copy.
/// A truncated or damaged container gets no manifest, so it cannot be published.
///
/// The body is read at once, whatever else the origin does: a client's TCP gives up on a window that stays closed.
pub async fn put_clip(
    State(context): State<Arc<Context>>,
    Path(clip_hash): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Signed<Manifest>>, HttpError> {
    let playback = parse_playback_header(&headers);
    check_editor(State(context.clone()), headers).await?;
    let playback = playback.map_err(|message| HttpError::new(StatusCode::BAD_REQUEST, message))?;
    tokio::select! {
        result = store_upload(&context, parse_path_hash(&clip_hash)?, playback, body) => result.map(Json),
        fault = context.disk_monitor.wait_for_stall() => Err(fault.into()),
    }
}

async fn store_upload(
    context: &Context,
    clip_hash: Hash,
    playback: Option<Playback>,
    body: Body,
) -> Result<Signed<Manifest>, HttpError> {
    let library = &context.library;
    let size_bytes = (body.size_hint().exact())
        .ok_or_else(|| HttpError::new(StatusCode::LENGTH_REQUIRED, "the upload has no Content-Length"))?;
    let mut draft = draft_manifest(context.config.venue.geometry, size_bytes, playback)?;
    let content = library.allocate_content(size_bytes).await?;
    draft.clip_hash = receive_content(body.into_data_stream(), content.clone()).await?;
    if draft.clip_hash != clip_hash {
        return Err(ManifestError::ClipHashMismatch { expected: clip_hash, actual: draft.clip_hash }.into());
    }
    let (encoding_hash, inspection) = (hash_encoding(&draft), inspect_content(&draft, content.clone(), None).await?);
    // An earlier release can have published such a file, and an upload must still repair it.
    let is_published = |survey: Arc<Survey>| survey.catalog.iter().any(|clip| clip.encoding_hash == encoding_hash);
    if let Inspection::Invalid(cause) = &inspection
        && !context.surveyor.get_survey().is_some_and(is_published)
    {
        return Err(HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, cause));
    }
    context.collector.record_upload(&encoding_hash);
    let file = library.store_clip(draft, content).await?;
    lock_mutex(&library.inspections).insert(encoding_hash, inspection);
    context.disk_monitor.record_stored_clip();
    Ok(context.signing_key.sign(file.manifest))
}

/// Succeeds if the token may upload, and the disk has not stalled. A client that is refused in the middle of an upload can miss the reason.
pub async fn check_editor(State(context): State<Arc<Context>>, headers: HeaderMap) -> Result<(), HttpError> {
    context.access.require_editor(context.access.authenticate_request(&headers)?).await?;
    context
        .disk_monitor
        .get_fault()
        .filter(|fault| *fault == DiskFault::Stalled)
        .map_or(Ok(()), |fault| Err(fault.into()))
}

/// Sends the published file. Damage in the first chunk becomes a status code; later damage aborts the body.
pub async fn get_clip(
    State(context): State<Arc<Context>>,
    Path(encoding_hash): Path<String>,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let claims = context.access.authenticate_request(&headers)?;
    if claims.require_scope(Scope::Origin).is_err() {
        context.access.require_editor(claims).await?;
    }
    let clip = context.library.get_local_clip(parse_path_hash(&encoding_hash)?).await?;
    let mut headers = format_playback_header(clip.file.manifest.playback.as_ref());
    headers.insert(header::CONTENT_LENGTH, clip.file.manifest.size_bytes.into());
    let mut chunks = Box::pin(stream::try_unfold(ContentReader::new(clip.file.clone()), move |mut reader| {
        let clip = clip.clone();
        run_blocking(move || match reader.read_chunk() {
            Ok(chunk) => Ok(chunk.map(|chunk| (chunk, reader))),
            Err(cause) => Err(clip.report_damage(cause)),
        })
    }));
    let first_chunk = chunks.next().await.transpose()?;
    Ok((headers, Body::from_stream(stream::iter(first_chunk.map(Ok)).chain(chunks))).into_response())
}
