//! A write is confirmed once a majority and an archive, or all replicas, have synced it.
//!
//! The leader computes the confirmed position, and sends it to the followers with its entries and heartbeats.

use serde::{Deserialize, Serialize};

use crate::types::LogId;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// It never decreases.
    pub log_id: Option<LogId>,
    /// The last position that each origin has reported. Absent ones are unknown.
    pub archives: Vec<Option<LogId>>,
}

impl Confirmation {
    pub(crate) fn get_archived(&self) -> Option<LogId> {
        self.archives.iter().copied().max().flatten()
    }
}
