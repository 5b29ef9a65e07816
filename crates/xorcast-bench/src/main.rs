//! Loads one real replica with the cells that it has in a full venue (journal/replica-benchmark.md).
//!
//! The simulator's phones, buses and origins run in real time. Their connections to the replica are real, and so are
//! the other replicas, and the origins that store the clips and archive the log. It needs Linux and `taskset`.

mod connections;
mod enrolment;
mod relay;
mod sample;
mod summary;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use xorcast_harness::{ClusterOptions, Editor, LocalCluster, MatchClock, NodeId, ProcessKind};
use xorcast_net::{Scope, get_timestamp};
use xorcast_proto::{CellId, PhoneId, ReplicaIndex, Scheme, Timestamp, list_successors};
use xorcast_sim::{CONNECTION_TIME_S, ExternalContext, ExternalVenue, SimulationOptions};
use xorcast_workload::{GeneratorOptions, Preset, Workload, generate_workload, prepare_output_directory, write_report};

use crate::connections::{Connections, Roles};
use crate::relay::RelayPool;
use crate::sample::Sample;
use crate::summary::{GeneratorStatistics, Measurement};

const SCALE: u64 = 200;
/// The first sample precedes the burst, because a scrape takes the replica some time.
const SAMPLE_TIMES_S: [f64; 3] = [-0.2, 5.0, MEASURED_TIME_S];
const MEASURED_TIME_S: f64 = 45.0;
/// Requests that are still open this long after the measured time are unfinished.
const DRAIN_TIMEOUT_S: f64 = 60.0;
const MIN_WINDOW: Duration = Duration::from_millis(2);
const PING_INTERVAL: Duration = Duration::from_millis(50);
/// A phone's standby connection has the phone's ID plus this.
const STANDBY_ID_OFFSET: u64 = 1 << 32;
const CELLS_PER_CORE: u32 = 5;

/// Loads one replica with the first 45 s of a crowd's halftime, and checks the results.
///
/// The replica gets the first of this process's cores, one for every 5 cells and at least 2. The rest needs twice as many.
/// The exit status is 1 if the run is invalid, or if the checker has failed.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Arguments {
    /// The `xorcast` executable of the servers.
    #[arg(required = true)]
    executable: Option<PathBuf>,
    #[arg(long = "cells", default_value_t = 20)]
    cell_count: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time before the burst, in which six highlights are published.
    #[arg(long, default_value_t = 30.0)]
    first_half_s: f64,
    #[arg(long = "coordinators", default_value_t = 5)]
    coordinator_count: u8,
    #[arg(long = "origins", default_value_t = 2)]
    origin_count: u8,
    /// Also enrol this many phones that never connect again. With 80000, the state has the size of a full venue's.
    #[arg(long = "other-phones", default_value_t = 0)]
    other_phone_count: u64,
    /// Replaces the default number of the replica's cores.
    #[arg(long = "replica-cores")]
    replica_core_count: Option<usize>,
    /// Measure a follower instead of the leader.
    #[arg(long = "follower")]
    is_follower: bool,
    /// Keep the workload, the result files and the servers' logs here.
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// A shell command that starts with the burst, such as a profiler. REPLICA_PID is set.
    #[arg(long, value_name = "COMMAND")]
    burst_command: Option<String>,
    #[command(subcommand)]
    relay: Option<RelayArguments>,
}

