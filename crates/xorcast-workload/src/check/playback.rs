//! Startup times, from the clients' records of the readable prefix, and the waits after seeks.

use std::path::Path;

use rustc_hash::FxHashMap;

use super::{Findings, Promise};
use crate::{PlaybackRecord, RequestRecord, SeekRecord, WorkloadError, visit_records};

/// The video that must be readable before playback begins.
pub(crate) const INITIAL_BUFFER_S: f64 = 1.0;

/// The longest startup time that counts for the started, smooth and watched shares.
pub(crate) const STARTUP_TARGET_S: f64 = 1.0;

/// One request's `(time_s, readable_bytes)` pairs, in ascending order.
pub(super) type Progress = Vec<(f64, u64)>;

/// Returns the rows of playback.csv by request index.
pub(super) fn read_progress(directory: &Path) -> Result<FxHashMap<usize, Progress>, WorkloadError> {
    let mut by_request: FxHashMap<_, Progress> = FxHashMap::default();
    visit_records(directory, |PlaybackRecord { request_index, time_s, readable_bytes }| {
        by_request.entry(request_index).or_default().push((time_s, readable_bytes));
    })?;
    for progress in by_request.values_mut() {
        progress.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    }
    Ok(by_request)
}

/// Returns whether `progress` grows to `size_bytes` between `start_s` and `finish_s`.
pub(super) fn is_progress_valid(progress: &[(f64, u64)], start_s: f64, finish_s: f64, size_bytes: u64) -> bool {
    progress.iter().all(|(time_s, _)| (start_s..=finish_s).contains(time_s))
        && progress.is_sorted_by_key(|&(_, readable_bytes)| readable_bytes)
        && progress.last().is_none_or(|&(_, readable_bytes)| readable_bytes == size_bytes)
}

/// Returns the earliest time at which playback can begin and never stall. The last row counts from `finish_s`.
pub(super) fn compute_playback_start_s(
    progress: &[(f64, u64)],
    finish_s: f64,
    size_bytes: u64,
    duration_s: f64,
) -> f64 {
    let earlier_rows = progress.split_last().map_or(progress, |(_, earlier_rows)| earlier_rows);
    let (mut playback_start_s, mut buffered_s) = (f64::NEG_INFINITY, 0.0);
    for &(time_s, readable_bytes) in earlier_rows.iter().chain(&[(finish_s, size_bytes)]) {
        let playable_s = if buffered_s >= INITIAL_BUFFER_S { buffered_s } else { 0.0 };
        playback_start_s = playback_start_s.max(time_s - playable_s);
        buffered_s = readable_bytes as f64 / size_bytes as f64 * duration_s;
    }
    playback_start_s
}

/// Returns the wait of each row of seeks.csv.
pub(super) fn check_seeks(
    directory: &Path,
    requests: &[RequestRecord],
    findings: &mut Findings,
) -> Result<Vec<f64>, WorkloadError> {
    let mut waits_s = Vec::new();
    visit_records(directory, |seek @ SeekRecord { request_index, time_s, playable_at_s }| {
        let is_valid = requests.get(request_index).is_some_and(|request| {
            let is_decided = request.decided_at_s.is_some_and(|decided_s| decided_s <= playable_at_s);
            time_s <= playable_at_s && (is_decided || request.finished_at_s.is_none())
        });
        findings.check_rule(is_valid, Promise::ConsistentRecords, "invalid_seek", || format!("{seek:?}"));
        waits_s.extend(is_valid.then_some(playable_at_s - time_s));
    })?;
    Ok(waits_s)
}
