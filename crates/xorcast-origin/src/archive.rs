//! Runs the archive of the replicated log within the data directory.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use xorcast_api::ArchiveTransport;
use xorcast_archive::{Archive, list_abandoned_logs};

use crate::{lock_mutex, run_blocking};

/// The archive's directory within the data directory.
const ARCHIVE_DIRECTORY: &str = "archive";
/// What release 0.4.0 stored for restores. The archive has all of it.
const SUPERSEDED_FILES: [&str; 2] = ["catalog-record.json", "superseded-cluster.toml"];
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// An origin whose archive fails keeps serving clips, and opens the archive again until that succeeds.
pub struct ArchiveHost {
    data_directory: PathBuf,
    pub archive: Mutex<Result<Arc<Archive>, String>>,
    abandoned_logs: Mutex<Vec<PathBuf>>,
}

impl ArchiveHost {
    pub fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join(ARCHIVE_DIRECTORY);
        Self {
            archive: Mutex::new(open_archive(&directory)),
            abandoned_logs: Mutex::new(list_abandoned_logs(&directory)),
            data_directory: data_directory.to_owned(),
        }
    }

    /// Returns why the origin cannot archive the log.
    pub fn get_fault(&self) -> Option<String> {
        lock_mutex(&self.archive).as_ref().err().cloned()
    }

    /// Lists the logs with entries that a restore has discarded, as of the last check.
    pub fn list_abandoned_logs(&self) -> Vec<PathBuf> {
        lock_mutex(&self.abandoned_logs).clone()
    }

    /// Reads the directory, so it blocks.
    pub fn has_abandoned_log(&self) -> bool {
        !list_abandoned_logs(&self.data_directory.join(ARCHIVE_DIRECTORY)).is_empty()
    }

    pub async fn follow_log(self: Arc<Self>, origin_index: u8, replicas: ArchiveTransport) {
        loop {
            let archive = lock_mutex(&self.archive).clone();
            if let Ok(archive) = archive {
                let error = archive.pull_log(origin_index, &replicas).await;
                tracing::error!(%error, "cannot archive the log");
                *lock_mutex(&self.archive) = Err(error.to_string());
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
            let directory = self.data_directory.join(ARCHIVE_DIRECTORY);
            let archive = run_blocking(move || open_archive(&directory)).await;
            *lock_mutex(&self.archive) = archive;
        }
    }

    pub async fn check_files(self: Arc<Self>) {
        loop {
            let host = self.clone();
            run_blocking(move || {
                let paths = list_abandoned_logs(&host.data_directory.join(ARCHIVE_DIRECTORY));
                *lock_mutex(&host.abandoned_logs) = paths;
                let archive = lock_mutex(&host.archive).clone();
                if archive.is_ok_and(|archive| archive.get_status().position.is_some()) {
                    // The next check repeats a removal that fails.
                    SUPERSEDED_FILES.iter().for_each(|name| _ = std::fs::remove_file(host.data_directory.join(name)));
                }
            })
            .await;
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Returns the file that [`xorcast_archive::read_log_file`] reads.
pub fn get_archive_path(data_directory: &Path) -> PathBuf {
    data_directory.join(ARCHIVE_DIRECTORY).join(xorcast_archive::DATABASE_FILE)
}

fn open_archive(directory: &Path) -> Result<Arc<Archive>, String> {
    Archive::open(directory).map(Arc::new).map_err(|error| error.to_string())
}
