//! Which shares each origin claims. Every origin computes it from the same claims. The cap does not depend on the result.
//!
//! Shares go to the priorities in order, and within one in proportion to the rates that its deadlines require. No origin gets
//! more than it can send at once, so a phone that does not read takes none from another. The rest is divided evenly.
//! A share that its origin can use moves only for a much more urgent demand, because queues change faster than shares.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{Priority, Timestamp};

use super::{Budget, SHARE_COUNT, SHARE_REQUEST_INTERVAL, ShareSet};

const PRIORITY_COUNT: usize = Priority::Fill as usize + 1;
/// A move idles a share. So an origin takes one that another can use only if it is still the more urgent with its rates
/// divided by this. It thus takes what sends its backlog in this many request intervals, or what its deadlines require.
const CHALLENGER_DIVISOR: u64 = 6;
/// Replaces [`CHALLENGER_DIVISOR`] between two rescues, whose deadlines need their proportions.
const RESCUE_CHALLENGER_DIVISOR: f64 = 1.25;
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

/// The priority that a share would serve, and its quotient in Sainte-Laguë's apportionment. Greater is more urgent.
type Urgency = (Reverse<usize>, u64);

impl ShareClaim {
    /// Returns the urgency of the share after the first `share_count`, or `None` if the origin could not use it.
    /// `is_contested` states that another origin uses the share.
    fn measure_urgency(&self, share_count: usize, share_rate: u64, is_contested: bool) -> Option<Urgency> {
        let divisor = if is_contested { CHALLENGER_DIVISOR } else { 1 };
        let (mut usable_rate, mut earlier_count) = (0_u64, 0);
        for (priority, backlog) in self.demand.0.iter().enumerate().filter(|_| share_count < self.max_share_count) {
            usable_rate = usable_rate.saturating_add(backlog.required_rate.max(backlog.usable_rate / divisor));
            let usable_count = usable_rate.div_ceil(share_rate.max(1)) as usize;
            if share_count < usable_count {
                let is_contested_rescue = is_contested && priority == Priority::Rescue as usize;
                let divisor = if is_contested_rescue { RESCUE_CHALLENGER_DIVISOR } else { divisor as f64 };
                let quotient = backlog.required_rate as f64 / divisor / (2 * (share_count - earlier_count) + 1) as f64;
                return Some((Reverse(priority), quotient as u64));
            }
            earlier_count = usable_count;
        }
        None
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
    let measure_urgency =
        |index: usize, count, is_contested| claims[index].measure_urgency(count, share_rate, is_contested);
    let count_usable_shares = |(index, shares): (usize, ShareSet)| {
        (0..shares.len()).take_while(|&count| measure_urgency(index, count, false).is_some()).count()
    };
    let mut counts = Vec::from_iter(resolve_conflicts(claims).0.into_iter().enumerate().map(count_usable_shares));
    let find_challenger = |counts: &[usize], is_contested| {
        (0..claims.len()).filter_map(|index| Some((measure_urgency(index, counts[index], is_contested)?, index))).max()
    };
    let mut free_count = SHARE_COUNT - counts.iter().sum::<usize>();
    while free_count > 0
        && let Some((_, index)) = find_challenger(&counts, false)
    {
        (counts[index], free_count) = (counts[index] + 1, free_count - 1);
    }
    for _ in 0..SHARE_COUNT {
        let measure_last_share =
            |index| Some((measure_urgency(index, usize::checked_sub(counts[index], 1)?, false)?, index));
        let holder = (0..claims.len()).filter_map(measure_last_share).min();
        let Some(((_, challenger), (_, holder))) =
            find_challenger(&counts, true).zip(holder).filter(|(challenger, holder)| challenger.0 > holder.0)
        else {
            break;
        };
        counts[holder] -= 1;
        counts[challenger] += 1;
    }
    for _ in 0..free_count {
        let indexes = (0..claims.len()).filter(|&index| counts[index] < claims[index].max_share_count);
        indexes.min_by_key(|&index| counts[index]).into_iter().for_each(|index| counts[index] += 1);
    }
    counts
}

/// Returns each origin's shares, and those that nobody claims. Of two claims on a share, the holder's remains, or else
/// that of the lower index.
fn resolve_conflicts(claims: &[ShareClaim]) -> (Vec<ShareSet>, ShareSet) {
    let (mut shares, mut free_shares) = (vec![ShareSet::default(); claims.len()], !ShareSet::default());
    let held_shares = claims.iter().map(|claim| claim.held_shares).enumerate();
    for (index, claimed_shares) in held_shares.chain(claims.iter().map(|claim| claim.claimed_shares).enumerate()) {
        shares[index] = shares[index] | (claimed_shares & free_shares);
        free_shares = free_shares & !claimed_shares;
    }
    (shares, free_shares)
}

/// Returns the shares that `claims[own_position]` claims next. `claims` are in the order of the origins' indexes.
pub(super) fn select_shares(claims: &[ShareClaim], own_position: usize, budget: &Budget) -> ShareSet {
    let (own_claim, counts) = (claims[own_position], count_shares(claims, budget));
    let (mut shares, free_shares) = resolve_conflicts(claims);
    // Another origin's claim can be outdated, but the own quorum is current.
    shares[own_position] = shares[own_position] | own_claim.held_shares;
    let get_deficit = |position: usize| counts[position].saturating_sub(shares[position].len());
    let own_shares = shares[own_position];
    if get_deficit(own_position) > 0 {
        let earlier_deficit = (0..own_position).map(get_deficit).sum();
        // The other origins take the first free shares, unless too few would remain until the next return.
        let skipped_count = free_shares.len().saturating_sub(get_deficit(own_position)).min(earlier_deficit);
        return own_shares | free_shares.iter().skip(skipped_count).take(get_deficit(own_position)).collect();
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
