//! Streams a browser's upload to an origin's endpoint for a publication in one request.

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, RawQuery};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use futures_util::future::select_ok;
use serde::Deserialize;
use xorcast_api::server::DrainedBody;
use xorcast_api::{
    ApiError, BASE_REVISION_HEADER, ErrorBody, IDEMPOTENCY_KEY_HEADER, KnownClipIds, PUBLICATIONS_PATH,
    UPLOAD_CHECK_PATH, UploadResult,
};
use xorcast_coding::validate_clip_size;
use xorcast_config::{Address, ServerRole};
use xorcast_net::build_https_client;
use xorcast_proto::{validate_clip_id, validate_title};

use super::caller::Caller;
use super::clip_row::ClipRow;
use super::error::EditingError;

const CHECK_TIMEOUT: Duration = Duration::from_secs(15);
/// An upload and its transcoding can take any time, so these probes detect a paused origin.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
/// The headers that describe the body, or identify the request.
const FORWARDED_HEADERS: [HeaderName; 5] = [
    header::CONTENT_TYPE,
    header::CONTENT_LENGTH,
    header::CONTENT_RANGE,
    header::CONTENT_ENCODING,
    HeaderName::from_static(IDEMPOTENCY_KEY_HEADER),
];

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
    let body = DrainedBody::new(body, &headers);
    validate_clip_id(&clip_id).map_err(create_input_error)?;
    let (client, address) = select_origin(&caller).await?;
    let url = address.format_url(&PUBLICATIONS_PATH.replace("/{clip_id}", ""));
    let mut url = reqwest::Url::parse(&url).map_err(create_unavailable_error)?;
    url.path_segments_mut().expect("an HTTPS URL has a path").push(&clip_id);
    url.set_query(query.as_deref());
    let headers = FORWARDED_HEADERS.map(|name| Some((name.clone(), headers.remove(name)?)));
    let request = client.put(url).headers(headers.into_iter().flatten().collect());
    let request = request.header(BASE_REVISION_HEADER, caller.base_revision).body(reqwest::Body::wrap_stream(body));
    let result = tokio::select! {
        result = async { send_to_origin(request).await?.json().await.map_err(convert_transport_error) } => result?,
        error = wait_until_unresponsive(&client, address) => return Err(convert_transport_error(error)),
    };
    caller.record_write().await;
    Ok(Json(result))
}

async fn wait_until_unresponsive(client: &reqwest::Client, address: &Address) -> reqwest::Error {
    let mut answered_at = Instant::now();
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        match client.get(address.format_url("/healthz")).timeout(PROBE_TIMEOUT).send().await {
            Ok(_) => answered_at = Instant::now(),
            Err(error) if answered_at.elapsed() > PROBE_TIMEOUT => return error,
            Err(_) => {}
        }
    }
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
