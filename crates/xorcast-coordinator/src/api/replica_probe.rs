//! Finds the phones that reach only one replica, before a move stops it.
//!
//! An open connection does not show that: it outlasts a partition, and a suspended app keeps it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::future::try_join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xorcast_api::Phase;
use xorcast_net::{ClusterConfig, ClusterSurvey, ServerId, ServerRole};
use xorcast_proto::{CellId, PhoneId};

use super::error::HttpError;
use super::handler::{ContextState, fetch_from_peer};
use crate::context::Context;

/// At most 10,000 pings per second, so that they do not delay orders and opt-outs.
const PING_BATCH_SIZE: usize = 100;
const PING_BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// A phone has this long, and [`PONG_ROUND_TRIPS`], to answer. That covers several retransmissions.
const PONG_TIMEOUT: Duration = Duration::from_secs(3);
const PONG_ROUND_TRIPS: u32 = 4;
/// Limit on another replica's probe, in addition to its wait for the answers.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// In a large venue, some phones are always reconnecting. This share of a cell may reach only the moved replica,
/// unless one of them has an open request.
const MAX_DEPENDENT_SHARE: f64 = 0.01;
/// An app can stay suspended indefinitely, so a phone that has answered no ping for this long delays no move.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// The phones that have answered one replica, and their cells.
type Responders = FxHashMap<PhoneId, CellId>;

/// The outcome of one replica's pings.
#[derive(Default, Serialize, Deserialize)]
pub struct ProbeResult {
    responders: Responders,
    /// The phones that are connected, and have not answered.
    silent_phones: FxHashMap<PhoneId, SilentPhone>,
}

#[derive(Serialize, Deserialize)]
struct SilentPhone {
    cell: Option<CellId>,
    /// The time since its first unanswered ping.
    silence_duration: Duration,
}

/// Returns a replica that cannot replace the one that `next` moves, because phones do not reach it.
/// Only a move depends on this, because a restarted replica gets its phones back.
pub async fn find_unreached_replica(
    context: &Context,
    survey: &ClusterSurvey,
    [current, next]: [&ClusterConfig; 2],
    phase: Phase,
) -> Result<Option<ServerId>, HttpError> {
    let moved_replica =
        survey.replicas.list_samples().find(|&(index, _)| current.coordinators[index] != next.coordinators[index]);
    // No phone is served until a restore is confirmed.
    let is_serving = context.venue.read_state().get_unconfirmed_restore_time().is_none();
    let Some((moved_index, moved_sample)) = moved_replica.filter(|_| is_serving) else { return Ok(None) };
    let (started_at, pong_timeout) = (Instant::now(), compute_pong_timeout(context));
    let results = try_join_all((0..current.coordinators.len()).map(|index| async move {
        if index == usize::from(context.peers.own_index.0) {
            return Ok(ping_phones(context).await);
        }
        match fetch_from_peer(context, current, index, "/v1/phone-probes", PEER_TIMEOUT + pong_timeout).await {
            Some(result) => Ok(result),
            // A replica that is not ready serves no phone, and can refuse the request.
            None if index == moved_index && !moved_sample.report.is_ready => Ok(ProbeResult::default()),
            None => Err(HttpError::for_wait(format_args!("replica {index} to report which phones reach it"))),
        }
    }))
    .await?;
    let has_open_request = |phone| context.venue.read_state().has_open_request(phone);
    let cell = find_blocking_cell(current, &results, moved_index, phase, has_open_request);
    let Some(index) = cell.and_then(|cell| list_replacements(current, cell, moved_index).next()) else {
        return Ok(None);
    };
    // The client repeats its request at once, and so would repeat the pings.
    sleep_until(started_at + pong_timeout).await;
    Ok(Some(ServerId { role: ServerRole::Coordinator, index }))
}

pub async fn get_probe_result(State(context): ContextState) -> Json<ProbeResult> {
    Json(ping_phones(&context).await)
}

fn compute_pong_timeout(context: &Context) -> Duration {
    PONG_TIMEOUT + PONG_ROUND_TRIPS * context.config.venue.control_rtt()
}

