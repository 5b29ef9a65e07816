//! The totals of the phones' reports. A report counts once, however often and through whichever replica it arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, DurationHistogram, ReplicaIndex, RequestCounts, Timestamp};

use super::VenueState;
use super::demand::Demand;
use super::match_history::figures::PastFigures;
use super::match_history::{MatchHistory, MatchRecord};
use crate::AnonymousReport;

/// A duplicate is recognized until at least this many other reports have been recorded.
const TAG_GENERATION_SIZE: usize = 1 << 16;

/// A `match_ended_at` that is further ahead of a batch of reports shows that the clocks have been corrected backwards.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(10);

/// The requests since the last match ended, which is when the phase returned to `placement`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct MatchTotals {
    by_cell: BTreeMap<CellId, RequestCounts>,
    by_clip: BTreeMap<String, RequestCounts>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RequestTotals {
    match_number: u64,
    current_match: MatchTotals,
    /// Over all matches, by the replica that proposed the report.
    by_replica: BTreeMap<ReplicaIndex, RequestCounts>,
    /// The newer generation first.
    report_tags: [FxHashSet<u64>; 2],
    pub(super) demand: Demand,
    pub(super) history: MatchHistory,
    #[serde(default)]
    pub(super) past_figures: PastFigures,
    /// When the last match ended. An earlier request does not count in the current one.
    pub(super) match_ended_at: Timestamp,
}

impl RequestTotals {
    pub(super) fn record_reports(&mut self, replica: ReplicaIndex, now: Timestamp, reports: &[AnonymousReport]) {
        self.demand.decay_counts(now);
        if self.match_ended_at > now + MAX_COMMIT_DELAY {
            self.match_ended_at = Timestamp::default();
        }
        for &AnonymousReport { report_tag, viewer_tag, ref clip_id, cell, stage, requested_at } in reports {
            if !self.insert_tag(report_tag) {
                continue;
            }
            self.by_replica.entry(replica).or_default().record_stage(stage);
            if requested_at < self.match_ended_at {
                continue;
            }
            self.current_match.by_cell.entry(cell).or_default().record_stage(stage);
            if let Some(clip_id) = clip_id {
                self.current_match.by_clip.entry(clip_id.clone()).or_default().record_stage(stage);
                self.demand.record_stage(now, viewer_tag, clip_id, cell, stage);
            }
        }
    }

    /// Returns whether `tag` is new.
    fn insert_tag(&mut self, tag: u64) -> bool {
        let [newer, older] = &mut self.report_tags;
        let is_new = !older.contains(&tag) && newer.insert(tag);
        if newer.len() == TAG_GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        is_new
    }

    pub(super) fn end_match(&mut self) {
        self.history.add_match(self.build_match_record());
        self.match_number += 1;
        self.current_match = MatchTotals::default();
        self.demand = Demand::default();
    }

    /// Returns the current match's counts so far.
    pub(super) fn build_match_record(&self) -> MatchRecord {
        self.demand.build_match_record(self.match_number + 1)
    }
}

impl VenueState {
    /// Returns the current match's totals, indexed by cell.
    pub fn list_cell_totals(&self, cell_count: u32) -> Vec<RequestCounts> {
        let by_cell = &self.totals.current_match.by_cell;
        (0..cell_count).map(|cell| by_cell.get(&CellId(cell)).cloned().unwrap_or_default()).collect()
    }

    /// Returns the current match's totals of each cell that has a request.
    pub(super) fn get_cell_totals(&self) -> &BTreeMap<CellId, RequestCounts> {
        &self.totals.current_match.by_cell
    }

    /// Returns the waits of the current match's abandoned requests.
    pub fn sum_abandoned_waits(&self) -> DurationHistogram {
        let mut waits = DurationHistogram::default();
        self.totals.current_match.by_cell.values().for_each(|counts| waits.add_histogram(&counts.abandoned_waits));
        waits
    }

    /// Returns the current match's totals of each clip that has a request.
    pub fn get_clip_totals(&self) -> &BTreeMap<String, RequestCounts> {
        &self.totals.current_match.by_clip
    }

    /// Returns the counts, over all matches, of the reports that `replica` has received.
    pub fn get_replica_totals(&self, replica: ReplicaIndex) -> RequestCounts {
        self.totals.by_replica.get(&replica).cloned().unwrap_or_default()
    }

    /// Counts the matches that have ended.
    pub(crate) fn get_match_number(&self) -> u64 {
        self.totals.match_number
    }
}
