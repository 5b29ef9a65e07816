//! Requests between replicas, and the client that sends them. A connection carries one request at a time.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use xorcast_proto::ReplicaIndex;
use xorcast_proto::cbor::Named;

use super::appender::BatchOffer;
use super::lineage::Incarnations;
use super::storage::LogStore;
use super::types::{Snapshot, SnapshotMeta, TypeConfig, Vote, count_payload_bytes};
use crate::peers::{Channel, Connection, Peers};

/// Timeout of a request without log data.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a request that waits for a disk, before the allowance for its size.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest processing of a received request that does not time out. The transfer itself can have any rate.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// The interval of [`Reply::Receiving`], while bytes of a request arrive.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// Precedes each request in its message.
#[derive(Serialize, Deserialize)]
pub struct RequestHeader {
    pub history_id: u64,
    pub incarnations: Incarnations,
}

#[derive(Serialize, Deserialize)]
pub enum Reply<T> {
    /// More of the request has arrived. This restarts the sender's timeout.
    Receiving,
    Response(Result<T, String>),
}

/// The type in the [`Reply`] depends on the variant.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// With `is_recovering`, the sender has not started Raft, and may be waiting for the receiver to begin a history.
    GetPosition {
        is_recovering: bool,
    },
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
            _ => return CONTROL_TIMEOUT,
        };
        WRITE_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
    }
}

#[derive(Clone)]
pub struct RaftNetwork {
    pub peers: Peers,
    /// Supplies the headers.
    pub log_store: LogStore,
}

impl RaftNetwork {
    pub fn create_client(&self, target: ReplicaIndex) -> PeerClient {
        PeerClient { peers: self.peers.clone(), log_store: self.log_store.clone(), target }
    }
}

/// Sends requests to one replica over pooled connections.
#[derive(Clone)]
pub struct PeerClient {
    peers: Peers,
    log_store: LogStore,
    target: ReplicaIndex,
}

impl PeerClient {
    /// The exchange runs in its own task, so a caller that abandons it does not cost a new TLS handshake.
    pub async fn send_request<T: DeserializeOwned + Send + 'static>(&self, request: Request) -> io::Result<T> {
        let client = self.clone();
        let task = tokio::spawn(async move {
            let (progress, timeout) = (Notify::new(), request.get_timeout());
            let wait_for_stall = async {
                loop {
                    if let Err(elapsed) = tokio::time::timeout(timeout, progress.notified()).await {
                        return elapsed;
                    }
                }
            };
            let result = tokio::select! {
                biased;
                error = client.peers.wait_until_moved(client.target) => return Err(error),
                result = client.send_with_retry(&request, &progress) => Ok(result),
                elapsed = wait_for_stall => Err(elapsed),
            };
            result.inspect_err(|_| client.peers.lock_idle_connections(client.target).clear())?
        });
        task.await??.map_err(io::Error::other)
    }

    /// Every request is idempotent, so it can be repeated if the replica has closed the pooled connection.
    async fn send_with_retry<T: DeserializeOwned>(
        &self,
        request: &Request,
        progress: &Notify,
    ) -> io::Result<Result<T, String>> {
        let idle_connection = self.peers.lock_idle_connections(self.target).pop();
        if let Some(connection) = idle_connection {
            match self.exchange_messages(connection, request, progress).await {
                Err(_) => self.peers.lock_idle_connections(self.target).clear(),
                response => return response,
            }
        }
        let connection = self.peers.connect(self.target, Channel::Raft).await?;
        progress.notify_one();
        self.exchange_messages(connection, request, progress).await
    }

    async fn exchange_messages<T: DeserializeOwned>(
        &self,
        (mut reader, mut writer): Connection,
        request: &Request,
        progress: &Notify,
    ) -> io::Result<Result<T, String>> {
        let lineage = self.log_store.get_lineage();
        writer.enqueue(&Named((
            RequestHeader { history_id: lineage.history.id, incarnations: lineage.incarnations },
            request,
        )));
        let receive_response = async {
            loop {
                match reader.receive::<Named<_>>().await.map_err(io::Error::other)?.0 {
                    Reply::Receiving => progress.notify_one(),
                    Reply::Response(response) => return Ok(response),
                }
            }
        };
        let ((), response) = tokio::try_join!(writer.flush(), receive_response)?;
        self.peers.lock_idle_connections(self.target).push((reader, writer));
        Ok(response)
    }

    async fn call_raft<T: DeserializeOwned + Send + 'static>(
        &self,
        request: Request,
    ) -> Result<T, Unreachable<TypeConfig>> {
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
