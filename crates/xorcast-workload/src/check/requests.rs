//! Promises 1, 2 and 5: compares the clients' records with the publisher's records and the workload.

use std::ops::Range;
use std::path::Path;

use rustc_hash::FxHashMap;

use super::Promise::{Deadline, NoSilentDrop};
use super::envelope::ExcessHistory;
use super::excuses::{Excuse, ExcuseFinder, RunHistory};
use super::playback::{compute_playback_start_s, read_progress};
use super::plays::{PlayEvents, check_play};
use super::radios::list_bus_rates;
use super::remainders::RemainderHistory;
use super::replay::ReplayHistory;
use super::rule_checker::{RuleChecker, extend_deadline_s};
use super::summaries::RequestSummary;
use super::versions::check_versions;
use super::{Findings, Verdict};
use crate::timeline::Timeline;
use crate::{EventKind, Outcome, RequestRecord, VersionRecord, Workload, WorkloadError, read_records};

pub(super) fn check_requests<'a>(
    workload: &Workload,
    directory: &Path,
    records: &'a [RequestRecord],
    replay: &ReplayHistory,
    findings: &mut Findings,
) -> Result<Vec<RequestSummary<'a>>, WorkloadError> {
    let (version_records, progress) = (read_records(directory)?, read_progress(directory)?);
    let versions = check_versions(workload, &version_records, findings);
    let request_count = workload.list_requests().count();
    findings.check_rule(records.len() == request_count, NoSilentDrop, "request_count_mismatch", || {
        format!("requests.csv has {} rows; events.csv has {request_count} requests", records.len())
    });
    // Keyed by phone and clip; a crash has no clip.
    let mut end_times: FxHashMap<_, Vec<f64>> = FxHashMap::default();
    let mut cells: Vec<_> =
        workload.phones.iter().map(|phone| Timeline::new(phone.cell.unwrap_or(phone.ticket_cell))).collect();
    let pauses = list_pauses(workload);
    let mut event_indexes = Vec::new();
    for (index, event) in workload.events.iter().enumerate() {
        match event.kind {
            EventKind::Request { .. } | EventKind::Play { .. } => event_indexes.push(index),
            EventKind::Cancel { phone, clip } => end_times.entry((phone, Some(clip))).or_default().push(event.time_s),
            EventKind::PhoneCrash { phone } => end_times.entry((phone, None)).or_default().push(event.time_s),
            EventKind::Move { phone, cell, .. } => cells[phone].push(event.time_s, cell),
            _ => {}
        }
    }
    let mut late_requests = Vec::new();
    let summarize = |(index, ((start_s, phone, clip), record)): (usize, ((f64, usize, usize), &'a RequestRecord))| {
        let is_before_deadline = |time_s: &f64| (0.0..=workload.scenario.deadline_s).contains(&(time_s - start_s));
        let [cancel_s, crash_s] = [Some(clip), None].map(|clip| {
            let mut times = end_times.get(&(phone, clip)).into_iter().flatten().copied();
            times.find(|&time_s| time_s >= start_s).unwrap_or(f64::INFINITY)
        });
        let abandoned_at_s = Some(cancel_s.min(crash_s)).filter(|time_s| time_s.is_finite());
        let is_abandoned = abandoned_at_s.as_ref().is_some_and(is_before_deadline);
        let own_pauses = pauses.get(&phone).map_or(&[][..], Vec::as_slice);
        let extended_deadline_s = extend_deadline_s(workload, start_s, workload.scenario.deadline_s, own_pauses);
        let cell = cells[phone].get_value(start_s);
        let mut summary = RequestSummary {
            record,
            start_s,
            phone,
            clip,
            cell,
            is_abandoned,
            play: None,
            due_s: start_s + workload.scenario.deadline_s,
            due_bytes: workload.get_rendition_size(clip, record.rendition),
            extended_deadline_s,
            abandoned_at_s,
            startup_s: None,
            abandoned_wait_s: None,
        };
        let versions = versions.get(&(clip, record.rendition)).map_or(&[][..], Vec::as_slice);
        let progress = progress.get(&index).map_or(&[][..], Vec::as_slice);
        let late_count = findings.count_violations(Deadline);
        if workload.events[event_indexes[index]].kind.is_play() {
            let events = PlayEvents { cancel_s, crash_s, pauses: own_pauses };
            check_play(workload, &mut summary, &events, versions, progress, findings);
        } else {
            summary.abandoned_wait_s = abandoned_at_s.filter(|_| is_abandoned).map(|left_s| {
                let end_s = record.finished_at_s.map_or(left_s, |finish_s| finish_s.min(left_s));
                let mut rows = Vec::from_iter(progress.iter().copied().take_while(|&(time_s, _)| time_s <= end_s));
                rows.push((end_s, summary.due_bytes));
                compute_playback_start_s(&rows, end_s, summary.due_bytes, workload.clips[clip].duration_s) - start_s
            });
            summary.startup_s = check_request(workload, &summary, versions, progress, findings);
        }
        if findings.count_violations(Deadline) > late_count {
            late_requests.push(index);
            let (finish_s, rule) = if summary.play.is_some() {
                (progress.iter().find(|row| row.1 >= summary.due_bytes).map(|row| row.0), "late_play")
            } else {
                (record.finished_at_s.filter(|_| record.outcome == Outcome::Completed), "late")
            };
            let (finish_s, timeout_s) = (finish_s.unwrap_or(f64::INFINITY), summary.due_s - start_s);
            if replay.has_delayed_request(
                event_indexes[index],
                finish_s,
                timeout_s,
                workload.scenario.tolerated_stall_s,
            ) {
                findings.attribute_to_replay(Deadline, rule);
            }
        }
        summary
    };
    let summaries: Vec<_> = workload.list_requests().zip(records).enumerate().map(summarize).collect();
    if !late_requests.is_empty() {
        let remainders = RemainderHistory::read(workload, directory, &summaries, &progress)?;
        let run = RunHistory { workload, summaries: &summaries, remainders, cells: &cells, pauses: &pauses };
        explain_late_requests(&run, &late_requests, &mut findings.0[Deadline as usize]);
    }
    Ok(summaries)
}

