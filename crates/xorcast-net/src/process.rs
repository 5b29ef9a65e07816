//! The process's clock, signals and limits.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix::{SignalKind, signal};
use xorcast_proto::Timestamp;

/// A monotonic clock that runs while the device sleeps. That of [`Instant`] stops.
#[cfg(any(target_os = "android", target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "android", target_os = "linux")))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;

static CLOCK_ORIGIN: LazyLock<(Duration, Timestamp)> =
    LazyLock::new(|| (get_uptime(), Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));

fn get_uptime() -> Duration {
    clock_gettime(UPTIME_CLOCK).try_into().expect("the uptime is not negative")
}

/// Returns the system time at the first call plus the time since, including device sleep. It follows slews but not
/// steps of the system clock, so it never decreases.
pub fn get_timestamp() -> Timestamp {
    let (uptime, timestamp) = *CLOCK_ORIGIN;
    timestamp + (get_uptime() - uptime)
}

/// Returns the instant at which [`get_timestamp`] reaches `timestamp`, if the device stays awake.
pub fn to_instant(timestamp: Timestamp) -> tokio::time::Instant {
    let remaining_time = timestamp - get_timestamp();
    (Instant::now() + remaining_time).into()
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
