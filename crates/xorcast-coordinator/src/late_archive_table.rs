//! The origins whose archives the leader must read, because a restore has missed them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use xorcast_archive::LogPosition;

/// An origin counts as waiting for this long after a refused pull. It repeats a pull after 0.1 s.
const PULL_LIFETIME: Duration = Duration::from_secs(1);

/// A generation's ID, and the last entry of an archive.
pub type ArchiveId = (u64, Option<LogPosition>);

#[derive(Default)]
pub struct OriginState {
    pub refused_at: Option<Instant>,
    pub is_being_read: bool,
    pub read_archive: Option<ArchiveId>,
}

#[derive(Default)]
pub struct LateArchives {
    pub origins: Mutex<BTreeMap<usize, OriginState>>,
}

impl LateArchives {
    /// Returns a running origin whose archive the leader has yet to read.
    pub fn find_waiting_origin(&self) -> Option<usize> {
        let is_waiting = |state: &OriginState| state.refused_at.is_some_and(|time| time.elapsed() < PULL_LIFETIME);
        self.origins.lock().iter().find(|(_, state)| is_waiting(state)).map(|(&index, _)| index)
    }
}
