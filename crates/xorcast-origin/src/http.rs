//! The HTTPS routes. docs/http-api.md describes them.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::StreamExt;
use tokio::sync::oneshot;
use xorcast_api::{ARCHIVE_PATH, Phase, RETENTION_PATH, REVOKED_TOKENS_PATH};
use xorcast_cluster::{NODE_REPORT_PATH, RevocationCursor};
use xorcast_net::{Scope, classify_request, get_timestamp, has_same_protocol};
use xorcast_origin_client::fill_objects::{AUTHORIZATIONS_PATH, OBJECTS_PATH, PERMISSIONS_PATH};
use xorcast_origin_client::protocol::{MANIFESTS_PATH, UPLOAD_CHECK_PATH};
use xorcast_origin_client::{INSPECTIONS_PATH, PIECE_DIGESTS_PATH};
use xorcast_origin_core::{ShareRequest, ShareVote};
use xorcast_rollout::NodeReport;

use crate::archive_endpoint::answer_archive_request;
use crate::context::Context;
use crate::download::pace_download;
use crate::http_error::HttpError;
use crate::inspection::post_inspections;
use crate::paced_socket::get_connection;
use crate::pacer::Command;
use crate::retained_clips::{STORED_FILES_PATH, list_stored_files, restart_retention};
use crate::{cdn, fill, upload};

const MAX_JSON_BYTES: usize = 1024;
const MAX_ARCHIVE_REQUEST_BYTES: usize = 64 << 10;
/// Covers both renditions of a full catalog.
const MAX_HASH_LIST_BYTES: usize = 2 << 20;

/// `token` is the origin's own.
pub fn build_router(context: Arc<Context>, token: &xorcast_net::Token) -> Router {
    let (token_id, trusted) =
        (token.read_unverified_claims().ok().map(|claims| claims.id), context.config.trust.token_key);
    let mut keys = std::iter::once(trusted.without_previous_key()).chain(trusted.get_previous_key());
    let token_key = keys.find(|key| token.verify(key, get_timestamp()).is_ok());
    let started_at = get_timestamp();
    let get_node_report = async move |state: State<Arc<Context>>| {
        let config = state.latest_config.borrow().clone();
        let mut report = xorcast_cluster::create_node_report(config.revision, &config, started_at);
        state.phone_contact.add_to_report(&mut report);
        let disk_fault = state.disk_monitor.get_fault().map(|fault| fault.to_string());
        let is_ready = check_service(&state).is_ok();
        let (majority_heard_at, heard_write_revision) = state.access.get_latest_contact();
        Json(NodeReport {
            is_ready,
            token_id,
            token_key,
            disk_fault,
            settled_write_revision: state.access.get_settled_revision(),
            majority_heard_at,
            heard_write_revision,
            archive_fault: state.archive.get_fault(),
            abandoned_logs: state.archive.list_abandoned_logs().iter().map(|path| path.display().to_string()).collect(),
            ..report
        })
    };
    let get_clip = get(upload::get_clip).route_layer(from_fn_with_state(context.clone(), pace_download));
    Router::new()
        .route("/v1/clips/{hash}", get_clip.put(upload::put_clip))
        .route("/v1/clips/{hash}/{resource}/{piece_list}", get(fill::get_fill))
        .route(&format!("{PIECE_DIGESTS_PATH}/{{hash}}/{{count}}"), get(crate::digests::get_piece_digests))
        .route(&format!("{AUTHORIZATIONS_PATH}/{{hashes}}"), get(cdn::issue_authorizations))
        .route(&format!("{MANIFESTS_PATH}/{{content}}"), get(crate::offline::get_manifest))
        .route(RETENTION_PATH, post(restart_retention).layer(DefaultBodyLimit::max(MAX_HASH_LIST_BYTES)))
        .route(INSPECTIONS_PATH, post(post_inspections).layer(DefaultBodyLimit::max(2 * MAX_HASH_LIST_BYTES)))
        .route(xorcast_api::COPIES_PATH, post(crate::retained_clips::copy_files))
        .route(
            &xorcast_api::PUBLICATIONS_PATH.replace('{', "{*"),
            put(crate::publication::publish_body).fallback(crate::publication::reject_method),
        )
        .route_layer(from_fn_with_state(context.clone(), abort_at_revocation))
        .route(&format!("{OBJECTS_PATH}/{{key_id}}/{{hash}}/{{piece_list}}"), get(cdn::get_object))
        .route(&format!("{PERMISSIONS_PATH}/{{hash}}"), get(cdn::get_permission))
        .route(UPLOAD_CHECK_PATH, get(upload::check_editor))
        .route(STORED_FILES_PATH, get(list_stored_files))
        .route(xorcast_api::ORIGIN_SHARES_PATH, post(answer_share_request))
        .route(NODE_REPORT_PATH, get(get_node_report))
        .route(REVOKED_TOKENS_PATH, get(list_revoked_tokens))
        .route(ARCHIVE_PATH, post(answer_archive_request).layer(DefaultBodyLimit::max(MAX_ARCHIVE_REQUEST_BYTES)))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .layer(from_fn_with_state(context.clone(), classify_connection))
        .layer(axum::middleware::map_response(xorcast_api::server::convert_to_json))
        .with_state(context)
}

