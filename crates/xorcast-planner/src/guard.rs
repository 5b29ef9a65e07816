//! Keeps the admission invariant true while a round is planned, and meets playback times within it.
//!
//! A round spends airtime whether or not it shortens a schedule. When some prefix of a schedule has less slack than a
//! round, the round starts with transmissions that shorten that prefix.

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{Conditions, Demand, Envelope, Scenario, compute_schedule};

use crate::bus_clock::ROUND_DURATION;
use crate::cell::Cell;
use crate::request::Request;

/// A paced request may have this many times the pieces left that an even pace leaves.
const MAX_PACE_LAG: f64 = 2.0;

/// The scenarios whose origin work the order of transmissions can reduce.
pub const GUARDED_SCENARIOS: [Scenario; 2] = [Scenario::SharerLoss, Scenario::CellOutage];

/// Transmissions that the round owes to the demands at the head of a schedule.
#[derive(Debug, PartialEq)]
pub struct Obligation {
    pub transmission_count: usize,
    /// The demands of the first tight prefix. Each comes with how many transmissions to it alone shorten the schedule.
    /// Beyond that, they must also reach the other receivers of its flow, as plain multicast does.
    pub leaders: Vec<(Demand, usize)>,
}

/// Returns the obligation to the first prefix of `demands` for which the bus has no slack.
pub fn find_bus_obligation(envelope: &Envelope, conditions: Conditions, demands: &[Demand]) -> Option<Obligation> {
    let extra_time_s = conditions.extra_time_s - ROUND_DURATION.as_secs_f64();
    let schedule = compute_schedule(envelope, Conditions { extra_time_s, ..conditions }, Scenario::Nominal, demands);
    let is_tight = |&position: &usize| demands[position].bus_piece_count > 0.0 && schedule[position].bus_slack < 0.0;
    let (first, last) = ((0..demands.len()).find(is_tight)?, (0..demands.len()).rfind(is_tight)?);
    let build_leader = |(position, demand): (usize, &Demand)| {
        let shares_flow = |(index, other): &(usize, &Demand)| *index != position && other.flow == demand.flow;
        let others = demands[..=last].iter().enumerate().filter(shares_flow);
        let shared_count = others.map(|(_, other)| other.count_transmissions()).fold(0.0, f64::max);
        (*demand, (demand.count_transmissions() - shared_count).ceil() as usize)
    };
    // The other segments of the request have the same deadline.
    let time_left_s = demands[first].time_left_s;
    let prefix = demands.iter().enumerate().take_while(|(_, demand)| demand.time_left_s <= time_left_s);
    Some(Obligation {
        transmission_count: (-schedule[first].bus_slack).ceil() as usize,
        leaders: prefix.filter(|(_, demand)| demand.bus_piece_count > 0.0).map(build_leader).collect(),
    })
}

/// Returns the obligation to the first prefix of `demands` that would need more than `allowed_rate` from the origin
/// in `scenario`.
pub fn find_origin_obligation(
    envelope: &Envelope,
    conditions: Conditions,
    demands: &[Demand],
    (scenario, allowed_rate): (Scenario, f64),
) -> Option<Obligation> {
    let (mut total_count, mut leaders) = (0.0, Vec::new());
    for (work, demand) in compute_schedule(envelope, conditions, scenario, demands).iter().zip(demands) {
        total_count += work.origin_count;
        if work.origin_count > demand.shortfall + work.overflow_count && demand.bus_piece_count > 0.0 {
            leaders.push((*demand, usize::MAX));
            let excess = total_count
                - allowed_rate * get_usable_time_s(demand.time_left_s - ROUND_DURATION.as_secs_f64()).max(0.0);
            if excess > 0.0 {
                return Some(Obligation { transmission_count: excess.ceil() as usize, leaders });
            }
        }
    }
    None
}

/// Returns the obligation to the selected requests that have more left than [`MAX_PACE_LAG`] times what an even pace
/// leaves. Others' playback times could postpone all of a request to its last seconds, in which a fault leaves no time.
pub fn find_pace_obligation(
    cell: &Cell,
    demands: &[Demand],
    is_selected: impl Fn(&Request) -> bool,
) -> Option<Obligation> {
    let mut obligation = Obligation { transmission_count: 0, leaders: Vec::new() };
    for parts in demands.chunk_by(|left, right| left.request == right.request) {
        let request = &cell.requests[parts[0].request];
        let time_share = get_usable_time_s(parts[0].time_left_s).max(0.0) / cell.parameters.deadline_s;
        let piece_count: f64 = parts.iter().map(|demand| demand.bus_piece_count).sum();
        let excess = piece_count - MAX_PACE_LAG * time_share * f64::from(cell.clips[request.clip].source_piece_count);
        if excess > 0.0 && is_selected(request) {
            obligation.transmission_count += excess.ceil() as usize;
            obligation.leaders.extend(parts.iter().map(|demand| (*demand, usize::MAX)));
        }
    }
    (obligation.transmission_count > 0).then_some(obligation)
}

#[cfg(test)]
mod tests {
    use xorcast_proto::VenueParameters;

    use super::*;

    const CONDITIONS: Conditions =
        Conditions { bus_rate: 1000.0, moving_share: 0.0, leaving_rate: 0.0, extra_time_s: 0.0 };

    fn create_demand(flow: usize, time_left_s: f64, count: f64) -> Demand {
        let (piece_count, bus_piece_count, shareable_count) = (count, count, count);
        let demand = Demand { flow, time_left_s, piece_count, bus_piece_count, shareable_count, ..Demand::default() };
        Demand { delivery_ratio: 1.0, fetches_per_piece: 1.0, is_reachable: true, ..demand }
    }

    fn create_envelope() -> Envelope {
        Envelope::new(&VenueParameters::reference(50), true)
    }

    #[test]
    fn schedule_with_slack_has_no_obligation() {
        let demands = [create_demand(0, 5.0, 100.0), create_demand(1, 9.0, 900.0)];
        assert_eq!(find_bus_obligation(&create_envelope(), CONDITIONS, &demands), None);
    }

    #[test]
    fn tight_prefix_counts_only_what_exceeds_other_requesters_of_the_clip() {
        let demands = [create_demand(0, 2.0, 500.0), create_demand(0, 3.0, 2500.0), create_demand(1, 18.0, 100.0)];
        let expected = Obligation { transmission_count: 350, leaders: vec![(demands[0], 0), (demands[1], 2000)] };
        assert_eq!(find_bus_obligation(&create_envelope(), CONDITIONS, &demands), Some(expected));
    }

    #[test]
    fn growing_need_after_a_sharer_loss_obliges_the_round_to_its_demands() {
        let exposed = Demand { shortfall_after_loss: 400.0, ..create_demand(1, 6.0, 500.0) };
        let demands = [create_demand(0, 5.0, 500.0), exposed];
        let find =
            |rate| find_origin_obligation(&create_envelope(), CONDITIONS, &demands, (Scenario::SharerLoss, rate));
        assert_eq!(find(100.0), None);
        assert_eq!(find(50.0).unwrap().leaders, [(exposed, usize::MAX)]);
    }
}
