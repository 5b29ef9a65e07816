//! The stored types. Postcard encodes neither names nor nesting, so only the order of fields and variants matters.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::origin_pool::{Booking, Load};

type Hash = [u8; 32];
/// The phone and the serial.
pub type RequestId = (u64, u64);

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
    RecordPlacement { phone: u64, sequence: u64, is_full: bool, holdings: Vec<Holding> },
    Admit { request: RequestId, clip_id: String, content: Option<u32>, deadline: u64, booking: Option<Booking> },
    CloseRequests(Vec<RequestId>),
    ExpireRequests { deadline_before: u64 },
    SkipIdentifiers { now: u64 },
    RecordLoad(Load),
    ApiWrite { base_revision: u64, command: Box<Command> },
}

#[derive(Deserialize)]
pub struct Holding {
    pub content: u32,
    pub prefix_length: u32,
    pub retracted: Vec<u16>,
}

/// The replicated state of format version 1. It converts into a [`crate::VenueState`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub(super) phase: Phase,
    pub(super) peering: Peering,
    pub(super) seats: BTreeMap<String, u32>,
    pub(super) revoked_token_ids: BTreeSet<u64>,
    pub(super) clips: BTreeMap<String, Clip>,
    pub(super) versions: BTreeMap<u32, Version>,
    pub(super) free_slots: BTreeSet<u32>,
    pub(super) next_content: u32,
    pub(super) catalog_revision: u64,
    pub(super) weight_sum: f64,
    pub(super) allocation_revision: u64,
    pub(super) allocation_update: AllocationUpdate,
    pub(super) allocation_indexes: BTreeMap<u32, u32>,
    pub(super) phones: BTreeMap<u64, Phone>,
    pub(super) role_counts: BTreeMap<u32, Vec<u32>>,
    pub(super) holder_counts: Vec<u32>,
    pub(super) open_requests: BTreeMap<RequestId, OpenRequest>,
    pub(super) loads: BTreeMap<u32, Load>,
    pub(super) placement_revision: u64,
    pub(super) changed_phones: VecDeque<u64>,
    pub(super) latest_write_revision: u64,
    pub(super) write_revisions: BTreeMap<Target, u64>,
    pub(super) default_write_revision: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Placement,
    Live,
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Peering {
    Disabled,
    #[default]
    Enabled,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub symbol_bytes: u32,
    pub stripe_count: u16,
    pub source_piece_count: u32,
    pub code_piece_count: u32,
    pub stripe_hashes: Vec<Hash>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub allocation: Allocation,
    pub base_revision: u64,
    pub catalog_revision: u64,
    pub is_top_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allocation {
    pub piece_bytes: u64,
    pub typical_quota_bytes: u64,
    pub prefers_whole_clips: bool,
    pub clips: Vec<ClipAllocation>,
    pub unallocated_millionths: u32,
    pub download_ledger: (u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClipAllocation {
    pub content: u32,
    /// The source piece count, the placed piece count and the family.
    pub layout: (u32, u32, SubsetFamily),
    pub clip_hash: Hash,
    pub millipiece_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubsetFamily {
    Balanced(u32),
    Grouped(u32),
    Random,
    Complete(u32, u32),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phone {
    pub ticket_cell: u32,
    pub role: u32,
    pub quota_bytes: u64,
    pub report_sequence: u64,
    /// A little-endian `u16` for each slot.
    pub prefix_lengths: Bytes,
    pub retracted: BTreeMap<u32, Vec<u16>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub content: u32,
    pub deadline: u64,
    pub booking: Option<Booking>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    Phase,
    Peering,
    Seats,
    Clip(String),
}
