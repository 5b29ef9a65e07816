//! The cap lease: at most one origin at a time sends under the venue's cap.
//!
//! An origin holds the lease while it has unexpired votes from all other origins, or from a majority of the coordinator
//! replicas. The first rule works without a coordinator majority; the second distinguishes a crashed origin from a
//! partition between the origins. An origin that votes for another discards the votes for its own earlier requests, and
//! asks no replica for [`CAP_LEASE_DURATION`]. [`LeaseBid`] decides who gets a vote, which does not affect safety.
//!
//! Two origins never hold the lease together. If both had the votes of all others, each would have sent its request
//! after its vote for the other's request, which is a cycle. If only one has them, the other has voted for it too recently
//! to have a replica's vote. Otherwise both need a majority, and a replica votes for one origin at a time. A candidate
//! times a vote from its request and a voter from the later receipt, so clock offsets do not matter. Votes are not stored:
//! a restarted voter acts as if it had just voted.
//!
//! An origin does not vote for one that runs an earlier revision with another cap. That one then needs the replicas, so
//! an origin that a rollout has skipped, because it reaches none, cannot send under its old cap.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{Priority, ReplicaIndex, Timestamp};

use crate::bid::{LEASE_TURN, LeaseBid, SLOW_LEASE_TURN, Turn};
use crate::voter_latency::VoterLatencies;
use crate::{OriginConfig, OriginOutput};

/// A candidate asks every voter at this interval.
pub const CAP_LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// A vote binds its voter for this long.
pub const CAP_LEASE_DURATION: Duration = Duration::from_millis(400);
/// A candidate stops using a vote this much earlier, to allow for clocks that run at different rates.
const CLOCK_DRIFT_MARGIN: Duration = Duration::from_millis(5);
pub(crate) const VOTE_LIFETIME: Duration = CAP_LEASE_DURATION.saturating_sub(CLOCK_DRIFT_MARGIN);
/// The replicas are asked once an origin's vote has less than this left, which is after one missed renewal.
const MIN_REMAINING_VOTE: Duration = Duration::from_millis(320);
/// A replica compares a request with the other origins' requests of this interval.
const BID_LIFETIME: Duration = CAP_LEASE_RENEWAL_INTERVAL.saturating_mul(3);
/// A holder whose lease has expired keeps its phones this long, in case a renewal is only late.
const LATE_RENEWAL_WAIT: Duration = CAP_LEASE_RENEWAL_INTERVAL.saturating_mul(2);
/// An origin whose vote for another has expired keeps its phones this long, while it asks the replicas.
const TAKEOVER_WAIT: Duration = CAP_LEASE_RENEWAL_INTERVAL.saturating_mul(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Voter {
    Origin(u8),
    Replica(ReplicaIndex),
}

/// The cap that an origin enforces, with the revision of its configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapSetting {
    bytes_per_second: u64,
    config_revision: u64,
}

impl CapSetting {
    fn new(config: &OriginConfig) -> Self {
        Self { bytes_per_second: config.cap_bytes_per_second as u64, config_revision: config.config_revision }
    }

    fn is_superseded_by(self, other: Self) -> bool {
        self.config_revision < other.config_revision && self.bytes_per_second != other.bytes_per_second
    }
}

/// Asks for a vote. If the voter agrees, the driver passes the same value to [`crate::Origin::handle_lease_vote`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub origin_index: u8,
    /// On the candidate's clock.
    pub sent_at: Timestamp,
    #[serde(default)]
    pub bid: LeaseBid,
    #[serde(default)]
    pub cap: CapSetting,
}

impl LeaseRequest {
    fn has_precedence(&self, other: &Self) -> Option<bool> {
        self.bid.has_precedence(self.origin_index, other.bid, other.origin_index)
    }
}

/// A coordinator replica's part in the cap lease. It is soft state, independent of Raft.
#[derive(Debug)]
pub struct LeaseVoter {
    origin_index: Option<u8>,
    expires_at: Timestamp,
    /// Each origin's latest request, with its arrival time.
    requests: BTreeMap<u8, (Timestamp, LeaseRequest)>,
}

impl LeaseVoter {
    /// `now` is the start of the replica's process.
    pub fn new(now: Timestamp) -> Self {
        Self { origin_index: None, expires_at: now + CAP_LEASE_DURATION, requests: BTreeMap::new() }
    }

