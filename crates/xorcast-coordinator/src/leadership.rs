//! Moves the Raft leadership to a replica with more working links.
//!
//! Raft keeps a leader that reaches a majority. A replica that cannot connect to that leader cannot commit admissions,
//! although it may still reach a majority and plan its cells.

use std::sync::Arc;

use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::{REPLICA_HEARTBEAT_INTERVAL, REPLICA_TIMEOUT};

use crate::context::Context;

pub fn count_working_links(context: &Context) -> usize {
    let (now, activities) = (get_timestamp(), context.links.iter().map(|link| *link.activity.lock()));
    activities.filter(|activity| now - activity.received_at.min(activity.confirmed_at) < REPLICA_TIMEOUT).count()
}

pub async fn rebalance_leadership(context: Arc<Context>) {
    let mut balanced_at = get_timestamp();
    loop {
        sleep_until(get_timestamp().find_next_multiple(REPLICA_HEARTBEAT_INTERVAL)).await;
        // A leader with a wrong clock discards the other replicas' commands as expired.
        let is_faulty = context.clock_state.borrow().is_wrong() || context.is_lagging();
        let min_link_count =
            if is_faulty { context.peers.count_replicas() / 2 } else { count_working_links(&context) + 1 };
        match find_successor(&context, min_link_count) {
            Some(_) if get_timestamp() - balanced_at < REPLICA_TIMEOUT => continue,
            Some(successor) => context.raft.transfer_leadership(successor).await,
            None => {}
        }
        balanced_at = get_timestamp();
    }
}

/// Returns a ready peer that this replica can connect to, and that has at least `min_link_count` working links.
pub fn find_successor(context: &Context, min_link_count: usize) -> Option<ReplicaIndex> {
    context.peers.list_others().find(|peer| {
        let activity = *context.links[usize::from(peer.0)].activity.lock();
        activity.peer_link_count >= min_link_count && get_timestamp() - activity.confirmed_at < REPLICA_TIMEOUT
    })
}
