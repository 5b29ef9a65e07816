//! Finds out whether a majority of the replicas could vote on the cap lease.
//!
//! A replica that is not ready, such as one with a wrong clock, serves no policy, but still votes.

use std::sync::Mutex;
use std::time::Instant;

use xorcast_api::ApiClient;
use xorcast_proto::ReplicaIndex;

use crate::access::POLICY_LIFETIME;
use crate::lock_mutex;

pub struct VoterProbes {
    /// By replica index, the start of the latest probe that has succeeded.
    request_times: Mutex<Vec<Option<Instant>>>,
}

impl VoterProbes {
    pub fn new(replica_count: usize) -> Self {
        Self { request_times: Mutex::new(vec![None; replica_count]) }
    }

    /// Probes the replica `replica_index`, and returns whether a majority has recently answered a probe.
    /// `api` has only that replica's address.
    pub async fn probe_majority(&self, replica_index: usize, api: &ApiClient) -> bool {
        let requested_at = Instant::now();
        // Like a vote, the status needs a valid token and no readiness.
        let result = api.get_replica_status(ReplicaIndex(0)).await;
        let mut request_times = lock_mutex(&self.request_times);
        if result.is_ok() {
            request_times[replica_index] = Some(requested_at);
        }
        let answer_count = request_times.iter().flatten().filter(|time| time.elapsed() < POLICY_LIFETIME).count();
        2 * answer_count > request_times.len()
    }
}
