use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{Conditions, Demand, Envelope, Scenario, Work, compute_schedule};
use xorcast_proto::VenueParameters;

use crate::fixtures::*;

const TOLERANCE: f64 = 1e-6;

fn schedule_demands(conditions: Conditions, scenario: Scenario, demands: &[Demand]) -> Vec<Work> {
    compute_schedule(&Envelope::new(&build_parameters(), true), conditions, scenario, demands)
}

fn sum_origin_counts(schedule: &[Work]) -> f64 {
    schedule.iter().map(|work| work.origin_count).sum()
}

#[test]
fn requesters_of_one_flow_share_transmissions() {
    let demands = [(0, 0, 100.0), (1, 0, 60.0), (2, 0, 130.0), (3, 1, 50.0)];
    let demands = demands.map(|(request, flow, piece_count)| build_demand(request, flow, piece_count));
    let schedule = schedule_demands(build_conditions(200.0), Scenario::Nominal, &demands);
    assert_near(schedule.iter().map(|work| work.transmission_count), &[100.0, 0.0, 30.0, 50.0]);
    assert_near(schedule.iter().map(|work| work.bus_slack), &[100.0, 100.0, 70.0, 20.0]);
    assert_eq!(sum_origin_counts(&schedule), 0.0);
}

#[test]
fn loss_and_disjoint_pieces_add_transmissions_and_xor_removes_them() {
    let demands = [
        Demand { delivery_ratio: 0.8, ..build_demand(0, 0, 100.0) },
        Demand { overlap_count: 70.0, ..build_demand(1, 0, 100.0) },
        Demand { paired_count: 40.0, ..build_demand(2, 1, 100.0) },
    ];
    let schedule = schedule_demands(build_conditions(1000.0), Scenario::Nominal, &demands);
    assert_near(schedule.iter().map(|work| work.transmission_count), &[125.0, 30.0, 60.0]);
}

#[test]
fn overflow_goes_to_the_origin() {
    // The second demand needs 200 transmissions and gets 50. The other 150 would have delivered 75 pieces.
    let demands = [build_demand(0, 0, 100.0), Demand { delivery_ratio: 0.5, ..build_demand(1, 1, 100.0) }];
    let schedule = schedule_demands(build_conditions(150.0), Scenario::Nominal, &demands);
    assert_near(schedule.iter().map(|work| work.bus_slack), &[50.0, -150.0]);
    assert_near(schedule.iter().map(|work| work.overflow_count), &[0.0, 75.0]);
    assert_near(schedule.iter().map(|work| work.origin_count), &[0.0, 75.0]);
}

#[test]
fn full_bus_serves_the_flow_with_the_most_receivers_first() {
    let build_common_demand = |request| Demand { receiver_count: 2.0, ..build_demand(request, 1, 100.0) };
    let early_demand = Demand { time_left_s: TIME_LEFT_S - 1.0, ..build_demand(0, 0, 100.0) };
    let demands = [early_demand, build_common_demand(1), build_common_demand(2)];
    let schedule = schedule_demands(build_conditions(120.0), Scenario::Nominal, &demands);
    assert_near(schedule.iter().map(|work| work.origin_count), &[80.0, 0.0, 0.0]);
}

#[test]
fn full_bus_serves_every_segment_of_a_crowd_before_the_repetitions_for_a_lossy_receiver() {
    let build_segment = |request, segment| Demand {
        segment,
        receiver_count: 20.0,
        delivery_ratio: if request == 0 { 0.5 } else { 1.0 },
        ..build_demand(request, segment, 100.0)
    };
    let demands = Vec::from_iter((0..20).flat_map(|request| [0, 1].map(|segment| build_segment(request, segment))));
    let schedule = schedule_demands(build_conditions(220.0), Scenario::Nominal, &demands);
    assert_near(schedule[..2].iter().map(|work| work.origin_count), &[40.0, 50.0]);
    assert_eq!(sum_origin_counts(&schedule[2..]), 0.0);
}

