//! Delays the answer to a write until a majority and an archive, or all replicas, have it (journal/restore-by-replay.md).
//!
//! The write is already in effect. After a timeout it is answered as unconfirmed. Admissions never wait.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use xorcast_proto::{CoordinatorMessage, PhoneId};

use crate::context::Context;

/// Covers the transfer and the sync of a large publication.
const STAFF_TIMEOUT: Duration = Duration::from_secs(2);
/// A phone repeats its report at another replica after 1 s.
const PLACEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether everything that this replica has applied is confirmed within the timeout of staff writes.
///
/// The replicas usually confirm a write just before an archive has it. A restore would lose it then, and unlike a phone,
/// nobody repeats it. So while an origin runs, all replicas suffice only after the timeout.
pub async fn confirm_staff_write(context: &Context) -> bool {
    let (index, raft) = (context.raft.get_applied_index(), &context.raft);
    let has_running_origin = context.venue.read_state().get_origin_health().iter().any(|origin| origin.is_alive)
        || context.origin_survey.lock().list_samples().next().is_some();
    _ = match has_running_origin {
        true => timeout(STAFF_TIMEOUT, raft.wait_for_archive()).await,
        false => timeout(STAFF_TIMEOUT, raft.wait_for_confirmation()).await,
    };
    raft.get_confirmed_index() >= index
}

/// Sends `phone` the acknowledgment of its report `sequence`, which this replica has applied.
pub fn acknowledge_placement(context: Arc<Context>, phone: PhoneId, sequence: u64) {
    tokio::spawn(async move {
        let confirmation = timeout(PLACEMENT_TIMEOUT, context.raft.wait_for_confirmation());
        let is_unconfirmed = confirmation.await.is_err();
        context.send_to_phone(phone, &CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed });
    });
}
