//! What a round owes to one class of the schedule.
//!
//! A round spends airtime whether or not it shortens a schedule. When some prefix of a schedule has less slack than a
//! round, the round starts with transmissions that shorten that prefix.

use xorcast_admission::{Conditions, Demand, measure_bus_work};

use crate::bus_clock::ROUND_DURATION;
use crate::segments::Part;

/// Transmissions that the round owes to the demands at the head of a schedule.
#[derive(Debug, PartialEq)]
pub struct Obligation {
    pub transmission_count: usize,
    /// The demands of the first tight prefix. Each comes with how many transmissions to it alone shorten the schedule.
    /// Beyond that, they must also reach the other receivers of its flow, as plain multicast does.
    pub targets: Vec<(Demand, usize)>,
}

impl Obligation {
    pub fn has_target(&self, demand: &Demand) -> bool {
        self.targets.iter().any(|(target, _)| Part::from(target) == Part::from(demand))
    }

    /// Keeps only the targets that `preferred` also has, if there are any. They keep their exclusive counts from
    /// `self`, so each transmission still shortens the schedule of `self`.
    pub fn restrict_targets(mut self, preferred: Option<Self>) -> Self {
        if let Some(preferred) =
            preferred.filter(|other| self.targets.iter().any(|(target, _)| other.has_target(target)))
        {
            self.targets.retain(|(target, _)| preferred.has_target(target));
            self.transmission_count = self.transmission_count.min(preferred.transmission_count);
        }
        self
    }
}

/// Returns the obligation to the first prefix of `demands` for which the bus has no slack.
pub fn find_bus_obligation(conditions: Conditions, demands: &[Demand]) -> Option<Obligation> {
    let extra_time_s = conditions.extra_time_s - ROUND_DURATION.as_secs_f64();
    let schedule = measure_bus_work(Conditions { extra_time_s, ..conditions }, demands);
    // A deferred demand still needs its airtime, so the next deadlines get the time that it leaves.
    let is_servable = |demand: &Demand| demand.bus_piece_count > 0.0 && !demand.is_deferred;
    let is_tight = |&position: &usize| is_servable(&demands[position]) && schedule[position].bus_slack < 0.0;
    let (first, last) = ((0..demands.len()).find(is_tight)?, (0..demands.len()).rfind(is_tight)?);
    // The two highest counts of each flow. One of them is the highest among the other demands.
    let mut top_counts = vec![[0.0_f64; 2]; demands.iter().map(|demand| demand.flow + 1).max()?];
    for demand in &demands[..=last] {
        let ([highest, second], count) = (top_counts[demand.flow], demand.count_transmissions());
        top_counts[demand.flow] = [highest.max(count), second.max(highest.min(count))];
    }
    let build_target = |(position, demand): (usize, &Demand)| {
        let [highest, second] = top_counts[demand.flow];
        let common_count = if position <= last && demand.count_transmissions() == highest { second } else { highest };
        (*demand, (demand.count_transmissions() - common_count).ceil() as usize)
    };
    // The other segments of the request have the same deadline.
    let time_left_s = demands[first].time_left_s;
    let prefix = demands.iter().enumerate().take_while(|(_, demand)| demand.time_left_s <= time_left_s);
    Some(Obligation {
        transmission_count: (-schedule[first].bus_slack).ceil() as usize,
        targets: prefix.filter(|(_, demand)| is_servable(demand)).map(build_target).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONDITIONS: Conditions =
        Conditions { bus_rate: 1000.0, moving_share: 0.0, leaving_rate: 0.0, extra_time_s: 0.0 };

    fn create_demand(flow: usize, time_left_s: f64, count: f64) -> Demand {
        let (piece_count, bus_piece_count, overlap_count) = (count, count, count);
        let demand = Demand { flow, time_left_s, piece_count, bus_piece_count, overlap_count, ..Demand::default() };
        Demand { delivery_ratio: 1.0, fetches_per_piece: 1.0, is_reachable: true, ..demand }
    }

    #[test]
    fn schedule_with_slack_has_no_obligation() {
        let demands = [create_demand(0, 5.0, 100.0), create_demand(1, 9.0, 900.0)];
        assert_eq!(find_bus_obligation(CONDITIONS, &demands), None);
    }

    #[test]
    fn tight_prefix_counts_only_what_exceeds_other_requesters_of_the_clip() {
        let demands = [create_demand(0, 2.0, 500.0), create_demand(0, 3.0, 2500.0), create_demand(1, 18.0, 100.0)];
        let expected = Obligation { transmission_count: 350, targets: vec![(demands[0], 0), (demands[1], 2000)] };
        assert_eq!(find_bus_obligation(CONDITIONS, &demands), Some(expected));
    }

    #[test]
    fn airtime_of_a_deferred_demand_goes_to_the_next_deadline() {
        let deferred = Demand { is_deferred: true, ..create_demand(0, 2.0, 1500.0) };
        let demands = [deferred, create_demand(1, 3.0, 1000.0), create_demand(2, 18.0, 100.0)];
        let expected = Obligation { transmission_count: 350, targets: vec![(demands[1], 1000)] };
        assert_eq!(find_bus_obligation(CONDITIONS, &demands), Some(expected));
    }

    #[test]
    fn restricted_targets_keep_the_exclusive_counts_of_the_deadline_schedule() {
        let [small, large] =
            [(0, 500.0), (1, 2500.0)].map(|(request, count)| Demand { request, ..create_demand(0, 3.0, count) });
        let deadline = Obligation { transmission_count: 350, targets: vec![(small, 0), (large, 2000)] };
        let playback = Obligation { transmission_count: 100, targets: vec![(small, 500)] };
        let expected = Obligation { transmission_count: 100, targets: vec![(small, 0)] };
        assert_eq!(deadline.restrict_targets(Some(playback)), expected);
    }
}
