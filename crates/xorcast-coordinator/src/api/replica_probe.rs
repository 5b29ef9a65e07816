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
        let results = phone_ids.map(|ids| create_result(ids, 0..0, Duration::ZERO));
        check_results(replicas_per_phone, results, Phase::Live, requesting_phone)
    }

    fn create_result(responder_ids: Range<u64>, silent_ids: Range<u64>, silence_duration: Duration) -> ProbeResult {
        let create_entry = |id| (PhoneId(id), SilentPhone { cell: Some(CellId(0)), silence_duration });
        ProbeResult {
            responders: responder_ids.map(|id| (PhoneId(id), CellId(0))).collect(),
            silent_phones: silent_ids.map(create_entry).collect(),
        }
    }

    /// Returns whether `results` permit the move of replica 1.
    fn check_results(
        replicas_per_phone: Option<usize>,
        results: [ProbeResult; 3],
        phase: Phase,
        requesting_phone: Option<u64>,
    ) -> bool {
        let topology = Topology::allocate_loopback(3, 1, 40).unwrap();
        let config = ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap().config;
        let config = ClusterConfig { replicas_per_phone, ..config };
        find_blocking_cell(&config, &results, 1, phase, |phone| Some(phone.0) == requesting_phone).is_none()
    }

    /// journal/bugs/move-ignores-paused-phones.md. Phones 0 to 7 are silent at replica 1.
    #[test]
    fn silent_phones_delay_a_move_until_the_timeout_unless_their_cell_answers_a_replacement() {
        // Replica 0's responders and silent phones, the requesting phone, and whether the move is permitted at once.
        let cases = [
            (0..0, 0..0, None, false),
            (0..0, 1..8, None, false),
            (8..9, 0..0, None, true),
            (8..9, 1..8, Some(0), false),
            (8..9, 0..8, Some(0), true),
            (0..1, 0..0, Some(0), true),
        ];
        for (index, (responder_ids, silent_ids, requesting_phone, is_permitted)) in cases.into_iter().enumerate() {
            for (duration, expected) in [(PONG_TIMEOUT, is_permitted), (SILENCE_TIMEOUT, true)] {
                // With 2 replicas per phone, replica 2 does not serve cell 0.
                let results = [(responder_ids.clone(), silent_ids.clone()), (0..0, 0..8), (0..8, 0..0)]
                    .map(|(responder_ids, silent_ids)| create_result(responder_ids, silent_ids, duration));
                let actual = check_results(Some(2), results, Phase::Live, requesting_phone);
                assert_eq!(actual, expected, "case {index}, {duration:?}");
            }
        }
    }

    /// journal/bugs/move-ignores-paused-phones.md. Phone 0 is suspended, and connected only to replica 1.
    #[test]
    #[should_panic(expected = "known bug: the move stops the only replica of an idle phone")]
    fn only_replica_of_a_suspended_idle_phone_does_not_move() {
        let results = [0..0, 0..1, 0..0].map(|silent_ids| create_result(1..8, silent_ids, PONG_TIMEOUT));
        assert!(
            !check_results(None, results, Phase::Live, None),
            "known bug: the move stops the only replica of an idle phone"
        );
    }

    /// journal/bugs/move-ignores-paused-phones.md. Phones 0 to 7 are suspended, and have just been cut from replica 0.
    #[test]
    #[should_panic(expected = "known bug: a suspended phone's dead connection counts")]
    fn dead_connections_of_suspended_phones_permit_no_move() {
        let results = [0..8, 0..8, 0..0].map(|silent_ids| create_result(0..0, silent_ids, PONG_TIMEOUT));
        let is_permitted = check_results(Some(2), results, Phase::Live, None);
        assert!(!is_permitted, "known bug: a suspended phone's dead connection counts");
    }

    /// journal/bugs/waking-phones-block-move.md. The only phone of the cell has just been suspended again.
    #[test]
    fn suspended_phone_that_is_connected_to_every_replica_delays_no_move() {
        for requesting_phone in [None, Some(0)] {
            let results = [(); 3].map(|()| create_result(0..0, 0..1, PONG_TIMEOUT));
            assert!(check_results(None, results, Phase::Live, requesting_phone), "{requesting_phone:?}");
        }
    }

    /// journal/bugs/suspended-phone-pauses-admission.md. Replica 0 has restarted if it has no silent phone.
    #[test]
    fn suspended_phone_blocks_no_move_outside_a_match() {
        for silent_ids in [0..1, 0..0] {
            let results = [silent_ids.clone(), 0..1, 0..0].map(|ids| create_result(0..0, ids, PONG_TIMEOUT));
            assert!(check_results(Some(2), results, Phase::Placement, Some(0)), "{silent_ids:?}");
        }
    }

    /// journal/bugs/move-stops-only-reachable-replica.md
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
