//! Promise 3: the coordinator never forgets a report that it has confirmed.

use super::{Rule, Violations};
use crate::record::{ABSENT, FaultKind, Interval, Key, Placement, Record, Target};

pub fn check_placement(record: &Record, violations: &mut Violations) {
    for read in &record.placement_reads {
        let is_earlier =
            |report: &&Placement| report.phone == read.phone && report.interval.end_s < read.interval.start_s;
        let Some(report) = record.acknowledgments.iter().rfind(is_earlier) else { continue };
        let is_erased = record.writes.iter().any(|write| {
            write.key == Key::PhoneRecord(read.phone)
                && write.value == ABSENT
                && write.interval.start_s < read.interval.end_s
        });
        // A phone that has lost its disk reports again what it has, and need not continue its sequence.
        let has_lost_disk = record.faults.iter().any(|fault| {
            fault.target == Target::Phone(read.phone)
                && matches!(fault.kind, FaultKind::EmptyDisk | FaultKind::OldDisk)
                && fault.interval.overlaps(Interval::new(report.interval.end_s, read.interval.end_s))
        });
        if is_erased || has_lost_disk {
            continue;
        }
        // A record may lack a holding, whose version has been replaced or taken down, but has no other value for it.
        let has_conflict = report
            .holdings
            .iter()
            .any(|holding| read.holdings.iter().any(|other| other.content == holding.content && other != holding));
        let is_cleared =
            read.holdings.is_empty() && report.holdings.iter().filter(|holding| holding.prefix_length > 0).count() > 8;
        if read.sequence < report.sequence || read.sequence == report.sequence && (has_conflict || is_cleared) {
            violations.add(
                Rule::PlacementForgotten,
                read.interval.start_s,
                format!(
                    "phone {} has the sequence {:?} with {} holdings after the confirmation of {:?}",
                    read.phone,
                    read.sequence,
                    read.holdings.len(),
                    report.sequence
                ),
            );
        }
    }
}
