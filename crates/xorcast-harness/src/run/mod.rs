//! A workload on real processes: publish, place, go live, replay, and collect the records.

mod clock;
mod editor;
mod faults;
mod host_assignment;
mod link;
mod link_proxy;
mod merge;
mod observations;
mod phone_pool;
mod phone_replay;
mod preflight;
mod records;
mod repetition;
mod seek_reader;
mod stall_monitor;
mod statistics;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::watch;
use xorcast_api::Phase;
use xorcast_net::get_timestamp;
use xorcast_proto::Scheme;
use xorcast_workload::{ReplayRecord, Report, StallRecord, VersionRecord, Workload, write_records, write_report};

pub use self::clock::MatchClock;
pub use self::editor::Editor;
use self::editor::list_library_clips;
use self::host_assignment::HostAssignment;
pub use self::host_assignment::HostOptions;
pub use self::merge::merge_results;
use self::phone_pool::PhonePool;
pub use self::records::write_replica_records;
use self::stall_monitor::StallMonitor;
use self::statistics::Statistics;
use crate::operator::{PHASE_PROPAGATION_DELAY, POLL_INTERVAL};
use crate::{ClusterOptions, LocalCluster, wait_until};

/// Placement fails after this long without progress.
const PLACEMENT_STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// A request that is still open this long after the last deadline is recorded as unfinished.
const DRAIN_TIMEOUT_S: f64 = 180.0;
/// Hosts cannot see each other's open requests, so all of them stop their phones this long after the last deadline
/// and the last event.
const MULTI_HOST_DRAIN_S: f64 = 5.0;
/// Exceeds the clock offset between hosts plus the time to ask for the leader.
const MULTI_HOST_SELECTION_LEAD_S: f64 = 0.5;
/// A coordinator's host waits this long for the operator's host, which waits for the others, and then reads the placement
/// records.
const CLOSE_TIMEOUT: Duration = host_assignment::LATE_HOST_TIMEOUT.saturating_add(Duration::from_secs(180));

#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `xorcast` executable.
    pub executable: PathBuf,
    pub scheme: Scheme,
    /// With `None`, the result files and logs are removed with the caches.
    pub output_directory: Option<PathBuf>,
    /// Caches and stores are in a subdirectory of this one, which is removed at the end.
    pub work_directory: PathBuf,
    pub trace_frames: bool,
    /// The `--log` option of every node.
    pub log_filter: Option<String>,
    /// `None` runs everything on this host.
    pub host: Option<HostOptions>,
    /// On several hosts, the cluster configuration sets this instead.
    pub replicas_per_phone: Option<usize>,
    /// A process that exits before the replay is then handled like one that exits during it: the run continues.
    pub tolerates_exits: bool,
    pub progress: watch::Sender<Progress>,
}

impl RunOptions {
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            scheme: Scheme::default(),
            output_directory: None,
            work_directory: crate::get_default_work_directory(),
            trace_frames: false,
            log_filter: None,
            host: None,
            replicas_per_phone: None,
            tolerates_exits: false,
            progress: watch::Sender::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    #[default]
    Startup,
    /// Counts clips.
    Publishing,
    /// Counts filled phones.
    Placement,
    /// On several hosts: from the end of this host's placement to the start time.
    Waiting,
    /// Counts requests that have ended.
    Halftime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub stage: Stage,
    pub completed_count: usize,
    pub total_count: usize,
}

/// Dropping a run kills its processes and removes its work directory.
pub struct Run {
    phone_pool: PhonePool,
    pub cluster: LocalCluster,
    workload: Arc<Workload>,
    options: RunOptions,
    assignment: HostAssignment,
    versions: Vec<VersionRecord>,
    statistics: Statistics,
}

/// Returns the time at which all hosts of a run end, or `None` on a single host.
fn get_common_end_s(workload: &Workload, options: &RunOptions) -> Option<f64> {
    let last_event_s = workload.events.last().map_or(0.0, |event| event.time_s);
    options.host.as_ref().map(|_| workload.get_last_deadline_s().max(last_event_s) + MULTI_HOST_DRAIN_S)
}

impl Drop for Run {
    /// Kills all processes at once, so that none logs the loss of another.
    fn drop(&mut self) {
        self.cluster.supervisor.kill_processes();
    }
}

