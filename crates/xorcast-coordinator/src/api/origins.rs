//! The handlers that track which clips the origins hold.

use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use xorcast_api::{OriginClip, OriginReport};
use xorcast_control::{ReplicaInput, VenueState};
use xorcast_net::{Claims, has_same_protocol};
use xorcast_proto::ContentId;
use xorcast_rollout::ClusterSurvey;

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};

pub async fn list_origin_clips(State(context): ContextState) -> JsonResult<Vec<OriginClip>> {
    query_state(context, |_, state| state.list_origin_clips()).await
}

/// Returns the next content ID, from whose change an origin learns of a publication.
pub async fn record_origin_report(
    State(context): ContextState,
    Extension(claims): Extension<Claims>,
    headers: HeaderMap,
    Json(report): Json<OriginReport>,
) -> Json<ContentId> {
    context.origin_tokens.record_report(report.origin_index.into(), claims);
    // An origin that counts as down gets no new requests, and still serves the accepted ones.
    if has_same_protocol(&headers) && claims.outlasts_requests(&context.configs.initial.venue) {
        context.replica_mailbox.send_internal(ReplicaInput::OriginReport(report));
    }
    Json(context.venue.read_state().get_next_content())
}

/// Lists the origins that are alive, but have not answered this replica in `survey`.
pub fn list_unobserved_origins(state: &VenueState, survey: &ClusterSurvey) -> Vec<usize> {
    let origins = state.get_origin_health().iter().zip(&survey.origins.0).enumerate();
    origins.filter(|(_, (health, sample))| health.is_alive && sample.is_err()).map(|(index, _)| index).collect()
}

/// The client then tries another replica.
pub fn create_unobserved_error(origin_index: usize) -> HttpError {
    HttpError::for_unavailable_service(format!("origin {origin_index} is running, but this replica cannot reach it"))
}
