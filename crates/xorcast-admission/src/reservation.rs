//! Which cell keeps capacity for an accepted request. Planners commit it, so that their successors need not estimate it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub cell: CellId,
    /// When the planner of `cell` last heard of the request. It orders the changes of different planners.
    pub heard_at: Timestamp,
    pub state: ReservationState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationState {
    /// The phone reports its progress.
    Active,
    /// The phone can be suspended.
    Silent(SilentWork),
    /// The phone has left the cell, so other requests can have its capacity.
    Released,
}

/// What a request needs if its phone returns before `expires_at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentWork {
    /// The pieces that each segment lacked at the last report.
    pub deficits: Vec<u32>,
    /// The time from the phone's return to the last segment's deadline.
    pub time_left: Duration,
    pub expires_at: Timestamp,
}

impl Reservation {
    pub fn is_released(&self, now: Timestamp) -> bool {
        match &self.state {
            ReservationState::Active => false,
            ReservationState::Silent(work) => work.expires_at <= now,
            ReservationState::Released => true,
        }
    }

    /// Returns whether this is a change of `recorded`, by a planner that has heard of the request at least as recently.
    pub fn supersedes(&self, recorded: &Self) -> bool {
        self.heard_at >= recorded.heard_at && (self.cell, &self.state) != (recorded.cell, &recorded.state)
    }
}
