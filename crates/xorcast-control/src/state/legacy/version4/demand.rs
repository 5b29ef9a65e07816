//! Viewer counts.

use super::*;

const HALF_LIFE: Duration = Duration::from_secs(30);
const RECENT_UNIT: u64 = 1 << 8;
const MAX_VIEWER_COUNT: usize = 1 << 22;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViewerOutcome {
    Refused,
    Low,
    Original,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub total_count: u64,
    pub recent_count: u64,
}

impl Tally {
    fn add_viewer(&mut self) {
        self.total_count += 1;
        self.recent_count += RECENT_UNIT;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipDemand {
    pub counts: ViewerCounts,
    pub tally: Tally,
    pub publication_tally: Option<Tally>,
    pub sample_start: Option<u64>,
    pub earlier_sample_count: u64,
}

impl ClipDemand {
    fn count_samples(&self, venue_tally: Tally) -> u64 {
        self.earlier_sample_count + self.sample_start.map_or(0, |start| venue_tally.total_count - start)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub clips: BTreeMap<String, ClipDemand>,
    pub tally: Tally,
    pub new_clip_count: u64,
    pub outcomes_by_tag: FxHashMap<u64, ViewerOutcome>,
    pub period: u64,
    pub catalog_revision: Option<u64>,
    pub last_viewer_at: Option<Timestamp>,
}

impl Demand {
    pub fn record_stage(&mut self, now: Timestamp, viewer_tag: u64, clip_id: &str, stage: RequestStage) {
        let outcome = match stage {
            RequestStage::Accepted(Rendition::Original) => ViewerOutcome::Original,
            RequestStage::Accepted(Rendition::Low) => ViewerOutcome::Low,
            RequestStage::Refused(reason) if reason != RefusalReason::UnknownClip => ViewerOutcome::Refused,
            _ => return,
        };
        let previous = self.outcomes_by_tag.get(&viewer_tag).copied();
        if previous >= Some(outcome) || (previous.is_none() && self.outcomes_by_tag.len() >= MAX_VIEWER_COUNT) {
            return;
        }
        self.outcomes_by_tag.insert(viewer_tag, outcome);
        let clip = self.clips.entry(clip_id.to_owned()).or_default();
        let ViewerCounts { requested_count, original_count, low_count, refused_count } = &mut clip.counts;
        let counts = [refused_count, low_count, original_count];
        *counts[outcome as usize] += 1;
        if let Some(previous) = previous {
            *counts[previous as usize] = counts[previous as usize].saturating_sub(1);
        } else {
            *requested_count += 1;
            clip.tally.add_viewer();
            self.tally.add_viewer();
            self.last_viewer_at = Some(now);
        }
    }

    pub fn decay_counts(&mut self, now: Timestamp) {
        let period = now.0 / HALF_LIFE.as_micros() as u64;
        if period == self.period || period + 1 == self.period {
            return;
        }
        let halving_count = period.saturating_sub(std::mem::replace(&mut self.period, period)).min(63);
        let clips = self.clips.values_mut().flat_map(|clip| clip.publication_tally.iter_mut().chain([&mut clip.tally]));
        clips.chain([&mut self.tally]).for_each(|tally| tally.recent_count >>= halving_count);
    }

    fn record_publication(&mut self, clip_id: String) {
        self.clips.entry(clip_id).or_default().publication_tally = Some(self.tally);
        self.new_clip_count += 1;
    }

    pub fn follow_catalog(&mut self, catalog: &Catalog) {
        if self.catalog_revision.replace(catalog.revision) == Some(catalog.revision) {
            return;
        }
        catalog.list_current().for_each(|entry| _ = self.clips.entry(entry.clip_id.clone()).or_default());
        for (clip_id, clip) in &mut self.clips {
            clip.earlier_sample_count = clip.count_samples(self.tally);
            clip.sample_start = catalog.get_current(clip_id).map(|_| self.tally.total_count);
        }
    }

    pub fn build_match_record(&self, number: u64) -> MatchRecord {
        // A viewer can be reported after the clip's takedown.
        let build_record = |clip: &ClipDemand| ClipRecord {
            counts: clip.counts,
            sample_count: clip.count_samples(self.tally).max(clip.counts.requested_count),
        };
        let clips = self.clips.iter().map(|(clip_id, clip)| (clip_id.clone(), build_record(clip))).collect();
        MatchRecord { number, last_viewer_at: self.last_viewer_at, clips }
    }
}

impl State {
    pub fn record_new_clips(&mut self, first_content: ContentId, versions: &[ClipVersion]) {
        if self.phase != Phase::Live {
            return;
        }
        // After a restore, the number of a version does not show whether it is the first.
        let earlier_entries = self.catalog.versions.iter().filter(|(content, _)| **content < first_content);
        let earlier_clip_ids = FxHashSet::from_iter(earlier_entries.map(|(_, entry)| &entry.clip_id));
        for clip_id in versions.iter().map(|version| &self.catalog.versions[&version.content].clip_id) {
            if !earlier_clip_ids.contains(clip_id) && self.catalog.clips[clip_id].taken_down_version == 0 {
                self.totals.demand.record_publication(clip_id.clone());
            }
        }
    }
}
