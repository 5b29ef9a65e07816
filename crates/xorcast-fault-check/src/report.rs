//! The output of a check: what the record covers, and the violations.

use std::collections::BTreeMap;

use crate::record::{Event, Record};
use crate::rules::{Rule, check_record, count_checked_deadlines};

const MAX_EXAMPLES_PER_RULE: usize = 5;

/// Returns whether no violation counts.
pub fn print_report(record: &Record, is_safety_only: bool) -> bool {
    let get_outcome =
        |events: &[(f64, Event)]| match events.iter().map(|(_, event)| event).find(|event| event.is_final()) {
            Some(Event::Completed { rendition, .. }) => format!("completed ({rendition:?})"),
            Some(Event::Refused { reason, .. }) => format!("refused ({reason})"),
            Some(Event::NotPlayableOffline { reason }) => format!("not playable offline ({reason})"),
            Some(Event::Cancelled) => "cancelled".into(),
            Some(_) => "failed".into(),
            None => "without an end".into(),
        };
    print_counts("Requests", record.requests.iter().map(|request| (get_outcome(&request.events), 1)));
    let sources = record.requests.iter().flat_map(|request| &request.events).filter_map(|(_, event)| match event {
        Event::Completed { sources, .. } => sources.clone(),
        _ => None,
    });
    print_counts("Kilobytes by source", sources.flatten().map(|(source, bytes)| (source, bytes / 1000)));
    print_counts("Writes", record.writes.iter().map(|write| (format!("{:?}", write.outcome), 1)));
    print_counts("Faults", record.faults.iter().map(|fault| (format!("{:?}", fault.kind), 1)));
    println!(
        "Checked: {} reads, {} deadlines, {} placement reports, {} opt-outs, {} orders, {} transmissions. Stalls of the \
         machine: {}",
        record.reads.len(),
        count_checked_deadlines(record),
        record.acknowledgments.len(),
        record.opt_outs.len(),
        record.orders.values().map(Vec::len).sum::<usize>(),
        record.transmissions.values().map(Vec::len).sum::<usize>(),
        record.machine_stalls.len(),
    );
    let mut violations: BTreeMap<Rule, Vec<_>> = BTreeMap::new();
    for violation in check_record(record) {
        violations.entry(violation.rule).or_default().push(violation);
    }
    let is_counted = |rule: &Rule| !(is_safety_only && rule.is_time_limit());
    for (rule, violations) in &violations {
        println!("{} {rule:?}: {}", if is_counted(rule) { "BROKEN" } else { "not counted:" }, violations.len());
        for violation in violations.iter().take(MAX_EXAMPLES_PER_RULE) {
            println!("  at {:.2} s: {}", violation.time_s - record.load.start_s, violation.description);
        }
    }
    let is_success = !violations.keys().any(is_counted);
    if is_success {
        println!("No promise is broken.");
    }
    is_success
}

fn print_counts(title: &str, items: impl Iterator<Item = (String, u64)>) {
    let mut counts: BTreeMap<String, u64> = BTreeMap::new();
    items.for_each(|(name, count)| *counts.entry(name).or_default() += count);
    println!(
        "{title}: {}",
        counts.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", ")
    );
}
