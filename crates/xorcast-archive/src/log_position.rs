//! Identifies an entry of the replicated log.

use serde::{Deserialize, Serialize};

/// The ID of a log entry. Within a generation, it identifies the whole log up to that entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub leader: u64,
    pub index: u64,
}