#[test]
fn overdue_demand_gets_airtime_only_from_extra_time() {
    let demands = [Demand { time_left_s: 0.0, ..build_demand(0, 0, 100.0) }];
    let origin_counts = [0.0, 3.0 - get_usable_time_s(0.0)].map(|extra_time_s| {
        let conditions = Conditions { bus_rate: 10.0, extra_time_s, ..build_conditions(0.0) };
        sum_origin_counts(&schedule_demands(conditions, Scenario::Nominal, &demands))
    });
    assert_near(origin_counts, &[100.0, 70.0]);
}

#[test]
fn shortfall_is_fetched_once_per_flow_and_once_per_unreachable_receiver() {
    let demands = [
        build_uncached_demand(0, 0, 100.0),
        build_uncached_demand(1, 0, 100.0),
        Demand { fetches_per_piece: 1.25, replacement_count: 5.0, ..build_uncached_demand(2, 0, 100.0) },
        Demand { is_reachable: false, bus_piece_count: 0.0, ..build_uncached_demand(3, 0, 100.0) },
    ];
    let schedule = schedule_demands(build_conditions(1000.0), Scenario::Nominal, &demands);
    assert_near(schedule.iter().map(|work| work.origin_count), &[100.0, 0.0, 30.0, 100.0]);
}

#[test]
fn sharer_loss_raises_the_shortfall_and_a_total_loss_leaves_no_relay() {
    let demands =
        [0, 1].map(|request| Demand { shortfall: 10.0, shortfall_after_loss: 40.0, ..build_demand(request, 0, 100.0) });
    let cases = [(0.5, Scenario::Nominal), (0.5, Scenario::SharerLoss), (1.0, Scenario::SharerLoss)];
    let origin_counts = cases.map(|(tolerated_sharer_loss, scenario)| {
        let envelope = Envelope::new(&VenueParameters { tolerated_sharer_loss, ..build_parameters() }, true);
        sum_origin_counts(&compute_schedule(&envelope, build_conditions(1000.0), scenario, &demands))
    });
    assert_near(origin_counts, &[10.0, 40.0, 200.0]);
}

#[test]
fn lossy_receiver_is_the_request_with_the_most_pieces_in_all_segments() {
    let demands =
        [build_demand(0, 0, 90.0), build_demand(1, 1, 60.0), Demand { segment: 1, ..build_demand(1, 2, 60.0) }];
    let schedule = schedule_demands(build_conditions(240.0), Scenario::LossyReceiver, &demands);
    assert_near(schedule.iter().map(|work| work.transmission_count), &[90.0, 100.0, 100.0]);
    assert_near(schedule.iter().map(|work| work.origin_count), &[0.0, 0.0, 30.0]);
}

#[test]
fn lossy_receiver_loses_frames_of_all_its_requests() {
    let demands = [build_demand(0, 0, 60.0), build_demand(1, 1, 90.0), Demand { phone: 0, ..build_demand(2, 2, 60.0) }];
    let schedule = schedule_demands(build_conditions(1000.0), Scenario::LossyReceiver, &demands);
    assert_near(schedule.iter().map(|work| work.transmission_count), &[100.0, 90.0, 100.0]);
}

#[test]
fn movers_need_the_origin_for_pieces_that_only_completed_copies_supply() {
    let build_unplaced_demand = |request| Demand { unplaced_count: 100.0, ..build_demand(request, 0, 100.0) };
    let cases = [(0.1, 1, 0.0), (0.1, 6, 0.0), (0.1, 1, 3.0), (0.0, 6, 0.0)];
    let origin_counts = cases.map(|(moving_share, request_count, foreign_request_count)| {
        let demands =
            (0..request_count).map(|request| Demand { foreign_request_count, ..build_unplaced_demand(request) });
        let conditions = Conditions { moving_share, ..build_conditions(1000.0) };
        sum_origin_counts(&schedule_demands(conditions, Scenario::Moves, &Vec::from_iter(demands)))
    });
    assert_near(origin_counts, &[100.0, 150.0, 25.0, 0.0]);
}

