//! Makes it safe for a replica to start from an empty disk or from an earlier copy of its disk.
//!
//! Such a replica has forgotten votes that it granted and entries that it acknowledged. Each of them came from another
//! replica, which had it first. So before it answers any Raft request, the replica asks **every** other replica for its
//! vote and its last log ID, and takes the maximum of each as a floor:
//!
//! - It adopts the vote floor. Votes are totally ordered, so it rejects every leader that it had promised to reject.
//! - It refuses candidates whose log is below the log floor, which includes every candidate that its lost log would
//!   have refused. It does not campaign until its own log has reached the floor.
//!
//! An entry is therefore lost only if every replica that stored it loses it. A new cluster is initialized only if every
//! replica reports an empty log, so a wiped replica cannot start a second one.
//!
//! A replica with local evidence that its disk is current (`storage::continuity`) uses the answers that it gets, but
//! does not wait for absent replicas. journal/replica-recovery.md compares this with rejoining under a new node ID.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use xorcast_proto::ReplicaIndex;

use super::network::{PeerClient, Request};
use super::restore_marker::RestoreMarker;
use super::storage::{LogPosition, LogStore};
use crate::peers::Peers;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the highest vote and the highest last log ID among this replica and the others, and their restore markers.
/// Meanwhile, `awaited_replicas` has those whose answer is required and overdue.
pub async fn find_floor(
    peers: &Peers,
    log_store: &LogStore,
    awaited_replicas: &Mutex<BTreeSet<ReplicaIndex>>,
) -> (LogPosition, Vec<RestoreMarker>) {
    let clients = peers.list_others().map(|replica| PeerClient::new(peers, replica));
    let answers =
        join_all(clients.map(|client| fetch_position(client, !log_store.was_current, awaited_replicas))).await;
    let floor = answers.iter().flatten().fold(log_store.get_position(), |floor, (position, _)| LogPosition {
        vote: if position.vote > floor.vote { position.vote } else { floor.vote },
        last_log_id: floor.last_log_id.max(position.last_log_id),
    });
    (floor, answers.into_iter().flatten().filter_map(|(_, marker)| marker).collect())
}

async fn fetch_position(
    client: PeerClient,
    is_required: bool,
    awaited_replicas: &Mutex<BTreeSet<ReplicaIndex>>,
) -> Option<(LogPosition, Option<RestoreMarker>)> {
    let mut last_warning_time = Instant::now();
    loop {
        match client.send_request(Request::GetPosition).await {
            Err(error) if is_required => {
                awaited_replicas.lock().insert(client.target);
                if last_warning_time.elapsed() >= WARNING_INTERVAL {
                    last_warning_time = Instant::now();
                    tracing::warn!(
                        %error,
                        "waiting for replica {}: after a reboot, or with a new or restored data directory, \
                         a replica needs an answer from every other replica before it votes",
                        client.target
                    );
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            result => {
                awaited_replicas.lock().remove(&client.target);
                return result.ok();
            }
        }
    }
}
