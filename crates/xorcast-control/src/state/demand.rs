//! How many phones have requested each clip, and the estimate of the demand that follows (journal/learned-demand.md).
//!
//! A *viewer* is one phone's interest in one clip during one match. Applying a command only adds and halves integers;
//! the estimate is computed when it is read, so retuning it does not change how a log replays.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use xorcast_api::ViewerCounts;
use xorcast_proto::{CellId, ContentId, RefusalReason, Rendition, RequestStage, Timestamp};

use super::VenueState;
use super::catalog::Catalog;
use super::match_history::{ClipRecord, MatchRecord};
use crate::{ClipVersion, Phase};

/// Recent counts are halved at this interval. Stored logs depend on it.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// One viewer in a recent count, which is a fixed-point number.
const RECENT_UNIT: u64 = 1 << 8;
/// Bounds the state. Further viewers of the match are not counted.
const MAX_VIEWER_COUNT: usize = 1 << 22;

/// The shape of the gamma prior: a forecast weighs as much as this many viewers. It fits a log-normal error of 0.7.
const PRIOR_VIEWER_COUNT: f64 = 1.5;
/// An estimate is at most this many standard deviations below the observed share, however wrong the forecast was.
const MAX_DEVIATION_COUNT: f64 = 1.5;
/// The least prior share of a clip that is published during a match.
const NEW_CLIP_SHARE: f64 = 0.05;
/// Limit on the sum of those shares, for an editor who publishes many clips.
const ALL_NEW_CLIPS_SHARE: f64 = 0.5;

/// In ascending order: a viewer counts under its best outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ViewerOutcome {
    Refused,
    Low,
    Original,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    total_count: u64,
    /// In [`RECENT_UNIT`]s.
    recent_count: u64,
}

impl Tally {
    fn add_viewer(&mut self) {
        self.total_count += 1;
        self.recent_count += RECENT_UNIT;
    }

