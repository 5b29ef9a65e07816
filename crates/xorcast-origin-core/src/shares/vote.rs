//! The votes on the cap's shares. Every origin and every coordinator replica is a voter.
//!
//! A voter gives each share to one origin at a time. An origin holds a share while it has unexpired votes for it from all
//! origins, or from itself and a majority of the replicas. Any two such quorums have a voter in common, so no share has two
//! holders. The first quorum works without a coordinator majority; the second works without the other origins.
//!
//! An origin times a vote from its request, and the voter from the later receipt, so clock offsets do not matter. A vote ends
//! early only at a later request without the share, before which the origin has discarded its votes. Votes are not stored:
//! a restarted voter gives none until its earlier ones have expired.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ReplicaIndex, Timestamp};

use super::division::ShareClaim;
use super::{SHARE_COUNT, ShareSet};

/// A vote binds its voter for this long.
pub const VOTE_DURATION: Duration = Duration::from_millis(400);
/// An origin counts as absent once its latest request is this old. Its votes last longer, so the others claim its shares in time.
pub(super) const REQUEST_LIFETIME: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Voter {
    Origin(u8),
    Replica(ReplicaIndex),
}

/// The cap that an origin enforces, with the revision of its configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CapSetting {
    pub bytes_per_second: u64,
    pub config_revision: u64,
}

impl CapSetting {
    pub fn is_superseded_by(self, other: Self) -> bool {
        self.config_revision < other.config_revision && self.bytes_per_second != other.bytes_per_second
    }
}

/// Asks for votes on the claimed shares, and returns the others. Its times are on the sender's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShareRequest {
    pub origin_index: u8,
    /// Distinguishes the origin's processes.
    pub(super) started_at: Timestamp,
    pub(super) sent_at: Timestamp,
    pub(super) cap: CapSetting,
    pub(super) claim: ShareClaim,
}

/// The driver passes it to the requester's [`crate::Origin::handle_share_vote`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareVote {
    pub(super) granted_shares: ShareSet,
    /// Other origins' latest requests, each with its age, so that origins agree although they cannot reach each other.
    pub(super) requests: Vec<(Duration, ShareRequest)>,
}

/// Each origin's latest request, with its arrival time.
#[derive(Debug, Default)]
pub(super) struct RequestTable(BTreeMap<u8, (Timestamp, ShareRequest)>);

impl RequestTable {
    pub fn record_request(&mut self, received_at: Timestamp, request: ShareRequest) {
        let (latest_time, latest) = self.0.entry(request.origin_index).or_insert((received_at, request));
        let is_same_process = latest.started_at == request.started_at;
        if if is_same_process { request.sent_at > latest.sent_at } else { received_at >= *latest_time } {
            (*latest_time, *latest) = (received_at.max(*latest_time), request);
        }
    }

    /// Returns whether `request` repeats the claim of its origin's latest one.
    pub fn has_claim(&self, request: &ShareRequest) -> bool {
        self.0.get(&request.origin_index).is_some_and(|(_, latest)| latest.claim == request.claim)
    }

    /// Returns the requests of the origins that are not absent, by index, each with its age.
    pub fn list_requests(&self, now: Timestamp) -> impl Iterator<Item = (Duration, ShareRequest)> {
        self.0.values().map(move |&(time, request)| (now - time, request)).filter(|(age, _)| *age < REQUEST_LIFETIME)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct GivenVote {
    /// The index and the start time of the origin.
    process: (u8, Timestamp),
    /// `sent_at` of its latest request for the share.
    requested_at: Timestamp,
    expires_at: Timestamp,
}

/// One voter's soft state. A replica's is independent of Raft.
#[derive(Debug)]
pub struct ShareVoter {
    ready_at: Timestamp,
    votes: [GivenVote; SHARE_COUNT],
    pub(super) requests: RequestTable,
}

impl ShareVoter {
    /// `now` is the start of the voter's process.
    pub fn new(now: Timestamp) -> Self {
        Self { ready_at: now + VOTE_DURATION, votes: [GivenVote::default(); _], requests: RequestTable::default() }
    }

    /// Returns `None` while votes of an earlier process can be valid.
    pub fn handle_request(&mut self, now: Timestamp, request: ShareRequest) -> Option<ShareVote> {
        self.requests.record_request(now, request);
        if now < self.ready_at {
            return None;
        }
        let (process, mut granted_shares) = ((request.origin_index, request.started_at), ShareSet::default());
        for (share, vote) in self.votes.iter_mut().enumerate() {
            let is_overtaken = vote.process == process && request.sent_at < vote.requested_at;
            if is_overtaken || (vote.process != process && now < vote.expires_at) {
                continue;
            } else if request.claim.claimed_shares.contains(share) {
                *vote = GivenVote { process, requested_at: request.sent_at, expires_at: now + VOTE_DURATION };
                granted_shares.insert(share);
            } else if vote.process == process {
                (vote.requested_at, vote.expires_at) = (request.sent_at, now);
            }
        }
        let requests = self.requests.list_requests(now).filter(|(_, other)| other.origin_index != request.origin_index);
        Some(ShareVote { granted_shares, requests: requests.collect() })
    }
}
