//! The state and its encoding.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Totals;
use super::arrivals::ArrivalHistory;
use super::operations::Operations;
use crate::state::legacy::common::{
    CommittedAllocation, Peering, Phase, PhoneTable, PlacementChanges, RequestId, WriteRevisions,
};
use crate::state::legacy::version2::{self, Catalog, Load, OpenRequest, OriginHealth};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredState", into = "StoredState")]
pub struct State {
    /// The fields that version 2 has too. Its `totals` stay empty.
    pub base: version2::State,
    pub arrivals: ArrivalHistory,
    pub totals: Totals,
    pub operations: Operations,
}

#[derive(Serialize, Deserialize)]
struct StoredState {
    settings: (Phase, u32, Peering, BTreeMap<String, u32>, BTreeSet<u64>),
    placement: (Catalog, CommittedAllocation, PhoneTable),
    requests: (BTreeMap<RequestId, OpenRequest>, BTreeMap<u32, Load>),
    arrivals: ArrivalHistory,
    revisions: (PlacementChanges, WriteRevisions, u64, String),
    totals: Totals,
    origin_health: Vec<OriginHealth>,
    operations: Operations,
}

impl From<State> for StoredState {
    fn from(State { base, arrivals, totals, operations }: State) -> Self {
        Self {
            settings: (base.phase, base.first_live_content, base.peering, base.seats, base.revoked_token_ids),
            placement: (base.catalog, base.allocation, base.phones),
            requests: (base.open_requests, base.loads),
            arrivals,
            revisions: (base.placement_changes, base.write_revisions, base.config_revision, base.config_text),
            totals,
            origin_health: base.origin_health,
            operations,
        }
    }
}

impl From<StoredState> for State {
    fn from(stored: StoredState) -> Self {
        let mut base = version2::State { origin_health: stored.origin_health, ..Default::default() };
        (base.phase, base.first_live_content, base.peering, base.seats, base.revoked_token_ids) = stored.settings;
        (base.catalog, base.allocation, base.phones) = stored.placement;
        (base.open_requests, base.loads) = stored.requests;
        (base.placement_changes, base.write_revisions, base.config_revision, base.config_text) = stored.revisions;
        Self { base, arrivals: stored.arrivals, totals: stored.totals, operations: stored.operations }
    }
}
