//! The promise checker. It reads only the workload and the result files, never the state of the system under test.

mod channels;
mod envelope;
mod excuses;
pub(crate) mod figures;
mod links;
mod opt_outs;
mod placement;
mod playback;
mod plays;
mod radios;
mod remainders;
mod replay;
mod requests;
mod rule_checker;
mod summaries;
mod traffic;
mod versions;

use std::path::Path;

use serde::{Deserialize, Serialize};

pub(crate) use playback::{INITIAL_BUFFER_S, STARTUP_TARGET_S};
pub(crate) use rule_checker::MAX_REFUSAL_DELAY_S;
pub(crate) use summaries::RequestSummary;

use self::replay::ReplayHistory;
use crate::{Figures, Workload, WorkloadError, read_records};

/// A real process replays an event up to this long after its nominal time.
pub(crate) const EVENT_TOLERANCE_S: f64 = 0.25;

/// Sums and differences of event times are exact to this.
const TIME_RESOLUTION_S: f64 = 5e-7;

/// The five promises, and the two conditions under which the figures are meaningful.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Integrity,
    Deadline,
    DurablePlacement,
    Consent,
    NoSilentDrop,
    RateCaps,
    ConsistentRecords,
}

impl Promise {
    pub const ALL: [Self; 7] = [
        Self::Integrity,
        Self::Deadline,
        Self::DurablePlacement,
        Self::Consent,
        Self::NoSilentDrop,
        Self::RateCaps,
        Self::ConsistentRecords,
    ];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Integrity => "1. Completed clips match the published hash",
            Self::Deadline => "2. Accepted requests complete by the deadline",
            Self::DurablePlacement => "3. Acknowledged placement is never forgotten",
            Self::Consent => "4. Opted-out phones are never scheduled",
            Self::NoSilentDrop => "5. No request is silently dropped",
            Self::RateCaps => "Bus and origin stay under their rate caps",
            Self::ConsistentRecords => "The records agree with each other",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub promise: Promise,
    /// False if any rule of this promise was skipped.
    pub is_checked: bool,
    /// The records whose absence caused that.
    #[serde(default)]
    pub missing_records: Vec<String>,
    pub violations: Vec<Violation>,
    /// A limit of the fault envelope that the workload exceeds, if every late request meets such a fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub envelope_excess: Option<String>,
    /// The late requests whose link could not carry what they lacked when it slowed or when they lost their radio.
    #[serde(default)]
    pub slow_link_count: u64,
    /// The further late requests whose channel no order of service could have saved, after roaming or other traffic.
    #[serde(default)]
    pub full_channel_count: u64,
    /// The further late requests that would be among those if the loss of all of a cell's sharers were that of its
    /// radio. The promise covers them.
    #[serde(default)]
    pub lost_sharers_count: u64,
}

impl Verdict {
    pub(crate) fn add_missing_records(&mut self, description: &str) {
        self.is_checked = false;
        self.missing_records.push(description.to_owned());
    }

    /// Returns `FAIL`, `pass`, or the reason that the promise was not checked.
    pub(crate) fn format_status(&self) -> String {
        match (self.violations.is_empty(), self.is_checked) {
            (false, _) => "FAIL".to_owned(),
            (true, true) => "pass".to_owned(),
            (true, false) => format!("not checked (no {})", self.missing_records.join(", no ")),
        }
    }
}

/// All failures of one rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub rule: String,
    pub count: u64,
    /// The part of `count` that follows from a late replay or a host's stall. These failures count like the others.
    #[serde(default)]
    pub late_replay_count: u64,
    /// Describes the first failure.
    pub example: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} x {}", self.count, self.rule)?;
        if self.late_replay_count > 0 {
            write!(formatter, " ({} after a late replay or a host's stall)", self.late_replay_count)?;
        }
        write!(formatter, ", first: {}", self.example)
    }
}

/// The verdicts so far, in the order of [`Promise::ALL`].
struct Findings(Vec<Verdict>);

impl Findings {
    fn new() -> Self {
        Self(
            Promise::ALL
                .map(|promise| Verdict {
                    promise,
                    is_checked: true,
                    missing_records: Vec::new(),
                    violations: Vec::new(),
                    envelope_excess: None,
                    slow_link_count: 0,
                    full_channel_count: 0,
                    lost_sharers_count: 0,
                })
                .into(),
        )
    }

    /// Marks `promises` as not checked unless `has_file`.
    fn require_file(&mut self, has_file: bool, file_name: &str, promises: &[Promise]) {
        for &promise in promises.iter().filter(|_| !has_file) {
            self.0[promise as usize].add_missing_records(file_name);
        }
    }

    fn count_violations(&self, promise: Promise) -> u64 {
        self.0[promise as usize].violations.iter().map(|violation| violation.count).sum()
    }

    /// Records a violation of `rule` unless `is_satisfied`.
    fn check_rule(&mut self, is_satisfied: bool, promise: Promise, rule: &str, describe: impl FnOnce() -> String) {
        if is_satisfied {
            return;
        }
        let violations = &mut self.0[promise as usize].violations;
        match violations.iter_mut().find(|violation| violation.rule == rule) {
            Some(violation) => violation.count += 1,
            None => violations.push(Violation {
                rule: rule.to_owned(),
                count: 1,
                late_replay_count: 0,
                example: describe(),
            }),
        }
    }

    /// Marks the last failure of `rule` as following from a late replay.
    fn attribute_to_replay(&mut self, promise: Promise, rule: &str) {
        let violations = self.0[promise as usize].violations.iter_mut();
        violations.filter(|violation| violation.rule == rule).for_each(|violation| violation.late_replay_count += 1);
    }
}

/// Classifies the requests, and discards the findings.
pub(crate) fn summarize_requests<'a>(
    workload: &Workload,
    directory: &Path,
    records: &'a [crate::RequestRecord],
) -> Result<Vec<RequestSummary<'a>>, WorkloadError> {
    requests::check_requests(workload, directory, records, &ReplayHistory::default(), &mut Findings::new())
}

/// Checks the records in `directory` and computes the figures.
pub(crate) fn check_records(workload: &Workload, directory: &Path) -> Result<(Figures, Vec<Verdict>), WorkloadError> {
    let mut findings = Findings::new();
    let (requests, replay) = (read_records(directory)?, ReplayHistory::read(directory)?);
    let summaries = requests::check_requests(workload, directory, &requests, &replay, &mut findings)?;
    let mut figures = Figures::from_summaries(workload, &summaries);
    traffic::check_traffic(workload, directory, &replay, &mut figures, &mut findings)?;
    links::check_link_rates(workload, &summaries, &mut findings);
    channels::check_channel_rates(workload, &summaries, &mut findings);
    figures.set_seek_waits(playback::check_seeks(directory, &requests, &mut findings)?);
    placement::check_placement(&workload.phone_labels, directory, &mut findings)?;
    Ok((figures, findings.0))
}
