//! Handlers that report on the cluster, and those that origins call.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use futures_util::FutureExt;
use xorcast_api::{OriginPolicy, Phase, PhonePlacement, PlacementProgress, PolicyUpdate, ReplicaStatus, Status};
use xorcast_control::CommandError;
use xorcast_diagnostics::{describe_version, list_origin_problems};
use xorcast_net::{get_timestamp, has_same_protocol};
use xorcast_origin_core::{ShareRequest, ShareVote};
use xorcast_proto::PhoneId;

use super::access::require_ready;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state, wait_for_commit};
use crate::attendance::{commit_connected_phones, wait_for_attendance};
use crate::context::Context;
use crate::origin_tokens::list_token_problems;
use crate::problems::{list_origin_versions, list_server_problems};

pub async fn check_readiness(State(context): ContextState) -> Result<&'static str, HttpError> {
    require_ready(&context)?;
    if context.health.is_commit_stalled() {
        Err(HttpError::for_unavailable_service("the replica's log entries are not being committed"))
    } else if context.health.has_majority() {
        Ok("ready\n")
    } else {
        Err(HttpError::for_unavailable_service("the replica reaches no majority"))
    }
}

pub async fn get_status(State(context): ContextState) -> Json<Status> {
    Json(build_status(&context))
}

pub fn build_status(context: &Context) -> Status {
    let view = context.health.view.borrow().clone();
    let (raft, own_index) = (context.raft.get_status(), context.peers.own_index);
    let describe_replica = |replica| ReplicaStatus {
        replica,
        is_reachable: replica == own_index || view.reachable_peers.contains(&replica),
    };
    let connected_phone_count = context.phones.count_phones();
    let planned_request_count = context.monitor.count_planned_requests();
    let may_order_frames = (context.cells.iter())
        .any(|cell| cell.statistics.lock().planner.as_ref().is_some_and(|(_, planner)| planner.may_order_frames));
    let mut problems = list_server_problems(context);
    problems.extend(list_token_problems(&context.surveys, &context.configs, &context.venue, &context.origin_tokens));
    let server_version = describe_version(&context.build_node_report());
    let state = context.venue.read_state();
    if view.is_ready {
        problems.extend(list_origin_problems(&state));
    }
    let abandoned_waits = state.sum_abandoned_waits();
    let [median_wait_s, tail_wait_s] =
        [0.5, 0.99].map(|quantile| Some(abandoned_waits.get_quantile(quantile)?.as_secs_f64()));
    Status {
        replica: own_index,
        is_ready: view.is_ready,
        leader: raft.leader,
        term: raft.term,
        applied_log_index: raft.applied_log_index,
        replicas: context.peers.list_replicas().map(describe_replica).collect(),
        planned_cells: view.planned_cells,
        phase: state.get_phase(),
        is_peering_enabled: state.is_peering_enabled(),
        clip_count: state.count_clips(),
        enrolled_phone_count: state.count_enrolled_phones(),
        connected_phone_count,
        phone_counts_by_version: context.metrics.phone_versions.list_counts(),
        open_request_count: state.count_open_requests().max(planned_request_count),
        origins: state.list_origin_statuses(),
        lost_clip_count: state.list_lost_clips().len(),
        problems,
        server_version,
        origin_versions: list_origin_versions(context),
        is_clock_wrong: context.health.clock_state.borrow().is_wrong(),
        archive_lags: (context.raft.list_archive_positions().into_iter())
            .map(|index| index.map(|index| raft.applied_log_index.saturating_sub(index)))
            .collect(),
        is_commit_stalled: context.health.is_commit_stalled(),
        abandoned_request_count: abandoned_waits.count_durations(),
        abandoned_waits_s: median_wait_s.zip(tail_wait_s).map(Into::into),
        last_order_age_s: context.metrics.last_order_at.lock().elapsed().as_secs_f64(),
        may_order_frames,
        oldest_request_age_s: (state.get_oldest_request_deadline())
            .map(|deadline| get_timestamp().seconds_since(deadline - context.configs.initial.venue.get_deadline())),
    }
}

