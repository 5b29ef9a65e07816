//! Answers the requests of other replicas.

use std::convert::Infallible;
use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Instant;

use openraft::raft::{StreamAppendResult, VoteRequest};
use serde::Serialize;
use xorcast_net::{MessageReader, MessageWriter};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::cbor::Named;

use super::network::{PROGRESS_INTERVAL, Reply, Request, RequestHeader};
use super::node::RaftNode;
use super::types::{Application, Snapshot};
use crate::peers::IDLE_TIMEOUT;

impl<A: Application> RaftNode<A> {
    /// Serves one connection until it fails.
    pub async fn serve_connection(
        &self,
        source: ReplicaIndex,
        mut reader: MessageReader,
        mut writer: MessageWriter,
    ) -> io::Result<Infallible> {
        loop {
            let (header, request) = receive_request(&mut reader, &mut writer).await?;
            self.record_incarnations(&header.incarnations).await?;
            match self.check_header(source, &header) {
                Err(reason) if !matches!(request, Request::GetPosition { .. }) => enqueue_refusal(&mut writer, reason),
                _ => self.answer_request(request, &mut writer).await,
            }
            writer.flush().await?;
        }
    }

    fn check_header(&self, source: ReplicaIndex, header: &RequestHeader) -> Result<(), &'static str> {
        let lineage = self.log_store.get_lineage();
        if header.history_id != lineage.history.id {
            self.is_poll_due.store(true, Ordering::Relaxed);
            Err("the replica follows another history")
        } else if self.is_superseded() || lineage.incarnations.is_superseded(source.0.into(), header.incarnations.own) {
            Err("the sender or the receiver runs on an earlier data directory")
        } else {
            Ok(())
        }
    }

    async fn answer_request(&self, request: Request, writer: &mut MessageWriter) {
        // The floor is set before Raft starts, so it is read after it.
        let (raft, log_floor) = (self.raft.get(), *self.log_floor.lock());
        match (request, raft) {
            (Request::GetPosition { is_recovering }, _) => {
                self.is_poll_due.fetch_or(is_recovering, Ordering::Relaxed);
                enqueue_response(writer, Ok::<_, String>(self.get_position()));
            }
            (_, None) => enqueue_refusal(writer, "the replica is waiting for the positions of the other replicas"),
            (Request::Vote(VoteRequest { last_log_id, .. }) | Request::PreVote(VoteRequest { last_log_id, .. }), _)
                if last_log_id < log_floor =>
            {
                enqueue_refusal(writer, "the candidate lacks entries that the replica may have acknowledged");
            }
            (Request::TransferLeader(_), _) if log_floor.is_some() => {
                enqueue_refusal(writer, "the replica is catching up")
            }
            (Request::Vote(request), Some(raft)) => enqueue_response(writer, raft.vote(request).await),
            (Request::PreVote(request), Some(raft)) => enqueue_response(writer, raft.pre_vote(request).await),
            (Request::Append(request), Some(raft)) => {
                let result = raft.append_entries(request).await;
                enqueue_response(writer, result.map(|result| -> StreamAppendResult<_> { result.map_err(Into::into) }));
            }
            (Request::InstallSnapshot { vote, meta, data }, Some(raft)) => {
                enqueue_response(writer, raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data }).await);
            }
            (Request::TransferLeader(request), Some(raft)) => {
                enqueue_response(writer, raft.handle_transfer_leader(request).await);
            }
            (Request::Propose(offer), Some(raft)) => {
                enqueue_response(writer, self.appender.append_batch(raft, offer).await)
            }
        }
    }
}

/// Reports the progress of a slow transfer, which the sender cannot observe through the buffers of the path.
async fn receive_request(
    reader: &mut MessageReader,
    writer: &mut MessageWriter,
) -> io::Result<(RequestHeader, Request)> {
    let mut interval_start: Option<Instant> = None;
    loop {
        if let Some(Named(request)) = reader.take_buffered().map_err(io::Error::other)? {
            return Ok(request);
        }
        if interval_start.is_some_and(|start| start.elapsed() >= PROGRESS_INTERVAL) {
            writer.send(&Named(Reply::<()>::Receiving)).await?;
            interval_start = Some(Instant::now());
        }
        tokio::time::timeout(IDLE_TIMEOUT, reader.read_bytes()).await?.map_err(io::Error::other)?;
        interval_start.get_or_insert_with(Instant::now);
    }
}

fn enqueue_response(writer: &mut MessageWriter, result: Result<impl Serialize, impl Display>) {
    writer.enqueue(&Named(Reply::Response(result.map_err(|error| error.to_string()))));
}

fn enqueue_refusal(writer: &mut MessageWriter, reason: &str) {
    enqueue_response(writer, Err::<(), _>(reason));
}
