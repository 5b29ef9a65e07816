//! The cap lease: at most one origin at a time sends under the venue's cap.
//!
//! An origin is a candidate unless an origin with a lower index has asked it for the lease within
//! [`CAP_LEASE_DURATION`]. A candidate holds the lease while it has unexpired votes from all other origins, or from a
//! majority of the coordinator replicas. The first rule works without a coordinator majority; the second
//! distinguishes a crashed origin from a partition between the origins.
//!
//! Two origins never hold the lease together. If one has the votes of all others, none of those is a candidate.
//! Otherwise both need a majority, and a replica votes for one origin at a time. A candidate times a vote from its
//! request and a voter from the later receipt, so clock offsets do not matter. Votes are not stored: a restarted voter
//! waits until any earlier vote has expired.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::{OriginConfig, OriginOutput};

/// A candidate asks every voter at this interval.
pub const CAP_LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// A vote binds its voter for this long.
pub const CAP_LEASE_DURATION: Duration = Duration::from_millis(400);
/// A candidate stops using a vote this much earlier, to allow for clocks that run at different rates.
const CLOCK_DRIFT_MARGIN: Duration = Duration::from_millis(5);
/// The replicas are asked once an origin's vote has less than this left, which is after one missed renewal.
const MIN_REMAINING_VOTE: Duration = Duration::from_millis(320);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Voter {
    Origin(u8),
    Replica(ReplicaIndex),
}

/// Asks for a vote. If the voter agrees, the driver passes the same value to [`crate::Origin::handle_lease_vote`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub origin_index: u8,
    /// On the candidate's clock.
    pub sent_at: Timestamp,
}

/// A coordinator replica's part in the cap lease. It is soft state, independent of Raft.
#[derive(Debug)]
pub struct LeaseVoter {
    origin_index: Option<u8>,
    expires_at: Timestamp,
}

impl LeaseVoter {
    /// `now` is the start of the replica's process.
    pub fn new(now: Timestamp) -> Self {
        Self { origin_index: None, expires_at: now + CAP_LEASE_DURATION }
    }

    /// Returns whether the replica votes for the candidate.
    pub fn handle_request(&mut self, now: Timestamp, request: LeaseRequest) -> bool {
        let is_granted = self.origin_index == Some(request.origin_index) || now >= self.expires_at;
        if is_granted {
            let expires_at = self.expires_at.max(now + CAP_LEASE_DURATION);
            *self = Self { origin_index: Some(request.origin_index), expires_at };
        }
        is_granted
    }
}

/// An origin's part in the cap lease.
pub(crate) struct CapLease {
    origin_index: u8,
    /// Expiry of each voter's latest vote.
    origin_votes: Vec<Timestamp>,
    replica_votes: Vec<Timestamp>,
    expires_at: Timestamp,
    candidate_from: Timestamp,
    next_renewal: Timestamp,
}

impl CapLease {
    pub fn new(now: Timestamp, config: &OriginConfig) -> Self {
        let mut origin_votes = vec![Timestamp(0); config.origin_count.into()];
        origin_votes[usize::from(config.origin_index)] = Timestamp(u64::MAX);
        Self {
            origin_index: config.origin_index,
            origin_votes,
            replica_votes: vec![Timestamp(0); config.replica_count.into()],
            expires_at: Timestamp(if config.origin_count == 1 { u64::MAX } else { 0 }),
            candidate_from: if config.origin_index == 0 { now } else { now + CAP_LEASE_DURATION },
            next_renewal: now,
        }
    }

    pub fn is_held(&self, now: Timestamp) -> bool {
        (self.candidate_from..self.expires_at).contains(&now)
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        (self.origin_votes.len() > 1).then(|| self.next_renewal.max(self.candidate_from))
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<OriginOutput>) {
        if self.next_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        self.next_renewal = now + CAP_LEASE_RENEWAL_INTERVAL;
        let request = LeaseRequest { origin_index: self.origin_index, sent_at: now };
        let origins = (0..self.origin_votes.len() as u8).filter(|&index| index != self.origin_index).map(Voter::Origin);
        // While every origin votes, the lease needs no replica.
        let is_unanimous = self.origin_votes.iter().all(|&expiry| expiry >= now + MIN_REMAINING_VOTE);
        let replica_count = if is_unanimous { 0 } else { self.replica_votes.len() as u8 };
        let replicas = (0..replica_count).map(|index| Voter::Replica(ReplicaIndex(index)));
        outputs.extend(origins.chain(replicas).map(|voter| OriginOutput::RequestLease { voter, request }));
    }

    pub fn handle_request(&mut self, now: Timestamp, request: LeaseRequest) -> bool {
        let is_granted = request.origin_index < self.origin_index;
        if is_granted {
            self.candidate_from = now + CAP_LEASE_DURATION;
        }
        is_granted
    }

    pub fn handle_vote(&mut self, voter: Voter, request: LeaseRequest) {
        let vote = match voter {
            Voter::Origin(index) => &mut self.origin_votes[usize::from(index)],
            Voter::Replica(index) => &mut self.replica_votes[usize::from(index.0)],
        };
        *vote = (*vote).max(request.sent_at + (CAP_LEASE_DURATION - CLOCK_DRIFT_MARGIN));
        let votes = &self.replica_votes;
        let has_majority = |&expiry: &&Timestamp| 2 * votes.iter().filter(|&vote| vote >= expiry).count() > votes.len();
        let expiry = votes.iter().filter(has_majority).max().max(self.origin_votes.iter().min());
        self.expires_at = *expiry.expect("an origin votes for itself");
    }
}
