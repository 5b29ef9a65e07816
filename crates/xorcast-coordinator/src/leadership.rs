//! Moves the Raft leadership to a replica with more working links, or with much faster ones.
//!
//! Raft keeps a leader that reaches a majority. A replica that cannot connect to that leader cannot commit admissions,
//! although it may still reach a majority and plan its cells.

use std::time::Duration;

use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::{REPLICA_HEARTBEAT_INTERVAL, REPLICA_TIMEOUT};
use xorcast_raft::LEADER_LEASE;
use xorcast_raft::RaftNode;

use crate::health::Health;
use crate::peer_link::LinkActivity;
use crate::peer_link::PeerLink;
use crate::peers::Peers;
use crate::venue::SharedVenue;

/// A leader with a longer round trip to a majority looks for a faster successor. Its lease lapses from half a lease.
const SLOW_ROUND_TRIP_TIME: Duration = LEADER_LEASE.checked_div(3).unwrap();

pub fn count_working_links(links: &[PeerLink]) -> usize {
    list_working_links(links).count()
}

/// Returns the round trip that a commit of this replica as the leader would take, if it reaches enough others.
pub fn get_majority_round_trip_time(peers: &Peers, links: &[PeerLink]) -> Option<Duration> {
    let mut times = Vec::from_iter(list_working_links(links).map(|activity| activity.round_trip_time));
    times.sort_unstable();
    times.get((peers.count_replicas() / 2).checked_sub(1)?).copied()
}

fn list_working_links(links: &[PeerLink]) -> impl Iterator<Item = LinkActivity> {
    let (now, activities) = (get_timestamp(), links.iter().map(|link| *link.activity.lock()));
    activities.filter(move |activity| now - activity.received_at.min(activity.confirmed_at) < REPLICA_TIMEOUT)
}

pub async fn rebalance_leadership(health: &Health, peers: &Peers, links: &[PeerLink], raft: &RaftNode<SharedVenue>) {
    let mut balanced_at = get_timestamp();
    loop {
        sleep_until(get_timestamp().find_next_multiple(REPLICA_HEARTBEAT_INTERVAL)).await;
        raft.update_heartbeats(count_working_links(links) >= peers.count_replicas() / 2);
        // A leader with a wrong clock discards the other replicas' commands as expired.
        let is_faulty = health.clock_state.borrow().is_wrong() || health.is_lagging();
        let min_link_count = if is_faulty { peers.count_replicas() / 2 } else { count_working_links(links) + 1 };
        match find_successor(peers, links, min_link_count).or_else(|| find_faster_successor(peers, links)) {
            Some(_) if get_timestamp() - balanced_at < REPLICA_TIMEOUT => continue,
            Some(successor) => raft.transfer_leadership(successor).await,
            None => {}
        }
        balanced_at = get_timestamp();
    }
}

/// Returns a ready peer that this replica can connect to, and that has at least `min_link_count` working links.
pub fn find_successor(peers: &Peers, links: &[PeerLink], min_link_count: usize) -> Option<ReplicaIndex> {
    list_successors(peers, links, min_link_count).next().map(|(peer, _)| peer)
}

/// Returns a successor with under half of this replica's round trip, so that equally slow replicas do not alternate.
fn find_faster_successor(peers: &Peers, links: &[PeerLink]) -> Option<ReplicaIndex> {
    let own_time = get_majority_round_trip_time(peers, links).filter(|&time| time > SLOW_ROUND_TRIP_TIME)?;
    list_successors(peers, links, count_working_links(links))
        .find(|(_, activity)| activity.peer_majority_round_trip_time.is_some_and(|time| time < own_time / 2))
        .map(|(peer, _)| peer)
}

fn list_successors(
    peers: &Peers,
    links: &[PeerLink],
    min_link_count: usize,
) -> impl Iterator<Item = (ReplicaIndex, LinkActivity)> {
    let others = peers.list_others().map(|peer| (peer, *links[usize::from(peer.0)].activity.lock()));
    others.filter(move |(_, activity)| {
        activity.peer_link_count >= min_link_count && get_timestamp() - activity.confirmed_at < REPLICA_TIMEOUT
    })
}
