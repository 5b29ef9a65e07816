//! Deletes everything that the library has stored.

use std::path::Path;
use std::{fs, io};

use crate::interrupted_writes::delete_interrupted_writes;
use crate::settings::SettingsFile;
use crate::storage::CLUSTER_ID_FILE;

/// The directory can also have the app's own files, so only these are deleted. The settings file is the lock, so it is last.
const FILE_NAMES: &[&str] = &[
    "pieces",
    "index",
    "index.copy",
    "catalog",
    "catalog.new",
    "confirmation",
    "posters",
    CLUSTER_ID_FILE,
    "renewed-token",
    "fallback-addresses",
    "latest-cluster.toml",
    "settings",
];

/// Deletes the cache, the catalog, the consent and the stored credentials. It blocks, and fails while a phone runs in
/// `data_directory`. The cluster's record of the phone remains until the app's back end erases it.
///
/// Returns `false`, and deletes nothing, if no phone has used `data_directory` since the last wipe.
pub fn wipe_data(data_directory: &Path) -> io::Result<bool> {
    // Names such as `posters` and `catalog` are also common in other directories.
    if !SettingsFile::exists_in(data_directory)? && !data_directory.join(CLUSTER_ID_FILE).is_file() {
        return Ok(false);
    }
    let _lock = SettingsFile::lock_directory(data_directory)?;
    delete_interrupted_writes(data_directory)?;
    for path in FILE_NAMES.iter().map(|name| data_directory.join(name)) {
        match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    fs::File::open(data_directory)?.sync_all()?;
    Ok(true)
}
