//! The phones' links: their rate caps, and the late requests that lost their radio on too slow a link.

use std::ops::Range;

use rustc_hash::FxHashMap;
use xorcast_proto::timing::{HANDSHAKE_ROUND_TRIPS, ORIGIN_IDLE_TIMEOUT};
use xorcast_proto::to_bytes_per_second;

use super::summaries::RequestSummary;
use super::{Findings, Promise};
use crate::{EventKind, Outcome, OverdueRecord, Workload};

/// In any interval, a link or a channel carries at most its rate times the duration plus this.
pub(super) const MAX_BURST_S: f64 = 0.25;
/// A segment's deadline on the phone can precede that of its first byte by this much, because segments have whole pieces.
const DEADLINE_TOLERANCE_S: f64 = 0.1;

/// Returns the time of each phone's first event for each clip. A request can report bytes that arrived since then.
pub(super) fn list_first_times(workload: &Workload) -> FxHashMap<(usize, usize), f64> {
    let mut first_times = FxHashMap::default();
    for event in &workload.events {
        if let EventKind::Request { phone, clip }
        | EventKind::Play { phone, clip }
        | EventKind::Prefetch { phone, clip } = event.kind
        {
            first_times.entry((phone, clip)).or_insert(event.time_s);
        }
    }
    first_times
}

pub(super) fn check_link_rates(workload: &Workload, summaries: &[RequestSummary], findings: &mut Findings) {
    let first_times = list_first_times(workload);
    for &RequestSummary { record, phone, clip, .. } in summaries {
        let Some((mbit_s, finish_s)) = workload.phones[phone].link_mbit_s.zip(record.finished_at_s) else { continue };
        let (duration_s, byte_count) = (finish_s - first_times[&(phone, clip)], record.get_source_bytes().origin);
        let is_within_cap = byte_count as f64 <= to_bytes_per_second(mbit_s) * (duration_s + MAX_BURST_S);
        findings.check_rule(is_within_cap, Promise::RateCaps, "link_over_cap", || {
            let label = workload.phone_labels.get_label(record.phone_id);
            format!("phone {label} got {byte_count} origin bytes in {duration_s:.3} s at {mbit_s} Mbit/s")
        });
    }
}

/// One of a phone's requests or plays, when its radio has failed.
pub(super) struct InterruptedRequest<'a> {
    pub summary: &'a RequestSummary<'a>,
    pub readable_bytes: u64,
    /// What the origins had delivered before the loss.
    pub earlier_origin_bytes: u64,
    pub overdue_records: &'a [OverdueRecord],
}

impl InterruptedRequest<'_> {
    /// Returns the bytes that were due by `due_s`, that the phone lacked at the loss, and that the bus had not
    /// delivered by their deadline.
    /// The records have no time for each byte, so this is the smaller of two upper bounds.
    fn count_remaining_bytes(&self, workload: &Workload, due_s: f64) -> f64 {
        let summary = self.summary;
        let size_bytes = workload.get_rendition_size(summary.clip, summary.record.rendition) as f64;
        let bytes = summary.record.get_source_bytes();
        let due_bytes = if summary.play.is_some() && summary.due_s != due_s {
            let position_s = due_s - summary.start_s - workload.scenario.deadline_s;
            size_bytes * (position_s / workload.clips[summary.clip].duration_s).min(1.0)
        } else {
            summary.due_bytes as f64
        };
        let uncached_share = (1.0 - bytes.cache as f64 / size_bytes).max(0.0);
        let unreadable_bytes = (due_bytes - self.readable_bytes as f64).max(0.0) * uncached_share;
        let is_at_deadline = |record: &&OverdueRecord| record.time_s >= summary.due_s - DEADLINE_TOLERANCE_S;
        // Without a record, the bus counts as having delivered all of its bytes in time.
        let record = self.overdue_records.iter().find(is_at_deadline).filter(|_| summary.due_s <= due_s);
        let (missing_bytes, origin_bytes) =
            record.map_or((0, bytes.origin), |record| (record.missing_bytes, record.origin_bytes));
        unreadable_bytes.min((missing_bytes + origin_bytes.saturating_sub(self.earlier_origin_bytes)) as f64)
    }
}

/// Returns whether the link of `late`'s phone, whose radio failed at `loss_s`, could not carry what the phone then
/// lacked by `late.due_s`. `requests` has each of that phone's requests and plays, and `pauses` has its pauses.
pub(super) fn exceeds_link(
    workload: &Workload,
    late: &RequestSummary,
    loss_s: f64,
    pauses: &[Range<f64>],
    requests: &[InterruptedRequest],
) -> bool {
    let Some(mbit_s) = workload.phones[late.phone].link_mbit_s else { return false };
    let is_due = |InterruptedRequest { summary: other, overdue_records, .. }: &&InterruptedRequest| {
        other.start_s + workload.scenario.deadline_s <= late.due_s
            && other.record.finished_at_s > Some(loss_s)
            && (other.record.outcome == Outcome::Completed || other.play.is_some() || !overdue_records.is_empty())
    };
    let has_connected = |InterruptedRequest { summary: other, .. }: &InterruptedRequest| {
        let idle_s = other.record.finished_at_s.map_or(0.0, |finish_s| late.start_s - finish_s);
        other.start_s < late.start_s
            && other.record.get_source_bytes().origin > 0
            && idle_s < ORIGIN_IDLE_TIMEOUT.as_secs_f64()
    };
    // A phone can connect from its acceptance on, unless an earlier request has left it a connection.
    let round_trip_s = workload.get_round_trip_s(late.phone);
    let handshake_count = if requests.iter().any(has_connected) { 0 } else { HANDSHAKE_ROUND_TRIPS };
    let connected_s = late.start_s + f64::from(1 + handshake_count) * round_trip_s;
    // Until a stall has lasted `tolerated_stall_s`, nothing shows that the radio is lost.
    let first_byte_s = connected_s.max(loss_s + workload.scenario.tolerated_stall_s) + round_trip_s;
    // A paused phone reads nothing. A longer pause extends the deadline instead.
    let overlaps = pauses.iter().map(|pause| (pause.end.min(late.due_s) - pause.start.max(first_byte_s)).max(0.0));
    let paused_s = overlaps.sum::<f64>().min(workload.scenario.tolerated_stall_s);
    let duration_s = (late.due_s - first_byte_s - paused_s).max(0.0);
    let remainders = requests.iter().filter(is_due).map(|request| request.count_remaining_bytes(workload, late.due_s));
    remainders.sum::<f64>() > to_bytes_per_second(mbit_s) * duration_s
}
