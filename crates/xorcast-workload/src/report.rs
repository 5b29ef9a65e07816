//! report.json and its text form.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xorcast_proto::Scheme;

use crate::check::check_records;
use crate::{Figures, PlayFigures, Promise, Verdict, Workload, WorkloadError};

pub(crate) const FILE_NAME: &str = "report.json";

/// `Display` prints the figures and each promise's verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub scale: u64,
    pub scheme: Scheme,
    pub overrides: Vec<String>,
    #[serde(flatten)]
    pub figures: Figures,
    pub verdicts: Vec<Verdict>,
    /// Measurements of the harness or the simulator. The checker reads only `lost_hosts`.
    pub statistics: Value,
}

/// The late requests and plays, each in one count. Only the excused ones are outside promise 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LateCounts {
    pub excused_count: u64,
    /// See [`Verdict::lost_sharers_count`].
    pub lost_sharers_count: u64,
    pub other_count: u64,
}

/// The keys of report.json that are not computed from the records.
#[derive(Deserialize)]
struct RunSettings {
    scale: u64,
    scheme: Scheme,
    #[serde(default)]
    overrides: Vec<String>,
    #[serde(default)]
    statistics: Value,
}

impl Report {
    pub(crate) fn new(
        workload: &Workload,
        scheme: Scheme,
        directory: &Path,
        statistics: Value,
    ) -> Result<Self, WorkloadError> {
        let (figures, mut verdicts) = check_records(workload, directory)?;
        for host in statistics["lost_hosts"].as_array().into_iter().flatten().filter_map(Value::as_str) {
            for promise in [Promise::Consent, Promise::RateCaps] {
                verdicts[promise as usize].add_missing_records(&format!("records of {host}"));
            }
        }
        Ok(Self { scale: workload.scale, scheme, overrides: workload.overrides.clone(), figures, verdicts, statistics })
    }

    /// Returns whether no check found a violation.
    pub fn has_passed(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.violations.is_empty())
    }

    /// Returns one line with the count of each broken rule and the longest wait.
    pub fn summarize_violations(&self) -> String {
        let violations = self.verdicts.iter().flat_map(|verdict| &verdict.violations);
        let mut counts: Vec<_> =
            violations.map(|violation| format!("{} x {}", violation.count, violation.rule)).collect();
        let LateCounts { excused_count, lost_sharers_count, .. } = self.count_late_requests();
        counts.extend((excused_count > 0).then(|| format!("{excused_count} excused")));
        counts.extend((lost_sharers_count > 0).then(|| format!("{lost_sharers_count} without sharers")));
        let suffix = self.get_envelope_excess().map(|excess| format!("; outside the envelope: {excess}"));
        format!("{}; longest wait {:.2} s{}", counts.join(", "), self.figures.latency_max_s, suffix.unwrap_or_default())
    }

    /// Returns a limit of the fault envelope that the workload exceeds, if every late request meets such a fault.
    pub fn get_envelope_excess(&self) -> Option<&str> {
        self.verdicts.iter().find_map(|verdict| verdict.envelope_excess.as_deref())
    }

    /// Returns whether each late request has an excuse: a fault after its acceptance has left its link or its channel
    /// too slow for what it then lacked.
    pub fn are_late_requests_on_slow_links(&self) -> bool {
        self.count_violations(Promise::Deadline) == self.count_late_requests().excused_count
    }

    pub fn count_late_requests(&self) -> LateCounts {
        let verdict = &self.verdicts[Promise::Deadline as usize];
        let excused_count = verdict.slow_link_count + verdict.full_channel_count;
        let other_count = self.count_violations(Promise::Deadline) - excused_count - verdict.lost_sharers_count;
        LateCounts { excused_count, lost_sharers_count: verdict.lost_sharers_count, other_count }
    }

    pub fn count_violations(&self, promise: Promise) -> u64 {
        let verdicts = self.verdicts.iter().filter(|verdict| verdict.promise == promise);
        verdicts.flat_map(|verdict| &verdict.violations).map(|violation| violation.count).sum()
    }
}

