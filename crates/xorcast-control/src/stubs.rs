//! Signatures whose bodies follow.
#![allow(unused_variables, clippy::ptr_arg)]
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use xorcast_api::{Clip, PhonePlacement, PlacementProgress};
use xorcast_proto::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AllocationUpdate {}
#[derive(Debug)]
pub struct AllocationJob {}
impl AllocationJob {
    pub fn run(self) -> Output {
        todo!()
    }
}

/// The replicated state. A clone takes milliseconds, so a driver clones it and serializes the clone without a lock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VenueState {}
impl VenueState {
    pub fn apply(&mut self, command: &Command) -> Response {
        todo!()
    }
    /// Runs the optimizer at once, for a driver that prepares a state without running a [`Replica`].
    pub fn compute_allocation(&self, parameters: &VenueParameters) -> Command {
        todo!()
    }
    /// Returns the assignment of an enrolled phone, without a fill grant.
    pub fn get_assignment(&self, phone: PhoneId) -> Option<Assignment> {
        todo!()
    }
    pub fn get_phase(&self) -> Phase {
        todo!()
    }
    pub fn is_peering_enabled(&self) -> bool {
        todo!()
    }
    pub fn get_revoked_token_ids(&self) -> &BTreeSet<u64> {
        todo!()
    }
    pub fn get_seats(&self) -> &BTreeMap<String, CellId> {
        todo!()
    }
    pub fn get_current_version(&self, clip_id: &str) -> Option<&ClipVersion> {
        todo!()
    }
    pub fn count_clips(&self) -> usize {
        todo!()
    }
    pub fn count_enrolled_phones(&self) -> usize {
        todo!()
    }
    pub fn count_open_requests(&self) -> usize {
        todo!()
    }
    pub fn get_clip(&self, parameters: &VenueParameters, clip_id: &str) -> Option<Clip> {
        todo!()
    }
    pub fn list_clips(&self, parameters: &VenueParameters) -> Vec<Clip> {
        todo!()
    }
    /// Reads every record: call it on a clone, not under a lock.
    pub fn get_placement_progress(&self) -> PlacementProgress {
        todo!()
    }
    /// In ascending order.
    pub fn list_phones(&self) -> Vec<PhoneId> {
        todo!()
    }
    pub fn get_phone_placement(&self, phone: PhoneId) -> Option<PhonePlacement> {
        todo!()
    }
}

pub struct Replica {}
impl Replica {
    /// Create it, and accept phones, only when the local [`VenueState`] has been restored.
    pub fn new(config: Arc<ControlConfig>, now: Timestamp) -> Self {
        todo!()
    }
    /// Tells whether this replica is the log's leader, which computes allocations and expires requests.
    pub fn set_leader(&mut self, is_leader: bool) {
        todo!()
    }
    /// An unavailable replica (catching up, or shutting down) claims no cell, and the others take over its cells.
    /// A new replica is available. A clean shutdown waits until [`Self::list_planned_cells`] is empty.
    pub fn set_available(&mut self, is_available: bool) {
        todo!()
    }
    pub fn handle_input(&mut self, now: Timestamp, state: &VenueState, input: ReplicaInput, outputs: &mut Vec<Output>) {
        todo!()
    }
    pub fn handle_heartbeat(&mut self, now: Timestamp, heartbeat: Heartbeat, outputs: &mut Vec<Output>) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now: Timestamp, state: &VenueState, outputs: &mut Vec<Output>) {
        todo!()
    }
    pub fn next_timeout(&self) -> Timestamp {
        todo!()
    }
    pub fn is_reachable(&self, now: Timestamp, replica: ReplicaIndex) -> bool {
        todo!()
    }
    pub fn list_planned_cells(&self) -> Vec<CellId> {
        todo!()
    }
    pub fn count_connected_phones(&self) -> usize {
        todo!()
    }
}

pub struct CellController {}
impl CellController {
    pub fn new(config: Arc<ControlConfig>, cell: CellId, now: Timestamp) -> Self {
        todo!()
    }
    pub fn handle_input(&mut self, now: Timestamp, state: &VenueState, input: CellInput, outputs: &mut Vec<Output>) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now: Timestamp, state: &VenueState, outputs: &mut Vec<Output>) {
        todo!()
    }
    /// Any call can change it.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        todo!()
    }
    /// See [`xorcast_planner::Planner::set_search_effort`].
    pub fn set_search_effort(&mut self, effort: f64) {
        todo!()
    }
    pub fn get_statistics(&self) -> CellStatistics {
        todo!()
    }
}

/// Element `i` of [`RequestCounters::wait_histogram`] counts waits from `i` to `i + 1` seconds; the last has no limit.
pub const WAIT_BUCKET_COUNT: usize = 31;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CellStatistics {
    pub cell: CellId,
    /// Present while this replica plans the cell.
    pub planner: Option<(Epoch, xorcast_planner::PlannerStatistics)>,
    pub counters: RequestCounters,
}

/// Counters since the controller's creation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounters {
    pub accepted_count: u64,
    /// Refusals for lack of capacity.
    pub overloaded_count: u64,
    /// Refusals for any reason.
    pub refused_count: u64,
    pub resumed_count: u64,
    pub completed_count: u64,
    pub cancelled_count: u64,
    /// Completions reported after the deadline.
    pub late_count: u64,
    pub takeover_count: u64,
    /// As the phones report them on completion.
    pub source_bytes: SourceBytes,
    pub wait_histogram: [u64; WAIT_BUCKET_COUNT],
    pub wait_sum_s: f64,
}