impl Run {
    /// Checks this host's resources, and starts its servers.
    pub async fn start(workload: Workload, options: RunOptions) -> Result<Self> {
        anyhow::ensure!(
            !workload.events.iter().any(|event| matches!(event.kind, xorcast_workload::EventKind::BusPause { .. })),
            "events.csv has bus_pause, which only `xorcast simulate` replays: one radio process serves several cells"
        );
        let scenario = &workload.scenario;
        let cluster_options = ClusterOptions {
            coordinator_count: scenario.coordinator_count.into(),
            replicas_per_phone: options.replicas_per_phone,
            origin_count: scenario.origin_count.into(),
            work_directory: options.work_directory.clone(),
            log_directory: options.output_directory.as_ref().map(|directory| directory.join(records::LOG_DIRECTORY)),
            log_filter: options.log_filter.clone(),
            enable_partitions: host_assignment::has_partitions(&workload),
            trace_frames: options.trace_frames,
            tolerates_exits: options.tolerates_exits,
            radio_seed: scenario.seed,
            loss_burst_frames: scenario.bus_loss_burst_frames,
            ..ClusterOptions::new(&options.executable, workload.get_venue_parameters(options.scheme))
        };
        let prepare_host = |assignment: HostAssignment| -> Result<HostAssignment> {
            records::create_directory(&options.work_directory)?;
            preflight::check_resources(&workload, &options.work_directory, &assignment)?;
            options.output_directory.as_deref().map(records::prepare_output).transpose()?;
            Ok(assignment)
        };
        let mut statistics = Statistics::default();
        let (assignment, cluster) = match &options.host {
            None => (
                prepare_host(HostAssignment::for_single_host(&workload, options.replicas_per_phone))?,
                LocalCluster::start(cluster_options).await?,
            ),
            Some(host) => {
                let setup = host.load_setup(&workload, &cluster_options.venue)?;
                let assignment = prepare_host(HostAssignment::for_host(&workload, &setup.config, &host.host)?)?;
                // The same command finds the servers' data again after the host has lost power.
                let directory = options.work_directory.join(format!("xorcast-{}-{}", host.host, host.start_unix_s));
                records::create_directory(&directory)?;
                (assignment, LocalCluster::start_nodes(cluster_options, setup, directory, Some(&host.host)).await?)
            }
        };
        statistics.end_stage(Stage::Startup, &cluster);
        let (phone_pool, workload, versions) =
            (PhonePool::new(options.tolerates_exits || options.host.is_some()), Arc::new(workload), Vec::new());
        Ok(Self { phone_pool, cluster, workload, options, assignment, versions, statistics })
    }

    /// Runs all stages and writes the result files. Returns the report, or `None` for one host of several,
    /// whose results go to [`merge_results`]. On a single host, all processes are still running afterwards.
    /// `show_report` gets the report even if a process has failed during the replay, which is an error.
    pub async fn execute_and_show(&mut self, show_report: impl FnOnce(&Report)) -> Result<Option<Report>> {
        self.publish_library().await?;
        self.statistics.end_stage(Stage::Publishing, &self.cluster);
        let placement_error = self.fill_phones().await?;
        self.statistics.end_stage(Stage::Placement, &self.cluster);
        let clock = self.start_match().await?;
        let stall_monitor = StallMonitor::start(self.assignment.host.clone(), clock);
        let mut exits = self.replay_events(clock).await?;
        let stalls = stall_monitor.into_records();
        self.statistics.end_stage(Stage::Halftime, &self.cluster);
        let report = self.write_results(clock, &stalls, &mut exits).await?;
        exits.splice(..0, self.cluster.tolerated_exits.drain(..).chain(placement_error));
        if let Some(report) = &report {
            show_report(report);
        }
        let description =
            format!("the results were written, but {} error(s) of processes occurred; the first", exits.len());
        exits.into_iter().next().map_or(Ok(report), |error| Err(error.context(description)))
    }

    /// Like [`Self::execute_and_show`], without output.
    pub async fn replay_workload(&mut self) -> Result<Option<Report>> {
        self.execute_and_show(|_| {}).await
    }

    /// Returns the gateway URL of a running phone that has requested nothing.
    pub fn find_gateway_url(&self) -> Option<String> {
        self.phone_pool
            .map_observations(|phone| phone.gateway_url.clone().filter(|_| phone.requests.is_empty()))
            .flatten()
            .next()
    }

    fn create_editor(&self) -> Editor {
        let geometry = self.cluster.setup.config.venue.geometry;
        Editor { workload: self.workload.clone(), operator: self.cluster.operator.clone(), geometry }
    }

