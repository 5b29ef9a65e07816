//! An upper bound on the served share of any admission rule and schedule on a scheme's placement.
//!
//! The bound is that of a linear program in which a transmission gives one piece to each request of a *group*.
//! It assumes:
//!
//! - Phones store the scheme's default allocation, with roles in the order of phones.csv.
//! - A receiver decodes a frame at once, with its cache and the clips that it has requested.
//! - Every receiver loses the mean share of frames.
//!
//! Everything else is relaxed. The schedule knows all future requests, uses the whole deadline and the whole origin
//! cap, and pays for no header, fault reserve or decoding. A partly served request counts in part, and a phone holds
//! a whole clip from the moment that it requests it.

mod dual;
mod groups;

use rayon::prelude::*;
use serde::Serialize;
use xorcast_placement::{ClipForecast, allocate_storage};
use xorcast_proto::{CellId, ContentId, Scheme, VenueParameters, to_bytes_per_second};
use xorcast_workload::{EventKind, Workload};

/// Limit on the sets of requests that are tested in the whole venue.
const MAX_TESTED_SET_COUNT: usize = 2_000_000_000;
/// Limit on the groups of the whole venue, which take about 40 bytes each.
const MAX_GROUP_COUNT: usize = 100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct UpperBound {
    pub served_share: f64,
    pub request_count: usize,
    /// Sets of requests that one transmission can serve.
    pub group_count: usize,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum BoundError {
    #[error("the bound covers only request, opt_out and opt_in events, but events.csv has another at time_s {0}")]
    UnsupportedEvent(f64),
    #[error("the bound covers only clips published before placement, but {0:?} has a published_at_s")]
    LateClip(String),
    #[error("the bound needs at least one request, and none before time 0")]
    UnsupportedRequests,
    #[error("cell {0} has too many possible XORs to enumerate; use a workload with fewer cells or requests")]
    TooManyGroups(CellId),
}

/// Returns the forecasts of the clips that are published before placement. Their content IDs count from 0.
pub fn list_forecasts(workload: &Workload, parameters: &VenueParameters) -> Vec<ClipForecast> {
    let placed_clips = (0..).zip(workload.clips.iter().filter(|clip| clip.published_at_s.is_none()));
    placed_clips
        .filter_map(|(index, clip)| {
            Some(ClipForecast {
                content: ContentId(index),
                encoding_hash: [0; 32],
                rendition: xorcast_proto::Rendition::Original,
                low_content: None,
                source_piece_count: parameters.geometry.count_source_pieces(clip.size_bytes)?,
                forecast_weight: clip.forecast_weight,
            })
        })
        .collect()
}

pub fn compute_upper_bound(workload: &Workload, scheme: Scheme) -> Result<UpperBound, BoundError> {
    let is_supported =
        |kind| matches!(kind, EventKind::Request { .. } | EventKind::OptOut { .. } | EventKind::OptIn { .. });
    if let Some(event) = workload.events.iter().find(|event| !is_supported(event.kind)) {
        return Err(BoundError::UnsupportedEvent(event.time_s));
    }
    if let Some(clip) = workload.clips.iter().find(|clip| clip.published_at_s.is_some()) {
        return Err(BoundError::LateClip(clip.id.clone()));
    }
    if workload.list_requests().next().is_none_or(|(time_s, ..)| time_s < 0.0) {
        return Err(BoundError::UnsupportedRequests);
    }
    let parameters = workload.get_venue_parameters(scheme);
    let allocation = allocate_storage(&parameters, &list_forecasts(workload, &parameters), &[]);
    let build_program = |cell| groups::build_cell_program(workload, &parameters, &allocation, CellId(cell));
    let cells = (0..parameters.cell_count).into_par_iter().map(build_program).collect::<Result<Vec<_>, _>>()?;
    let to_piece_rate = |mbit_s| to_bytes_per_second(mbit_s) / parameters.geometry.piece_bytes() as f64;
    let capacity = dual::Capacity {
        deadline_s: parameters.deadline_s,
        bus_rate: to_piece_rate(parameters.bus_mbit_s) * (1.0 - parameters.bus_loss),
        origin_rate: to_piece_rate(parameters.origin_mbit_s),
    };
    let request_count = workload.list_requests().count();
    let contending_count: usize = cells.iter().map(|cell| cell.requests.len()).sum();
    // Cache hits, and requests of phones outside every cell, count as served.
    let served_count = (request_count - contending_count) as f64 + dual::minimize_dual(&cells, capacity);
    Ok(UpperBound {
        served_share: served_count / request_count as f64,
        request_count,
        group_count: cells.iter().map(|cell| cell.group_limits.len()).sum(),
    })
}
