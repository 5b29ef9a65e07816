//! The ID of every applied entry, also after the entry's compaction.

use serde::{Deserialize, Serialize};

use crate::types::LogId;

/// It grows by one element for each leader that commits an entry, and is part of each snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory {
    /// The first entry of each leader.
    first_log_ids: Vec<LogId>,
    last_log_id: Option<LogId>,
}

impl TermHistory {
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.last_log_id
    }

    pub fn record_entry(&mut self, log_id: LogId) {
        if self.last_log_id.is_none_or(|last| last.leader_id != log_id.leader_id) {
            self.first_log_ids.push(log_id);
        }
        self.last_log_id = Some(log_id);
    }

    /// Returns whether `log_id`, which is of the same generation, has been applied.
    /// An entry that precedes a snapshot of format version 4 or earlier counts as applied.
    pub fn contains(&self, log_id: LogId) -> bool {
        let earlier_count = self.first_log_ids.partition_point(|first| first.index <= log_id.index);
        self.last_log_id.is_some_and(|last| log_id.index <= last.index && log_id <= last)
            && self.first_log_ids[..earlier_count].last().is_none_or(|first| first.leader_id == log_id.leader_id)
    }
}
