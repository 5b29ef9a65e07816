//! Moves the Raft leadership to a replica with more working links.
//!
//! Raft keeps a leader that reaches a majority. A replica that cannot connect to that leader cannot commit admissions,
//! although it may still reach a majority and plan its cells.

use std::sync::Arc;
use std::time::Instant;

use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::{REPLICA_HEARTBEAT_INTERVAL, REPLICA_TIMEOUT};

use crate::context::Context;

pub async fn rebalance_leadership(context: Arc<Context>) {
    let mut last_balanced_time = Instant::now();
    loop {
        tokio::time::sleep(REPLICA_HEARTBEAT_INTERVAL).await;
        let own_count = context.replica_view.borrow().reachable_peers.len();
        let has_more_links = |peer: &ReplicaIndex| {
            let receipt = *context.links[usize::from(peer.0)].last_receipt.lock();
            receipt.is_some_and(|(time, peer_count)| peer_count > own_count && time.elapsed() < REPLICA_TIMEOUT)
        };
        match context.peers.list_others().find(has_more_links) {
            Some(_) if last_balanced_time.elapsed() < REPLICA_TIMEOUT => continue,
            Some(successor) => context.raft.transfer_leadership(successor).await,
            None => {}
        }
        last_balanced_time = Instant::now();
    }
}
