//! Replaces files so that a crash leaves the previous content or the next.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;
use xorcast_config::ConfigError;

/// Starts the name of the file that [`replace_file`] writes first, and that a crash leaves in the directory.
pub const TEMPORARY_FILE_PREFIX: &str = ".xorcast-tmp-";

/// Fills `temporary_file` by `write`, and moves it to `path` atomically and durably. A failure deletes it.
pub fn replace_file_with<T>(
    temporary_file: NamedTempFile,
    path: &Path,
    write: impl FnOnce(&File) -> io::Result<T>,
) -> io::Result<T> {
    let value = write(temporary_file.as_file())?;
    temporary_file.as_file().sync_all()?;
    temporary_file.persist(path)?;
    File::open(path.parent().unwrap_or(path))?.sync_all().map(|()| value)
}

/// Replaces the file at `path`, or the target of that link, atomically and durably.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    let write_file = || {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let directory = path.parent().unwrap_or(&path);
        let mut builder = tempfile::Builder::new();
        let file =
            builder.prefix(TEMPORARY_FILE_PREFIX).permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        replace_file_with(file, &path, |mut file| file.write_all(text.as_bytes()))
    };
    write_file().map_err(ConfigError::from_io(path))
}
