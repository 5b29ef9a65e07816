//! Waits for a state of openraft's metrics.

use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;

use crate::storage::Raft;
use crate::types::{Application, TypeConfig};

/// Returns `None` if Raft stops first. Unlike [`Raft::wait`], it does not copy the metrics at each change.
pub(crate) async fn wait_for_metrics<A: Application>(
    raft: &Raft<A>,
    is_reached: impl Fn(&RaftMetrics<TypeConfig>) -> bool,
) -> Option<()> {
    let mut receiver = raft.metrics();
    while !is_reached(&receiver.borrow_and_update()) {
        receiver.changed().await.ok()?;
    }
    Some(())
}
