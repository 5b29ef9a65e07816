//! The client's end of a datagram channel.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::Notify;
use xorcast_config::Address;
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor};
use xorcast_proto::{DatagramKey, Timestamp};

use super::cipher::{Cipher, MAX_DATAGRAM_BYTES, Packet, Side};
use crate::{AddressExt, get_timestamp, sleep_until};

/// The least time between two `Hello`s. It doubles while they are unanswered.
const HELLO_INTERVALS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(128);

/// Datagrams with the end of their emulated delay, in that order.
type DelayQueue = VecDeque<(Timestamp, Vec<u8>)>;

/// It belongs to one connection, and opens its socket when it first has a message to send.
pub struct DatagramClient {
    one_way_delay: Duration,
    cipher: OnceLock<Cipher>,
    is_open: AtomicBool,
    outbox: Mutex<DelayQueue>,
    /// Notified when `outbox` has grown, or when a closed path has refused a message.
    wakeup: Notify,
}

impl DatagramClient {
    pub fn new(emulated_rtt: Duration) -> Self {
        let (cipher, is_open, outbox, wakeup) = Default::default();
        Self { one_way_delay: emulated_rtt / 2, cipher, is_open, outbox, wakeup }
    }

    /// Only the first key counts.
    pub fn set_key(&self, key: &DatagramKey) {
        self.cipher.get_or_init(|| Cipher::new(key, Side::Client));
    }

    /// Returns false if the caller must use the connection. The client then tries to open the path.
    pub fn send_message<T: EncodeCbor>(&self, message: &T) -> bool {
        self.wakeup.notify_one();
        self.is_open.load(Ordering::Relaxed) && self.enqueue_packet(&Packet::Message(message))
    }

    /// Closes the path until the server's next datagram.
    pub fn close_path(&self) {
        self.is_open.store(false, Ordering::Relaxed);
    }

    /// Passes each message of `server` to `handle_message`. After an error, the path stays closed.
    pub async fn run<T: DecodeCbor>(&self, server: &Address, handle_message: impl Fn(T)) -> Infallible {
        self.wakeup.notified().await;
        self.wakeup.notify_one();
        let Err(error) = self.exchange_datagrams(server, handle_message).await;
        tracing::debug!(%server, %error, "cannot use datagrams");
        self.close_path();
        std::future::pending().await
    }

    async fn exchange_datagrams<T: DecodeCbor>(
        &self,
        server: &Address,
        handle_message: impl Fn(T),
    ) -> io::Result<Infallible> {
        let socket = connect_socket(server).await?;
        let (mut buffer, mut inbox) = (vec![0; MAX_DATAGRAM_BYTES], DelayQueue::new());
        let (mut next_hello_at, mut hello_interval) = (Timestamp(0), *HELLO_INTERVALS.start());
        loop {
            let timeout = [inbox.front(), self.lock_outbox().front()].into_iter().flatten().map(|entry| entry.0).min();
            tokio::select! {
                result = socket.recv(&mut buffer) => match result {
                    Ok(byte_count) => inbox.push_back((get_timestamp() + self.one_way_delay, buffer[..byte_count].to_vec())),
                    // The server's host has answered that nothing listens on the port.
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => self.close_path(),
                    Err(error) => return Err(error),
                },
                () = self.wakeup.notified() => {
                    if !self.is_open.load(Ordering::Relaxed) && get_timestamp() >= next_hello_at {
                        self.enqueue_packet(&Packet::<()>::Hello);
                        next_hello_at = get_timestamp() + hello_interval;
                        hello_interval = (2 * hello_interval).min(*HELLO_INTERVALS.end());
                    }
                }
                () = sleep_until(timeout) => {}
            }
            while let Some(mut datagram) = pop_due_datagram(&mut inbox) {
                let Some(packet) = self.cipher.get().and_then(|cipher| cipher.open_packet(&mut datagram)) else {
                    continue;
                };
                self.is_open.store(true, Ordering::Relaxed);
                hello_interval = *HELLO_INTERVALS.start();
                match packet {
                    Packet::Message(message) => handle_message(message),
                    _ => _ = self.enqueue_packet(&Packet::<()>::Confirmation),
                }
            }
            while let Some(datagram) = pop_due_datagram(&mut self.lock_outbox()) {
                _ = socket2::SockRef::from(&socket).send(&datagram);
            }
        }
    }

    fn enqueue_packet<T: EncodeCbor>(&self, packet: &Packet<T>) -> bool {
        let Some(datagram) = self.cipher.get().and_then(|cipher| cipher.seal_packet(packet)) else { return false };
        self.lock_outbox().push_back((get_timestamp() + self.one_way_delay, datagram));
        true
    }

    fn lock_outbox(&self) -> MutexGuard<'_, DelayQueue> {
        self.outbox.lock().expect("no holder of the outbox panics")
    }
}

fn pop_due_datagram(queue: &mut DelayQueue) -> Option<Vec<u8>> {
    queue.pop_front_if(|(due_at, _)| *due_at <= get_timestamp()).map(|(_, datagram)| datagram)
}

/// Uses the address at which a TCP connection has just reached `server`.
async fn connect_socket(server: &Address) -> io::Result<UdpSocket> {
    let peer = server.resolve_peers().await.map_err(io::Error::other)?[0];
    let any_address: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_address, 0)).await?;
    socket.connect(peer).await?;
    Ok(socket)
}
