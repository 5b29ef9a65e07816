//! Backup and restore.
//!
//! A backup is a Raft snapshot. A restored data directory only holds it, until [`super::recovery_plan`] has found that
//! no replica has newer state. It then begins a history. In a cluster with newer state, it has no effect.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::VoteRequest;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use xorcast_net::get_timestamp;

use super::node::RaftNode;
use super::recovery_plan::raise_history_id;
use super::restore_marker::RestoreMarker;
use super::storage::{
    ClusterIdentity, LogPosition, LogStore, PendingBackup, StateMachine, decode_snapshot, encode_snapshot,
    restore_application,
};
use super::types::{Application, LogId, SnapshotMeta, Vote};

/// A follower waits this long for the leader to raise the term. It covers five polls of an origin.
const TERM_RAISE_TIMEOUT: Duration = Duration::from_secs(1);

impl<A: Application> RaftNode<A> {
    /// Returns a backup of everything that this replica has applied. It needs no space on the replica's disk.
    pub async fn create_backup(&self) -> io::Result<Vec<u8>> {
        let raft = self.raft.get().ok_or_else(|| io::Error::other("Raft has not started"))?;
        let builder = raft.with_state_machine(|machine| Box::pin(std::future::ready(machine.capture_snapshot())));
        let builder = builder.await.map_err(io::Error::other)?;
        Ok(tokio::task::spawn_blocking(move || encode_snapshot(&builder.encode_state())).await?)
    }

    /// Starts an election above the terms of the abandoned history that an origin remembers as `remembered_id`, so that
    /// no directory of that history counts as later than this one.
    ///
    /// The replica enters the term by voting for a node outside the membership, which elects nobody. A follower first
    /// leaves this to the leader, whose election needs no timeout.
    pub async fn skip_remembered_terms(&self, remembered_id: u64) -> io::Result<()> {
        if remembered_id <= self.get_status().term.max(self.get_history_id()) {
            return Ok(());
        }
        let min_term = raise_history_id(self.get_history_id(), remembered_id);
        let raft = self.raft.get().ok_or_else(|| io::Error::other("Raft has not started"))?;
        if !raft.is_leader() {
            _ = raft.wait(Some(TERM_RAISE_TIMEOUT)).metrics(|metrics| metrics.current_term >= min_term, "term").await;
        }
        let LogPosition { vote, last_log_id, .. } = self.log_store.get_position();
        if vote.is_some_and(|vote| vote.leader_id.term >= min_term) {
            return Ok(());
        }
        // The present leader's lease would reject any other request.
        let request = VoteRequest {
            vote: Vote::new(min_term, self.network.peers.count_replicas() as u64),
            last_log_id,
            leadership_transfer_from: vote,
        };
        let is_catching_up = self.log_floor.lock().is_some();
        if is_catching_up || !raft.vote(request).await.map_err(io::Error::other)?.vote_granted {
            return Err(io::Error::other(format!("the replica cannot campaign in term {min_term} yet")));
        }
        tracing::warn!(min_term, "an origin remembers a history with later terms; skipping them");
        raft.trigger().elect(false).await.map_err(io::Error::other)
    }

    /// Makes the pending backup the replica's state, as the last entry of `term`.
    ///
    /// Its index becomes the history's Unix time in microseconds, which exceeds every index that an origin can remember.
    pub(super) async fn install_backup(&self, machine: &mut StateMachine<A>, term: u64) -> io::Result<()> {
        let (restored_at, snapshot) = self.pending_backup.read_file()?;
        let index = snapshot.meta.last_log_id.map_or(0, |log_id| log_id.index + 1).max(term.saturating_mul(1000));
        let log_id = LogId::new(Vote::new(term, self.get_own_index() as u64).leader_id, index);
        tracing::info!(term, index, "no replica has newer state than the restored backup; starting from it");
        self.restore_marker.set_marker(Some(RestoreMarker { restored_at, backup_log_id: None }))?;
        let meta = SnapshotMeta { last_log_id: Some(log_id), ..snapshot.meta };
        machine.install_snapshot(&meta, snapshot.snapshot).await?;
        self.log_store.clone().purge(log_id).await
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
    if !PendingBackup::is_directory_unused(directory) {
        return Err(io::Error::other(format!("the data directory {} is not empty", directory.display())));
    }
    let snapshot = decode_snapshot(backup.clone())?;
    snapshot.meta.last_log_id.ok_or_else(|| io::Error::other("the backup has no log ID"))?;
    identity
        .check_replica_count(snapshot.meta.last_membership.membership().voter_ids().count())
        .map_err(io::Error::other)?;
    restore_application(&application, &snapshot.snapshot)?;
    check_state(&application).await?;
    // The first file is the whole restore, so an interrupted command leaves either all of it or an unused directory.
    PendingBackup::write_file(directory, get_timestamp(), &backup)?;
    LogStore::open(directory, identity).map(drop)
}
