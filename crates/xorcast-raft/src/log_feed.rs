//! Answers the archives' pulls. Only the leader sends data.
//!
//! An update always ends at an entry that the leader has committed in its own term. Every log whose last ID is at least
//! that entry's then contains the entry, which does not hold for an entry that was committed through a later one.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::{RaftLogReader, RaftMetrics, ReadPolicy};
use tokio::time::{Instant, sleep_until, timeout_at};
use xorcast_archive::{
    ArchiveStatus, LogUpdate, PULL_HOLD_TIME, PullRequest, decode_record, encode_record, encode_update,
};
use xorcast_proto::wire::encode_message;

use crate::lineage::Witness;
use crate::node::RaftNode;
use crate::obstacle::Obstacle;
use crate::runtime::run_blocking;
use crate::storage::{Mutation, Raft};
use crate::types::{Application, LogId, TypeConfig, to_log_id, to_position};

/// Limits the rate of an archive's syncs.
const MIN_PULL_DURATION: Duration = Duration::from_millis(20);
/// Each further group of this many archives adds [`MIN_PULL_DURATION`], which limits the rate of the leader's answers.
/// A confirmation waits only for the next pull of any archive.
const ARCHIVES_PER_GROUP: usize = 4;
/// A pull that would get only routine commands lasts this long. It leaves time for the confirmation of a placement report
/// while a replica is down.
const ROUTINE_PULL_DURATION: Duration = Duration::from_millis(200);

/// Returns the last applied entry, if this replica leads and has appended that entry itself.
pub(crate) fn find_commit_point(metrics: &RaftMetrics<TypeConfig>) -> Option<LogId> {
    metrics.last_applied.filter(|log_id| metrics.state.is_leader() && log_id.leader_id == metrics.vote.leader_id)
}

impl<A: Application> RaftNode<A> {
    /// Answers an archive's encoded request, after at most [`PULL_HOLD_TIME`] unless there is something to send.
    /// The response is the concatenation of the result.
    pub async fn answer_pull(&self, request: Bytes) -> io::Result<Box<dyn Iterator<Item = Bytes> + Send>> {
        let (received_at, PullRequest { origin_index, status }) = (Instant::now(), decode_record(&request)?);
        let deadline = received_at + PULL_HOLD_TIME;
        let raft = timeout_at(deadline, self.wait_for_update(origin_index.into(), &status)).await.ok().transpose()?;
        let group_count = self.origins.count_servers().div_ceil(ARCHIVES_PER_GROUP) as u32;
        sleep_until(deadline.min(received_at + MIN_PULL_DURATION * group_count)).await;
        if let Some(position) = status.get_position_in(&self.get_generation()) {
            let (mut urgent_index, hold_end) = (self.urgent_index.subscribe(), received_at + ROUTINE_PULL_DURATION);
            drop(timeout_at(hold_end, urgent_index.wait_for(|&index| index > position.index)).await);
        }
        let update = match raft.flatten() {
            Some(raft) => self.build_update(raft, &status).await?,
            None => None,
        };
        Ok(match update {
            Some(update) => Box::new(encode_update(update)),
            None => Box::new(std::iter::once(encode_record(&None::<LogUpdate>))),
        })
    }

    /// Records or rejects the archive's position. Returns `Some` once the archive lacks committed entries.
    async fn wait_for_update(&self, origin_index: usize, status: &ArchiveStatus) -> io::Result<Option<&Raft<A>>> {
        let raft = self.wait_for_raft().await;
        self.wait_for_commit_point(raft, None).await;
        let generation = self.get_generation();
        let position = status.get_position_in(&generation).map(to_log_id);
        let is_in_log = || position.is_some_and(|log_id| self.history.lock().contains(log_id));
        if !is_in_log() || status.timeline > self.get_timeline() {
            // A deposed leader must neither report a conflict nor fill an empty archive, which has lost its timeline.
            if raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
                return Ok(None);
            } else if position.is_some() && status.timeline > self.get_timeline() {
                tracing::warn!(
                    origin_index,
                    "an archive is in a later timeline, so a majority of the disks is not current"
                );
                self.log_store.commit_mutations(vec![Mutation::SetCurrent(false)]).await?;
                return self.request_timeline(status.timeline, None).await.map(|()| None);
            } else if position.is_some() && !is_in_log() || status.conflicts_with(&generation) {
                tracing::error!("{}", Obstacle::ArchiveConflict(origin_index));
                let witness = Witness::Origin { index: origin_index, position: status.position };
                return self.request_timeline(0, Some(witness)).await.map(|()| None);
            }
        }
        self.record_archive_position(origin_index, position);
        self.wait_for_commit_point(raft, position).await;
        Ok(Some(raft))
    }

    async fn wait_for_commit_point(&self, raft: &Raft<A>, after: Option<LogId>) {
        let mut changes = self.commit_point.subscribe();
        while find_commit_point(&raft.metrics().borrow_watched()) <= after {
            _ = changes.changed().await;
        }
    }

    /// Returns `None` if the leadership or the snapshot has changed meanwhile.
    async fn build_update(
        &self,
        raft: &Raft<A>,
        status: &ArchiveStatus,
    ) -> io::Result<Option<LogUpdate<impl ExactSizeIterator<Item = (u64, Bytes)> + use<A>>>> {
        let (generation, metrics) = (self.get_generation(), raft.metrics().borrow_watched().clone());
        let Some(commit_point) = find_commit_point(&metrics) else { return Ok(None) };
        let position = status.get_position_in(&generation);
        let mut first_index = position.map_or(0, |position| position.index + 1);
        let has_gap = metrics.purged.is_some_and(|purged| purged.index >= first_index);
        let has_later_snapshot = metrics.snapshot.map(|log_id| log_id.index) > position.and(status.snapshot_index);
        let sends_snapshot = if has_gap || !has_later_snapshot || position.is_none() {
            has_gap || has_later_snapshot
        } else {
            self.compactions.lock().claim_transfer(status)
        };
        // Raft's own read would stop the application of entries for its duration.
        let (files, shared) = (self.files.clone(), self.shared_snapshot.clone());
        let min_index = metrics.snapshot.map(|log_id| log_id.index);
        let snapshot = match sends_snapshot {
            true => run_blocking(move || shared.load_snapshot(&*files, min_index)).await?.unwrap_or_default(),
            false => None,
        };
        let snapshot_index = snapshot.as_ref().map(|&(index, _)| index);
        if sends_snapshot && snapshot_index < min_index {
            // Raft's read replaces a file that is missing, outdated or damaged.
            return raft.get_snapshot().await.map(|_| None).map_err(io::Error::other);
        }
        if let Some(index) = snapshot_index.filter(|_| has_gap || position.is_none()) {
            first_index = index + 1;
        }
        let entries = self.log_store.clone().try_get_log_entries(first_index..=commit_point.index).await?;
        if first_index + entries.len() as u64 != commit_point.index + 1 || snapshot_index > Some(commit_point.index) {
            return Ok(None);
        }
        let (timeline, position) = (self.get_timeline(), to_position(commit_point));
        let entries = entries.into_iter().map(|entry| (entry.log_id.index, encode_message(&entry).into()));
        Ok(Some(LogUpdate { generation, timeline, position, snapshot, entries }))
    }
}
