//! The manual's exception for a phone that loses its radio: the radio fails after the acceptance, and the phone's link
//! or channel cannot carry what was missing at that time. Nothing here reads what arrived after the fault.

use super::envelope::{DEADLINE_S, TOLERATED_STALL_S};
use super::{find_acceptance, find_end};
use crate::record::{Event, Fault, Record, Request, RequestKind, Target};

/// The playback times at which the manual's first segments end. A play needs each segment as a whole.
const SEGMENT_END_TIMES_S: [f64; 4] = [1.1, 3.2, 8.0, 18.2];

/// Returns whether the exception applies to the deadline `due_s` of the accepted `request`.
pub fn is_excused_by_lost_radio(record: &Record, request: &Request, due_s: f64) -> bool {
    let Some(phone) = record.phones.get(&request.phone) else { return false };
    // Only a completion has the cached bytes. A fan can leave a play before that.
    if request.kind != RequestKind::Play && !matches!(find_end(request), Some((_, Event::Completed { .. }))) {
        return false;
    }
    let is_excuse = |fault: &Fault| {
        let fault_s = fault.interval.start_s;
        // Until a stall has lasted `TOLERATED_STALL_S`, nothing shows that the radio is lost.
        let duration_s = due_s - fault_s - TOLERATED_STALL_S - phone.round_trip_s;
        // Its return takes as long to notice.
        let bus_mbit = record.bus_mbit_s * (due_s - fault.interval.end_s - TOLERATED_STALL_S).max(0.0);
        let exceeds_rate = |mbit_s: f64, shares_path: &dyn Fn(&Request) -> bool| {
            let requests = record.requests.iter().filter(|other| shares_path(other) && is_open(record, other, fault_s));
            let missing_bytes: f64 = requests.map(|other| count_missing_bytes(record, other, fault_s, due_s)).sum();
            missing_bytes * 8e-6 > mbit_s * duration_s + bus_mbit
        };
        let shares_channel = |other: &Request| {
            let cell = record.phones.get(&other.phone).map(|phone| phone.cell);
            other.channel == request.channel && cell == Some(phone.cell)
        };
        fault.target == Target::Radio(phone.cell)
            && fault.interval.get_duration() > TOLERATED_STALL_S
            && fault_s + TOLERATED_STALL_S + phone.round_trip_s < due_s
            && is_open(record, request, fault_s)
            && (exceeds_rate(phone.link_mbit_s, &|other| other.phone == request.phone)
                || (request.channel.is_some() && exceeds_rate(record.channel_mbit_s, &shares_channel)))
    };
    record.faults.iter().any(is_excuse)
}

/// Returns whether the planner has accepted `request` by `time_s`, and it has not ended.
fn is_open(record: &Record, request: &Request, time_s: f64) -> bool {
    let round_trip_s = record.phones.get(&request.phone).map_or(0.0, |phone| phone.round_trip_s);
    let accepted_s = find_acceptance(request).map(|acceptance| request.sent_s.max(acceptance.time_s - round_trip_s));
    request.kind != RequestKind::OfflinePlay
        && accepted_s.is_some_and(|accepted_s| accepted_s <= time_s)
        && find_end(request).is_none_or(|(end_s, _)| time_s < *end_s)
        && request.interrupted_s.is_none_or(|end_s| time_s < end_s)
}

/// Returns the bytes that `request` must have by `due_s`, and that are neither cached nor readable at `time_s`.
fn count_missing_bytes(record: &Record, request: &Request, time_s: f64, due_s: f64) -> f64 {
    let size_bytes = find_acceptance(request).map_or(0, |acceptance| acceptance.size_bytes) as f64;
    let left_s = request.controls.iter().map(|(control_s, _)| *control_s).find(|control_s| *control_s > time_s);
    let position_s = left_s.map_or(due_s, |left_s| left_s.min(due_s)) - (request.sent_s + DEADLINE_S);
    let file = record.files.iter().find(|file| file.clip_id == request.clip_id);
    let due_share = match file.filter(|_| request.kind == RequestKind::Play) {
        _ if position_s < 0.0 => 0.0,
        Some(file) => {
            let end_s = SEGMENT_END_TIMES_S.into_iter().find(|&end_s| end_s > position_s);
            end_s.map_or(1.0, |end_s| (end_s / file.duration_s).min(1.0))
        }
        None => 1.0,
    };
    let (mut readable_bytes, mut cache_bytes) = (0, 0);
    for (event_s, event) in &request.events {
        match event {
            Event::Readable { ranges } if *event_s <= time_s => {
                for range in ranges {
                    readable_bytes =
                        if range.start <= readable_bytes { range.end.max(readable_bytes) } else { readable_bytes };
                }
            }
            Event::Completed { sources: Some(sources), .. } => cache_bytes = sources.get("cache").copied().unwrap_or(0),
            _ => {}
        }
    }
    (due_share * size_bytes - readable_bytes as f64).max(0.0) * (1.0 - cache_bytes as f64 / size_bytes).max(0.0)
}
