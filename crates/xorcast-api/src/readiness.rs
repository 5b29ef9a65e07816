//! Which clips the phones of each cell could rebuild without the origin.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::CellId;

/// Computed from the committed records of the phones that have a ticket for each cell. A cell can rebuild a clip if
/// the expected number of distinct pieces on its sharers reaches 99% of the clip's source piece count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Readiness {
    pub clip_count: usize,
    pub forecast_refusal_share: f64,
    /// The refusal share after the tolerated loss of sharers.
    pub tolerated_refusal_share: f64,
    /// Indexed by cell.
    pub cells: Vec<CellReadiness>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CellReadiness {
    pub cell: CellId,
    pub enrolled_phone_count: usize,
    /// Present for a cell without a radio, whose sharers cannot help: the share of its forecast requests that find a
    /// whole rendition in their own phone's cache.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache_hit_share: Option<f64>,
    pub at_forecast_refusals: Coverage,
    pub at_tolerated_refusals: Coverage,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Coverage {
    pub rebuildable_clip_count: usize,
    /// The share of the forecast requests that are for those clips.
    pub rebuildable_request_share: f64,
    /// The other clips, by descending forecast weight.
    pub missing_clip_ids: Vec<String>,
}
