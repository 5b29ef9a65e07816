//! Delays the answer to a write until a majority and an archive, or all replicas, have it (journal/restore-by-replay.md).
//!
//! The write is already in effect. After a timeout it is answered as unconfirmed. Admissions never wait.

use std::time::Duration;

use tokio::time::timeout;
use xorcast_raft::RaftNode;

use crate::surveys::Surveys;
use crate::venue::SharedVenue;

/// Covers the transfer and the sync of a large publication.
const STAFF_TIMEOUT: Duration = Duration::from_secs(2);
/// A phone repeats its report at another replica after 1 s.
const PLACEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether everything that this replica has applied is confirmed within the timeout of staff writes.
///
/// The replicas usually confirm a write just before an archive has it. A restore would lose it then.
/// So while an origin runs, all replicas suffice only after the timeout.
pub async fn confirm_staff_write(surveys: &Surveys, venue: &SharedVenue, raft: &RaftNode<SharedVenue>) -> bool {
    let index = raft.get_applied_index();
    _ = match has_running_origin(surveys, venue) {
        true => timeout(STAFF_TIMEOUT, raft.wait_for_archive()).await,
        false => timeout(STAFF_TIMEOUT, raft.wait_for_confirmation()).await,
    };
    raft.get_confirmed_index() >= index
}

/// Returns whether the placement reports that this replica has applied are confirmed within their timeout.
/// While an origin runs, all replicas do not suffice, because a restore would then forget a confirmed report.
pub async fn confirm_placement(surveys: &Surveys, venue: &SharedVenue, raft: &RaftNode<SharedVenue>) -> bool {
    match has_running_origin(surveys, venue) {
        true => timeout(PLACEMENT_TIMEOUT, raft.wait_for_archive()).await.is_ok(),
        false => timeout(PLACEMENT_TIMEOUT, raft.wait_for_confirmation()).await.is_ok(),
    }
}

fn has_running_origin(surveys: &Surveys, venue: &SharedVenue) -> bool {
    venue.read_state().get_origin_health().iter().any(|origin| origin.is_alive)
        || surveys.origins.lock().list_samples().next().is_some()
}
