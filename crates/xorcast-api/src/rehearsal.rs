//! The bodies of a rehearsal's requests. Each replica runs the rehearsal with its own phones, and keeps only the latest.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::RehearsalStage;

pub const REHEARSAL_PATH: &str = "/v1/rehearsal";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RehearsalPlan {
    /// Random. It selects the phones and their times, so all replicas invite the same.
    pub rehearsal_id: u64,
    /// The share of the connected phones that are invited.
    pub invited_share: f64,
    /// The invitations are spread evenly over this time.
    pub burst_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RehearsalStatus {
    /// `None` if the replica has run no rehearsal since its start.
    pub rehearsal_id: Option<u64>,
    pub is_inviting: bool,
    /// The phase has left `placement` before the last invitation.
    pub is_aborted: bool,
    /// Indexed by cell: the phones that have answered this replica. Sum them over the replicas.
    pub cells: Vec<RehearsalCounts>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RehearsalCounts {
    pub declined_count: u64,
    /// Requests whose end no phone has reported.
    pub open_count: u64,
    pub refused_count: u64,
    pub served_count: u64,
    pub low_count: u64,
    pub late_count: u64,
}

impl RehearsalCounts {
    pub fn record_stage(&mut self, stage: RehearsalStage) {
        *match stage {
            RehearsalStage::Declined => &mut self.declined_count,
            RehearsalStage::Requested => &mut self.open_count,
            RehearsalStage::Refused => &mut self.refused_count,
            RehearsalStage::Served => &mut self.served_count,
            RehearsalStage::Low => &mut self.low_count,
            RehearsalStage::Late => &mut self.late_count,
        } += 1;
    }

    pub fn count_requests(&self) -> u64 {
        self.open_count + self.refused_count + self.served_count + self.low_count + self.late_count
    }

    pub fn add_counts(self, other: &Self) -> Self {
        Self {
            declined_count: self.declined_count + other.declined_count,
            open_count: self.open_count + other.open_count,
            refused_count: self.refused_count + other.refused_count,
            served_count: self.served_count + other.served_count,
            low_count: self.low_count + other.low_count,
            late_count: self.late_count + other.late_count,
        }
    }
}