    /// Returns the older and the recent part of the viewers since `start`.
    fn split_since(self, start: Self) -> [f64; 2] {
        let recent_count = self.recent_count.saturating_sub(start.recent_count) as f64 / RECENT_UNIT as f64;
        [(self.total_count.saturating_sub(start.total_count) as f64 - recent_count).max(0.0), recent_count]
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ClipEntry {
    counts: ViewerCounts,
    /// The viewers by the cell of their first request.
    #[serde(default)]
    cell_counts: BTreeMap<CellId, u64>,
    tally: Tally,
    /// For a clip that was first published during the match, the venue's tally at that time.
    publication_tally: Option<Tally>,
    /// While the clip is published, the venue's count of viewers at which its current sample began.
    sample_start: Option<u64>,
    /// The venue's viewers before that, while the clip was published.
    earlier_sample_count: u64,
    #[serde(default)]
    is_embargoed: bool,
}

impl ClipEntry {
    fn count_samples(&self, venue_tally: Tally) -> u64 {
        self.earlier_sample_count + self.sample_start.map_or(0, |start| venue_tally.total_count - start)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Demand {
    clips: BTreeMap<String, ClipEntry>,
    tally: Tally,
    new_clip_count: u64,
    outcomes_by_tag: FxHashMap<u64, ViewerOutcome>,
    /// The number of half-lives from the epoch to the last decay.
    period: u64,
    /// The revision that the clips' samples reflect.
    catalog_revision: Option<u64>,
    last_viewer_at: Option<Timestamp>,
}

impl Demand {
    pub(super) fn record_stage(
        &mut self,
        now: Timestamp,
        viewer_tag: u64,
        clip_id: &str,
        cell: CellId,
        stage: RequestStage,
    ) {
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
            *clip.cell_counts.entry(cell).or_default() += 1;
            clip.tally.add_viewer();
            self.tally.add_viewer();
            self.last_viewer_at = Some(now);
        }
    }

    pub(super) fn get_last_viewer_time(&self) -> Option<Timestamp> {
        self.last_viewer_at
    }

    pub(super) fn count_viewers(&self) -> u64 {
        self.tally.total_count
    }

    /// The proposers' clocks can differ, so a time of the preceding period changes nothing. An even earlier one shows
    /// that a wrong clock has been corrected.
    pub(super) fn decay_counts(&mut self, now: Timestamp) {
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

    /// Starts the sample of each published clip, and ends that of each other one. Call it before counting viewers.
    pub(super) fn follow_catalog(&mut self, catalog: &Catalog) {
        let revision = catalog.revision + catalog.embargo_revision;
        if self.catalog_revision.replace(revision) == Some(revision) {
            return;
        }
        catalog.list_current().for_each(|entry| _ = self.clips.entry(entry.clip_id.clone()).or_default());
        for (clip_id, clip) in &mut self.clips {
            clip.earlier_sample_count = clip.count_samples(self.tally);
            // Nobody can request an embargoed clip, which says nothing about its popularity.
            if std::mem::replace(&mut clip.is_embargoed, catalog.is_embargoed(clip_id)) && !clip.is_embargoed {
                (clip.tally, clip.publication_tally) = (Tally::default(), Some(self.tally));
            }
            clip.sample_start =
                catalog.get_current(clip_id).filter(|_| !clip.is_embargoed).map(|_| self.tally.total_count);
        }
    }

    pub(super) fn build_match_record(&self, number: u64) -> MatchRecord {
        // A viewer can be reported after the clip's takedown.
        let build_record = |clip: &ClipEntry| ClipRecord {
            counts: clip.counts,
            cell_counts: clip.cell_counts.clone().into_iter().collect(),
            sample_count: clip.count_samples(self.tally).max(clip.counts.requested_count),
        };
        let clips = self.clips.iter().map(|(clip_id, clip)| (clip_id.clone(), build_record(clip))).collect();
        MatchRecord { number, last_viewer_at: self.last_viewer_at, clips }
    }

    /// Corrects `forecast_share` by the older viewers, and that result by the recent ones.
    pub(super) fn estimate_share(&self, clip_id: &str, forecast_share: f64) -> f64 {
        let clip = self.clips.get(clip_id);
        if clip.is_some_and(|clip| clip.is_embargoed) {
            return forecast_share;
        }
        let publication_tally = clip.and_then(|clip| clip.publication_tally);
        let new_clip_share = NEW_CLIP_SHARE.min(ALL_NEW_CLIPS_SHARE / self.new_clip_count as f64);
        let prior_share = publication_tally.map_or(forecast_share, |_| forecast_share.max(new_clip_share));
        let clip_counts = clip.map(|clip| clip.tally).unwrap_or_default().split_since(Tally::default());
        let venue_counts = self.tally.split_since(publication_tally.unwrap_or_default());
        clip_counts.into_iter().zip(venue_counts).fold(prior_share, correct_share)
    }
}

/// Returns the posterior mean of a gamma-Poisson model. Its tail is too light for a clip that the forecast has missed
/// altogether, so a lower confidence bound of the observed share overrides it.
fn correct_share(prior_share: f64, (clip_count, venue_count): (f64, f64)) -> f64 {
    let mean = prior_share * (PRIOR_VIEWER_COUNT + clip_count) / (PRIOR_VIEWER_COUNT + prior_share * venue_count);
    let lower_bound = (clip_count - MAX_DEVIATION_COUNT * clip_count.sqrt()) / venue_count.max(1.0);
    mean.max(lower_bound).min(1.0)
}

impl VenueState {
    /// `versions` have just been published, and those from `first_content` on did not exist before.
    pub(super) fn record_new_clips(&mut self, first_content: ContentId, versions: &[ClipVersion]) {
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

    /// Returns the expected share of the next requests that name `clip_id`; 0 if it is not in the catalog.
    pub fn estimate_demand_share(&self, clip_id: &str) -> f64 {
        let Some(entry) = self.catalog.get_current(clip_id) else { return 0.0 };
        let forecast_share =
            if entry.forecast_weight > 0.0 { entry.forecast_weight / self.catalog.weight_sum } else { 0.0 };
        if self.phase == Phase::Placement {
            return forecast_share;
        }
        self.totals.demand.estimate_share(clip_id, forecast_share)
    }
}
