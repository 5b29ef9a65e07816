//! Files in the phone's data directory, and the envelope of their records.
//!
//! | Bytes | Field of a record |
//! | --- | --- |
//! | 4 | magic |
//! | 4 | CRC-32 of the following fields, little-endian |
//! | 1 to 3 | format version, LEB128 |
//! | 1 to 5 | payload length, LEB128 |
//! | that length | the payload, in postcard encoding |

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_proto::wire::{decode_message, encode_message};

/// A write that has failed in the background, as on a full disk, is repeated at this interval.
pub(crate) const WRITE_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

/// Opens or creates a file that only its owner can access.
pub(crate) fn open_data_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Returns whether `path` no longer names `file`, which was opened there.
pub(crate) fn is_file_deleted(file: &File, path: &Path) -> bool {
    match path.metadata() {
        Ok(named) => file.metadata().is_ok_and(|open| (open.dev(), open.ino()) != (named.dev(), named.ino())),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// The error of a write to a file for which [`is_file_deleted`] holds.
pub(crate) fn build_deletion_error(path: &Path) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{} has been deleted", path.display()))
}

pub(crate) fn clone_error(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// Fails with [`io::ErrorKind::StorageFull`] if the file system of `file` has less than `required_bytes` available.
pub(crate) fn require_free_space(file: &File, required_bytes: u64) -> io::Result<()> {
    let statistics = rustix::fs::fstatvfs(file)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    if free_bytes < required_bytes {
        let message = format!("{free_bytes} bytes are free, and {required_bytes} are required");
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}

/// Runs `operation` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}

pub(crate) struct RecordFormat {
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u16,
}

impl RecordFormat {
    pub fn encode_record(&self, payload: &impl Serialize) -> Vec<u8> {
        let body = encode_message(&(self.version, encode_message(payload)));
        [&self.magic[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
    }

    /// Reads the record at the start of the file. Returns `None` if it is missing or damaged, and an error if it is
    /// intact but has another format version.
    pub fn load_record<T: DeserializeOwned>(&self, path: &Path) -> io::Result<Option<T>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        self.decode_record(&bytes, path)
    }

    /// Like [`Self::load_record`], for `bytes` of the file at `path`.
    pub fn decode_record<T: DeserializeOwned>(&self, bytes: &[u8], path: &Path) -> io::Result<Option<T>> {
        let Some((version, payload)) = self.split_record(bytes) else {
            if !bytes.is_empty() {
                tracing::warn!(path = %path.display(), "the {} file is damaged and is reset", self.name);
            }
            return Ok(None);
        };
        if version != self.version {
            let message = format!("the {} has format version {version}; expected {}", self.name, self.version);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        decode_message(payload).map(Some).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    fn split_record<'a>(&self, bytes: &'a [u8]) -> Option<(u16, &'a [u8])> {
        let (checksum, body) = bytes.strip_prefix(&self.magic)?.split_first_chunk()?;
        let (fields, remainder) = postcard::take_from_bytes(body).ok()?;
        (crc32fast::hash(&body[..body.len() - remainder.len()]).to_le_bytes() == *checksum).then_some(fields)
    }
}
