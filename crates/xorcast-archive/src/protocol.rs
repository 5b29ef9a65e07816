//! The messages between archives and replicas. They are CBOR with named fields, so later releases can add fields.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Generation;
use crate::log_position::LogPosition;

/// A replica with nothing to send answers a [`PullRequest`] after this time.
pub const PULL_HOLD_TIME: Duration = Duration::from_secs(1);
/// A [`Transport`] fails a request after this time without a received byte.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive receives this many bytes of entries for each byte of snapshots, whatever the size of the state.
const COMPACTION_RATIO: u64 = 2;

/// Carries requests to the replicas or to the origins, which it addresses by index.
pub trait Transport: Send + Sync + 'static {
    fn count_servers(&self) -> usize;

    fn send_request(&self, index: usize, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>>;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub generation: Generation,
    /// The archive rejects the entries of a leader in an earlier timeline.
    pub timeline: u64,
    /// The last entry. An archive is empty until it has caught up once, and its other fields then have no meaning.
    pub position: Option<LogPosition>,
    pub snapshot_index: Option<u64>,
    #[serde(default)]
    pub snapshot_bytes: u64,
    /// Of the entries that have arrived with the snapshot or after it.
    #[serde(default)]
    pub entry_bytes: u64,
}

impl ArchiveStatus {
    /// Returns whether the entries have grown enough to justify the transfer of a later snapshot.
    pub fn is_compaction_due(&self) -> bool {
        self.entry_bytes >= COMPACTION_RATIO * self.snapshot_bytes
    }

    /// Returns the position, if the archive has the log of `generation`.
    pub fn get_position_in(&self, generation: &Generation) -> Option<LogPosition> {
        self.position.filter(|_| self.generation.id == generation.id)
    }

    /// Returns whether the archive has a log that `generation` neither continues nor has replaced.
    pub fn conflicts_with(&self, generation: &Generation) -> bool {
        self.position.is_some() && self.generation.id != generation.id && !generation.replaces(&self.generation)
    }
}

/// From an archive to a replica. The response is an `Option<LogUpdate>`.
#[derive(Serialize, Deserialize)]
pub struct PullRequest {
    pub origin_index: u8,
    /// What the archive has synced.
    pub status: ArchiveStatus,
}

/// The leader's log from the position of a [`PullRequest`] on. An archive stores all of it or nothing.
#[derive(Serialize, Deserialize)]
pub struct LogUpdate<E = Vec<(u64, Bytes)>> {
    pub generation: Generation,
    pub timeline: u64,
    pub position: LogPosition,
    /// A snapshot that is later than the archive's, and its index.
    pub snapshot: Option<(u64, Bytes)>,
    /// They follow the archive's position, or else `snapshot`.
    pub entries: E,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchivedLog {
    pub status: ArchiveStatus,
    /// In the format of a backup.
    pub snapshot: Option<Bytes>,
    /// Consecutive entries with their indexes. They begin after the snapshot, or after the one before it.
    pub entries: Vec<(u64, Bytes)>,
}

/// From a replica or a command to an archive.
#[derive(Serialize, Deserialize)]
pub enum ArchiveRequest {
    GetStatus,
    /// The response is the synced status. An archive without the log of `generation_id` changes nothing.
    RaiseTimeline {
        generation_id: u64,
        timeline: u64,
    },
    ReadLog,
}

pub async fn fetch_status(origins: &dyn Transport, index: usize) -> io::Result<ArchiveStatus> {
    call_server(origins, index, &ArchiveRequest::GetStatus).await
}

pub async fn raise_timeline(
    origins: &dyn Transport,
    index: usize,
    generation_id: u64,
    timeline: u64,
) -> io::Result<ArchiveStatus> {
    call_server(origins, index, &ArchiveRequest::RaiseTimeline { generation_id, timeline }).await
}

pub async fn fetch_log(origins: &dyn Transport, index: usize) -> io::Result<ArchivedLog> {
    call_server(origins, index, &ArchiveRequest::ReadLog).await
}

pub(crate) async fn call_server<T: DeserializeOwned>(
    servers: &dyn Transport,
    index: usize,
    request: &impl Serialize,
) -> io::Result<T> {
    decode_record(&servers.send_request(index, encode_record(request)).await?)
}

pub fn encode_record(record: &impl Serialize) -> Bytes {
    minicbor_serde::to_vec(record).expect("records have no fallible serializer").into()
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    minicbor_serde::from_slice(bytes).map_err(|cause| {
        io::Error::new(io::ErrorKind::InvalidData, format!("malformed record of {} bytes: {cause}", bytes.len()))
    })
}
