//! `xorcast plan`.

mod deployments;

use std::path::PathBuf;

use anyhow::Context;
use xorcast_analysis::{
    CapacityPlan, CapacityPlanner, DeploymentComparison, MAX_BUS_RATE_FACTOR, Parameter, Sweep, TARGET_SERVED_SHARE,
};
use xorcast_dashboard::{LineChart, Series};
use xorcast_proto::Scheme;
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Preset, Workload, generate_workload};

use self::deployments::{VenueArguments, format_comparison};
use crate::api_command::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload directory that describes the venue; its events are not used [default: the reference venue]
    workload: Option<PathBuf>,
    /// Directory for plan.json and one SVG plot per parameter.
    #[arg(long, value_name = "DIRECTORY", default_value = "plan")]
    output: PathBuf,
    /// A scheme to simulate; repeatable.
    #[arg(long = "scheme", value_name = "SCHEME", value_delimiter = ',', default_value = "coded,multicast")]
    schemes: Vec<Scheme>,
    /// Override a key of scenario.toml; repeatable.
    #[arg(long = "set", value_name = "KEY=VALUE", requires = "workload")]
    overrides: Vec<String>,
    /// Simulated bursts per figure.
    #[arg(long = "bursts", value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=100))]
    burst_count: u32,
    /// Share of phones that arrive with a uniformly drawn part of their assignment; see the scenario's warm_up_s.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    partial_fill_share: f64,
    /// Divide clip sizes, quotas and rates by this number in the simulations.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SCALE)]
    scale: u64,
    #[command(flatten)]
    venue: VenueArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { workload, output, schemes, overrides, burst_count, partial_fill_share, scale, venue } = arguments;
    let bus_mbit_s = venue.bus_mbit_s;
    let venue = match (venue.generate_venue()?, workload) {
        (Some(venue), _) => venue,
        (None, Some(directory)) => Workload::load(&directory, &overrides, 1)?,
        (None, None) => generate_workload(&GeneratorOptions::from_preset(Preset::Reference))?,
    };
    anyhow::ensure!(
        (0.0..=1.0).contains(&partial_fill_share),
        "--partial-fill-share is {partial_fill_share}; expected a value from 0 to 1"
    );
    venue.clone().apply_scale(scale)?;
    std::fs::create_dir_all(&output).with_context(|| format!("cannot create {}", output.display()))?;
    let style = indicatif::ProgressStyle::with_template("{pos} simulations in {elapsed}")?;
    let progress = indicatif::ProgressBar::no_length().with_style(style);
    let report_progress = &|| progress.inc(1);
    let write_file = |file_name: &str, text: String| {
        let path = output.join(file_name);
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    };
    if venue.has_channels() && venue.scenario.bus_mbit_s == 0.0 {
        let results =
            DeploymentComparison { venue: &venue, bus_mbit_s, scale, burst_count, partial_fill_share, report_progress }
                .compare_deployments()?;
        progress.finish_and_clear();
        println!("{}", format_comparison(&venue, &results));
        write_file("plan.json", serde_json::to_string_pretty(&serde_json::json!({ "deployments": results }))?)?;
        println!("Wrote plan.json to {}", output.display());
        return Ok(());
    }
    let plan =
        CapacityPlanner { venue: &venue, schemes: &schemes, scale, burst_count, partial_fill_share, report_progress }
            .compute_plan()?;
    progress.finish_and_clear();

    let has_low_rendition = venue.scenario.low_rendition_ratio > 0.0;
    let played_note = if has_low_rendition { ", and the played share in parentheses" } else { "" };
    println!("Served share of one cell{played_note}; * marks the venue's value.\n");
    for sweep in &plan.sweeps {
        let (label, file_name) = describe_parameter(sweep.parameter);
        println!("{}\n", format_sweep(&plan, sweep, label, has_low_rendition));
        write_file(file_name, build_chart(&plan, sweep, label).render_svg())?;
    }
    let target_percent = TARGET_SERVED_SHARE * 100.0;
    for (scheme, rate) in plan.schemes.iter().zip(&plan.required_bus_mbit_s) {
        match rate {
            Some(rate) => println!("{scheme} serves {target_percent}% at {} Mbit/s", rate.ceil()),
            None => {
                println!("{scheme} serves less than {target_percent}% even at {MAX_BUS_RATE_FACTOR} times the bus rate")
            }
        }
    }
    write_file("plan.json", serde_json::to_string_pretty(&plan)?)?;
    println!("Wrote plan.json and the plots to {}", output.display());
    Ok(())
}

/// Returns the axis label and the plot's file name.
fn describe_parameter(parameter: Parameter) -> (&'static str, &'static str) {
    match parameter {
        Parameter::BusMbitS => ("Bus rate (Mbit/s)", "bus-rate.svg"),
        Parameter::PhonesPerCell => ("Phones per cell", "cell-size.svg"),
        Parameter::StorageMb => ("Storage (MB)", "storage.svg"),
        Parameter::RefusalPercent => ("Refusals (%)", "refusals.svg"),
    }
}

fn format_sweep(plan: &CapacityPlan, sweep: &Sweep, label: &str, has_low_rendition: bool) -> String {
    let width = if has_low_rendition { 18 } else { 10 };
    let scheme_names: Vec<_> = plan.schemes.iter().map(|scheme| format!("{scheme:>width$}")).collect();
    let format_shares = |(&served, &played): (&f64, &f64)| {
        let [served, played] = [served, played].map(|share| xorcast_dashboard::format_percentage(share, 1));
        let played = if has_low_rendition { format!(" ({played})") } else { String::new() };
        format!("{:>width$}", format!("{served}{played}"))
    };
    let rows = sweep.rows.iter().map(|row| {
        let mark = if row.value == sweep.venue_value { " *" } else { "" };
        let shares: Vec<_> = row.served_shares.iter().zip(&row.played_shares).map(format_shares).collect();
        [format!("{}{mark}", (row.value * 100.0).round() / 100.0), shares.concat()]
    });
    format_table([&format!("{label:17}"), &scheme_names.concat()], rows)
}

fn build_chart(plan: &CapacityPlan, sweep: &Sweep, label: &str) -> LineChart {
    let build_series = |(index, scheme): (usize, &Scheme)| Series {
        name: scheme.to_string(),
        points: sweep.rows.iter().map(|row| (row.value, row.served_shares[index] * 100.0)).collect(),
        ..Series::default()
    };
    let target_percent = TARGET_SERVED_SHARE * 100.0;
    LineChart {
        title: format!("Served share against {label}"),
        x_label: label.to_owned(),
        y_label: "Served (%)".to_owned(),
        series: plan.schemes.iter().enumerate().map(build_series).collect(),
        threshold: Some((target_percent, format!("{target_percent}%"))),
        ..LineChart::default()
    }
}
