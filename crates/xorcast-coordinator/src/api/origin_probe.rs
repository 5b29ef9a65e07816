//! Asks phones which origins they reach, before a move stops an origin.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep_until};
use xorcast_net::{ClusterConfig, ClusterSurvey, ServerId, ServerRole, Survey};
use xorcast_proto::{CoordinatorMessage, PhoneId};

use super::handler::{ContextState, fetch_from_peer};
use crate::context::Context;

/// Handshakes count against the cap, so only a sample connects.
const MAX_PROBING_PHONES: usize = 32;
/// A phone has this long, and [`CONNECTION_ROUND_TRIPS`], to connect.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECTION_ROUND_TRIPS: u32 = 4;
/// A phone has this long, and one round trip, to answer after its timeout.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Packet loss can delay a handshake beyond its timeout, so a phone that fails tries again.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Returns a running origin that cannot replace the one that `next` moves, because a phone reaches only that one.
/// Each replica asks its own phones. One that does not answer counts as having none.
pub async fn find_unreached_origin(
    context: &Context,
    survey: &ClusterSurvey,
    [current, next]: [&ClusterConfig; 2],
) -> Option<ServerId> {
    let ready_indexes = list_ready_indexes(&survey.origins);
    let is_moved = |&index: &usize| current.origins.get(index) != next.origins.get(index);
    let moved_index = ready_indexes.iter().copied().find(is_moved)?;
    let (started_at, (_, attempt_timeout)) = (Instant::now(), compute_timeouts(context));
    let peer_indexes = context.peers.list_others().map(|peer| usize::from(peer.0));
    let peer_probes =
        join_all(peer_indexes.filter(|&index| survey.replicas.0[index].is_ok()).map(|index| async move {
            let (path, timeout) =
                (format!("/v1/origin-probes/{moved_index}"), (MAX_ATTEMPT_COUNT + 1) * attempt_timeout);
            fetch_from_peer::<Option<usize>>(context, current, index, &path, timeout).await?
        }));
    let (own_result, peer_results) = tokio::join!(probe_phones(context, &ready_indexes, moved_index), peer_probes);
    let index = peer_results.into_iter().fold(own_result, Option::or)?;
    // The client repeats its request at once, and so would repeat the handshakes.
    sleep_until(started_at + attempt_timeout).await;
    Some(ServerId { role: ServerRole::Origin, index })
}

pub async fn get_unreached_index(State(context): ContextState, Path(moved_index): Path<usize>) -> Json<Option<usize>> {
    let ready_indexes = list_ready_indexes(&context.origin_survey.lock());
    Json(probe_phones(&context, &ready_indexes, moved_index).await)
}

fn list_ready_indexes(origins: &Survey) -> Vec<usize> {
    origins.list_samples().filter(|(_, sample)| sample.report.is_ready).map(|(index, _)| index).collect()
}

/// Returns the timeouts of a phone's connections and of its answer.
fn compute_timeouts(context: &Context) -> (Duration, Duration) {
    let round_trip = context.config.venue.control_rtt();
    let connection_timeout = CONNECTION_TIMEOUT + CONNECTION_ROUND_TRIPS * round_trip;
    (connection_timeout, connection_timeout + ANSWER_TIMEOUT + round_trip)
}

/// Runs [`probe_phone`] on a sample of this replica's phones, those with open requests first.
async fn probe_phones(context: &Context, ready_indexes: &[usize], moved_index: usize) -> Option<usize> {
    let mut phones = context.phones.list_token_ids();
    {
        let state = context.venue.read_state();
        phones.sort_by_cached_key(|&(phone, _)| !state.has_open_request(phone));
    }
    let sample = phones.into_iter().take(MAX_PROBING_PHONES);
    let probes = sample.map(|(phone, _)| probe_phone(context, phone, ready_indexes, moved_index));
    join_all(probes).await.into_iter().flatten().next()
}

/// Returns another of `ready_indexes` if `phone` reaches only `moved_index` of them in each attempt that it answers.
async fn probe_phone(context: &Context, phone: PhoneId, ready_indexes: &[usize], moved_index: usize) -> Option<usize> {
    let (timeout, attempt_timeout) = compute_timeouts(context);
    let other_indexes = Vec::from_iter(ready_indexes.iter().copied().filter(|&index| index != moved_index));
    let (mut answers, mut reaches_moved_origin) = (context.phones.watch_reached_origins(phone)?, false);
    for _ in 0..MAX_ATTEMPT_COUNT {
        context.phones.send_message(phone, &CoordinatorMessage::ProbeOrigins { timeout });
        let Ok(Ok(())) = tokio::time::timeout(attempt_timeout, answers.changed()).await else { break };
        let is_reached = |&index: &usize| answers.borrow().get(index) == Some(&true);
        if other_indexes.iter().any(is_reached) {
            return None;
        }
        reaches_moved_origin |= is_reached(&moved_index);
    }
    other_indexes.first().copied().filter(|_| reaches_moved_origin)
}
