//! The routes that the dashboard's editor page calls. A replica and `xorcast dashboard` serve the same ones.
//!
//! They have no authority of their own: each calls the HTTP API with the request's bearer token. A browser adds that
//! header to no request by itself, and lets another site set it only after a CORS preflight, which no route answers.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use xorcast_api::{ApiClient, ClipDetails, ClipUpdate, Phase};
use xorcast_config::ClusterConfig;

use super::caller::{Caller, ConfigSource};
use super::clip_row::ClipRow;
use super::error::EditingError;
use super::upload::{check_upload, forward_upload};
use crate::{Editor, EditorError};

/// Where the routes are mounted, below the page's path.
pub const EDITING_PATH: &str = "/api";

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
        .route("/publications/{clip_id}", put(forward_upload))
        .with_state(Arc::new(get_config) as ConfigSource)
}

#[derive(Serialize)]
struct EditingState {
    phase: Phase,
    can_change_phase: bool,
    /// Newest first.
    clips: Vec<ClipRow>,
}

async fn get_state(Caller { api, is_operator, .. }: Caller) -> Result<Json<EditingState>, EditingError> {
    let mut clips = api.list_clips().await?;
    clips.sort_by_key(|clip| Reverse(clip.content));
    // The client stays with the replica of that linearizable read, so the phase is current too.
    let phase = api.get_status().await?.phase;
    Ok(Json(EditingState { phase, can_change_phase: is_operator, clips: clips.into_iter().map(Into::into).collect() }))
}

#[derive(Deserialize)]
struct TitleChange {
    clip_id: String,
    version: u32,
    title: String,
}

async fn set_title(Caller { api, .. }: Caller, Json(change): Json<TitleChange>) -> WriteResult {
    let details = ClipDetails { title: Some(change.title), ..ClipDetails::default() };
    api.update_clips(&[ClipUpdate { clip_id: change.clip_id, version: change.version, manifest: None, details }])
        .await?;
    Ok(list_warnings(&api))
}

async fn take_down_clip(Caller { config, token, .. }: Caller, Json(clip_id): Json<String>) -> WriteResult {
    let editor = Editor::new(&config, &token);
    let editor = editor.map_err(|error| EditingError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    let result = editor.take_down_clips(&[clip_id]).await;
    let mut warnings = list_warnings(&editor.api);
    match result {
        Ok(_) => {}
        Err(error @ EditorError::FilesRemain(_)) => warnings.push(error.to_string()),
        Err(error) => return Err(error.into()),
    }
    Ok(warnings)
}

async fn set_phase(Caller { api, .. }: Caller, Json(phase): Json<Phase>) -> WriteResult {
    api.change_phase(phase, || ()).await?;
    Ok(list_warnings(&api))
}

fn list_warnings(api: &ApiClient) -> Json<Vec<String>> {
    Json(Vec::from_iter(api.get_confirmation_warning().map(str::to_owned)))
}
