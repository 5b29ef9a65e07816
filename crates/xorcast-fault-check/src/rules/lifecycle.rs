//! Promise 5: a request is refused or accepted, and an accepted one ends only as the manual lists.

use super::{Rule, Violations, find_acceptance, find_end};
use crate::record::{ABSENT, Control, Event, FaultKind, Key, Record, Rendition, Request, Target};

pub fn check_lifecycles(record: &Record, violations: &mut Violations) {
    for (index, request) in record.requests.iter().enumerate() {
        if let Some(cause) = find_contradiction(request) {
            violations.add_for_request(Rule::InvalidResponse, index, request, cause);
        }
        if let Some(cause) = find_drop(record, request) {
            violations.add_for_request(Rule::DroppedRequest, index, request, cause);
        }
    }
}

fn find_contradiction(request: &Request) -> Option<String> {
    let count_events =
        |is_counted: fn(&Event) -> bool| request.events.iter().filter(|(_, event)| is_counted(event)).count();
    if count_events(Event::is_final) > 1 || count_events(|event| matches!(event, Event::Accepted { .. })) > 1 {
        return Some("has two acceptances or two ends".into());
    }
    let acceptance = find_acceptance(request).map(|acceptance| (acceptance.version, acceptance.rendition));
    if matches!(acceptance, Some((_, Rendition::Low))) && !request.allows_low_rendition {
        return Some("got a low rendition that it has not allowed".into());
    }
    match &find_end(request)?.1 {
        Event::Completed { version, rendition, .. } if acceptance != Some((*version, *rendition)) => {
            Some(format!("was accepted as {acceptance:?}, and completed as version {version}, {rendition:?}"))
        }
        Event::Refused { reason, retry_after_ms }
            if retry_after_ms.is_none() != matches!(&**reason, "UnknownClip" | "Closed") =>
        {
            Some(format!("was refused as {reason} with the retry time {retry_after_ms:?}"))
        }
        _ => None,
    }
}

fn find_drop(record: &Record, request: &Request) -> Option<String> {
    if request.interrupted_s.is_some() {
        return None;
    }
    let Some((end_s, end)) = find_end(request) else {
        return Some(format!("has no end; its last event is {:?}", request.events.last()));
    };
    let is_revoked = record.writes.iter().any(|write| {
        write.key == Key::PhoneToken(request.phone) && write.value == ABSENT && write.interval.start_s < *end_s
    });
    let is_cancelled = request.controls.iter().any(|(_, control)| *control == Control::Cancel);
    match end {
        Event::Failed { message } if !is_revoked => Some(format!("failed: {message}")),
        Event::Refused { reason, .. } if find_acceptance(request).is_some() => {
            Some(format!("was accepted, and then refused as {reason}"))
        }
        Event::Cancelled if !is_cancelled => Some("was cancelled by the phone".into()),
        Event::NotPlayableOffline { reason } if find_acceptance(request).is_some() && reason != "incomplete" => {
            Some(format!("was accepted, and then ended as {reason}"))
        }
        Event::Completed { .. } if request.controls.is_empty() => request.bodies.iter().find_map(|body| {
            let is_killed = record.faults.iter().any(|fault| {
                fault.target == Target::Phone(request.phone)
                    && matches!(fault.kind, FaultKind::Kill | FaultKind::EmptyDisk | FaultKind::OldDisk)
                    && fault.interval.overlaps(body.interval)
            });
            Some(format!("completed, but its URL failed: {}", body.error.as_ref().filter(|_| !is_killed)?))
        }),
        _ => None,
    }
}
