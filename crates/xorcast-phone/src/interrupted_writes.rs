//! Deletes the temporary files that a crash has left in the data directory. One can hold a token.

use std::path::Path;
use std::{fs, io};

use xorcast_net::{TEMPORARY_FILE_PREFIX, Token};

/// Releases before 0.6.0 gave a temporary file this prefix, which an app's own can have too.
const FORMER_TEMPORARY_FILE_PREFIX: &str = ".tmp";
/// A larger file is no token.
const MAX_TOKEN_FILE_BYTES: u64 = 4096;

/// The caller holds the directory's lock, so no write is in progress.
pub(crate) fn delete_interrupted_writes(data_directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(TEMPORARY_FILE_PREFIX)
            || name.starts_with(FORMER_TEMPORARY_FILE_PREFIX) && has_token(&entry)
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn has_token(entry: &fs::DirEntry) -> bool {
    entry.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() <= MAX_TOKEN_FILE_BYTES)
        && Token::load(&entry.path()).is_ok_and(|token| token.read_unverified_claims().is_ok())
}
