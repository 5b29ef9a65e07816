//! Keeps the state of a history that the cluster has left, in a subdirectory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::format::{DATABASE_FILE, RESTORE_MARKER_FILE, SNAPSHOT_FILE, describe_error};

const DIRECTORY_PREFIX: &str = "abandoned-";

/// Returns the subdirectory. The database moves last, so after a crash the next start repeats the decision.
pub fn set_state_aside(directory: &Path, timeline: u64) -> io::Result<PathBuf> {
    let mut paths = (1..).map(|serial| directory.join(format!("{DIRECTORY_PREFIX}{timeline}-{serial}")));
    let target = paths.find(|path| !path.join(DATABASE_FILE).exists()).expect("the range is unbounded");
    let move_files = || {
        fs::create_dir_all(&target)?;
        for name in [RESTORE_MARKER_FILE, SNAPSHOT_FILE, DATABASE_FILE] {
            if directory.join(name).try_exists()? {
                fs::rename(directory.join(name), target.join(name))?;
                File::open(&target)?.sync_all()?;
                File::open(directory)?.sync_all()?;
            }
        }
        io::Result::Ok(())
    };
    move_files().map_err(describe_error("write", &target))?;
    Ok(target)
}

/// Lists the subdirectories that [`set_state_aside`] has created.
pub fn list_abandoned_states(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(DIRECTORY_PREFIX));
    entries.map(|entry| entry.path()).collect()
}
