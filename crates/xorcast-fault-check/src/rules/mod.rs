//! The promises, as functions of a [`Record`]. Their limits are the manual's.

mod consent;
mod content;
mod deadlines;
mod envelope;
mod lifecycle;
mod lost_radio;
mod placement;
mod rates;
mod registers;
mod rights;
#[cfg(test)]
mod tests;

pub use deadlines::count_checked_deadlines;

use crate::record::{Confirmation, Event, Record, Rendition, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// The gateway has served bytes that are not those of the accepted version and rendition.
    WrongBytes,
    /// One version number has had two files.
    VersionConflict,
    /// A read or an acceptance has returned an overwritten value: a write is lost, or a delayed one has overridden it.
    StaleRead,
    /// A read has returned a value that nobody has written, or whose write was rejected.
    UnwrittenValue,
    EmbargoBroken,
    RevokedPhoneAccepted,
    /// An offline play has started after the expiry of its clip or of its confirmation, or has understated its age.
    OutdatedOfflinePlay,
    PlacementForgotten,
    FrameWithoutConsent,
    /// An order has come over one lease after an opt-out or a suspension.
    OrderAfterLease,
    /// A request has no end, or has failed without a documented cause.
    DroppedRequest,
    /// A request's events contradict each other or its options.
    InvalidResponse,
    OriginOverCap,
    BusOverCap,
    UnexpectedExit,
    /// A runbook has failed, or the cluster has not recovered by itself.
    FailedStep,
    /// The run has served no request, so it shows nothing.
    EmptyRecord,
    LateRequest,
    LatePlay,
    SlowDecision,
    LateExpiry,
    /// An order has come after the opt-out has had time to arrive.
    OrderAfterOptOut,
}

impl Rule {
    /// Returns whether a lack of CPU can break the rule.
    pub fn is_time_limit(self) -> bool {
        self >= Self::LateRequest
    }
}

#[derive(Debug)]
pub struct Violation {
    pub rule: Rule,
    pub time_s: f64,
    pub description: String,
}

#[derive(Default)]
struct Violations(Vec<Violation>);

impl Violations {
    fn add(&mut self, rule: Rule, time_s: f64, description: String) {
        self.0.push(Violation { rule, time_s, description });
    }

    fn add_for_request(&mut self, rule: Rule, index: usize, request: &Request, cause: String) {
        let Request { phone, clip_id, kind, .. } = request;
        self.add(rule, request.sent_s, format!("request {index} ({kind:?} of {clip_id} by phone {phone}) {cause}"));
    }
}

pub fn check_record(record: &Record) -> Vec<Violation> {
    let mut violations = Violations::default();
    let versions = content::check_content(record, &mut violations);
    registers::check_registers(record, &versions, &mut violations);
    rights::check_rights(record, &mut violations);
    placement::check_placement(record, &mut violations);
    consent::check_consent(record, &mut violations);
    lifecycle::check_lifecycles(record, &mut violations);
    deadlines::check_deadlines(record, &mut violations);
    rates::check_rates(record, &mut violations);
    for (rule, failures) in [(Rule::UnexpectedExit, &record.exits), (Rule::FailedStep, &record.failed_steps)] {
        failures.iter().for_each(|failure| violations.add(rule, failure.time_s, failure.description.clone()));
    }
    if !record.requests.iter().flat_map(|request| &request.bodies).any(|body| body.received_bytes > 0) {
        violations.add(Rule::EmptyRecord, record.load.start_s, "no request has received a byte".into());
    }
    violations.0
}

#[derive(Clone, Copy)]
struct Acceptance {
    time_s: f64,
    version: u32,
    size_bytes: u64,
    rendition: Rendition,
    confirmation: Option<Confirmation>,
}

fn find_acceptance(request: &Request) -> Option<Acceptance> {
    request.events.iter().find_map(|(time_s, event)| match *event {
        Event::Accepted { version, size_bytes, rendition, confirmation, .. } => {
            Some(Acceptance { time_s: *time_s, version, size_bytes, rendition, confirmation })
        }
        _ => None,
    })
}

fn find_end(request: &Request) -> Option<&(f64, Event)> {
    request.events.iter().find(|(_, event)| event.is_final())
}
