//! The shares of the venue's cap, under which all origins send at once (journal/origin-cap.md).
//!
//! `vote` keeps a share from having two holders, `division` decides who claims which, and `budget` turns them into a rate.

mod budget;
mod division;
mod share_set;
mod vote;

use std::time::Duration;

pub(crate) use budget::Budget;
pub(crate) use division::Demand;
use division::{ShareClaim, count_shares, select_shares};
pub use share_set::SHARE_COUNT;
use share_set::ShareSet;
use vote::CapSetting;
pub use vote::{ShareRequest, ShareVote, ShareVoter, VOTE_DURATION, Voter};
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::OriginConfig;

/// An origin asks the voters at least this often.
pub const SHARE_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// While shares move, an origin asks the voters at most this often on average.
pub const MIN_SHARE_REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// With many origins, that interval is this long for each other one, which bounds the messages per second.
const MIN_MESSAGE_INTERVAL: Duration = Duration::from_millis(1);
/// It is also at least this many round trips to the quorum, so that it grows with the servers' load.
const MIN_ROUND_TRIP_COUNT: u32 = 3;
/// So many requests can precede their intervals, because a move takes an announcement, a claim and a release.
const REQUEST_BURST_COUNT: u32 = 3;
/// An origin stops using a vote 5 ms early, to allow for clocks that run at different rates.
const VOTE_LIFETIME: Duration = VOTE_DURATION.saturating_sub(Duration::from_millis(5));
/// The replicas are asked once an origin's vote has less than this left, which is after one missed answer.
const MIN_REMAINING_VOTE: Duration = Duration::from_millis(320);
/// An origin whose quorum has lapsed keeps its phones this long, in case the answers are only late.
const LATE_ANSWER_WAIT: Duration = SHARE_REQUEST_INTERVAL.saturating_mul(4);

/// The expiries of the latest votes, by origin and by replica.
#[derive(Clone)]
struct Votes {
    origins: Vec<Timestamp>,
    replicas: Vec<Timestamp>,
    quorum_expiry: Timestamp,
}

impl Votes {
    fn record_vote(&mut self, own_index: u8, voter: Voter, expires_at: Timestamp) {
        let vote = match voter {
            Voter::Origin(index) => &mut self.origins[usize::from(index)],
            Voter::Replica(index) => &mut self.replicas[usize::from(index.0)],
        };
        *vote = expires_at.max(*vote);
        let votes = &self.replicas;
        let has_majority = |&expiry: &&Timestamp| 2 * votes.iter().filter(|&vote| vote >= expiry).count() > votes.len();
        let expiry = votes.iter().filter(has_majority).max().max(self.origins.iter().min());
        self.quorum_expiry = self.origins[usize::from(own_index)].min(*expiry.expect("an origin is a voter"));
    }

    fn clear(&mut self) {
        self.origins.iter_mut().chain(&mut self.replicas).for_each(|vote| *vote = Timestamp(0));
        self.quorum_expiry = Timestamp(0);
    }
}

/// An origin's shares, and its part in the votes on them.
pub(crate) struct CapShares {
    pub budget: Budget,
    cap: CapSetting,
    voter: ShareVoter,
    /// The latest request.
    request: ShareRequest,
    /// Any answer counts, also one that grants nothing.
    answers: Votes,
    /// The start of the current quorum of `answers`.
    answered_since: Timestamp,
    /// For each share, the first request of its current claim, and the votes since then.
    share_votes: Vec<(Timestamp, Votes)>,
    /// Shorter than [`SHARE_REQUEST_INTERVAL`] if votes arrive so late that they would expire before the next ones.
    renewal_interval: Duration,
    /// How long the origin still keeps its phones without serving. A pause of the process counts as one round.
    remaining_wait: Duration,
    /// The next time at which the claim is reviewed. It is sent if it has changed, or is due for renewal.
    next_review: Timestamp,
    /// The end of the minimum intervals of all requests so far.
    intervals_end: Timestamp,
    /// Whether an early review waits for the answers to `request`.
    is_review_deferred: bool,
    /// Of the latest request that a quorum has answered.
    round_trip: Duration,
}

