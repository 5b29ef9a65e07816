//! Answers the requests of other replicas.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{StreamAppendResult, VoteRequest};
use serde::Serialize;
use tokio::time::timeout;
use xorcast_archive::{decode_record, encode_record};
use xorcast_proto::ReplicaIndex;

use crate::lineage::Lineage;
use crate::network::{Request, RequestHeader};
use crate::node::RaftNode;
use crate::storage::FORMAT_VERSION;
use crate::types::{Application, Batch, LogId, Snapshot, Vote};

/// A barrier can wait for four syncs. Its requester does nothing else meanwhile, so a leader that has lost its majority must answer too.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(10);

impl<A: Application> RaftNode<A> {
    /// Answers the bytes of a [`crate::PeerRequest`]. After an error, the caller closes the connection.
    pub async fn answer_request(&self, source: ReplicaIndex, request: Bytes) -> io::Result<Bytes> {
        let (header, request): (RequestHeader, Request) = decode_record(&{ request })?;
        let record = |lineage: &mut Lineage| lineage.record_incarnations(header.generation_id, &header.incarnations);
        self.log_store.update_lineage(record).await?;
        let result = match (self.check_header(source, &header), &request) {
            _ if !*self.is_loaded.borrow() => Err("the replica is loading its state".to_owned()),
            (_, Request::GetPosition) => Ok(()),
            (Ok(()), Request::Append(request)) => self.verify_leader(source, request.vote).await?,
            (Ok(()), Request::InstallSnapshot { vote, .. }) => self.verify_leader(source, *vote).await?,
            (result, _) => result.map_err(str::to_owned),
        };
        if let Err(reason) = result {
            return Ok(encode_refusal(&reason));
        }
        Ok(self.execute_request(header, request).await)
    }

    fn check_header(&self, source: ReplicaIndex, header: &RequestHeader) -> Result<(), &'static str> {
        let lineage = self.log_store.get_lineage();
        if (header.generation_id, header.timeline) != (lineage.get_generation_id(), lineage.timeline.id) {
            let is_later = header.generation_id != lineage.get_generation_id() || header.timeline > lineage.timeline.id;
            self.is_poll_due.fetch_or(is_later, Ordering::Relaxed);
            Err("the replica is in another timeline")
        } else if self.is_superseded() || lineage.incarnations.is_superseded(source.0.into(), header.incarnations.own) {
            Err("the sender or the receiver runs on an earlier data directory")
        } else {
            Ok(())
        }
    }

    /// Raft assumes that a leader has every committed entry. A timeline can have begun without some of this replica's,
    /// so until it has committed an entry of the timeline, it asks each leader.
    async fn verify_leader(&self, leader: ReplicaIndex, vote: Vote) -> io::Result<Result<(), String>> {
        let progress = self.log_store.get_progress();
        let committed = progress.committed.max(self.history.lock().get_last_log_id());
        if committed.is_none_or(|log_id| log_id.leader_id.term >= self.get_timeline())
            || *self.verified_vote.lock() == Some(vote)
            || Some(vote) < self.log_store.get_state().vote
        {
            return Ok(Ok(()));
        } else if self.raft.get().is_none() {
            return Ok(Err(RECOVERY_REFUSAL.to_owned()));
        }
        let request = Request::FindEntries { vote, log_ids: committed.into_iter().chain(progress.confirmed).collect() };
        match self.network.create_client(leader).send_request::<Vec<bool>>(request).await {
            Err(error) => Ok(Err(format!("cannot compare the logs: {error}"))),
            Ok(results) if results.iter().all(|&is_found| is_found) => {
                *self.verified_vote.lock() = Some(vote);
                Ok(Ok(()))
            }
            Ok(results) => {
                self.record_divergence(results.get(1) != Some(&false), vote.leader_id.term).await?;
                Ok(Err("the replica has committed entries that the leader lacks".to_owned()))
            }
        }
    }

    /// Answers as the leader with `vote`, whose log only grows.
    fn find_entries(&self, vote: Vote, log_ids: Vec<LogId>) -> Result<Vec<bool>, &'static str> {
        let history = self.history.lock();
        let find_entry = |log_id: LogId| match history.get_last_log_id() {
            Some(applied) if log_id.index <= applied.index => Ok(history.contains(log_id)),
            _ => self.log_store.has_entry(log_id).ok_or("the replica is installing a snapshot"),
        };
        let results = log_ids.into_iter().map(find_entry).collect();
        if self.log_store.get_state().vote == Some(vote) { results } else { Err("the replica no longer leads") }
    }

    async fn execute_request(&self, header: RequestHeader, request: Request) -> Bytes {
        // The floor is set before Raft starts, so it is read after it.
        let (raft, log_floor) = (self.raft.get(), *self.log_floor.lock());
        match (request, raft) {
            (Request::GetPosition, _) => encode_response(Ok::<_, String>(self.get_position())),
            (_, None) => encode_refusal(RECOVERY_REFUSAL),
            (Request::Vote(VoteRequest { last_log_id, .. }) | Request::PreVote(VoteRequest { last_log_id, .. }), _)
                if last_log_id < log_floor =>
            {
                encode_refusal("the candidate lacks entries that the replica may have acknowledged")
            }
            (Request::TransferLeader(_), _) if log_floor.is_some() => encode_refusal("the replica is catching up"),
            (Request::FindEntries { vote, log_ids }, _) => encode_response(self.find_entries(vote, log_ids)),
            (Request::CommitBarrier, Some(raft)) => {
                let batch = Batch { proposer_id: 0, serial: 1, commands: Vec::new(), format_version: FORMAT_VERSION };
                match timeout(BARRIER_TIMEOUT, raft.client_write(batch)).await {
                    Ok(result) => encode_response(result.map(|response| response.log_id)),
                    Err(elapsed) => encode_refusal(&elapsed.to_string()),
                }
            }
            (Request::Vote(request), Some(raft)) => encode_response(raft.vote(request).await),
            (Request::PreVote(request), Some(raft)) => encode_response(raft.pre_vote(request).await),
            (Request::Append(request), Some(raft)) => {
                if let Some(confirmation) =
                    header.confirmation.filter(|_| Some(request.vote) >= self.log_store.get_state().vote)
                {
                    self.record_confirmation(confirmation);
                }
                let result = raft.append_entries(request).await;
                encode_response(result.map(|result| -> StreamAppendResult<_> { result.map_err(Into::into) }))
            }
            (Request::InstallSnapshot { vote, meta, data }, Some(raft)) => {
                encode_response(raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data }).await)
            }
            (Request::TransferLeader(request), Some(raft)) => {
                encode_response(raft.handle_transfer_leader(request).await)
            }
            (Request::Propose(offer), Some(raft)) => encode_response(self.appender.append_batch(raft, offer).await),
        }
    }
}

const RECOVERY_REFUSAL: &str = "the replica is waiting for the positions of the other servers";

fn encode_response(result: Result<impl Serialize, impl Display>) -> Bytes {
    encode_record(&result.map_err(|error| error.to_string()))
}

fn encode_refusal(reason: &str) -> Bytes {
    encode_response(Err::<(), _>(reason))
}
