//! Threads that nobody joins.

use std::io;
use std::sync::mpsc;

/// Runs `function` on a thread that no runtime waits for at its shutdown.
///
/// The thread does not exit before it is detached: glibc's `pthread_detach` reads the thread's descriptor after marking
/// it, and crashes if the thread has freed it in between.
pub fn spawn_detached_thread(name: &str, function: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel::<()>();
    let run_thread = move || {
        function();
        _ = receiver.recv();
    };
    drop(std::thread::Builder::new().name(name.to_owned()).spawn(run_thread)?);
    drop(sender);
    Ok(())
}
