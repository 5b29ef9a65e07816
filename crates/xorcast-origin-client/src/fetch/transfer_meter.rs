//! Times the bytes of a connection's responses below TLS, which reveals the rate of the phone's link.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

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

/// The bytes and the time of the transfers that the client has not reported yet.
#[derive(Default)]
pub(crate) struct TransferMeter(Mutex<(u64, Duration)>);

impl TransferMeter {
    /// `previous_read_at` is present if a response has been incomplete since then.
    pub fn record_read(&self, byte_count: u64, previous_read_at: Option<Instant>) {
        let mut totals = self.0.lock().expect("no holder of the totals panics");
        *totals = (totals.0 + byte_count, totals.1 + previous_read_at.map_or(Duration::ZERO, |time| time.elapsed()));
    }

    pub fn take_totals(&self) -> Option<(u64, Duration)> {
        Some(std::mem::take(&mut *self.0.lock().expect("no holder of the totals panics"))).filter(|totals| totals.0 > 0)
    }
}
