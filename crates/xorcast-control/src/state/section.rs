//! Cells that share a forecast of their own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_proto::CellId;

/// The cells that have equal weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Section {
    pub(super) cells: BTreeSet<CellId>,
    /// By clip ID. Every other clip has the venue's weight.
    pub(super) weights: BTreeMap<String, f64>,
}
