//! The timeout of a state machine, which any task can move.

use parking_lot::Mutex;
use tokio::sync::Notify;
use xorcast_net::sleep_until;
use xorcast_proto::Timestamp;

/// A postponed timeout expires at its earlier time. State machines ignore that, and most inputs then cost no wakeup.
#[derive(Default)]
pub(super) struct Timer {
    timeout: Mutex<Option<Timestamp>>,
    advanced: Notify,
}

impl Timer {
    pub fn schedule_timeout(&self, timeout: Option<Timestamp>) {
        let mut scheduled = self.timeout.lock();
        if timeout.is_some() && (scheduled.is_none() || timeout < *scheduled) {
            *scheduled = timeout;
            self.advanced.notify_one();
        }
    }

    /// Returns the timeout when it has expired. The caller then schedules the next one.
    pub async fn wait_for_timeout(&self) -> Timestamp {
        loop {
            let timeout = *self.timeout.lock();
            tokio::select! {
                () = sleep_until(timeout) => return self.timeout.lock().take().unwrap_or_default(),
                () = self.advanced.notified() => {}
            }
        }
    }
}
