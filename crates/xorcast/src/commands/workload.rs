//! `xorcast workload`.

use std::path::PathBuf;

use anyhow::Context;
use clap::{ArgMatches, FromArgMatches, ValueEnum};
use rayon::prelude::*;
use xorcast_sim::{has_schedule_failed, simulate_schedule};
use xorcast_workload::{FaultKind, Figures, GeneratorOptions, Preset, generate_workload};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a workload at full scale. Each option overrides the preset's value.
    #[command(after_help = format!("Fault kinds: {}", FaultKind::list_names()))]
    Generate {
        /// The directory for the four workload files.
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
        /// The values of the options that are not given.
        #[arg(long, default_value = "reference")]
        preset: Preset,
        #[command(flatten)]
        overrides: GeneratorOverrides,
    },
    /// Simulate seeded random fault schedules in a small venue, and list the ones that break a promise.
    Stress {
        /// The number of schedules. Their seeds are consecutive, from --seed or 1.
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
        count: u32,
        /// The preset that each seed draws from.
        #[arg(long, default_value = "random", conflicts_with_all = ["beyond_envelope", "phone_pauses"])]
        preset: Preset,
        /// Print only one line for each failed schedule, without its report.
        #[arg(long)]
        brief: bool,
        /// Add faults beyond the envelope, and accept late requests and publications that wait for a majority.
        #[arg(long)]
        beyond_envelope: bool,
        /// Pause half of the phones with an open request for 1 to 25 s, instead of the fault of sharers or cells.
        #[arg(long, conflicts_with = "beyond_envelope")]
        phone_pauses: bool,
        #[command(flatten)]
        overrides: GeneratorOverrides,
    },
}

/// The fields of [`GeneratorOptions`], each of them optional.
struct GeneratorOverrides(ArgMatches);

impl FromArgMatches for GeneratorOverrides {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.clone()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0.clone_from(matches);
        Ok(())
    }
}

impl clap::Args for GeneratorOverrides {
    fn augment_args(command: clap::Command) -> clap::Command {
        Self::augment_args_for_update(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        GeneratorOptions::augment_args_for_update(command)
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Generate { output, preset, overrides: GeneratorOverrides(matches) } => {
            let mut options = match matches.get_one("seed") {
                Some(&seed) => GeneratorOptions::from_seeded_preset(preset, seed),
                None => GeneratorOptions::from_preset(preset),
            };
            options.update_from_arg_matches(&matches)?;
            tracing::debug!("{options:?}");
            let workload = generate_workload(&options)?;
            workload.save(&output)?;
            let (phone_count, clip_count) = (workload.phones.len(), workload.clips.len());
            let request_count = workload.list_requests().count();
            println!(
                "Wrote {phone_count} phones, {clip_count} clips and {request_count} requests to {}",
                output.display()
            );
            Ok(())
        }
        Command::Stress { count, preset, brief, beyond_envelope, phone_pauses, overrides } => {
            let preset = match (beyond_envelope, phone_pauses) {
                (true, _) => Preset::RandomExcessive,
                (_, true) => Preset::RandomPauses,
                _ => preset,
            };
            run_schedules(count, preset, brief, &overrides.0)
        }
    }
}

fn run_schedules(count: u32, preset: Preset, is_brief: bool, overrides: &ArgMatches) -> anyhow::Result<()> {
    let preset_value = preset.to_possible_value().expect("every preset has a name");
    let (preset_name, is_inside_envelope) = (preset_value.get_name(), preset != Preset::RandomExcessive);
    let progress = indicatif::ProgressBar::new(count.into());
    let run_schedule = |seed| {
        let mut options = GeneratorOptions::from_seeded_preset(preset, seed);
        options.update_from_arg_matches(overrides)?;
        let report = simulate_schedule(&GeneratorOptions { seed, ..options })
            .with_context(|| format!("--preset {preset_name} --seed {seed}"))?;
        let has_failed = has_schedule_failed(&report, is_inside_envelope && report.get_envelope_excess().is_none());
        let is_outside = !has_failed && has_schedule_failed(&report, is_inside_envelope);
        if has_failed || is_outside {
            let (label, summary) = (if has_failed { "FAILED" } else { "OUTSIDE" }, report.summarize_violations());
            let details = if is_brief || is_outside { String::new() } else { format!("\n{report}\n") };
            progress.suspend(|| println!("{label}: --preset {preset_name} --seed {seed}: {summary}{details}"));
        }
        progress.inc(1);
        anyhow::Ok((has_failed, is_outside, report.figures))
    };
    // Unlike a parallel range, a bridge starts no second schedule on a thread that waits inside a simulation.
    let seeds = (*overrides.get_one("seed").unwrap_or(&1)..=u64::MAX).take(count as usize).par_bridge();
    let results = seeds.map(run_schedule).collect::<anyhow::Result<Vec<_>>>()?;
    progress.finish_and_clear();
    let compute_mean = |get_share: fn(&Figures) -> f64| {
        100.0 * results.iter().map(|(.., figures)| get_share(figures)).sum::<f64>() / f64::from(count)
    };
    println!(
        "Mean shares: {:.2}% served, {:.2}% played, {:.2}% started within 1 s",
        compute_mean(|figures| figures.served_share),
        compute_mean(|figures| figures.played_share),
        compute_mean(|figures| figures.started_share)
    );
    let outside_count = results.iter().filter(|(_, is_outside, _)| *is_outside).count();
    if outside_count > 0 {
        println!("{outside_count} of {count} schedules have late requests outside the envelope");
    }
    let failure_count = results.iter().filter(|(has_failed, ..)| *has_failed).count();
    anyhow::ensure!(failure_count == 0, "{failure_count} of {count} schedules failed");
    println!("All {count} schedules passed");
    Ok(())
}
