//! Handlers that return the committed statistics of requests.

use axum::extract::{Query, State};
use xorcast_api::{ClipDemand, DemandQuery};
use xorcast_proto::RequestCounts;

use super::{ContextState, JsonResult, query_state};

pub async fn list_demand(
    State(context): ContextState,
    Query(query): Query<DemandQuery>,
) -> JsonResult<Vec<ClipDemand>> {
    query_state(context, move |_, state| state.list_demand(query.previous)).await
}

pub async fn list_request_counts(State(context): ContextState) -> JsonResult<Vec<RequestCounts>> {
    query_state(context, |context, state| state.list_cell_totals(context.config.venue.cell_count)).await
}
