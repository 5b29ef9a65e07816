//! The handlers that change the cluster configuration and replace signatures.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use xorcast_api::Phase;
use xorcast_cluster::find_untrusted_server;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_control::{Command, CommandError, StoredConfig};
use xorcast_net::build_client_tls;
use xorcast_proto::{ContentId, Manifest, Signed};
use xorcast_rollout::{
    ChangeCondition, ChangeError, ChangePlan, ChangeRequest, ClusterSurvey, NodeReport, RESTART_TIMEOUT,
    ROLLOUT_POLL_INTERVAL, plan_config_change,
};

use super::body::{BoundedList, MAX_LIST_LENGTH};
use super::committer::Committer;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, fetch_survey, query_state, wait_for_commit};
use super::origins::{create_unobserved_error, list_unobserved_origins};
use super::radios::find_untrusted_radio;
use crate::admission_pause::build_refusal_command;
use crate::context::Context;
use crate::origin_tokens::TOKEN_REMEDY;
use crate::state_checks::check_manifests;

/// A change that waits for open requests refuses new ones for this long, which covers the client's next attempt.
const REFUSAL_DURATION: Duration = RESTART_TIMEOUT.saturating_mul(2);
/// A page of manifests ends at this many stripe hashes, which take about 8 MB in JSON and 2 MB in the log.
const MAX_PAGE_HASH_COUNT: usize = 1 << 16;
/// The other fields of a manifest take as many bytes as this many hashes.
const MANIFEST_OVERHEAD_HASH_COUNT: usize = 8;

pub async fn get_node_report(State(context): ContextState) -> Json<NodeReport> {
    Json(context.build_node_report())
}

pub async fn get_config(State(context): ContextState) -> Result<String, HttpError> {
    Ok(get_committed_config(&context)?.to_toml())
}

#[derive(Deserialize, schemars::JsonSchema)]
pub struct ChangeQuery {
    /// The request fails if another has committed the same configuration.
    #[serde(default)]
    is_exclusive: bool,
}

/// The new revision must follow the committed one, so that of two concurrent changes only one succeeds.
/// Returns the revision that the change gets.
pub async fn set_config(
    State(context): ContextState,
    Query(query): Query<ChangeQuery>,
    mut committer: Committer,
    text: String,
) -> JsonResult<u64> {
    let origin_revision = find_later_origin_revision(&context).await?;
    let current = get_committed_config(&context)?;
    let config = ClusterConfig::parse(&text).map_err(HttpError::for_invalid_input)?;
    let request = ChangeRequest { config, is_repeated: committer.is_repeated(), is_exclusive: query.is_exclusive };
    let (phase, min_revision) = {
        let state = context.venue.read_state();
        (state.get_phase(), state.get_min_config_revision().max(origin_revision.map_or(0, |revision| revision + 1)))
    };
    let next = match plan_config_change(&current, min_revision, request) {
        Ok(ChangePlan::Answer { revision }) => return Ok(Json(revision)),
        Ok(ChangePlan::CommitCurrent) => {
            let config = context.venue.read_state().get_config().clone();
            committer.commit_command(Command::SetConfig { config, needs_allocation: false }).await?;
            return Ok(Json(current.revision));
        }
        Ok(ChangePlan::Commit(next)) => *next,
        Err(ChangeError::StaleRevision) => return Err(CommandError::StaleConfig { revision: current.revision }.into()),
        Err(error) => return Err(HttpError::for_invalid_input(error)),
    };
    let changes = current.list_changes(&next).join(", ");
    committer.audit_entry.describe_request(format!("commit revision {}: {changes}", next.revision));

    committer.conditions.phase = Some(phase);
    let survey = fetch_stable_survey(&current).await?;
    let needs_idle_cluster = match survey.find_change_condition(&current, &next, phase == Phase::Live) {
        ChangeCondition::None => false,
        ChangeCondition::NoOpenRequest => true,
        ChangeCondition::Wait(dependency) => return Err(HttpError::for_wait(dependency)),
        ChangeCondition::Unreachable(server) => {
            return Err(HttpError::for_unavailable_service(format!("{server} runs, but this replica cannot reach it")));
        }
        ChangeCondition::Refusal(reason) => return Err(HttpError::new(StatusCode::CONFLICT, reason)),
    };
    if next.trust != current.trust {
        if current.trust.is_rotating() {
            require_observed_servers(&context, &survey)?;
        }
        let first_unchecked_content = context.venue.read_state().get_next_content();
        committer.conditions.manifest_key = Some((first_unchecked_content, next.trust.origin_key));
        check_trust(context.clone(), &current, next.clone()).await?;
        check_origin_tokens(&survey, &next)?;
    }
    let config = StoredConfig { revision: next.revision, text: next.to_toml() };
    let command = Command::SetConfig { config, needs_allocation: next.venue != current.venue };
    if needs_idle_cluster && phase == Phase::Placement && context.venue.read_state().count_open_requests() > 0 {
        wait_for_commit(context.proposer.commit_command(&build_refusal_command(&context, REFUSAL_DURATION))).await?;
    }
    match needs_idle_cluster {
        true => committer.commit_while_idle(command, true).await?,
        false => committer.commit_command(command).await?,
    };
    Ok(Json(next.revision))
}

