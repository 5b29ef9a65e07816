//! Whether an origin's links to its voters are too slow to renew the cap lease without gaps.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::Timestamp;

use crate::lease::VOTE_LIFETIME;
use crate::{OriginConfig, Voter};

/// Above this, a vote has less than one round trip left when it arrives, so a retransmission can interrupt the lease.
const MAX_LATENCY: Duration = VOTE_LIFETIME.checked_div(2).expect("the divisor is not zero");
/// One retransmission makes one answer late. After a pause, the answer to the newest request resets the count.
const MIN_LATE_ANSWER_COUNT: u32 = 2;
/// A late voter has recovered with an answer within this time. The margin prevents handovers back and forth.
const MAX_RECOVERED_LATENCY: Duration = MAX_LATENCY.checked_div(2).expect("the divisor is not zero");

#[derive(Default)]
struct LastAnswer {
    requested_at: Timestamp,
    latency: Duration,
    /// The consecutive late answers up to this one.
    late_count: u32,
}

pub(crate) struct VoterLatencies {
    replica_count: usize,
    answers: FxHashMap<Voter, LastAnswer>,
}

impl VoterLatencies {
    pub fn new(config: &OriginConfig) -> Self {
        Self { replica_count: config.replica_count.into(), answers: FxHashMap::default() }
    }

    pub fn record_answer(&mut self, now: Timestamp, voter: Voter, requested_at: Timestamp) {
        let (last, latency) = (self.answers.entry(voter).or_default(), now - requested_at);
        if requested_at >= last.requested_at {
            let max_latency = if last.late_count < MIN_LATE_ANSWER_COUNT { MAX_LATENCY } else { MAX_RECOVERED_LATENCY };
            let late_count = if latency > max_latency { last.late_count.saturating_add(1) } else { 0 };
            *last = LastAnswer { requested_at, latency, late_count };
        }
    }

    /// Returns whether neither all other origins nor a majority of the replicas answer in time.
    pub fn is_slow(&self) -> bool {
        self.is_quorum_late(Duration::ZERO)
    }

    /// Returns whether a lease would expire before its votes arrive.
    pub fn exceeds_vote_lifetime(&self) -> bool {
        self.is_quorum_late(VOTE_LIFETIME)
    }

    fn is_quorum_late(&self, min_latency: Duration) -> bool {
        let late_voters = (self.answers.iter())
            .filter(|(_, answer)| answer.late_count >= MIN_LATE_ANSWER_COUNT && answer.latency >= min_latency);
        let late_replica_count = late_voters.clone().filter(|(voter, _)| matches!(voter, Voter::Replica(_))).count();
        late_voters.count() > late_replica_count && 2 * late_replica_count >= self.replica_count
    }
}
