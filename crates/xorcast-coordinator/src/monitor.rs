//! What this replica last observed of the whole venue, for the dashboard.

use parking_lot::Mutex;
use tokio::sync::broadcast;
use xorcast_api::{PlacementProgress, Readiness};
use xorcast_cluster::RadioReport;
use xorcast_diagnostics::Observations;

use crate::query_cache::QueryCache;

/// The reports in the radios' polls, for a change of the configuration that is being checked.
pub struct RadioReports(pub broadcast::Sender<RadioReport>);

impl Default for RadioReports {
    fn default() -> Self {
        Self(broadcast::Sender::new(256))
    }
}

#[derive(Default)]
pub struct Monitor {
    pub radio_reports: RadioReports,
    pub rehearsal: crate::rehearsal::Rehearsal,
    pub observations: Mutex<Observations>,
    pub placement: QueryCache<PlacementProgress>,
    pub readiness: QueryCache<Readiness>,
}

impl Monitor {
    /// Counts the requests in delivery at the last sample. The replicated state drops one soon after its deadline.
    pub fn count_planned_requests(&self) -> usize {
        self.observations.lock().sum_planners(|planner| planner.open_request_count) as usize
    }
}