impl CapShares {
    pub fn new(now: Timestamp, config: &OriginConfig) -> Self {
        let [origins, replicas] =
            [config.origin_count, config.replica_count].map(|count| vec![Timestamp(0); count.into()]);
        let answers = Votes { origins, replicas, quorum_expiry: Timestamp(0) };
        let mut shares = Self {
            budget: Budget::new(config),
            cap: CapSetting::default(),
            voter: ShareVoter::new(now),
            request: ShareRequest { origin_index: config.origin_index, started_at: now, ..ShareRequest::default() },
            answered_since: now,
            share_votes: vec![(now, answers.clone()); SHARE_COUNT],
            answers,
            renewal_interval: SHARE_REQUEST_INTERVAL,
            remaining_wait: 2 * VOTE_DURATION + LATE_ANSWER_WAIT,
            next_review: now,
            intervals_end: now,
            is_review_deferred: false,
            round_trip: Duration::ZERO,
        };
        shares.set_cap(config);
        shares
    }

    pub fn set_cap(&mut self, config: &OriginConfig) {
        let (bytes_per_second, config_revision) = (config.cap_bytes_per_second as u64, config.config_revision);
        (self.budget, self.cap) = (Budget::new(config), CapSetting { bytes_per_second, config_revision });
    }

    fn is_alone(&self) -> bool {
        self.answers.origins.len() == 1
    }

    /// Returns whether the voters have answered without a gap for two rounds. Otherwise the origin claims no share.
    pub fn is_serving(&self, now: Timestamp) -> bool {
        self.is_alone() || (now < self.answers.quorum_expiry && now >= self.answered_since + SHARE_REQUEST_INTERVAL)
    }

