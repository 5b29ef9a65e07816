//! Joins the results of all hosts of one run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xorcast_config::ClusterConfig;
use xorcast_proto::Scheme;
use xorcast_workload::{
    FrameRecord, OrderRecord, OriginRecord, PhoneLabels, PlacementAckRecord, PlacementStateRecord, PlaybackRecord,
    RadioCommandRecord, Record, RecordWriter, ReplayRecord, Report, RequestRecord, SeekRecord, SenderRecord,
    StallRecord, TrafficRecord, VersionRecord, Workload, prepare_output_directory, read_records, visit_records,
    write_records, write_report,
};

use super::HostOptions;
use crate::NodeId;

const SUMMARY_FILE: &str = "host.json";

/// What all hosts of a run have in common.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct RunSettings {
    scale: u64,
    scheme: Scheme,
    overrides: Vec<String>,
    start_unix_s: u64,
    hosts: BTreeSet<String>,
}

impl RunSettings {
    pub fn new(workload: &Workload, scheme: Scheme, host: &HostOptions, config: &ClusterConfig) -> Self {
        let hosts = NodeId::list_nodes(config).map(|(_, address)| address.host.clone()).collect();
        Self {
            scale: workload.scale,
            scheme,
            overrides: workload.overrides.clone(),
            start_unix_s: host.start_unix_s,
            hosts,
        }
    }
}

/// Written last, so it also marks a host's results as complete.
#[derive(Serialize, Deserialize)]
pub struct HostSummary {
    pub host: String,
    pub settings: RunSettings,
    /// The event index of each row of the host's requests.csv.
    pub request_indexes: Vec<u64>,
    pub statistics: Value,
}

impl HostSummary {
    pub fn save(&self, directory: &Path) -> Result<()> {
        let path = directory.join(SUMMARY_FILE);
        std::fs::write(&path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(directory: &Path) -> Result<()> {
        let path = directory.join(SUMMARY_FILE);
        if path.exists() {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(SUMMARY_FILE);
        let read_summary = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read_summary().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Writes the result files and the report of the whole run. `host_directories` must cover every host once,
/// except for `lost_hosts`.
pub fn merge_results(
    workload_directory: &Path,
    host_directories: &[PathBuf],
    lost_hosts: &[String],
    output_directory: &Path,
) -> Result<Report> {
    let summaries =
        host_directories.iter().map(|directory| HostSummary::load(directory)).collect::<Result<Vec<_>>>()?;
    let settings = &summaries.first().context("no host directory was given")?.settings;
    let (mut statistics, mut requests, mut progress) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut seeks = Vec::new();
    for (HostSummary { host, settings: other, request_indexes, statistics: host_statistics }, directory) in
        summaries.iter().zip(host_directories)
    {
        ensure!(other == settings, "the results of {host} belong to another run: {other:?}; expected {settings:?}");
        ensure!(statistics.insert(host, host_statistics).is_none(), "the results of {host} were given twice");
        requests.extend(request_indexes.iter().zip(read_records::<RequestRecord>(directory)?));
        let get_event_index = |file_name: &str, request_index: usize| {
            let event_index = request_indexes.get(request_index);
            event_index.with_context(|| format!("{file_name} of {host} has the unknown request_index {request_index}"))
        };
        for row in read_records::<SeekRecord>(directory)? {
            seeks.push((get_event_index(SeekRecord::FILE_NAME, row.request_index)?, row));
        }
        for row in read_records::<PlaybackRecord>(directory)? {
            let event_index = get_event_index(PlaybackRecord::FILE_NAME, row.request_index)?;
            progress.entry(event_index).or_default().push((row.time_s, row.readable_bytes));
        }
    }
    let missing_hosts: Vec<_> = settings.hosts.iter().filter(|host| !statistics.contains_key(host)).collect();
    ensure!(
        missing_hosts.iter().all(|host| lost_hosts.contains(host)),
        "the results of these hosts are missing: {missing_hosts:?}"
    );
    let is_host_directory = output_directory.join(SUMMARY_FILE).exists();
    ensure!(!is_host_directory, "the output directory {} holds the results of a host", output_directory.display());
    let workload = Workload::load(workload_directory, &settings.overrides, settings.scale)?;

    prepare_output_directory(output_directory)?;
    let event_indexes = Vec::from_iter(requests.keys().copied());
    let renumber_seek = |(event_index, row)| SeekRecord {
        request_index: event_indexes.partition_point(|&other| other < event_index),
        ..row
    };
    write_records(output_directory, &workload.phone_labels, &Vec::from_iter(seeks.into_iter().map(renumber_seek)))?;
    let progress = requests.keys().map(|index| progress.get(index).map_or(&[][..], Vec::as_slice));
    write_records(output_directory, &workload.phone_labels, &PlaybackRecord::from_progress(progress))?;
    write_records(output_directory, &workload.phone_labels, &Vec::from_iter(requests.into_values()))?;
    for concatenate in [
        concatenate_records::<VersionRecord>,
        concatenate_records::<OriginRecord>,
        concatenate_records::<FrameRecord>,
        concatenate_records::<SenderRecord>,
        concatenate_records::<TrafficRecord>,
        concatenate_records::<RadioCommandRecord>,
        concatenate_records::<OrderRecord>,
        concatenate_records::<ReplayRecord>,
        concatenate_records::<StallRecord>,
        concatenate_records::<PlacementAckRecord>,
        concatenate_records::<PlacementStateRecord>,
    ] {
        concatenate(host_directories, &workload.phone_labels, output_directory)?;
    }
    Ok(write_report(
        &workload,
        settings.scheme,
        output_directory,
        json!({ "hosts": statistics, "lost_hosts": missing_hosts }),
    )?)
}

fn concatenate_records<T: Record>(
    host_directories: &[PathBuf],
    labels: &PhoneLabels,
    output_directory: &Path,
) -> Result<()> {
    if !host_directories.iter().any(|directory| directory.join(T::FILE_NAME).exists()) {
        return Ok(());
    }
    let mut writer = RecordWriter::create(output_directory, labels)?;
    let mut result = Ok(());
    for directory in host_directories {
        visit_records(directory, |record: T| {
            if result.is_ok() {
                result = writer.write(&record);
            }
        })?;
    }
    Ok(result.and_then(|()| writer.flush())?)
}
