//! What the parts of a planner's term receive from their controller.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{CellId, CoordinatorMessage, PhoneId, Timestamp};

use super::load_control::LoadControl;
use super::statistics::CellCounters;
use crate::{Command, ControlConfig, Output, ProposalId, VenueState};

/// Resolution of the controller's own timeouts.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// What a planner's term uses but outlives it.
pub(super) struct Shared {
    pub(super) config: Arc<ControlConfig>,
    pub(super) cell: CellId,
    /// When the replica started. A correction of its clock restarts it.
    pub(super) started_at: Timestamp,
    /// The requesters that this replica has seen disconnect or move to another cell, and that have not returned.
    /// Each has the time of its departure.
    pub(super) departed_phones: FxHashMap<PhoneId, Timestamp>,
    pub(super) counters: CellCounters,
    pub(super) load_control: LoadControl,
    /// Counts the renditions that admissions have tested.
    pub(super) admission_test_count: u64,
    pub(super) last_proposal_serial: u64,
    pub(super) random: fastrand::Rng,
}

/// The arguments of one call into a planner's term.
pub(super) struct Context<'a> {
    pub(super) now: Timestamp,
    pub(super) state: &'a VenueState,
    pub(super) outputs: &'a mut Vec<Output>,
    pub(super) shared: &'a mut Shared,
}

impl Context<'_> {
    pub(super) fn send_message(&mut self, phone: PhoneId, message: CoordinatorMessage) {
        self.outputs.push(Output::Phone { phone, message });
    }

    pub(super) fn allocate_proposal_serial(&mut self) -> u64 {
        self.shared.last_proposal_serial += 1;
        self.shared.last_proposal_serial
    }

    pub(super) fn propose_command(&mut self, serial: u64, command: Command) {
        self.outputs.push(Output::Propose { id: ProposalId { cell: Some(self.shared.cell), serial }, command });
    }
}
