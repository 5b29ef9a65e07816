//! One cell's schedule: XOR search, sender choice and origin grants.
#![allow(unused_variables)]

mod interface;

pub use interface::*;
use xorcast_proto::*;

/// Plans one cell for one epoch. All of its state is soft: phones resend it to a new planner.
pub struct Planner {}

impl Planner {
    pub fn new(parameters: &VenueParameters, cell: CellId, epoch: Epoch, now: Timestamp) -> Self {
        todo!()
    }

    /// Adds `phone` to the cell, or updates its consent and seeds.
    pub fn update_phone(&mut self, now: Timestamp, view: &dyn PlacementView, phone: PhoneId, status: &PhoneStatus) {
        todo!()
    }

    /// Forgets a phone that has left the cell or disconnected, and its requests. It resumes them when it returns.
    pub fn remove_phone(&mut self, phone: PhoneId) {
        todo!()
    }

    /// Rereads the records of `phone` after a commit has changed them.
    pub fn refresh_records(&mut self, view: &dyn PlacementView, phone: PhoneId) {
        todo!()
    }

    /// With peering off, the origin serves every request.
    pub fn set_peering(&mut self, is_enabled: bool) {
        todo!()
    }

    /// Sets the search effort, from 0 (least) to 1 (the default). The driver lowers it when it is short of CPU.
    pub fn set_search_effort(&mut self, effort: f64) {
        todo!()
    }

    /// Reserves capacity for a request of a known phone while its admission commits.
    pub fn admit(&mut self, now: Timestamp, view: &dyn PlacementView, spec: RequestSpec) -> Result<(), Refusal> {
        todo!()
    }

    /// Starts to deliver an admitted request, or refuses and forgets it if the capacity has vanished since.
    pub fn activate(&mut self, now: Timestamp, request: RequestId) -> Result<Activation, Refusal> {
        todo!()
    }

    /// Takes over a request of a known phone that some planner has accepted. Idempotent.
    pub fn resume(&mut self, now: Timestamp, view: &dyn PlacementView, spec: RequestSpec, progress: &Progress) {
        todo!()
    }

    /// Forgets a request, whether admitted or active. Idempotent.
    pub fn close(&mut self, request: RequestId) {
        todo!()
    }

    /// Handles `RenewLease`, `Progress`, `OrderResult`, `FetchResult` and `ReportSenders`; ignores other messages.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        phone: PhoneId,
        message: &PhoneMessage,
        outputs: &mut Vec<PlannerOutput>,
    ) {
        todo!()
    }

    /// Plans the next round if it is due.
    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<PlannerOutput>) {
        todo!()
    }

    /// Returns when to call [`Self::handle_timeout`]; `None` while no request is active.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        todo!()
    }

    pub fn get_statistics(&self) -> PlannerStatistics {
        todo!()
    }
}
