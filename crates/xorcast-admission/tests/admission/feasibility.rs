//! Rates are in pieces per second. The origin's cap and each bus carry 1,000.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_admission::time_budget::get_origin_time_s;
use xorcast_admission::*;
use xorcast_proto::{CellId, Timestamp, VenueParameters};

use crate::fixtures::*;

/// Admission may book 800 pieces per second.
const LIMITS: Limits =
    Limits { total_share: 0.8, prior_share: 1.0, prior_origin_share: 1.0, claimed_share: 0.0, has_origin: true };

struct Venue {
    envelope: Envelope,
    ledger: OriginLedger,
    state: CellState,
}

impl Venue {
    fn new(parameters: VenueParameters) -> Self {
        let moving_share = parameters.tolerated_moving_share;
        let conditions = Conditions { bus_rate: 1000.0, moving_share, ..build_conditions(0.0) };
        let state = CellState {
            cell: CellId(0),
            now: Timestamp(1),
            conditions,
            delivery_ratio: 1.0,
            sharer_count: 100,
            has_failed: false,
            departed_rate: 0.0,
        };
        let mut venue = Self { envelope: Envelope::new(&parameters, true), ledger: OriginLedger::default(), state };
        (0..parameters.cell_count).for_each(|cell| venue.report_demands(cell, &[]));
        venue
    }

    fn assess_demands(&self, cell: u32, demands: &[Demand]) -> Assessment {
        self.envelope.assess_demands(CellState { cell: CellId(cell), ..self.state }, demands)
    }

    fn report_demands(&mut self, cell: u32, demands: &[Demand]) {
        self.ledger.record_load(self.assess_demands(cell, demands).load);
    }

    /// Tests the admission of the last of `demands` in a cell that has accepted the others.
    fn check_last_demand(&self, cell: u32, demands: &[Demand], limits: Limits) -> Option<Booking> {
        let [before, after] =
            [&demands[..demands.len() - 1], demands].map(|demands| self.assess_demands(cell, demands));
        self.envelope.check_feasibility(&self.ledger, [&before, &after], limits)
    }

    /// Asserts that cell 0 accepts the demands of `build_demands` at just below `rate`, and refuses them just above.
    #[track_caller]
    fn assert_max_rate(&self, rate: f64, build_demands: impl Fn(f64) -> Vec<Demand>) {
        let decisions = [rate - 2.0, rate + 2.0].map(|rate| self.check_last_demand(0, &build_demands(rate), LIMITS));
        assert_eq!(decisions.map(|booking| booking.is_some()), [true, false], "{decisions:?}");
    }
}

fn count_pieces(rate: f64) -> f64 {
    rate * get_origin_time_s(TIME_LEFT_S)
}

/// Returns the demand of a phone without a radio.
fn build_origin_demand(request: usize, rate: f64) -> Demand {
    Demand { is_reachable: false, bus_piece_count: 0.0, ..build_uncached_demand(request, request, count_pieces(rate)) }
}

/// Returns a demand that needs `rate` from the origin during an outage, and nothing otherwise.
fn build_outage_demand(request: usize, rate: f64) -> Demand {
    build_demand(request, 0, count_pieces(rate))
}

#[test]
fn largest_mover_takes_all_its_requests_to_the_other_cell() {
    let venue = Venue::new(VenueParameters { tolerated_moving_share: 0.5, ..build_parameters() });
    let demands = [(0, 0, 200.0), (1, 1, 300.0), (2, 0, 200.0)]
        .map(|(request, phone, rate)| Demand { phone, ..build_demand(request, request, count_pieces(rate)) });
    // `moving_rate` has the other half of the 400 pieces per second.
    assert_within(venue.assess_demands(0, &demands).load.largest_request_rate as f64, 200_000.0, 1.0);
}

#[test]
fn load_is_the_lowest_rate_that_meets_every_deadline() {
    let venue = Venue::new(build_parameters());
    for (late_count, expected) in [(1.0, 300_000), (500.0 * get_origin_time_s(40.0) - count_pieces(300.0), 500_000)] {
        let late_demand = Demand { time_left_s: 40.0, shortfall: late_count, ..build_origin_demand(1, 0.0) };
        let load = venue.assess_demands(0, &[build_origin_demand(0, 300.0), late_demand]).load;
        assert!(load.scenarios[Scenario::Nominal as usize].summed_rate.abs_diff(expected) <= 1, "{load:?}");
        assert_eq!(load.expires_at, venue.state.now + Duration::from_secs(40));
    }
}

