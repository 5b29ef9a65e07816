//! Stores a server's copy of the latest configuration without waiting for a stalled disk.

use std::path::Path;
use std::time::Duration;

use xorcast_config::{ClusterConfig, ConfigError};
use xorcast_net::{ConfigFile, spawn_detached_thread};

/// A disk that takes longer for the copy counts as stalled.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Like [`ConfigFile::save_latest`], but leaves the write to the background after `SAVE_TIMEOUT`: a server that kept its
/// revision while its disk stalls would hold up the rollout. A write that fails after that timeout is repeated.
pub async fn save_latest_with_timeout(config: &ClusterConfig, data_directory: &Path) -> Result<(), ConfigError> {
    save_in_background(config, data_directory, false).await
}

/// Like [`save_latest_with_timeout`], but creates `data_directory`, and repeats every write that fails.
pub async fn save_latest_with_retries(config: &ClusterConfig, data_directory: &Path) {
    // The thread logs the error.
    _ = save_in_background(config, data_directory, true).await;
}

async fn save_in_background(
    config: &ClusterConfig,
    data_directory: &Path,
    always_retries: bool,
) -> Result<(), ConfigError> {
    static SAVE_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let (config, directory) = (config.clone(), data_directory.to_owned());
    let save_config = move || {
        let _guard = SAVE_LOCK.blocking_lock();
        if always_retries {
            // A failure to create the directory shows in the write.
            _ = std::fs::create_dir_all(&directory);
        }
        // Another thread can have stored a later revision.
        config.load_latest(&directory).save_latest(&directory)
    };
    let (sender, receiver) = tokio::sync::oneshot::channel();
    // A runtime would wait for its blocking tasks when the server stops.
    let run_saves = move || {
        let result = save_config().inspect_err(|error| tracing::error!(%error, "cannot store the configuration"));
        let mut is_saved = result.is_ok();
        let has_timed_out = sender.send(result).is_err();
        while !is_saved && (always_retries || has_timed_out) {
            std::thread::sleep(SAVE_RETRY_INTERVAL);
            is_saved = save_config().is_ok();
        }
    };
    spawn_detached_thread("save-config", run_saves).map_err(ConfigError::from_io(data_directory))?;
    tokio::time::timeout(SAVE_TIMEOUT, receiver).await.map_or(Ok(()), |result| result.expect("saving does not panic"))
}
