//! Measures allocation policies in the simulator, and fits the cell model's constants to the measurements.
//!
//! Both commands read one [`Trial`] per line of JSON from standard input:
//!
//! ```sh
//! echo '{"options": "--zipf 0.5", "policy": {"code_expansion": 2}}' |
//!     cargo run --release --example calibrate_model measure
//! cargo run --release --example calibrate_model fit < journal/allocation-trials.jsonl
//! ```

use std::collections::BTreeMap;

use clap::{Args, FromArgMatches};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, from_value, to_value};
use xorcast_analysis::{draw_requested_clips, list_forecasts};
use xorcast_placement::{AllocationPolicy, BurstConditions, Calibration, CellModel, RankedCatalog, optimize_policy};
use xorcast_proto::{Scheme, VenueParameters};
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Preset, Workload, generate_workload};

/// Weight of a venue's mean error. It matters less than the rest, because it does not change the best policy.
const VENUE_BIAS_WEIGHT: f64 = 0.15;
/// Weight of the squared logarithmic distance from the current constants.
const REGULARIZATION_WEIGHT: f64 = 1e-4;
const POPULATION_SIZE: usize = 40;
const GENERATION_COUNT: usize = 300;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Trial {
    /// Options of `xorcast workload generate`, applied to one cell of the reference venue.
    options: String,
    scheme: Scheme,
    /// Fields that replace those of the optimizer's policy. `measure` writes all fields.
    policy: Map<String, Value>,
    served_share: f64,
    coded_share: f64,
}

struct Setup {
    workload: Workload,
    parameters: VenueParameters,
    catalog: RankedCatalog,
    policy: AllocationPolicy,
    conditions: BurstConditions,
}

fn prepare_trial(trial: &Trial) -> anyhow::Result<Setup> {
    let command = GeneratorOptions::augment_args_for_update(clap::Command::new("options").no_binary_name(true));
    let mut options = GeneratorOptions { cell_count: 1, ..GeneratorOptions::from_preset(Preset::Reference) };
    options.update_from_arg_matches(&command.try_get_matches_from(trial.options.split_whitespace())?)?;
    let mut workload = generate_workload(&options)?.apply_scale(DEFAULT_SCALE)?;
    if options.forecast_error == 0.0 && options.highlight_share == 0.0 {
        draw_requested_clips(&mut workload);
    }
    let parameters = workload.get_venue_parameters(trial.scheme);
    let catalog = RankedCatalog::new(&list_forecasts(&workload, &parameters));
    let mut fields: Map<_, _> = from_value(to_value(optimize_policy(&parameters, &catalog))?)?;
    fields.extend(trial.policy.clone());
    let conditions = BurstConditions {
        demand_factor: options.demand,
        popularity_exponent: 1.0,
        refusal_share: options.refusal_share,
    };
    Ok(Setup { workload, parameters, catalog, policy: from_value(fields.into())?, conditions })
}

fn measure_trial(trial: Trial) -> anyhow::Result<()> {
    let Setup { workload, parameters, catalog, policy, .. } = prepare_trial(&trial)?;
    let allocation = Some(policy.build_allocation(&parameters, &catalog));
    let options = SimulationOptions { scheme: trial.scheme, allocation, ..SimulationOptions::default() };
    let figures = simulate_without_files(&workload, &options)?.figures;
    let [served_share, coded_share] =
        [figures.served_share, figures.coded_share].map(|share| (share * 1e4).round() / 1e4);
    println!(
        "{}",
        serde_json::to_string(&Trial { policy: from_value(to_value(policy)?)?, served_share, coded_share, ..trial })?
    );
    Ok(())
}

