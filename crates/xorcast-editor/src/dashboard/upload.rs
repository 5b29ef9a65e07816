//! Streams a browser's upload to an origin's endpoint for a publication in one request.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, RawQuery};
use axum::http::{HeaderMap, StatusCode, header};
use futures_util::future::select_ok;
use serde::Deserialize;
use xorcast_api::{ApiError, ErrorBody, KnownClipIds, PUBLICATIONS_PATH, UPLOAD_CHECK_PATH, UploadResult};
use xorcast_coding::validate_clip_size;
use xorcast_config::{Address, ServerRole};
use xorcast_net::build_https_client;
use xorcast_proto::{validate_clip_id, validate_title};

use super::caller::Caller;
use super::clip_row::ClipRow;
use super::error::EditingError;

const CHECK_TIMEOUT: Duration = Duration::from_secs(15);
/// Covers the upload, ffmpeg and the commit. It ends the wait for an origin that has been paused.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Deserialize)]
pub(super) struct UploadPlan {
    clip_id: String,
    title: Option<String>,
    size_bytes: u64,
}

/// Refuses what an origin would refuse before the body, because a browser reports a response in the middle of an upload
/// as a lost connection. Returns the clip that the upload would replace.
pub(super) async fn check_upload(
    caller: Caller,
    Json(mut plan): Json<UploadPlan>,
) -> Result<Json<Option<ClipRow>>, EditingError> {
    validate_clip_id(&plan.clip_id).map_err(create_input_error)?;
    plan.title.as_deref().map_or(Ok(()), validate_title).map_err(create_input_error)?;
    validate_clip_size(caller.config.venue.geometry, plan.size_bytes).map_err(create_input_error)?;
    let clips = caller.api.list_clips().await?;
    select_origin(&caller).await?;
    KnownClipIds::new(clips.iter().map(|clip| clip.clip_id.clone())).resolve_id(&mut plan.clip_id);
    Ok(Json(clips.into_iter().find(|clip| clip.clip_id == plan.clip_id).map(ClipRow::from)))
}

pub(super) async fn forward_upload(
    caller: Caller,
    Path(clip_id): Path<String>,
    RawQuery(query): RawQuery,
    mut headers: HeaderMap,
    body: Body,
) -> Result<Json<UploadResult>, EditingError> {
    validate_clip_id(&clip_id).map_err(create_input_error)?;
    let (client, address) = select_origin(&caller).await?;
    let url = address.format_url(&PUBLICATIONS_PATH.replace("/{clip_id}", ""));
    let mut url = reqwest::Url::parse(&url).map_err(create_unavailable_error)?;
    url.path_segments_mut().expect("an HTTPS URL has a path").push(&clip_id);
    url.set_query(query.as_deref());
    let headers =
        [header::CONTENT_TYPE, header::CONTENT_LENGTH].map(|name| Some((name.clone(), headers.remove(name)?)));
    let request = client.put(url).headers(headers.into_iter().flatten().collect()).timeout(PUBLICATION_TIMEOUT);
    let response = send_to_origin(request.body(reqwest::Body::wrap_stream(body.into_data_stream()))).await?;
    response.json().await.map(Json).map_err(convert_transport_error)
}

/// Returns a client with the caller's token, and the first origin that permits its upload.
async fn select_origin(caller: &Caller) -> Result<(reqwest::Client, &Address), EditingError> {
    let client = build_https_client(&caller.config, ServerRole::Origin, Some(&caller.token));
    let client = client.map_err(create_unavailable_error)?;
    let checks = caller.config.origins.iter().map(|origin| {
        let request = client.get(origin.http_address.format_url(UPLOAD_CHECK_PATH)).timeout(CHECK_TIMEOUT);
        Box::pin(async move { send_to_origin(request).await.map(|_| &origin.http_address) })
    });
    let (address, _) = select_ok(checks).await?;
    Ok((client, address))
}

async fn send_to_origin(request: reqwest::RequestBuilder) -> Result<reqwest::Response, EditingError> {
    let response = request.send().await.map_err(convert_transport_error)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = response.json().await.unwrap_or_else(|_| ErrorBody { error: status.to_string(), code: None });
    Err(EditingError { status, body })
}

fn convert_transport_error(error: reqwest::Error) -> EditingError {
    match error.into() {
        ApiError::Unavailable { causes } => {
            create_unavailable_error(format!("the origin does not answer at {}", causes.join("; ")))
        }
        error => error.into(),
    }
}

fn create_input_error(cause: impl ToString) -> EditingError {
    EditingError::new(StatusCode::UNPROCESSABLE_ENTITY, cause)
}

fn create_unavailable_error(cause: impl ToString) -> EditingError {
    EditingError::new(StatusCode::SERVICE_UNAVAILABLE, cause)
}
