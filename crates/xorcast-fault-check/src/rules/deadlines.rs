//! Promise 2, for requests and plays, and the time limit of a decision.

use super::envelope::{DEADLINE_S, has_machine_stall, has_phone_fault, is_within_envelope};
use super::lost_radio::is_excused_by_lost_radio;
use super::{Acceptance, Rule, Violations, find_acceptance, find_end};
use crate::record::{Control, Event, Interval, MIN_MACHINE_STALL_S, NEVER, Record, Request, RequestKind};

/// The manual's 2.8 s, and the longest delay of a process that does not count as a stall of the machine.
const DECISION_TIMEOUT_S: f64 = 2.8 + MIN_MACHINE_STALL_S;

/// Returns the number of accepted requests whose first deadline was within the fault envelope.
pub fn count_checked_deadlines(record: &Record) -> usize {
    let is_checked = |request: &&Request| {
        let end_s = find_end(request).map_or(NEVER, |(time_s, _)| *time_s).min(request.sent_s + DEADLINE_S);
        let interval = Interval::new(request.sent_s, end_s);
        find_acceptance(request).is_some()
            && is_within_envelope(record, request.phone, interval)
            && !is_excused_by_lost_radio(record, request, request.sent_s + DEADLINE_S)
    };
    record.requests.iter().filter(|request| request.kind != RequestKind::OfflinePlay).filter(is_checked).count()
}

pub fn check_deadlines(record: &Record, violations: &mut Violations) {
    for (index, request) in
        record.requests.iter().enumerate().filter(|(_, request)| request.kind != RequestKind::OfflinePlay)
    {
        let decision_s = request.events.first().map_or(NEVER, |(time_s, _)| *time_s);
        let interval = Interval::new(request.sent_s, request.sent_s + DECISION_TIMEOUT_S);
        if decision_s > interval.end_s
            && !has_phone_fault(record, request.phone, interval)
            && !has_machine_stall(record, interval)
        {
            let cause =
                format!("had no decision for {:.2} s: {:?}", decision_s - request.sent_s, request.events.first());
            violations.add_for_request(Rule::SlowDecision, index, request, cause);
        }
        let Some(acceptance) = find_acceptance(request) else { continue };
        let (rule, miss) = match request.kind {
            RequestKind::Play => (Rule::LatePlay, find_late_byte(record, request, acceptance)),
            _ => {
                let (due_s, end_s) = (request.sent_s + DEADLINE_S, get_booking_end(request, request.sent_s));
                (Rule::LateRequest, (end_s > due_s).then_some((due_s, end_s)))
            }
        };
        if let Some((due_s, arrival_s)) = miss
            && is_within_envelope(record, request.phone, Interval::new(request.sent_s, due_s))
            && !is_excused_by_lost_radio(record, request, due_s)
        {
            let cause = format!(
                "was {:.2} s late; {:?}, {:?}",
                arrival_s - due_s,
                acceptance.rendition,
                record.phones[&request.phone]
            );
            violations.add_for_request(rule, index, request, cause);
        }
    }
}

/// Returns when the request has ended, or its fan has next cancelled, paused or resumed it after `start_s`.
fn get_booking_end(request: &Request, start_s: f64) -> f64 {
    let control_s = request.controls.iter().map(|(time_s, _)| *time_s).find(|time_s| *time_s > start_s);
    [find_end(request).map(|(time_s, _)| *time_s), control_s, request.interrupted_s]
        .into_iter()
        .flatten()
        .fold(NEVER, f64::min)
}

/// Returns the deadline and the arrival of the first byte that is late. Clips play at a constant rate.
fn find_late_byte(record: &Record, request: &Request, acceptance: Acceptance) -> Option<(f64, f64)> {
    let duration_s = record.files.iter().find(|file| file.clip_id == request.clip_id)?.duration_s;
    let bytes_per_s = acceptance.size_bytes as f64 / duration_s;
    // A new booking waits for the first segment, so its deadlines count from its event.
    let rebookings = request.controls.iter().filter_map(|&(time_s, control)| {
        let Control::Resume { position_s } = control else { return None };
        let (booking_s, state) = request.events.iter().find_map(|(event_s, event)| match event {
            Event::Booking { state } if *event_s > time_s && state != "released" => Some((*event_s, state)),
            _ => None,
        })?;
        // The position is rounded to a millisecond on the console.
        (state == "booked" && booking_s < get_booking_end(request, time_s)).then_some((booking_s, position_s + 0.01))
    });
    // `readable` covers only a prefix of the clip, so only a reader sees the bytes after a jump.
    let mut arrivals = Vec::new();
    for (time_s, event) in &request.events {
        if let Event::Readable { ranges } = event {
            arrivals.extend(ranges.iter().map(|range| (*time_s, range.clone())));
        }
    }
    for body in &request.bodies {
        arrivals.extend(body.chunks.iter().map(|&(time_s, end_offset)| (time_s, body.offset..end_offset)));
    }
    arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
    std::iter::once((request.sent_s, 0.0)).chain(rebookings).find_map(|(start_s, position_s)| {
        let (end_s, mut offset) = (get_booking_end(request, start_s), (position_s * bytes_per_s) as u64);
        let mut readable_ranges = Vec::new();
        for (time_s, range) in arrivals.iter().filter(|(time_s, _)| *time_s < end_s).chain([&(end_s, 0..0)]) {
            let due_s = start_s + DEADLINE_S + offset as f64 / bytes_per_s - position_s;
            if offset < acceptance.size_bytes && *time_s > due_s {
                return Some((due_s, *time_s));
            }
            readable_ranges.push(range);
            while let Some(range) = readable_ranges.iter().find(|range| range.contains(&offset)) {
                offset = range.end;
            }
        }
        None
    })
}
