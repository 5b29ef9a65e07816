//! The bodies of `/v1/demand`, `/v1/matches` and `/v1/cell-forecasts`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::CellId;

/// Phones in one match. Each counts once, under its best outcome, so the last three add up to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ViewerCounts {
    pub requested_count: u64,
    pub original_count: u64,
    pub low_count: u64,
    pub refused_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ClipDemand {
    pub clip_id: String,
    /// The clip has not been taken down.
    pub is_published: bool,
    #[serde(flatten)]
    pub counts: ViewerCounts,
    /// The viewers of all clips that the match had while this clip was published. It is 0 for a later clip.
    pub sample_count: u64,
    /// The present weight; 0 if the clip has been taken down.
    pub forecast_weight: f64,
    /// The share of the next requests that the planners expect: the forecast, corrected during a match.
    pub expected_share: f64,
    /// Divides `requested_count` by the cell of each viewer's first request, in ascending order of cells.
    #[serde(default)]
    pub cell_counts: Vec<(CellId, u64)>,
}

/// Limit on the different forecasts of cells, each of which needs an allocation of its own.
pub const MAX_CELL_FORECAST_COUNT: usize = 16;

/// Replaces a clip's weight in one cell. It has the scale of the venue's weights, which the cell's other clips keep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CellForecast {
    pub cell: CellId,
    pub clip_id: String,
    pub forecast_weight: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DemandQuery {
    /// Selects the last match that has ended.
    #[serde(default)]
    pub previous: bool,
    /// Overrides `previous`.
    #[serde(default, rename = "match")]
    pub match_number: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MatchSummary {
    /// Counted from 1.
    pub number: u64,
    pub has_ended: bool,
    /// The sum of the clips' `requested_count`.
    pub viewer_count: u64,
    /// When the last viewer was counted, in seconds since the Unix epoch.
    pub last_viewer_at_s: Option<u64>,
}
