//! Deletes everything that the library has stored.

use std::path::Path;
use std::{fs, io};

use crate::settings::SettingsFile;

/// The directory can also have the app's own files, so only these are deleted. The settings file is the lock, so it is last.
const FILE_NAMES: &[&str] = &[
    "pieces",
    "index",
    "index.copy",
    "catalog",
    "catalog.new",
    "confirmation",
    "posters",
    "cluster-id",
    "renewed-token",
    "fallback-addresses",
    "latest-cluster.toml",
    "settings",
];

/// Deletes the cache, the catalog, the consent and the stored credentials. It blocks, and fails while a phone runs in
/// `data_directory`. The cluster's record of the phone remains until the app's back end erases it.
pub fn wipe_data(data_directory: &Path) -> io::Result<()> {
    if !data_directory.try_exists()? {
        return Ok(());
    }
    let _lock = SettingsFile::open(data_directory)?;
    for path in FILE_NAMES.iter().map(|name| data_directory.join(name)) {
        match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    fs::File::open(data_directory)?.sync_all()
}
