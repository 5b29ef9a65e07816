//! [`xorcast_phone`] for Kotlin, Swift and Python. docs/app-developer.md is the guide.
//!
//! Every method can be called from any thread. The phone runs on a thread of this library.

mod catalog;
mod error;
mod phone;
mod request;
mod types;

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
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
