//! Which origin should have the cap lease. The safety of the lease does not depend on this order.
//!
//! The lowest index has precedence until an origin is *needed*: it has a fetch of a phone that the holder has failed
//! (see [`crate::redirect`]). The origin with the most urgent priority then has precedence. Origins with equal priorities
//! take turns of [`LEASE_TURN`], and a holder keeps the lease while no other origin has a fetch waiting.
//!
//! A *slow* origin (see [`crate::voter_latency`]) would idle the cap between its votes. It comes last, unless it is needed
//! and no other origin has anything to send. Among slow origins, a holder with something to send completes its turn.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::Priority;

/// A handover idles the cap for about 50 ms, so a phone that provokes handovers can take at most a tenth of it.
pub(crate) const LEASE_TURN: Duration = Duration::from_secs(1);
/// The turn while every origin is slow. During a slow handover both origins reject phones, which then return to the
/// former holder and wait there. The turn outlasts two such waits, so that they do not cause the next handover.
pub(crate) const SLOW_LEASE_TURN: Duration = LEASE_TURN.saturating_mul(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Turn {
    /// The origin holds the lease and its turn has not ended, or it has nothing to send.
    Current,
    #[default]
    Awaited,
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseBid {
    /// The origin keeps a fetch waiting for the lease, or has held the lease since it did.
    pub(crate) is_needed: bool,
    /// Of the transfer that the origin would send next.
    pub(crate) priority: Option<Priority>,
    pub(crate) turn: Turn,
    #[serde(default)]
    pub(crate) is_slow: bool,
}

impl LeaseBid {
    fn is_using_turn(self) -> bool {
        self.turn == Turn::Current && self.priority.is_some()
    }

    /// Returns `None` if the bids leave the precedence to the origins' indexes.
    pub(crate) fn has_precedence(self, origin_index: u8, other: Self, other_index: u8) -> Option<bool> {
        if self.is_slow && other.is_slow && self.is_using_turn() != other.is_using_turn() {
            return Some(self.is_using_turn());
        }
        let get_rank = |Self { is_needed, priority, turn, is_slow }, index: u8| {
            (is_slow && !is_needed, priority.is_none(), is_slow, priority, turn, index)
        };
        (self.is_needed || other.is_needed || self.is_slow != other.is_slow)
            .then(|| get_rank(self, origin_index) < get_rank(other, other_index))
    }
}
