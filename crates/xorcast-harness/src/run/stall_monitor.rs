//! Measures the periods in which this host does not run a thread that is ready, at the priority of the phones.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use xorcast_net::get_timestamp;
use xorcast_workload::StallRecord;

use super::clock::MatchClock;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter delay of a wakeup is not recorded.
const MIN_STALL: Duration = Duration::from_millis(50);

/// Dropping it ends its thread.
pub struct StallMonitor {
    _stop_signal: mpsc::Sender<()>,
    stalls: mpsc::Receiver<StallRecord>,
}

impl StallMonitor {
    pub fn start(host: String, clock: MatchClock) -> Self {
        let ((stop_signal, stop_receiver), (stall_sender, stalls)) = (mpsc::channel(), mpsc::channel());
        std::thread::spawn(move || {
            crate::priority::restore_thread_priority();
            let mut due_at = get_timestamp() + PROBE_INTERVAL;
            while stop_receiver.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let now = get_timestamp();
                if now >= due_at + MIN_STALL {
                    let (start_s, end_s) = (clock.to_time_s(due_at), clock.to_time_s(now));
                    _ = stall_sender.send(StallRecord { host: host.clone(), start_s, end_s });
                }
                due_at = now + PROBE_INTERVAL;
            }
        });
        Self { _stop_signal: stop_signal, stalls }
    }

    pub fn into_records(self) -> Vec<StallRecord> {
        self.stalls.try_iter().collect()
    }
}
