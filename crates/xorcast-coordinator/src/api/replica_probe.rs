//! Finds the phones that reach only one replica, before a move stops it.
//!
//! An open connection does not show that: it outlasts a partition, and a suspended app keeps it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::future::try_join_all;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, sleep_until, timeout};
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

/// The phones that have answered one replica, and their cells.
type Responders = FxHashMap<PhoneId, CellId>;

/// Returns a replica that cannot replace the one that `next` moves, because phones do not reach it.
/// Only a move depends on this, because a restarted replica gets its phones back.
pub async fn find_unreached_replica(
    context: &Context,
    survey: &ClusterSurvey,
    [current, next]: [&ClusterConfig; 2],
) -> Result<Option<ServerId>, HttpError> {
    let moved_replica =
        survey.replicas.list_samples().find(|&(index, _)| current.coordinators[index] != next.coordinators[index]);
    // No phone is served until a restore is confirmed.
    let is_serving = context.venue.read_state().get_unconfirmed_restore_time().is_none();
    let Some((moved_index, moved_sample)) = moved_replica.filter(|_| is_serving) else { return Ok(None) };
    let (started_at, pong_timeout) = (Instant::now(), compute_pong_timeout(context));
    let responders = try_join_all((0..current.coordinators.len()).map(|index| async move {
        if index == usize::from(context.peers.own_index.0) {
            return Ok(ping_phones(context).await);
        }
        match fetch_from_peer(context, current, index, "/v1/phone-probes", PEER_TIMEOUT + pong_timeout).await {
            Some(responders) => Ok(responders),
            // A replica that is not ready serves no phone, and can refuse the request.
            None if index == moved_index && !moved_sample.report.is_ready => Ok(Responders::default()),
            None => Err(HttpError::for_wait(format_args!("replica {index} to report which phones reach it"))),
        }
    }))
    .await?;
    let dependent_phones = list_dependent_phones(current, &responders, moved_index);
    let cell = find_dependent_cell(&responders[moved_index], &dependent_phones, |phone| {
        context.venue.read_state().has_open_request(phone)
    });
    let Some(index) = cell.and_then(|cell| list_replacements(current, cell, moved_index).next()) else {
        return Ok(None);
    };
    // The client repeats its request at once, and so would repeat the pings.
    sleep_until(started_at + pong_timeout).await;
    Ok(Some(ServerId { role: ServerRole::Coordinator, index }))
}

pub async fn get_responders(State(context): ContextState) -> Json<Responders> {
    Json(ping_phones(&context).await)
}

fn compute_pong_timeout(context: &Context) -> Duration {
    PONG_TIMEOUT + PONG_ROUND_TRIPS * context.config.venue.control_rtt()
}

async fn ping_phones(context: &Context) -> Responders {
    let (mut phones, mut pongs) = (context.phones.list_token_ids(), Vec::new());
    // All replicas ping a phone at about the same time. Consecutive IDs, which can share a cell, are far apart.
    phones.sort_unstable_by_key(|(phone, _)| phone.0.reverse_bits());
    for batch in phones.chunks(PING_BATCH_SIZE) {
        pongs.extend(batch.iter().filter_map(|&(phone, _)| Some((phone, context.phones.send_ping(phone)?))));
        sleep(PING_BATCH_INTERVAL).await;
    }
    let wait_for_pongs = async {
        for (_, pong) in &pongs {
            _ = pong.clone().changed().await;
        }
    };
    _ = timeout(compute_pong_timeout(context), wait_for_pongs).await;
    pongs.retain(|(_, pong)| pong.has_changed().unwrap_or(false));
    pongs.iter().map(|(phone, pong)| (*phone, *pong.borrow())).collect()
}

fn list_replacements(config: &ClusterConfig, cell: CellId, moved_index: usize) -> impl Iterator<Item = usize> {
    config.list_phone_replicas(cell).map(|replica| usize::from(replica.0)).filter(move |&index| index != moved_index)
}

/// Lists the phones that have answered `moved_index`, and no other replica of their cell.
fn list_dependent_phones(config: &ClusterConfig, responders: &[Responders], moved_index: usize) -> Responders {
    let mut phones = responders[moved_index].clone();
    phones.retain(|phone, &mut cell| {
        cell.0 < config.venue.cell_count
            && !list_replacements(config, cell, moved_index).any(|index| responders[index].contains_key(phone))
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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use xorcast_net::{ClusterSetup, Topology};
    use xorcast_proto::VenueParameters;

    use super::*;

    /// Returns whether replica 1 can move. `phone_ids` has each replica's responders, which are all in cell 0.
    fn is_move_permitted(
        replicas_per_phone: Option<usize>,
        phone_ids: [Range<u64>; 3],
        requesting_phone: Option<u64>,
    ) -> bool {
        let topology = Topology::allocate_loopback(3, 1, 40).unwrap();
        let config = ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap().config;
        let responders = phone_ids.map(|ids| Responders::from_iter(ids.map(|id| (PhoneId(id), CellId(0)))));
        let phones = list_dependent_phones(&ClusterConfig { replicas_per_phone, ..config }, &responders, 1);
        find_dependent_cell(&responders[1], &phones, |phone| Some(phone.0) == requesting_phone).is_none()
    }

    /// journal/bug-move-stops-only-reachable-replica.md
    #[test]
    fn replica_that_phones_of_a_cell_do_not_reach_is_no_replacement_for_a_move() {
        let cases = [
            (Some(2), [0..0, 0..8, 0..0], false),
            (Some(2), [0..0, 0..8, 0..8], false),
            (Some(2), [0..7, 0..8, 0..0], false),
            (Some(2), [0..4, 4..8, 0..0], false),
            (Some(2), [0..8, 0..7, 0..0], true),
            (None, [0..3, 0..8, 0..3], false),
            (None, [0..3, 0..8, 3..8], true),
            (None, [0..0, 0..8, 0..8], true),
            (None, [0..0, 0..0, 0..0], true),
        ];
        for (replicas_per_phone, phone_ids, expected) in cases {
            assert_eq!(is_move_permitted(replicas_per_phone, phone_ids.clone(), None), expected, "{phone_ids:?}");
        }
    }

    #[test]
    fn few_reconnecting_phones_of_a_large_cell_block_a_move_only_with_an_open_request() {
        for (dependent_count, requesting_phone, expected) in [(10, 10, true), (1, 0, false), (11, 11, false)] {
            let phone_ids = [dependent_count..1000, 0..1000, 0..0];
            assert_eq!(is_move_permitted(Some(2), phone_ids, Some(requesting_phone)), expected, "{dependent_count}");
        }
    }
}
