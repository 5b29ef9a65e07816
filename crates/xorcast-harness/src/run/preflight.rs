//! Checks, before any process starts, that this host has the disk space and the file limit for its part of a run.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use xorcast_workload::{EventKind, Workload};

use super::host_assignment::{HostAssignment, has_partitions};

/// An origin stores the primary pieces of a clip: two to three times its size.
const ORIGIN_EXPANSION: f64 = 3.0;
/// A phone keeps the received symbols or the recovery pieces of a requested clip beside the clip.
const DOWNLOAD_EXPANSION: f64 = 2.5;
/// The Raft store and the record logs of one server.
const SERVER_BYTES: f64 = 50e6;
/// The harness holds two pipes and a process descriptor for each phone, and reads from some gateways.
const FILES_PER_PHONE: usize = 4;
/// The proxies of a phone's link have two TCP sockets and a UDP socket for each replica that the phone connects to.
const LINK_FILES_PER_CONNECTION: usize = 3;
/// They usually also have at most one connection to an origin, and UDP sockets toward two replicas.
const OTHER_LINK_FILES: usize = 4;
const SPARE_FILES: usize = 128;

pub fn check_resources(workload: &Workload, work_directory: &Path, assignment: &HostAssignment) -> Result<()> {
    check_disk_space(work_directory, estimate_disk_bytes(workload, assignment))?;
    let proxy_files = if has_partitions(workload) { 2 * usize::from(workload.scenario.coordinator_count) } else { 0 };
    let has_link = |&&phone: &&usize| workload.has_channels() || workload.phones[phone].has_link();
    let link_count = assignment.phones.keys().filter(has_link).count();
    let replica_count = usize::from(workload.scenario.coordinator_count);
    let connection_count = assignment.replicas_per_phone.unwrap_or(replica_count).min(replica_count);
    let files_per_link = LINK_FILES_PER_CONNECTION * connection_count + OTHER_LINK_FILES;
    let harness_files = assignment.phones.len() * (FILES_PER_PHONE + proxy_files) + link_count * files_per_link;
    // A server that is short of files closes the connections of phones without an open request.
    let has_server = assignment.coordinator_count + assignment.origin_count > 0;
    let server_files = if has_server { count_concurrent_requests(workload).min(workload.phones.len()) } else { 0 };
    let required_files = (harness_files.max(server_files) + SPARE_FILES) as u64;
    let file_limit = xorcast_net::raise_file_limit();
    ensure!(
        file_limit >= required_files,
        "the run needs {required_files} open files, but the hard limit is {file_limit}; raise it with `ulimit -n`"
    );
    Ok(())
}

/// Returns the most requests within one deadline.
fn count_concurrent_requests(workload: &Workload) -> usize {
    let times_s = Vec::from_iter(workload.list_requests().map(|(time_s, ..)| time_s));
    let count_from = |(index, start_s): (usize, &f64)| {
        times_s[index..].partition_point(|time_s| *time_s <= start_s + workload.scenario.deadline_s)
    };
    times_s.iter().enumerate().map(count_from).max().unwrap_or(0)
}

fn estimate_disk_bytes(workload: &Workload, assignment: &HostAssignment) -> f64 {
    let get_size = |clip: usize| workload.clips[clip].size_bytes as f64;
    let library_bytes: f64 = (0..workload.clips.len()).map(get_size).sum();
    let (mut version_bytes, mut requested_bytes) = (library_bytes, 0.0);
    for event in &workload.events {
        match event.kind {
            EventKind::Republish { clip } => version_bytes += get_size(clip),
            EventKind::Request { phone, clip } | EventKind::Play { phone, clip }
                if assignment.phones.contains_key(&phone) =>
            {
                requested_bytes += get_size(clip)
            }
            _ => {}
        }
    }
    let get_cache_bytes = |&phone: &usize| (workload.phones[phone].storage_bytes as f64).min(library_bytes);
    assignment.phones.keys().map(get_cache_bytes).sum::<f64>()
        + requested_bytes * DOWNLOAD_EXPANSION
        + version_bytes
            * (1.0 + workload.scenario.low_rendition_ratio)
            * ORIGIN_EXPANSION
            * assignment.origin_count as f64
        + SERVER_BYTES * (assignment.coordinator_count + assignment.origin_count) as f64
}

fn check_disk_space(directory: &Path, required_bytes: f64) -> Result<()> {
    let status = rustix::fs::statvfs(directory).with_context(|| format!("cannot access {}", directory.display()))?;
    let free_bytes = status.f_bavail as f64 * status.f_frsize as f64;
    ensure!(
        free_bytes >= required_bytes,
        "the run needs about {:.1} GB in {}, but {:.1} GB is free; free some space or choose another --work-directory",
        required_bytes / 1e9,
        directory.display(),
        free_bytes / 1e9,
    );
    Ok(())
}
