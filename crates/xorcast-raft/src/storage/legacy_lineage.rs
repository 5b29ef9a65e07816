//! The lineage of format version 4. Earlier versions have none, which equals its default.

use serde::Deserialize;
use xorcast_archive::Generation;

use crate::types::LogId;

/// The fields follow each other in postcard's encoding.
#[derive(Default, Deserialize)]
pub struct LegacyLineage {
    history_id: u64,
    ancestors: Vec<(u64, LogId)>,
    _replacement_id: u64,
    _upgrade_ids: Vec<u64>,
    _incarnations: (u64, Vec<u64>),
    _is_replaced: bool,
    _upgrade_id: Option<u64>,
}

impl LegacyLineage {
    /// A history becomes a generation with the number 0, which the upgrade replaces.
    pub fn to_generation(&self) -> Generation {
        let replaced_ids = self.ancestors.iter().map(|&(id, _)| id).collect();
        Generation { id: self.history_id, replaced_ids, ..Generation::default() }
    }
}
