//! The promise of a play: the byte at playback time t is readable within the deadline plus t, until the fan leaves.

use std::ops::Range;

use xorcast_proto::Rendition;

use super::Promise::{ConsistentRecords, Deadline, Integrity, NoSilentDrop};
use super::playback::{STARTUP_TARGET_S, compute_playback_start_s};
use super::rule_checker::{RuleChecker, extend_deadline_s};
use super::summaries::{PlaySummary, RequestSummary};
use super::{Findings, TIME_RESOLUTION_S};
use crate::{Outcome, VersionRecord, Workload};

/// A client can record the end of a play this long before the event that causes it.
const CLOCK_TOLERANCE_S: f64 = 0.01;

/// The events of the workload that concern one play. The time of an absent event is infinite.
pub(super) struct PlayEvents<'a> {
    pub cancel_s: f64,
    pub crash_s: f64,
    pub pauses: &'a [Range<f64>],
}

/// Checks the play of `summary`, and completes `summary`.
pub(super) fn check_play(
    workload: &Workload,
    summary: &mut RequestSummary,
    events: &PlayEvents,
    versions: &[&VersionRecord],
    progress: &[(f64, u64)],
    findings: &mut Findings,
) {
    let RequestSummary { record, start_s, clip, .. } = *summary;
    let (size_bytes, duration_s) = (summary.due_bytes, workload.clips[clip].duration_s);
    let (finish_s, end_s) = (record.finished_at_s.unwrap_or(f64::INFINITY), events.cancel_s.min(events.crash_s));
    let is_completed = record.outcome == Outcome::Completed;
    let abandon_s = match record.outcome {
        Outcome::Cancelled => events.cancel_s,
        Outcome::Interrupted => events.crash_s,
        _ => f64::INFINITY,
    };
    summary.is_abandoned = abandon_s.is_finite() && finish_s >= abandon_s - CLOCK_TOLERANCE_S;
    let mut checker = RuleChecker::new(workload, summary, findings);
    let mut startup_s = None;
    if record.outcome == Outcome::Refused {
        checker.check_refusal();
    } else if is_completed || summary.is_abandoned {
        check_readable_bytes(&mut checker, summary, versions, progress);
        let steps = list_steps(progress, is_completed.then_some(finish_s), end_s, size_bytes);
        let positions_s = steps.iter().map(|&(_, bytes)| bytes as f64 / size_bytes as f64 * duration_s);
        let mut is_on_time = true;
        for (&(time_s, readable_bytes), position_s) in steps.iter().zip([0.0].into_iter().chain(positions_s)) {
            let timeout_s = workload.scenario.deadline_s + position_s;
            is_on_time &= time_s <= start_s + timeout_s + TIME_RESOLUTION_S;
            if time_s > extend_deadline_s(workload, start_s, timeout_s, events.pauses) + TIME_RESOLUTION_S {
                (summary.due_s, summary.due_bytes) = (start_s + timeout_s, readable_bytes);
                checker.add_details(format!("; position {position_s:.1} s was not readable before {time_s:.3} s"));
                checker.require(false, Deadline, "late_play");
                break;
            }
        }
        let playback_start_s = compute_playback_start_s(&steps, steps[steps.len() - 1].0, size_bytes, duration_s);
        startup_s = (is_on_time && checker.has_passed).then_some(playback_start_s - start_s);
    } else {
        checker.require(false, NoSilentDrop, "dropped");
    }
    (summary.startup_s, summary.abandoned_wait_s) =
        if summary.is_abandoned { (None, startup_s) } else { (startup_s, None) };
    let watch_end_s = events.cancel_s.min(start_s + STARTUP_TARGET_S + duration_s);
    let is_suspended = events.pauses.iter().any(|pause| pause.start < watch_end_s && pause.end > start_s);
    let is_within_target = |duration_s: f64| duration_s <= STARTUP_TARGET_S + TIME_RESOLUTION_S;
    // An interrupted play has no record of its version.
    let is_watched =
        startup_s.is_some_and(is_within_target) && (record.outcome != Outcome::Interrupted || progress.is_empty());
    summary.play = Some(PlaySummary {
        is_counted: events.crash_s >= watch_end_s && !is_suspended && !is_within_target(events.cancel_s - start_s),
        is_watched,
        is_smooth: is_watched && record.rendition == Rendition::Original,
    });
}

fn check_readable_bytes(
    checker: &mut RuleChecker,
    summary: &RequestSummary,
    versions: &[&VersionRecord],
    progress: &[(f64, u64)],
) {
    let (record, size_bytes) = (summary.record, summary.due_bytes);
    let last_bytes = progress.last().map(|&(_, readable_bytes)| readable_bytes.min(size_bytes));
    let readable_bytes = if record.outcome == Outcome::Completed { Some(size_bytes) } else { last_bytes };
    // The client compares the bytes of an incomplete play itself, and describes a difference in `hash`.
    checker.require(record.outcome == Outcome::Completed || record.hash.is_none(), Integrity, "wrong_hash");
    match readable_bytes {
        Some(readable_bytes) if record.outcome == Outcome::Interrupted => {
            checker.check_progress(progress, readable_bytes);
        }
        Some(readable_bytes) => {
            let is_published = versions.iter().any(|published| Some(published.version) == record.version);
            checker.require(is_published || record.outcome == Outcome::Completed, ConsistentRecords, "unknown_version");
            checker.check_delivery(versions, progress, readable_bytes);
        }
        None => {}
    }
}

/// Returns the rows of `progress` before `end_s`, and a last one with `size_bytes`. No byte is due after `end_s`, which
/// is equivalent to the remainder arriving then. `completion_s` or `end_s` is finite.
fn list_steps(progress: &[(f64, u64)], completion_s: Option<f64>, end_s: f64, size_bytes: u64) -> Vec<(f64, u64)> {
    let mut steps = progress.to_vec();
    if let Some(completion_s) = completion_s {
        steps.pop();
        steps.push((completion_s, size_bytes));
    }
    steps.retain(|&(time_s, _)| time_s < end_s);
    if steps.last().is_none_or(|&(_, readable_bytes)| readable_bytes < size_bytes) {
        steps.push((end_s, size_bytes));
    }
    steps
}
