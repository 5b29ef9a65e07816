//! Writes to the store periodically, and reports the result to the disk monitor.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::context::Context;
use crate::run_blocking;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn monitor_disk(context: Arc<Context>) {
    loop {
        let library = context.library.clone();
        let probe = run_blocking(move || library.store.probe_disk().map_err(|error| error.to_string()));
        context.disk_monitor.run_probe(probe).await;
        sleep(PROBE_INTERVAL).await;
    }
}
