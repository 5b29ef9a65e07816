//! Restores the connections after a suspension of the app.
//!
//! A firewall can forget the connections of a suspended app, and TCP needs 12 s to find that out. A resumed phone
//! therefore sends an `Echo` on each connection to a replica. While one is unanswered and its connection is silent, the
//! phone opens a second connection, and keeps whichever responds first. A replica closes the first connection only when
//! it accepts the second, so a slow link loses nothing, and a dead one costs [`REPLACEMENT_DELAY`] and one handshake.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use xorcast_net::{MessageSender, get_timestamp};
use xorcast_phone_core::LIVENESS_POLL_INTERVAL;
use xorcast_proto::PhoneMessage;

use super::Driver;

/// With a handshake of three round trips and a request of one, it leaves 0.6 s of a decision's 1 s to the coordinator.
pub(super) const REPLACEMENT_DELAY: Duration = Duration::from_millis(400);
/// A longer time between two polls of the clock is a suspension.
const MAX_POLL_GAP: Duration = LIVENESS_POLL_INTERVAL.saturating_add(Duration::from_secs(1));

/// Tests one connection to a replica.
#[derive(Default)]
pub(super) struct ConnectionTester {
    sent_echo_id: AtomicU64,
    /// Its receivers also wake when any bytes arrive, because an answer can wait behind a long message.
    answered_echo_id: watch::Sender<u64>,
}

impl ConnectionTester {
    pub fn record_bytes(&self) {
        self.answered_echo_id.send_modify(|_| {});
    }

    pub fn record_answer(&self, echo_id: u64) {
        self.answered_echo_id.send_replace(echo_id);
    }

    pub fn has_unanswered_echo(&self) -> bool {
        *self.answered_echo_id.borrow() < self.sent_echo_id.load(Ordering::Relaxed)
    }

    /// Tests the connection at each change of `resumptions`. Returns the first result of `connect` that precedes the answer.
    pub async fn wait_for_replacement<T, F: Future<Output = Option<T>>>(
        &self,
        resumptions: &mut watch::Receiver<()>,
        sender: &MessageSender,
        connect: impl Fn() -> F,
    ) -> T {
        loop {
            resumptions.changed().await.expect("the driver has the sender");
            let mut arrivals = self.answered_echo_id.subscribe();
            sender.send(&PhoneMessage::Echo { id: self.sent_echo_id.fetch_add(1, Ordering::Relaxed) + 1 });
            let mut delay = REPLACEMENT_DELAY;
            while self.has_unanswered_echo() {
                let open_replacement = async {
                    tokio::time::sleep(delay).await;
                    connect().await
                };
                tokio::select! {
                    biased;
                    _ = arrivals.changed() => {}
                    result = open_replacement => match result {
                        Some(replacement) => return replacement,
                        None => delay = delay.saturating_mul(2),
                    },
                }
            }
        }
    }
}

impl Driver {
    pub fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.store(is_suspended, std::sync::atomic::Ordering::Relaxed);
        self.update_delivery(|delivery, now, outputs| delivery.set_suspended(now, is_suspended, outputs));
        if !is_suspended {
            *self.clock_polled_at.lock() = get_timestamp();
            self.handle_resumption();
        }
    }

    /// Finds a suspension of which the app has given no notice. A sleeping device stops the timers, so a request calls it too.
    pub(super) fn detect_suspension(&self) {
        let now = get_timestamp();
        if now - std::mem::replace(&mut *self.clock_polled_at.lock(), now) > MAX_POLL_GAP {
            self.handle_resumption();
        }
    }

    fn handle_resumption(&self) {
        self.gateway.probe_listener();
        self.update_placement(|placement, now| placement.handle_resumption(now));
        self.resumptions.send_replace(());
    }
}
