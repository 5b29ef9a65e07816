//! Backup and restore.
//!
//! A backup is a Raft snapshot, and a restored data directory is an old disk to [`super::recovery`]. Among empty
//! replicas it becomes the cluster's state. In a cluster with newer state it is overwritten, so it destroys nothing.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::storage::{RaftLogStorage, RaftStateMachine};

use super::node::RaftNode;
use super::restore_marker::{RestoreMarker, RestoreMarkerFile};
use super::storage::{ClusterIdentity, LogStore, StateMachine, decode_snapshot, encode_snapshot, restore_application};
use super::types::{Application, Vote};

/// Raft ignores a trigger while it builds an older snapshot.
const TRIGGER_INTERVAL: Duration = Duration::from_secs(1);

impl<A: Application> RaftNode<A> {
    /// Returns a backup of everything that this replica has applied.
    pub async fn create_backup(&self) -> io::Result<Vec<u8>> {
        let raft = self.raft.get().ok_or_else(|| io::Error::other("Raft has not started"))?;
        let applied_state = raft.with_state_machine(|machine| Box::pin(machine.applied_state()));
        let (last_applied, _) = applied_state.await.map_err(io::Error::other)??;
        let waiter = raft.wait(Some(TRIGGER_INTERVAL));
        loop {
            raft.trigger().snapshot().await.map_err(io::Error::other)?;
            if waiter.metrics(|metrics| metrics.snapshot >= last_applied, "backup").await.is_ok()
                && let Some(snapshot) = raft.get_snapshot().await.map_err(io::Error::other)?
            {
                return Ok(tokio::task::spawn_blocking(move || encode_snapshot(&snapshot)).await?);
            }
        }
    }
}

/// Creates a data directory from `backup`. Nothing is written unless `check_state` accepts the state in `application`.
pub async fn restore_backup<A: Application>(
    backup: Bytes,
    directory: &Path,
    identity: ClusterIdentity,
    application: A,
    check_state: impl AsyncFnOnce(&A) -> io::Result<()>,
) -> io::Result<()> {
    if std::fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(io::Error::other(format!("the data directory {} is not empty", directory.display())));
    }
    let snapshot = decode_snapshot(backup)?;
    let log_id = snapshot.meta.last_log_id.ok_or_else(|| io::Error::other("the backup has no log ID"))?;
    identity
        .check_replica_count(snapshot.meta.last_membership.membership().voter_ids().count())
        .map_err(io::Error::other)?;
    restore_application(&application, &snapshot.snapshot)?;
    check_state(&application).await?;
    let mut log_store = LogStore::open(directory, identity)?;
    let marker = RestoreMarker { restored_at: xorcast_net::get_timestamp(), backup_log_id: Some(log_id) };
    RestoreMarkerFile::open(directory)?.set_marker(Some(marker))?;
    let mut machine = StateMachine::open(directory, Arc::new(application)).await?;
    machine.install_snapshot(&snapshot.meta, snapshot.snapshot).await?;
    log_store.purge(log_id).await?;
    log_store.save_vote(&Vote::new(log_id.leader_id.term, log_id.leader_id.node_id)).await
}
