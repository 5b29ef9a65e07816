use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_admission::{Booking, CellLoad, OriginLedger, Scenario, ScenarioLoad};
use xorcast_proto::{CellId, Timestamp};

const LIFETIME_US: u64 = 1000;

fn build_load(cell: u32, time_us: u64, summed_rate: u64) -> CellLoad {
    CellLoad {
        cell: CellId(cell),
        measured_at: Timestamp(time_us),
        expires_at: Timestamp(time_us + LIFETIME_US),
        scenarios: [ScenarioLoad { summed_rate, peak_rate: 0 }; Scenario::ALL.len()],
        ..CellLoad::default()
    }
}

fn build_booking(load: CellLoad, limit: u64) -> Booking {
    Booking { load, limits: [Some(limit); Scenario::ALL.len()] }
}

fn build_ledger(loads: &[CellLoad]) -> OriginLedger {
    let mut ledger = OriginLedger::default();
    loads.iter().for_each(|&load| ledger.record_load(load));
    ledger
}

#[test]
fn limit_is_exact_and_a_refused_booking_changes_nothing() {
    // An `f64` cannot represent these sums.
    let loads = [build_load(0, 0, 1 << 60), build_load(1, 0, 1), build_load(2, 0, 2)];
    let mut ledger = build_ledger(&loads[..2]);
    assert!(!ledger.try_book(build_booking(loads[2], (1 << 60) + 2)));
    assert_eq!(ledger, build_ledger(&loads[..2]));
    assert!(ledger.try_book(build_booking(loads[2], (1 << 60) + 3)));
    assert_eq!(ledger, build_ledger(&loads));
}

#[test]
fn sum_saturates_instead_of_wrapping() {
    assert!(!build_ledger(&[build_load(0, 0, u64::MAX)]).try_book(build_booking(build_load(1, 0, 2), 100)));
}

#[test]
fn booking_replaces_the_load_of_its_cell() {
    let mut ledger = OriginLedger::default();
    for load in [build_load(0, 0, 60), build_load(0, 0, 90), build_load(0, 1, 100)] {
        assert!(ledger.try_book(build_booking(load, 100)));
        assert_eq!(ledger, build_ledger(&[load]));
    }
}

#[test]
fn load_counts_until_it_expires() {
    let mut ledger = build_ledger(&[build_load(0, 0, 60)]);
    assert!(!ledger.try_book(build_booking(build_load(1, LIFETIME_US - 1, 60), 100)));
    assert!(ledger.try_book(build_booking(build_load(1, LIFETIME_US, 60), 100)));
}

#[test]
fn earlier_report_does_not_replace_a_later_one() {
    assert_eq!(build_ledger(&[build_load(0, 5, 60), build_load(0, 4, 0)]), build_ledger(&[build_load(0, 5, 60)]));
}

#[test]
fn each_limit_applies_to_the_summed_rate_of_its_scenario() {
    for loaded_index in 0..Scenario::ALL.len() {
        let mut load = build_load(0, 0, 0);
        load.scenarios = [ScenarioLoad { summed_rate: 0, peak_rate: 500 }; Scenario::ALL.len()];
        load.scenarios[loaded_index].summed_rate = 60;
        for limited_index in 0..Scenario::ALL.len() {
            let limits = std::array::from_fn(|index| (index == limited_index).then_some(100));
            let is_booked = build_ledger(&[load]).try_book(Booking { load: build_load(1, 0, 60), limits });
            assert_eq!(is_booked, loaded_index != limited_index, "load in {loaded_index}, limit in {limited_index}");
        }
    }
}

proptest! {
    #[test]
    fn bookings_of_several_cells_never_exceed_the_limit_together(steps in vec((0..4u32, 0..70u64), 1..40)) {
        let (mut ledger, mut rates) = (OriginLedger::default(), [0; 4]);
        for (time_us, (cell, rate)) in (0..).zip(steps) {
            let is_expected = rates.iter().sum::<u64>() - rates[cell as usize] + rate <= 100;
            prop_assert_eq!(ledger.try_book(build_booking(build_load(cell, time_us, rate), 100)), is_expected);
            if is_expected {
                rates[cell as usize] = rate;
            }
        }
    }

    #[test]
    fn order_of_reports_with_distinct_times_does_not_matter(
        (loads, shuffled_loads) in vec((0..4u32, any::<u64>()), 1..20).prop_flat_map(|steps| {
            let loads = Vec::from_iter((0..).zip(steps).map(|(time_us, (cell, rate))| build_load(cell, time_us, rate)));
            (Just(loads.clone()), Just(loads).prop_shuffle())
        }),
    ) {
        prop_assert_eq!(build_ledger(&loads), build_ledger(&shuffled_loads));
    }
}
