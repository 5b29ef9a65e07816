//! Which fetches an origin without the cap lease keeps. It rejects the others, so their phones try the next origin.
//!
//! A phone that returns for the rejected pieces has been failed by every other origin: it cannot reach them, or
//! they lack the clip or cannot read it. Its fetches wait, and make this origin bid for the lease. A fetch of other
//! pieces shows nothing, because it can have been sent before the rejection arrived.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{PhoneId, PieceIndex, Timestamp};

use crate::authorization::EDITOR_PHONE_ID;
use crate::bid::LEASE_TURN;
use crate::lease::{CapLease, VOTE_LIFETIME};
use crate::{CAP_LEASE_DURATION, ConnectionId};

/// A phone pauses this long after every origin has failed it. An earlier fetch has crossed the rejection.
const MIN_RETURN_DELAY: Duration = Duration::from_millis(40);
/// A phone needs this many round trips for its first response from an origin to which it has no connection.
const CONNECTION_ROUND_TRIPS: u32 = 4;
const MAX_RETURN_DELAY: Duration = Duration::from_secs(10);
/// Between slow origins, the old votes expire and a new one arrives within this time. Meanwhile every origin rejects
/// phones, so an earlier return does not show that the next holder has failed the phone.
const MAX_SLOW_HANDOVER_TIME: Duration = CAP_LEASE_DURATION.saturating_add(VOTE_LIFETIME);
/// Covers the holder's turn and a handover by the replicas. An origin that is cut off then releases the phone.
const MAX_LEASE_WAIT: Duration =
    LEASE_TURN.saturating_add(CAP_LEASE_DURATION).saturating_add(Duration::from_millis(200));
/// A holder that has yielded to a needed origin keeps its phones this long, because a few fetches need no more.
const YIELD_WAIT: Duration = Duration::from_millis(250);

/// The phone, the clip and the last piece of a fetch, which its repetitions keep. A fill has no last piece.
pub(crate) type RedirectKey = (PhoneId, u64, Option<PieceIndex>);

#[derive(Default)]
pub(crate) struct Redirector {
    /// An earlier return can precede the holder's first response.
    min_return_delay: Duration,
    /// The first rejection of each fetch that has not returned since, and since the last acquisition.
    redirected_at: FxHashMap<RedirectKey, Timestamp>,
    /// When the wait of each returned phone ends.
    waits: FxHashMap<ConnectionId, Timestamp>,
    yield_wait_end: Timestamp,
    next_prune: Timestamp,
    /// See [`crate::PhoneContact::failed_over_at`].
    pub failed_over_at: Option<Timestamp>,
    pub fill_failed_over_at: Option<Timestamp>,
}

impl Redirector {
    /// A distant phone's timeout for the holder ends before its connection is open, so it must return for longer.
    pub fn new(phone_round_trip: Duration) -> Self {
        let connection_time = CONNECTION_ROUND_TRIPS * phone_round_trip.saturating_sub(MIN_RETURN_DELAY);
        Self { min_return_delay: (MIN_RETURN_DELAY + connection_time).min(MAX_RETURN_DELAY / 2), ..Self::default() }
    }

    pub fn record_redirect(&mut self, now: Timestamp, key: RedirectKey) {
        if now >= self.next_prune {
            self.next_prune = now + MAX_RETURN_DELAY;
            self.redirected_at.retain(|_, redirected_at| now - *redirected_at < MAX_RETURN_DELAY);
            self.waits.retain(|_, wait_end| now < *wait_end);
        }
        self.redirected_at.entry(key).or_insert(now);
    }

    pub fn record_fetch(&mut self, now: Timestamp, connection: ConnectionId, key: RedirectKey, lease: &CapLease) {
        let handover_time = if lease.is_every_origin_slow() { MAX_SLOW_HANDOVER_TIME } else { Duration::ZERO };
        let delay = self.redirected_at.get(&key).map(|&redirected_at| now - redirected_at);
        if let Some(delay) = delay.filter(|&delay| delay >= self.min_return_delay.max(handover_time)) {
            self.redirected_at.remove(&key);
            if delay < MAX_RETURN_DELAY && !lease.is_held(now) {
                self.waits.insert(connection, now + MAX_LEASE_WAIT);
                let failover_time = Some(now - delay.min(ORIGIN_TIMEOUT));
                match key {
                    (.., Some(_)) => self.failed_over_at = failover_time,
                    (EDITOR_PHONE_ID, ..) => {}
                    _ => self.fill_failed_over_at = failover_time,
                }
            }
        }
    }

    pub fn record_yield(&mut self, now: Timestamp) {
        self.yield_wait_end = now + YIELD_WAIT;
    }

    pub fn record_acquisition(&mut self) {
        // The other origins now reject phones because of this one's lease, which is no failure.
        self.redirected_at.clear();
        self.clear_waits();
    }

    pub fn clear_waits(&mut self) {
        self.waits.clear();
        self.yield_wait_end = Timestamp::default();
    }

    /// Is false only if [`Self::is_kept`] is false for every connection.
    pub fn has_waits(&self, now: Timestamp) -> bool {
        now < self.yield_wait_end || !self.waits.is_empty()
    }

    pub fn is_kept(&self, now: Timestamp, connection: ConnectionId) -> bool {
        now < self.yield_wait_end || self.waits.get(&connection).is_some_and(|&wait_end| now < wait_end)
    }
}