async fn classify_connection(State(context): State<Arc<Context>>, request: Request, next: Next) -> Response {
    // A client that sends a request has read the previous response.
    get_connection(request.extensions()).inspect(|connection| connection.set_write_gate(None));
    classify_request(context.access.authenticate_request(request.headers()).ok(), request, next).await
}

/// Ends an upload, a download or a fill when its token is revoked. A response body is then shorter than its length.
async fn abort_at_revocation(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let (claims, is_download) = (context.access.authenticate_request(request.headers())?, request.method().is_safe());
    let mut revocation = Box::pin(async move { context.access.wait_for_revocation(claims).await });
    let response = tokio::select! {
        biased;
        error = &mut revocation => return Err(error.into()),
        response = next.run(request) => response,
    };
    Ok(match is_download && response.status().is_success() {
        true => response.map(|body| Body::from_stream(body.into_data_stream().take_until(revocation))),
        false => response,
    })
}

async fn answer_share_request(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    Json(request): Json<ShareRequest>,
) -> Result<Json<Option<ShareVote>>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    if !has_same_protocol(&headers) {
        return Ok(Json(None));
    }
    let (reply, vote) = oneshot::channel();
    context.pacer.send_command(Command::ShareRequest(request, reply)).await;
    Ok(Json(vote.await.unwrap_or(None)))
}

async fn get_readiness(State(context): State<Arc<Context>>) -> Result<Json<Phase>, HttpError> {
    let phase = check_service(&context)?;
    context.disk_monitor.get_fault().map_or(Ok(Json(phase)), |fault| Err(fault.into()))
}

/// Succeeds if the origin can serve every clip, which is all that a rolling change needs.
fn check_service(context: &Context) -> Result<Phase, HttpError> {
    let phase = context.access.get_phase().ok_or_else(HttpError::for_unknown_phase)?;
    context.surveyor.check_completeness().map_err(|cause| HttpError::new(StatusCode::SERVICE_UNAVAILABLE, cause))?;
    Ok(phase)
}

async fn list_revoked_tokens(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
) -> Result<(HeaderMap, Json<Vec<u64>>), HttpError> {
    let claims = context.access.authenticate_request(&headers)?;
    claims.require_scope(Scope::Origin).or(claims.require_scope(Scope::Viewer))?;
    let (ids, cursor) = context.access.read_revocations(RevocationCursor::from_headers(&headers));
    Ok((cursor.to_headers(), Json(ids)))
}

async fn get_metrics(State(context): State<Arc<Context>>, headers: HeaderMap) -> Result<Response, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Viewer)?;
    let content_type = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    Ok((content_type, context.metrics.encode_text()).into_response())
}
