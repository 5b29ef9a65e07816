//! `xorcast workload`.

use std::path::PathBuf;

use clap::{ArgMatches, FromArgMatches};
use xorcast_workload::{FaultKind, GeneratorOptions, Preset, generate_workload};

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
    ///
    /// The exit status is 1 if a schedule is FAILED. It is 3 if none is, but one is OUTSIDE: options have changed the
    /// preset, and each late request met a fault beyond the envelope.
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
            crate::stress::run_schedules(count, preset, brief, &overrides.0)
        }
    }
}
