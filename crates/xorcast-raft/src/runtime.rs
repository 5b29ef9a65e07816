//! Threads, random numbers and the time. Tests replace the blocking pool, the generator and the clock, so that a seed determines a run.

use std::io;
use std::thread::JoinHandle;

#[cfg(not(test))]
pub type AsyncRuntime = openraft::TokioRuntime;
#[cfg(test)]
pub type AsyncRuntime = openraft_rt::deterministic_rng::DeterministicRng<openraft::TokioRuntime>;

#[cfg(not(test))]
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(function).await?)
}

/// The delay lets other tasks and faults come first.
#[cfg(test)]
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    let delay = std::time::Duration::from_millis(fastrand::u64(..4));
    let task = tokio::spawn(async move {
        tokio::time::sleep(delay).await;
        function()
    });
    Ok(task.await?)
}

#[cfg(not(test))]
pub fn generate_random_u64() -> u64 {
    u64::from_le_bytes(xorcast_net::generate_random_bytes())
}

#[cfg(test)]
pub fn generate_random_u64() -> u64 {
    fastrand::u64(..)
}

#[cfg(not(test))]
pub use xorcast_net::get_timestamp;

/// Follows the virtual time, so that batches expire in the simulation.
#[cfg(test)]
pub fn get_timestamp() -> xorcast_proto::Timestamp {
    static START: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    xorcast_proto::Timestamp(0) + tokio::time::Instant::now().into_std().saturating_duration_since(*START)
}

/// Joins a thread when dropped. The owner first drops whatever keeps the thread running.
pub struct JoinOnDrop(Option<JoinHandle<()>>);

impl JoinOnDrop {
    pub fn spawn(name: &str, function: impl FnOnce() + Send + 'static) -> io::Result<Self> {
        Ok(Self(Some(std::thread::Builder::new().name(name.to_owned()).spawn(function)?)))
    }
}

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}
