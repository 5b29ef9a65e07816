//! Finds out whether the store can take an upload. A process whose disk has stalled still answers every other probe.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// The disk has stalled when it has completed neither a probe nor a clip for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskFault {
    #[error("its disk has completed no write for {STALL_TIMEOUT:?}")]
    Stalled,
    #[error("{0}")]
    Failed(String),
}

#[derive(Default)]
pub struct DiskMonitor {
    fault: watch::Sender<Option<DiskFault>>,
    stored_signal: tokio::sync::Notify,
}

impl DiskMonitor {
    pub fn get_fault(&self) -> Option<DiskFault> {
        self.fault.borrow().clone()
    }

    /// A disk that completes uploads is only busy, however long a probe waits behind them.
    pub fn record_stored_clip(&self) {
        self.stored_signal.notify_waiters();
    }

    pub async fn wait_for_stall(&self) -> DiskFault {
        _ = self.fault.subscribe().wait_for(|fault| *fault == Some(DiskFault::Stalled)).await;
        DiskFault::Stalled
    }

    fn set_fault(&self, fault: Option<DiskFault>) {
        if fault != self.get_fault() {
            match &fault {
                Some(fault) => tracing::error!(%fault, "the origin cannot store clips"),
                None => tracing::info!("the origin can store clips again"),
            }
            self.fault.send_replace(fault);
        }
    }

    pub async fn run_probe(&self, probe: impl Future<Output = Result<(), String>>) {
        let (mut probe, mut deadline) = (std::pin::pin!(probe), Instant::now() + STALL_TIMEOUT);
        loop {
            tokio::select! {
                biased;
                result = &mut probe => return self.set_fault(result.err().map(DiskFault::Failed)),
                () = self.stored_signal.notified() => {}
                () = sleep_until(deadline) => self.set_fault(Some(DiskFault::Stalled)),
            }
            deadline = Instant::now() + STALL_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_is_reported_only_while_no_write_completes() {
        let (monitor, start) = (DiskMonitor::default(), Instant::now());
        let probe = monitor.run_probe(async {
            sleep(Duration::from_secs(100)).await;
            Ok(())
        });
        let observe_stall = async {
            sleep(Duration::from_secs(15)).await;
            monitor.record_stored_clip();
            monitor.wait_for_stall().await;
            start.elapsed()
        };
        assert_eq!(tokio::join!(probe, observe_stall).1, Duration::from_secs(35));
        assert_eq!(monitor.get_fault(), None);
    }
}