    /// Returns whether the origin should send its phones to others, because it would be serving by now.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.remaining_wait.is_zero() && !self.is_serving(now)
    }

    fn list_held_shares(&self, now: Timestamp) -> ShareSet {
        (0..SHARE_COUNT).filter(|&share| now < self.share_votes[share].1.quorum_expiry).collect()
    }

    pub fn count_held_shares(&self, now: Timestamp) -> usize {
        if self.is_alone() { SHARE_COUNT } else { self.list_held_shares(now).len() }
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        (!self.is_alone()).then_some(self.next_review)
    }

    /// Reviews the claim early, because the demand or another claim has changed. Voters that answer late can be
    /// overloaded, so this waits for the quorum's answers to the latest request.
    pub fn schedule_review(&mut self, now: Timestamp) {
        self.is_review_deferred = self.answers.quorum_expiry < self.request.sent_at + VOTE_LIFETIME;
        if !self.is_review_deferred {
            let earliest_time = self.intervals_end - self.get_min_interval() * REQUEST_BURST_COUNT;
            self.next_review = self.next_review.min(earliest_time.max(now + Duration::from_millis(1)));
        }
    }

    fn get_min_interval(&self) -> Duration {
        let interval = (MIN_MESSAGE_INTERVAL * self.count_other_origins()).max(self.round_trip * MIN_ROUND_TRIP_COUNT);
        interval.clamp(MIN_SHARE_REQUEST_INTERVAL, SHARE_REQUEST_INTERVAL)
    }

    fn count_other_origins(&self) -> u32 {
        self.answers.origins.len() as u32 - 1
    }

    /// Call at [`Self::next_timeout`].
    pub fn review_claim(&mut self, now: Timestamp, demand: Demand, send_request: impl FnMut(Voter, ShareRequest)) {
        let (own_index, previous) = (self.request.origin_index, self.request.claim);
        let max_share_count = if self.is_serving(now) { self.budget.count_max_shares() } else { 0 };
        let mut claim = ShareClaim { held_shares: self.list_held_shares(now), max_share_count, demand, ..previous };
        let mut requests = Vec::from_iter(self.voter.requests.list_requests(now).map(|(_, request)| request));
        requests.retain(|request| request.origin_index != own_index);
        let own_position = requests.partition_point(|request| request.origin_index < own_index);
        let mut claims = Vec::from_iter(requests.iter().map(|request| request.claim));
        claims.insert(own_position, previous);
        let announced_count = count_shares(&claims, &self.budget)[own_position];
        claims[own_position] = claim;
        claim.claimed_shares = select_shares(&claims, own_position, &self.budget);
        claim.held_shares = claim.held_shares & claim.claimed_shares;

        self.next_review = self.request.sent_at + self.renewal_interval;
        let is_settled = claim.claimed_shares == previous.claimed_shares
            && claim.held_shares == claim.claimed_shares
            && count_shares(&claims, &self.budget)[own_position] == announced_count;
        if now >= self.next_review || !is_settled {
            self.send_claim(now, claim, send_request);
        }
    }

    fn send_claim(&mut self, now: Timestamp, claim: ShareClaim, mut send_request: impl FnMut(Voter, ShareRequest)) {
        let (own_index, previous_shares) = (self.request.origin_index, self.request.claim.claimed_shares);
        for (share, (claimed_since, votes)) in self.share_votes.iter_mut().enumerate() {
            if claim.claimed_shares.contains(share) != previous_shares.contains(share) {
                *claimed_since = now;
                votes.clear();
            }
        }
        self.remaining_wait = match self.is_serving(now) {
            true => LATE_ANSWER_WAIT,
            false => self.remaining_wait.saturating_sub(SHARE_REQUEST_INTERVAL.min(now - self.request.sent_at)),
        };
        let request = ShareRequest { sent_at: now, cap: self.cap, claim, ..self.request };
        (self.request, self.next_review) = (request, now + self.renewal_interval);
        self.intervals_end = self.intervals_end.max(now) + self.get_min_interval();
        self.is_review_deferred = false;
        if let Some(vote) = self.voter.handle_request(now, request) {
            self.record_vote(now, Voter::Origin(own_index), now, vote.granted_shares);
        }
        let origins = (0..self.answers.origins.len() as u8).filter(|&index| index != own_index).map(Voter::Origin);
        // While every origin votes, the shares need no replica.
        let is_unanimous = self.answers.origins.iter().all(|&expiry| expiry >= now + MIN_REMAINING_VOTE);
        let replica_count = if is_unanimous { 0 } else { self.answers.replicas.len() as u8 };
        let replicas = (0..replica_count).map(|index| Voter::Replica(ReplicaIndex(index)));
        origins.chain(replicas).for_each(|voter| send_request(voter, request));
    }

    /// An origin with a superseded cap gets no vote. If a rollout has skipped it because it reaches no replica, it stops sending.
    pub fn handle_request(&mut self, now: Timestamp, request: ShareRequest) -> Option<ShareVote> {
        let own_index = self.request.origin_index;
        if usize::from(request.origin_index) >= self.answers.origins.len() || request.origin_index == own_index {
            return None;
        }
        if !self.voter.requests.has_claim(&request) {
            self.schedule_review(now);
        }
        let mut vote = self.voter.handle_request(now, request).filter(|_| !request.cap.is_superseded_by(self.cap))?;
        // A requester that needs no replica gets each origin's request from that origin.
        vote.requests.retain(|(_, other)| other.origin_index == own_index);
        Some(vote)
    }

    pub fn handle_vote(&mut self, now: Timestamp, voter: Voter, request: ShareRequest, vote: ShareVote) {
        if request.started_at != self.request.started_at {
            return;
        }
        let claim = self.request.claim;
        let mut has_changed = claim.held_shares != claim.claimed_shares || claim.max_share_count == 0;
        for (age, other) in vote.requests {
            if usize::from(other.origin_index) < self.answers.origins.len() {
                has_changed |= !self.voter.requests.has_claim(&other);
                self.voter.requests.record_request(now - age, other);
            }
        }
        self.record_vote(now, voter, request.sent_at, vote.granted_shares);
        if has_changed || self.is_review_deferred {
            self.schedule_review(now);
        }
    }

    fn record_vote(&mut self, now: Timestamp, voter: Voter, requested_at: Timestamp, granted_shares: ShareSet) {
        let (own_index, expires_at) = (self.request.origin_index, requested_at + VOTE_LIFETIME);
        if now >= self.answers.quorum_expiry {
            self.answered_since = now;
        }
        let previous_expiry = self.answers.quorum_expiry;
        self.answers.record_vote(own_index, voter, expires_at);
        if self.answers.quorum_expiry > previous_expiry.max(now) {
            let half_lifetime = (self.answers.quorum_expiry - now) / 2;
            // Many origins that more than doubled their requests would delay each other's answers further.
            let min_interval =
                (MIN_SHARE_REQUEST_INTERVAL * self.count_other_origins()).min(SHARE_REQUEST_INTERVAL / 2);
            self.renewal_interval = half_lifetime.clamp(min_interval, SHARE_REQUEST_INTERVAL);
            self.round_trip = now - (self.answers.quorum_expiry - VOTE_LIFETIME);
        }
        for share in (granted_shares & self.request.claim.claimed_shares).iter() {
            let (claimed_since, votes) = &mut self.share_votes[share];
            if requested_at >= *claimed_since {
                votes.record_vote(own_index, voter, expires_at);
            }
        }
    }
}
