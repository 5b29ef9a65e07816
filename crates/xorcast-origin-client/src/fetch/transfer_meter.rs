//! Times the bytes of a connection's responses below TLS, which reveals the rate of the phone's link.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use xorcast_proto::OriginResponse;

/// The bytes that have arrived on one socket. TLS hides them until a record of up to 16 kB is complete.
#[derive(Default)]
pub(crate) struct SocketActivity {
    byte_count: AtomicU64,
    arrival: Notify,
}

impl SocketActivity {
    pub fn record_bytes(&self, byte_count: usize) {
        if byte_count > 0 {
            self.byte_count.fetch_add(byte_count as u64, Ordering::Relaxed);
            self.arrival.notify_one();
        }
    }

    /// Waits until bytes have arrived since the last [`Self::take_byte_count`]. Cancel safe.
    pub async fn wait_for_bytes(&self) {
        while self.byte_count.load(Ordering::Relaxed) == 0 {
            self.arrival.notified().await;
        }
    }

    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::Relaxed)
    }
}

/// Times the responses of one connection. Taking one socket read's bytes out of TLS can need several reads.
#[derive(Default)]
pub(crate) struct ResponseTimer {
    /// While a response is incomplete, the time of its last bytes.
    incomplete_at: Option<Instant>,
    /// The bytes of its first socket read, until more arrive. They have taken an unknown time, unless they are all of it.
    first_byte_count: u64,
}

impl ResponseTimer {
    /// Takes a read that has found `byte_count` new bytes on the socket, and has completed `response`.
    /// Returns the bytes whose time is now known, and that time.
    pub fn record_read(&mut self, now: Instant, byte_count: u64, response: Option<&OriginResponse>) -> (u64, Duration) {
        let mut transfer = (0, Duration::ZERO);
        match self.incomplete_at {
            None => *self = Self { incomplete_at: Some(now), first_byte_count: byte_count },
            Some(time) if byte_count > 0 => {
                transfer = (byte_count, now - time);
                *self = Self { incomplete_at: Some(now), first_byte_count: 0 };
            }
            Some(_) => {}
        }
        if let Some(response) = response {
            let Self { first_byte_count, .. } = std::mem::take(self);
            transfer.0 += if matches!(response, OriginResponse::Symbols { .. }) { first_byte_count } else { 0 };
        }
        transfer
    }
}

/// The bytes and the time of the transfers that the client has not reported yet.
#[derive(Default)]
pub(crate) struct TransferMeter(Mutex<(u64, Duration)>);

impl TransferMeter {
    pub fn add_transfer(&self, (byte_count, duration): (u64, Duration)) {
        let mut totals = self.0.lock().expect("no holder of the totals panics");
        *totals = (totals.0 + byte_count, totals.1 + duration);
    }

    pub fn take_totals(&self) -> Option<(u64, Duration)> {
        Some(std::mem::take(&mut *self.0.lock().expect("no holder of the totals panics"))).filter(|totals| totals.0 > 0)
    }
}
