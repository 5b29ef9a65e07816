//! Commits which phones are connected, so that `readiness` can tell them from those of earlier matches.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use xorcast_config::ServerRole;
use xorcast_control::Command;
use xorcast_net::{Claims, Scope, Token, build_https_client, get_timestamp};
use xorcast_proto::ReplicaIndex;

use crate::context::Context;

pub const ATTENDANCE_PATH: &str = "/v1/attendance-barrier";
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// The dashboard must also answer while commits stall.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds a log entry. Further phones wait for the next one.
const MAX_PHONES_PER_COMMAND: usize = 4096;

pub async fn record_attendance(context: Arc<Context>) {
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        commit_unrecorded_phones(&context).await;
    }
}

/// A phone from before format version 4 has no recorded token, so only its attempt to connect shows its revocation.
pub fn record_revoked_phone(context: &Context, claims: Claims) {
    if let Ok(phone) = claims.require_phone()
        && context.venue.read_state().has_unknown_token(phone)
    {
        let phones = vec![(phone, (claims.id, claims.group_id))];
        context.proposer.submit_command(&Command::RecordAttendance { now: get_timestamp(), phones }, drop);
    }
}

/// Waits until the local state has the connected phones of every reachable replica. A new period counts no phone until
/// it is recorded again, so a query of the expected phones calls this first.
pub async fn wait_for_attendance(context: &Context) {
    let get_period = || context.venue.read_state().get_attendance_period();
    let commit_all = async {
        let mut recorded_period = None;
        while context.health.has_majority() && recorded_period != Some(get_period()) {
            recorded_period = Some(get_period());
            let peers = context.health.view.borrow().reachable_peers.clone();
            let peer_commits = join_all(peers.into_iter().map(|peer| request_peer_commit(context, peer)));
            tokio::join!(commit_connected_phones(context), peer_commits);
            context.proposer.commit_barrier().await;
        }
    };
    _ = tokio::time::timeout(COMMIT_TIMEOUT, commit_all).await;
}

/// Makes `peer` run [`commit_connected_phones`]. Returns `None` if the request fails or the peer's heartbeats stop.
async fn request_peer_commit(context: &Context, peer: ReplicaIndex) -> Option<()> {
    let (config, mut views) = (context.configs.get_latest(), context.health.view.subscribe());
    let token = Token::issue(Claims::new(Scope::Viewer, TOKEN_LIFETIME), &context.secrets.token_key);
    let client = build_https_client(&config, ServerRole::Coordinator, Some(&token)).ok()?;
    let url = config.coordinators.get(usize::from(peer.0))?.api_address.format_url(ATTENDANCE_PATH);
    tokio::select! {
        response = client.get(url).send() => response.ok()?.error_for_status().ok().map(drop),
        _ = views.wait_for(|view| !view.reachable_peers.contains(&peer)) => None,
    }
}

/// Commits all of this replica's unrecorded phones.
pub async fn commit_connected_phones(context: &Context) {
    while context.health.has_majority() && commit_unrecorded_phones(context).await {}
}

/// Returns whether a commit has succeeded that can have left connected phones unrecorded.
async fn commit_unrecorded_phones(context: &Context) -> bool {
    let (now, mut phones) = (get_timestamp(), context.phones.list_token_ids());
    let is_period_over = {
        let state = context.venue.read_state();
        let is_period_over = state.is_attendance_period_over(now);
        phones.retain(|&(phone, token_ids)| is_period_over || !state.is_attendance_recorded(phone, token_ids));
        is_period_over
    };
    let has_remainder = phones.len() > MAX_PHONES_PER_COMMAND;
    phones.truncate(MAX_PHONES_PER_COMMAND);
    (is_period_over || !phones.is_empty())
        && context.health.is_available()
        && context.proposer.commit_command(&Command::RecordAttendance { now, phones }).await.is_some()
        && has_remainder
}
