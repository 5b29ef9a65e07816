//! Tests that run the `xorcast` executable.

mod browser;
mod dashboard;
mod dashboard_editing;
mod dashboard_page;
mod demand;
mod editor;
mod faults;
mod file_limit;
mod live_totals;
mod match_week;
mod operations;
mod options;
mod origin_health;
mod partitioned_replica;
mod phone;
mod placement_durability;
mod revocations;
mod run_command;
mod shell;
mod stress;
mod upgrade;
mod video_playback;

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};

const XORCAST: &str = env!("CARGO_BIN_EXE_xorcast");
const CORES_PER_CLUSTER: usize = 4;

/// A test holds a permit while it runs a cluster, so that one test's placement does not starve another's deadlines.
async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER))
    });
    PERMITS.acquire().await.unwrap()
}
