//! What a replica last observed of the replicas, their planners and the origins.

use serde::{Deserialize, Serialize};
use xorcast_api::Status;
use xorcast_control::RadioState;
use xorcast_dashboard::{History, PhoneCounts};
use xorcast_proto::Epoch;

/// What replicas fetch from each other.
#[derive(Serialize, Deserialize)]
pub struct ReplicaStatistics {
    pub status: Status,
    /// Indexed by cell; present for those that the replica plans.
    pub planners: Vec<Option<PlannerSample>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PlannerSample {
    pub epoch: Epoch,
    pub phones: PhoneCounts,
    pub open_request_count: u64,
    pub bus_mbit_s: f64,
    pub radio: RadioState,
    /// The measured share of the frames that do not arrive.
    pub loss_share: f64,
    /// See [`xorcast_control::CellStatistics::shed_share`].
    pub shed_share: f64,
}

#[derive(Clone, Copy)]
pub struct OriginStatistics {
    pub capped_bytes: u64,
    pub is_serving: bool,
}

/// `None` if the process did not answer the last request.
#[derive(Default)]
pub struct Observations {
    pub history: History,
    pub replicas: Vec<Option<ReplicaStatistics>>,
    pub origins: Vec<Option<OriginStatistics>>,
}

impl Observations {
    /// Returns the planner of `cell` with the highest epoch.
    pub fn get_planner(&self, cell: usize) -> Option<&PlannerSample> {
        let planners = self.replicas.iter().flatten().filter_map(|replica| replica.planners.get(cell)?.as_ref());
        planners.max_by_key(|planner| planner.epoch)
    }

    pub fn sum_planners(&self, get_count: fn(&PlannerSample) -> u64) -> u64 {
        let cell_count = self.replicas.iter().flatten().map(|replica| replica.planners.len()).max().unwrap_or(0);
        (0..cell_count).filter_map(|cell| self.get_planner(cell)).map(get_count).sum()
    }
}
