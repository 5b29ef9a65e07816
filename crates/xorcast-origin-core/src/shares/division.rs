//! Which shares each origin claims. Every origin computes it from the same claims. The cap does not depend on the result.
//!
//! Shares go to the priorities in order, and within one in proportion to the rates that its deadlines require. No origin gets
//! more than it can send at once, so a phone that does not read takes none from another. The rest is divided evenly.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{Priority, Timestamp};

use super::{Budget, SHARE_COUNT, SHARE_REQUEST_INTERVAL, ShareSet};

const PRIORITY_COUNT: usize = Priority::Fill as usize + 1;
/// A move idles a share for a round of requests, so a busy origin yields none until another lacks more than 1 in this many.
const TOLERATED_DEFICIT_DIVISOR: usize = 8;
/// While origins send one at a time, a move costs a piece, so another's deadlines must require this multiple of the holder's rate.
const EXCLUSIVE_HOLDER_WEIGHT: u64 = 4;

/// An origin's sendable transfers of one priority. The rates are in bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Backlog {
    /// Sends them all before the next request.
    usable_rate: u64,
    /// Meets all their deadlines.
    required_rate: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Demand([Backlog; PRIORITY_COUNT]);

impl Demand {
    /// `transfers` has the priority, the deadline and the sendable bytes of each, in the order of service.
    pub fn measure(now: Timestamp, transfers: impl Iterator<Item = (Priority, Timestamp, u64)>) -> Self {
        let get_rate = |byte_count: u64, time: Duration| (byte_count as f64 / time.as_secs_f64()).ceil() as u64;
        let (mut demand, mut byte_counts) = (Self::default(), [0; PRIORITY_COUNT]);
        for (priority, deadline, byte_count) in transfers {
            let (backlog, total_bytes) = (&mut demand.0[priority as usize], &mut byte_counts[priority as usize]);
            *total_bytes += byte_count;
            backlog.usable_rate = get_rate(*total_bytes, SHARE_REQUEST_INTERVAL);
            let required_rate = get_rate(*total_bytes, (deadline - now).max(SHARE_REQUEST_INTERVAL));
            backlog.required_rate = backlog.required_rate.max(required_rate);
        }
        demand
    }

