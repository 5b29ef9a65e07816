//! `xorcast demo`

mod feed;

use std::path::PathBuf;

use anyhow::Context;
use xorcast_harness::{Run, RunOptions};
use xorcast_proto::Scheme;
use xorcast_workload::{DEFAULT_SCALE, GeneratorOptions, Preset, Workload, generate_workload};

use self::feed::{Feed, Videos};
use crate::harness_command::{HarnessArguments, run_with_progress};
use crate::replay_command::require_pass;

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the venue running until Ctrl-C, even if a process exits or a check fails, and print a curl command to try.
    #[arg(long)]
    keep_running: bool,
    /// Publish this directory's videos, print the URL of a page that plays them, and keep the cell loaded until Ctrl-C.
    /// An image that is named like a video is its poster.
    #[arg(long, value_name = "DIRECTORY")]
    clips: Option<PathBuf>,
    /// A directory of low renditions, named like the videos of --clips [default: their subdirectory `low`, if it exists]
    #[arg(long, value_name = "DIRECTORY", requires = "clips")]
    low_rendition: Option<PathBuf>,
    /// Placement and delivery scheme: origin, unicast, multicast, grouped, random or coded.
    #[arg(long, default_value_t)]
    scheme: Scheme,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the workload, the result files and the logs in this directory.
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    #[command(flatten)]
    harness: HarnessArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { keep_running, clips, low_rendition, scheme, seed, output, harness } = arguments;
    let videos = clips.map(|directory| Videos::select(&directory, low_rendition)).transpose()?;
    let keeps_running = keep_running || videos.is_some();
    let mut generator_options = GeneratorOptions { seed, ..GeneratorOptions::from_preset(Preset::Demo) };
    if let Some(videos) = &videos {
        generator_options = videos.fit_venue(generator_options)?;
    }
    let workload = generate_workload(&generator_options)?;
    if let Some(directory) = &output {
        workload.save(&directory.join("workload"))?;
    }
    let workload = workload.apply_scale(DEFAULT_SCALE)?;
    print_venue(&workload, &generator_options);
    let clip_id = workload.clips[0].id.clone();
    let options =
        RunOptions { scheme, trace_frames: true, tolerates_exits: keeps_running, ..harness.build_options(output)? };
    run_with_progress(options.progress.subscribe(), async {
        let mut run = Run::start(workload.clone(), options).await?;
        let dashboard = xorcast_editor::DashboardProxy::start(
            run.cluster.operator.api.clone(),
            run.cluster.setup.config.clone(),
            0,
        )
        .await?;
        let token_path = xorcast_cluster::SecretFile::OperatorToken.get_path(&run.cluster.get_config_path());
        println!(
            "Dashboard: {}\nTo edit there, sign in with the text of {}\n",
            dashboard.get_url(),
            token_path.display()
        );
        let feed = match videos {
            Some(videos) => Some(videos.start_feed(&run.cluster, &workload).await?),
            None => None,
        };
        let print_instructions = || feed.iter().for_each(Feed::print_instructions);
        print_instructions();
        let result = run.execute_and_show(|report| println!("\n{report}")).await;
        let result = result.and_then(|report| require_pass(&report.context("a run on one host returns a report")?));
        if keeps_running {
            let shutdown = xorcast_net::wait_for_shutdown_signal();
            if let Err(error) = &result {
                eprintln!("error: {error:#}");
            }
            println!("\nThe venue keeps running until Ctrl-C.");
            print_instructions();
            if let Some(gateway_url) = run.find_gateway_url() {
                println!(
                    "Request a clip through one phone:\n\n  curl --fail --output clip.bin {gateway_url}/clips/{clip_id}"
                );
            }
            tokio::select! {
                () = shutdown => {}
                never = run.keep_running(feed.is_some()) => match never {},
            }
        }
        result
    })
}

fn print_venue(workload: &Workload, options: &GeneratorOptions) {
    let library_bytes: u64 = workload.clips.iter().map(|clip| clip.size_bytes).sum();
    println!(
        "A reduced venue with the request and refusal ratios of a 40,000-seat stadium. Every node is a process.\n  \
         {} phones with {:.0} MB of cache each; {:.0}% refuse to transmit at any time\n  \
         {} clips of about {:.1} MB; {} requests in {} s\n  \
         {} coordinator replicas; an origin capped at {:.1} Mbit/s; a simulated radio of {:.1} Mbit/s\n",
        workload.phones.len(),
        workload.phones[0].storage_bytes as f64 / 1e6,
        options.refusal_share * 100.0,
        workload.clips.len(),
        library_bytes as f64 / workload.clips.len() as f64 / 1e6,
        workload.list_requests().count(),
        options.burst_s,
        workload.scenario.coordinator_count,
        workload.scenario.origin_mbit_s,
        workload.scenario.bus_mbit_s,
    );
}
