//! Accepts the connections of other replicas.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use xorcast_control::Heartbeat;
use xorcast_net::{AcceptPolicy, AcceptedStream, ReplicaAcceptor, accept_client};
use xorcast_proto::timing::REPLICA_HEARTBEAT_INTERVAL;

use crate::context::Context;
use crate::heartbeats::{HeartbeatReceiver, send_heartbeats};
use crate::peers::{Channel, Greeting, MAX_PEER_MESSAGE_BYTES, receive_from_peer};
use crate::raft_transport::serve_raft_connection;

/// Moves Raft connections to `raft_runtime`, and serves heartbeat connections on the current one.
pub async fn serve_peers(
    context: Arc<Context>,
    listener: TcpListener,
    acceptor: ReplicaAcceptor,
    raft_runtime: Handle,
    heartbeats: mpsc::Sender<Heartbeat>,
) -> Infallible {
    for replica in context.peers.list_others() {
        let context = context.clone();
        tokio::spawn(async move {
            loop {
                let Err(error) = send_heartbeats(&context, replica).await;
                tracing::trace!(%replica, %error, "the heartbeat connection failed");
                tokio::time::sleep(REPLICA_HEARTBEAT_INTERVAL).await;
            }
        });
    }
    let heartbeats = Arc::new(HeartbeatReceiver::new(context.clone(), heartbeats));
    if let (Ok(address), heartbeats) = (listener.local_addr(), heartbeats.clone()) {
        tokio::spawn(async move { heartbeats.receive_datagrams(address).await });
    }
    let server = Arc::new(PeerServer { context, acceptor, raft_runtime, heartbeats, last_refusal: Mutex::default() });
    loop {
        let (server, (stream, address)) = (server.clone(), accept_client(&listener, AcceptPolicy::STAFF).await);
        tokio::spawn(async move {
            let Err(error) = server.serve_connection(stream).await;
            tracing::debug!(%address, %error, "closing a replica's connection");
        });
    }
}

struct PeerServer {
    context: Arc<Context>,
    acceptor: ReplicaAcceptor,
    raft_runtime: Handle,
    heartbeats: Arc<HeartbeatReceiver>,
    /// A refused replica connects again many times a second. Only a new reason is logged.
    last_refusal: Mutex<Option<String>>,
}

impl PeerServer {
    async fn serve_connection(&self, stream: AcceptedStream) -> io::Result<Infallible> {
        let (mut reader, writer) =
            self.acceptor.accept(stream, MAX_PEER_MESSAGE_BYTES).await.map_err(io::Error::other)?;
        let greeting: Greeting = receive_from_peer(&mut reader).await?;
        let wait_until_moved = self.context.peers.wait_until_moved(greeting.source);
        if let Err(reason) = self.context.peers.check_greeting(&greeting) {
            if self.last_refusal.lock().replace(reason.clone()).as_ref() != Some(&reason) {
                tracing::error!("refusing a replica: {reason}");
            }
            return Err(io::Error::other(reason));
        }
        let context = self.context.clone();
        match greeting.channel {
            Channel::Raft => {
                let serve_raft = async move {
                    tokio::select! {
                        biased;
                        error = wait_until_moved => Err(error),
                        result = serve_raft_connection(&context.raft, greeting.source, (reader, writer)) => result,
                    }
                };
                self.raft_runtime.spawn(serve_raft).await?
            }
            Channel::Heartbeat => tokio::select! {
                error = wait_until_moved => Err(error),
                result = self.heartbeats.serve_connection(greeting.source, (reader, writer)) => result,
            },
        }
    }
}
