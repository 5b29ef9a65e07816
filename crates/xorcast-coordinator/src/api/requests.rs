//! Handlers for the committed statistics of requests, and for the cells' forecasts of them.

use axum::Json;
use axum::extract::{Query, RawQuery, State};
use axum::http::StatusCode;
use xorcast_api::{CellForecast, ClipDemand, DemandQuery, MatchFigures, MatchSummary};
use xorcast_control::Command;
use xorcast_proto::RequestCounts;

use super::body::{BoundedList, MAX_LIST_LENGTH};
use super::committer::Committer;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};
use super::validation::resolve_clip_ids;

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

pub async fn list_match_figures(State(context): ContextState) -> JsonResult<Vec<MatchFigures>> {
    query_state(context, |_, state| state.list_match_figures()).await
}

pub async fn list_request_counts(
    State(context): ContextState,
    RawQuery(query): RawQuery,
) -> JsonResult<Vec<RequestCounts>> {
    if query.is_some_and(|query| query.split('&').any(|parameter| parameter.starts_with("match="))) {
        return Err(HttpError::for_invalid_input(
            "the counts are those of the current match; /v1/match-figures has the earlier ones",
        ));
    }
    query_state(context, |context, state| state.list_cell_totals(context.configs.initial.venue.cell_count)).await
}

pub async fn list_cell_forecasts(State(context): ContextState) -> JsonResult<Vec<CellForecast>> {
    query_state(context, |_, state| state.list_cell_forecasts()).await
}

pub async fn set_cell_forecasts(
    State(context): ContextState,
    committer: Committer,
    Json(BoundedList(mut forecasts)): Json<BoundedList<CellForecast, MAX_LIST_LENGTH>>,
) -> JsonResult<()> {
    let cell_count = context.configs.get_committed().map_err(HttpError::for_unavailable_service)?.venue.cell_count;
    if let Some(CellForecast { cell, .. }) = forecasts.iter().find(|forecast| forecast.cell.0 >= cell_count) {
        return Err(HttpError::for_invalid_input(format!("cell {cell} does not exist; `cell_count` is {cell_count}")));
    }
    resolve_clip_ids(&context, forecasts.iter_mut().map(|forecast| &mut forecast.clip_id));
    committer.commit_command(Command::SetCellForecasts(forecasts)).await.map(|_| Json(()))
}