#[test]
fn lossy_receiver_keeps_a_higher_measured_loss() {
    let demands = [Demand { delivery_ratio: 0.25, ..build_demand(0, 0, 100.0) }];
    let schedule = schedule_demands(build_conditions(1000.0), Scenario::LossyReceiver, &demands);
    assert_near(schedule.iter().map(|work| work.transmission_count), &[400.0]);
}

#[test]
fn movers_of_one_flow_share_the_bus_of_another_cell() {
    let conditions = Conditions { moving_share: 0.1, ..build_conditions(1000.0) };
    let demands = [
        build_demand(0, 0, 100.0),
        build_demand(1, 0, 100.0),
        Demand { airtime_price: 0.5, ..build_demand(2, 1, 100.0) },
        // 10% of the 10 requests in each of the 2 remaining cells move too, so this one is the first half of the time.
        Demand { foreign_request_count: 10.0, ..build_demand(3, 2, 100.0) },
    ];
    for (scenario, expected) in [(Scenario::Moves, [10.0, 9.0, 5.05, 5.0]), (Scenario::Nominal, [0.0; 4])] {
        assert_near(schedule_demands(conditions, scenario, &demands).iter().map(|work| work.moving_count), &expected);
    }
}

#[test]
fn measured_movement_adds_to_the_tolerated_share_up_to_every_requester() {
    let moving_counts = [0.05, 10.0].map(|leaving_rate| {
        let conditions = Conditions { moving_share: 0.1, leaving_rate, ..build_conditions(1000.0) };
        schedule_demands(conditions, Scenario::Moves, &[build_demand(0, 0, 100.0)])[0].moving_count
    });
    // 100 * (0.1 + 0.05 * 12 / 2)
    assert_near(moving_counts, &[40.0, 100.0]);
}

#[test]
fn movers_need_at_most_one_copy_of_an_uncached_clip_per_cell() {
    let conditions = Conditions { moving_share: 0.1, ..build_conditions(1000.0) };
    let origin_counts = [1, 6, 200].map(|request_count| {
        let demands = Vec::from_iter((0..request_count).map(|request| build_uncached_demand(request, 0, 100.0)));
        sum_origin_counts(&schedule_demands(conditions, Scenario::Moves, &demands))
    });
    assert_near(origin_counts, &[100.0, 150.0, 400.0]);
}

prop_compose! {
    fn generate_demand()(
        (flow, time_left_s, piece_count) in (0..5usize, -1.0..30.0, 1.0..500.0),
        (delivery_ratio, receiver_count, in_flight_count) in (0.2..=1.0, 1.0..20.0, 0.0..50.0),
        [overlap_share, paired_share, uncached_share, lost_share] in prop::array::uniform4(0.0..=1.0),
    ) -> Demand {
        Demand {
            time_left_s,
            delivery_ratio,
            receiver_count,
            in_flight_count,
            overlap_count: overlap_share * piece_count,
            paired_count: paired_share * piece_count,
            shortfall: uncached_share * piece_count,
            shortfall_after_loss: lost_share * piece_count,
            ..build_demand(0, flow, piece_count)
        }
    }
}

/// Generates one demand per request, in the order of `time_left_s`.
fn generate_demands() -> impl Strategy<Value = Vec<Demand>> {
    vec(generate_demand(), 1..16).prop_map(|mut demands| {
        demands.sort_by(|left, right| left.time_left_s.total_cmp(&right.time_left_s));
        demands.into_iter().enumerate().map(|(request, demand)| Demand { request, phone: request, ..demand }).collect()
    })
}

fn generate_conditions() -> impl Strategy<Value = Conditions> {
    (0.0..3000.0, 0.0..=1.0).prop_map(|(count, moving_share)| Conditions { moving_share, ..build_conditions(count) })
}

/// Gives each demand its own flow.
fn separate_flows(demands: Vec<Demand>) -> Vec<Demand> {
    demands.into_iter().map(|demand| Demand { flow: demand.request, ..demand }).collect()
}

