//! Writes the result files from the clients' observations, the nodes' own logs and the replicated state.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt};
use xorcast_api::ApiClient;
use xorcast_workload::{
    FrameRecord, OrderRecord, OriginRecord, PhoneLabels, PlacementStateRecord, PlaybackRecord, RadioCommandRecord,
    Record, RecordWriter, SenderRecord, TrafficRecord, Workload, prepare_output_directory, write_records,
};

use super::clock::MatchClock;
use super::observations::count_pieces;
use super::phone_pool::PhonePool;
use crate::node::{COMMAND_LOG, EGRESS_LOG, FRAME_LOG, ORDER_LOG, SENDER_LOG, TRAFFIC_LOG};
use crate::{LocalCluster, ProcessKind};

/// The subdirectory of the output directory that holds the nodes' standard error.
pub const LOG_DIRECTORY: &str = "logs";
/// Nodes have appended a record to their log within this time.
const LOG_FLUSH_DELAY: Duration = Duration::from_millis(1200);
const CONCURRENT_PLACEMENT_READS: usize = 32;

pub fn create_directory(directory: &Path) -> Result<()> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}

/// Removes the records of an earlier run. Logs are appended to.
pub fn prepare_output(directory: &Path) -> Result<()> {
    super::merge::HostSummary::remove(directory)?;
    prepare_output_directory(directory)?;
    create_directory(&directory.join(LOG_DIRECTORY))
}

/// Returns the event index of each row of requests.csv.
pub fn write_client_records(phone_pool: &PhonePool, labels: &PhoneLabels, directory: &Path) -> Result<Vec<u64>> {
    let acks: Vec<_> = phone_pool.map_observations(|phone| phone.placement_acks.clone()).flatten().collect();
    write_records(directory, labels, &acks)?;
    let replays: Vec<_> = phone_pool.map_observations(|phone| phone.replayed_events.clone()).flatten().collect();
    write_records(directory, labels, &replays)?;
    let requests: BTreeMap<_, _> = phone_pool.map_observations(|phone| phone.requests.clone()).flatten().collect();
    let progress: BTreeMap<_, _> = phone_pool.map_observations(|phone| phone.progress.clone()).flatten().collect();
    let progress = requests.keys().map(|tag| progress.get(tag).map_or(&[][..], Vec::as_slice));
    write_records(directory, labels, &PlaybackRecord::from_progress(progress))?;
    let seeks: BTreeMap<_, _> = phone_pool.map_observations(|phone| phone.seeks.clone()).flatten().collect();
    let list_seeks = |(index, (tag, request))| Some(seeks.get(tag)?.list_records(index, request));
    write_records(directory, labels, &Vec::from_iter(requests.iter().enumerate().filter_map(list_seeks).flatten()))?;
    let (event_indexes, records): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    write_records(directory, labels, &records)?;
    Ok(event_indexes)
}

pub async fn write_placement_state(api: &ApiClient, workload: &Workload, directory: &Path) -> Result<()> {
    let reads = futures_util::stream::iter(&workload.phones).map(|phone| api.get_phone_placement(phone.id));
    let mut placements = reads.buffered(CONCURRENT_PLACEMENT_READS);
    let mut records = Vec::new();
    while let Some(placement) = placements.try_next().await.context("cannot read the placement records")? {
        records.extend(placement.map(|placement| PlacementStateRecord {
            phone_id: placement.phone,
            sequence: placement.sequence,
            piece_count: placement.holdings.iter().map(count_pieces).sum(),
        }));
    }
    Ok(write_records(directory, &workload.phone_labels, &records)?)
}

pub async fn write_node_records(
    cluster: &LocalCluster,
    clock: MatchClock,
    labels: &PhoneLabels,
    directory: &Path,
) -> Result<()> {
    tokio::time::sleep(LOG_FLUSH_DELAY).await;
    let logs = NodeLogs { cluster, labels, output_directory: directory };
    if cluster.setup.config.radios.is_empty() {
        write_records::<SenderRecord>(directory, labels, &[])?;
        write_records::<TrafficRecord>(directory, labels, &[])?;
    }
    logs.convert_logs(ProcessKind::Origin, EGRESS_LOG, |record: &mut OriginRecord| record.second -= clock.zero_unix_s)?;
    logs.convert_logs(ProcessKind::Radio, SENDER_LOG, |_: &mut SenderRecord| {})?;
    logs.convert_logs(ProcessKind::Radio, FRAME_LOG, |record: &mut FrameRecord| {
        record.time_s = clock.convert_unix_time(record.time_s);
    })?;
    logs.convert_logs(ProcessKind::Radio, TRAFFIC_LOG, |record: &mut TrafficRecord| {
        record.first_frame_s = clock.convert_unix_time(record.first_frame_s);
        record.last_frame_s = clock.convert_unix_time(record.last_frame_s);
    })?;
    logs.convert_logs(ProcessKind::Radio, COMMAND_LOG, |record: &mut RadioCommandRecord| {
        record.sent_at_s = clock.convert_unix_time(record.sent_at_s);
        record.received_at_s = clock.convert_unix_time(record.received_at_s);
    })?;
    logs.convert_orders(clock)
}

/// Writes the orders and the placement state, for a run whose phones, radios and origin traffic are simulated.
pub async fn write_replica_records(
    cluster: &LocalCluster,
    clock: MatchClock,
    workload: &Workload,
    directory: &Path,
) -> Result<()> {
    write_placement_state(&cluster.operator.api, workload, directory).await?;
    NodeLogs { cluster, labels: &workload.phone_labels, output_directory: directory }.convert_orders(clock)
}

struct NodeLogs<'a> {
    cluster: &'a LocalCluster,
    labels: &'a PhoneLabels,
    output_directory: &'a Path,
}

impl NodeLogs<'_> {
    fn convert_orders(&self, clock: MatchClock) -> Result<()> {
        self.convert_logs(ProcessKind::Coordinator, ORDER_LOG, |record: &mut OrderRecord| {
            record.time_s = clock.convert_unix_time(record.time_s);
        })
    }

    /// Joins the logs of this host's nodes of `kind` into one result file, if there are any.
    fn convert_logs<T: Record>(&self, kind: ProcessKind, extension: &str, shift_time: impl Fn(&mut T)) -> Result<()> {
        let nodes = self.cluster.list_nodes(kind).into_iter();
        let paths = nodes.map(|id| id.get_file_path(self.cluster.get_directory(), extension));
        let paths: Vec<_> = paths.filter(|path| path.exists()).collect();
        if paths.is_empty() {
            return Ok(());
        }
        let mut writer = RecordWriter::create(self.output_directory, self.labels)?;
        let (mut line, mut fields) = (String::new(), csv::StringRecord::new());
        for path in paths {
            let mut reader = BufReader::new(File::open(&path)?);
            // The node is running, so the last line can be incomplete. No field is quoted.
            while reader.read_line(&mut line)? > 0 && line.ends_with('\n') {
                fields.clear();
                fields.extend(line.trim_end().split(','));
                let mut record = fields.deserialize(None).with_context(|| format!("{}: {line:?}", path.display()))?;
                shift_time(&mut record);
                writer.write(&record)?;
                line.clear();
            }
        }
        Ok(writer.flush()?)
    }
}
