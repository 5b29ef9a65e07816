//! Each key is a linearizable register with one writer, whose delayed writes never override later ones.
//!
//! A read must return the value of a write that has begun before the read's end, and that is no earlier than any
//! write that has been acknowledged, or returned by another read, before the read's start. Assigning the earliest
//! such write to each read, in the order of their starts, finds a valid assignment if there is one.

use std::collections::BTreeMap;

use super::content::Versions;
use super::{Rule, Violations, find_acceptance, find_end};
use crate::record::{ABSENT, Event, FaultKind, Interval, Key, Outcome, Read, Record, RequestKind, Target, Write};

pub fn check_registers(record: &Record, versions: &Versions, violations: &mut Violations) {
    let phone_reads = list_phone_reads(record, versions);
    let mut reads_by_key: BTreeMap<&Key, Vec<&Read>> = BTreeMap::new();
    for read in record.reads.iter().chain(&phone_reads) {
        reads_by_key.entry(&read.key).or_default().push(read);
    }
    for (key, mut reads) in reads_by_key {
        reads.sort_by(|left, right| left.interval.start_s.total_cmp(&right.interval.start_s));
        check_register(record, key, &reads, violations);
    }
}

/// An acceptance reads the clip's version and the phase, and `UnknownClip` reads the clip's absence.
fn list_phone_reads(record: &Record, versions: &Versions) -> Vec<Read> {
    let mut reads = Vec::new();
    for (index, request) in record.requests.iter().enumerate() {
        // An offline play has read the catalog at its confirmation.
        let confirmation = find_acceptance(request).and_then(|acceptance| acceptance.confirmation);
        let start_s = confirmation.map_or(request.sent_s, |confirmation| confirmation.confirmed_at_unix_s);
        let mut add_read = |key, value: &str, end_s| {
            let source = format!("request {index} ({:?} by phone {})", request.kind, request.phone);
            reads.push(Read { key, value: value.into(), interval: Interval::new(start_s, end_s), source });
        };
        let key = Key::Clip(request.clip_id.clone());
        if let Some(acceptance) = find_acceptance(request) {
            if let Some(hash) = versions.get(&(request.clip_id.as_str(), acceptance.version)) {
                add_read(key, hash, acceptance.time_s);
            }
            if request.kind != RequestKind::OfflinePlay {
                add_read(Key::Phase, "live", acceptance.time_s);
            }
        } else if let Some((time_s, Event::Refused { reason, .. })) = find_end(request)
            && reason == "UnknownClip"
            && request.kind != RequestKind::OfflinePlay
            && !record.rights.contains_key(&request.clip_id)
        {
            add_read(key, ABSENT, *time_s);
        }
    }
    reads
}

fn check_register(record: &Record, key: &Key, reads: &[&Read], violations: &mut Violations) {
    let (interval, description) = (Interval::default(), "the initial value".into());
    let initial_write =
        Write { key: key.clone(), value: ABSENT.into(), interval, outcome: Outcome::Confirmed, description };
    let own_writes = record.writes.iter().filter(|write| write.key == *key && write.outcome != Outcome::Rejected);
    let writes: Vec<_> = std::iter::once(&initial_write).chain(own_writes).collect();
    // For each write, the times at which a client has learned that it is in effect.
    let mut known_times: Vec<Vec<f64>> = writes
        .iter()
        .map(|write| Vec::from_iter((write.outcome != Outcome::Unknown).then_some(write.interval.end_s)))
        .collect();
    for read in reads {
        let is_binding = |index: &usize| {
            let known_s = known_times[*index].iter().rev().find(|time_s| **time_s < read.interval.start_s);
            let write = writes[*index];
            known_s.is_some()
                && (write.outcome == Outcome::Confirmed && write.interval.end_s < read.interval.start_s
                    || !can_lose_writes(record, Interval::new(write.interval.start_s, read.interval.end_s)))
        };
        let first_index = (0..writes.len()).rev().find(is_binding).unwrap_or(0);
        let is_source = |index: &usize| {
            writes[*index].value == read.value && writes[*index].interval.start_s <= read.interval.end_s
        };
        if let Some(index) = (first_index..writes.len()).find(is_source) {
            known_times[index].push(read.interval.end_s);
            continue;
        }
        let describe = |write: &Write| {
            let [start_s, end_s] =
                [write.interval.start_s, write.interval.end_s].map(|time_s| time_s - record.load.start_s);
            format!(
                "{:.12} ({:?}, {start_s:.2} to {end_s:.2} s, {:.100})",
                write.value, write.outcome, write.description
            )
        };
        let (rule, value) = match (0..first_index).rev().find(is_source) {
            Some(index) => (Rule::StaleRead, describe(writes[index])),
            None => (Rule::UnwrittenValue, read.value.clone()),
        };
        let description =
            format!("{} read {key:?} = {value} after the write of {}", read.source, describe(writes[first_index]));
        violations.add(rule, read.interval.start_s, description);
    }
}

/// Returns whether a fault in `interval` may undo a write that is not confirmed.
fn can_lose_writes(record: &Record, interval: Interval) -> bool {
    record.faults.iter().any(|fault| {
        use FaultKind::*;
        matches!(fault.target, Target::Replica(_) | Target::Cluster)
            && matches!(fault.kind, EmptyDisk | OldDisk | PowerFailure | Restore)
            && (interval.start_s..=interval.end_s).contains(&fault.interval.start_s)
    })
}