/// Checks a finished run, with the scale and the overrides in its report.json, followed by `extra_overrides`.
pub fn check_results(
    workload_directory: &Path,
    result_directory: &Path,
    extra_overrides: &[String],
) -> Result<Report, WorkloadError> {
    let path = result_directory.join(FILE_NAME);
    let bytes = std::fs::read(&path).map_err(|error| WorkloadError::from_read(&path, error))?;
    let settings: RunSettings =
        serde_json::from_slice(&bytes).map_err(|error| WorkloadError::from_read(&path, error))?;
    let workload =
        Workload::load(workload_directory, &[&settings.overrides, extra_overrides].concat(), settings.scale)?;
    Report::new(&workload, settings.scheme, result_directory, settings.statistics)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = &self.figures;
        let format_share = |share: f64| xorcast_dashboard::format_percentage(share, 1);
        let format_quantiles = |p50_s, p99_s, max_s| format!("p50 {p50_s:.2} s, p99 {p99_s:.2} s, max {max_s:.2} s");
        let Figures { served_count, request_count, .. } = figures;
        let mut lines = vec![
            ("Scheme", format!("{} at scale {}", self.scheme, self.scale)),
            (
                "Served share",
                format!("{} ({served_count} of {request_count} requests)", format_share(figures.served_share)),
            ),
            ("  by bytes", format_share(figures.served_byte_share)),
            ("  by popularity quartile", figures.served_share_by_quartile.map(format_share).join(", ")),
            ("  in the worst cell", format_share(figures.worst_cell_served_share)),
            ("Played share", format_share(figures.played_share)),
            ("  started within 1 s", format_share(figures.started_share)),
            ("Coded share", format_share(figures.coded_share)),
            ("Origin share", format_share(figures.origin_share)),
            (
                "Refused share",
                format!("{} (slowest in {:.2} s)", format_share(figures.refused_share), figures.slowest_refusal_s),
            ),
            ("Startup time", format_quantiles(figures.startup_p50_s, figures.startup_p99_s, figures.startup_max_s)),
            ("Wait", format_quantiles(figures.latency_p50_s, figures.latency_p99_s, figures.latency_max_s)),
        ];
        if let PlayFigures { play_count: count @ 1.., .. } = figures.plays {
            // A workload of plays alone has no figure of requests.
            lines.truncate(if request_count + figures.abandoned_count == 0 { 1 } else { lines.len() });
            lines.extend([
                ("Smooth share", format!("{} of {count} plays", format_share(figures.plays.smooth_share))),
                ("  mostly by XOR", format_share(figures.plays.coded_play_share)),
                ("Watched share", format_share(figures.plays.watched_share)),
                ("Refused plays", format_share(figures.plays.refused_play_share)),
            ]);
        }
        if (1..*request_count).contains(&figures.low_rtt_request_count) {
            let [served, played] = [figures.low_rtt_served_share, figures.low_rtt_played_share].map(format_share);
            let startup_s = figures.low_rtt_startup_p99_s;
            lines.push((
                "Round trip below 100 ms",
                format!("{served} served, {played} played, startup p99 {startup_s:.2} s"),
            ));
        }
        if let count @ 1.. = figures.abandoned_count {
            let waits = format_quantiles(
                figures.abandoned_wait_p50_s,
                figures.abandoned_wait_p99_s,
                figures.abandoned_wait_max_s,
            );
            lines.push(("Wait before abandoning", format!("{waits} ({count} requests)")));
        }
        if figures.seek_count > 0 {
            let waits = format_quantiles(figures.seek_p50_s, figures.seek_p99_s, figures.seek_max_s);
            lines.push(("Wait after a seek", format!("{waits} ({} seeks)", figures.seek_count)));
        }
        lines.extend(
            figures
                .max_phone_sent_bytes
                .map(|count| ("Most sent by one phone", format!("{:.2} MB", count as f64 / 1e6))),
        );
        for (label, value) in lines {
            writeln!(formatter, "{label:<26}{value}")?;
        }
        for verdict in &self.verdicts {
            let status = verdict.format_status();
            write!(formatter, "\n{:<48}{status}", verdict.promise.get_description())?;
            for violation in &verdict.violations {
                write!(formatter, "\n     {violation}")?;
            }
            if let count @ 1.. = verdict.slow_link_count {
                write!(
                    formatter,
                    "\n     {count} of them lost their radio or a part of their link, which could not carry the remainder"
                )?;
            }
            if let count @ 1.. = verdict.full_channel_count {
                write!(formatter, "\n     {count} of them had a channel that roaming or other traffic had overloaded")?;
            }
            if let count @ 1.. = verdict.lost_sharers_count {
                write!(formatter, "\n     {count} of them lost all sharers of their cell, which is no excuse")?;
            }
            if let Some(excess) = &verdict.envelope_excess {
                write!(formatter, "\n     outside the envelope: {excess}")?;
            }
        }
        Ok(())
    }
}
