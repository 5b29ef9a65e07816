//! Consent and the other sharing settings on disk.
//!
//! The record fits one disk sector and is overwritten in place, so an opt-out needs no free space. A missing or
//! damaged record means no consent. The file's lock keeps a second phone out of the data directory.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_phone_core::SharingPolicy;

use crate::files::{RecordFormat, build_deletion_error, is_file_deleted, open_data_file};

const SETTINGS_FILE: &str = "settings";
const FORMAT: RecordFormat = RecordFormat { name: "settings", magic: *b"XCPS", version: 1 };

/// Limits on sharing, which the phone enforces in addition to consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingLimits {
    /// The phone does not transmit while its battery is below this level and not charging. The default is 20.
    pub min_battery_percent: u8,
    /// Limit on the bytes that the phone transmits until the count is reset. The default is no limit.
    pub upload_budget_bytes: Option<u64>,
}

impl Default for SharingLimits {
    fn default() -> Self {
        Self { min_battery_percent: 20, upload_budget_bytes: None }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub has_consent: bool,
    pub limits: SharingLimits,
    pub uploaded_bytes: u64,
}

impl Settings {
    pub fn to_policy(self) -> SharingPolicy {
        let SharingLimits { min_battery_percent, upload_budget_bytes } = self.limits;
        SharingPolicy { has_consent: self.has_consent, min_battery_percent, upload_budget_bytes }
    }
}

pub(crate) struct SettingsFile {
    path: PathBuf,
    /// No I/O happens under this lock, so that a stalled write cannot block an opt-out.
    file: Mutex<Arc<File>>,
    /// Orders the writes.
    write_lock: Mutex<()>,
    has_save_failed: AtomicBool,
}

fn open_locked_file(path: &Path) -> io::Result<Arc<File>> {
    let file = open_data_file(path)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::new(io::ErrorKind::ResourceBusy, "another phone is using it"),
        TryLockError::Error(error) => error,
    })?;
    Ok(file.into())
}

impl SettingsFile {
    pub fn open(directory: &Path) -> io::Result<(Self, Settings)> {
        let path = directory.join(SETTINGS_FILE);
        let settings_file = Self {
            file: Mutex::new(open_locked_file(&path)?),
            write_lock: Mutex::default(),
            has_save_failed: AtomicBool::new(false),
            path,
        };
        let settings = FORMAT.load_record(&settings_file.path)?.unwrap_or_default();
        Ok((settings_file, settings))
    }

    /// Returns whether `directory` has a file that [`Self::open`] has created. It is empty until the first write.
    pub fn exists_in(directory: &Path) -> io::Result<bool> {
        match std::fs::read(directory.join(SETTINGS_FILE)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::IsADirectory) => Ok(false),
            result => result.map(|bytes| bytes.is_empty() || bytes.starts_with(&FORMAT.magic)),
        }
    }

    pub fn is_deleted(&self) -> bool {
        let file = self.file.lock().clone();
        is_file_deleted(&file, &self.path)
    }

    /// Replaces a deleted file, and locks the directory again.
    pub fn reopen(&self) -> io::Result<()> {
        open_locked_file(&self.path).map(|file| *self.file.lock() = file)
    }

    /// Makes every write fail until [`Self::reopen`].
    #[cfg(test)]
    pub fn reopen_read_only(&self) {
        let mut file = self.file.lock();
        file.unlock().unwrap();
        *file = File::open(&self.path).unwrap().into();
    }

    /// Writes and syncs the result of `get_settings`. Of concurrent calls, the last to write has the latest settings.
    pub fn save(&self, get_settings: impl FnOnce() -> Settings) -> io::Result<()> {
        let result = self.write_record(get_settings).and_then(|()| self.sync_file());
        result.inspect_err(|_| self.has_save_failed.store(true, Ordering::Relaxed))
    }

    /// Returns whether a [`Self::save`] has failed since the previous call.
    pub fn take_save_failure(&self) -> bool {
        self.has_save_failed.swap(false, Ordering::Relaxed)
    }

    fn sync_file(&self) -> io::Result<()> {
        let file = self.file.lock().clone();
        file.sync_data()?;
        if is_file_deleted(&file, &self.path) { Err(build_deletion_error(&self.path)) } else { Ok(()) }
    }

    /// Like [`Self::save`] without the sync. The record survives a crash of the process, but not of the system.
    pub fn write_record(&self, get_settings: impl FnOnce() -> Settings) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let file = self.file.lock().clone();
        file.write_all_at(&FORMAT.encode_record(&get_settings()), 0)
    }
}

/// Closing alone keeps the lock while a child process that is being spawned shares the descriptor.
impl Drop for SettingsFile {
    fn drop(&mut self) {
        _ = self.file.get_mut().unlock();
    }
}