#[test]
fn work_over_the_limit_is_refused_until_the_other_cells_loads_expire() {
    let mut venue = Venue::new(build_parameters());
    venue.report_demands(1, &[build_origin_demand(0, 200.0)]);
    venue.report_demands(2, &[build_origin_demand(0, 100.0)]);
    let build_demands = |rate| vec![build_origin_demand(0, 50.0), build_origin_demand(1, rate)];
    venue.assert_max_rate(450.0, build_demands);
    venue.state.now += Duration::from_secs_f64(TIME_LEFT_S);
    venue.assert_max_rate(750.0, build_demands);
}

#[test]
fn only_the_first_of_two_concurrent_bookings_commits() {
    let venue = Venue::new(build_parameters());
    let bookings = [0, 1].map(|cell| venue.check_last_demand(cell, &[build_origin_demand(0, 500.0)], LIMITS).unwrap());
    for order in [[0, 1], [1, 0]] {
        let mut ledger = venue.ledger.clone();
        assert_eq!(order.map(|index| ledger.try_book(bookings[index])), [true, false]);
    }
}

#[test]
fn free_work_is_accepted_over_the_limit() {
    let mut venue = Venue::new(build_parameters());
    venue.report_demands(1, &[build_origin_demand(0, 2000.0)]);
    let broadcast_demand = build_uncached_demand(0, 0, 100.0);
    for demand in [build_uncached_demand(1, 0, 100.0), build_demand(1, 1, 100.0)] {
        let booking = venue.check_last_demand(0, &[broadcast_demand, demand], LIMITS).unwrap();
        assert!(venue.ledger.clone().try_book(booking));
    }
    assert_eq!(venue.check_last_demand(0, &[broadcast_demand, build_uncached_demand(1, 1, 2.0)], LIMITS), None);
}

#[test]
fn without_an_origin_only_requests_that_the_peers_can_serve_are_accepted() {
    let venue = Venue::new(VenueParameters { tolerated_cell_outages: 1, ..build_parameters() });
    let cached_demand = build_demand(0, 0, 100.0);
    let cases = [
        (cached_demand, true),
        (Demand { shortfall_after_loss: 50.0, ..cached_demand }, true),
        (Demand { shortfall: 1.0, ..cached_demand }, false),
        (build_origin_demand(0, 10.0), false),
    ];
    for (demand, is_expected) in cases {
        let decisions = [true, false]
            .map(|has_origin| venue.check_last_demand(0, &[demand], Limits { has_origin, ..LIMITS }).is_some());
        assert_eq!(decisions, [true, is_expected], "{demand:?}");
    }
}

#[test]
fn prior_share_limits_the_need_without_the_request() {
    let mut venue = Venue::new(build_parameters());
    venue.report_demands(1, &[build_origin_demand(0, 300.0)]);
    let at_risk_demand =
        Demand { shortfall_after_loss: count_pieces(200.0), ..build_demand(0, 0, count_pieces(200.0)) };
    for (prior_share, prior_origin_share, expected) in [(0.31, 0.29, [true, false]), (0.29, 0.31, [false, true])] {
        let limits = Limits { prior_share, prior_origin_share, ..LIMITS };
        let decisions = [at_risk_demand, build_origin_demand(0, 200.0)]
            .map(|demand| venue.check_last_demand(0, &[demand], limits).is_some());
        assert_eq!(decisions, expected, "{limits:?}");
    }
}

#[test]
fn sharer_loss_is_summed_over_the_cells() {
    let mut venue = Venue::new(build_parameters());
    let build_demands =
        |rate| vec![Demand { shortfall_after_loss: count_pieces(rate), ..build_demand(0, 0, count_pieces(500.0)) }];
    (1..4).for_each(|cell| venue.report_demands(cell, &build_demands(200.0)));
    venue.assert_max_rate(200.0, build_demands);
}

#[test]
fn each_cell_may_book_an_equal_part_of_the_outage_reserve() {
    for (tolerated_cell_outages, max_rate) in [(1, 800.0), (2, 400.0)] {
        let mut venue = Venue::new(VenueParameters { tolerated_cell_outages, ..build_parameters() });
        venue.report_demands(1, &[build_outage_demand(0, 300.0)]);
        venue.report_demands(2, &[build_outage_demand(0, 200.0)]);
        // The requesters share one flow on the bus, but not in an outage.
        venue.assert_max_rate(max_rate, |rate| [0, 1].map(|request| build_outage_demand(request, rate / 2.0)).into());
    }
}

