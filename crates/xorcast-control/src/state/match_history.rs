//! The viewer counts of the matches that have ended, and the listings of any match's counts.

pub(super) mod figures;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xorcast_api::{ClipDemand, DemandQuery, MatchSummary, ViewerCounts};
use xorcast_proto::{CellId, Timestamp};

use super::VenueState;
use crate::Phase;

/// The oldest matches are dropped while the history has more clip records than this.
const MAX_RECORD_COUNT: usize = 200_000;
/// The matches that keep their viewers by cell, of which a match has about as many entries as viewers.
const CELL_COUNT_MATCHES: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClipRecord {
    /// Empty in all but the last [`CELL_COUNT_MATCHES`] matches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) cell_counts: Vec<(CellId, u64)>,
    pub(super) counts: ViewerCounts,
    /// See [`ClipDemand::sample_count`].
    pub(super) sample_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MatchRecord {
    /// Counted from 1.
    pub(super) number: u64,
    pub(super) last_viewer_at: Option<Timestamp>,
    pub(super) clips: BTreeMap<String, ClipRecord>,
}

impl MatchRecord {
    fn count_viewers(&self) -> u64 {
        self.clips.values().map(|clip| clip.counts.requested_count).sum()
    }
}

/// The matches that had a viewer, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MatchHistory(VecDeque<Arc<MatchRecord>>);

impl MatchHistory {
    pub(super) fn get_last_match(&self) -> Option<&MatchRecord> {
        self.0.back().map(Arc::as_ref)
    }

    pub(super) fn add_match(&mut self, record: MatchRecord) {
        if record.count_viewers() > 0 {
            self.0.push_back(Arc::new(record));
            if let Some(older) = self.0.iter_mut().nth_back(CELL_COUNT_MATCHES) {
                Arc::make_mut(older).clips.values_mut().for_each(|clip| clip.cell_counts = Vec::new());
            }
        }
        while self.0.len() > 1 && self.0.iter().map(|record| record.clips.len()).sum::<usize>() > MAX_RECORD_COUNT {
            self.0.pop_front();
        }
    }
}

impl VenueState {
    /// Lists the kept matches, oldest first, and then the current one.
    pub fn list_matches(&self) -> Vec<MatchSummary> {
        let current = self.totals.build_match_record();
        let summarize_match = |record: &MatchRecord| MatchSummary {
            number: record.number,
            has_ended: record.number != current.number,
            viewer_count: record.count_viewers(),
            last_viewer_at_s: record.last_viewer_at.map(|time| time.0 / 1_000_000),
        };
        self.totals.history.0.iter().map(Arc::as_ref).chain([&current]).map(summarize_match).collect()
    }

    /// Lists the clips of the catalog and the requested ones that have left it, most requested first.
    /// Returns `None` if `query` names a match that is not kept.
    pub fn list_demand(&self, query: DemandQuery) -> Option<Vec<ClipDemand>> {
        let (current, history) = (self.totals.build_match_record(), &self.totals.history.0);
        let mut clips = match (query.match_number, history.back()) {
            (Some(number), _) if number != current.number => {
                history.iter().find(|record| record.number == number)?.clips.clone()
            }
            (None, Some(last)) if query.previous || self.phase == Phase::Placement => last.clips.clone(),
            (None, None) if query.previous => BTreeMap::new(),
            _ => current.clips,
        };
        clips.retain(|clip_id, clip| clip.counts.requested_count > 0 || self.catalog.get_current(clip_id).is_some());
        self.catalog.list_current().for_each(|entry| _ = clips.entry(entry.clip_id.clone()).or_default());
        let describe_clip = |(clip_id, ClipRecord { counts, sample_count, cell_counts }): (String, _)| {
            let entry = self.catalog.get_current(&clip_id);
            ClipDemand {
                is_published: entry.is_some(),
                forecast_weight: entry.map_or(0.0, |entry| entry.forecast_weight),
                expected_share: self.estimate_demand_share(&clip_id),
                clip_id,
                counts,
                sample_count,
                cell_counts,
            }
        };
        let mut clips: Vec<_> = clips.into_iter().map(describe_clip).collect();
        clips.sort_by_key(|clip| std::cmp::Reverse(clip.counts.requested_count));
        Some(clips)
    }
}