/// Returns the highest revision that an origin has kept from a discarded history. It ignores every lower one.
async fn find_later_origin_revision(context: &Context) -> Result<Option<u64>, HttpError> {
    let revision = context.surveys.origins.lock().list_samples().map(|(_, sample)| sample.config.revision).max();
    let is_later = |&revision: &u64| revision > context.venue.read_state().get_config().revision;
    if revision.as_ref().is_some_and(is_later) {
        // The origin can have got a revision of this history before this replica has applied it.
        wait_for_commit(context.proposer.commit_barrier()).await?;
    }
    Ok(revision.filter(is_later))
}

/// A server does not answer while it restarts with an earlier change, so it counts as down only after [`RESTART_TIMEOUT`].
async fn fetch_stable_survey(config: &ClusterConfig) -> Result<ClusterSurvey, HttpError> {
    let started_at = Instant::now();
    loop {
        let survey = fetch_survey(config).await?;
        if survey.list_servers().all(|(_, report)| report.is_some()) || started_at.elapsed() >= RESTART_TIMEOUT {
            return Ok(survey);
        }
        tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
    }
}

fn get_committed_config(context: &Context) -> Result<Arc<ClusterConfig>, HttpError> {
    context.configs.get_committed().map_err(HttpError::for_unavailable_service)
}

/// A running server that has not answered can have the keys that a change drops.
fn require_observed_servers(context: &Context, survey: &ClusterSurvey) -> Result<(), HttpError> {
    if let Some(&index) = list_unobserved_origins(&context.venue.read_state(), survey).first() {
        return Err(create_unobserved_error(index));
    }
    let peers = context.health.view.borrow().reachable_peers.clone();
    match peers.into_iter().find(|peer| survey.replicas.0[usize::from(peer.0)].is_err()) {
        Some(peer) => {
            Err(HttpError::for_unavailable_service(format!("replica {peer} is running, but its API does not answer")))
        }
        None => Ok(()),
    }
}

fn check_origin_tokens(survey: &ClusterSurvey, next: &ClusterConfig) -> Result<(), HttpError> {
    match survey.find_untrusted_origin_token(&next.trust) {
        Some(index) => Err(HttpError::new(
            StatusCode::CONFLICT,
            format!("origin {index} runs with a token whose key the new `trust` does not accept; put {TOKEN_REMEDY}"),
        )),
        None => Ok(()),
    }
}

async fn check_trust(context: Arc<Context>, current: &ClusterConfig, next: ClusterConfig) -> Result<(), HttpError> {
    build_client_tls(&next.trust, ServerRole::Coordinator, None).map_err(HttpError::for_invalid_input)?;
    let (server, radio) =
        tokio::join!(find_untrusted_server(current, &next.trust), find_untrusted_radio(&context, current, &next.trust));
    if let Some(server) = server.or(radio) {
        let cause = format!("{server} runs with keys that the new `trust` does not accept; give it others first");
        return Err(HttpError::new(StatusCode::CONFLICT, cause));
    }
    context.secrets.check_keys(&next).map_err(|error| HttpError::for_invalid_input(format!("a replica's {error}")))?;
    query_state(context, move |_, state| check_manifests(state, &next)).await?.0.map_err(HttpError::for_invalid_input)
}

#[derive(Deserialize, schemars::JsonSchema)]
pub struct ManifestQuery {
    /// Without it, the response has all manifests.
    first_content: Option<ContentId>,
}

pub async fn list_manifests(
    State(context): ContextState,
    Query(ManifestQuery { first_content }): Query<ManifestQuery>,
) -> JsonResult<Vec<(ContentId, Signed<Manifest>)>> {
    query_state(context, move |_, state| {
        let mut manifests: Vec<_> =
            state.list_manifests().filter(|&(content, _)| Some(content) >= first_content).collect();
        manifests.sort_unstable_by_key(|&(content, _)| content);
        let mut hash_count = 0;
        let page = manifests.into_iter().take_while(|(_, signed)| {
            let is_in_page = first_content.is_none() || hash_count < MAX_PAGE_HASH_COUNT;
            hash_count += MANIFEST_OVERHEAD_HASH_COUNT + signed.payload.stripe_hashes.len();
            is_in_page
        });
        page.map(|(content, signed)| (content, signed.clone())).collect()
    })
    .await
}

pub async fn replace_signatures(
    State(context): ContextState,
    committer: Committer,
    Json(BoundedList(manifests)): Json<BoundedList<(ContentId, Signed<Manifest>), MAX_LIST_LENGTH>>,
) -> JsonResult<()> {
    let origin_key = get_committed_config(&context)?.trust.origin_key.without_previous_key();
    for (content, signed) in &manifests {
        origin_key
            .verify(signed)
            .map_err(|error| HttpError::for_invalid_input(format!("content {content}: {error}")))?;
        tokio::task::coop::consume_budget().await;
    }
    committer.commit_command(Command::ReplaceSignatures(manifests)).await.map(|_| Json(()))
}
