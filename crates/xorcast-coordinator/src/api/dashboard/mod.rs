//! The live dashboard. It needs no majority, so it also shows an outage.

mod sampler;

use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{Html, IntoResponse, Response};
use axum::{Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use xorcast_api::{DASHBOARD_PATH, Phase};
use xorcast_dashboard::{VenueView, format_count, render_editor_page, render_matches_page};
use xorcast_diagnostics::{
    ReplicaStatistics, describe_cells, describe_clips, describe_match, describe_origins, describe_placement,
    describe_readiness, describe_replicas, find_abandonment_alert, find_readiness_alert, find_refusal_alert,
    list_alerts,
};
use xorcast_editor::{build_editing_router, build_page_headers};

use self::sampler::collect_own_statistics;
pub use self::sampler::{STATISTICS_PATH, sample_cluster};
use super::access::authenticate_token;
use super::error::HttpError;
use super::handler::ContextState;
use super::status::{build_status, get_cached_progress, get_cached_readiness};
use crate::context::Context;

/// Lets a browser present a token as the password of HTTP Basic authentication. It applies to the dashboard only,
/// because a browser also attaches such credentials to requests that other sites cause.
pub async fn accept_basic_authentication(mut request: Request, next: Next) -> Response {
    if request.uri().path() != DASHBOARD_PATH {
        return next.run(request).await;
    }
    if let Some(value) = request.headers().get(header::AUTHORIZATION).and_then(convert_basic_to_bearer) {
        request.headers_mut().insert(header::AUTHORIZATION, value);
    }
    let mut response = next.run(request).await;
    if response.status() == StatusCode::UNAUTHORIZED {
        response.headers_mut().append(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"xorcast\""));
    }
    response
}

fn convert_basic_to_bearer(value: &HeaderValue) -> Option<HeaderValue> {
    let (_, encoded) =
        value.to_str().ok()?.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("basic"))?;
    let credentials = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    format!("Bearer {}", credentials.split_once(':')?.1).try_into().ok()
}

pub async fn get_statistics(State(context): ContextState) -> Json<ReplicaStatistics> {
    Json(collect_own_statistics(&context))
}

/// The routes call the API as a client, which checks each token again. The check here keeps strangers from causing those calls.
pub fn build_editing_routes(context: Arc<Context>) -> Router<Arc<Context>> {
    let require_token = async |State(context): ContextState, request: Request, next: Next| {
        authenticate_token(&context, request.headers())?;
        Ok::<_, HttpError>(next.run(request).await)
    };
    let token_layer = from_fn_with_state(context.clone(), require_token);
    build_editing_router(move || context.configs.get_latest()).route_layer(token_layer)
}

/// The numbers are text, so that the page can answer a typing error.
#[derive(Deserialize)]
pub struct PageQuery {
    view: Option<String>,
    #[serde(rename = "match")]
    match_number: Option<String>,
    baseline: Option<String>,
    cell: Option<String>,
    channel: Option<String>,
}

pub async fn get_page(State(context): ContextState, Query(query): Query<PageQuery>) -> Response {
    let page = match query.view.as_deref() {
        Some("edit") => render_editor_page(),
        Some("matches") => {
            let figures = context.venue.read_state().list_match_figures();
            let matches = Vec::from_iter(figures.into_iter().map(describe_match));
            render_matches_page(&matches, [query.match_number.as_deref(), query.baseline.as_deref()])
        }
        _ => build_live_view(context, query).await.render_page(),
    };
    (build_page_headers(), Html(page)).into_response()
}

async fn build_live_view(context: Arc<Context>, query: PageQuery) -> VenueView {
    let (status, parameters, monitor) = (build_status(&context), &context.configs.get_parameters(), &context.monitor);
    let progress = get_cached_progress(&context).await;
    let readiness = if status.phase == Phase::Placement { Some(get_cached_readiness(&context).await) } else { None };
    let (cell_totals, clips) = {
        let state = context.venue.read_state();
        (state.list_cell_totals(parameters.cell_count), describe_clips(&state))
    };
    let describe_channel = |status: xorcast_api::ChannelStatus| xorcast_dashboard::ChannelView {
        channel: status.channel.0,
        configured_mbit_s: status.configured_mbit_s,
        measured_mbit_s: status.measured_mbit_s,
        booked_mbit_s: status.booked_mbit_s,
        open_request_count: status.open_request_count as u64,
        refused_count: status.refused_count,
    };
    let channels = context.venue.read_state().list_channels(xorcast_net::get_timestamp(), parameters);
    let observations = monitor.observations.lock();
    let cells = describe_cells(cell_totals, &status, parameters, &observations);
    let intervals = observations.history.list_intervals();
    let mut alerts = list_alerts(&status, &observations, &cells);
    alerts.extend(find_refusal_alert(&cells, &intervals));
    alerts.extend(find_abandonment_alert(&cells));
    alerts.extend(find_readiness_alert(&status, readiness.as_ref().and_then(Option::as_deref)));
    VenueView {
        title: "Live dashboard".to_owned(),
        badges: vec![
            format!("phase: {}", status.phase.as_str()),
            format!("open requests: {}", format_count(status.open_request_count as u64)),
            format!("served by replica {}", status.replica),
        ],
        is_live: true,
        alerts,
        readiness: readiness.map(|readiness| describe_readiness(&status, progress.as_deref(), readiness.as_deref())),
        deadline_s: parameters.deadline_s,
        origin_cap_mbit_s: parameters.origin_mbit_s,
        exact_startups_s: None,
        cells,
        clips,
        channels: (parameters.channel_mbit_s > 0.0).then(|| channels.into_iter().map(describe_channel).collect()),
        cell_query: query.cell,
        channel_query: query.channel,
        intervals,
        tables: vec![
            ("Placement", progress.map(|progress| describe_placement(&progress, &status)).unwrap_or_default()),
            ("Replicas", describe_replicas(&observations)),
            ("Origins", describe_origins(&observations)),
        ],
    }
}
