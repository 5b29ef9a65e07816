//! Asks phones which origins they reach, before a change of the configuration stops an origin.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep_until, timeout_at};
use xorcast_net::{ClusterConfig, ClusterSurvey, ServerId, ServerRole};
use xorcast_proto::CoordinatorMessage;

use crate::context::Context;

/// Handshakes count against the cap, so only a sample connects.
const MAX_PROBING_PHONES: usize = 32;
/// A phone has this long, and [`CONNECTION_ROUND_TRIPS`], to connect.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECTION_ROUND_TRIPS: u32 = 4;
/// A phone has this long, and one round trip, to answer after its timeout.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// A running origin that cannot replace another, because a phone reaches only that other.
pub struct UnreachedOrigin {
    pub server: ServerId,
    /// The other origin exits. Otherwise, it restarts.
    pub is_move: bool,
}

/// Returns `None` if no sampled phone would be left without an origin by the change from `current` to `next`.
pub async fn find_unreached_origin(
    context: &Context,
    survey: &ClusterSurvey,
    [current, next]: [&ClusterConfig; 2],
) -> Option<UnreachedOrigin> {
    let is_moved = |&index: &usize| current.origins.get(index) != next.origins.get(index);
    let ready_origins = survey.origins.list_samples().filter(|(_, sample)| sample.report.is_ready);
    let ready_indexes = Vec::from_iter(ready_origins.map(|(index, _)| index));
    if ready_indexes.len() < 2 {
        return None;
    }
    let round_trip = current.venue.control_rtt();
    let timeout = CONNECTION_TIMEOUT + CONNECTION_ROUND_TRIPS * round_trip;
    let deadline = Instant::now() + timeout + ANSWER_TIMEOUT + round_trip;
    let is_move = (0..current.origins.len()).any(|index| is_moved(&index));
    let find_unreached_index = |is_reached: &Vec<bool>| {
        let (reached, unreached): (Vec<usize>, Vec<usize>) =
            ready_indexes.iter().partition(|&&index| is_reached.get(index) == Some(&true));
        // Moving the unreached origin can be the repair.
        let is_stopped = matches!(&reached[..], [index] if !is_move || is_moved(index));
        unreached.first().copied().filter(|_| is_stopped)
    };
    let index = collect_answers(context, timeout, deadline).await.iter().find_map(find_unreached_index)?;
    // The client repeats its request at once, and so would repeat the handshakes.
    sleep_until(deadline).await;
    Some(UnreachedOrigin { server: ServerId { role: ServerRole::Origin, index }, is_move })
}

/// Returns, for each phone that answers, whether it reaches each origin. Phones with open requests are asked first.
async fn collect_answers(context: &Context, timeout: Duration, deadline: Instant) -> Vec<Vec<bool>> {
    let mut phones = context.phones.list_token_ids();
    {
        let state = context.venue.read_state();
        phones.sort_by_cached_key(|&(phone, _)| !state.has_open_request(phone));
    }
    let answers = phones.into_iter().take(MAX_PROBING_PHONES).map(|(phone, _)| async move {
        let mut answers = context.phones.watch_reached_origins(phone)?;
        context.phones.send_message(phone, &CoordinatorMessage::ProbeOrigins { timeout });
        timeout_at(deadline, answers.changed()).await.ok()?.ok()?;
        Some(answers.borrow().clone())
    });
    join_all(answers).await.into_iter().flatten().collect()
}
