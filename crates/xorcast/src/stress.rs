//! Simulates the schedules of `xorcast workload stress`, and classifies their violations.

use std::process::ExitCode;

use anyhow::Context;
use clap::{ArgMatches, FromArgMatches, ValueEnum};
use rayon::prelude::*;
use xorcast_sim::{has_schedule_failed, simulate_schedule};
use xorcast_workload::{Figures, GeneratorOptions, LateCounts, Preset, Report};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    /// The only violations are those that `random-excessive` provokes.
    Expected,
    /// Every late request met a fault beyond the envelope, and the options can have asked for it.
    Outside,
    Failed,
}

/// The schedules broke a promise.
#[derive(Debug, thiserror::Error)]
pub enum StressError {
    #[error("{failed_count} of {count} schedules failed")]
    Failed { failed_count: usize, count: u32 },
    #[error("{outside_count} of {count} schedules have late requests outside the envelope, and none inside it")]
    Outside { outside_count: usize, count: u32 },
}

impl StressError {
    /// Status 2 is that of an invalid command line.
    pub fn get_exit_code(&self) -> ExitCode {
        match self {
            Self::Failed { .. } => ExitCode::FAILURE,
            Self::Outside { .. } => ExitCode::from(3),
        }
    }
}

/// `is_overridden` tells whether the command line has changed more of the preset than its seed.
fn classify_report(report: &Report, preset: Preset, is_overridden: bool) -> Outcome {
    if !has_schedule_failed(report, true) {
        Outcome::Passed
    } else if has_schedule_failed(report, false) {
        Outcome::Failed
    } else if preset == Preset::RandomExcessive {
        Outcome::Expected
    } else if is_overridden && report.get_envelope_excess().is_some() {
        Outcome::Outside
    } else {
        Outcome::Failed
    }
}

pub fn run_schedules(count: u32, preset: Preset, is_brief: bool, overrides: &ArgMatches) -> anyhow::Result<()> {
    let preset_value = preset.to_possible_value().expect("every preset has a name");
    let progress = indicatif::ProgressBar::new(count.into());
    let run_schedule = |seed| {
        let arguments = format!("--preset {} --seed {seed}", preset_value.get_name());
        let preset_options = GeneratorOptions { seed, ..GeneratorOptions::from_seeded_preset(preset, seed) };
        let mut options = preset_options.clone();
        options.update_from_arg_matches(overrides)?;
        options.seed = seed;
        let report = simulate_schedule(&options).with_context(|| arguments.clone())?;
        let (outcome, summary) =
            (classify_report(&report, preset, options != preset_options), report.summarize_violations());
        match outcome {
            Outcome::Passed | Outcome::Expected => {}
            Outcome::Outside => progress.suspend(|| println!("OUTSIDE: {arguments}: {summary}")),
            Outcome::Failed if is_brief => progress.suspend(|| println!("FAILED: {arguments}: {summary}")),
            Outcome::Failed => progress.suspend(|| println!("FAILED: {arguments}: {summary}\n{report}\n")),
        }
        progress.inc(1);
        let late_counts = report.count_late_requests();
        anyhow::Ok(((outcome, report.figures), late_counts))
    };
    // Unlike a parallel range, a bridge starts no second schedule on a thread that waits inside a simulation.
    let seeds = (*overrides.get_one("seed").unwrap_or(&1)..=u64::MAX).take(count as usize).par_bridge();
    let (results, late_counts): (Vec<_>, Vec<_>) = seeds.map(run_schedule).collect::<anyhow::Result<_>>()?;
    progress.finish_and_clear();
    print_late_counts(&late_counts);
    Ok(print_summary(count, &results)?)
}

fn print_late_counts(schedules: &[LateCounts]) {
    let sum_counts = |get_count: fn(&LateCounts) -> u64| schedules.iter().map(get_count).sum::<u64>();
    println!(
        "Late requests and plays: {} excused, {} after the loss of all sharers of a cell, {} others",
        sum_counts(|counts| counts.excused_count),
        sum_counts(|counts| counts.lost_sharers_count),
        sum_counts(|counts| counts.other_count)
    );
}

fn print_summary(count: u32, results: &[(Outcome, Figures)]) -> Result<(), StressError> {
    let compute_mean = |get_share: fn(&Figures) -> f64| {
        100.0 * results.iter().map(|(_, figures)| get_share(figures)).sum::<f64>() / f64::from(count)
    };
    println!(
        "Mean shares: {:.2}% served, {:.2}% played, {:.2}% started within 1 s",
        compute_mean(|figures| figures.served_share),
        compute_mean(|figures| figures.played_share),
        compute_mean(|figures| figures.started_share)
    );
    let [passed_count, expected_count, outside_count, failed_count] =
        [Outcome::Passed, Outcome::Expected, Outcome::Outside, Outcome::Failed]
            .map(|outcome| results.iter().filter(|result| result.0 == outcome).count());
    if expected_count > 0 {
        println!("{expected_count} schedules have late requests or delayed publications, which this preset accepts");
    }
    if outside_count + failed_count == 0 {
        println!("All {count} schedules passed");
        return Ok(());
    }
    println!("{} passed, {outside_count} OUTSIDE, {failed_count} FAILED", passed_count + expected_count);
    Err(match failed_count {
        0 => StressError::Outside { outside_count, count },
        _ => StressError::Failed { failed_count, count },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_request_of_an_unchanged_preset_fails_whatever_its_faults_are() {
        let (faults, demo) = (vec!["total-outage@10+40".parse().unwrap()], GeneratorOptions::from_preset(Preset::Demo));
        let report = simulate_schedule(&GeneratorOptions { cell_size: 60, burst_s: 20.0, faults, ..demo }).unwrap();
        assert!(classify_report(&report, Preset::RandomCrowds, false) == Outcome::Failed);
        assert!(classify_report(&report, Preset::RandomCrowds, true) == Outcome::Outside);
    }

    #[test]
    fn one_failed_schedule_gives_status_1_whatever_the_others_are() {
        let results = [Outcome::Outside, Outcome::Failed, Outcome::Passed].map(|outcome| (outcome, Figures::default()));
        assert_eq!(print_summary(3, &results).unwrap_err().get_exit_code(), ExitCode::FAILURE);
    }
}
