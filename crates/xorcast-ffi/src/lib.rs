//! [`xorcast_phone`] for Kotlin, Swift and Python. docs/app-developer.md is the guide.
//!
//! Every method can be called from any thread. The phone runs on a thread of this library.

mod catalog;
mod error;
mod phone;
mod request;
mod types;

use std::sync::{LazyLock, mpsc};

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

uniffi::setup_scaffolding!("xorcast");

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("xorcast").enable_all().build().expect("the process can start a thread")
});

/// Runs `future` on the library's runtime. Dropping the result cancels it.
async fn run_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    let mut tasks = JoinSet::new();
    tasks.spawn_on(future, RUNTIME.handle());
    tasks.join_all().await.remove(0)
}

/// Like [`run_task`], for a call after which the app may exit.
///
/// The library's thread resumes the caller through a callback in the app's language, and Python aborts if it exits
/// during that callback. The runtime has one worker, so a further task runs only after the callback has returned.
async fn run_final_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    let output = run_task(future).await;
    // An unconfined Kotlin coroutine resumes on the worker itself, where waiting would deadlock.
    if !Handle::try_current().is_ok_and(|handle| handle.id() == RUNTIME.handle().id()) {
        let (sender, receiver) = mpsc::channel();
        RUNTIME.spawn(async move { sender.send(()) });
        receiver.recv().expect("the runtime never shuts down");
    }
    output
}
