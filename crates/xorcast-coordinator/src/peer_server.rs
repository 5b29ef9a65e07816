//! Accepts the connections of other replicas, and carries heartbeats in both directions.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;
use xorcast_control::Heartbeat;
use xorcast_net::{ReplicaAcceptor, accept_connection, get_timestamp};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::REPLICA_HEARTBEAT_INTERVAL;

use crate::context::Context;
use crate::leadership::count_working_links;
use crate::peers::{Channel, MAX_PEER_MESSAGE_BYTES, receive_from_peer};

/// A connection that does not confirm a heartbeat within this time is replaced. After a partition, TCP's
/// retransmission backoff would otherwise keep it silent for many seconds.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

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
    let server = Arc::new(PeerServer { context, acceptor, raft_runtime, heartbeats });
    loop {
        let (server, (stream, address)) = (server.clone(), accept_connection(&listener).await);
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
    heartbeats: mpsc::Sender<Heartbeat>,
}

impl PeerServer {
    async fn serve_connection(&self, stream: TcpStream) -> io::Result<Infallible> {
        let (mut reader, mut writer) =
            self.acceptor.accept(stream, MAX_PEER_MESSAGE_BYTES).await.map_err(io::Error::other)?;
        let (target, channel): (ReplicaIndex, Channel) = receive_from_peer(&mut reader).await?;
        let own_index = self.context.peers.own_index;
        if target != own_index {
            tracing::error!("a replica dialed replica {target} and reached replica {own_index}; check peer_address");
            return Err(io::ErrorKind::InvalidData.into());
        }
        match channel {
            Channel::Raft => {
                let context = self.context.clone();
                self.raft_runtime.spawn(async move { context.raft.serve_connection(reader, writer).await }).await?
            }
            Channel::Heartbeat { source } => loop {
                let link = self.context.links.get(usize::from(source.0)).ok_or(io::ErrorKind::InvalidData)?;
                if let Some(heartbeat) = receive_from_peer(&mut reader).await? {
                    // The queue is full only while this replica is not ready.
                    drop(self.heartbeats.try_send(heartbeat));
                }
                link.activity.lock().received_at = get_timestamp();
                let is_ready = self.context.replica_view.borrow().is_ready;
                writer.send(&if is_ready { count_working_links(&self.context) } else { 0 }).await?;
            },
        }
    }
}

/// Sends `None` while this replica is not ready, so that the state of the link is known.
async fn send_heartbeats(context: &Context, replica: ReplicaIndex) -> io::Result<Infallible> {
    let link = &context.links[usize::from(replica.0)];
    let mut heartbeats = link.heartbeat.subscribe();
    let channel = Channel::Heartbeat { source: context.peers.own_index };
    let (mut reader, mut writer) = context.peers.connect(replica, channel).await?;
    let write_heartbeats = async {
        loop {
            writer.enqueue(&*heartbeats.borrow_and_update());
            writer.flush().await?;
            drop(timeout(2 * REPLICA_HEARTBEAT_INTERVAL, heartbeats.changed()).await);
        }
    };
    let read_receipts = async {
        loop {
            let peer_link_count = timeout(RECEIPT_TIMEOUT, receive_from_peer(&mut reader)).await??;
            let mut activity = link.activity.lock();
            (activity.confirmed_at, activity.peer_link_count) = (get_timestamp(), peer_link_count);
        }
    };
    // Waiting for each receipt would add round trips to the failure detector's delay on a congested link, and TCP
    // would notice a lost segment only by its retransmission timeout.
    tokio::select! {
        result = write_heartbeats => result,
        result = read_receipts => result,
    }
}
