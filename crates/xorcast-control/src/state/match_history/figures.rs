//! The figures that outlast a match. Their size depends on neither the venue nor the catalog.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xorcast_api::{CellFigures, ClipFigures, MatchFigures};
use xorcast_proto::RequestCounts;

use crate::state::VenueState;

const MAX_MATCH_COUNT: usize = 200;
/// Limit on the clips, and on the cells, that a match's figures name.
const MAX_ROW_COUNT: usize = 10;

/// The latest matches that had a viewer, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct PastFigures(VecDeque<Arc<MatchFigures>>);

impl VenueState {
    /// Lists the kept matches, oldest first, and then the current one if it has a viewer.
    pub fn list_match_figures(&self) -> Vec<MatchFigures> {
        let past = self.totals.past_figures.0.iter().map(|figures| MatchFigures::clone(figures));
        past.chain(self.build_match_figures()).collect()
    }

    /// Call it before the current match's totals are reset.
    pub(in crate::state) fn store_match_figures(&mut self) {
        let figures = self.build_match_figures();
        self.catalog.clips.values_mut().for_each(|clip| clip.removed_title = None);
        let Some(figures) = figures else { return };
        let past = &mut self.totals.past_figures.0;
        past.push_back(Arc::new(MatchFigures { has_ended: true, ..figures }));
        past.drain(..past.len().saturating_sub(MAX_MATCH_COUNT));
    }

    fn build_match_figures(&self) -> Option<MatchFigures> {
        let last_viewer_at = self.totals.demand.get_last_viewer_time()?;
        let mut cells = Vec::from_iter(self.get_cell_totals());
        let counts = RequestCounts::sum_counts(cells.iter().map(|(_, counts)| *counts));
        cells.sort_by_key(|(_, counts)| counts.get_service_rank());
        let mut clips = Vec::from_iter(self.get_clip_totals());
        clips.sort_by_key(|(_, counts)| Reverse(counts.accepted_count + counts.refused_count));
        let clips = clips.into_iter().take(MAX_ROW_COUNT).map(|(clip_id, counts)| ClipFigures {
            clip_id: clip_id.clone(),
            title: self.get_clip_title(clip_id).map(str::to_owned),
            outcomes: counts.into(),
        });
        let cells = cells.into_iter().take(MAX_ROW_COUNT);
        Some(MatchFigures {
            number: self.get_match_number() + 1,
            has_ended: false,
            last_viewer_at_s: last_viewer_at.0 / 1_000_000,
            viewer_count: self.totals.demand.count_viewers(),
            enrolled_phone_count: self.count_enrolled_phones() as u64,
            counts,
            most_requested_clips: clips.collect(),
            worst_cells: cells.map(|(&cell, counts)| CellFigures { cell, outcomes: counts.into() }).collect(),
        })
    }

    /// A taken-down clip has its last title until the match ends.
    pub fn get_clip_title(&self, clip_id: &str) -> Option<&str> {
        let clip = self.catalog.clips.get(clip_id)?;
        if clip.current.is_some() { clip.title.as_deref() } else { clip.removed_title.as_deref() }
    }
}
