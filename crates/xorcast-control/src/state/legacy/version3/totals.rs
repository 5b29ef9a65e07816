//! The totals of the phones' reports, the demand, and the ended matches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::state::legacy::version2::{
    Catalog, HALF_LIFE_US, RECENT_UNIT, Report, RequestCounts, Stage, TAG_GENERATION_SIZE, Tally, UNKNOWN_CLIP_REASON,
    ViewerCounts,
};

const MAX_VIEWER_COUNT: usize = 1 << 22;
const MAX_RECORD_COUNT: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipDemand {
    pub counts: ViewerCounts,
    pub tally: Tally,
    pub publication_tally: Option<Tally>,
    pub sample_start: Option<u64>,
    pub earlier_sample_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub clips: BTreeMap<String, ClipDemand>,
    pub tally: Tally,
    pub new_clip_count: u64,
    /// 0 for a refusal, 1 for the low rendition and 2 for the original.
    pub outcomes_by_tag: BTreeMap<u64, u8>,
    pub period: u64,
    pub catalog_revision: Option<u64>,
    pub last_viewer_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MatchRecord {
    pub number: u64,
    pub last_viewer_at: Option<u64>,
    /// Each clip has its counts and its sample count.
    pub clips: BTreeMap<String, (ViewerCounts, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub match_number: u64,
    pub by_cell: BTreeMap<u32, RequestCounts>,
    pub by_clip: BTreeMap<String, RequestCounts>,
    pub by_replica: BTreeMap<u8, RequestCounts>,
    pub report_tags: [BTreeSet<u64>; 2],
    pub demand: Demand,
    pub history: VecDeque<MatchRecord>,
}

impl Totals {
    pub fn record_reports(&mut self, replica: u8, now: u64, reports: Vec<Report>) {
        self.demand.decay_counts(now / HALF_LIFE_US);
        for Report { report_tag, viewer_tag, clip_id, cell, stage } in reports {
            let [newer, older] = &mut self.report_tags;
            let is_new = !older.contains(&report_tag) && newer.insert(report_tag);
            if newer.len() == TAG_GENERATION_SIZE {
                *older = std::mem::take(newer);
            }
            if is_new {
                self.by_replica.entry(replica).or_default().record_stage(stage);
                self.by_cell.entry(cell).or_default().record_stage(stage);
            }
            if let Some(clip_id) = clip_id.filter(|_| is_new) {
                self.by_clip.entry(clip_id.clone()).or_default().record_stage(stage);
                self.demand.record_stage(now, viewer_tag, clip_id, stage);
            }
        }
    }

    pub fn end_match(&mut self) {
        self.match_number += 1;
        (self.by_cell, self.by_clip) = Default::default();
        let Demand { clips, tally, last_viewer_at, .. } = std::mem::take(&mut self.demand);
        let build_record = |clip: ClipDemand| (clip.counts, clip.count_samples(tally).max(clip.counts[0]));
        let clips = clips.into_iter().map(|(clip_id, clip)| (clip_id, build_record(clip))).collect();
        self.add_match(MatchRecord { number: self.match_number, last_viewer_at, clips });
    }

    pub fn add_match(&mut self, record: MatchRecord) {
        let history = &mut self.history;
        history.extend(record.clips.values().any(|(counts, _)| counts[0] > 0).then_some(record));
        while history.len() > 1 && history.iter().map(|record| record.clips.len()).sum::<usize>() > MAX_RECORD_COUNT {
            history.pop_front();
        }
    }
}

impl ClipDemand {
    fn count_samples(&self, venue_tally: Tally) -> u64 {
        self.earlier_sample_count + self.sample_start.map_or(0, |start| venue_tally.total_count - start)
    }
}

impl Demand {
    pub fn record_publication(&mut self, clip_id: String) {
        self.clips.entry(clip_id).or_default().publication_tally = Some(self.tally);
        self.new_clip_count += 1;
    }

    pub fn follow_catalog(&mut self, catalog: &Catalog) {
        if self.catalog_revision.replace(catalog.revision) == Some(catalog.revision) {
            return;
        }
        for clip_id in catalog.clips.keys().filter(|clip_id| catalog.get_current(clip_id).is_some()) {
            self.clips.entry(clip_id.clone()).or_default();
        }
        for (clip_id, clip) in &mut self.clips {
            clip.earlier_sample_count = clip.count_samples(self.tally);
            clip.sample_start = catalog.get_current(clip_id).map(|_| self.tally.total_count);
        }
    }

    fn record_stage(&mut self, now: u64, viewer_tag: u64, clip_id: String, stage: Stage) {
        let outcome = match stage {
            Stage::Accepted(rendition) => 2 - rendition as u8,
            Stage::Refused(reason) if reason != UNKNOWN_CLIP_REASON => 0,
            _ => return,
        };
        let previous = self.outcomes_by_tag.get(&viewer_tag).copied();
        if previous >= Some(outcome) || (previous.is_none() && self.outcomes_by_tag.len() >= MAX_VIEWER_COUNT) {
            return;
        }
        self.outcomes_by_tag.insert(viewer_tag, outcome);
        let clip = self.clips.entry(clip_id).or_default();
        clip.counts[usize::from(3 - outcome)] += 1;
        if let Some(index) = previous.map(|previous| usize::from(3 - previous)) {
            return clip.counts[index] = clip.counts[index].saturating_sub(1);
        }
        clip.counts[0] += 1;
        for tally in [&mut clip.tally, &mut self.tally] {
            *tally = Tally { total_count: tally.total_count + 1, recent_count: tally.recent_count + RECENT_UNIT };
        }
        self.last_viewer_at = Some(now);
    }

    fn decay_counts(&mut self, period: u64) {
        if period + 1 != self.period {
            let halving_count = period.saturating_sub(std::mem::replace(&mut self.period, period)).min(63);
            let clips = self.clips.values_mut();
            let tallies = clips.flat_map(|clip| clip.publication_tally.iter_mut().chain([&mut clip.tally]));
            tallies.chain([&mut self.tally]).for_each(|tally| tally.recent_count >>= halving_count);
        }
    }
}
