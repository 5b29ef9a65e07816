//! What the checks of requests and of plays share.

use std::ops::Range;

use super::Promise::{ConsistentRecords, Integrity, NoSilentDrop};
use super::playback::is_progress_valid;
use super::summaries::RequestSummary;
use super::versions::get_publish_time_s;
use super::{EVENT_TOLERANCE_S, Findings, Promise, TIME_RESOLUTION_S};
use crate::{Outcome, VersionRecord, Workload};

/// Applies the rules that requests and plays have in common to one record.
pub(super) struct RuleChecker<'a> {
    workload: &'a Workload,
    summary: RequestSummary<'a>,
    findings: &'a mut Findings,
    /// The end of a violation's description.
    details: String,
    pub has_passed: bool,
}

impl<'a> RuleChecker<'a> {
    /// Checks that the record belongs to its event.
    pub fn new(workload: &'a Workload, summary: &RequestSummary<'a>, findings: &'a mut Findings) -> Self {
        let RequestSummary { record, phone, clip, .. } = *summary;
        let mut checker = Self { workload, summary: *summary, findings, details: String::new(), has_passed: true };
        let is_in_order = record.phone_id == workload.phones[phone].id && record.clip_id == workload.clips[clip].id;
        checker.require(is_in_order, ConsistentRecords, "request_order_mismatch");
        checker
    }

    pub fn add_details(&mut self, details: String) {
        self.details = details;
    }

    pub fn require(&mut self, is_satisfied: bool, promise: Promise, rule: &str) {
        let (workload, RequestSummary { record, start_s, phone, clip, cell, .. }) = (self.workload, self.summary);
        self.has_passed &= is_satisfied;
        self.findings.check_rule(is_satisfied, promise, rule, || {
            let ending = record.finished_at_s.map(|time_s| format!(" at {time_s:.3} s")).unwrap_or_default();
            let (clip_id, outcome, details) = (&workload.clips[clip].id, record.outcome, &self.details);
            let label = workload.phone_labels.get_label(workload.phones[phone].id);
            format!("phone {label} in cell {cell} requested {clip_id:?} at {start_s} s: {outcome:?}{ending}{details}")
        });
    }

    pub fn check_refusal(&mut self) {
        let RequestSummary { record, start_s, .. } = self.summary;
        let is_prompt = record.decided_at_s.is_some_and(|time_s| time_s - start_s <= MAX_REFUSAL_DELAY_S);
        self.require(is_prompt, NoSilentDrop, "slow_refusal");
    }

    /// Checks the version, the sources of `readable_bytes` and, after a completion, the hash.
    pub fn check_delivery(&mut self, versions: &[&VersionRecord], progress: &[(f64, u64)], readable_bytes: u64) {
        let RequestSummary { record, start_s, .. } = self.summary;
        let version = record.version.unwrap_or(0);
        let published = versions.iter().find(|published| published.version == version);
        let has_right_hash = published.is_some_and(|published| Some(&published.hash) == record.hash.as_ref());
        self.require(has_right_hash || record.outcome != Outcome::Completed, Integrity, "wrong_hash");
        let is_stale = versions.iter().any(|other| other.version > version && get_publish_time_s(other) < start_s);
        self.require(!is_stale, Integrity, "stale_version");
        let earliest_s = published.map_or(start_s, |published| get_publish_time_s(published).max(start_s));
        self.require(record.finished_at_s >= Some(earliest_s), ConsistentRecords, "invalid_finish_time");
        let bytes = record.get_source_bytes();
        let byte_count = [bytes.cache, bytes.origin, bytes.xor, bytes.plain].into_iter().fold(0, u64::saturating_add);
        self.require(byte_count >= readable_bytes, ConsistentRecords, "missing_bytes");
        self.check_progress(progress, readable_bytes);
    }

    pub fn check_progress(&mut self, progress: &[(f64, u64)], readable_bytes: u64) {
        let RequestSummary { record, start_s, .. } = self.summary;
        let finish_s = record.finished_at_s.unwrap_or(f64::NEG_INFINITY);
        let is_valid = is_progress_valid(progress, start_s, finish_s, readable_bytes);
        self.require(is_valid, ConsistentRecords, "invalid_playback_record");
    }
}

/// A smaller `tolerated_stall_s` does not loosen the check.
pub(super) const MIN_TOLERATED_STALL_S: f64 = 1.5;
pub(crate) const MAX_REFUSAL_DELAY_S: f64 = 3.0 + EVENT_TOLERANCE_S;

/// Returns [`RequestSummary::extended_deadline_s`] for a deadline of `deadline_s`. `pauses` are in time order.
pub(super) fn extend_deadline_s(workload: &Workload, start_s: f64, deadline_s: f64, pauses: &[Range<f64>]) -> f64 {
    let max_stall_s = workload.scenario.tolerated_stall_s.max(MIN_TOLERATED_STALL_S) + TIME_RESOLUTION_S;
    let mut paused_s = 0.0;
    let get_deadline_s = |paused_s: f64| start_s + deadline_s + if paused_s > max_stall_s { paused_s } else { 0.0 };
    for pause in pauses.iter().filter(|pause| pause.start >= start_s) {
        if pause.start <= get_deadline_s(paused_s) {
            paused_s += pause.end - pause.start;
        }
    }
    get_deadline_s(paused_s)
}
