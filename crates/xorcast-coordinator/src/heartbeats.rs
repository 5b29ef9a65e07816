//! Carries heartbeats between replicas: as datagrams if possible, because one lost TCP segment delays all later
//! heartbeats by a retransmission timeout, and otherwise on the connection that has supplied the datagrams' key.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::timeout;
use xorcast_control::Heartbeat;
use xorcast_net::{DatagramClient, DatagramPath, DatagramServer, get_timestamp};
use xorcast_proto::timing::REPLICA_HEARTBEAT_INTERVAL;
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::context::Context;
use crate::leadership::{count_working_links, get_majority_round_trip_time};
use crate::peers::{Channel, Connection, receive_from_peer};

/// The least time between two receipts, which answer every second heartbeat.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(75);
/// After this long without a receipt, heartbeats use the connection.
const DATAGRAM_TIMEOUT: Duration = Duration::from_millis(160);
/// After this long without a receipt, the connection is replaced. After a partition, TCP's retransmission backoff
/// would otherwise keep it silent for many seconds.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// A heartbeat uses the connection at least this often, so that the receiver does not close it as idle.
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);

#[derive(Encode, Decode)]
struct HeartbeatMessage {
    #[n(0)]
    heartbeat: Option<Heartbeat>,
    #[n(1)]
    sent_at: Timestamp,
}

#[derive(Encode, Decode)]
struct Receipt {
    /// The receiver's working links, or 0 if it is not ready.
    #[n(0)]
    link_count: usize,
    #[n(1)]
    majority_round_trip_time: Option<Duration>,
    #[n(2)]
    heartbeat_sent_at: Timestamp,
}

pub struct HeartbeatReceiver {
    context: Arc<Context>,
    heartbeats: mpsc::Sender<Heartbeat>,
    datagrams: DatagramServer,
    /// For each replica, the channel ID and the path of its newest connection.
    paths: Mutex<FxHashMap<ReplicaIndex, (u64, DatagramPath)>>,
    receipt_times: Mutex<FxHashMap<ReplicaIndex, Timestamp>>,
}

impl HeartbeatReceiver {
    pub fn new(context: Arc<Context>, heartbeats: mpsc::Sender<Heartbeat>) -> Self {
        let (datagrams, paths, receipt_times) = Default::default();
        Self { context, heartbeats, datagrams, paths, receipt_times }
    }

    pub async fn serve_connection(
        &self,
        source: ReplicaIndex,
        (mut reader, mut writer): Connection,
    ) -> io::Result<Infallible> {
        self.context.links.get(usize::from(source.0)).ok_or(io::ErrorKind::InvalidData)?;
        let (path, key) = DatagramPath::generate();
        self.paths.lock().insert(source, (key.channel_id, path));
        let _guard = scopeguard::guard((), |()| self.paths.lock().retain(|_, (id, _)| *id != key.channel_id));
        writer.send(&key).await?;
        loop {
            if let Some(receipt) = self.handle_heartbeat(source, receive_from_peer(&mut reader).await?) {
                writer.send(&receipt).await?;
            }
        }
    }

    pub async fn receive_datagrams(&self, address: SocketAddr) -> Infallible {
        let handle_datagram = |channel_id, address, datagram: &mut [u8]| {
            let paths = self.paths.lock();
            if let Some((&source, (_, path))) = paths.iter().find(|(_, (id, _))| *id == channel_id)
                && let Some(heartbeat) = path.receive_datagram(&self.datagrams, address, datagram)
                && let Some(receipt) = self.handle_heartbeat(source, heartbeat)
            {
                path.send_message(&self.datagrams, &receipt);
            }
        };
        self.datagrams.receive_datagrams(address, handle_datagram).await
    }

    /// Returns a receipt if one is due.
    fn handle_heartbeat(&self, source: ReplicaIndex, message: HeartbeatMessage) -> Option<Receipt> {
        // The queue is full only while this replica is not ready.
        message.heartbeat.into_iter().for_each(|heartbeat| drop(self.heartbeats.try_send(heartbeat)));
        let (now, mut receipt_times) = (get_timestamp(), self.receipt_times.lock());
        self.context.links[usize::from(source.0)].activity.lock().received_at = now;
        (now - receipt_times.get(&source).copied().unwrap_or_default() >= RECEIPT_INTERVAL).then(|| {
            receipt_times.insert(source, now);
            let is_ready = self.context.health.view.borrow().is_ready;
            Receipt {
                link_count: if is_ready { count_working_links(&self.context.links) } else { 0 },
                majority_round_trip_time: get_majority_round_trip_time(&self.context.peers, &self.context.links),
                heartbeat_sent_at: message.sent_at,
            }
        })
    }
}

/// Sends `None` while this replica is not ready, so that the state of the link is known.
pub async fn send_heartbeats(context: &Context, replica: ReplicaIndex) -> io::Result<Infallible> {
    let link = &context.links[usize::from(replica.0)];
    let mut heartbeats = link.heartbeat.subscribe();
    let wait_until_moved = context.peers.wait_until_moved(replica);
    let address = context.configs.get_latest().coordinators[usize::from(replica.0)].peer_address.clone();
    let (mut reader, mut writer) = context.peers.connect(replica, Channel::Heartbeat).await?;
    let (datagrams, connected_at) = (DatagramClient::new(Duration::ZERO), get_timestamp());
    let get_silence = || get_timestamp() - link.activity.lock().confirmed_at.max(connected_at);
    let record_receipt = |receipt: Receipt| {
        let mut activity = link.activity.lock();
        activity.record_round_trip(get_timestamp(), receipt.heartbeat_sent_at);
        activity.peer_link_count = receipt.link_count;
        activity.peer_majority_round_trip_time = receipt.majority_round_trip_time;
    };
    let write_heartbeats = async {
        let mut written_at = connected_at;
        loop {
            if get_silence() > DATAGRAM_TIMEOUT {
                datagrams.close_path();
            }
            let message =
                HeartbeatMessage { heartbeat: heartbeats.borrow_and_update().clone(), sent_at: get_timestamp() };
            if !datagrams.send_message(&message) || get_timestamp() - written_at > MAX_IDLE_TIME {
                written_at = get_timestamp();
                writer.send(&message).await?;
            }
            drop(timeout(2 * REPLICA_HEARTBEAT_INTERVAL, heartbeats.changed()).await);
        }
    };
    let read_receipts = async {
        datagrams.set_key(&receive_from_peer(&mut reader).await?);
        loop {
            record_receipt(receive_from_peer(&mut reader).await?);
        }
    };
    let wait_until_silent = async {
        while let Some(remaining_time) = RECEIPT_TIMEOUT.checked_sub(get_silence()) {
            tokio::time::sleep(remaining_time).await;
        }
    };
    // Waiting for each receipt would add round trips to the failure detector's delay on a congested link.
    tokio::select! {
        error = wait_until_moved => Err(error),
        result = write_heartbeats => result,
        result = read_receipts => result,
        never = datagrams.run(&address, record_receipt) => match never {},
        () = wait_until_silent => Err(io::ErrorKind::TimedOut.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_transport::frozen_messages;

    #[test]
    fn frozen_messages_decode() {
        frozen_messages::assert_decodable::<HeartbeatMessage>("HeartbeatMessage");
        frozen_messages::assert_decodable::<Receipt>("Receipt");
    }
}
