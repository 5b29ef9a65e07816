//! The process's clock, signals and limits.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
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

/// The timestamp at an uptime of 0.
static CLOCK_ORIGIN_US: LazyLock<AtomicI64> = LazyLock::new(|| {
    let system_time_us = get_system_time_us();
    AtomicI64::new(system_time_us - get_uptime_us())
});

/// Returns the time since the device's boot, including its sleep.
pub fn get_uptime() -> Duration {
    clock_gettime(UPTIME_CLOCK).try_into().expect("the uptime is not negative")
}

fn get_uptime_us() -> i64 {
    get_uptime().as_micros() as i64
}

pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn get_system_time_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// Returns the system time at the first call plus the time since, including device sleep. It follows slews but not
/// steps of the system clock, so only [`step_clock`] decreases it.
pub fn get_timestamp() -> Timestamp {
    Timestamp((CLOCK_ORIGIN_US.load(Ordering::Relaxed) + get_uptime_us()).max(0) as u64)
}

/// Returns the seconds by which the system clock is ahead of [`get_timestamp`]. A preemption does not count.
pub fn measure_system_clock_offset() -> f64 {
    let (earlier_us, system_time_us, later_us) = (get_timestamp().0, get_system_time_us(), get_timestamp().0);
    (system_time_us - system_time_us.max(earlier_us as i64).min(later_us as i64)) as f64 / 1e6
}

/// Adds `offset_s` to all later timestamps. No state machine of this process may be running.
pub fn step_clock(offset_s: f64) {
    CLOCK_ORIGIN_US.fetch_add((offset_s * 1e6) as i64, Ordering::Relaxed);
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
