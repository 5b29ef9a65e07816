//! The snapshot file, whose format is also that of a backup.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | `XCSNAPSH` |
//! | 4 | format version, little-endian |
//! | 32 | BLAKE3 hash of the rest |
//! | the rest | Raft's metadata, the applied serials, the state and its format version, encoded with postcard |

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use xorcast_coding::hash_bytes;
use xorcast_proto::wire::{decode_message, encode_message};

use super::format::{FORMAT_VERSION, SNAPSHOT_FILE, check_format_version, describe_error};
use crate::raft::types::{LogId, Snapshot};

const MAGIC: &[u8] = b"XCSNAPSH";

pub fn encode_snapshot(snapshot: &Snapshot) -> Vec<u8> {
    [encode_prefix(snapshot).as_slice(), &snapshot.snapshot].concat()
}

/// Returns the bytes that precede the state, so that writing a file does not copy the state.
fn encode_prefix(snapshot: &Snapshot) -> Vec<u8> {
    let metadata = encode_message(&(&snapshot.meta, snapshot.snapshot.len()));
    let checksum = blake3::Hasher::new().update(&metadata).update(&snapshot.snapshot).finalize();
    [MAGIC, &FORMAT_VERSION.to_le_bytes(), checksum.as_bytes(), &metadata].concat()
}

pub fn decode_snapshot(bytes: Bytes) -> io::Result<Snapshot> {
    let split_header = || {
        let (version, remainder) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        Some((u32::from_le_bytes(*version), remainder.split_first_chunk()?))
    };
    let (version, (checksum, payload)) =
        split_header().ok_or_else(|| io::Error::other("the file is not an xorcast snapshot or backup"))?;
    check_format_version(version)?;
    if hash_bytes(payload) != *checksum {
        return Err(io::Error::other("the checksum does not match: the file is truncated or damaged"));
    }
    let (meta, data): (_, &[u8]) = decode_message(payload).map_err(io::Error::other)?;
    // In version 1, the data ends before the state's format version.
    Ok(Snapshot { meta, snapshot: if version == 1 { [data, &[1]].concat().into() } else { bytes.slice_ref(data) } })
}

pub struct SnapshotFile {
    pub path: PathBuf,
    /// Serializes writers: a snapshot that is being built must not replace a newer one from the leader.
    last_log_id: Mutex<Option<LogId>>,
}

impl SnapshotFile {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(SNAPSHOT_FILE), last_log_id: Mutex::default() }
    }

    /// Replaces the file atomically and durably.
    pub fn write_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut last_log_id = self.last_log_id.lock();
        if snapshot.meta.last_log_id >= *last_log_id {
            replace_file(&self.path, [&encode_prefix(snapshot), &snapshot.snapshot])
                .map_err(describe_error("write", &self.path))?;
            *last_log_id = snapshot.meta.last_log_id;
            let log_index = last_log_id.map(|log_id| log_id.index);
            tracing::info!(byte_count = snapshot.snapshot.len(), log_index, "saved a snapshot");
        }
        Ok(())
    }

    pub fn read_snapshot(&self) -> io::Result<Option<Snapshot>> {
        match fs::read(&self.path).and_then(|bytes| decode_snapshot(bytes.into())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(describe_error("read", &self.path)),
        }
    }
}

/// Returns the path at which [`replace_file`] assembles the file.
pub fn get_partial_path(path: &Path) -> PathBuf {
    path.with_extension("partial")
}

/// Replaces the file at `path` by `parts`, atomically and durably.
pub fn replace_file(path: &Path, parts: [&[u8]; 2]) -> io::Result<()> {
    let temporary_path = get_partial_path(path);
    let mut file = File::create(&temporary_path)?;
    (parts.iter().try_for_each(|part| file.write_all(part)))
        .and_then(|()| file.sync_all())
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    fs::rename(&temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