/// Sets the counts and the `envelope_excess` of `verdict`. `late_requests` has indexes into `run.summaries`.
fn explain_late_requests(run: &RunHistory, late_requests: &[usize], verdict: &mut Verdict) {
    let (history, bus_rates) = (ExcessHistory::new(run.workload), list_bus_rates(run.workload));
    let [excuses_by_sharers, excuses] = [history.apply_sharer_losses(&bus_rates), bus_rates]
        .map(|rates| ExcuseFinder::new(run, rates).find_excuses(late_requests));
    let mut excesses = Vec::new();
    for index in late_requests {
        let excuse = excuses.get(index);
        match excuse {
            Some(Excuse::LostRadio(_) | Excuse::SlowedLink(_)) => verdict.slow_link_count += 1,
            Some(Excuse::FullChannel(..)) => verdict.full_channel_count += 1,
            None => verdict.lost_sharers_count += u64::from(excuses_by_sharers.contains_key(index)),
        }
        let RequestSummary { start_s, due_s, phone, .. } = run.summaries[*index];
        excesses.push(history.describe_excess(start_s, due_s, &run.cells[phone]).or(excuse.map(Excuse::to_string)));
    }
    verdict.envelope_excess = excesses.into_iter().reduce(|first, other| other.and(first)).flatten();
}

/// Returns the periods in which each phone is paused. A crash also ends a pause.
fn list_pauses(workload: &Workload) -> FxHashMap<usize, Vec<Range<f64>>> {
    let mut pauses: FxHashMap<_, Vec<Range<f64>>> = FxHashMap::default();
    for event in &workload.events {
        match event.kind {
            EventKind::PhonePause { phone } => {
                let periods = pauses.entry(phone).or_default();
                if periods.last().is_none_or(|last| last.end.is_finite()) {
                    periods.push(event.time_s..f64::INFINITY);
                }
            }
            EventKind::PhoneResume { phone } | EventKind::PhoneCrash { phone } => {
                if let Some(last) = pauses.get_mut(&phone).and_then(|periods| periods.last_mut()) {
                    last.end = last.end.min(event.time_s);
                }
            }
            _ => {}
        }
    }
    pauses
}

/// Returns the startup time if the request was played: the right bytes of a current version, by the deadline.
fn check_request(
    workload: &Workload,
    summary: &RequestSummary,
    versions: &[&VersionRecord],
    progress: &[(f64, u64)],
    findings: &mut Findings,
) -> Option<f64> {
    let RequestSummary { record, start_s, clip, due_s, due_bytes: size_bytes, .. } = *summary;
    let finish_s = record.finished_at_s.unwrap_or(f64::NEG_INFINITY);
    let mut checker = RuleChecker::new(workload, summary, findings);
    match record.outcome {
        Outcome::Completed => {
            checker.check_delivery(versions, progress, size_bytes);
            checker.require(finish_s <= summary.extended_deadline_s, Deadline, "late");
        }
        Outcome::Refused => checker.check_refusal(),
        Outcome::Cancelled | Outcome::Interrupted => {
            let has_cause =
                summary.abandoned_at_s.is_some_and(|time_s| time_s <= finish_s.min(summary.extended_deadline_s));
            checker.require(summary.is_abandoned || has_cause, Deadline, "late");
        }
        Outcome::Unfinished => checker.require(false, NoSilentDrop, "dropped"),
    }
    let is_played = record.outcome == Outcome::Completed && finish_s <= due_s && checker.has_passed;
    is_played
        .then(|| compute_playback_start_s(progress, finish_s, size_bytes, workload.clips[clip].duration_s) - start_s)
}
