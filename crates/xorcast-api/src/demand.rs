//! The body of `GET /v1/demand`.

use serde::{Deserialize, Serialize};

/// Phones in one match. Each counts once, under its best outcome, so the last three add up to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewerCounts {
    pub requested_count: u64,
    pub original_count: u64,
    pub low_count: u64,
    pub refused_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClipDemand {
    pub clip_id: String,
    /// The clip has not been taken down.
    pub is_published: bool,
    #[serde(flatten)]
    pub counts: ViewerCounts,
    /// The share of the next requests that the planners expect: the forecast, corrected during a match.
    pub expected_share: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DemandQuery {
    /// Selects the last match that has ended.
    #[serde(default)]
    pub previous: bool,
}
