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
use xorcast_net::{MessageReader, MessageWriter};
use xorcast_proto::{ReplicaIndex, Timestamp};

use super::types::{Batch, Snapshot, SnapshotMeta, TypeConfig, Vote, count_payload_bytes};
use crate::peers::{Channel, Peers};

/// Timeout of a request without log data.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a request that waits for a disk, before the allowance for its size.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The slowest transfer that does not time out.
const MIN_BYTES_PER_SECOND: f64 = 2e6;

/// The response is a `Result<T, String>`, where `T` depends on the variant.
#[derive(Serialize, Deserialize)]
pub enum Request {
    GetPosition,
    Append(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    InstallSnapshot { vote: Vote, meta: SnapshotMeta, data: Bytes },
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    Propose { batch: Batch, expires_at: Timestamp },
}

impl Request {
    fn get_timeout(&self) -> Duration {
        let byte_count = match self {
            Self::Append(request) if !request.entries.is_empty() => {
                request.entries.iter().map(count_payload_bytes).sum()
            }
            Self::InstallSnapshot { data, .. } => data.len(),
            Self::Propose { batch, .. } => batch.count_bytes(),
            _ => return CONTROL_TIMEOUT,
        };
        WRITE_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
    }
}

/// A connection to one replica, opened on demand.
pub struct PeerClient {
    peers: Peers,
    pub target: ReplicaIndex,
    connection: Option<(MessageReader, MessageWriter)>,
}

impl PeerClient {
    pub fn new(peers: &Peers, target: ReplicaIndex) -> Self {
        Self { peers: peers.clone(), target, connection: None }
    }

    /// Cancel safe: a request that fails or is dropped closes the connection.
    pub async fn send_request<T: DeserializeOwned>(&mut self, request: Request) -> io::Result<T> {
        let exchange = async {
            let (mut reader, mut writer) = match self.connection.take() {
                Some(connection) => connection,
                None => self.peers.connect(self.target, Channel::Raft).await?,
            };
            writer.send(&request).await?;
            let response: Result<T, String> = reader.receive().await.map_err(io::Error::other)?;
            self.connection = Some((reader, writer));
            response.map_err(io::Error::other)
        };
        tokio::time::timeout(request.get_timeout(), exchange).await?
    }

    async fn call_raft<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Unreachable<TypeConfig>> {
        self.send_request(request).await.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkFactory<TypeConfig> for Peers {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> PeerClient {
        PeerClient::new(self, ReplicaIndex(target as u8))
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