#[derive(clap::Subcommand)]
enum RelayArguments {
    #[command(hide = true)]
    Relay { config_path: PathBuf, replica: usize },
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    if let Some(RelayArguments::Relay { config_path, replica }) = &arguments.relay {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        return runtime.block_on(relay::run_relay(config_path, *replica)).map(|()| ExitCode::SUCCESS);
    }
    let measurement = tokio::runtime::Runtime::new()?.block_on(run_benchmark(&arguments))?;
    let has_passed = measurement.report.has_passed();
    Ok(if measurement.print_summary() && has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns the crowd without its requests after the measured time. A further cell has no phones; the standby connections name it.
fn generate_crowd(arguments: &Arguments) -> Result<Workload> {
    let mut workload = generate_workload(&GeneratorOptions {
        cell_count: arguments.cell_count,
        coordinator_count: arguments.coordinator_count,
        origin_count: Some(arguments.origin_count),
        suspended_share: 0.65,
        min_suspension_share: 1.0,
        first_half_s: arguments.first_half_s,
        low_rendition_ratio: 0.125,
        ..GeneratorOptions::from_seeded_preset(Preset::Crowd, arguments.seed)
    })?;
    workload.events.retain(|event| event.time_s < MEASURED_TIME_S || event.kind.get_request().is_none());
    workload.scenario.cell_count += 1;
    Ok(workload)
}

fn list_own_cores() -> Result<Vec<usize>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).context("no list of cores")?;
    let parse_range = |text: &str| -> Result<Range<usize>> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Ok(first.parse()?..last.parse::<usize>()? + 1)
    };
    Ok(list.trim().split(',').map(parse_range).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Restricts every thread of the process. Its later children inherit that.
fn set_cores(process_id: u32, cores: &[usize]) -> Result<()> {
    let list = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    let mut command = Command::new("taskset");
    command.args(["--all-tasks", "--cpu-list", "--pid", &list, &process_id.to_string()]).stdout(Stdio::null());
    ensure!(command.status().context("cannot run taskset")?.success(), "cannot move process {process_id} to {list}");
    Ok(())
}

/// Returns the measured replica's role and process ID too. It has `replica_cores` to itself.
async fn start_cluster(
    arguments: &Arguments,
    workload: &Workload,
    log_directory: &Path,
    (replica_cores, other_cores): (&[usize], &[usize]),
) -> Result<(LocalCluster, Roles)> {
    let executable = std::path::absolute(arguments.executable.as_ref().context("no executable")?)?;
    let options = ClusterOptions {
        coordinator_count: arguments.coordinator_count.into(),
        replicas_per_phone: Some(2),
        origin_count: arguments.origin_count.into(),
        log_directory: Some(log_directory.to_owned()),
        ..ClusterOptions::new(executable, workload.get_venue_parameters(Scheme::default()))
    };
    // A replica sizes its thread pools at its start, when the leader is not known yet.
    set_cores(std::process::id(), replica_cores)?;
    let cluster = LocalCluster::start(options).await?;
    set_cores(std::process::id(), &[replica_cores, other_cores].concat())?;
    for id in ProcessKind::ALL.into_iter().flat_map(|kind| cluster.list_nodes(kind)) {
        set_cores(cluster.get_process_id(id).context("a server has exited")?, &[replica_cores, other_cores].concat())?;
    }
    let (standby_cell, count) = (CellId(arguments.cell_count), arguments.coordinator_count);
    let standby = list_successors(standby_cell, count).next().context("--coordinators is 0")?;
    Ok((cluster, Roles { planner: standby, standby, standby_cell }))
}

/// Returns a replica other than `standby` that leads, or that follows. A stopping leader hands the leadership over.
async fn select_replica(cluster: &mut LocalCluster, standby: ReplicaIndex, is_follower: bool) -> Result<ReplicaIndex> {
    let mut leader = cluster.operator.find_leader().await.context("there is no leader")?;
    if leader == usize::from(standby.0) {
        cluster.stop_node(NodeId::Coordinator(leader)).await;
        cluster.recover_node(NodeId::Coordinator(leader)).await?;
        cluster.wait_until_ready().await?;
        leader = cluster.operator.find_leader().await.context("there is no leader")?;
    }
    let mut replicas = (0..cluster.setup.config.coordinators.len() as u8).map(ReplicaIndex);
    let is_suitable = |&replica: &ReplicaIndex| replica != standby && (usize::from(replica.0) != leader) == is_follower;
    replicas.find(is_suitable).with_context(|| format!("no replica but {standby} has the role"))
}

async fn run_benchmark(arguments: &Arguments) -> Result<Measurement> {
    let started_at = Instant::now();
    let print_stage = |stage| println!("{:5.1} s: {stage}", started_at.elapsed().as_secs_f64());
    let temporary_directory = tempfile::tempdir_in(xorcast_harness::get_default_work_directory())?;
    let directory = arguments.output_directory.as_deref().unwrap_or(temporary_directory.path());
    prepare_output_directory(directory)?;
    let workload = generate_crowd(arguments)?;
    workload.save(&directory.join("workload"))?;
    // The tasks borrow these constants.
    let workload: &Workload = Box::leak(Box::new(workload.apply_scale(SCALE)?));
    let options = Box::leak(Box::<SimulationOptions>::default());

    let cores = list_own_cores()?;
    let thread_count = arguments.cell_count.div_ceil(CELLS_PER_CORE) as usize;
    let replica_core_count = arguments.replica_core_count.unwrap_or(thread_count.max(2));
    ensure!(cores.len() > replica_core_count, "{} cores are available; expected more than the replica's", cores.len());
    let (replica_cores, other_cores) = cores.split_at(replica_core_count);
    let (mut cluster, roles) = start_cluster(arguments, workload, directory, (replica_cores, other_cores)).await?;
    let roles = Roles { planner: select_replica(&mut cluster, roles.standby, arguments.is_follower).await?, ..roles };
    let setup = Box::leak(Box::new(cluster.setup.clone()));

    print_stage("publishing");
    let (operator, geometry) = (cluster.operator.clone(), setup.config.venue.geometry);
    let editor = Editor { workload: workload.clone().into(), operator: operator.clone(), geometry };
    let keys = (setup.coordinator.signing_key.clone(), setup.origin.signing_key.clone());
    let context = tokio::task::spawn_blocking(|| ExternalContext::new(workload, options, keys.0, keys.1));
    let mut versions = cluster.supervise_nodes(editor.publish_library(|_| {})).await?;
    operator.wait_for_allocation().await?;
    let context: &ExternalContext = Box::leak(Box::new(context.await?));

    print_stage("enrolling");
    let issue_token = |id| setup.issue_token(Scope::Phone(PhoneId(id))).as_str().to_owned();
    let ids = workload.phones.iter().map(|phone| [phone.id.0, phone.id.0 + STANDBY_ID_OFFSET]);
    let tokens = Vec::from_iter(ids.map(|ids| ids.map(issue_token)));
    let own_tokens = tokens.iter().map(|[token, _]| token.clone());
    let phones =
        cluster.supervise_nodes(enrolment::enrol_workload_phones(context, workload, &setup.config, own_tokens)).await?;
    let other_tokens = (0..arguments.other_phone_count).map(|index| issue_token(2 * STANDBY_ID_OFFSET + index));
    cluster.supervise_nodes(enrolment::enrol_other_phones(&setup.config, roles.standby_cell, other_tokens)).await?;
    let listing = enrolment::fetch_listing(&setup.config, &tokens[0][0]).await?;
    operator.start_match().await?;

    print_stage("connecting");
    let measured_node = NodeId::Coordinator(roles.planner.0.into());
    let process_id = cluster.get_process_id(measured_node).context("the replica has exited")?;
    for id in ProcessKind::ALL.into_iter().flat_map(|kind| cluster.list_nodes(kind)) {
        let cores = if id == measured_node { replica_cores } else { other_cores };
        set_cores(cluster.get_process_id(id).context("a server has exited")?, cores)?;
    }
    set_cores(std::process::id(), other_cores)?;
    let relays = RelayPool::start(&cluster.get_config_path(), roles.planner, workload.phones.len())?;
    let clock = MatchClock::new(workload.get_start_time_s() - CONNECTION_TIME_S, get_timestamp(), 0.0);
    let venue = ExternalVenue::new(context, phones, clock.to_timestamp(0.0), directory)?;
    let mut connections = Connections::new(venue, workload, roles, relays, tokens, listing);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let generator = tokio::task::spawn_blocking(move || {
        let statistics = pool.install(|| generate_load(&mut connections, clock))?;
        anyhow::Ok((connections.venue, statistics))
    });
    let read_samples = async {
        let mut samples = Vec::new();
        for time_s in SAMPLE_TIMES_S {
            clock.sleep_until(time_s).await;
            samples.push(Sample::read(&cluster, roles.planner, process_id).await?);
            if samples.len() == 1 {
                print_stage("burst");
                let mut shell = tokio::process::Command::new("sh");
                shell.env("REPLICA_PID", process_id.to_string()).arg("-c");
                arguments.burst_command.as_ref().map(|command| shell.arg(command).spawn()).transpose()?;
            }
        }
        print_stage("draining");
        <[Sample; 3]>::try_from(samples).ok().context("a sample is missing")
    };
    // The phones' library has the content IDs in this order.
    let publish_highlights = async {
        let clips = workload.clips.iter().enumerate();
        let mut highlights = Vec::from_iter(clips.filter_map(|(index, clip)| Some((clip.published_at_s?, index))));
        highlights.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (time_s, clip) in highlights {
            versions.extend(editor.publish_versions(clock, clip, vec![time_s]).await?);
        }
        anyhow::Ok(())
    };
    let (samples, (), (venue, generator)) =
        tokio::try_join!(read_samples, publish_highlights, async { generator.await? })?;

    print_stage("checking");
    set_cores(std::process::id(), &cores)?;
    let statistics = venue.write_result_files(directory)?;
    xorcast_harness::write_replica_records(&cluster, clock, workload, directory).await?;
    xorcast_workload::write_records(directory, &workload.phone_labels, &versions)?;
    let report = write_report(workload, options.scheme, directory, statistics)?;
    print_stage("done");
    let (cell_count, request_count) = (arguments.cell_count, workload.list_requests().count());
    Ok(Measurement { cell_count, request_count, samples, generator, report })
}

/// Runs the venue in real time until its requests have ended.
fn generate_load(connections: &mut Connections, clock: MatchClock) -> Result<GeneratorStatistics> {
    let measured_period = clock.to_timestamp(0.0)..clock.to_timestamp(MEASURED_TIME_S);
    let end = clock.to_timestamp(MEASURED_TIME_S + DRAIN_TIMEOUT_S);
    let (mut statistics, mut next_ping_at) = (GeneratorStatistics::default(), Timestamp(0));
    loop {
        let start = connections.venue.get_time();
        if start >= end || start >= measured_period.end && connections.venue.are_requests_finished() {
            break;
        }
        std::thread::sleep((start + MIN_WINDOW) - get_timestamp());
        if start >= next_ping_at {
            next_ping_at = start + PING_INTERVAL;
            connections.ping_relays();
        }
        connections.run_window()?;
        let length = connections.venue.get_time() - start;
        let handshake_count = std::mem::take(&mut connections.handshake_count);
        let message_count = std::mem::take(&mut connections.message_count);
        if measured_period.contains(&start) {
            statistics.window_lengths.extend(std::iter::repeat_n(length, length.as_millis() as usize));
            statistics.handshake_count += handshake_count;
            statistics.message_count += message_count;
        }
    }
    let relay_delays = connections.relay_delays.iter().filter(|(time, _)| measured_period.contains(time));
    statistics.relay_delays = relay_delays.map(|&(_, delay)| delay).collect();
    statistics.failure_counts = std::mem::take(&mut connections.failure_counts);
    Ok(statistics)
}
