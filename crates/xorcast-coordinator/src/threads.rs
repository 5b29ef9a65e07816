//! Threads that end with their owner.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use xorcast_raft::JoinOnDrop;

const URGENT_NICENESS_OFFSET: i32 = -10;
/// The least mean time between two wakeups of a batching runtime. It bounds the delay that batching adds to an event.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// After a quiet period, this many wakeups are not delayed.
const MAX_BURST_COUNT: u32 = 50;

/// A runtime with its own threads, so that its tasks never queue behind those of other runtimes.
/// Dropping it cancels its tasks.
pub struct RuntimeThread {
    pub handle: Handle,
    _stop_sender: oneshot::Sender<()>,
    _thread: JoinOnDrop,
}

impl RuntimeThread {
    pub fn spawn(name: &str, worker_count: usize) -> io::Result<Self> {
        Self::start_runtime(name, &mut create_builder(worker_count), None)
    }

    /// Like [`Self::spawn`], but frequent events wait for each other, because a wakeup costs more than a message.
    pub fn spawn_batching(name: &str, worker_count: usize) -> io::Result<Self> {
        let (mut builder, limiter) = (create_builder(worker_count), Mutex::new(WakeupLimiter::new(Instant::now())));
        builder.on_thread_park(move || {
            let delay = limiter.lock().reserve_wakeup(Instant::now());
            std::thread::sleep(delay);
        });
        Self::start_runtime(name, &mut builder, None)
    }

    /// Starts one thread that preempts the others, if the process may raise a priority. Its blocking tasks do not.
    pub fn spawn_urgent(name: &str) -> io::Result<Self> {
        let (mut builder, niceness) = (Builder::new_current_thread(), rustix::process::getpriority_process(None)?);
        builder.on_thread_start(move || set_thread_niceness(niceness));
        Self::start_runtime(name, &mut builder, Some(niceness + URGENT_NICENESS_OFFSET))
    }

    fn start_runtime(name: &str, builder: &mut Builder, niceness: Option<i32>) -> io::Result<Self> {
        let runtime = builder.enable_all().thread_name(format!("{name}-worker")).build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = JoinOnDrop::spawn(name, move || {
            niceness.into_iter().for_each(set_thread_niceness);
            _ = runtime.block_on(stop_receiver);
        })?;
        Ok(Self { handle, _stop_sender: stop_sender, _thread: thread })
    }
}

fn create_builder(worker_count: usize) -> Builder {
    let mut builder = if worker_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder.worker_threads(worker_count);
    builder
}

/// A token bucket that gains one wakeup in each [`BATCH_INTERVAL`].
struct WakeupLimiter {
    /// The time at which the bucket has [`MAX_BURST_COUNT`] wakeups again.
    full_at: Instant,
}

impl WakeupLimiter {
    fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Returns how long the thread sleeps before it waits for its next event.
    fn reserve_wakeup(&mut self, now: Instant) -> Duration {
        let empty_until = now + BATCH_INTERVAL * MAX_BURST_COUNT;
        self.full_at = self.full_at.clamp(now, empty_until) + BATCH_INTERVAL;
        self.full_at.saturating_duration_since(empty_until)
    }
}

/// Only Linux has a niceness for each thread.
fn set_thread_niceness(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::setpriority_process(None, niceness)
    {
        tracing::debug!(niceness, %error, "cannot set the thread's priority");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of each wakeup in 10 s of events that are `gap` apart.
    fn list_delays(gap: Duration) -> Vec<Duration> {
        let start = Instant::now();
        let (mut limiter, mut now, mut delays) = (WakeupLimiter::new(start), start, Vec::new());
        while now < start + Duration::from_secs(10) {
            let delay = limiter.reserve_wakeup(now);
            now += delay.max(gap);
            delays.push(delay);
        }
        delays
    }

    #[test]
    fn only_frequent_events_wait_and_none_for_over_one_interval() {
        assert!(list_delays(BATCH_INTERVAL).iter().all(Duration::is_zero));
        let delays = list_delays(Duration::from_micros(20));
        assert!(delays[..MAX_BURST_COUNT as usize].iter().all(Duration::is_zero));
        assert_eq!((delays.len(), delays.iter().max()), (2500 + MAX_BURST_COUNT as usize, Some(&BATCH_INTERVAL)));
    }
}