    async fn publish_library(&mut self) -> Result<()> {
        let (editor, operator) = (self.create_editor(), self.cluster.operator.clone());
        let total_count = list_library_clips(&self.workload).len();
        let report_progress = |completed_count| {
            self.options.progress.send_replace(Progress { stage: Stage::Publishing, completed_count, total_count });
        };
        match &self.options.host {
            Some(_) if !self.assignment.is_operator && self.assignment.phones.is_empty() => return Ok(()),
            Some(host) if !self.assignment.is_operator => {
                let is_published = || async { Ok(operator.api.get_status().await?.clip_count >= total_count) };
                wait_until("the clips", host.get_start_time() - get_timestamp(), is_published).await?;
            }
            _ => self.versions = self.cluster.supervise_nodes(editor.publish_library(report_progress)).await?,
        }
        self.cluster.supervise_nodes(operator.wait_for_allocation()).await
    }

    /// One host of several starts on time with the phones as they are, and returns what is missing.
    async fn fill_phones(&mut self) -> Result<Option<anyhow::Error>> {
        let cells: Vec<_> =
            self.workload.phones.iter().filter_map(|phone| Some((phone.id, Some(phone.cell?)))).collect();
        self.cluster.connect_radios().await?.set_phone_cells(&cells).await?;
        let Self { phone_pool, cluster, options, .. } = self;
        phone_pool.start_phones(self.workload.clone(), cluster.phone_launcher.clone(), &self.assignment);
        let total_count = self.assignment.phones.len();
        let wait_for_fills = async {
            let (mut last_state, mut last_progress_at) = ((0, 0), get_timestamp());
            loop {
                phone_pool.check_phones()?;
                // A phone counts as connected only once it has reached all of its replicas.
                let completed_count =
                    phone_pool.count_phones(|phone| phone.is_filled && (phone.is_connected || options.tolerates_exits));
                options.progress.send_replace(Progress { stage: Stage::Placement, completed_count, total_count });
                if completed_count == total_count {
                    return Ok(None);
                }
                let state = (completed_count, phone_pool.map_observations(|phone| phone.stored_bytes).sum::<u64>());
                if state != last_state {
                    (last_state, last_progress_at) = (state, get_timestamp());
                }
                let (deadline, cause) = match &options.host {
                    Some(host) => (host.get_start_time(), "did not end before the start time"),
                    None => (last_progress_at + PLACEMENT_STALL_TIMEOUT, "has stalled"),
                };
                if get_timestamp() > deadline {
                    let error = phone_pool.map_observations(|phone| phone.last_error.clone()).flatten().next();
                    let error = error.map(|error| format!("; a phone reports: {error}")).unwrap_or_default();
                    let error =
                        anyhow!("placement {cause}: {completed_count} of {total_count} phones are filled{error}");
                    return if options.host.is_some() { Ok(Some(error)) } else { Err(error) };
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        cluster.supervise_nodes(wait_for_fills).await
    }

    async fn start_match(&mut self) -> Result<MatchClock> {
        let start_time = self.options.host.as_ref().map(HostOptions::get_start_time);
        if let Some(start_time) = start_time {
            xorcast_net::sleep_until(start_time - 2 * PHASE_PROPAGATION_DELAY).await;
            self.statistics.end_stage(Stage::Waiting, &self.cluster);
        }
        if self.assignment.is_operator {
            self.cluster.operator.start_match().await.context("cannot start the match")?;
        }
        let replay_delay_s = if start_time.is_some() { clock::CLOCK_TOLERANCE_S } else { 0.0 };
        Ok(MatchClock::new(self.workload.get_start_time_s(), start_time.unwrap_or_else(get_timestamp), replay_delay_s))
    }

    /// Returns an error for each process that exited by itself.
    async fn replay_events(&mut self, clock: MatchClock) -> Result<Vec<anyhow::Error>> {
        let editor = self.assignment.is_operator.then(|| self.create_editor());
        let radios = self.cluster.connect_radios().await;
        let Self { phone_pool, cluster, options, workload, .. } = self;
        phone_pool.start_replay(clock);
        let channels = phone_pool.channels.clone();
        if workload.get_start_time_s() < 0.0 {
            tracing::info!("the workload has earlier events, so time 0 is in {:.0} s", -clock.get_time_s());
        }

        let end_s = get_common_end_s(workload, options).unwrap_or(workload.get_last_deadline_s() + DRAIN_TIMEOUT_S);
        let total_count =
            workload.list_requests().filter(|(_, phone, _)| self.assignment.phones.contains_key(phone)).count();
        let wait_for_requests = async {
            loop {
                phone_pool.check_phones()?;
                let is_replayed = phone_pool.count_phones(|phone| !phone.has_replayed_all_events) == 0;
                let completed_count = phone_pool
                    .map_observations(|phone| phone.requests.len() - phone.list_open_requests().count())
                    .sum();
                options.progress.send_replace(Progress { stage: Stage::Halftime, completed_count, total_count });
                let has_open_requests =
                    phone_pool.count_phones(|phone| phone.list_open_requests().next().is_some()) > 0;
                if is_replayed && (clock.get_time_s() > end_s || (options.host.is_none() && !has_open_requests)) {
                    return Ok(());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let publish_clips = async {
            match editor {
                Some(editor) => editor.replay_publications(clock).await,
                None => Ok(Vec::new()),
            }
        };
        let (completion_sender, completion) = tokio::sync::oneshot::channel();
        let run_clients = async {
            let replay_radios = async { faults::replay_radio_events(radios?, workload.clone(), clock).await };
            let replay_channels = faults::replay_channel_events(&channels, workload, clock);
            let replay_radios = async { Ok(tokio::join!(replay_radios, replay_channels).0.err()) };
            let (versions, radio_error, ()) = tokio::try_join!(publish_clips, replay_radios, wait_for_requests)?;
            completion_sender.send((versions, radio_error)).ok().context("the replay of server events has ended")
        };
        let mut exits = Vec::new();
        let run_servers = async {
            let selection_lead_s = if options.host.is_some() { MULTI_HOST_SELECTION_LEAD_S } else { 0.0 };
            faults::replay_server_events(cluster, workload, clock, selection_lead_s, &mut exits).await?;
            Ok(faults::collect_exits(cluster, &mut exits, completion).await?)
        };
        let (versions, radio_error) = tokio::try_join!(run_servers, run_clients)?.0;
        self.versions.extend(versions);
        exits.extend(radio_error.map(|error| error.context("cannot replay the radios' events")));
        exits.extend(phone_pool.map_observations(|phone| phone.unexpected_exit.take()).flatten());
        Ok(exits)
    }

    async fn write_results(
        &mut self,
        clock: MatchClock,
        stalls: &[StallRecord],
        exits: &mut Vec<anyhow::Error>,
    ) -> Result<Option<Report>> {
        let directory = &self.options.output_directory.clone().unwrap_or_else(|| self.cluster.get_directory().into());
        // The acknowledgments are written first, so that the state read afterwards must include all of them.
        let labels = &self.workload.phone_labels;
        let request_indexes = records::write_client_records(&self.phone_pool, labels, directory)?;
        write_records(directory, labels, stalls)?;
        let get_delay_s =
            |record: &ReplayRecord| record.replayed_at_s - self.workload.events[record.event_index].time_s;
        let delays =
            self.phone_pool.map_observations(|phone| Vec::from_iter(phone.replayed_events.iter().map(get_delay_s)));
        self.statistics.max_replay_delay_s = delays.flatten().fold(0.0, f64::max);
        self.statistics.longest_stall_s = stalls.iter().map(|stall| stall.end_s - stall.start_s).fold(0.0, f64::max);
        self.statistics.time_zero_unix_s = clock.zero_unix_s;
        let read_statistics = async { anyhow::Ok(self.cluster.connect_radios().await?.get_statistics().await?) };
        match read_statistics.await {
            Ok(cells) => self.statistics.cells = cells,
            Err(error) => exits.push(error.context("cannot read the radios' counters")),
        }
        faults::end_faults(&mut self.cluster).await?;
        let api = self.cluster.operator.api.clone();
        if self.options.host.is_some() {
            self.phone_pool.kill_phones().await;
            tokio::time::sleep(PHASE_PROPAGATION_DELAY).await;
        }
        records::write_node_records(&self.cluster, clock, labels, directory).await?;
        if self.options.host.is_some() {
            let result = self.assignment.synchronize_end(&mut self.cluster).await;
            exits.extend(result.err());
        }
        if self.assignment.is_operator {
            write_records(directory, labels, &self.versions)?;
            self.cluster.supervise_nodes(records::write_placement_state(&api, &self.workload, directory)).await?;
        }
        let statistics = serde_json::to_value(&self.statistics)?;
        let Some(host) = &self.options.host else {
            return Ok(Some(write_report(&self.workload, self.options.scheme, directory, statistics)?));
        };

        let settings = merge::RunSettings::new(&self.workload, self.options.scheme, host, &self.cluster.setup.config);
        merge::HostSummary { host: host.host.clone(), settings, request_indexes, statistics }.save(directory)?;
        if self.assignment.is_operator {
            api.set_phase(Phase::Closed).await?;
        } else if self.assignment.coordinator_count > 0 {
            let is_closed = || async { Ok(api.get_status().await?.phase == Phase::Closed) };
            wait_until("the operator's host to close the match", CLOSE_TIMEOUT, is_closed).await?;
        }
        // The other hosts need a quorum until they too have seen the phase.
        tokio::time::sleep(2 * PHASE_PROPAGATION_DELAY).await;
        Ok(None)
    }
}
