//! Permits the eviction of withdrawn pieces once no accepted request can count on them.
//!
//! An admission that counted on them was priced before its planner saw the withdrawal, and is decided within
//! [`COMMIT_TIMEOUT`]. The replica keeps no question beyond one heartbeat: a phone repeats it until it has the permission.

use std::time::Duration;

use xorcast_proto::timing::COMMIT_TIMEOUT;
use xorcast_proto::{ContentId, CoordinatorMessage, PhoneId, Timestamp};

use crate::{Output, VenueState};

/// A `WithdrawPieces` whose withdrawal the state has.
pub(super) struct EvictionQuery {
    pub(super) serial: u64,
    pub(super) lengths: Vec<(ContentId, u32)>,
    /// The withdrawal was committed before this time.
    pub(super) withdrawn_at: Timestamp,
}

/// Answers all `queries` with one pass over the open requests. `deadline` is the venue's.
pub(super) fn permit_evictions(
    now: Timestamp,
    deadline: Duration,
    state: &VenueState,
    queries: impl ExactSizeIterator<Item = (PhoneId, EvictionQuery)>,
    outputs: &mut Vec<Output>,
) {
    if queries.len() == 0 {
        return;
    }
    let requested = state.collect_requested_contents(deadline);
    for (phone, EvictionQuery { serial, lengths, withdrawn_at }) in queries {
        let decided_at = withdrawn_at + COMMIT_TIMEOUT;
        // A phone's own requests count on its cache whenever they were admitted.
        let is_needed = |&(content, _): &(ContentId, u32)| {
            requested.has_request_until(content, decided_at) || state.list_own_requests(phone).any(|own| own == content)
        };
        if now >= decided_at && !lengths.iter().any(is_needed) {
            outputs.push(Output::Phone { phone, message: CoordinatorMessage::EvictionPermitted { serial } });
        }
    }
}