    /// Returns whether the replica votes for the candidate. It renews a vote unless another origin is needed more.
    pub fn handle_request(&mut self, now: Timestamp, request: LeaseRequest) -> bool {
        self.requests.retain(|_, (received_at, _)| now - *received_at < BID_LIFETIME);
        self.requests.insert(request.origin_index, (now, request));
        let is_outbid = self.requests.values().any(|(_, other)| other.has_precedence(&request) == Some(true));
        let is_granted = !is_outbid && (self.origin_index == Some(request.origin_index) || now >= self.expires_at);
        if is_granted {
            self.origin_index = Some(request.origin_index);
            self.expires_at = self.expires_at.max(now + CAP_LEASE_DURATION);
        }
        is_granted
    }
}

/// An origin's part in the cap lease.
///
/// A `priority` parameter is that of the next transfer. Without the lease, only a transfer that waits for it counts.
pub(crate) struct CapLease {
    origin_index: u8,
    cap: CapSetting,
    /// Expiry of each voter's latest vote.
    origin_votes: Vec<Timestamp>,
    replica_votes: Vec<Timestamp>,
    expires_at: Timestamp,
    /// Votes for earlier requests are discarded.
    first_valid_request: Timestamp,
    /// When this origin's latest vote for another expires.
    own_vote_expiry: Timestamp,
    candidate_from: Timestamp,
    next_renewal: Timestamp,
    acquired_at: Timestamp,
    /// The arrival of the last vote that gave or extended the lease.
    renewed_at: Timestamp,
    /// [`LeaseBid::is_needed`] of the request that has acquired the lease.
    is_needed: bool,
    /// The last request for which a fetch was waiting.
    fetch_waited_at: Timestamp,
    /// [`LeaseBid::is_slow`] of each other origin's latest request.
    is_peer_slow: BTreeMap<u8, bool>,
    pub latencies: VoterLatencies,
}

impl CapLease {
    pub fn new(now: Timestamp, config: &OriginConfig) -> Self {
        let mut origin_votes = vec![Timestamp(0); config.origin_count.into()];
        origin_votes[usize::from(config.origin_index)] = Timestamp(u64::MAX);
        Self {
            origin_index: config.origin_index,
            cap: CapSetting::new(config),
            origin_votes,
            replica_votes: vec![Timestamp(0); config.replica_count.into()],
            expires_at: Timestamp(if config.origin_count == 1 { u64::MAX } else { 0 }),
            first_valid_request: now,
            own_vote_expiry: now + CAP_LEASE_DURATION,
            candidate_from: if config.origin_index == 0 { now } else { now + CAP_LEASE_DURATION },
            next_renewal: now,
            acquired_at: now,
            renewed_at: Timestamp(0),
            is_needed: false,
            fetch_waited_at: Timestamp(0),
            is_peer_slow: BTreeMap::new(),
            latencies: VoterLatencies::new(config),
        }
    }

    pub fn set_cap(&mut self, config: &OriginConfig) {
        self.cap = CapSetting::new(config);
    }

    pub fn is_held(&self, now: Timestamp) -> bool {
        now < self.expires_at
    }

