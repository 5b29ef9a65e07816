//! Threads that end with their owner.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use xorcast_raft::JoinOnDrop;

const URGENT_NICENESS_OFFSET: i32 = -10;

/// A runtime with its own threads, so that its tasks never queue behind those of other runtimes.
/// Dropping it cancels its tasks.
pub struct RuntimeThread {
    pub handle: Handle,
    _stop_sender: oneshot::Sender<()>,
    _thread: JoinOnDrop,
}

impl RuntimeThread {
    pub fn spawn(name: &str, worker_count: usize) -> io::Result<Self> {
        let mut builder = if worker_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
        Self::start_runtime(name, builder.worker_threads(worker_count), None)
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

/// Only Linux has a niceness for each thread.
fn set_thread_niceness(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::setpriority_process(None, niceness)
    {
        tracing::debug!(niceness, %error, "cannot set the thread's priority");
    }
}
