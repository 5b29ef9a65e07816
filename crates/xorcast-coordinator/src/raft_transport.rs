//! Carries Raft's requests between replicas. A connection carries one request at a time.

use std::convert::Infallible;
use std::io;
use std::time::Instant;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use minicbor::{Decode, Encode};
use tokio::sync::Notify;
use xorcast_net::{MessageReader, MessageWriter};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::cbor::byte_string;
use xorcast_raft::{PeerRequest, PeerTransport, ProgressTimer, RaftNode};

use crate::peers::{Channel, Connection, IDLE_TIMEOUT, Peers};
use crate::venue::SharedVenue;

#[derive(Encode, Decode)]
struct Request(#[cbor(n(0), with = "byte_string")] Bytes);

#[derive(Encode, Decode)]
enum Reply {
    /// More of the request has arrived, or the receiver still works on it. This restarts the sender's timeout.
    #[n(0)]
    Receiving,
    #[n(1)]
    Response(#[cbor(n(0), with = "byte_string")] Bytes),
}

impl PeerTransport for Peers {
    fn count_replicas(&self) -> usize {
        Peers::count_replicas(self)
    }

    fn has_added_replicas(&self) -> bool {
        self.greeted_config
            .lock()
            .as_ref()
            .is_some_and(|config| config.coordinators.len() > Peers::count_replicas(self))
    }

    /// Unless it is cancellable, the exchange runs in its own task, so abandoning it does not cost a new TLS handshake.
    fn send_request(&self, target: ReplicaIndex, request: PeerRequest) -> BoxFuture<'_, io::Result<Bytes>> {
        let is_cancellable = request.is_cancellable;
        let exchange = send_with_timeout(self.clone(), target, request);
        if is_cancellable { Box::pin(exchange) } else { Box::pin(async { tokio::spawn(exchange).await? }) }
    }
}

async fn send_with_timeout(peers: Peers, target: ReplicaIndex, request: PeerRequest) -> io::Result<Bytes> {
    let (progress, timeout, request) = (Notify::new(), request.timeout, Request(request.bytes));
    let wait_for_stall = async {
        loop {
            if let Err(elapsed) = tokio::time::timeout(timeout, progress.notified()).await {
                return elapsed;
            }
        }
    };
    let result = tokio::select! {
        biased;
        error = peers.wait_until_moved(target) => return Err(error),
        result = send_with_retry(&peers, target, &request, &progress) => Ok(result),
        elapsed = wait_for_stall => Err(elapsed),
    };
    result.inspect_err(|_| peers.lock_idle_connections(target).clear())?
}

/// Every request is idempotent, so it can be repeated if the replica has closed the pooled connection.
async fn send_with_retry(
    peers: &Peers,
    target: ReplicaIndex,
    request: &Request,
    progress: &Notify,
) -> io::Result<Bytes> {
    let exchange_messages = async |(mut reader, mut writer): Connection| {
        writer.enqueue(request);
        let receive_response = async {
            loop {
                match reader.receive().await.map_err(io::Error::other)? {
                    Reply::Receiving => progress.notify_one(),
                    Reply::Response(response) => return Ok(response),
                }
            }
        };
        let ((), response) = tokio::try_join!(writer.flush(), receive_response)?;
        peers.lock_idle_connections(target).push((reader, writer));
        Ok(response)
    };
    let idle_connection = peers.lock_idle_connections(target).pop();
    if let Some(connection) = idle_connection {
        match exchange_messages(connection).await {
            Err(_) => peers.lock_idle_connections(target).clear(),
            response => return response,
        }
    }
    let connection = peers.connect(target, Channel::Raft).await?;
    progress.notify_one();
    exchange_messages(connection).await
}

/// Serves one connection until it fails.
pub async fn serve_raft_connection(
    node: &RaftNode<SharedVenue>,
    source: ReplicaIndex,
    (mut reader, mut writer): Connection,
) -> io::Result<Infallible> {
    loop {
        let Request(request) = receive_request(&mut reader, &mut writer).await?;
        let mut answer = std::pin::pin!(node.answer_request(source, request));
        let timer = ProgressTimer::start();
        let response = loop {
            tokio::select! {
                biased;
                response = &mut answer => break response?,
                () = timer.wait_for_report() => writer.send(&Reply::Receiving).await?,
            }
        };
        writer.send(&Reply::Response(response)).await?;
    }
}

/// Reports the progress of a slow transfer, which the sender cannot observe through the buffers of the path.
async fn receive_request(reader: &mut MessageReader, writer: &mut MessageWriter) -> io::Result<Request> {
    let mut interval_start: Option<Instant> = None;
    loop {
        if let Some(request) = reader.take_buffered().map_err(io::Error::other)? {
            return Ok(request);
        }
        if interval_start.is_some_and(|start| start.elapsed() >= ProgressTimer::INTERVAL) {
            writer.send(&Reply::Receiving).await?;
            interval_start = Some(Instant::now());
        }
        tokio::time::timeout(IDLE_TIMEOUT, reader.read_bytes()).await?.map_err(io::Error::other)?;
        interval_start.get_or_insert_with(Instant::now);
    }
}

#[cfg(test)]
#[path = "../../xorcast-proto/tests/frozen/mod.rs"]
pub(crate) mod frozen_messages;

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::watch;
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_net::{AddressExt, ReplicaAcceptor, accept_connection};
    use xorcast_proto::VenueParameters;

    use super::*;
    use crate::peers::{Greeting, MAX_PEER_MESSAGE_BYTES};

    #[tokio::test]
    async fn abandoned_request_is_transferred_only_if_it_is_not_cancellable() {
        let setup =
            ClusterSetup::generate(VenueParameters::reference(50), Topology::allocate_loopback(3, 1, 40).unwrap())
                .unwrap();
        let (configs, identity) = (watch::Sender::new(Arc::new(setup.config.clone())), &setup.coordinator.tls);
        let peers = Peers::new(configs.subscribe(), identity, ReplicaIndex(0)).unwrap();
        let listener = setup.config.coordinators[1].peer_address.listen().unwrap();
        let acceptor = ReplicaAcceptor::new(&setup.config, identity).unwrap();
        for is_cancellable in [true, false] {
            // It exceeds the sockets' buffers.
            let request = PeerRequest { bytes: vec![0; 64 << 20].into(), timeout: IDLE_TIMEOUT, is_cancellable };
            let accept_greeting = async {
                let mut connection =
                    acceptor.accept(accept_connection(&listener).await.0, MAX_PEER_MESSAGE_BYTES).await.unwrap();
                connection.0.receive::<Greeting>().await.map(|_| connection).unwrap()
            };
            let (mut reader, _writer) = tokio::select! {
                result = peers.send_request(ReplicaIndex(1), request) => panic!("{result:?}"),
                connection = accept_greeting => connection,
            };
            assert_eq!(reader.receive::<Request>().await.is_err(), is_cancellable);
        }
    }

    #[test]
    fn frozen_messages_decode() {
        frozen_messages::assert_decodable::<crate::peers::Greeting>("Greeting");
        frozen_messages::assert_decodable::<Request>("TransportRequest");
        frozen_messages::assert_variants_decodable::<Reply>("TransportReply");
        for body in frozen_messages::list_encodings("ReplicaStatistics") {
            serde_json::from_slice::<xorcast_diagnostics::ReplicaStatistics>(&body).unwrap();
        }
    }
}
