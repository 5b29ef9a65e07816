//! Handlers that return the committed statistics of requests.

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use xorcast_api::{ClipDemand, DemandQuery, MatchSummary};
use xorcast_proto::RequestCounts;

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};

pub async fn list_demand(
    State(context): ContextState,
    Query(query): Query<DemandQuery>,
) -> JsonResult<Vec<ClipDemand>> {
    let Json(clips) = query_state(context, move |_, state| state.list_demand(query)).await?;
    let cause = || format!("no counts of match {} are kept", query.match_number.unwrap_or_default());
    clips.map(Json).ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, cause()))
}

pub async fn list_matches(State(context): ContextState) -> JsonResult<Vec<MatchSummary>> {
    query_state(context, |_, state| state.list_matches()).await
}

pub async fn list_request_counts(State(context): ContextState) -> JsonResult<Vec<RequestCounts>> {
    query_state(context, |context, state| state.list_cell_totals(context.config.venue.cell_count)).await
}
