//! Keeps a test that is expected to fail on lateness from accepting any other violation.

use xorcast_sim::has_schedule_failed;
use xorcast_workload::Report;

/// Returns whether a request or play is late without an excuse. Panics if `report` violates any other rule.
pub fn check_lateness(report: &Report) -> bool {
    let mut violations = report.verdicts.iter().flat_map(|verdict| &verdict.violations);
    let has_only_lateness = violations.all(|violation| matches!(violation.rule.as_str(), "late" | "late_play"));
    assert!(has_only_lateness, "a rule other than late and late_play is violated:\n{report}");
    has_schedule_failed(report, true)
}
