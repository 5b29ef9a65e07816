//! The capacity plan and the upper bound, on a small venue.

use xorcast_analysis::{
    BoundError, CapacityPlanner, DeploymentComparison, Parameter, SweepRow, TARGET_SERVED_SHARE, compute_upper_bound,
};
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Preset, generate_workload};

fn build_small_options() -> GeneratorOptions {
    GeneratorOptions {
        cell_count: 2,
        cell_size: 120,
        clip_count: 60,
        min_clip_mb: 8.0,
        max_clip_mb: 10.0,
        storage_mb: 36.0,
        burst_s: 30.0,
        bus_mbit_s: 10.0,
        ..GeneratorOptions::from_preset(Preset::Reference)
    }
}

#[test]
fn bound_is_above_the_simulated_share_and_below_one() {
    let workload = generate_workload(&build_small_options()).unwrap().apply_scale(DEFAULT_SCALE).unwrap();
    for scheme in Scheme::ALL {
        let bound = compute_upper_bound(&workload, scheme).unwrap().served_share;
        let report = simulate_without_files(&workload, &SimulationOptions { scheme, ..Default::default() }).unwrap();
        let simulated = report.figures.served_share;
        assert!((simulated..1.0).contains(&bound), "{scheme}: bound {bound}, simulated {simulated}");
    }
}

#[test]
fn bound_refuses_events_that_it_does_not_cover() {
    let workload = generate_workload(&GeneratorOptions { cancel_share: 0.5, ..build_small_options() }).unwrap();
    assert!(matches!(compute_upper_bound(&workload, Scheme::Coded), Err(BoundError::UnsupportedEvent(_))));
}

#[test]
fn plan_varies_each_parameter_and_brackets_the_required_rate() {
    let mut venue = generate_workload(&GeneratorOptions { bus_mbit_s: 30.0, ..build_small_options() }).unwrap();
    venue.events.clear();
    let schemes = &[Scheme::Coded, Scheme::Origin];
    // One burst has only 45 requests, so each would move a share by 2 points.
    let planner = CapacityPlanner {
        venue: &venue,
        schemes,
        scale: DEFAULT_SCALE,
        burst_count: 4,
        partial_fill_share: 0.0,
        report_progress: &|| {},
    };
    let plan = planner.compute_plan().unwrap();
    for sweep in &plan.sweeps {
        // The smallest cell has too few phones to hold the catalog, so its load does not limit it.
        let rows = &sweep.rows[usize::from(sweep.parameter == Parameter::PhonesPerCell)..];
        let gain = rows.last().unwrap().served_shares[0] - rows[0].served_shares[0];
        let is_resource = matches!(sweep.parameter, Parameter::BusMbitS | Parameter::StorageMb);
        assert!(if is_resource { gain > 0.1 } else { gain < -0.1 }, "{sweep:?}");
        let total_gain = gain + rows[0].served_shares[0] - sweep.rows[0].served_shares[0];
        assert!(is_resource || total_gain < -0.05, "{sweep:?}");
    }
    let [Some(required_rate), None] = plan.required_bus_mbit_s[..] else { panic!("{plan:?}") };
    for row in &plan.sweeps[0].rows {
        assert_eq!(row.served_shares[0] >= TARGET_SERVED_SHARE, row.value >= required_rate, "{plan:?}");
    }
}

#[test]
fn plan_shows_the_gains_of_a_low_rendition_and_of_a_warm_up() {
    let mut venue = generate_workload(&GeneratorOptions {
        cell_size: 60,
        clip_count: 20,
        storage_mb: 30.0,
        bus_mbit_s: 8.0,
        ..build_small_options()
    })
    .unwrap();
    venue.scenario.low_rendition_ratio = 0.125;
    let [cold, warm] = [0.0, 600.0].map(|warm_up_s| {
        venue.scenario.warm_up_s = warm_up_s;
        let planner = CapacityPlanner {
            venue: &venue,
            schemes: &[Scheme::Multicast],
            scale: DEFAULT_SCALE,
            burst_count: 1,
            partial_fill_share: 1.0,
            report_progress: &|| {},
        };
        let rows: Vec<_> = planner.compute_plan().unwrap().sweeps.into_iter().flat_map(|sweep| sweep.rows).collect();
        let get_mean = |get_share: fn(&SweepRow) -> f64| rows.iter().map(get_share).sum::<f64>() / rows.len() as f64;
        (get_mean(|row| row.served_shares[0]), get_mean(|row| row.played_shares[0]))
    });
    assert!(
        warm.0 > cold.0 + 0.02 && cold.1 > cold.0 + 0.1,
        "served and played: {cold:?} without a warm-up, {warm:?} with one"
    );
}

/// The samples have half of the venue's phones.
#[test]
fn comparison_of_deployments_predicts_the_whole_venue() {
    let options = GeneratorOptions {
        cell_count: 16,
        cell_size: 250,
        channel_size: 50,
        channel_mbit_s: 10.0,
        origin_mbit_s: Some(150.0),
        low_rendition_ratio: 0.125,
        clip_mbit_s: 1.5,
        ..build_small_options()
    };
    let venue = generate_workload(&options).unwrap();
    let comparison = DeploymentComparison {
        venue: &venue,
        bus_mbit_s: 200.0,
        scale: DEFAULT_SCALE,
        burst_count: 1,
        partial_fill_share: 0.0,
        report_progress: &|| {},
    };
    let results = comparison.compare_deployments().unwrap();
    assert!(results.is_sorted_by(|left, right| left.served_share + 0.1 < right.served_share), "{results:?}");
    for result in results {
        let workload = comparison.equip_venue(result.deployment).apply_scale(DEFAULT_SCALE).unwrap();
        let figures = simulate_without_files(&workload, &SimulationOptions::default()).unwrap().figures;
        let errors = [result.served_share - figures.served_share, result.played_share - figures.played_share];
        assert!(errors.iter().all(|error| error.abs() < 0.05), "{result:?}\n{figures:?}");
    }
}