pub async fn list_channels(State(context): ContextState) -> Json<Vec<xorcast_api::ChannelStatus>> {
    let parameters = context.configs.get_parameters();
    Json(context.venue.read_state().list_channels(get_timestamp(), &parameters))
}

pub async fn commit_attendance(State(context): ContextState) -> JsonResult<()> {
    wait_for_commit(commit_connected_phones(&context).map(Some)).await.map(Json)
}

pub async fn get_placement_progress(State(context): ContextState) -> JsonResult<PlacementProgress> {
    wait_for_attendance(&context).await;
    query_state(context, |_, state| state.get_placement_progress()).await
}

pub async fn get_cell_readiness(State(context): ContextState) -> JsonResult<xorcast_api::Readiness> {
    // The query takes seconds of CPU time in a large venue, so only one runs at a time.
    static QUERY_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let guard = loop {
        let period = context.venue.read_state().get_attendance_period();
        // This can wait for a blocked replica, so it must not hold the lock.
        wait_for_attendance(&context).await;
        let guard = QUERY_LOCK.lock().await;
        // A period that has begun during the wait for the lock has no recorded phone yet.
        if context.venue.read_state().get_attendance_period() == period {
            break guard;
        }
    };
    query_state(context, move |context, state| {
        let _guard = guard;
        state.get_readiness(&context.configs.get_parameters())
    })
    .await
}

pub async fn get_cached_progress(context: &Arc<Context>) -> Option<Arc<PlacementProgress>> {
    let query = get_placement_progress(State(context.clone()));
    context.monitor.placement.get_result(async { Some(query.await.ok()?.0) }).await
}

pub async fn get_cached_readiness(context: &Arc<Context>) -> Option<Arc<xorcast_api::Readiness>> {
    let query = get_cell_readiness(State(context.clone()));
    context.monitor.readiness.get_result(async { Some(query.await.ok()?.0) }).await
}

pub async fn get_phone_placement(
    State(context): ContextState,
    Path(phone): Path<PhoneId>,
) -> JsonResult<PhonePlacement> {
    Ok(Json(context.venue.read_state().get_phone_placement(phone).ok_or(CommandError::NotEnrolled(phone))?))
}

#[derive(serde::Deserialize)]
pub struct PolicyQuery {
    known_revision: Option<u64>,
    #[serde(default)]
    revocation_cursor: String,
    #[serde(default)]
    omits_revocations: bool,
}

pub async fn get_origin_policy(State(context): ContextState, Query(query): Query<PolicyQuery>) -> Json<PolicyUpdate> {
    let mut revisions = context.venue.write_revision.subscribe();
    let next_write = revisions.wait_for(|&revision| Some(revision) != query.known_revision).map(drop);
    _ = tokio::time::timeout(xorcast_api::POLICY_POLL_INTERVAL, next_write).await;
    let applied_log_index = context.raft.get_status().applied_log_index;
    let (unconfirmed_restore_time, phase, write_revision) = {
        let state = context.venue.read_state();
        (state.get_unconfirmed_restore_time(), state.get_phase(), state.get_write_revision())
    };
    // In the phase closed, an origin serves only what a planner has signed.
    let phase = if unconfirmed_restore_time.is_some() { Phase::Closed } else { phase };
    // They are read last, so that they include those of `write_revision`.
    let revocations =
        (!query.omits_revocations).then(|| context.read_revocations(query.revocation_cursor.parse().ok()));
    let (revoked_token_ids, cursor) = revocations.unzip();
    let revoked_token_ids = revoked_token_ids.unwrap_or_default();
    let policy = OriginPolicy { applied_log_index, phase, revoked_token_ids, unconfirmed_restore_time, write_revision };
    Json(PolicyUpdate { policy, revocation_cursor: cursor.map(|cursor| cursor.to_string()) })
}

pub async fn vote_on_origin_shares(
    State(context): ContextState,
    headers: HeaderMap,
    Json(request): Json<ShareRequest>,
) -> Json<Option<ShareVote>> {
    Json(
        has_same_protocol(&headers)
            .then(|| context.share_voter.lock().handle_request(get_timestamp(), request))
            .flatten(),
    )
}
