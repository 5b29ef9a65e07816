//! What a replica keeps about one phone's connection.

use xorcast_proto::{CellId, ReplicaIndex};

use crate::SessionId;

#[derive(Default)]
pub(super) struct PhoneSession {
    pub(super) id: SessionId,
    pub(super) cell: Option<CellId>,
    pub(super) planner: Option<ReplicaIndex>,
    /// This replica has left an announcement to `planner`.
    pub(super) has_missed_announcement: bool,
}
