//! The faults of the network between replicas, which only a comparison of their statuses shows.

use xorcast_proto::ReplicaIndex;

use crate::{Problem, Status};

impl Status {
    /// Returns whether the replica is ready and reaches a majority.
    pub fn is_serving(&self) -> bool {
        self.is_ready && self.replicas.iter().filter(|replica| replica.is_reachable).count() > self.replicas.len() / 2
    }

    fn reaches_replica(&self, index: ReplicaIndex) -> bool {
        self.replicas.iter().any(|replica| replica.replica == index && replica.is_reachable)
    }
}

/// Lists the replicas that no other reaches. One that answers counts only while others serve without it.
pub fn list_unreachable_replicas(statuses: &[&Status]) -> Vec<ReplicaIndex> {
    let is_unreachable = |&index: &ReplicaIndex| {
        let mut others = statuses.iter().filter(|status| status.replica != index);
        let own_status = statuses.iter().find(|status| status.replica == index);
        !others.clone().any(|status| status.reaches_replica(index))
            && own_status.is_none_or(|status| status.is_ready && others.any(|other| other.is_serving()))
    };
    let replicas = statuses.first().into_iter().flat_map(|status| &status.replicas);
    replicas.map(|replica| replica.replica).filter(is_unreachable).collect()
}

/// Describes each pair of ready replicas that exchange no heartbeats, unless one of them is unreachable altogether.
pub fn list_link_problems(statuses: &[&Status]) -> Vec<Problem> {
    let unreachable = list_unreachable_replicas(statuses);
    let statuses = statuses.iter().filter(|status| status.is_ready && !unreachable.contains(&status.replica));
    let pairs = statuses.clone().flat_map(|first| statuses.clone().map(move |second| (first, second)));
    pairs
        .filter(|(first, second)| first.replica < second.replica)
        .filter(|(first, second)| !first.reaches_replica(second.replica) && !second.reaches_replica(first.replica))
        .map(|(Status { replica: first, .. }, Status { replica: second, .. })| Problem {
            summary: format!("Replicas {first} and {second} exchange no heartbeats"),
            remedy: format!("Check the network between the `peer_address` of replica {first} and that of {second}"),
        })
        .collect()
}
