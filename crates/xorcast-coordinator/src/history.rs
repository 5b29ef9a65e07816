//! Records a restore and a new timeline in the replicated state, which skips the identifiers of any lost entries.

use std::time::Duration;

use xorcast_control::{Command, VenueState};
use xorcast_net::get_timestamp;
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::context::Context;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Call when the replica has caught up, and before it serves.
pub async fn record_history(context: &Context) {
    if let Some(restored_at) = context.raft.get_generation().restored_at {
        let is_recorded = |state: &VenueState| state.has_recorded_restore(restored_at);
        commit_time(context, is_recorded, |now| Command::Restore { restored_at, now }).await;
    }
    let (history_id, lossy_history_id) = (context.raft.get_timeline(), context.raft.get_lossy_timeline());
    let is_recorded = |state: &VenueState| state.get_history_id() == history_id;
    commit_time(context, is_recorded, |now| Command::BeginHistory { history_id, lossy_history_id, now }).await;
}

/// Commits a command with the present time until `is_recorded`. A replica with a wrong clock leaves that to the others.
async fn commit_time(
    context: &Context,
    is_recorded: impl Fn(&VenueState) -> bool,
    create_command: impl Fn(Timestamp) -> Command,
) {
    let mut successors = context.peers.list_others().cycle();
    while !is_recorded(&context.venue.read_state()) {
        if !check_clock(context, &mut successors).await
            || context.proposer.commit_command(&create_command(get_timestamp())).await.is_none()
        {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns whether the replica may commit its time. Otherwise it hands the leadership to the next of `successors`.
async fn check_clock(context: &Context, successors: &mut impl Iterator<Item = ReplicaIndex>) -> bool {
    let is_clock_wrong = context.health.clock_state.borrow().is_wrong();
    // As the leader, it could discard the others' commands as expired, and no replica sends heartbeats yet.
    if is_clock_wrong && let Some(successor) = successors.next() {
        context.raft.transfer_leadership(successor).await;
    }
    !is_clock_wrong
}
