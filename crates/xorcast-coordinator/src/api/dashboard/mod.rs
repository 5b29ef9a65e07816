//! The live dashboard. It needs no majority, so it also shows an outage.

mod monitor;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use xorcast_api::{DASHBOARD_PATH, PlacementProgress, Status};
use xorcast_dashboard::{CONTENT_SECURITY_POLICY, Health, Indicator, Row, VenueView, format_count, format_share};

pub use self::monitor::{Monitor, sample_cluster};
use self::monitor::{Observations, ReplicaStatistics, collect_own_statistics};
use super::error::HttpError;
use super::status::build_status;
use super::{ContextState, query_state};
use crate::context::Context;

pub const STATISTICS_PATH: &str = "/v1/replica-statistics";
/// Computing the placement progress reads every record, so all viewers share one result for this long.
const PLACEMENT_LIFETIME: Duration = Duration::from_secs(5);

type PlacementCache = tokio::sync::Mutex<Option<(Instant, PlacementProgress)>>;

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

pub async fn get_page(State(context): ContextState) -> Result<Response, HttpError> {
    let progress = get_placement_progress(&context).await?;
    let (status, observations) = (build_status(&context), context.monitor.observations.lock());
    let view = VenueView {
        title: "Live dashboard".to_owned(),
        badges: vec![
            format!("phase: {}", status.phase.as_str()),
            format!("peering: {}", if status.is_peering_enabled { "on" } else { "off" }),
            format!("open requests: {}", format_count(status.open_request_count as u64)),
            format!("served by replica {}", status.replica),
        ],
        is_live: true,
        deadline_s: context.config.venue.deadline_s,
        origin_cap_mbit_s: context.config.venue.origin_mbit_s,
        cells: observations.history.get_cells().to_vec(),
        intervals: observations.history.list_intervals(),
        tables: vec![
            ("Placement", describe_placement(&progress, &status)),
            ("Replicas", describe_replicas(&observations)),
            ("Origins", describe_origins(&observations)),
        ],
    };
    let headers = [(header::CACHE_CONTROL, "no-store"), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
    Ok((headers, Html(view.render_page())).into_response())
}

async fn get_placement_progress(context: &Arc<Context>) -> Result<PlacementProgress, HttpError> {
    let mut cache = context.monitor.placement.lock().await;
    if let Some((_, progress)) = cache.as_ref().filter(|(computed_at, _)| computed_at.elapsed() < PLACEMENT_LIFETIME) {
        return Ok(progress.clone());
    }
    let Json(progress) = query_state(context.clone(), |_, state| state.get_placement_progress()).await?;
    *cache = Some((Instant::now(), progress.clone()));
    Ok(progress)
}

fn describe_placement(progress: &PlacementProgress, status: &Status) -> Vec<Row> {
    let describe_part = |label, part, total| {
        Row::new(
            label,
            format!("{} of {}", format_share(part, total), format_count(total)),
            Indicator::Progress { part, total },
        )
    };
    let freshness = if progress.is_allocation_current { "current" } else { "being updated" };
    let allocation = format!("{} clips, revision {}, {freshness}", status.clip_count, progress.allocation_revision);
    vec![
        describe_part("Pieces recorded", progress.recorded_piece_count, progress.assigned_piece_count),
        describe_part("Phones filled", progress.complete_phone_count as u64, progress.enrolled_phone_count as u64),
        Row::new("Allocation", allocation, Indicator::None),
    ]
}

fn describe_replicas(observations: &Observations) -> Vec<Row> {
    describe_nodes("Replica", &observations.replicas, |ReplicaStatistics { status, .. }| {
        let reaches_all = status.replicas.iter().all(|replica| replica.is_reachable);
        let (role, is_healthy) = match status.leader {
            _ if !status.is_ready => ("not ready", false),
            None => ("no leader", false),
            Some(leader) => (if leader == status.replica { "leader" } else { "follower" }, reaches_all),
        };
        let (cell_count, phone_count) = (status.planned_cells.len(), format_count(status.connected_phone_count as u64));
        let warning = if reaches_all { "" } else { ", a peer is unreachable" };
        let description = format!("{role}{warning} · cells: {cell_count} · phones: {phone_count}");
        (description, if is_healthy { Health::Good } else { Health::Degraded })
    })
}

fn describe_origins(observations: &Observations) -> Vec<Row> {
    describe_nodes("Origin", &observations.origins, |origin| {
        (if origin.holds_lease { "serves under the cap" } else { "standby" }.to_owned(), Health::Good)
    })
}

fn describe_nodes<T>(kind: &str, nodes: &[Option<T>], describe_node: impl Fn(&T) -> (String, Health)) -> Vec<Row> {
    let create_row = |(index, node): (usize, &Option<T>)| {
        let (description, health) = node.as_ref().map_or(("unreachable".to_owned(), Health::Failed), &describe_node);
        Row::new(format!("{kind} {index}"), description, Indicator::Health(health))
    };
    nodes.iter().enumerate().map(create_row).collect()
}
