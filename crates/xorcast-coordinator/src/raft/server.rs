//! Answers the requests of other replicas.

use std::convert::Infallible;
use std::fmt::Display;
use std::io;

use openraft::raft::{StreamAppendResult, VoteRequest};
use serde::Serialize;
use xorcast_net::{MessageReader, MessageWriter};

use super::network::Request;
use super::node::RaftNode;
use super::types::{Application, Snapshot};
use crate::peers::receive_from_peer;

impl<A: Application> RaftNode<A> {
    /// Serves one connection until it fails.
    pub async fn serve_connection(
        &self,
        mut reader: MessageReader,
        mut writer: MessageWriter,
    ) -> io::Result<Infallible> {
        loop {
            let request = receive_from_peer(&mut reader).await?;
            self.answer_request(request, &mut writer).await;
            writer.flush().await?;
        }
    }

    async fn answer_request(&self, request: Request, writer: &mut MessageWriter) {
        let log_floor = *self.log_floor.lock();
        match (request, self.raft.get()) {
            (Request::GetPosition, _) => enqueue_response(
                writer,
                Ok::<_, String>((self.log_store.get_position(), self.restore_marker.get_marker())),
            ),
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

fn enqueue_response(writer: &mut MessageWriter, result: Result<impl Serialize, impl Display>) {
    writer.enqueue(&result.map_err(|error| error.to_string()));
}

fn enqueue_refusal(writer: &mut MessageWriter, reason: &str) {
    enqueue_response(writer, Err::<(), _>(reason));
}
