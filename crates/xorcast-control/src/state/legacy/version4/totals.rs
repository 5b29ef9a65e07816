//! Request totals and the match history.

use super::*;

const MAX_RECORD_COUNT: usize = 200_000;
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipRecord {
    pub counts: ViewerCounts,
    pub sample_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MatchRecord {
    pub number: u64,
    pub last_viewer_at: Option<Timestamp>,
    pub clips: BTreeMap<String, ClipRecord>,
}

impl MatchRecord {
    fn count_viewers(&self) -> u64 {
        self.clips.values().map(|clip| clip.counts.requested_count).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MatchHistory(VecDeque<Arc<MatchRecord>>);

impl MatchHistory {
    pub fn get_last_match(&self) -> Option<&MatchRecord> {
        self.0.back().map(Arc::as_ref)
    }

    pub fn add_match(&mut self, record: MatchRecord) {
        if record.count_viewers() > 0 {
            self.0.push_back(Arc::new(record));
        }
        while self.0.len() > 1 && self.0.iter().map(|record| record.clips.len()).sum::<usize>() > MAX_RECORD_COUNT {
            self.0.pop_front();
        }
    }
}

const TAG_GENERATION_SIZE: usize = 1 << 16;
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(10);
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MatchTotals {
    pub by_cell: BTreeMap<CellId, RequestCounts>,
    pub by_clip: BTreeMap<String, RequestCounts>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestTotals {
    pub match_number: u64,
    pub current_match: MatchTotals,
    pub by_replica: BTreeMap<ReplicaIndex, RequestCounts>,
    pub report_tags: [FxHashSet<u64>; 2],
    pub demand: Demand,
    pub history: MatchHistory,
    pub match_ended_at: Timestamp,
}

impl RequestTotals {
    pub fn record_reports(&mut self, replica: ReplicaIndex, now: Timestamp, reports: &[AnonymousReport]) {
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
                self.demand.record_stage(now, viewer_tag, clip_id, stage);
            }
        }
    }

    fn insert_tag(&mut self, tag: u64) -> bool {
        let [newer, older] = &mut self.report_tags;
        let is_new = !older.contains(&tag) && newer.insert(tag);
        if newer.len() == TAG_GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        is_new
    }

    pub fn end_match(&mut self) {
        self.history.add_match(self.build_match_record());
        self.match_number += 1;
        self.current_match = MatchTotals::default();
        self.demand = Demand::default();
    }

    pub fn build_match_record(&self) -> MatchRecord {
        self.demand.build_match_record(self.match_number + 1)
    }
}

impl State {
    pub fn get_match_number(&self) -> u64 {
        self.totals.match_number
    }
}