#[test]
fn outage_reserve_of_another_cell_limits_origin_work() {
    let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
    (1..4).for_each(|cell| venue.report_demands(cell, &[build_outage_demand(0, 300.0)]));
    venue.assert_max_rate(200.0, |rate| vec![build_origin_demand(0, rate)]);
}

#[test]
fn second_busy_cell_may_book_an_equal_part_of_the_outage_reserve() {
    for (tolerated_cell_outages, max_rate) in [(1, 800.0), (2, 400.0)] {
        let mut venue = Venue::new(VenueParameters { tolerated_cell_outages, ..build_parameters() });
        venue.report_demands(1, &[build_outage_demand(0, 300.0)]);
        venue.assert_max_rate(max_rate, |rate| [0, 1].map(|request| build_outage_demand(request, rate / 2.0)).into());
    }
}

#[test]
fn idle_cell_needs_no_outage_reserve_and_later_gets_only_what_is_left() {
    let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
    venue.report_demands(1, &[build_outage_demand(0, 300.0)]);
    venue.assert_max_rate(500.0, |rate| vec![build_origin_demand(0, rate)]);
    venue.report_demands(2, &[build_origin_demand(0, 400.0)]);
    venue.assert_max_rate(100.0, |rate| vec![build_outage_demand(0, rate)]);
}

#[test]
fn outage_reserve_is_the_sum_of_the_busiest_cells() {
    let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
    venue.report_demands(1, &[build_outage_demand(0, 500.0)]);
    venue.report_demands(2, &[build_outage_demand(0, 100.0)]);
    venue.assert_max_rate(300.0, |rate| vec![build_outage_demand(0, rate)]);
}

#[test]
fn shortfall_that_a_sole_requester_fetches_after_a_sharer_loss_frees_its_airtime() {
    let venue = Venue::new(build_parameters());
    // The bus carries 1,000 of the 1,200 pieces per second.
    let demand = Demand { shortfall_after_loss: count_pieces(300.0), ..build_demand(0, 0, count_pieces(1200.0)) };
    for (is_shortfall_relayed, expected) in [(true, 500_000), (false, 300_000)] {
        let load = venue.assess_demands(0, &[Demand { is_shortfall_relayed, ..demand }]).load;
        assert!(load.scenarios[Scenario::SharerLoss as usize].summed_rate.abs_diff(expected) <= 1, "{load:?}");
    }
}

#[test]
fn origin_work_of_departed_requests_stays_booked() {
    let mut venue = Venue::new(build_parameters());
    venue.state.departed_rate = 300.0;
    venue.assert_max_rate(500.0, |rate| vec![build_origin_demand(0, rate)]);
}

#[test]
fn failed_cell_counts_against_the_tolerated_outages() {
    let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
    let failed_state =
        CellState { cell: CellId(1), conditions: build_conditions(0.0), has_failed: true, ..venue.state };
    let load = venue.envelope.assess_demands(failed_state, &[build_outage_demand(0, 300.0)]).load;
    assert!(load.has_failed);
    venue.ledger.record_load(load);
    venue.assert_max_rate(500.0, |rate| vec![build_outage_demand(0, rate)]);
}

#[test]
fn lossy_receiver_reserve_is_the_overflow_of_the_worst_cell() {
    let mut venue = Venue::new(build_parameters());
    // At 40% loss, a bus delivers 600 of these 900 pieces per second.
    (1..4).for_each(|cell| venue.report_demands(cell, &[build_demand(0, 0, count_pieces(900.0))]));
    venue.assert_max_rate(500.0, |rate| vec![build_origin_demand(0, rate)]);
}

#[test]
fn moving_reserve_covers_the_movers_that_a_cell_without_sharers_cannot_serve() {
    let mut venue = Venue::new(VenueParameters { tolerated_moving_share: 0.1, ..build_parameters() });
    venue.report_demands(1, &[build_origin_demand(0, 500.0)]);
    let build_demands = |rate| vec![build_demand(0, 0, count_pieces(rate))];
    assert!(venue.check_last_demand(0, &build_demands(500.0), LIMITS).is_some());
    // In cell 3, movers bring 30 of the 50 sufficient sharers. The reserve is 0.9 of the request, and 5/12 of the
    // other 0.1: the peak of x * (1 - 0.6 * x), where x is the share of the movers that has arrived.
    venue.ledger.record_load(CellLoad { sharer_count: 0, ..venue.assess_demands(3, &[]).load });
    venue.assert_max_rate(300.0 / (0.9 + 0.1 * 5.0 / 12.0), build_demands);
}

