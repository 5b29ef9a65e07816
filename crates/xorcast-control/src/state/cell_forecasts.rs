//! The forecasts of single cells, such as those of an away section.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_api::{CellForecast, MAX_CELL_FORECAST_COUNT};
use xorcast_proto::{CellId, validate_weight};

use super::VenueState;
use super::catalog::{Catalog, VersionEntry, create_clip_error};
use super::section::Section;
use crate::CommandError;

/// Validates `forecasts`, and returns their sections in the order of their first cells.
pub(super) fn group_forecasts(forecasts: &[CellForecast]) -> Result<Vec<Section>, CommandError> {
    let mut weights_by_cell: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for &CellForecast { cell, ref clip_id, forecast_weight } in forecasts {
        validate_weight(forecast_weight).map_err(|cause| create_clip_error(clip_id, cause))?;
        let earlier_weight = weights_by_cell.entry(cell).or_default().insert(clip_id.clone(), forecast_weight);
        if earlier_weight.is_some_and(|weight| weight != forecast_weight) {
            return Err(CommandError::ConflictingCellWeights { clip_id: clip_id.clone(), cell });
        }
    }
    let mut sections: Vec<Section> = Vec::new();
    for (cell, weights) in weights_by_cell {
        match sections.iter_mut().find(|section| section.weights == weights) {
            Some(section) => _ = section.cells.insert(cell),
            None => sections.push(Section { cells: [cell].into(), weights }),
        }
    }
    match sections.len() {
        ..=MAX_CELL_FORECAST_COUNT => Ok(sections),
        section_count => Err(CommandError::TooManyCellForecasts(section_count)),
    }
}

impl Catalog {
    /// Like the venue's forecast, `forecasts` may name a clip that has been taken down.
    pub(super) fn set_cell_forecasts(&mut self, forecasts: &[CellForecast]) -> Result<(), CommandError> {
        let sections = group_forecasts(forecasts)?;
        let clip_ids = BTreeSet::from_iter(forecasts.iter().map(|forecast| &forecast.clip_id));
        self.require_clips(clip_ids.into_iter().filter(|&clip_id| !self.clips.contains_key(clip_id)))?;
        self.revision += u64::from(sections != self.sections);
        self.sections = sections;
        Ok(())
    }

    pub(super) fn find_section_index(&self, cell: CellId) -> Option<usize> {
        self.sections.iter().position(|section| section.cells.contains(&cell))
    }

    /// Returns the function from an entry to its share of the requests in a section, or in the cells without one.
    pub(super) fn create_share_function(&self, section_index: Option<usize>) -> impl Fn(&VersionEntry) -> f64 {
        let get_weight = move |entry: &VersionEntry| {
            let weight = section_index.and_then(|index| self.sections[index].weights.get(&entry.clip_id));
            weight.copied().unwrap_or(entry.forecast_weight)
        };
        let weight_sum = self.list_current().map(get_weight).sum::<f64>().max(f64::MIN_POSITIVE);
        move |entry| get_weight(entry) / weight_sum
    }
}

impl VenueState {
    /// In ascending order of cells, and then of clip IDs.
    pub fn list_cell_forecasts(&self) -> Vec<CellForecast> {
        let mut forecasts = Vec::new();
        for Section { cells, weights } in &self.catalog.sections {
            for (clip_id, &forecast_weight) in weights {
                forecasts.extend(cells.iter().map(|&cell| CellForecast {
                    cell,
                    clip_id: clip_id.clone(),
                    forecast_weight,
                }));
            }
        }
        forecasts.sort_by_key(|forecast| forecast.cell);
        forecasts
    }
}