proptest! {
    #[test]
    fn outage_puts_every_piece_on_the_origin(conditions in generate_conditions(), demands in generate_demands()) {
        for (work, demand) in schedule_demands(conditions, Scenario::CellOutage, &demands).iter().zip(&demands) {
            prop_assert_eq!(work.transmission_count, 0.0);
            prop_assert_eq!(work.origin_count, demand.piece_count + demand.in_flight_count);
        }
    }

    #[test]
    fn work_is_bounded_in_every_scenario(conditions in generate_conditions(), demands in generate_demands()) {
        for scenario in Scenario::ALL {
            let schedule = schedule_demands(conditions, scenario, &demands);
            prop_assert_eq!(schedule.len(), demands.len());
            for (work, demand) in schedule.iter().zip(&demands) {
                let is_bounded = |count| (0.0..=demand.bus_piece_count + TOLERANCE).contains(&count);
                prop_assert!(is_bounded(work.overflow_count) && is_bounded(work.moving_count), "{scenario:?}: {work:?}");
                prop_assert!((work.overflow_count..f64::INFINITY).contains(&work.origin_count), "{scenario:?}: {work:?}");
            }
        }
    }

    #[test]
    fn bus_is_full_but_not_overbooked_before_each_overflow(
        conditions in generate_conditions(),
        demands in generate_demands().prop_map(separate_flows),
    ) {
        let schedule = schedule_demands(conditions, Scenario::Nominal, &demands);
        let (mut sent_count, mut free_counts) = (0.0, Vec::new());
        for (work, demand) in schedule.iter().zip(&demands) {
            sent_count += demand.count_transmissions() - work.overflow_count / demand.delivery_ratio;
            free_counts.push(get_usable_time_s(demand.time_left_s).max(0.0) * conditions.bus_rate - sent_count);
        }
        for (index, work) in schedule.iter().enumerate() {
            let free_count = free_counts[index..].iter().copied().fold(f64::INFINITY, f64::min);
            prop_assert!(free_count > -TOLERANCE && free_count.min(work.overflow_count) < TOLERANCE, "{free_counts:?}");
        }
    }

    /// With shared flows, a further receiver can raise its flow's priority and so lower the overflow. In
    /// `LossyReceiver`, it can take the loss away from another request.
    #[test]
    fn further_flow_never_lowers_the_origin_work(
        conditions in generate_conditions(),
        demands in generate_demands().prop_map(separate_flows),
        index: prop::sample::Index,
    ) {
        let mut fewer_demands = demands.clone();
        fewer_demands.remove(index.index(demands.len()));
        for scenario in Scenario::ALL.into_iter().filter(|&scenario| scenario != Scenario::LossyReceiver) {
            let [before, after] =
                [&fewer_demands, &demands].map(|demands| sum_origin_counts(&schedule_demands(conditions, scenario, demands)));
            prop_assert!(after >= before - TOLERANCE, "{scenario:?}: {before} before, {after} after");
        }
    }

    #[test]
    fn later_request_of_equal_priority_never_lowers_the_origin_work(
        conditions in generate_conditions(),
        demands in generate_demands(),
    ) {
        let demands = Vec::from_iter(demands.into_iter().map(|demand| Demand { receiver_count: 1.0, ..demand }));
        for scenario in Scenario::ALL.into_iter().filter(|&scenario| scenario != Scenario::LossyReceiver) {
            let count_pieces = |length| sum_origin_counts(&schedule_demands(conditions, scenario, &demands[..length]));
            let origin_counts = Vec::from_iter((0..=demands.len()).map(count_pieces));
            prop_assert!(origin_counts.is_sorted_by(|before, after| *after >= before - TOLERANCE), "{scenario:?}: {origin_counts:?}");
        }
    }

    #[test]
    fn sharer_loss_and_moves_never_lower_the_origin_work(conditions in generate_conditions(), demands in generate_demands()) {
        let [nominal, sharer_loss, moves] = [Scenario::Nominal, Scenario::SharerLoss, Scenario::Moves]
            .map(|scenario| sum_origin_counts(&schedule_demands(conditions, scenario, &demands)));
        prop_assert!(sharer_loss.min(moves) >= nominal - TOLERANCE, "{nominal}, {sharer_loss}, {moves}");
    }
}
