//! Recovery from a deletion of the data directory under a running phone, as by the system's cleanup of caches.
//!
//! The phone withdraws its consent, creates the directory again, retracts its cache, and fills again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::Driver;
use crate::files::run_blocking;

/// A phone that writes nothing finds a deletion within this time.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(10);

impl Driver {
    /// Blocks. Does nothing unless the settings file has been deleted. After `Ok`, the phone holds the directory's lock.
    pub fn restore_directory(&self) -> io::Result<()> {
        let _guard = self.directory_lock.lock();
        if !self.storage.settings_file.is_deleted() {
            return Ok(());
        }
        let mut had_consent = false;
        let saves = self.saves.lock();
        if saves.unchecked_opt_in_count == 0 {
            self.apply_settings(|settings| had_consent = std::mem::take(&mut settings.has_consent));
        }
        drop(saves);
        if had_consent {
            self.consent_resets.send_replace(());
        }
        self.storage.recreate_directory()?;
        tracing::warn!("the data directory has been deleted, and starts again without consent");
        _ = self.save_settings();
        Ok(())
    }

    /// A sharer that renews its lease finds a deletion without waiting for the poll, which repeats and reports a failed restoration.
    pub(super) async fn run_consent_monitor(self: Arc<Self>) {
        loop {
            self.lease_renewed.notified().await;
            let driver = self.clone();
            _ = run_blocking(move || driver.restore_directory()).await;
        }
    }

    /// [`Self::run_polls`] wakes it too. It also repeats a failed save of the settings.
    pub(super) async fn run_directory_monitor(self: Arc<Self>) {
        loop {
            self.storage.deletion_found.notified().await;
            let driver = self.clone();
            let is_cache_deleted = run_blocking(move || {
                if let Err(error) = driver.restore_directory() {
                    tracing::warn!(%error, "cannot create the data directory again");
                } else if driver.storage.settings_file.take_save_failure()
                    && let Err(error) = driver.save_settings()
                {
                    tracing::warn!(%error, "cannot store the settings");
                }
                driver.storage.cache.is_deleted()
            })
            .await;
            if is_cache_deleted && !self.storage.cache.list_holdings().is_empty() {
                self.update_placement(|placement, now| placement.request_assignment(now));
            }
        }
    }
}