    /// Returns whether a renewal, or a takeover from the origin that had this one's vote, would have succeeded by now.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        !self.is_held(now) && now >= self.expires_at + LATE_RENEWAL_WAIT && now >= self.own_vote_expiry + TAKEOVER_WAIT
    }

    pub fn is_every_origin_slow(&self) -> bool {
        let slow_peer_count = self.is_peer_slow.values().filter(|&&is_slow| is_slow).count();
        slow_peer_count + 1 == self.origin_votes.len() && self.latencies.is_slow()
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        // A slow origin keeps asking the other origins, whose answers show when its links have recovered.
        let candidate_from = if self.latencies.is_slow() { Timestamp(0) } else { self.candidate_from };
        let next_request = self.next_renewal.max(candidate_from).max(self.first_valid_request);
        (self.origin_votes.len() > 1).then_some(next_request)
    }

    fn create_request(&self, now: Timestamp, priority: Option<Priority>) -> LeaseRequest {
        let is_slow = self.latencies.is_slow();
        // A slow holder is needed for one turn only, because its own phones never reach a faster origin.
        let has_faster_peer = is_slow && !self.is_every_origin_slow();
        let is_holder_needed = self.is_needed && (!has_faster_peer || now < self.fetch_waited_at + LEASE_TURN);
        let turn_end = self.acquired_at + if self.is_every_origin_slow() { SLOW_LEASE_TURN } else { LEASE_TURN };
        let (is_needed, turn) = match self.is_held(now) {
            false => (priority.is_some(), Turn::Awaited),
            true if priority.is_none() || now < turn_end => (is_holder_needed, Turn::Current),
            true => (is_holder_needed, Turn::Expired),
        };
        let bid = LeaseBid { is_needed, priority, turn, is_slow };
        LeaseRequest { origin_index: self.origin_index, sent_at: now, bid, cap: self.cap }
    }

    pub fn is_request_due(&self, now: Timestamp) -> bool {
        self.next_timeout().is_some_and(|timeout| now >= timeout)
    }

    /// Call when [`Self::is_request_due`].
    pub fn request_votes(&mut self, now: Timestamp, priority: Option<Priority>, outputs: &mut Vec<OriginOutput>) {
        self.next_renewal = now + CAP_LEASE_RENEWAL_INTERVAL;
        if !self.is_held(now) && priority.is_some() {
            self.fetch_waited_at = now;
        }
        let request = self.create_request(now, priority);
        let origins = (0..self.origin_votes.len() as u8).filter(|&index| index != self.origin_index).map(Voter::Origin);
        // While every origin votes, the lease needs no replica.
        let is_unanimous = self.origin_votes.iter().all(|&expiry| expiry >= now + MIN_REMAINING_VOTE);
        let replica_count = if is_unanimous || now < self.own_vote_expiry { 0 } else { self.replica_votes.len() as u8 };
        let replicas = (0..replica_count).map(|index| Voter::Replica(ReplicaIndex(index)));
        outputs.extend(origins.chain(replicas).map(|voter| OriginOutput::RequestLease { voter, request }));
    }

    pub fn handle_request(&mut self, now: Timestamp, request: LeaseRequest, priority: Option<Priority>) -> bool {
        if usize::from(request.origin_index) >= self.origin_votes.len() || request.origin_index == self.origin_index {
            return false;
        }
        self.is_peer_slow.insert(request.origin_index, request.bid.is_slow);
        let own_request = self.create_request(now, priority);
        let wins_tie = self.cap.is_superseded_by(request.cap) || request.origin_index < self.origin_index;
        let is_granted =
            !request.cap.is_superseded_by(self.cap) && request.has_precedence(&own_request).unwrap_or(wins_tie);
        if is_granted {
            self.origin_votes.fill(Timestamp(0));
            self.origin_votes[usize::from(self.origin_index)] = Timestamp(u64::MAX);
            self.replica_votes.fill(Timestamp(0));
            (self.expires_at, self.first_valid_request) = (Timestamp(0), Timestamp(now.0 + 1));
            (self.own_vote_expiry, self.candidate_from) = (now + CAP_LEASE_DURATION, now + CAP_LEASE_DURATION);
        } else if own_request.bid.is_needed || request.bid.is_slow {
            self.candidate_from = now;
        }
        is_granted
    }

    pub fn handle_vote(&mut self, now: Timestamp, voter: Voter, request: LeaseRequest) {
        self.latencies.record_answer(now, voter, request.sent_at);
        if request.sent_at < self.first_valid_request {
            return;
        }
        if !self.is_held(now) {
            self.is_needed = request.bid.is_needed;
            // Between slow origins, crossing requests can return a yielded lease unused. That starts no new turn.
            if !self.is_every_origin_slow() || now >= self.renewed_at + LEASE_TURN {
                self.acquired_at = now;
            }
        }
        let vote = match voter {
            Voter::Origin(index) => &mut self.origin_votes[usize::from(index)],
            Voter::Replica(index) => &mut self.replica_votes[usize::from(index.0)],
        };
        *vote = (*vote).max(request.sent_at + VOTE_LIFETIME);
        let votes = &self.replica_votes;
        let has_majority = |&expiry: &&Timestamp| 2 * votes.iter().filter(|&vote| vote >= expiry).count() > votes.len();
        let expiry = votes.iter().filter(has_majority).max().max(self.origin_votes.iter().min());
        self.expires_at = *expiry.expect("an origin votes for itself");
        if self.is_held(now) {
            self.renewed_at = now;
        }
    }
}
