//! The totals of the phones' reports, and the demand.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Rendition;

pub const TAG_GENERATION_SIZE: usize = 1 << 16;
pub const HALF_LIFE_US: u64 = 30_000_000;
pub const RECENT_UNIT: u64 = 1 << 8;
const MAX_VIEWER_COUNT: usize = 1 << 20;
const MAX_DURATION: Duration = Duration::from_secs(1000);
pub const UNKNOWN_CLIP_REASON: u32 = 0;

#[derive(Deserialize)]
pub struct Report {
    pub report_tag: u64,
    pub viewer_tag: u64,
    pub clip_id: Option<String>,
    pub cell: u32,
    pub stage: Stage,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Stage {
    /// The index of the reason.
    Refused(u32),
    Accepted(Rendition),
    Late,
    Cancelled,
    Completed {
        rendition: Rendition,
        wait: Duration,
        startup: Option<Duration>,
        source_bytes: [u64; 4],
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounts {
    accepted_count: u64,
    refused_count: u64,
    refusal_counts: BTreeMap<u32, u64>,
    /// Indexed by rendition.
    played_counts: [u64; 2],
    late_count: u64,
    cancelled_count: u64,
    source_bytes: [u64; 4],
    waits: Histogram,
    startups: Histogram,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Histogram {
    counts_by_limit_ms: BTreeMap<u32, u64>,
    sum_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub total_count: u64,
    pub recent_count: u64,
}

/// The viewers, and those with the original, the low rendition and a refusal.
pub type ViewerCounts = [u64; 4];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipDemand {
    pub counts: ViewerCounts,
    pub tally: Tally,
    pub publication_tally: Option<Tally>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub clips: BTreeMap<String, ClipDemand>,
    pub tally: Tally,
    pub new_clip_count: u64,
    /// 0 for a refusal, 1 for the low rendition and 2 for the original.
    pub outcomes_by_tag: BTreeMap<u64, u8>,
    pub period: u64,
    pub previous_counts: BTreeMap<String, ViewerCounts>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub match_number: u64,
    pub by_cell: BTreeMap<u32, RequestCounts>,
    pub by_clip: BTreeMap<String, RequestCounts>,
    pub by_replica: BTreeMap<u8, RequestCounts>,
    pub report_tags: [BTreeSet<u64>; 2],
    pub demand: Demand,
}

impl Totals {
    pub fn record_reports(&mut self, replica: u8, now: u64, reports: Vec<Report>) {
        self.demand.decay_counts(now / HALF_LIFE_US);
        for Report { report_tag, viewer_tag, clip_id, cell, stage } in reports {
            let [newer, older] = &mut self.report_tags;
            if older.contains(&report_tag) || !newer.insert(report_tag) {
                continue;
            } else if newer.len() == TAG_GENERATION_SIZE {
                *older = std::mem::take(newer);
            }
            self.by_replica.entry(replica).or_default().record_stage(stage);
            self.by_cell.entry(cell).or_default().record_stage(stage);
            if let Some(clip_id) = clip_id {
                self.by_clip.entry(clip_id.clone()).or_default().record_stage(stage);
                self.demand.record_stage(viewer_tag, clip_id, stage);
            }
        }
    }

    pub fn end_match(&mut self) {
        self.match_number += 1;
        (self.by_cell, self.by_clip) = Default::default();
        let Demand { clips, tally, previous_counts, .. } = std::mem::take(&mut self.demand);
        let counts = clips.into_iter().map(|(clip_id, clip)| (clip_id, clip.counts));
        self.demand.previous_counts = if tally.total_count == 0 { previous_counts } else { counts.collect() };
    }
}

impl Demand {
    pub fn record_publication(&mut self, clip_id: String) {
        self.clips.entry(clip_id).or_default().publication_tally = Some(self.tally);
        self.new_clip_count += 1;
    }

    fn record_stage(&mut self, viewer_tag: u64, clip_id: String, stage: Stage) {
        let outcome = match stage {
            Stage::Accepted(rendition) => 2 - rendition as u8,
            Stage::Refused(reason) if reason != UNKNOWN_CLIP_REASON => 0,
            _ => return,
        };
        let previous = self.outcomes_by_tag.get(&viewer_tag).copied();
        if previous >= Some(outcome) || self.outcomes_by_tag.len() >= MAX_VIEWER_COUNT {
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
    }

    fn decay_counts(&mut self, period: u64) {
        if period + 1 != self.period {
            let halving_count = period.saturating_sub(std::mem::replace(&mut self.period, period)).min(63);
            for clip in self.clips.values_mut() {
                clip.tally.recent_count >>= halving_count;
                clip.publication_tally.iter_mut().for_each(|tally| tally.recent_count >>= halving_count);
            }
            self.tally.recent_count >>= halving_count;
        }
    }
}

impl RequestCounts {
    pub fn record_stage(&mut self, stage: Stage) {
        match stage {
            Stage::Refused(reason) => {
                self.refused_count += 1;
                *self.refusal_counts.entry(reason).or_default() += 1;
            }
            Stage::Accepted(_) => self.accepted_count += 1,
            Stage::Late => self.late_count += 1,
            Stage::Cancelled => self.cancelled_count += 1,
            Stage::Completed { rendition, wait, startup, source_bytes } => {
                self.source_bytes =
                    std::array::from_fn(|index| self.source_bytes[index].saturating_add(source_bytes[index]));
                self.waits.record_duration(wait);
                if let Some(startup) = startup {
                    self.startups.record_duration(startup);
                    self.played_counts[rendition as usize] += 1;
                }
            }
        }
    }
}

impl Histogram {
    fn record_duration(&mut self, duration: Duration) {
        let duration_us = duration.min(MAX_DURATION).as_micros() as u32;
        let duration_ms = duration_us.div_ceil(1000);
        let limit_ms = duration_ms.next_multiple_of(10_u32.pow(duration_ms.max(10).ilog10() - 1));
        *self.counts_by_limit_ms.entry(limit_ms).or_default() += 1;
        self.sum_us += u64::from(duration_us);
    }
}
