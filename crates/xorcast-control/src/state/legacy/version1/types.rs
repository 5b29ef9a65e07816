//! The stored types.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::origin_pool::{Booking, Load};
use crate::state::legacy::common::*;

#[derive(Deserialize)]
pub enum Command {
    SetPhase(Phase),
    SetPeering(bool),
    Publish(Vec<(String, SignedManifest, Option<f64>)>),
    TakeDown(Vec<String>),
    SetForecast(Vec<(String, f64)>),
    ImportSeats(Vec<(String, u32)>),
    RevokeToken(u64),
    SetAllocation(AllocationUpdate),
    Enrol { phone: u64, ticket_cell: u32, quota_bytes: u64 },
    RecordPlacement(PlacementReport),
    Admit { request: RequestId, clip_id: String, content: Option<u32>, deadline: u64, booking: Option<Booking> },
    CloseRequests(Vec<RequestId>),
    ExpireRequests { deadline_before: u64 },
    SkipIdentifiers { now: u64 },
    RecordLoad(Load),
    ApiWrite { base_revision: u64, command: Box<Command> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub phase: Phase,
    pub peering: Peering,
    pub seats: BTreeMap<String, u32>,
    pub revoked_token_ids: BTreeSet<u64>,
    pub clips: BTreeMap<String, Clip>,
    pub versions: BTreeMap<u32, Version>,
    pub free_slots: BTreeSet<u32>,
    pub next_content: u32,
    pub catalog_revision: u64,
    pub weight_sum: f64,
    pub allocation: CommittedAllocation,
    pub phones: PhoneTable,
    pub open_requests: BTreeMap<RequestId, OpenRequest>,
    pub loads: BTreeMap<u32, Load>,
    pub placement_changes: PlacementChanges,
    pub write_revisions: WriteRevisions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clip {
    pub version_count: u32,
    pub current: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub clip_id: String,
    pub content: u32,
    pub version: u32,
    pub manifest: SignedManifest,
    pub slot: u32,
    pub forecast_weight: f64,
    pub is_retired: bool,
}

/// The manifest and its signature.
pub type SignedManifest = (Manifest, [Hash; 2]);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub content: u32,
    pub deadline: u64,
    pub booking: Option<Booking>,
}
