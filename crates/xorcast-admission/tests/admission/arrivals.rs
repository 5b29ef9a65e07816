use proptest::prelude::*;
use xorcast_admission::{ArrivalCounts, ArrivalHistory, ArrivalReport, get_second};
use xorcast_proto::{CellId, Timestamp};

use crate::fixtures::build_counts;

fn build_report(cell: u32, second: u64, costs: &[f64]) -> ArrivalReport {
    ArrivalReport { cell: CellId(cell), second, totals: build_counts(costs), peak_claim: None }
}

#[test]
fn second_is_rounded_down() {
    assert_eq!([0, 999_999, 1_000_000].map(|time_us| get_second(Timestamp(time_us))), [0, 0, 1]);
}

#[test]
fn cost_quantile_counts_only_lower_classes() {
    let counts = build_counts(&[100.0, 200.0, 400.0, 800.0]);
    assert_eq!([50.0, 100.0, 300.0, 800.0, 1e4].map(|cost| counts.get_cost_quantile(cost)), [0.0, 0.0, 0.5, 0.75, 1.0]);
    assert_eq!(ArrivalCounts::default().get_cost_quantile(100.0), 0.0);
}

#[test]
fn costs_up_to_the_minimum_share_one_class() {
    let counts = build_counts(&[0.0, 1.0, 16.0]);
    // The second class starts at 16 * 2^(1/12) = 16.95.
    assert_eq!([16.9, 17.0].map(|cost| counts.get_cost_quantile(cost)), [0.0, 1.0]);
}

#[test]
fn base_work_indicates_low_renditions() {
    let mut counts = build_counts(&[100.0]);
    assert!(!counts.has_low_renditions());
    counts.add_request(100.0, 100.0, 20.0);
    assert!(counts.has_low_renditions());
}

#[test]
fn recent_counts_sum_the_cells_and_totals_stay_separate() {
    let mut history = ArrivalHistory::default();
    history.record_report(&build_report(0, 5, &[100.0]));
    history.record_report(&build_report(1, 5, &[100.0, 400.0]));
    assert_eq!(history.get_recent(), &build_counts(&[100.0, 100.0, 400.0]));
    assert_eq!(history.get_totals(CellId(0)), build_counts(&[100.0]));
    assert_eq!(history.get_totals(CellId(2)), ArrivalCounts::default());
}

#[test]
fn recent_counts_are_halved_above_300_requests_for_one_cell() {
    let mut history = ArrivalHistory::default();
    history.record_report(&build_report(0, 5, &[100.0; 300]));
    assert_eq!(history.get_recent(), &build_counts(&[100.0; 300]));
    history.record_report(&build_report(0, 6, &[100.0; 302]));
    assert_eq!(history.get_recent(), &build_counts(&[100.0; 151]));
    assert_eq!(history.get_totals(CellId(0)), build_counts(&[100.0; 302]));
}

proptest! {
    #[test]
    fn lost_repeated_and_reordered_reports_change_no_total(
        costs in prop::collection::vec(1.0..1e5, 1..200),
        reports in prop::collection::vec((any::<prop::sample::Index>(), 0..1000_u64), 0..20),
        complete_index: prop::sample::Index,
    ) {
        let mut reports: Vec<_> =
            reports.iter().map(|(length, second)| build_report(0, *second, &costs[..length.index(costs.len())])).collect();
        reports.insert(complete_index.index(reports.len() + 1), build_report(0, 1000, &costs));
        let mut history = ArrivalHistory::default();
        reports.iter().for_each(|report| history.record_report(report));
        prop_assert_eq!(history.get_totals(CellId(0)), build_counts(&costs));
        prop_assert_eq!(history.get_recent(), &build_counts(&costs));
    }

    #[test]
    fn cost_quantile_is_exact_within_one_class(costs in prop::collection::vec(16.0..1e6, 1..100), limit in 16.0..1e6) {
        let compute_share = |limit: f64| costs.iter().filter(|&&cost| cost < limit).count() as f64 / costs.len() as f64;
        let quantile = build_counts(&costs).get_cost_quantile(limit);
        prop_assert!((compute_share(limit / 1.06)..=compute_share(limit)).contains(&quantile));
    }
}
