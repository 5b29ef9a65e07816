//! The process's clock, signals and limits.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use xorcast_proto::Timestamp;

static CLOCK_ORIGIN: LazyLock<(Instant, Timestamp)> =
    LazyLock::new(|| (Instant::now(), Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));

/// Returns the system time at the first call plus the monotonic time since. It follows slews but not steps of the
/// system clock, so it never decreases.
pub fn get_timestamp() -> Timestamp {
    let (instant, timestamp) = *CLOCK_ORIGIN;
    timestamp + instant.elapsed()
}

/// Returns the instant at which [`get_timestamp`] reaches `timestamp`.
pub fn to_instant(timestamp: Timestamp) -> tokio::time::Instant {
    let (origin_instant, origin_timestamp) = *CLOCK_ORIGIN;
    (origin_instant + (timestamp - origin_timestamp)).into()
}

/// Sleeps until `timeout`, such as a state machine's `next_timeout()`. With `None`, never returns.
pub async fn sleep_until(timeout: impl Into<Option<Timestamp>>) {
    match timeout.into() {
        Some(timestamp) => tokio::time::sleep_until(to_instant(timestamp)).await,
        None => std::future::pending().await,
    }
}

/// Installs handlers of SIGINT and SIGTERM at once, and returns a future that completes at the first signal.
pub fn wait_for_shutdown_signal() -> impl Future<Output = ()> + Send + 'static {
    let [mut interrupt, mut terminate] = [SignalKind::interrupt(), SignalKind::terminate()]
        .map(|kind| signal(kind).expect("SIGINT and SIGTERM can be handled"));
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