    /// Adds messages that precede every transfer.
    pub fn add_urgent_rate(&mut self, rate: u64) {
        self.0[0].usable_rate += rate;
        self.0[0].required_rate += rate;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct ShareClaim {
    pub claimed_shares: ShareSet,
    /// Those for which the origin has a quorum.
    pub held_shares: ShareSet,
    /// What the origin's link can carry; 0 if the origin has no quorum.
    pub max_share_count: usize,
    pub demand: Demand,
}

impl ShareClaim {
    /// Returns the shares that the first `priority_count` priorities can use.
    fn count_usable_shares(&self, priority_count: usize, share_rate: u64) -> usize {
        let rates = self.demand.0[..priority_count].iter().map(|backlog| backlog.usable_rate);
        rates.fold(0, u64::saturating_add).div_ceil(share_rate.max(1)).min(self.max_share_count as u64) as usize
    }
}

/// Returns the number of shares that each of `claims` should have.
pub(super) fn count_shares(claims: &[ShareClaim], budget: &Budget) -> Vec<usize> {
    if !budget.is_exclusive {
        return divide_shares(claims, budget.get_share_rate() as u64);
    }
    let get_urgency = |claim: &ShareClaim| {
        let is_holder = claim.held_shares.len() > SHARE_COUNT / 2;
        let priority = claim.demand.0.iter().position(|backlog| backlog.usable_rate > 0);
        let required_rate = priority.map_or(0, |priority| claim.demand.0[priority].required_rate);
        let weight = if is_holder { EXCLUSIVE_HOLDER_WEIGHT } else { 1 };
        (Reverse(priority.unwrap_or(PRIORITY_COUNT)), required_rate.saturating_mul(weight), is_holder)
    };
    let positions = (0..claims.len()).rev().filter(|&position| claims[position].max_share_count > 0);
    let sender_position = positions.max_by_key(|&position| get_urgency(&claims[position]));
    (0..claims.len()).map(|position| if Some(position) == sender_position { SHARE_COUNT } else { 0 }).collect()
}

/// A share has `share_rate` bytes per second.
fn divide_shares(claims: &[ShareClaim], share_rate: u64) -> Vec<usize> {
    let (mut counts, mut free_count) = (vec![0; claims.len()], SHARE_COUNT);
    for priority in 0..PRIORITY_COUNT {
        let earlier_counts = counts.clone();
        let limits = Vec::from_iter(claims.iter().map(|claim| claim.count_usable_shares(priority + 1, share_rate)));
        while free_count > 0 {
            // Sainte-Laguë's apportionment.
            let get_quotient = |&index: &usize| {
                claims[index].demand.0[priority].required_rate
                    / (2 * (counts[index] - earlier_counts[index]) as u64 + 1)
            };
            let indexes = (0..claims.len()).filter(|&index| counts[index] < limits[index]);
            let Some(index) = indexes.max_by_key(get_quotient) else { break };
            (counts[index], free_count) = (counts[index] + 1, free_count - 1);
        }
    }
    for _ in 0..free_count {
        let indexes = (0..claims.len()).filter(|&index| counts[index] < claims[index].max_share_count);
        indexes.min_by_key(|&index| counts[index]).into_iter().for_each(|index| counts[index] += 1);
    }
    counts
}

/// Returns the shares that `claims[own_position]` claims next. `claims` are in the order of the origins' indexes.
pub(super) fn select_shares(claims: &[ShareClaim], own_position: usize, budget: &Budget) -> ShareSet {
    let (own_claim, counts) = (claims[own_position], count_shares(claims, budget));
    // Of two claims on a share, the holder's remains, or else that of the lower index.
    let all_held_shares = claims.iter().fold(ShareSet::default(), |shares, claim| shares | claim.held_shares);
    let mut free_shares = !all_held_shares;
    let remove_conflicts = |claim: &ShareClaim| {
        let shares = claim.held_shares | (claim.claimed_shares & free_shares);
        free_shares = free_shares & !shares;
        shares
    };
    let shares = Vec::from_iter(claims.iter().map(remove_conflicts));
    let get_deficit = |position: usize| counts[position].saturating_sub(shares[position].len());
    let own_shares = shares[own_position];
    if get_deficit(own_position) > 0 {
        let earlier_deficit = (0..own_position).map(get_deficit).sum();
        // The other origins take the first free shares, unless too few would remain until the next return.
        let skipped_count = free_shares.len().saturating_sub(get_deficit(own_position)).min(earlier_deficit);
        return own_shares | free_shares.iter().skip(skipped_count).take(get_deficit(own_position)).collect();
    }
    let is_deficit_tolerated = |position| get_deficit(position) <= counts[position] / TOLERATED_DEFICIT_DIVISOR;
    let is_busy = own_claim.count_usable_shares(PRIORITY_COUNT, budget.get_share_rate() as u64) >= own_shares.len();
    if is_busy && own_claim.max_share_count > 0 && (0..claims.len()).all(is_deficit_tolerated) {
        return own_shares;
    }
    let unheld_shares = own_shares & !own_claim.held_shares;
    own_claim.held_shares.iter().chain(unheld_shares.iter()).take(counts[own_position]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARE_RATE: u64 = 20;

    /// `transfers` have their deadlines in seconds. One share sends a byte before the next request.
    fn create_claim(max_share_count: usize, transfers: &[(Priority, u64, u64)]) -> ShareClaim {
        let transfers =
            transfers.iter().map(|&(priority, time_s, bytes)| (priority, Timestamp(time_s * 1_000_000), bytes));
        ShareClaim { max_share_count, demand: Demand::measure(Timestamp(0), transfers), ..ShareClaim::default() }
    }

    #[test]
    fn idle_origins_divide_the_shares_evenly_within_their_links() {
        let claims = [64, 0, 10, 64].map(|max_share_count| create_claim(max_share_count, &[]));
        assert_eq!(divide_shares(&claims, SHARE_RATE), [27, 0, 10, 27]);
    }

    #[test]
    fn higher_priority_gets_what_it_can_use_first() {
        for (rescue_bytes, expected) in [(5, [5, 59]), (1000, [64, 0])] {
            let transfers = [(Priority::Rescue, 20, rescue_bytes), (Priority::Spare, 1, 1_000_000)];
            assert_eq!(divide_shares(&transfers.map(|transfer| create_claim(64, &[transfer])), SHARE_RATE), expected);
        }
    }

    #[test]
    fn equal_priorities_get_shares_in_proportion_to_their_required_rates() {
        let claims = [5, 15].map(|deadline_s| create_claim(64, &[(Priority::Rescue, deadline_s, 1_000_000)]));
        assert_eq!(divide_shares(&claims, SHARE_RATE), [48, 16]);
    }
}