/// Returns the sums of the squared errors around each venue's mean error, and of those means.
fn sum_squared_errors(venues: &BTreeMap<&str, Vec<(Setup, f64)>>, calibration: Calibration) -> (f64, f64) {
    let (mut deviation_sum, mut bias_sum) = (0.0, 0.0);
    for trials in venues.values() {
        let compute_error = |(setup, served_share): &(Setup, f64)| {
            let model = CellModel::new(&setup.parameters, &setup.catalog, calibration);
            model.estimate_served_shares(&setup.policy, [setup.conditions])[0] - served_share
        };
        let errors: Vec<_> = trials.iter().map(compute_error).collect();
        let bias = errors.iter().sum::<f64>() / errors.len() as f64;
        deviation_sum += errors.iter().map(|error| (error - bias).powi(2)).sum::<f64>();
        bias_sum += errors.len() as f64 * bias * bias;
    }
    (deviation_sum, bias_sum)
}

/// Differential evolution around the origin. Returns the best point.
fn minimize_loss(dimension_count: usize, compute_loss: impl Fn(&[f64]) -> f64 + Sync) -> Vec<f64> {
    let mut rng = fastrand::Rng::with_seed(1);
    let draw_point = |_| (0..dimension_count).map(|_| rng.f64() - 0.5).collect();
    let mut candidates: Vec<Vec<f64>> = (0..POPULATION_SIZE).map(draw_point).collect();
    let mut population = vec![(f64::INFINITY, vec![0.0; dimension_count]); POPULATION_SIZE];
    for _ in 0..GENERATION_COUNT {
        population.par_iter_mut().zip(candidates).for_each(|(member, candidate)| {
            let loss = compute_loss(&candidate);
            if loss < member.0 {
                *member = (loss, candidate);
            }
        });
        population.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mutate_member = |(_, point): &(f64, Vec<f64>)| {
            let [elite, first, second] = [5, 1, 1].map(|divisor| &population[rng.usize(..POPULATION_SIZE / divisor)].1);
            let step = 0.5 + 0.4 * rng.f64();
            (0..dimension_count)
                .map(|axis| point[axis] + step * (elite[axis] - point[axis] + first[axis] - second[axis]))
                .collect()
        };
        candidates = population.iter().map(mutate_member).collect();
    }
    population.swap_remove(0).1
}

fn fit_calibration(trials: &[Trial]) -> anyhow::Result<()> {
    let mut venues = BTreeMap::<_, Vec<_>>::new();
    for trial in trials {
        venues.entry(trial.options.as_str()).or_default().push((prepare_trial(trial)?, trial.served_share));
    }
    let current: BTreeMap<String, f64> = from_value(to_value(Calibration::FITTED)?)?;
    let build_calibration = |log_factors: &[f64]| -> Calibration {
        let fields =
            current.iter().zip(log_factors).map(|((name, value), factor)| (name.clone(), value * factor.exp()));
        from_value(fields.collect()).expect("every constant is a number")
    };
    let calibration = build_calibration(&minimize_loss(current.len(), |log_factors| {
        let (deviation_sum, bias_sum) = sum_squared_errors(&venues, build_calibration(log_factors));
        let distance: f64 = log_factors.iter().map(|factor| factor * factor).sum();
        deviation_sum + VENUE_BIAS_WEIGHT * bias_sum + REGULARIZATION_WEIGHT * distance
    }));
    for (name, calibration) in [("current", Calibration::FITTED), ("fitted", calibration)] {
        let [deviation, bias] =
            <[f64; 2]>::from(sum_squared_errors(&venues, calibration)).map(|sum| (sum / trials.len() as f64).sqrt());
        println!("{name}: RMS error {deviation:.4} within venues, {bias:.4} between them");
    }
    println!("{calibration:.3?}");
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let read_trials =
        || serde_json::Deserializer::from_reader(std::io::stdin()).into_iter().collect::<Result<Vec<Trial>, _>>();
    match std::env::args().nth(1).as_deref() {
        Some("measure") => read_trials()?.into_iter().par_bridge().try_for_each(measure_trial),
        Some("fit") => fit_calibration(&read_trials()?),
        _ => anyhow::bail!("expected the argument `measure` or `fit`"),
    }
}
