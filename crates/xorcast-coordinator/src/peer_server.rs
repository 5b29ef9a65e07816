//! Accepts the connections of other replicas, and carries heartbeats in both directions.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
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
use crate::peers::{Channel, Connection, Greeting, MAX_PEER_MESSAGE_BYTES, receive_from_peer};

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
    let server = Arc::new(PeerServer { context, acceptor, raft_runtime, heartbeats, last_refusal: Mutex::default() });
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
    /// A refused replica connects again many times a second. Only a new reason is logged.
    last_refusal: Mutex<Option<String>>,
}

impl PeerServer {
    async fn serve_connection(&self, stream: TcpStream) -> io::Result<Infallible> {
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
                        result = context.raft.serve_connection(reader, writer) => result,
                    }
                };
                self.raft_runtime.spawn(serve_raft).await?
            }
            Channel::Heartbeat => tokio::select! {
                error = wait_until_moved => Err(error),
                result = self.receive_heartbeats(greeting.source, (reader, writer)) => result,
            },
        }
    }

    async fn receive_heartbeats(
        &self,
        source: ReplicaIndex,
        (mut reader, mut writer): Connection,
    ) -> io::Result<Infallible> {
        let link = self.context.links.get(usize::from(source.0)).ok_or(io::ErrorKind::InvalidData)?;
        loop {
            if let Some(heartbeat) = receive_from_peer(&mut reader).await? {
                // The queue is full only while this replica is not ready.
                drop(self.heartbeats.try_send(heartbeat));
            }
            link.activity.lock().received_at = get_timestamp();
            let is_ready = self.context.replica_view.borrow().is_ready;
            writer.send(&if is_ready { count_working_links(&self.context) } else { 0 }).await?;
        }
    }
}

/// Sends `None` while this replica is not ready, so that the state of the link is known.
async fn send_heartbeats(context: &Context, replica: ReplicaIndex) -> io::Result<Infallible> {
    let link = &context.links[usize::from(replica.0)];
    let mut heartbeats = link.heartbeat.subscribe();
    let wait_until_moved = context.peers.wait_until_moved(replica);
    let (mut reader, mut writer) = context.peers.connect(replica, Channel::Heartbeat).await?;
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
        error = wait_until_moved => Err(error),
        result = write_heartbeats => result,
        result = read_receipts => result,
    }
}
