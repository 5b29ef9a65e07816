//! The routes that the dashboard's editor page calls. A replica and `xorcast dashboard` serve the same ones.
//!
//! They have no authority of their own: each calls the HTTP API with the request's bearer token. A browser adds that
//! header to no request by itself, and lets another site set it only after a CORS preflight, which no route answers.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::StatusCode;
use axum::middleware::{map_request, map_response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use xorcast_api::server::{DrainedBody, convert_to_json};
use xorcast_api::{ClipDetails, ClipUpdate, Phase};
use xorcast_config::ClusterConfig;

use super::caller::{Caller, ConfigSource};
use super::clip_row::ClipRow;
use super::error::EditingError;
use super::upload::{check_upload, forward_upload};
use crate::{Editor, EditorError};

/// Where the routes are mounted, below the page's path.
pub const EDITING_PATH: &str = "/api";

/// Limit on a JSON body, which has at most an ID and a title.
const MAX_JSON_BYTES: usize = 64 << 10;

/// The response to a write has its warnings.
type WriteResult = Result<Json<Vec<String>>, EditingError>;

/// `get_config` returns the latest configuration of the cluster.
pub fn build_editing_router<S>(get_config: impl Fn() -> Arc<ClusterConfig> + Send + Sync + 'static) -> Router<S> {
    Router::new()
        .route("/state", get(get_state))
        .route("/title", put(set_title))
        .route("/takedown", post(take_down_clip))
        .route("/phase", put(set_phase))
        .route("/upload-check", post(check_upload))
        .layer(map_request(drain_unread_body))
        .route("/publications/{clip_id}", put(forward_upload))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .layer(map_response(convert_to_json))
        .with_state(Arc::new(get_config) as ConfigSource)
}

/// A client that is still sending a refused body would otherwise get a broken connection instead of the error.
async fn drain_unread_body(request: Request) -> Request {
    let (parts, body) = request.into_parts();
    let body = Body::from_stream(DrainedBody::new(body, &parts.headers));
    Request::from_parts(parts, body)
}

#[derive(Serialize)]
struct EditingState {
    phase: Phase,
    can_change_phase: bool,
    /// The page states it as the base revision of its writes.
    write_revision: u64,
    /// Newest first.
    clips: Vec<ClipRow>,
}

async fn get_state(caller: Caller) -> Result<Json<EditingState>, EditingError> {
    let write_revision = caller.advance_revision().await?;
    let mut clips = caller.api.list_clips().await?;
    clips.sort_by_key(|clip| Reverse(clip.content));
    // The client stays with the replica of that linearizable read, so the phase is current too.
    let phase = caller.api.get_status().await?.phase;
    let clips = clips.into_iter().map(Into::into).collect();
    Ok(Json(EditingState { phase, can_change_phase: caller.is_operator, write_revision, clips }))
}

#[derive(Deserialize)]
struct TitleChange {
    clip_id: String,
    version: u32,
    title: String,
}

async fn set_title(caller: Caller, Json(change): Json<TitleChange>) -> WriteResult {
    let details = ClipDetails { title: Some(change.title), ..ClipDetails::default() };
    let update = ClipUpdate { clip_id: change.clip_id, version: change.version, manifest: None, details };
    caller.api.update_clips(&[update]).await?;
    Ok(finish_write(&caller).await)
}

async fn take_down_clip(caller: Caller, Json(clip_id): Json<String>) -> WriteResult {
    let editor = Editor::new(&caller.config, &caller.token);
    let mut editor = editor.map_err(|error| EditingError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    editor.api = caller.api.clone();
    let remaining_files = match editor.take_down_clips(&[clip_id]).await {
        Ok(_) => None,
        Err(error @ EditorError::FilesRemain(_)) => Some(error.to_string()),
        Err(error) => return Err(error.into()),
    };
    let mut warnings = finish_write(&caller).await;
    warnings.extend(remaining_files);
    Ok(warnings)
}

async fn set_phase(caller: Caller, Json(phase): Json<Phase>) -> WriteResult {
    caller.api.change_phase(phase, || ()).await?;
    Ok(finish_write(&caller).await)
}

/// Returns the write's warnings.
async fn finish_write(caller: &Caller) -> Json<Vec<String>> {
    caller.record_write().await;
    Json(Vec::from_iter(caller.api.get_confirmation_warning().map(str::to_owned)))
}
