//! The body of `/v1/match-figures`. The replicated state stores these types.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, RequestCounts};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct MatchFigures {
    /// Counted from 1.
    pub number: u64,
    pub has_ended: bool,
    /// When the last viewer was counted, in seconds since the Unix epoch.
    pub last_viewer_at_s: u64,
    pub viewer_count: u64,
    /// At the end of the match.
    pub enrolled_phone_count: u64,
    /// The totals of all cells, like an element of `/v1/request-counts`.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub counts: RequestCounts,
    pub most_requested_clips: Vec<ClipFigures>,
    /// Of the cells with a request: those with late requests first, and then by the played and the served share.
    pub worst_cells: Vec<CellFigures>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ClipFigures {
    pub clip_id: String,
    /// At the end of the match.
    pub title: Option<String>,
    pub outcomes: Outcomes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CellFigures {
    pub cell: CellId,
    pub outcomes: Outcomes,
}

/// The requests that were neither cancelled nor open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Outcomes {
    pub served_count: u64,
    pub low_count: u64,
    pub late_count: u64,
    pub refused_count: u64,
}

impl From<&RequestCounts> for Outcomes {
    fn from(&RequestCounts { served_count, low_count, late_count, refused_count, .. }: &RequestCounts) -> Self {
        Self { served_count, low_count, late_count, refused_count }
    }
}