#[test]
fn moving_reserve_covers_the_movers_that_a_full_bus_cannot_carry() {
    let mut venue = Venue::new(VenueParameters { tolerated_moving_share: 0.1, ..build_parameters() });
    venue.report_demands(1, &[build_origin_demand(0, 500.0)]);
    // The bus of cell 3 has 100 pieces per second free, and the origin has 300.
    venue.ledger.record_load(CellLoad { occupied_bus_rate: 900_000, ..venue.assess_demands(3, &[]).load });
    venue.assert_max_rate(400.0, |rate| vec![build_demand(0, 0, count_pieces(rate))]);
}

proptest! {
    #[test]
    fn accepted_requests_fit_the_limit_during_the_tolerated_outages(
        requests in vec((0..4u32, 0..3usize, 5.0..150.0, any::<bool>()), 1..60),
    ) {
        let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
        let mut cells: [Vec<Demand>; 4] = Default::default();
        for (request, (cell, flow, rate, is_cached)) in requests.into_iter().enumerate() {
            let demands = &mut cells[cell as usize];
            demands.push(if is_cached { build_demand } else { build_uncached_demand }(request, flow, count_pieces(rate)));
            match venue.check_last_demand(cell, demands, LIMITS) {
                Some(booking) => prop_assert!(venue.ledger.try_book(booking)),
                None => demands.truncate(demands.len() - 1),
            }
        }
        let count_origin_pieces = |cell: usize, has_failed: bool| -> f64 {
            let count_flow_pieces = |flow| {
                let demands = cells[cell].iter().filter(|demand| demand.flow == flow);
                match has_failed {
                    true => demands.map(|demand| demand.piece_count).sum(),
                    false => demands.map(|demand| demand.shortfall).fold(0.0, f64::max),
                }
            };
            (0..3).map(count_flow_pieces).sum()
        };
        prop_assert!(cells.iter().any(|demands| !demands.is_empty()));
        for failed_cells in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
            let piece_count: f64 = (0..4).map(|cell| count_origin_pieces(cell, failed_cells.contains(&cell))).sum();
            prop_assert!(piece_count <= count_pieces(801.0), "{piece_count} pieces if cells {failed_cells:?} fail");
        }
    }
}

#[test]
fn only_origin_work_leaves_the_claimed_outage_reserve() {
    let mut venue = Venue::new(VenueParameters { tolerated_cell_outages: 2, ..build_parameters() });
    let limits = Limits { claimed_share: 0.6, ..LIMITS };
    for (booked_rate, expected) in [(98.0, [true, true]), (102.0, [false, true])] {
        venue.report_demands(1, &[build_origin_demand(0, booked_rate)]);
        let demands = [build_origin_demand(0, 100.0), build_outage_demand(0, 290.0)];
        assert_eq!(demands.map(|demand| venue.check_last_demand(0, &[demand], limits).is_some()), expected);
    }
}

#[test]
fn reserve_is_claimed_by_as_many_recent_requests_as_cells_may_fail() {
    let venue = Venue::new(VenueParameters { cell_count: 20, tolerated_cell_outages: 2, ..build_parameters() });
    let mut history = ArrivalHistory::default();
    for (cell, rate, expected_share) in
        [(0, 255.9, 0.0), (0, 255.9, 0.0), (1, 127.9, 0.256), (2, 900.0, 0.512), (3, 900.0, 0.6)]
    {
        let peak_claim =
            venue.envelope.compute_peak_claim(&venue.assess_demands(cell, &[build_outage_demand(0, rate)]).load);
        history.record_report(&ArrivalReport {
            cell: CellId(cell),
            second: 0,
            totals: build_counts(&[100.0]),
            peak_claim,
        });
        assert_within(venue.envelope.compute_claimed_share(&history, venue.state.now), expected_share, 1e-6);
    }
    assert_eq!(venue.envelope.compute_claimed_share(&history, venue.state.now + Duration::from_secs(16)), 0.0);
}

#[test]
fn moving_reserve_covers_all_movers_if_a_cell_has_no_radio() {
    let cells_without_radio = [CellId(3)].into();
    let venue = Venue::new(VenueParameters { tolerated_moving_share: 0.1, cells_without_radio, ..build_parameters() });
    venue.assert_max_rate(800.0, |rate| vec![build_demand(0, 0, count_pieces(rate))]);
}
