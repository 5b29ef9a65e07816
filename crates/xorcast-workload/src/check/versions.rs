//! Compares the publisher's records with the workload.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::Rendition;

use super::Findings;
use super::Promise::ConsistentRecords;
use crate::{EventKind, ReplicaTarget, VersionRecord, Workload};

const MAX_PUBLISH_DELAY_S: f64 = 10.0;

/// Returns the versions of each clip index and rendition, in ascending order.
pub(super) fn check_versions<'a>(
    workload: &Workload,
    records: &'a [VersionRecord],
    findings: &mut Findings,
) -> FxHashMap<(usize, Rendition), Vec<&'a VersionRecord>> {
    let mut expected_times: Vec<_> =
        workload.clips.iter().map(|clip| vec![clip.published_at_s.unwrap_or(f64::NEG_INFINITY)]).collect();
    for event in &workload.events {
        if let EventKind::Republish { clip } = event.kind {
            expected_times[clip].push(event.time_s);
        }
    }
    let describe = |record: &VersionRecord| format!("version {} of {:?}", record.version, record.clip_id);
    let mut by_clip: FxHashMap<_, Vec<_>> = FxHashMap::default();
    let mut hashes = FxHashSet::default();
    for record in records {
        by_clip.entry((record.clip_id.as_str(), record.rendition)).or_default().push(record);
        findings.check_rule(hashes.insert(&record.hash), ConsistentRecords, "duplicate_hash", || describe(record));
    }
    let quorum_losses = list_quorum_losses(workload);
    let check_rendition = |(index, rendition): (usize, Rendition)| {
        let (clip, size_bytes) = (&workload.clips[index], workload.get_rendition_size(index, rendition));
        let times = if size_bytes > 0 { &expected_times[index][..] } else { &[] };
        let mut versions = by_clip.remove(&(clip.id.as_str(), rendition)).unwrap_or_default();
        versions.sort_by_key(|record| record.version);
        findings.check_rule(versions.len() == times.len(), ConsistentRecords, "version_count_mismatch", || {
            format!(
                "{:?} has {} versions in the rendition {rendition:?}; expected {}",
                clip.id,
                versions.len(),
                times.len()
            )
        });
        for (record, &time_s) in versions.iter().zip(times) {
            let published_s = get_publish_time_s(record);
            let is_within = |limit_s| (time_s..=limit_s).contains(&published_s);
            let rule = match is_within(compute_publish_limit_s(time_s, &quorum_losses)) {
                true => "publish_delayed_by_quorum_loss",
                false => "publish_time_mismatch",
            };
            findings.check_rule(is_within(time_s + MAX_PUBLISH_DELAY_S), ConsistentRecords, rule, || {
                format!("{} was due at {time_s} s and published at {published_s:.3} s", describe(record))
            });
            findings
                .check_rule(record.size_bytes == size_bytes, ConsistentRecords, "size_mismatch", || describe(record));
        }
        ((index, rendition), versions)
    };
    let keys = (0..workload.clips.len()).flat_map(|index| [(index, Rendition::Original), (index, Rendition::Low)]);
    keys.map(check_rendition).collect()
}

pub(super) fn get_publish_time_s(record: &VersionRecord) -> f64 {
    record.published_at_s.unwrap_or(f64::NEG_INFINITY)
}

/// Returns, in order, the periods in which crashed replicas leave no majority. It counts only the crashes that name
/// an index, because the workload does not determine which replica is the leader.
fn list_quorum_losses(workload: &Workload) -> Vec<Range<f64>> {
    let (mut periods, mut crashed_replicas, mut lost_at_s) = (Vec::new(), FxHashSet::default(), None);
    for event in &workload.events {
        match event.kind {
            EventKind::CoordinatorCrash { target: ReplicaTarget::Index(index) } => {
                crashed_replicas.insert(index);
                if 2 * crashed_replicas.len() >= usize::from(workload.scenario.coordinator_count) {
                    lost_at_s.get_or_insert(event.time_s);
                }
            }
            EventKind::CoordinatorRecover { .. } => {
                crashed_replicas.clear();
                periods.extend(lost_at_s.take().map(|start_s| start_s..event.time_s));
            }
            _ => {}
        }
    }
    periods
}

/// Returns the time by which a publication that starts at `start_s` must return. A quorum loss that begins before
/// the limit restarts the timeout at its end.
fn compute_publish_limit_s(start_s: f64, quorum_losses: &[Range<f64>]) -> f64 {
    quorum_losses.iter().fold(start_s + MAX_PUBLISH_DELAY_S, |limit_s, loss| {
        if loss.start <= limit_s { limit_s.max(loss.end + MAX_PUBLISH_DELAY_S) } else { limit_s }
    })
}
