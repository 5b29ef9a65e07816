//! Limits how long a state machine waits for storage.
//!
//! The state machines access files synchronously, under locks that the runtime's thread and an opt-out need. Within
//! [`WaitLimit::enter`], an access that can block therefore runs on another thread, and fails when it takes too long.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use xorcast_proto::timing::MAX_RADIO_DELAY;

/// Storage that takes longer than this has stalled.
pub(crate) const STORAGE_TIMEOUT: Duration = MAX_RADIO_DELAY;
/// Consecutive waits share one [`STORAGE_TIMEOUT`]. A pause between them offsets this many times its duration.
const RECOVERY_FACTOR: u32 = 4;

thread_local! {
    static CURRENT_LIMIT: RefCell<Option<Arc<WaitLimit>>> = const { RefCell::new(None) };
}

pub(crate) struct WaitLimit {
    pub runtime: Handle,
    history: Mutex<WaitHistory>,
    has_read_timed_out: AtomicBool,
}

struct WaitHistory {
    waited_time: Duration,
    last_wait_ended_at: Instant,
    /// Has a strong reference until the operation that has timed out returns.
    overdue_operation: Weak<()>,
}

/// Restores the thread's previous limit when dropped.
pub(crate) struct WaitLimitGuard(Option<Arc<WaitLimit>>);

impl Drop for WaitLimitGuard {
    fn drop(&mut self) {
        CURRENT_LIMIT.set(self.0.take());
    }
}

impl WaitLimit {
    pub fn new(runtime: Handle) -> Arc<Self> {
        let history = WaitHistory {
            waited_time: Duration::ZERO,
            last_wait_ended_at: Instant::now(),
            overdue_operation: Weak::new(),
        };
        Arc::new(Self { runtime, history: Mutex::new(history), has_read_timed_out: AtomicBool::new(false) })
    }

    /// Applies the limit to this thread until the guard is dropped, which must precede any `await`.
    pub fn enter(self: &Arc<Self>) -> WaitLimitGuard {
        WaitLimitGuard(CURRENT_LIMIT.replace(Some(self.clone())))
    }

    /// Returns `None` if this thread may block.
    pub fn get_current() -> Option<Arc<Self>> {
        CURRENT_LIMIT.with_borrow(Clone::clone)
    }

    pub fn has_overdue_operation(&self) -> bool {
        self.history.lock().overdue_operation.strong_count() > 0
    }

    /// Returns whether [`Self::run_read`] has timed out since the last call.
    pub fn take_read_timeout(&self) -> bool {
        self.has_read_timed_out.swap(false, Ordering::Relaxed)
    }

    /// Runs `operation` on another thread. Returns `None` after a timeout, and until that operation has returned.
    pub fn run_operation<T: Send + 'static>(&self, operation: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let mut history = self.history.lock();
        if history.overdue_operation.strong_count() > 0 {
            return None;
        }
        let ((sender, receiver), token) = (mpsc::sync_channel(1), Arc::new(()));
        let running_operation = Arc::downgrade(&token);
        self.runtime.spawn_blocking(move || {
            _ = sender.send(operation());
            drop(token);
        });
        let started_at = Instant::now();
        let waited_time =
            history.waited_time.saturating_sub((started_at - history.last_wait_ended_at) * RECOVERY_FACTOR);
        let result = receiver.recv_timeout(STORAGE_TIMEOUT - waited_time).ok();
        *history = WaitHistory {
            waited_time: STORAGE_TIMEOUT.min(waited_time + started_at.elapsed()),
            last_wait_ended_at: Instant::now(),
            overdue_operation: if result.is_none() { running_operation } else { Weak::new() },
        };
        result
    }

    /// Like [`Self::run_operation`], but blocks no thread, so each call has its own timeout. Returns `false` after one.
    pub async fn await_operation(&self, operation: impl FnOnce() + Send + 'static) -> bool {
        if self.has_overdue_operation() {
            return false;
        }
        let token = Arc::new(());
        let running_operation = Arc::downgrade(&token);
        let task = self.runtime.spawn_blocking(move || {
            operation();
            drop(token);
        });
        let is_finished = tokio::time::timeout(STORAGE_TIMEOUT, task).await.is_ok();
        if !is_finished {
            self.history.lock().overdue_operation = running_operation;
        }
        is_finished
    }

    /// Like [`Self::run_operation`], and records a timeout for [`Self::take_read_timeout`].
    pub fn run_read(
        &self,
        output: &mut [u8],
        read: impl FnOnce(&mut [u8]) -> io::Result<()> + Send + 'static,
    ) -> Option<io::Result<()>> {
        let byte_count = output.len();
        let result = self.run_operation(move || {
            let mut bytes = vec![0; byte_count];
            read(&mut bytes).map(|()| bytes)
        });
        self.has_read_timed_out.fetch_or(result.is_none(), Ordering::Relaxed);
        Some(result?.map(|bytes| output.copy_from_slice(&bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn consecutive_slow_operations_share_one_timeout() {
        let limit = WaitLimit::new(Handle::current());
        let mut results = (0..20).map(|_| limit.run_operation(|| std::thread::sleep(STORAGE_TIMEOUT / 2)));
        assert!(results.any(|result| result.is_none()));
    }
}
