//! Bounds how long the log and the origins' archives keep the data of an erased phone.

use std::convert::Infallible;
use std::time::Duration;

use xorcast_raft::RaftNode;

use crate::venue::SharedVenue;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// An archive follows the leader's snapshots, so the second compaction after an erasure removes its last trace.
pub async fn compact_log_daily(venue: &SharedVenue, raft: &RaftNode<SharedVenue>) -> Infallible {
    let mut compacted_day = venue.read_state().get_day();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let day = venue.read_state().get_day();
        if std::mem::replace(&mut compacted_day, day) != day {
            raft.compact_log().await;
        }
    }
}
