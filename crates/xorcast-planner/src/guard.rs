//! Keeps the admission invariant true while a round is planned.
//!
//! A round spends airtime whether or not it shortens the plain schedule. When some prefix of that schedule has less
//! slack than a round, the round starts with transmissions that shorten every such prefix.

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{Demand, PlainSchedule};

use crate::bus_clock::ROUND_DURATION;

/// Transmissions that the round owes to the requests at the head of the queue.
#[derive(Debug, PartialEq)]
pub struct Obligation {
    pub transmission_count: usize,
    /// For each request of the first tight prefix, in queue order: how many transmissions to it alone shorten the
    /// schedule. Beyond that, they must also reach the other requesters of its clip, as plain multicast does.
    pub exclusive_counts: Vec<usize>,
}

/// Returns the obligation to the first tight prefix, if any. `airtime_s` is the part of the round not yet planned.
pub fn find_obligation(demands: &[Demand], bus_rate: f64, airtime_s: f64) -> Option<Obligation> {
    let round_s = ROUND_DURATION.as_secs_f64();
    let mut schedule = PlainSchedule::default();
    let mut tight_prefixes = demands.iter().enumerate().filter_map(|(position, demand)| {
        let count = demand.count_transmissions();
        let capacity = get_usable_time_s(demand.time_left_s - round_s).max(0.0) * bus_rate;
        schedule.append_transmissions(demand, f64::INFINITY);
        let excess = schedule.total_count() - capacity;
        (count > 0.0 && excess > 0.0).then_some((position, excess))
    });
    let (first, excess) = tight_prefixes.next()?;
    let last = tight_prefixes.fold(first, |_, (position, _)| position);
    let count_exclusive = |(position, demand): (usize, &Demand)| {
        let is_rival =
            |(other_position, other): &(usize, &Demand)| *other_position != position && other.flow == demand.flow;
        let rivals = demands[..=last].iter().enumerate().filter(is_rival);
        let rival_count = rivals.map(|(_, other)| other.count_transmissions()).fold(0.0, f64::max);
        (demand.count_transmissions() - rival_count).ceil() as usize
    };
    Some(Obligation {
        transmission_count: excess.min(airtime_s * bus_rate).ceil() as usize,
        exclusive_counts: demands[..=first].iter().enumerate().map(count_exclusive).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_demand(flow: usize, time_left_s: f64, bus_piece_count: f64) -> Demand {
        Demand {
            flow,
            time_left_s,
            bus_piece_count,
            shareable_count: bus_piece_count,
            delivery_ratio: 1.0,
            ..Demand::default()
        }
    }

    #[test]
    fn schedule_with_slack_has_no_obligation() {
        assert_eq!(find_obligation(&[create_demand(0, 5.0, 100.0), create_demand(1, 9.0, 900.0)], 1000.0, 0.05), None);
    }

    #[test]
    fn tight_prefix_counts_only_what_exceeds_other_requesters_of_the_clip() {
        let demands = [create_demand(0, 2.0, 500.0), create_demand(0, 3.0, 2500.0), create_demand(1, 18.0, 100.0)];
        let expected = Obligation { transmission_count: 50, exclusive_counts: vec![0, 2000] };
        assert_eq!(find_obligation(&demands, 1000.0, 0.05), Some(expected));
    }
}
