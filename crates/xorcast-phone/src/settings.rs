//! Consent and the other sharing settings on disk.
//!
//! The settings and the ID of the phone that has chosen them fit one disk sector, and are overwritten in place, so an
//! opt-out needs no free space. A missing or damaged record, or another phone's, means no consent.
//! The file's lock keeps a second phone out of the data directory.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_phone_core::SharingPolicy;
use xorcast_proto::PhoneId;

use crate::files::{RecordFormat, build_deletion_error, is_file_deleted, open_data_file};

const SETTINGS_FILE: &str = "settings";
const FORMAT: RecordFormat = RecordFormat { name: "settings", magic: *b"XCPS", version: 1 };
const OWNER_FORMAT: RecordFormat = RecordFormat { name: "settings", magic: *b"XCPO", version: 1 };
/// The owner's record follows that of the settings. Releases before 0.6.0 neither write nor read it.
const OWNER_OFFSET: usize = 256;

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
    owner: PhoneId,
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
    /// Settings without an owner, which an earlier release has stored, become those of `owner`.
    pub fn open(directory: &Path, owner: PhoneId) -> io::Result<(Self, Settings)> {
        let settings_file = Self::create_locked(directory, owner)?;
        let bytes = std::fs::read(&settings_file.path)?;
        let settings = FORMAT.decode_record(&bytes, &settings_file.path)?.unwrap_or_default();
        let owner_bytes = bytes.get(OWNER_OFFSET..).unwrap_or_default();
        if bytes.is_empty() || OWNER_FORMAT.decode_record(owner_bytes, &settings_file.path)? == Some(owner) {
            return Ok((settings_file, settings));
        }
        let settings = if owner_bytes.is_empty() { settings } else { Settings::default() };
        // The driver repeats a failed save.
        _ = settings_file.save(|| settings);
        Ok((settings_file, settings))
    }

    /// Keeps every phone out of `directory` until the result is dropped.
    pub fn lock_directory(directory: &Path) -> io::Result<impl Sized> {
        Self::create_locked(directory, PhoneId(0))
    }

    fn create_locked(directory: &Path, owner: PhoneId) -> io::Result<Self> {
        let path = directory.join(SETTINGS_FILE);
        let file = Mutex::new(open_locked_file(&path)?);
        Ok(Self { path, owner, file, write_lock: Mutex::default(), has_save_failed: AtomicBool::new(false) })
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
        let mut bytes = FORMAT.encode_record(&get_settings());
        bytes.resize(OWNER_OFFSET, 0);
        bytes.extend(OWNER_FORMAT.encode_record(&self.owner));
        file.write_all_at(&bytes, 0)
    }
}

/// Closing alone keeps the lock while a child process that is being spawned shares the descriptor.
impl Drop for SettingsFile {
    fn drop(&mut self) {
        _ = self.file.get_mut().unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONSENT: Settings = Settings {
        has_consent: true,
        limits: SharingLimits { min_battery_percent: 50, upload_budget_bytes: Some(u64::MAX) },
        uploaded_bytes: u64::MAX,
    };

    fn load_settings(directory: &Path, phone_id: u64) -> Settings {
        SettingsFile::open(directory, PhoneId(phone_id)).unwrap().1
    }

    #[test]
    fn settings_belong_to_the_phone_that_has_saved_them() {
        let directory = tempfile::tempdir().unwrap();
        SettingsFile::open(directory.path(), PhoneId(1)).unwrap().0.save(|| CONSENT).unwrap();
        assert_eq!(load_settings(directory.path(), 1), CONSENT);
        assert_eq!(load_settings(directory.path(), 2), Settings::default());
    }

    #[test]
    fn settings_of_an_earlier_release_go_to_the_first_phone_only() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(SETTINGS_FILE), FORMAT.encode_record(&CONSENT)).unwrap();
        assert_eq!(
            [1, 1, 2].map(|phone_id| load_settings(directory.path(), phone_id).has_consent),
            [true, true, false]
        );
    }

    #[test]
    fn damaged_owner_means_no_consent() {
        let directory = tempfile::tempdir().unwrap();
        let (settings_file, _) = SettingsFile::open(directory.path(), PhoneId(1)).unwrap();
        settings_file.save(|| CONSENT).unwrap();
        settings_file.file.lock().write_all_at(&[0], OWNER_OFFSET as u64).unwrap();
        drop(settings_file);
        assert!(!load_settings(directory.path(), 1).has_consent);
    }
}
