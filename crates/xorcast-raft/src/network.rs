//! Requests between replicas, and the client that sends them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use xorcast_archive::{decode_record, encode_record};
use xorcast_proto::ReplicaIndex;

use crate::appender::BatchOffer;
use crate::confirmation::Confirmation;
use crate::lineage::Incarnations;
use crate::storage::LogStore;
use crate::types::{LogId, Snapshot, SnapshotMeta, TypeConfig, Vote, count_payload_bytes};

/// Timeout of a request without log data.
pub const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a request that waits for a disk, before the allowance for its size.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest processing of a received request that does not time out. The transfer itself can have any rate.
const MIN_BYTES_PER_SECOND: f64 = 2e6;

/// The receiver of a request reports progress for this long while it works on the response, whose duration depends on
/// its disk. A timeout thus shows a lost connection, or a disk that has stopped.
const MAX_PROCESSING_DURATION: Duration = Duration::from_secs(30);

/// Times the reports of progress that the receiver of a request sends.
pub struct ProgressTimer {
    started_at: Instant,
}

impl ProgressTimer {
    pub const INTERVAL: Duration = Duration::from_millis(250);

    /// Call when the request has arrived.
    pub fn start() -> Self {
        Self { started_at: Instant::now() }
    }

    /// Completes when the next report is due, if there is one.
    pub async fn wait_for_report(&self) {
        match self.started_at.elapsed() < MAX_PROCESSING_DURATION {
            true => tokio::time::sleep(Self::INTERVAL).await,
            false => std::future::pending().await,
        }
    }
}

/// Carries requests to [`crate::RaftNode::answer_request`] of other replicas.
pub trait PeerTransport: Send + Sync + 'static {
    fn count_replicas(&self) -> usize;

    /// Returns whether a replica has connected with a later configuration that has more replicas. A restart follows.
    fn has_added_replicas(&self) -> bool;

    fn send_request(&self, target: ReplicaIndex, request: PeerRequest) -> BoxFuture<'_, io::Result<Bytes>>;
}

/// Every request is idempotent.
pub struct PeerRequest {
    pub bytes: Bytes,
    /// The request fails after this time without progress of its transfer or a report of the receiver's [`ProgressTimer`].
    pub timeout: Duration,
    /// The transfer must end when its future is dropped. Any other may finish, which keeps its connection usable.
    pub is_cancellable: bool,
}

/// Precedes each request in its message.
#[derive(Serialize, Deserialize)]
pub struct RequestHeader {
    pub generation_id: Option<u64>,
    pub timeline: u64,
    pub incarnations: Incarnations,
    /// Only with [`Request::Append`].
    pub confirmation: Option<Confirmation>,
}

/// The response is a `Result<T, String>`, whose `T` depends on the variant.
#[derive(Serialize, Deserialize)]
pub enum Request {
    GetPosition,
    /// Asks the leader with `vote` which of `log_ids` its log has.
    FindEntries {
        vote: Vote,
        log_ids: Vec<LogId>,
    },
    /// Asks the leader to commit an entry without commands. The response is its log ID.
    CommitBarrier,
    Append(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
        data: Bytes,
    },
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    Propose(BatchOffer),
}

impl Request {
    fn get_timeout(&self) -> Duration {
        let byte_count = match self {
            Self::Append(request) if !request.entries.is_empty() => {
                request.entries.iter().map(count_payload_bytes).sum()
            }
            Self::InstallSnapshot { data, .. } => data.len(),
            Self::Propose(offer) => offer.batch.count_bytes(),
            Self::CommitBarrier => 0,
            _ => return CONTROL_TIMEOUT,
        };
        WRITE_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
    }
}

#[derive(Clone)]
pub struct RaftNetwork {
    pub own_index: ReplicaIndex,
    pub transport: Arc<dyn PeerTransport>,
    /// This and `confirmation` supply the headers.
    pub log_store: LogStore,
    pub confirmation: watch::Sender<Confirmation>,
}

impl RaftNetwork {
    pub fn count_replicas(&self) -> usize {
        self.transport.count_replicas()
    }

    pub fn create_client(&self, target: ReplicaIndex) -> PeerClient {
        PeerClient { network: self.clone(), target }
    }
}

/// Sends requests to one replica.
pub struct PeerClient {
    network: RaftNetwork,
    target: ReplicaIndex,
}

impl PeerClient {
    pub async fn send_request<T: DeserializeOwned>(&self, request: Request) -> io::Result<T> {
        let lineage = self.network.log_store.get_lineage();
        let header = RequestHeader {
            generation_id: lineage.get_generation_id(),
            timeline: lineage.timeline.id,
            incarnations: lineage.incarnations,
            confirmation: matches!(request, Request::Append(_)).then(|| self.network.confirmation.borrow().clone()),
        };
        let (timeout, is_cancellable) = (request.get_timeout(), matches!(request, Request::InstallSnapshot { .. }));
        let request = PeerRequest { bytes: encode_record(&(header, request)), timeout, is_cancellable };
        let response = self.network.transport.send_request(self.target, request).await?;
        decode_record::<Result<T, String>>(&response)?.map_err(io::Error::other)
    }

    async fn call_raft<T: DeserializeOwned>(&self, request: Request) -> Result<T, Unreachable<TypeConfig>> {
        self.send_request(request).await.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkFactory<TypeConfig> for RaftNetwork {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> PeerClient {
        self.create_client(ReplicaIndex(target as u8))
    }
}

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let result: StreamAppendResult<TypeConfig> = self.call_raft(Request::Append(request)).await?;
        Ok(result.map_err(Into::into))
    }

    async fn vote(&mut self, request: VoteRequest<TypeConfig>, _: RPCOption) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.call_raft(Request::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.call_raft(Request::PreVote(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let request = Request::InstallSnapshot { vote, meta: snapshot.meta, data: snapshot.snapshot };
        tokio::select! {
            result = self.call_raft(request) => Ok(result?),
            closed = cancellation => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.call_raft(Request::TransferLeader(request)).await?)
    }
}

#[cfg(test)]
#[path = "../../xorcast-proto/tests/frozen/mod.rs"]
mod frozen_messages;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frozen_messages_decode() {
        use xorcast_archive::{ArchiveRequest, ArchiveStatus, ArchivedLog, LogUpdate, PullRequest};

        fn assert_decodable<T: DeserializeOwned>(name: &str) {
            for bytes in frozen_messages::list_encodings(name) {
                decode_record::<T>(&bytes).expect(name);
            }
        }

        assert_decodable::<(RequestHeader, Request)>("RaftRequest");
        assert_decodable::<Result<StreamAppendResult<TypeConfig>, String>>("AppendResponse");
        assert_decodable::<Result<VoteResponse<TypeConfig>, String>>("VoteResponse");
        assert_decodable::<Result<SnapshotResponse<TypeConfig>, String>>("SnapshotResponse");
        assert_decodable::<Result<TransferLeaderResponse<TypeConfig>, String>>("TransferLeaderResponse");
        assert_decodable::<Result<crate::recovery_plan::ReplicaPosition, String>>("ReplicaPosition");
        assert_decodable::<ArchiveRequest>("ArchiveRequest");
        assert_decodable::<ArchiveStatus>("ArchiveStatus");
        assert_decodable::<ArchivedLog>("ArchivedLog");
        assert_decodable::<PullRequest>("PullRequest");
        assert_decodable::<Option<LogUpdate>>("LogUpdate");
    }
}
