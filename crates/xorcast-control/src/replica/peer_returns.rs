//! Tells when phones should check their connections to a peer that was unreachable.
//!
//! A replica closes a phone's connection after 12 s without an acknowledgment, and an idle phone does not notice. TCP
//! doubles its retransmission timeout, so that can follow an outage of half that time, and up to as long after its end.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_proto::timing::REPLICA_TIMEOUT;
use xorcast_proto::{ReplicaIndex, Timestamp};

/// The shortest outage that can close a connection, and the delay of the second check.
const HALF_CONNECTION_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct PeerReturns {
    reached_at: BTreeMap<ReplicaIndex, Timestamp>,
    second_check_at: BTreeMap<ReplicaIndex, Timestamp>,
}

impl PeerReturns {
    /// Call at each tick at which `peer` is reachable. Returns whether a check is due.
    pub(super) fn record_contact(&mut self, now: Timestamp, peer: ReplicaIndex) -> bool {
        let previous = self.reached_at.insert(peer, now);
        if previous.is_some_and(|time| now - time >= HALF_CONNECTION_TIMEOUT - REPLICA_TIMEOUT) {
            self.second_check_at.insert(peer, now + HALF_CONNECTION_TIMEOUT);
            return true;
        }
        self.second_check_at.get(&peer).is_some_and(|&time| now >= time) && self.second_check_at.remove(&peer).is_some()
    }
}
