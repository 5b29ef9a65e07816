//! Threads that end with their owner.

use std::io;
use std::thread::JoinHandle;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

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
        let runtime =
            builder.worker_threads(worker_count).enable_all().thread_name(format!("{name}-worker")).build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = JoinOnDrop::spawn(name, move || _ = runtime.block_on(stop_receiver))?;
        Ok(Self { handle, _stop_sender: stop_sender, _thread: thread })
    }
}
