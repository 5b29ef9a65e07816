//! Which fetches an origin without the cap lease keeps. It rejects the others, so their phones try the next origin.
//!
//! A phone that returns after such a rejection has been failed by every other origin: it cannot reach them, or they lack
//! the clip or cannot read it. Its fetches wait, and make this origin bid for the lease.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{PhoneId, Timestamp};

use crate::bid::LEASE_TURN;
use crate::{CAP_LEASE_DURATION, ConnectionId};

/// A phone pauses this long after every origin has failed it. An earlier fetch has crossed the rejection.
const MIN_RETURN_DELAY: Duration = Duration::from_millis(40);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(10);
/// Covers the holder's turn and a handover by the replicas. An origin that is cut off then releases the phone.
const MAX_LEASE_WAIT: Duration =
    LEASE_TURN.saturating_add(CAP_LEASE_DURATION).saturating_add(Duration::from_millis(200));
/// A holder that has yielded to a needed origin keeps its phones this long, because a few fetches need no more.
const YIELD_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Redirector {
    /// The first rejection of each phone that has not returned since.
    redirected_at: FxHashMap<PhoneId, Timestamp>,
    /// When the wait of each returned phone ends.
    waits: FxHashMap<ConnectionId, Timestamp>,
    yield_wait_end: Timestamp,
    next_prune: Timestamp,
}

impl Redirector {
    pub fn record_redirect(&mut self, now: Timestamp, phone: PhoneId) {
        if now >= self.next_prune {
            self.next_prune = now + MAX_RETURN_DELAY;
            self.redirected_at.retain(|_, redirected_at| now - *redirected_at < MAX_RETURN_DELAY);
            self.waits.retain(|_, wait_end| now < *wait_end);
        }
        self.redirected_at.entry(phone).or_insert(now);
    }

    pub fn record_fetch(&mut self, now: Timestamp, connection: ConnectionId, phone: PhoneId, holds_lease: bool) {
        let delay = self.redirected_at.get(&phone).map(|&redirected_at| now - redirected_at);
        if let Some(delay) = delay.filter(|&delay| delay >= MIN_RETURN_DELAY) {
            self.redirected_at.remove(&phone);
            if delay < MAX_RETURN_DELAY && !holds_lease {
                self.waits.insert(connection, now + MAX_LEASE_WAIT);
            }
        }
    }

    pub fn record_yield(&mut self, now: Timestamp) {
        self.yield_wait_end = now + YIELD_WAIT;
    }

    pub fn record_acquisition(&mut self) {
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
