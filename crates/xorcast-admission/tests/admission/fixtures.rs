//! A venue with round numbers: 4 cells, pieces of 1,000 bytes, and an origin cap of 1,000 pieces per second.

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{ArrivalCounts, ArrivalForecast, ArrivalHistory, ArrivalReport, Conditions, Demand};
use xorcast_proto::{CellId, Geometry, Timestamp, VenueParameters};

pub const TIME_LEFT_S: f64 = 12.0;
pub const FIRST_SECOND: u64 = 1000;

/// Each bus carries 1,000 pieces per second without loss. The envelope has no outage and no moves.
pub fn build_parameters() -> VenueParameters {
    VenueParameters {
        cell_count: 4,
        phones_per_cell: 100,
        bus_mbit_s: 8.0,
        bus_loss: 0.0,
        origin_mbit_s: 8.0,
        forecast_refusal_share: 0.0,
        tolerated_sharer_loss: 0.5,
        tolerated_cell_outages: 0,
        tolerated_moving_share: 0.0,
        geometry: Geometry { symbol_bytes: 1000, stripe_count: 1 },
        ..VenueParameters::reference(1)
    }
}

/// Returns the conditions of a bus that carries `transmission_count` transmissions within [`TIME_LEFT_S`].
pub fn build_conditions(transmission_count: f64) -> Conditions {
    let bus_rate = transmission_count / get_usable_time_s(TIME_LEFT_S);
    Conditions { bus_rate, moving_share: 0.0, leaving_rate: 0.0, extra_time_s: 0.0 }
}

/// Returns a demand that the cell's sharers can supply completely.
pub fn build_demand(request: usize, flow: usize, piece_count: f64) -> Demand {
    Demand {
        request,
        phone: request,
        flow,
        time_left_s: TIME_LEFT_S,
        due_in_s: TIME_LEFT_S,
        piece_count,
        bus_piece_count: piece_count,
        overlap_count: piece_count,
        delivery_ratio: 1.0,
        fetches_per_piece: 1.0,
        is_reachable: true,
        is_shortfall_relayed: true,
        receiver_count: 1.0,
        airtime_price: 1.0,
        ..Demand::default()
    }
}

/// Returns a demand of which the cell's sharers hold no piece.
pub fn build_uncached_demand(request: usize, flow: usize, piece_count: f64) -> Demand {
    Demand { shortfall: piece_count, ..build_demand(request, flow, piece_count) }
}

#[track_caller]
pub fn assert_near(actual: impl IntoIterator<Item = f64>, expected: &[f64]) {
    let actual = Vec::from_iter(actual);
    let is_near = actual.iter().zip(expected).all(|(actual, expected)| (actual - expected).abs() < 1e-6);
    assert!(is_near && actual.len() == expected.len(), "expected {expected:?}, got {actual:?}");
}

#[track_caller]
pub fn assert_within(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} is not within {tolerance} of {expected}");
}

/// Returns one request for each of `costs`, with work equal to its cost and no low rendition.
pub fn build_counts(costs: &[f64]) -> ArrivalCounts {
    let mut counts = ArrivalCounts::default();
    costs.iter().for_each(|&cost| counts.add_request(cost, cost, 0.0));
    counts
}

/// Returns a history in which cell 0 reports `request_counts` for consecutive seconds from [`FIRST_SECOND`], and the
/// time half a second after the last one's end.
pub fn build_history(request_counts: &[usize]) -> (ArrivalHistory, Timestamp) {
    let (mut history, mut totals) = (ArrivalHistory::default(), ArrivalCounts::default());
    for (second, &request_count) in (FIRST_SECOND..).zip(request_counts) {
        (0..request_count).for_each(|_| totals.add_request(100.0, 100.0, 0.0));
        history.record_report(&ArrivalReport { cell: CellId(0), second, totals: totals.clone(), peak_claim: None });
    }
    (history, Timestamp((FIRST_SECOND + request_counts.len() as u64) * 1_000_000 + 500_000))
}

/// Returns the forecast after [`build_history`] in a venue of one cell, whose bursts are configured to last 90 s.
pub fn build_forecast(request_counts: &[usize]) -> ArrivalForecast {
    let (history, now) = build_history(request_counts);
    let parameters = VenueParameters { cell_count: 1, forecast_burst_s: 90.0, ..build_parameters() };
    ArrivalForecast::new(&history, &parameters, CellId(0), 100, now)
}
