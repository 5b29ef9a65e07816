//! A small file whose write is repeated after a failure, such as a full disk.

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use xorcast_net::replace_file;

use crate::lock_mutex;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct StateFile {
    /// The lock orders the writes.
    path: Mutex<PathBuf>,
    failed_at: Mutex<Option<Instant>>,
}

impl StateFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path: Mutex::new(path), failed_at: Mutex::default() }
    }

    /// `description` names the content in the log.
    pub fn save_text(&self, description: &str, format_text: impl FnOnce() -> String) {
        let path = lock_mutex(&self.path);
        if let Err(error) = replace_file(&path, &format_text(), 0o644) {
            tracing::error!(%error, "cannot store {description}");
            *lock_mutex(&self.failed_at) = Some(Instant::now());
        }
    }

    /// Returns true once after a failed write. That caller must write again.
    pub fn take_retry(&self) -> bool {
        lock_mutex(&self.failed_at).take_if(|failed_at| failed_at.elapsed() >= RETRY_INTERVAL).is_some()
    }
}
