//! The snapshot file, whose format is also that of a backup.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | `XCSNAPSH` |
//! | 4 | format version, little-endian |
//! | 32 | BLAKE3 hash of the rest |
//! | the rest | Raft's metadata and the [`SnapshotData`], encoded with postcard |

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_archive::{Generation, decode_record, encode_record};
use xorcast_coding::hash_bytes;
use xorcast_proto::Hash;
use xorcast_proto::wire::{decode_message, encode_message};

use super::directory::FileStore;
use super::format::{DAMAGE_REMEDY, FORMAT_VERSION, SNAPSHOT_FILE, check_format_version, describe_error};
use crate::term_history::TermHistory;
use crate::types::{LogId, Snapshot};

const MAGIC: &[u8] = b"XCSNAPSH";

/// The serial of the last applied batch of each proposer.
pub type AppliedSerials = BTreeMap<u64, u64>;

pub struct SnapshotData {
    pub applied_serials: AppliedSerials,
    pub state: Bytes,
    /// That of `state`.
    pub format_version: u32,
    pub history: TermHistory,
    /// Only in a backup.
    pub generation: Option<Generation>,
    /// [`super::ClusterIdentity::key_hash`], only in a backup since release 0.6.0.
    pub key_hash: Option<Hash>,
}

/// Follows the other fields in CBOR, since format version 5.
#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    history: TermHistory,
    generation: Option<Generation>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key_hash: Option<Hash>,
}

impl SnapshotData {
    /// Reuses the memory of `state`.
    pub fn encode(self) -> Bytes {
        let mut bytes = Vec::from(self.state);
        bytes.splice(..0, encode_message(&(self.applied_serials, bytes.len())));
        bytes.extend_from_slice(&encode_message(&self.format_version));
        bytes.extend_from_slice(&encode_record(&Trailer {
            history: self.history,
            generation: self.generation,
            key_hash: self.key_hash,
        }));
        bytes.into()
    }

    pub fn decode(snapshot: &Snapshot) -> io::Result<Self> {
        let ((applied_serials, state, format_version), trailer) =
            postcard::take_from_bytes(&snapshot.snapshot).map_err(io::Error::other)?;
        let Trailer { mut history, generation, key_hash } =
            if trailer.is_empty() { Trailer::default() } else { decode_record(trailer)? };
        snapshot.meta.last_log_id.into_iter().for_each(|log_id| history.record_entry(log_id));
        Ok(Self {
            applied_serials,
            state: snapshot.snapshot.slice_ref(state),
            format_version,
            history,
            generation,
            key_hash,
        })
    }
}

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

/// Returns the stored snapshot's log index and its verified file.
pub fn read_snapshot_bytes(files: &dyn FileStore) -> io::Result<Option<(u64, Bytes)>> {
    let Some(bytes) = files.read_file(SNAPSHOT_FILE)? else { return Ok(None) };
    let snapshot = decode_snapshot(bytes.clone()).map_err(describe_error("read", &files.get_path(SNAPSHOT_FILE)))?;
    Ok(snapshot.meta.last_log_id.map(|log_id| (log_id.index, bytes)))
}

pub struct SnapshotFile {
    files: Arc<dyn FileStore>,
    /// Serializes writers: a snapshot that is being built must not replace a newer one from the leader.
    last_log_id: Mutex<Option<LogId>>,
    /// Of the snapshot that was last read or written.
    byte_count: AtomicUsize,
}

impl SnapshotFile {
    pub fn new(files: Arc<dyn FileStore>) -> Self {
        Self { files, last_log_id: Mutex::default(), byte_count: AtomicUsize::default() }
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Replaces the file atomically and durably.
    pub fn write_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut last_log_id = self.last_log_id.lock();
        if snapshot.meta.last_log_id >= *last_log_id {
            self.files.replace_file(SNAPSHOT_FILE, [&encode_prefix(snapshot), &snapshot.snapshot])?;
            *last_log_id = snapshot.meta.last_log_id;
            self.byte_count.store(snapshot.snapshot.len(), Ordering::Relaxed);
            let log_index = last_log_id.map(|log_id| log_id.index);
            tracing::info!(byte_count = snapshot.snapshot.len(), log_index, "saved a snapshot");
        }
        Ok(())
    }

    /// Fails if the file lacks the snapshot that was last read or written.
    pub fn read_snapshot(&self) -> io::Result<Option<Snapshot>> {
        let mut last_log_id = self.last_log_id.lock();
        let bytes = self.files.read_file(SNAPSHOT_FILE)?;
        self.byte_count.store(bytes.as_ref().map_or(0, Bytes::len), Ordering::Relaxed);
        let snapshot = bytes.map(decode_snapshot).transpose().map_err(|error| self.describe_error(error))?;
        let log_id = snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        if log_id < *last_log_id {
            return Err(self.describe_error("the file is missing or outdated"));
        }
        *last_log_id = log_id;
        Ok(snapshot)
    }

    pub fn describe_error(&self, cause: impl std::fmt::Display) -> io::Error {
        describe_error("read", &self.files.get_path(SNAPSHOT_FILE))(format!("{cause}. To recover, {DAMAGE_REMEDY}"))
    }
}