async fn ping_phones(context: &Context) -> ProbeResult {
    let (mut phones, mut pings) = (context.phones.list_token_ids(), Vec::new());
    // All replicas ping a phone at about the same time. Consecutive IDs, which can share a cell, are far apart.
    phones.sort_unstable_by_key(|(phone, _)| phone.0.reverse_bits());
    for batch in phones.chunks(PING_BATCH_SIZE) {
        pings.extend(batch.iter().filter_map(|&(phone, _)| Some((phone, context.phones.send_ping(phone)?))));
        sleep(PING_BATCH_INTERVAL).await;
    }
    let wait_for_pongs = async {
        for (_, ping) in &pings {
            _ = ping.pong_cell.clone().changed().await;
        }
    };
    _ = timeout(compute_pong_timeout(context), wait_for_pongs).await;
    let mut result = ProbeResult::default();
    for (phone, ping) in pings {
        match ping.pong_cell.has_changed() {
            Ok(true) => _ = result.responders.insert(phone, *ping.pong_cell.borrow()),
            Ok(false) => {
                let (cell, silence_duration) = (context.phones.get_cell(phone), ping.sent_at.elapsed());
                result.silent_phones.insert(phone, SilentPhone { cell, silence_duration });
            }
            // The connection has closed.
            Err(_) => {}
        }
    }
    result
}

fn list_replacements(config: &ClusterConfig, cell: CellId, moved_index: usize) -> impl Iterator<Item = usize> {
    config.list_phone_replicas(cell).map(|replica| usize::from(replica.0)).filter(move |&index| index != moved_index)
}

/// Returns a cell that needs the replica `moved_index`. `results` has one element for each replica.
fn find_blocking_cell(
    config: &ClusterConfig,
    results: &[ProbeResult],
    moved_index: usize,
    phase: Phase,
    has_open_request: impl Fn(PhoneId) -> bool,
) -> Option<CellId> {
    let dependent_phones = list_dependent_phones(config, results, moved_index);
    find_dependent_cell(&results[moved_index].responders, &dependent_phones, &has_open_request)
        // In other phases, a blocked move refuses all new requests, which a suspended app must not cause.
        .or_else(|| {
            (phase == Phase::Live).then(|| find_silent_cell(config, results, moved_index, &has_open_request))?
        })
}

/// Returns the cell of a silent phone of `moved_index` that has no connection to a replacement, if it has an open
/// request, or if no phone of that cell has answered a replacement.
fn find_silent_cell(
    config: &ClusterConfig,
    results: &[ProbeResult],
    moved_index: usize,
    has_open_request: impl Fn(PhoneId) -> bool,
) -> Option<CellId> {
    let answering_cells =
        Vec::from_iter(results.iter().map(|result| FxHashSet::from_iter(result.responders.values().copied())));
    results[moved_index].silent_phones.iter().find_map(|(phone, silent_phone)| {
        let cell = silent_phone.cell.filter(|cell| cell.0 < config.venue.cell_count)?;
        let reaches_replacement = list_replacements(config, cell, moved_index).any(|index| {
            let ProbeResult { responders, silent_phones } = &results[index];
            responders.contains_key(phone)
                || silent_phones.contains_key(phone)
                || (answering_cells[index].contains(&cell) && !has_open_request(*phone))
        });
        (!reaches_replacement && silent_phone.silence_duration < SILENCE_TIMEOUT).then_some(cell)
    })
}

/// Lists the phones that have answered `moved_index`, and no other replica of their cell.
fn list_dependent_phones(config: &ClusterConfig, results: &[ProbeResult], moved_index: usize) -> Responders {
    let mut phones = results[moved_index].responders.clone();
    phones.retain(|phone, &mut cell| {
        cell.0 < config.venue.cell_count
            && !list_replacements(config, cell, moved_index).any(|index| results[index].responders.contains_key(phone))
    });
    phones
}

/// Returns a cell whose `dependent_phones` have an open request, or exceed [`MAX_DEPENDENT_SHARE`] of its `responders`.
fn find_dependent_cell(
    responders: &Responders,
    dependent_phones: &Responders,
    has_open_request: impl Fn(PhoneId) -> bool,
) -> Option<CellId> {
    let [responder_counts, dependent_counts] = [responders, dependent_phones].map(|phones| {
        let mut counts = BTreeMap::<CellId, f64>::new();
        phones.values().for_each(|&cell| *counts.entry(cell).or_default() += 1.0);
        counts
    });
    let exceeds_share = |cell| dependent_counts[cell] > MAX_DEPENDENT_SHARE * responder_counts[cell];
    dependent_phones
        .iter()
        .find(|&(&phone, cell)| exceeds_share(cell) || has_open_request(phone))
        .map(|(_, &cell)| cell)
}

