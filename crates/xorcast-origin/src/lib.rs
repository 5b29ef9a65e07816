//! The origin server: it stores clips, signs manifests, and serves fills and fetches.
//!
//! `xorcast-origin-core` decides what to send under the cap; this crate adds the disk and the sockets.

mod access;
mod archive;
mod archive_endpoint;
mod cdn;
mod clip;
mod clip_file;
mod cluster_links;
mod codeword;
mod collector;
mod context;
mod digests;
mod disk_monitor;
mod disk_probe;
mod download;
mod egress_log;
mod fetch;
mod file_handle;
mod fill;
mod http;
mod http_error;
mod ingest;
mod inspection;
mod inventory;
mod library;
mod library_source;
mod maintenance;
mod metrics;
mod offline;
mod paced_socket;
mod pacer;
mod phone_contact;
mod publication;
mod read_pool;
mod recovery_index;
mod region;
mod request_values;
mod retained_clips;
mod server;
mod serving;
mod state_file;
mod store;
mod store_error;
mod stored_catalog;
mod stripes;
mod survey;
mod surveyor;
mod upload;
mod verification_mark;

pub use archive::get_archive_path;
pub use server::{DEFAULT_RETENTION, OriginOptions, OriginServer, StartError};
pub use store_error::{Damage, StoreError};

use std::sync::{Mutex, MutexGuard};

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of a mutex panics")
}

/// Runs disk or CPU work on the runtime's blocking threads.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
